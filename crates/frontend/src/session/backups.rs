//! BACKUP, PRUNE and RESTORE, each of which answers with one row about what it did, and SHOW BACKUPS.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use berth_backup::{Listed, Location, Pruned, Report, Scope, Selection};
use berth_types::Result;

use super::{Outcome, Session};
use crate::rows::Rows;
use crate::sql::BackupStatement;

impl Session {
    /// A backup is of what is committed, whatever this session's transaction has done.
    pub(super) async fn backup_statement(
        &mut self,
        location: &Location,
        statement: &BackupStatement,
    ) -> Result<Outcome> {
        let (catalog, network) = (self.frontend.coordinator.catalog(), self.frontend.coordinator.network());
        let rows = match statement {
            BackupStatement::Take { tables, verifies } => {
                let scope =
                    Scope { tables, search_path: self.settings.query.search_path(), verifies: *verifies };
                let began = std::time::SystemTime::now();
                let report = berth_backup::take(catalog, network, location, scope).await?;
                if tables.is_empty() {
                    self.frontend.coordinator.write_metrics().note_backup(began);
                }
                return Ok(self.reported(report));
            }
            BackupStatement::List => listed(&berth_backup::list(location).await?),
            BackupStatement::Prune(pruning) => {
                let mut report = berth_backup::prune(location, pruning).await?;
                self.notices.append(&mut report.notices);
                pruned(&report)
            }
        };
        Ok(Outcome::Rows(Rows::of(rows)))
    }

    pub(super) async fn restore(&mut self, location: &Location, selection: &Selection) -> Result<Outcome> {
        // Its edits rely on the roles and grants that it finds.
        let before = self.newest().await?;
        let coordinator = self.frontend.coordinator.clone();
        let (catalog, network) = (coordinator.catalog(), coordinator.network());
        let path = self.settings.query.search_path().clone();
        let report =
            berth_backup::restore(catalog, network, self.writes(), location, selection, &path).await?;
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

pub(super) fn columns_of(statement: &BackupStatement) -> SchemaRef {
    match statement {
        BackupStatement::Take { .. } => row_of(Report::default()).schema(),
        BackupStatement::List => listed(&[]).schema(),
        BackupStatement::Prune(_) => pruned(&Pruned::default()).schema(),
    }
}

fn listed(rows: &[Listed]) -> RecordBatch {
    let texts = |text: fn(&Listed) -> Option<&str>| {
        Arc::new(StringArray::from_iter(rows.iter().map(text))) as ArrayRef
    };
    let counts = |count: fn(&Listed) -> Option<u64>| {
        Arc::new(Int64Array::from_iter(rows.iter().map(|row| Some(count(row)? as i64)))) as ArrayRef
    };
    let columns = [
        ("backup", texts(|row| Some(&row.backup))),
        ("state", texts(|row| Some(row.state))),
        ("cluster", texts(|row| row.cluster.as_deref())),
        ("tables", counts(|row| row.tables)),
        ("rows", counts(|row| row.rows)),
        ("bytes", counts(|row| row.bytes)),
        ("only_tables", texts(|row| row.only_tables.as_deref())),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))
        .expect("each column has every row")
}

fn pruned(report: &Pruned) -> RecordBatch {
    let columns = [("removed", report.removed), ("kept", report.kept), ("freed_bytes", report.freed_bytes)];
    RecordBatch::try_from_iter(columns.map(|(name, value)| (name, number(value))))
        .expect("each column has one row")
}

fn number(value: u64) -> ArrayRef {
    Arc::new(Int64Array::from(vec![value as i64]))
}

pub(super) fn row_of(Report { backup, tables, rows, bytes, copied_bytes, .. }: Report) -> RecordBatch {
    let columns = [
        ("backup", Arc::new(StringArray::from(vec![backup])) as ArrayRef),
        ("tables", number(tables as u64)),
        ("rows", number(rows)),
        ("bytes", number(bytes)),
        ("copied_bytes", number(copied_bytes)),
    ];
    RecordBatch::try_from_iter(columns).expect("each column has one row")
}
