//! A column of arrays, taken apart and put together.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::filter;
use arrow::datatypes::Field;
use arrow::error::ArrowError;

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

/// Arrow lets a NULL array keep items, as its `nullif` does, and some of DataFusion's kernels read those.
pub fn without_hidden_items(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if column.null_count() == 0 || column.as_list_opt::<i32>().is_none() {
        return Ok(column.clone());
    }
    let Items { values, offsets } = Items::of(column);
    let rows = || offsets.lengths().enumerate().map(|(row, length)| (column.is_valid(row), length));
    let shown = Vec::from_iter(rows().flat_map(|(is_shown, length)| std::iter::repeat_n(is_shown, length)));
    let lengths = rows().map(|(is_shown, length)| if is_shown { length } else { 0 });
    let item = column.as_list::<i32>().clone().into_parts().0;
    let values = filter(&values, &shown.into())?;
    Ok(Arc::new(ListArray::try_new(
        item,
        OffsetBuffer::from_lengths(lengths),
        values,
        column.nulls().cloned(),
    )?))
}
