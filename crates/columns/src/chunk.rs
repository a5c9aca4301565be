//! Some rows, with each column in a form of its own.

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;

use crate::column::Column;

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

    pub fn slice(&self, start: usize, rows: usize) -> Chunk {
        Chunk { columns: self.columns.iter().map(|column| column.slice(start, rows)).collect(), rows }
    }
}
