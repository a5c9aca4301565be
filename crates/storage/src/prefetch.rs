//! Asks for memory ahead of its use.

pub(crate) use berth_columns::prefetch as prefetch_line;

use crate::select::Rows;

const LINE_BYTES: usize = 64;
/// From there on the processor sees the pattern by itself.
const LINES_MAX: usize = 6;
/// So few picked rows lie too far apart for it to see any.
const PICKED_ROWS_MAX: usize = 24;

/// The start of `value`. It reads nothing, so it never waits.
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The count of references that lies just before a value in an `Arc`.
pub(crate) fn prefetch_count<T>(value: &T) {
    prefetch_line(std::ptr::from_ref(value).cast::<u8>().wrapping_sub(size_of::<[usize; 2]>()));
}

/// Some rows of a column that has `row_bytes` for each.
#[inline]
pub(crate) fn prefetch_rows<T>(column: &[T], row_bytes: usize, rows: &Rows) {
    let at = |row: usize| column.as_ptr().cast::<u8>().wrapping_add(row.wrapping_mul(row_bytes));
    let span = rows.span();
    if row_bytes == 0 || span.is_empty() {
        return;
    }
    let bytes = span.len().wrapping_mul(row_bytes);
    match rows {
        Rows::Picked(picked) if picked.len() <= PICKED_ROWS_MAX && bytes > picked.len() * LINE_BYTES => {
            picked.iter().for_each(|row| prefetch_line(at(*row as usize)))
        }
        _ => prefetch_bytes(at(span.start), bytes),
    }
}

#[inline]
fn prefetch_bytes(start: *const u8, bytes: usize) {
    for line in 0..(start.addr() % LINE_BYTES + bytes).div_ceil(LINE_BYTES).min(LINES_MAX) {
        prefetch_line(start.wrapping_add(line * LINE_BYTES));
    }
}
