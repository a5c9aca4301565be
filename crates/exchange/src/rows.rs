//! Batches as exchanges carry them: nameless columns, and after them each row's partition if they are routed.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, ListArray, RecordBatch, RecordBatchOptions, StringViewArray, UInt32Array,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Field, Int64Type, Schema, UInt32Type};
use berth_types::{Error, Partition, Result, hash};

pub(crate) fn nameless(columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let fields: Vec<Field> =
        columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
    assemble(Arc::new(Schema::new(fields)), columns, rows)
}

pub fn without_partitions(mut routed: RecordBatch) -> RecordBatch {
    routed.remove_column(routed.num_columns() - 1);
    routed
}

pub(crate) fn partitions(routed: &RecordBatch) -> &[Partition] {
    routed.column(routed.num_columns() - 1).as_primitive::<UInt32Type>().values()
}

pub(crate) fn hashes(batch: &RecordBatch, by: &[usize]) -> Result<Vec<u64>> {
    let columns: Vec<ArrayRef> = by.iter().map(|column| batch.column(*column).clone()).collect();
    hash::rows(&columns, batch.num_rows())
}

/// Equal decimals of different scales need not hash alike, which spares each value some divisions.
pub(crate) fn hashes_of_bits(batch: &RecordBatch, by: &[usize]) -> Result<Vec<u64>> {
    let bits = |column: &usize| match batch.column(*column).as_primitive_opt::<Decimal128Type>() {
        Some(decimals) => Arc::new(decimals.unary::<_, Int64Type>(|value| value as i64)),
        None => batch.column(*column).clone(),
    };
    hash::rows(&by.iter().map(bits).collect::<Vec<ArrayRef>>(), batch.num_rows())
}

pub(crate) fn concat(batches: &[RecordBatch]) -> Result<RecordBatch> {
    match batches {
        [only] => Ok(only.clone()),
        _ => arrow::compute::concat_batches(batches[0].schema_ref(), batches).map_err(Error::internal),
    }
}

pub(crate) fn take(batch: &RecordBatch, rows: Vec<u32>) -> Result<RecordBatch> {
    let count = rows.len();
    let columns = arrow::compute::take_arrays(batch.columns(), &UInt32Array::from(rows), None);
    assemble(batch.schema(), columns.map_err(Error::internal)?, count)
}

/// A view keeps alive, and would send, every string of the batches that it was taken from.
pub(crate) fn compact(batch: &RecordBatch) -> Result<RecordBatch> {
    assemble(batch.schema(), batch.columns().iter().map(compact_column).collect(), batch.num_rows())
}

fn compact_column(column: &ArrayRef) -> ArrayRef {
    match column.data_type() {
        DataType::Utf8View if !is_dense(column.as_string_view()) => Arc::new(column.as_string_view().gc()),
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        // Such as the values that a `count(DISTINCT ...)` has seen.
        DataType::List(item) => {
            let lists = column.as_list::<i32>();
            let (first, last) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
            let values = compact_column(&lists.values().slice(first, last - first));
            let offsets = OffsetBuffer::from_lengths(lists.offsets().lengths());
            Arc::new(ListArray::new(item.clone(), offsets, values, lists.nulls().cloned()))
        }
        _ => column.clone(),
    }
}

/// Whether it keeps alive no more than a copy would take, as when it has just come from another node.
fn is_dense(strings: &StringViewArray) -> bool {
    let alive_bytes: usize = strings.data_buffers().iter().map(|it| it.capacity().max(it.len())).sum();
    alive_bytes <= strings.total_buffer_bytes_used()
        && strings.views().inner().capacity() <= size_of_val(&strings.views()[..]).next_multiple_of(64)
}

/// What [`compact`] would let go of, if nothing else refers to it.
pub(crate) fn text_kept_alive_bytes(batch: &RecordBatch) -> usize {
    let views = batch.columns().iter().filter_map(|column| column.as_string_view_opt());
    views.flat_map(|strings| strings.data_buffers().iter()).map(|buffer| buffer.len()).sum()
}

pub(crate) fn assemble(schema: Arc<Schema>, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema, columns, &options).map_err(Error::internal)
}
