//! Coordinators of builds up to fcc8f3c are *unchecked*: their commits have no [premises](crate::Premise).
//!
//! Such a coordinator commits rows by the ids of their table and columns, whatever those are called by then, and the
//! catalog shows nothing of a small transaction before its commit. So its open rows can be neither found nor made to
//! fail. Nor can the coordinator itself: one that is paused or cut off loses its session, and may yet come back. So
//! nobody else renames a table or takes a column away until the feature version has shut that build out.

use berth_types::{Code, Column, Result, Table};

use crate::{Change, Edit, Snapshot};

const SHUT_OUT_SINCE_FEATURE_VERSION: u32 = 3;

impl Snapshot {
    /// For a catalog that other coordinators may have open.
    pub(crate) fn check_unchecked_rows(&self, change: &Change) -> Result<()> {
        if self.feature_version >= SHUT_OUT_SINCE_FEATURE_VERSION || !self.strands_open_rows(change) {
            return Ok(());
        }
        Err(Code::Unavailable.error(
            "a coordinator of an earlier build may still have open transactions, which would lose their rows if a table \
             or a column were renamed, or a column dropped; nothing was committed, so try again after FINISH UPGRADE",
        ))
    }

    /// Whether rows that were prepared before `change`, and are committed after it, could end up where nobody looks.
    fn strands_open_rows(&self, change: &Change) -> bool {
        let Change::Commit(commit) = change else { return false };
        let strands = |after: &Table| {
            let is_draft = self.drafts.contains_key(&after.id);
            let Some(before) = self.retained_table(after.id).map(|state| &state.table) else { return false };
            let differs =
                |(old, new): (&Column, &Column)| old.name != new.name || old.is_dropped != new.is_dropped;
            (!is_draft && !before.is_temporary() && before.check_writable().is_ok())
                && (before.name != after.name || before.columns.iter().zip(&after.columns).any(differs))
        };
        commit
            .edits
            .iter()
            .any(|edit| matches!(edit, Edit::Alter { after, .. } | Edit::Undrop(after) if strands(after)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use berth_types::{BucketMap, ColumnType, CommitId, GroupId, TableId, WorkerId};

    use super::*;
    use crate::{Commit, Group};

    #[test]
    fn only_renames_and_dropped_columns_strand_rows() {
        let map = BucketMap::new(1, vec![WorkerId(0)]);
        let group = Group { name: None, map, replicas_wanted: 1, incoming: Vec::new(), former: Vec::new() };
        let mut snapshot = Snapshot { groups: [(GroupId(0), Arc::new(group))].into(), ..Snapshot::default() };
        let columns = vec![Column::new("a", ColumnType::BigInt)];
        let before = Table { id: TableId(0), name: "t".into(), columns, ..Table::default() };
        let state = snapshot.allocate(&before, None).unwrap();
        snapshot.publish(state).unwrap();
        let strands = |alter: fn(&mut Table)| {
            let mut after = before.clone();
            alter(&mut after);
            let edits = vec![Edit::Alter { before: before.clone().into(), after: after.into() }];
            let id = CommitId { writer: Default::default(), sequence: 0 };
            let commit = Commit { id, lowest_open: 0, tables: Vec::new(), edits, label: None };
            snapshot.strands_open_rows(&Change::Commit(commit.into()))
        };
        assert!(strands(|table| table.name = "u".into()));
        assert!(strands(|table| table.columns[0].name = "b".into()));
        assert!(strands(|table| table.columns[0].is_dropped = true));
        assert!(!strands(|table| table.columns.push(Column::new("b", ColumnType::BigInt))));
    }
}
