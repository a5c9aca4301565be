//! BACKUP and RESTORE, each of which answers with one row about what it did.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use berth_backup::{Location, Report, Selection};
use berth_types::Result;

use super::{Outcome, Session};
use crate::rows::Rows;

impl Session {
    /// Of what is committed, whatever this session's transaction has done.
    pub(super) async fn back_up(&mut self, location: &Location) -> Result<Outcome> {
        let coordinator = &self.frontend.coordinator;
        let report = berth_backup::take(coordinator.catalog(), coordinator.network(), location).await?;
        Ok(self.reported(report))
    }

    pub(super) async fn restore(&mut self, location: &Location, selection: &Selection) -> Result<Outcome> {
        // Its edits rely on the roles and grants that it finds.
        let before = self.newest().await?;
        let coordinator = self.frontend.coordinator.clone();
        let (catalog, network) = (coordinator.catalog(), coordinator.network());
        let report = berth_backup::restore(catalog, network, self.writes(), location, selection).await?;
        // So that it is this statement that fails, if a view lacks its table.
        self.snapshot().await?;
        self.convert_definitions(|table| before.visible_table(table.id).is_none()).await?;
        Ok(self.reported(report))
    }

    fn reported(&mut self, mut report: Report) -> Outcome {
        self.notices.append(&mut report.notices);
        Outcome::Rows(Rows::of(row_of(report)))
    }
}

pub(super) fn row_of(Report { backup, tables, rows, bytes, copied_bytes, .. }: Report) -> RecordBatch {
    let number = |value: u64| Arc::new(Int64Array::from(vec![value as i64])) as ArrayRef;
    let columns = [
        ("backup", Arc::new(StringArray::from(vec![backup])) as ArrayRef),
        ("tables", number(tables as u64)),
        ("rows", number(rows)),
        ("bytes", number(bytes)),
        ("copied_bytes", number(copied_bytes)),
    ];
    RecordBatch::try_from_iter(columns).expect("each column has one row")
}
