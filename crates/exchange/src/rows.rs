//! Batches as exchanges carry them: nameless columns, and after them each row's partition if they are routed.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::datatypes::{Decimal128Type, Field, Int64Type, Schema, UInt32Type};
use berth_types::{Error, Partition, Result, each_text_buffer, hash};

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

/// What compacting it would let go of, if nothing else refers to that.
pub(crate) fn text_kept_alive_bytes(batch: &RecordBatch) -> usize {
    let mut bytes = 0;
    batch.columns().iter().for_each(|column| each_text_buffer(column, &mut |text| bytes += text.len()));
    bytes
}

pub(crate) fn assemble(schema: Arc<Schema>, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema, columns, &options).map_err(Error::internal)
}
