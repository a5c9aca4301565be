//! Rows that a transaction has been given, checked and waiting to be encoded.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use berth_types::{Code, Error, Result, Table, TableId};

/// What an array costs besides its values, which is what counts when rows come one by one.
const ARRAY_BYTES: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Rows {
    tables: BTreeMap<TableId, (Arc<Table>, Vec<RecordBatch>)>,
    bytes: usize,
}

impl Rows {
    /// Refuses rows that do not fit the table.
    pub fn checked(table: &Arc<Table>, batch: RecordBatch) -> Result<Rows> {
        for (column, values) in table.columns.iter().zip(batch.columns()) {
            if !column.nullable && values.null_count() > 0 {
                return Err(Code::NotNullViolation.error(format!(
                    "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                    column.name, table.name
                )));
            }
        }
        let batch =
            RecordBatch::try_new(table.schema(), batch.columns().to_vec()).map_err(Error::internal)?;
        if batch.num_rows() == 0 {
            return Ok(Rows::default());
        }
        let bytes = bytes_of(&batch) + batch.num_columns() * ARRAY_BYTES;
        Ok(Rows { tables: BTreeMap::from([(table.id, (table.clone(), vec![batch]))]), bytes })
    }

    pub fn extend(&mut self, other: Rows) {
        self.bytes += other.bytes;
        for (id, (table, batches)) in other.tables {
            self.tables.entry(id).or_insert_with(|| (table, Vec::new())).1.extend(batches);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn into_tables(self) -> Vec<(Arc<Table>, Vec<RecordBatch>)> {
        self.tables.into_values().collect()
    }
}

/// The bytes of the values alone. Arrow's own figure counts whole buffers, which slices and columns share.
pub(crate) fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(berth_storage::segment::arrow_bytes).sum::<u64>() as usize
}
