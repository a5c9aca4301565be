//! A leaf that reads files.

use std::sync::Arc;

use berth_types::{ColumnRange, FileScan, FileTable};

use super::Col;

#[derive(Debug, Clone)]
pub struct Files {
    /// See [`FileScan`].
    pub number: usize,
    pub table: Arc<FileTable>,
    /// With their positions in the table.
    pub columns: Vec<(Col, usize)>,
    pub ranges: Vec<Vec<ColumnRange>>,
}

impl Files {
    pub fn scan(&self) -> FileScan {
        let columns = self.columns.iter().map(|(_, position)| *position).collect();
        FileScan { table: self.number, columns, ranges: self.ranges.clone(), files: Arc::default() }
    }

    /// Text is parsed whole, whatever columns are read.
    pub fn row_ns(&self) -> f64 {
        let parsed = if self.table.call.format.is_text() { self.table.shown } else { 0 };
        2.0 + 20.0 * self.columns.len() as f64 + 100.0 * parsed as f64
    }

    /// For EXPLAIN.
    pub fn outline(&self) -> String {
        let name = |position: usize| self.table.columns[position].name.as_str();
        let read = self.columns.iter().filter(|it| it.1 < self.table.shown).map(|it| name(it.1));
        let skipping = std::collections::BTreeSet::from_iter(
            self.ranges.iter().flatten().map(|range| name(range.column)),
        );
        let by = if skipping.is_empty() { "" } else { ", skipping by " };
        format!(
            "{} ({}){by}{}",
            self.table.call,
            Vec::from_iter(read).join(", "),
            Vec::from_iter(skipping).join(", ")
        )
    }
}
