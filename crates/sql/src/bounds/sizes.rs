//! The sizes of values, as if they shared nothing: a thousand views of one text count a thousand times.

use std::ops::Range;

use arrow::array::{Array, AsArray, OffsetSizeTrait};
use arrow::datatypes::DataType;
use datafusion::scalar::ScalarValue;

/// What a value takes beside its text or items. It is the most that a cast can make of a number.
pub const SLOT_BYTES: usize = 16;

pub fn is_fixed(kind: &DataType) -> bool {
    kind.is_primitive() || matches!(kind, DataType::Boolean | DataType::Null)
}

/// Whether a copy of a value takes more than its slot.
pub fn is_copied_whole(kind: &DataType) -> bool {
    !is_fixed(kind) && !matches!(kind, DataType::Utf8View | DataType::BinaryView)
}

/// The text and the items of these rows, without their own slots.
pub fn bytes(array: &dyn Array, rows: Range<usize>) -> usize {
    let with_slots = |array: &dyn Array, rows: Range<usize>| SLOT_BYTES * rows.len() + bytes(array, rows);
    let lengths =
        |views: &[u128]| views.iter().map(|view| *view as u32 as usize).fold(0, usize::wrapping_add);
    match array.data_type() {
        kind if is_fixed(kind) => 0,
        DataType::Utf8View => lengths(&array.as_string_view().views()[rows]),
        DataType::BinaryView => lengths(&array.as_binary_view().views()[rows]),
        DataType::Utf8 => span(array.as_string::<i32>().offsets(), rows).len(),
        DataType::LargeUtf8 => span(array.as_string::<i64>().offsets(), rows).len(),
        DataType::Binary => span(array.as_binary::<i32>().offsets(), rows).len(),
        DataType::LargeBinary => span(array.as_binary::<i64>().offsets(), rows).len(),
        DataType::FixedSizeBinary(width) => *width as usize * rows.len(),
        DataType::Struct(_) => {
            array.as_struct().columns().iter().map(|each| with_slots(each, rows.clone())).sum()
        }
        _ if let Some((values, items)) = children(array, rows.clone()) => with_slots(values, items),
        _ => array.get_buffer_memory_size().saturating_mul(rows.len()),
    }
}

pub fn all_bytes(array: &dyn Array) -> usize {
    bytes(array, 0..array.len())
}

/// Of its largest row.
pub fn widest_bytes(array: &dyn Array) -> usize {
    match array.data_type() {
        kind if is_fixed(kind) => 0,
        DataType::Utf8View => array.as_string_view().lengths().max().unwrap_or(0) as usize,
        _ => (0..array.len()).map(|row| bytes(array, row..row + 1)).max().unwrap_or(0),
    }
}

pub fn scalar_bytes(value: &ScalarValue) -> usize {
    use ScalarValue::*;
    match value {
        Utf8(text) | LargeUtf8(text) | Utf8View(text) => text.as_ref().map_or(0, String::len),
        Binary(data) | LargeBinary(data) | BinaryView(data) => data.as_ref().map_or(0, Vec::len),
        List(one) => all_bytes(one.as_ref()),
        LargeList(one) => all_bytes(one.as_ref()),
        FixedSizeList(one) => all_bytes(one.as_ref()),
        Struct(one) => all_bytes(one.as_ref()),
        Map(one) => all_bytes(one.as_ref()),
        other if is_fixed(&other.data_type()) => 0,
        other => other.size(),
    }
}

/// How many items the arrays in these rows have, with those of the arrays inside them.
pub fn items(array: &dyn Array, rows: Range<usize>) -> usize {
    children(array, rows).map_or(0, |(values, inside)| inside.len() + items(values, inside))
}

fn children(array: &dyn Array, rows: Range<usize>) -> Option<(&dyn Array, Range<usize>)> {
    Some(match array.data_type() {
        DataType::List(_) => (array.as_list::<i32>().values(), span(array.as_list::<i32>().offsets(), rows)),
        DataType::LargeList(_) => {
            (array.as_list::<i64>().values(), span(array.as_list::<i64>().offsets(), rows))
        }
        DataType::Map(..) => (array.as_map().entries(), span(array.as_map().offsets(), rows)),
        DataType::FixedSizeList(_, width) => {
            (array.as_fixed_size_list().values(), rows.start * *width as usize..rows.end * *width as usize)
        }
        _ => return None,
    })
}

fn span<O: OffsetSizeTrait>(offsets: &[O], rows: Range<usize>) -> Range<usize> {
    offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
}
