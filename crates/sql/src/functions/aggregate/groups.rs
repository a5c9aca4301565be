//! What the accumulators of many groups have in common.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use berth_columns::bits;
use berth_types::Code;
use datafusion::error::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use crate::error::wrap;

/// The rows that `filter` passes, and in which none of the `columns` is NULL.
pub fn counted_rows(columns: &[ArrayRef], filter: Option<&BooleanArray>) -> BooleanBuffer {
    let nulls = columns.iter().map(|column| column.nulls()).chain([filter.and_then(Array::nulls)]);
    let masks = nulls.flatten().map(|nulls| nulls.inner()).chain(filter.map(BooleanArray::values));
    masks.fold(bits::all(true, columns[0].len()), |all, mask| &all & mask)
}

/// The states if each row is a group of its own.
pub fn each_alone(
    mut empty: impl GroupsAccumulator,
    columns: &[ArrayRef],
    filter: Option<&BooleanArray>,
) -> Result<Vec<ArrayRef>> {
    let rows = Vec::from_iter(0..columns[0].len());
    empty.update_batch(columns, &rows, filter, rows.len())?;
    empty.state(EmitTo::All)
}

/// A column of each group's bytes. `too_many` is the message if they pass what Arrow's offsets can say.
pub fn binary_column<'a>(
    each: impl Iterator<Item = &'a Vec<u8>> + Clone,
    too_many: &str,
) -> Result<ArrayRef> {
    if each.clone().map(Vec::len).sum::<usize>() > i32::MAX as usize {
        return Err(wrap(Code::OutOfMemory.error(too_many)));
    }
    Ok(Arc::new(BinaryArray::from_iter_values(each)))
}
