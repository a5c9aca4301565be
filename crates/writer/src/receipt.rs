//! What workers say that they have staged. A commit links the segments that its receipts name, and no others.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_catalog::ColumnSummary;
use berth_types::{Bucket, Table, TableState};
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// The rows that the statement has affected, staged or not.
    pub count: u64,
    pub(crate) segments: Vec<SegmentName>,
    pub(crate) columns: Vec<ColumnSummary>,
    /// The columns in which some new row has a value.
    pub(crate) filled: BTreeSet<usize>,
    /// Of the values that a labelled load was sent, staged or not.
    pub digest: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SegmentName {
    pub bucket: Bucket,
    pub ordinal: u64,
    /// It has tombstones for rows that its statement read.
    pub is_delete: bool,
    /// That it may add.
    pub rows: u64,
    pub arrow_bytes: u64,
}

impl Receipt {
    pub fn add(&mut self, other: Receipt) {
        self.count += other.count;
        self.segments.extend(other.segments);
        merge_summaries(&mut self.columns, &other.columns);
        self.filled.extend(other.filled);
        self.digest = self.digest.wrapping_add(other.digest);
    }

    /// The counts of rows and the statistics that a table would have with only these.
    pub fn as_state(&self, table: &Arc<Table>) -> TableState {
        let mut state = TableState::empty(table.clone());
        for segment in &self.segments {
            state.buckets[segment.bucket as usize].rows += segment.rows;
            state.rows += segment.rows;
        }
        TableState { columns: self.columns.iter().map(|column| column.stats(state.rows)).collect(), ..state }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0 && self.segments.is_empty()
    }
}

pub(crate) fn merge_summaries(all: &mut Vec<ColumnSummary>, added: &[ColumnSummary]) {
    all.resize_with(all.len().max(added.len()), ColumnSummary::default);
    all.iter_mut().zip(added).for_each(|(all, added)| all.merge(added));
}
