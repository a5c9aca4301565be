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

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_types::{Code, Result, Table, TableId, TableState, Version};

use crate::Snapshot;

/// A job that makes a table anew every hour would otherwise keep 24 copies of it.
const OF_ONE_NAME_MAX: usize = 3;
/// Both are counted for each owner, so that none pushes out another's tables.
const OF_ONE_OWNER_MAX: usize = 1000;
/// Each is in every checkpoint and every desired state.
const TABLES_MAX: usize = 4 * OF_ONE_OWNER_MAX;
/// Before it, all tables counted as one owner's.
const BY_OWNER_SINCE_FEATURE_VERSION: u32 = 3;
/// Before it, the tables that one commit dropped were in the order of their ids.
const IN_ORDER_SINCE_FEATURE_VERSION: u32 = 4;

impl Snapshot {
    /// Each with when it was dropped, in seconds since 1970. The one that was dropped last comes first.
    pub fn recycled_tables(&self) -> Vec<(&Arc<TableState>, u64)> {
        let all = self.retained.values();
        let mut all =
            Vec::from_iter(all.filter_map(|table| table.dropped.as_ref().zip(table.recycled_unix_s)));
        let place = |version: Version, id: TableId| (version, self.retained[&id].recycled_nth, id);
        all.sort_by_cached_key(|((version, state), _)| std::cmp::Reverse(place(*version, state.table.id)));
        all.into_iter().map(|((_, state), unix_s)| (state, unix_s)).collect()
    }

    pub(crate) fn is_recycled(&self, id: TableId) -> bool {
        self.retained.get(&id).is_some_and(|table| table.recycled_unix_s.is_some())
    }

    /// The table's drop follows in the same commit. One that is gone already is no error.
    pub(crate) fn recycle(&mut self, id: TableId, unix_s: u64) {
        let Some(state) = self.visible_table(id) else { return };
        self.pushed_out_by(&state.table).into_iter().for_each(|table| self.purge(table));
        let last = self.retained.values().map(|table| table.recycled_nth).max().unwrap_or(0);
        let retained = self.retained.get_mut(&id).map(Arc::make_mut).expect("a live table is retained");
        retained.recycled_unix_s = Some(unix_s);
        if self.feature_version >= IN_ORDER_SINCE_FEATURE_VERSION {
            retained.recycled_nth = last + 1;
        }
    }

    fn pushed_out_by(&self, new: &Table) -> Vec<TableId> {
        let is_by_owner = self.feature_version >= BY_OWNER_SINCE_FEATURE_VERSION;
        let owner = |table: &Table| self.access.table(table.id).owner.as_deref().filter(|_| is_by_owner);
        let earlier = Vec::from_iter(self.recycled_tables().into_iter().map(|(state, _)| &*state.table));
        let own = || earlier.iter().filter(|table| owner(table) == owner(new));
        // `public."a.b"` has the key that `a.b` would.
        let namesakes =
            own().filter(|table| table.name == new.name && (!is_by_owner || table.schema == new.schema));
        let mut out =
            Vec::from_iter(namesakes.skip(OF_ONE_NAME_MAX - 1).chain(own().skip(OF_ONE_OWNER_MAX - 1)));
        if out.is_empty() && earlier.len() >= TABLES_MAX {
            let mut counts = BTreeMap::<_, usize>::new();
            earlier.iter().for_each(|table| *counts.entry(owner(table)).or_default() += 1);
            // The oldest of the owner who has most, but none of the cluster's last thousand.
            out.extend(earlier[OF_ONE_OWNER_MAX..].iter().max_by_key(|table| counts[&owner(table)]));
        }
        out.into_iter().map(|table| table.id).collect()
    }

    /// One that is not in the bin is left as it is.
    pub(crate) fn purge(&mut self, id: TableId) {
        if let Some(retained) = self.retained.get_mut(&id).map(Arc::make_mut)
            && let Some((_, state)) = &retained.dropped
            && retained.recycled_unix_s.take().is_some()
        {
            let group = state.table.group;
            self.release_group(group);
        }
    }

    /// `table` is its definition, with the name that it is to have.
    pub(crate) fn undrop(&mut self, table: &Arc<Table>) -> Result<()> {
        let retained = self
            .retained
            .get_mut(&table.id)
            .map(Arc::make_mut)
            .filter(|retained| retained.recycled_unix_s.is_some());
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
        self.rebind_policies_to(table);
        self.publish(state)
    }
}

#[cfg(test)]
mod tests {
    use berth_types::{BucketMap, GroupId, WorkerId};

    use super::*;
    use crate::{Edit, Group};

    fn empty(feature_version: u32) -> Snapshot {
        let map = BucketMap::new(1, vec![WorkerId(0)]);
        let group = Group { name: None, map, replicas_wanted: 1, incoming: Vec::new(), former: Vec::new() };
        Snapshot {
            feature_version,
            groups: [(GroupId(0), Arc::new(group))].into_iter().collect(),
            ..Snapshot::default()
        }
    }

    fn drop_new_tables(snapshot: &mut Snapshot, owner: &str, count: usize) {
        for _ in 0..count {
            let id = snapshot.next_table;
            let state =
                snapshot.allocate(&Table { id, name: format!("t{}", id.0), ..Table::default() }, None);
            snapshot.publish(state.unwrap()).unwrap();
            Arc::make_mut(&mut snapshot.access).tables.entry(id).or_default().owner = Some(owner.into());
            snapshot.recycle(id, 0);
            snapshot.edit(&Edit::Drop(id)).unwrap();
        }
    }

    fn kept(snapshot: &Snapshot, owner: &str) -> usize {
        let owners =
            snapshot.recycled_tables().into_iter().map(|(it, _)| &snapshot.access.table(it.table.id).owner);
        owners.filter(|it| it.as_deref() == Some(owner)).count()
    }

    #[test]
    fn after_the_upgrade_no_owner_pushes_out_the_tables_of_another() {
        for (feature_version, of_etl) in [(2, 0), (3, 600)] {
            let mut snapshot = empty(feature_version);
            drop_new_tables(&mut snapshot, "etl", 600);
            drop_new_tables(&mut snapshot, "ann", OF_ONE_OWNER_MAX + 10);
            assert_eq!((kept(&snapshot, "etl"), kept(&snapshot, "ann")), (of_etl, OF_ONE_OWNER_MAX));
        }
    }

    #[test]
    fn many_owners_together_lose_the_oldest_of_those_that_have_most() {
        let mut snapshot = empty(3);
        drop_new_tables(&mut snapshot, "etl", 10);
        ["a", "b", "c", "d"]
            .into_iter()
            .for_each(|owner| drop_new_tables(&mut snapshot, owner, OF_ONE_OWNER_MAX));
        assert_eq!(snapshot.recycled_tables().len(), TABLES_MAX);
        assert_eq!((kept(&snapshot, "etl"), kept(&snapshot, "d")), (10, OF_ONE_OWNER_MAX));
    }
}
