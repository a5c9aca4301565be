//! Counts the bytes that each thread has allocated and not freed.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

/// A case that has gone this far wrong is stopped before it hurts the machine.
const RUNAWAY_BYTES: isize = 3 << 30;

thread_local! {
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
    static CASE: Cell<&'static str> = const { Cell::new("") };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// The most that `work` held at once.
pub fn peak_bytes(case: &str, work: impl FnOnce()) -> usize {
    CASE.set(case.to_owned().leak());
    LIVE_BYTES.set(0);
    PEAK_BYTES.set(0);
    work();
    PEAK_BYTES.get() as usize
}

fn count(bytes: isize) {
    LIVE_BYTES.set(LIVE_BYTES.get().saturating_add(bytes));
    PEAK_BYTES.set(PEAK_BYTES.get().max(LIVE_BYTES.get()));
    if LIVE_BYTES.get() > RUNAWAY_BYTES {
        for text in ["\nran away with memory: ", CASE.get(), "\n"] {
            _ = rustix::io::write(std::io::stderr(), text.as_bytes());
        }
        std::process::abort();
    }
}

#[expect(unsafe_code)]
// SAFETY: every call is passed on to the system's allocator as it came.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count(new_size as isize - layout.size() as isize);
        unsafe { System.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}
