//! The size of a batch of rows, as memory limits count it.

use arrow::array::{Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, RecordBatch};
use arrow::datatypes::DataType;

/// The bytes of these rows alone, not of the allocations that they share with others.
pub fn batch_bytes(batch: &RecordBatch) -> usize {
    let size = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View if column.as_string_view().data_buffers().is_empty() => 16 * column.len(),
        DataType::Utf8View => {
            // Without a branch, which a mix of short and long strings would make the processor mispredict.
            let beside = |length: u32| length as usize * usize::from(length > MAX_INLINE_VIEW_LEN);
            let lengths = column.as_string_view().lengths();
            lengths.map(beside).fold(16 * column.len(), usize::wrapping_add)
        }
        other => match other.primitive_width() {
            Some(width) => width * column.len(),
            None => {
                column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_array_memory_size())
            }
        },
    };
    batch.columns().iter().map(size).sum()
}
