//! Fetches the memory of a loop's next run while it works on this one.
//!
//! A row group's column is a few kilobytes, far from the next. The processor has hardly seen the pattern when it ends, and
//! to ask for all of it at once stalls until it is there (journal/long-chunks.md).

const LINE_BYTES: usize = 64;

/// What is yet to be asked for. It is only a hint, and nothing is ever read through it.
#[derive(Clone, Copy, Default)]
pub struct Ahead {
    next: usize,
    end: usize,
}

impl Ahead {
    pub const NONE: Ahead = Ahead { next: 0, end: 0 };

    pub fn of<T>(values: &[T]) -> Ahead {
        let all = values.as_ptr_range();
        Ahead { next: all.start.addr() / LINE_BYTES * LINE_BYTES, end: all.end.addr() }
    }

    /// Asks for as much as 64 values of `T` take.
    #[inline(always)]
    pub fn fetch_64<T>(&mut self) {
        (0..size_of::<T>()).for_each(|_| self.fetch_line())
    }

    /// Into the second level of the cache, since all that is read until then might not fit the first.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn fetch_line(&mut self) {
        if self.next < self.end {
            // SAFETY: a prefetch never faults whatever the address, and every x86-64 has SSE.
            #[cfg(target_arch = "x86_64")]
            unsafe {
                use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
                _mm_prefetch::<_MM_HINT_T1>(std::ptr::without_provenance(self.next));
            }
            self.next = self.next.wrapping_add(LINE_BYTES);
        }
    }
}
