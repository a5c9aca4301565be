//! Changes and receipts as the rows of one schema, so that exchanges carry both and a supervisor covers both.
//!
//! ```text
//! id    name    is_old_key   lot   receipt
//! 7     NULL    true         0     NULL       a tombstone
//! 8     'Ann'   false        0     NULL       a new row
//! NULL  NULL    NULL         0     …          a receipt
//! ```
//!
//! Old keys and new rows have their bucket keys in the same columns, so each goes to its own bucket.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Int16Array, RecordBatch, new_null_array,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{filter_record_batch, not};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use berth_types::{ChangeKind, Changes, Error, Layout, Result, Table};

use crate::receipt::Receipt;

pub struct Relayed {
    schema: SchemaRef,
    /// The columns that old keys have.
    identity: Vec<usize>,
    bucket_key: Vec<usize>,
}

impl Relayed {
    pub fn new(table: &Table, kind: ChangeKind) -> Relayed {
        let positions = match kind {
            ChangeKind::Delete => table.identity(),
            _ => Vec::from_iter(0..table.columns.len()),
        };
        let column =
            |position: &usize| positions.iter().position(|at| at == position).expect("it is in a key");
        let types = positions.iter().map(|&at| table.columns[at].kind.arrow());
        let types = types.chain([DataType::Boolean, DataType::Int16, DataType::Binary]);
        let fields = types.enumerate().map(|(at, kind)| Field::new(format!("c{at}"), kind, true));
        Relayed {
            schema: Arc::new(Schema::new(Vec::from_iter(fields))),
            identity: table.identity().iter().map(column).collect(),
            bucket_key: match &table.layout {
                Layout::Bucketed { key, .. } => key.iter().map(column).collect(),
                Layout::Replicated => Vec::new(),
            },
        }
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    pub fn bucket_key(&self) -> &[usize] {
        &self.bucket_key
    }

    /// The column by which a large bucket's rows divide evenly, whatever their values.
    pub fn lot(&self) -> usize {
        self.width() + 1
    }

    /// Of the table's part.
    fn width(&self) -> usize {
        self.schema.fields().len() - 3
    }

    pub fn of_changes(&self, changes: &Changes) -> impl Iterator<Item = Result<RecordBatch>> {
        let old_keys = changes.old_keys.iter().map(|keys| (keys, self.identity.clone(), true));
        let new_rows = changes.new_rows.iter().map(|rows| (rows, Vec::from_iter(0..self.width()), false));
        old_keys.chain(new_rows).map(|(rows, places, is_old_key)| {
            let marks = BooleanArray::new(BooleanBuffer::collect_bool(rows.num_rows(), |_| is_old_key), None);
            let columns = places.into_iter().zip(rows.columns().iter().cloned());
            self.padded(rows.num_rows(), columns.chain([(self.width(), Arc::new(marks) as _)]))
        })
    }

    pub fn of_receipt(&self, receipt: &Receipt) -> Result<RecordBatch> {
        let encoded = BinaryArray::from_iter_values([postcard::to_stdvec(receipt).map_err(Error::internal)?]);
        self.padded(1, [(self.width() + 2, Arc::new(encoded) as _)])
    }

    fn padded(&self, rows: usize, given: impl IntoIterator<Item = (usize, ArrayRef)>) -> Result<RecordBatch> {
        let mut columns = vec![None; self.schema.fields().len()];
        given.into_iter().for_each(|(at, values)| columns[at] = Some(values));
        columns[self.lot()] = Some(Arc::new(Int16Array::from_iter_values((0..rows).map(|row| row as i16))));
        let columns = columns.into_iter().zip(self.schema.fields());
        let columns =
            columns.map(|(given, field)| given.unwrap_or_else(|| new_null_array(field.data_type(), rows)));
        RecordBatch::try_new(self.schema.clone(), columns.collect()).map_err(Error::internal)
    }

    /// Adds the receipts among the rows to `receipt`.
    pub fn read(&self, rows: &RecordBatch, receipt: &mut Receipt) -> Result<Changes> {
        let receipts = rows.column(self.width() + 2).as_binary::<i32>();
        for encoded in receipts.iter().flatten().take(receipts.len() - receipts.null_count()) {
            receipt.add(postcard::from_bytes(encoded).map_err(Error::internal)?);
        }
        let read = || {
            let is_old_key = rows.column(self.width()).as_boolean();
            let old_keys = filter_record_batch(&rows.project(&self.identity)?, is_old_key)?;
            let new_rows =
                filter_record_batch(&rows.project(&Vec::from_iter(0..self.width()))?, &not(is_old_key)?)?;
            Ok(Changes::new(Some(old_keys), Some(new_rows)))
        };
        read().map_err(|error: arrow::error::ArrowError| Error::internal(error))
    }
}
