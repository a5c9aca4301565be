//! Asks for memory ahead of its use.

const LINE_BYTES: usize = 64;
/// From there on the processor sees the pattern by itself.
const LINES_MAX: usize = 6;

/// The start of `value`. It reads nothing, so it never waits.
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % LINE_BYTES;
    for line in 0..(skew + size_of_val(value)).div_ceil(LINE_BYTES).min(LINES_MAX) {
        prefetch_line(start.wrapping_add(line * LINE_BYTES));
    }
}

#[allow(unsafe_code, unused_variables)]
pub(crate) fn prefetch_line(address: *const u8) {
    // SAFETY: a prefetch is a hint, which never faults whatever the address, and every x86-64 has SSE.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
}
