//! Coordinators of builds up to fcc8f3c are *unchecked*: their commits have no [premises](crate::Premise).
//!
//! Such a coordinator commits rows by the ids of their table and columns, whatever those are called by then, and the
//! catalog shows nothing of a small transaction before its commit. So its open rows can be neither found nor made to
//! fail. Instead, nobody else renames a table or takes a column away while one may still commit.
//!
//! One whose session has expired may only be paused. It counts until a later build has taken its name or its address,
//! or the feature version shuts it out.

use berth_types::{Code, Column, Result, Table};

use crate::{Change, Edit, SessionList, Snapshot};

const SHUT_OUT_SINCE_FEATURE_VERSION: u32 = 3;

impl Snapshot {
    pub(crate) fn admits_unchecked(&self) -> bool {
        self.feature_version < SHUT_OUT_SINCE_FEATURE_VERSION
    }

    /// Whether rows that were prepared before `change`, and are committed after it, could end up where nobody looks.
    pub(crate) fn strands_open_rows(&self, change: &Change) -> bool {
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

impl SessionList {
    pub(crate) fn require_all_checked(&self) -> Result<()> {
        let is_starting = self.all().any(|observed| observed.session.unchecked.is_none());
        let name = self.unchecked.first().map(|presence| presence.name.as_str());
        let Some(name) = name.or(is_starting.then_some("that is starting")) else { return Ok(()) };
        Err(Code::Unavailable.error(format!(
            "coordinator {name} runs an earlier build, whose open transactions would lose their rows if a table or a \
             column were renamed, or a column dropped; nothing was committed, so try again once it is upgraded, or \
             after FINISH UPGRADE if it is gone"
        )))
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::sync::Arc;

    use berth_types::{BucketMap, ColumnType, CommitId, GroupId, Incarnation, TableId, Version, WorkerId};

    use super::*;
    use crate::format::{decode, encode};
    use crate::sessions::Session;
    use crate::{Commit, Group, Presence, SessionId};

    fn session(id: u64, name: &str, port: u16, unchecked: Option<Vec<Presence>>) -> (Session, Vec<u8>) {
        let address = SocketAddr::from(([127, 0, 0, 1], port));
        let presence =
            Presence { name: name.into(), incarnation: Incarnation(id), address, http: String::new() };
        let is_old = unchecked.is_none();
        let mut record = encode(&Session {
            id: SessionId(id),
            renewal: 0,
            oldest_pin: Version(0),
            oldest_load: Version(0),
            presence: Some(presence),
            unpinned: Vec::new(),
            reach: crate::Reach::Unknown,
            unchecked,
        });
        record.truncate(record.len() - 2 * usize::from(is_old));
        (decode(&record).unwrap(), record)
    }

    #[test]
    fn an_unchecked_coordinator_counts_until_it_is_replaced() {
        let (old, new) = (session(0, "c0", 1, None), session(1, "c1", 2, Some(Vec::new())));
        let both = SessionList::default().next(Version(1), vec![old, new.clone()]);
        let expired = both.next(Version(2), vec![new.clone()]);
        let told = session(1, "c1", 2, Some(expired.unchecked.clone()));
        let restarted = SessionList::default().next(Version(3), vec![told.clone()]);
        for list in [&both, &expired, &restarted] {
            assert!(list.require_all_checked().unwrap_err().message.contains("c0"));
        }
        for (name, port) in [("c0", 3), ("c2", 1)] {
            let successor = session(2, name, port, Some(Vec::new()));
            restarted.next(Version(4), vec![told.clone(), successor]).require_all_checked().unwrap();
        }
    }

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
