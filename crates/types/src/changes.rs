//! What a statement does to a table, a batch at a time.

use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};

/// How a statement's rows take effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    /// New rows, whose keys must be free.
    Insert,
    /// New rows that take the place of any with their keys, and do not depend on those.
    Upsert,
    Delete,
    /// Old keys and new rows.
    Replace,
}

/// In the types that the table stores. Neither batch is empty.
#[derive(Debug, Clone, Default)]
pub struct Changes {
    /// With the columns of [`Table::identity`](crate::Table::identity).
    pub old_keys: Option<RecordBatch>,
    pub new_rows: Option<RecordBatch>,
}

impl Changes {
    pub fn new(old_keys: Option<RecordBatch>, new_rows: Option<RecordBatch>) -> Changes {
        let [old_keys, new_rows] = [old_keys, new_rows].map(|rows| rows.filter(|rows| rows.num_rows() > 0));
        Changes { old_keys, new_rows }
    }

    pub fn bytes(&self) -> usize {
        self.old_keys.iter().chain(&self.new_rows).map(crate::batch_bytes).sum()
    }
}
