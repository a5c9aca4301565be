//! Columns that were [read as views](super::Footer::reader_of_views) of their pages.

use anyhow::Result;
use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::{cast, take};
use arrow::datatypes::DataType;
use berth_sql::values::items_of;

use super::nested::map_leaves;

/// Gives each row its own copy.
pub fn without_views(values: &ArrayRef) -> Result<ArrayRef> {
    let mut copied = |leaf: &ArrayRef| {
        Ok(match leaf.data_type() {
            DataType::Utf8View => cast(leaf, &DataType::Utf8)?,
            DataType::BinaryView => cast(leaf, &DataType::Binary)?,
            _ => leaf.clone(),
        })
    };
    if !values.data_type().is_nested() {
        return copied(values);
    }
    // A slice of a list still has the items of all rows.
    map_leaves(&take(values, &UInt32Array::from_iter_values(0..values.len() as u32), None)?, &mut copied)
}

/// Of its texts and bytes, once each row has its own copy of what a dictionary holds once.
pub fn unshared_bytes(values: &ArrayRef) -> usize {
    let values = items_of(values);
    match values.data_type() {
        DataType::Utf8View => values.as_string_view().lengths().map(|it| it as usize).sum(),
        DataType::BinaryView => values.as_binary_view().lengths().map(|it| it as usize).sum(),
        // As JSON, each has the names of its fields.
        DataType::Struct(fields) => {
            let names: usize = fields.iter().map(|field| field.name().len()).sum();
            names * values.len() + values.as_struct().columns().iter().map(unshared_bytes).sum::<usize>()
        }
        DataType::Map(..) => {
            let [start, end] = [0, values.len()].map(|at| values.as_map().offsets()[at] as usize);
            values.as_map().entries().slice(start, end - start).columns().iter().map(unshared_bytes).sum()
        }
        _ => 0,
    }
}
