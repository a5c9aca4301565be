//! Reading as of a [saved version](crate::saved): its tables, with the workers, roles and grants of the newest.
//!
//! Invariant: nobody but its owner and the admins reads a column, a view or a table that today's grants could not have
//! been meant for. The [rights of then](crate::rights::earlier) are asked besides.

use std::sync::Arc;

use berth_types::{Code, Error, Result, Table, TableId, TableState};

use crate::saved::{Image, Refusals, SavedVersion};
use crate::{Acl, Object, Principal, Privileges, Schema, Snapshot};

/// Who reads a saved version.
#[derive(Clone, Copy)]
pub enum Reader<'a> {
    Admin,
    Role(&'a Principal),
    /// A user who is no role, and owns nothing.
    Other,
}

impl Snapshot {
    /// Fails unless its rows are there to be read. They always are, except as of a saved version.
    pub fn check_readable(&self, table: &Table) -> Result<()> {
        self.refusals.as_ref().and_then(|all| all.get(&table.id)).cloned().map_or(Ok(()), Err)
    }

    /// The visible table that one of a saved version has become.
    pub fn present_of(&self, id: TableId) -> Option<&Arc<Table>> {
        Some(&self.visible_table(self.newest_id(id))?.table)
    }

    pub(crate) fn as_of(&self, saved: &SavedVersion, reader: Reader) -> Result<Snapshot> {
        if !self.saved.versions.contains(saved) {
            return Err(Code::UndefinedObject
                .error(format!("snapshot \"{}\" has expired or been dropped", saved.name)));
        }
        let (mut view, mut refusals) = (self.clone(), Refusals::new());
        let changed = self.saved.pasts.iter().filter(|(_, past)| past.unchanged_from > saved.number);
        for (&id, state) in changed.filter_map(|(id, _)| Some((id, self.visible_table(*id)?))) {
            view.tables.remove(&state.table.name);
            Arc::make_mut(&mut view.retained[&id]).dropped = Some((self.version, state.clone()));
        }
        // A system table shows the present, also once another has replaced it.
        let images =
            || self.images().filter(|it| it.numbers.contains(&saved.number) && !it.state.table.is_system());
        images().for_each(|image| view.put_back(image));
        for image in images() {
            let table = &image.state.table;
            view.set_acl(table.id, self.present_acl(table));
            // The same query may have been pointed at another table of the same name.
            let is_same = |key: &str| {
                let now = view.tables.get(key).and_then(|then| self.present_of(then.table.id));
                now.is_some_and(|now| now.name == key)
            };
            let may_read = match reader {
                Reader::Admin => true,
                _ if self.is_granted_alike(table) && table.sources().all(is_same) => true,
                Reader::Role(principal) => view.access.rights(principal)?.owns(&Object::Table(table.id)),
                Reader::Other => false,
            };
            refusals.extend(image.is_erased().then(|| (table.id, erased(table, saved))));
            refusals.extend((!may_read).then(|| (table.id, for_its_owner(table, saved))));
            if let (Reader::Role(principal), Some(now)) = (reader, self.present_of(table.id))
                && now.schema != table.schema
                && let Err(refusal) = self.access.rights(principal)?.check_table(now, Privileges::NONE)
            {
                refusals.insert(table.id, refusal);
            }
        }
        view.saved.read_as_of = Some(saved.number);
        // Rollups are kept for the newest rows.
        Ok(Snapshot { views_by_fact_table: Arc::default(), refusals: Some(refusals), ..view })
    }

    /// [`Snapshot::with_grants_for`] a version that is read as of a saved one.
    pub(crate) fn with_grants_as_of(&self, read: &Snapshot) -> Snapshot {
        let mut granting = self.clone();
        for table in self.images().map(|image| &image.state.table).filter(|it| read.has_unchanged(it)) {
            granting.set_acl(table.id, self.present_acl(table));
        }
        granting
    }

    fn put_back(&mut self, image: &Image) {
        let table = &image.state.table;
        let state =
            if image.is_erased() { Arc::new(TableState::empty(table.clone())) } else { image.state.clone() };
        self.tables.insert(table.name.clone(), state);
        if let Some(retained) = self.retained.get_mut(&table.id).map(Arc::make_mut) {
            // Replicas may hold its heads on different seals, so none is divided by position.
            (retained.name, retained.seals) = (table.name.clone(), Arc::default());
            (retained.dropped, retained.recycled_unix_s) = (None, None);
        }
        if !table.is_temporary() && !self.has_schema(table.schema_name()) {
            let schema = Schema { id: self.next_schema, comment: None, temporary_of: None };
            Arc::make_mut(&mut self.schemas).insert(table.schema_name().to_owned(), schema);
            self.next_schema += 1;
        }
    }

    fn newest_id(&self, id: TableId) -> TableId {
        self.saved.pasts.get(&id).and_then(|past| past.successor).unwrap_or(id)
    }

    fn is_granted_alike(&self, then: &Table) -> bool {
        self.present_of(then.id).is_some_and(|now| is_granted_alike(then, now))
    }

    fn present_acl(&self, then: &Table) -> Acl {
        let newest = Some(self.newest_id(then.id)).filter(|id| self.retained.contains_key(id));
        let acl = self.access.table(newest.unwrap_or(then.id));
        // No statement reaches what only snapshots have, so its owner there may be so no longer.
        let owner = acl.owner.clone().filter(|_| newest.is_some_and(|id| !self.is_discarded(id)));
        if self.is_granted_alike(then) {
            acl.clone()
        } else {
            Acl { owner, row_security: acl.row_security.clone(), ..Acl::default() }
        }
    }

    pub(crate) fn set_acl(&mut self, id: TableId, acl: Acl) {
        if *self.access.table(id) != acl {
            Arc::make_mut(&mut self.access).tables.insert(id, acl);
        }
    }
}

/// Whether a grant on `now` opens all of its earlier form. A column may have been dropped, or a view replaced, to hide it
/// from those who have one.
pub fn is_granted_alike(then: &Table, now: &Table) -> bool {
    then.view_sql() == now.view_sql()
        && then.sources().eq(now.sources())
        && then.visible_columns().all(|(at, column)| {
            now.columns.get(at).is_some_and(|now| now.is_visible() && now.name == column.name)
        })
}

fn erased(table: &Table, saved: &SavedVersion) -> Error {
    let why = match table.is_temporary() {
        true => "snapshots keep no temporary table",
        false => "its old rows were purged, or have given way to new ones",
    };
    Code::SnapshotTooOld.error(format!("snapshot \"{}\" no longer has \"{}\": {why}", saved.name, table.name))
}

fn for_its_owner(table: &Table, saved: &SavedVersion) -> Error {
    Code::Forbidden.error(format!(
        "permission denied for {} {}: it has been dropped or redefined since snapshot \"{}\", so only admins may read or restore it, and its owner while it has one",
        table.kind(),
        table.name,
        saved.name
    ))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use berth_types::{BucketMap, CommitId, GroupId, Head, WorkerId, WriterId};
    use rand::prelude::*;

    use super::*;
    use crate::format::{decode, encode};
    use crate::{BucketDelta, Change, Commit, Edit, Group, SavedChange, SessionId, TableDelta};

    const ID: CommitId = CommitId { writer: WriterId(0), sequence: u64::MAX };

    fn commit(at: &Snapshot, tables: Vec<TableDelta>, edits: Vec<Edit>) -> Change {
        let id = CommitId { sequence: at.version.0, ..ID };
        Change::Commit(Arc::new(Commit { id, lowest_open: 0, tables, edits, label: None }))
    }

    fn draft(at: &Snapshot, name: String) -> Change {
        let table = Table { id: at.next_table, name, ..Table::default() };
        Change::Draft { table, group: None, owner: ID, creator: None }
    }

    fn random_change(at: &Snapshot, dice: &mut StdRng) -> Option<Change> {
        let (name, new) = (format!("t{}", dice.random_range(0..6)), at.next_table);
        let old = at.tables.values().choose(dice).map(|state| state.table.clone());
        let recycled = at.recycled_tables().choose(dice).map(|(state, _)| state.table.clone());
        let edit = |edits| commit(at, Vec::new(), edits);
        let renamed = |table: &Table| Arc::new(Table { name: name.clone(), ..table.clone() });
        Some(match dice.random_range(0..12) {
            0 => Change::Saved(SavedChange::Save { name: None, unix_us: 0 }),
            1 => Change::Saved(SavedChange::Drop(vec![at.saved_versions().choose(dice)?.number])),
            2 => Change::Batch(vec![draft(at, name), edit(vec![Edit::Publish(new)])]),
            3 => old.map(|old| {
                let (draft, drop) = (draft(at, old.name.clone()), Edit::Drop(old.id));
                Change::Batch(vec![draft, edit(vec![Edit::Replace { old, new }, drop, Edit::Publish(new)])])
            })?,
            4 => old.map(|old| edit(vec![Edit::Recycle { table: old.id, unix_s: 0 }, Edit::Drop(old.id)]))?,
            5 => old.map(|before| edit(vec![Edit::Alter { after: renamed(&before), before }]))?,
            6 => edit(vec![Edit::Undrop(renamed(&*recycled?))]),
            7 => Change::Purge(vec![recycled?.id]),
            8 => Change::Watermark(at.version),
            _ => {
                let buckets = vec![BucketDelta { bucket: 0, rows: 1, bytes: 1 }];
                let delta =
                    TableDelta { table: old?.id, buckets, columns: Vec::new(), deletes_at_s: Some(1) };
                commit(at, vec![delta], Vec::new())
            }
        })
    }

    fn heads(at: &Snapshot) -> Vec<(Arc<Table>, Head)> {
        at.tables.values().map(|state| (state.table.clone(), state.buckets[0].head)).collect()
    }

    #[test]
    fn saved_versions_stay_as_they_were_through_any_changes_and_leave_nothing_behind() {
        for seed in 0..20 {
            let map = BucketMap::new(1, vec![WorkerId(0)]);
            let group =
                Group { name: None, map, replicas_wanted: 1, incoming: Vec::new(), former: Vec::new() };
            let mut at = Snapshot {
                groups: [(GroupId(0), Arc::new(group))].into_iter().collect(),
                ..Snapshot::default()
            };
            at = at.then(&Change::RegisterWriter(SessionId(1))).unwrap();
            at = at.then(&draft(&at, "keeps the group".into())).unwrap();
            let (mut dice, mut expected) = (StdRng::seed_from_u64(seed), BTreeMap::new());
            for step in 0..300 {
                at = random_change(&at, &mut dice).and_then(|change| at.then(&change).ok()).unwrap_or(at);
                if step % 25 == 0 {
                    at = decode(&encode(&at)).unwrap();
                }
                for saved in at.saved_versions() {
                    let expected = expected.entry(saved.number).or_insert_with(|| heads(&at));
                    assert_eq!(heads(&at.as_of(saved, Reader::Admin).unwrap()), *expected, "seed {seed}");
                    let is_kept = |id| at.kept_in(GroupId(0)).any(|state| state.table.id == id);
                    assert!(expected.iter().all(|(table, _)| is_kept(table.id)), "seed {seed}");
                }
            }
            assert!(expected.len() > 10);
            at = at.then(&Change::Saved(SavedChange::Drop(expected.into_keys().collect()))).unwrap();
            assert!(at.saved.pasts.is_empty());
        }
    }
}
