//! Some rows, with each column in a form of its own.

use std::cell::LazyCell;

use arrow::array::{RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::FilterBuilder;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;

use crate::bits;
use crate::column::Column;

/// If fewer rows stay, to list them is quicker than to go through all in vectors.
const FILTERED_ONE_IN_MAX: usize = 8;

/// It has no schema: its reader knows the types. It may have any number of rows, though under a few hundred, what is
/// done once for each chunk outweighs what the forms save.
#[derive(Debug, Clone)]
pub struct Chunk {
    pub columns: Vec<Column>,
    /// Of every column.
    pub rows: usize,
}

impl From<RecordBatch> for Chunk {
    fn from(batch: RecordBatch) -> Chunk {
        let (_, columns, rows) = batch.into_parts();
        Chunk { columns: columns.into_iter().map(Column::Plain).collect(), rows }
    }
}

impl Chunk {
    /// An error if a column has another type than `schema` says.
    pub fn to_batch(&self, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
        let options = RecordBatchOptions::new().with_row_count(Some(self.rows)).with_match_field_names(false);
        let columns = self.columns.iter().map(Column::to_arrow).collect();
        RecordBatch::try_new_with_options(schema.clone(), columns, &options)
    }

    /// `None` if no row is `wanted`.
    pub fn filter(self, wanted: &BooleanBuffer) -> Result<Option<Chunk>, ArrowError> {
        let rows = wanted.count_set_bits();
        if rows == 0 || rows == self.rows {
            return Ok((rows > 0).then_some(self));
        }
        let for_arrow = LazyCell::new(|| FilterBuilder::new(&wanted.clone().into()).optimize().build());
        let picked = LazyCell::new(|| UInt32Array::from(bits::positions(wanted)));
        let mask = LazyCell::new(|| bits::words(wanted));
        let are_many = rows * FILTERED_ONE_IN_MAX >= self.rows;
        let columns = self.columns.iter().map(|column| match column {
            Column::Plain(array) => for_arrow.filter(array).map(Column::Plain),
            Column::Numbers(_) | Column::Coded(_) if are_many => Ok(column.filter(&mask, rows)),
            narrow => narrow.take(&picked),
        });
        Ok(Some(Chunk { columns: columns.collect::<Result<_, _>>()?, rows }))
    }

    pub fn slice(&self, start: usize, rows: usize) -> Chunk {
        Chunk { columns: self.columns.iter().map(|column| column.slice(start, rows)).collect(), rows }
    }
}
