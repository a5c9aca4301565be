//! The [feature version](berth_types::FEATURE_VERSION) that each change needs, so that no coordinator appends what the
//! build before its own could not read. It is asked before an append and never in a replay, since a log that was
//! accepted must stay so.

use berth_types::{Code, Column, Modifier, Result, StoredSql, Table, Textual};

use crate::{Change, Edit, Snapshot};

impl Snapshot {
    pub(crate) fn check_features(&self, change: &Change) -> Result<()> {
        match change {
            Change::Draft { table, .. } => self.check_feature_version(needed_by_table(table)),
            Change::Commit(commit) => self.check_features_of(&commit.edits),
            _ => Ok(()),
        }
    }

    pub fn check_features_of(&self, edits: &[Edit]) -> Result<()> {
        edits.iter().try_for_each(|edit| self.check_feature_version(needed_by_edit(edit)))
    }

    /// Whether no build can come back that needs views and defaults as they were written.
    pub fn stores_resolved_sql(&self) -> bool {
        self.check_feature_version(StoredSql::SINCE_FEATURE_VERSION).is_ok()
    }

    fn check_feature_version(&self, needed: u32) -> Result<()> {
        // A cluster of version 0 has no build to go back to.
        if self.feature_version == 0 || needed <= self.feature_version {
            return Ok(());
        }
        Err(Code::Unsupported
            .error("this is not supported until the cluster's upgrade is over: run FINISH UPGRADE"))
    }
}

/// It names every kind, so that a new one cannot be added without its version.
fn needed_by_edit(edit: &Edit) -> u32 {
    match edit {
        Edit::Publish(_) | Edit::Drop(_) | Edit::Recycle { .. } | Edit::Purge(_) => 1,
        Edit::Replace { .. } | Edit::Unchanged { .. } | Edit::Expire { .. } => 1,
        Edit::Undrop(table) | Edit::Alter { after: table, .. } => needed_by_table(table),
        Edit::Access(_) | Edit::Schema { .. } => 2,
        Edit::Labels(_) => 3,
    }
}

fn needed_by_table(table: &Table) -> u32 {
    let is_unrounded = |column: &Column| matches!(column.modifier, Some(Modifier::Unrounded(_)));
    if table.columns.iter().any(|column| column.is_plain_numeric() || is_unrounded(column)) {
        return Textual::NUMERIC_SINCE_FEATURE_VERSION;
    }
    if table.columns.iter().any(|column| column.modifier.is_some()) {
        return Modifier::SINCE_FEATURE_VERSION;
    }
    let is_of_second = table.schema.is_some()
        || table.plain_view.is_some()
        || table.comment.is_some()
        || !table.column_comments.is_empty()
        || table.columns.iter().any(|column| column.textual.is_some());
    if is_of_second { 2 } else { 1 }
}
