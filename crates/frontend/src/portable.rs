//! Results as Arrow for clients. Many cannot read string views, and a view would carry its whole buffer.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use berth_coordinator::{Charge, Quota};
use berth_sql::functions::with_blocks_as_days;
use berth_types::{Error, JSON, JSONB, Result, batch_bytes};

pub fn portable_schema(schema: &Schema) -> SchemaRef {
    let fields =
        schema.fields().iter().map(|field| Field::new(field.name(), portable_type(field.data_type()), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

fn portable_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Utf8View => DataType::Utf8,
        &JSON | &JSONB => DataType::Utf8,
        DataType::Dictionary(_, values) => portable_type(values),
        DataType::List(item) => DataType::new_list(portable_type(item.data_type()), true),
        other => other.clone(),
    }
}

/// For the copies that it takes to send a batch as Arrow. A result's own charge covers those of the usual size.
pub fn charge_copies(batch: &RecordBatch, quota: &Quota) -> Result<Charge> {
    const USUAL_BYTES: usize = 2 << 20;
    quota.charge(2 * batch_bytes(batch).saturating_sub(USUAL_BYTES))
}

pub fn portable(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns =
        batch.columns().iter().zip(schema.fields()).map(|(column, field)| match *column.data_type() {
            JSONB => cast(&cast(column, &DataType::LargeUtf8)?, field.data_type()),
            _ => cast(&with_blocks_as_days(column), field.data_type()),
        });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    let columns = columns.collect::<Result<_, _>>().map_err(Error::internal)?;
    RecordBatch::try_new_with_options(schema.clone(), columns, &options).map_err(Error::internal)
}
