//! The recycle bin: dropped tables that can be brought back.
//!
//! ```text
//! visible ── Edit::Recycle, Edit::Drop ─► recycled ── Edit::Purge, Change::Purge ─► dropped ─► gone
//!    ▲                                       │
//!    └────────────── Edit::Undrop ───────────┘
//! ```
//!
//! Invariant: a recycled table is as safe as a visible one. Its replicas are repaired, its buckets move, and no learner
//! votes without its rows. It only has no name, and takes no commits.

use std::sync::Arc;

use berth_types::{Code, Result, Table, TableId, TableState};

use crate::Snapshot;

/// A job that makes a table anew every hour would otherwise keep 24 copies of it.
const OF_ONE_NAME_MAX: usize = 3;
/// Each is in every checkpoint and every desired state.
const TABLES_MAX: usize = 1000;

impl Snapshot {
    /// Each with when it was dropped, in seconds since 1970. The one that was dropped last comes first.
    pub fn recycled_tables(&self) -> Vec<(&Arc<TableState>, u64)> {
        let all = self.retained.values();
        let mut all =
            Vec::from_iter(all.filter_map(|table| table.dropped.as_ref().zip(table.recycled_unix_s)));
        all.sort_by_key(|((version, state), _)| std::cmp::Reverse((*version, state.table.id)));
        all.into_iter().map(|((_, state), unix_s)| (state, unix_s)).collect()
    }

    /// The table's drop follows in the same commit. One that is gone already is no error.
    pub(crate) fn recycle(&mut self, id: TableId, unix_s: u64) {
        let Some(name) = self.visible_table(id).map(|state| state.table.name.clone()) else { return };
        let earlier =
            Vec::from_iter(self.recycled_tables().into_iter().map(|(state, _)| state.table.clone()));
        let namesakes = earlier.iter().filter(|table| table.name == name).skip(OF_ONE_NAME_MAX - 1);
        namesakes.chain(earlier.iter().skip(TABLES_MAX - 1)).for_each(|table| self.purge(table.id));
        self.retained.get_mut(&id).expect("a live table is retained").recycled_unix_s = Some(unix_s);
    }

    /// One that is not in the bin is left as it is.
    pub(crate) fn purge(&mut self, id: TableId) {
        if let Some(retained) = self.retained.get_mut(&id)
            && let Some((_, state)) = &retained.dropped
            && retained.recycled_unix_s.take().is_some()
        {
            let group = state.table.group;
            self.release_group(group);
        }
    }

    /// `table` is its definition, with the name that it is to have.
    pub(crate) fn undrop(&mut self, table: &Arc<Table>) -> Result<()> {
        let retained = self.retained.get_mut(&table.id).filter(|retained| retained.recycled_unix_s.is_some());
        let Some((Some((_, mut state)), retained)) = retained.map(|it| (it.dropped.take(), it)) else {
            return Err(Code::Conflict.error(format!(
                "table \"{}\" has meanwhile been purged, or brought back; nothing was committed",
                table.name
            )));
        };
        (retained.name, retained.recycled_unix_s) = (table.name.clone(), None);
        Arc::make_mut(&mut state).table = table.clone();
        // Other tables, in other buckets, may have taken its `colocate_with`.
        let name = self.groups[&table.group].name.as_ref();
        if name.and_then(|name| self.group_named(name)).is_some_and(|other| other != table.group) {
            Arc::make_mut(self.groups.get_mut(&table.group).expect("it was just found")).name = None;
        }
        self.publish(state)
    }
}
