//! A column of arrays, taken apart and put together.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::Field;

/// Those of a column of arrays, end to end.
pub struct Items {
    pub values: ArrayRef,
    pub offsets: OffsetBuffer<i32>,
}

impl Items {
    pub fn of(column: &ArrayRef) -> Items {
        let (lists, ends) = (column.as_list::<i32>(), column.as_list::<i32>().offsets());
        let values = lists.values().slice(ends[0] as usize, (ends[lists.len()] - ends[0]) as usize);
        Items { values, offsets: OffsetBuffer::from_lengths(ends.lengths()) }
    }

    /// The innermost, where the items are arrays.
    pub fn elements(column: &ArrayRef) -> Items {
        let Items { mut values, mut offsets } = Items::of(column);
        while values.as_list_opt::<i32>().is_some() {
            let inner = Items::of(&values);
            offsets = OffsetBuffer::new(offsets.iter().map(|end| inner.offsets[*end as usize]).collect());
            values = inner.values;
        }
        Items { values, offsets }
    }
}

/// They are NULL where `original` is.
pub fn lists(offsets: OffsetBuffer<i32>, values: ArrayRef, original: &ArrayRef) -> ArrayRef {
    let item = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Arc::new(ListArray::new(item, offsets, values, original.nulls().cloned()))
}
