//! Joins and `unnest` repeat values, so a batch that they give can be thousands of times the size of what they read.
//! So can one from a scan, if its text was stored in a dictionary.
//!
//! Views of text are repeated for free, and cost only when something copies them. So the output is cut into
//! portions that are cheap to copy. Arrays and other text are copied at once, so room is reserved before.

use arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::concat;
use berth_sql::bounds::meter;
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalExpr;

use super::expansion::{LONG_TEXT_BYTES, PORTION_BYTES_MAX, copy_bytes};

/// Whether any of `values` could fill so many rows, and be small beside a portion.
pub(crate) fn are_cheap_to_repeat(values: &ArrayRef, rows: usize) -> bool {
    sizes::widest_bytes(values) * rows <= PORTION_BYTES_MAX / 8
}

/// A join's condition, for a portion of its `pairs` at a time.
pub(crate) fn test_pairs(condition: &dyn PhysicalExpr, pairs: &RecordBatch) -> Result<ArrayRef> {
    let (rows, bytes) = (pairs.num_rows(), copy_bytes(pairs));
    if bytes > PORTION_BYTES_MAX && rows > 1 {
        meter::check()?;
        let [first, rest] =
            [(0, rows / 2), (rows / 2, rows - rows / 2)].map(|(start, count)| pairs.slice(start, count));
        return Ok(concat(&[&test_pairs(condition, &first)?, &test_pairs(condition, &rest)?])?);
    }
    condition.evaluate(pairs)?.into_array_of_size(rows)
}

/// `take`, for rows that may be picked many times.
pub(crate) fn take(column: &ArrayRef, picked: &UInt32Array) -> Result<ArrayRef> {
    if !sizes::is_copied_whole(column.data_type()) {
        return Ok(arrow::compute::take(column, picked, None)?);
    }
    // To measure an array takes as long as it has items.
    let (mut bytes, mut last) = (0, (None, 0));
    for row in picked.iter().flatten() {
        if last.0 != Some(row) {
            last = (Some(row), sizes::bytes(column, row as usize..row as usize + 1));
            if last.1 > LONG_TEXT_BYTES {
                meter::check()?;
            }
        }
        bytes += last.1;
    }
    meter::admit(bytes, bytes as f64)?;
    let copies = arrow::compute::take(&compacted(column)?, picked, None)?;
    meter::hold(Some(&copies), bytes, 0)?;
    Ok(copies)
}

/// Arrow's `take` makes room by the average row, and counts for that all the items that a slice has left out.
fn compacted(column: &ArrayRef) -> Result<ArrayRef> {
    let is_sparse =
        || column.get_buffer_memory_size() > 2 * (sizes::all_bytes(column) + column.len() * SLOT_BYTES);
    if !column.data_type().is_nested() || !is_sparse() {
        return Ok(column.clone());
    }
    let mut copy =
        arrow::compute::take(column, &UInt32Array::from_iter_values(0..column.len() as u32), None)?;
    copy.shrink_to_fit();
    Ok(copy)
}
