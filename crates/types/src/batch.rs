//! The size of a batch of rows, as memory limits count it.

use arrow::array::{Array, ArrayRef, AsArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN, RecordBatch};
use arrow::datatypes::{ByteViewType, DataType};

use crate::shared_text::{own_items, parts};

/// The bytes of these rows alone, not of the allocations that they share with others.
pub fn batch_bytes(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(column_bytes).sum()
}

pub fn column_bytes(column: &ArrayRef) -> usize {
    match column.data_type() {
        DataType::Utf8View => views_bytes(column.as_string_view()),
        DataType::BinaryView => views_bytes(column.as_binary_view()),
        // Arrow's own count has the items of the rows that a slice left out.
        DataType::List(_) => {
            size_of::<i32>() * column.len() + column_bytes(&own_items(column.as_list::<i32>()))
        }
        DataType::LargeList(_) => {
            size_of::<i64>() * column.len() + column_bytes(&own_items(column.as_list::<i64>()))
        }
        other if other.is_nested() => parts(column).iter().map(column_bytes).sum(),
        other => match other.primitive_width() {
            Some(width) => width * column.len(),
            None => {
                column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_array_memory_size())
            }
        },
    }
}

fn views_bytes<T: ByteViewType>(views: &GenericByteViewArray<T>) -> usize {
    if views.data_buffers().is_empty() {
        return 16 * views.len();
    }
    // Without a branch, which a mix of short and long strings would make the processor mispredict.
    let beside = |length: u32| length as usize * usize::from(length > MAX_INLINE_VIEW_LEN);
    views.lengths().map(beside).fold(16 * views.len(), usize::wrapping_add)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::ListArray;
    use arrow::datatypes::Int64Type;

    use super::*;

    #[test]
    fn a_slice_of_lists_counts_only_its_own_items() {
        let lists = ListArray::from_iter_primitive::<Int64Type, _, _>(vec![Some([Some(1); 10]); 1000]);
        let batch = RecordBatch::try_from_iter([("lists", Arc::new(lists) as ArrayRef)]).unwrap();
        assert_eq!(batch_bytes(&batch.slice(500, 2)), 2 * (4 + 10 * 8));
    }
}
