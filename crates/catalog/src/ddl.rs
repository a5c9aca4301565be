//! How tables come to be and cease to be, so that a transaction's DDL takes effect with its rows or not at all.
//!
//! ```text
//! Change::Draft ─► draft ── Edit::Publish ─► visible ── Edit::Drop ─► dropped ── Watermark, Forget ─► gone
//!                    └─────────── its owner can no longer win ───────────┘
//! ```
//!
//! A *draft* has an id and buckets, so workers store its rows and its buckets move. But it has no name yet, and so
//! only the transaction that made it can find it. Its *owner* is a commit id that this transaction keeps open. The
//! fence that follows a rollback, or the retirement of a dead coordinator's writer, therefore drops the draft.
//!
//! [`Edit::Alter`] gives a visible table its next definition. Rows that were prepared under an earlier one may still be
//! committed if that [loses none of their values](crate::Premise::Rows), and are read as the table's older rows are.
//! TRUNCATE drops a table, and publishes an empty draft just like it. A change of layout does the same with a draft that
//! has the table's rows.
//!
//! Invariant: visible tables have distinct names, and so do the groups that have a visible table.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{
    Code, CommitId, GroupId, Head, Result, Table, TableId, TableState, TimePartitions, Version,
};

use crate::change::{conflict, require};
use crate::history::History;
use crate::premises::overtaken;
use crate::snapshot::{Draft, Retained};
use crate::{ColumnSummary, Edit, Group, NewGroup, SchemaEdit, Snapshot};

/// A transaction that outlasts more truncations of a table is told that the table was dropped.
pub(crate) const REPLACED_IDS_MAX: usize = 16;

impl Snapshot {
    /// The tables as a transaction sees them that has made `edits` and not committed them. Its own table hides one
    /// of that name which another has committed meanwhile, but [not from views](Self::check_not_read).
    pub fn as_edited(self: &Arc<Self>, edits: &[Edit]) -> Result<Arc<Snapshot>> {
        let mut view = self.clone();
        // They come after any saved version.
        let edits = if self.refusals.is_some() { &[] } else { edits };
        for edit in edits {
            match *edit {
                Edit::Publish(id) => {
                    let state = &self.drafts.get(&id).ok_or_else(draft_is_gone)?.state;
                    view.check_not_read(&state.table)?;
                    Arc::make_mut(&mut view).tables.insert(state.table.name.clone(), state.clone());
                }
                Edit::Drop(id) => {
                    // Or the transaction would find its successor under the name that it has freed.
                    self.check_not_truncated(id)?;
                    if let Some(state) = view.visible_table(id).cloned() {
                        let view = Arc::make_mut(&mut view);
                        view.tables.remove(&state.table.name);
                        if view.is_recycled(id) {
                            let retained =
                                view.retained.get_mut(&id).map(Arc::make_mut).expect("it was just found");
                            retained.dropped = Some((Version(self.version.0 + 1), state));
                        }
                    }
                }
                Edit::Alter { ref before, ref after } => {
                    view.check_not_read(after)?;
                    Arc::make_mut(&mut view).alter(before, after)?
                }
                Edit::Replace { ref old, new } => {
                    view.check_definition(old)?;
                    Arc::make_mut(&mut view).copy_acl(old.id, new);
                }
                Edit::Unchanged { .. } | Edit::Expire { .. } | Edit::Labels(_) | Edit::Save { .. } => {}
                Edit::Rewind { .. } | Edit::Fill { .. } => {}
                Edit::FormerNames { table, ref names } => {
                    Arc::make_mut(&mut view).add_former_names(table, names)
                }
                Edit::Undrop(ref table) => {
                    // Or newer rows would be read by an older definition.
                    if view.retained_table(table.id).is_some_and(|now| now.table.columns != table.columns) {
                        return Err(overtaken(format_args!("brought back table \"{}\"", table.name)));
                    }
                    view.check_not_read(table)?;
                    Arc::make_mut(&mut view).undrop(table)?
                }
                Edit::Access(ref edit) => Arc::make_mut(&mut view).edit_access(edit)?,
                Edit::Purge(id) => Arc::make_mut(&mut view).purge(id),
                Edit::Recycle { table, unix_s } => Arc::make_mut(&mut view).recycle(table, unix_s),
                // As with a table, a rival of the same name is only found at the commit.
                Edit::Schema { ref name, edit: SchemaEdit::Create { .. } } if view.has_schema(name) => {}
                Edit::Schema { ref name, ref edit } => Arc::make_mut(&mut view).edit_schema(name, edit)?,
            }
        }
        if !edits.is_empty() {
            let view = Arc::make_mut(&mut view);
            view.unedited_access.get_or_insert_with(|| self.access.clone());
            view.settle_views()?;
        }
        Ok(view)
    }

    /// Fails if a view or a policy reads another table that has the key of `own`. It would read `own`.
    fn check_not_read(&self, own: &Table) -> Result<()> {
        let is_taken = self.tables.get(&own.name).is_some_and(|it| it.table.id != own.id);
        let is_in_a_policy =
            || self.tables_with_policies().any(|(_, it)| it.sources().any(|key| key == own.name));
        match is_taken && (self.dependents(&own.name).next().is_some() || is_in_a_policy()) {
            true => Err(overtaken(format_args!("taken the name \"{}\"", own.name))),
            false => Ok(()),
        }
    }

    /// Leaves out of `edits` the publication of each `optional` draft whose name would not be free, unless a view of
    /// theirs would then read its rival.
    pub fn without_taken_names(self: &Arc<Self>, edits: &[Edit], optional: &BTreeSet<TableId>) -> Vec<Edit> {
        let defined = |edit: &Edit| match edit {
            Edit::Publish(id) => {
                let table = &self.drafts.get(id)?.state.table;
                (!optional.contains(id) || !self.tables.contains_key(&table.name)).then(|| table.clone())
            }
            Edit::Alter { after, .. } => Some(after.clone()),
            _ => None,
        };
        let is_read = |key: &str| edits.iter().filter_map(defined).any(|it| it.sources().any(|it| it == key));
        let is_taken = |draft: &TableId, earlier: &[Edit]| {
            let Some(draft) = self.drafts.get(draft) else { return false };
            let has_name = |view: &Snapshot| view.tables.contains_key(&draft.state.table.name);
            has_name(self)
                && !is_read(&draft.state.table.name)
                && self.as_edited(earlier).is_ok_and(|view| has_name(&view))
        };
        let mut kept = Vec::new();
        for edit in edits {
            if !matches!(edit, Edit::Publish(draft) if optional.contains(draft) && is_taken(draft, &kept)) {
                kept.push(edit.clone());
            }
        }
        kept
    }

    pub(crate) fn edit(&mut self, edit: &Edit) -> Result<()> {
        match *edit {
            Edit::Publish(id) => {
                let draft = self.drafts.remove(&id).ok_or_else(draft_is_gone)?;
                self.publish(draft.state)
            }
            Edit::Drop(id) => {
                let Some(state) = self.visible_table(id).cloned() else {
                    return self.check_not_truncated(id);
                };
                self.tables.remove(&state.table.name);
                self.unbind_policies_from(&state.table);
                self.retain_dropped(state);
                Ok(())
            }
            Edit::Alter { ref before, ref after } => {
                if after.name != before.name {
                    if self.tables.contains_key(&after.name) {
                        return Err(name_is_taken(&after.name));
                    }
                    self.note_new_name(before.id, &after.name);
                }
                self.alter(before, after)
            }
            Edit::Replace { ref old, new } => {
                self.check_definition(old)?;
                self.copy_acl(old.id, new);
                self.dismiss_waiters(old.id);
                self.pass_rewinds_on(old.id, new);
                let earlier = [old.id].into_iter().chain(self.retained[&old.id].replaces.clone());
                self.retained.get_mut(&new).map(Arc::make_mut).ok_or_else(draft_is_gone)?.replaces =
                    earlier.take(REPLACED_IDS_MAX).collect();
                Ok(())
            }
            Edit::Recycle { table, unix_s } => {
                self.recycle(table, unix_s);
                Ok(())
            }
            Edit::Purge(id) => {
                self.purge(id);
                Ok(())
            }
            Edit::Access(ref edit) => self.edit_access(edit),
            Edit::Undrop(ref table) => {
                self.note_new_name(table.id, &table.name);
                self.undrop(table)
            }
            Edit::Labels(ref labels) => {
                self.restore_labels(labels);
                Ok(())
            }
            Edit::Rewind { table, ref origin } => {
                self.rewind(table, origin);
                Ok(())
            }
            Edit::FormerNames { table, ref names } => {
                self.add_former_names(table, names);
                Ok(())
            }
            Edit::Unchanged { .. } | Edit::Save { .. } | Edit::Fill { .. } => Ok(()),
            Edit::Expire { table, partitioning, kept_from } => self.expire(table, partitioning, kept_from),
            Edit::Schema { ref name, ref edit } => self.edit_schema(name, edit),
        }
    }

    fn expire(&mut self, table: TableId, partitioning: TimePartitions, kept_from: i64) -> Result<()> {
        let is_unchanged =
            self.visible_table(table).is_some_and(|state| state.table.partitioning == Some(partitioning));
        require(is_unchanged, "the table's retention has changed")?;
        let retained = self.retained.get_mut(&table).map(Arc::make_mut).expect("a live table is retained");
        let (range, kept_from) =
            (&mut Arc::make_mut(&mut retained.columns)[partitioning.column].range, kept_from as f64);
        *range = range
            .map(|(least, greatest)| (least.max(kept_from), greatest))
            .filter(|(least, greatest)| least <= greatest);
        let state = self.tables.get_mut(&retained.name).expect("it was just found");
        Arc::make_mut(state).columns[partitioning.column].range = *range;
        Ok(())
    }

    /// Checks what a commit's edits ask of the version before it.
    pub fn check_unchanged(&self, edits: &[Edit]) -> Result<()> {
        for edit in edits {
            if let Edit::Unchanged { table, since } = *edit {
                let retained = self.retained.get(&table).filter(|retained| retained.dropped.is_none());
                if retained.is_none_or(|retained| retained.written_at > since) {
                    return Err(Code::Conflict.error(
                        "another transaction has changed a table since this one locked it; nothing was \
                         committed, so try again",
                    ));
                }
            }
        }
        Ok(())
    }

    /// Fails unless this is a visible table's present definition.
    pub fn check_definition(&self, table: &Table) -> Result<()> {
        if self.visible_table(table.id).is_some_and(|state| *state.table == *table) {
            return Ok(());
        }
        Err(overtaken(format_args!("altered, truncated or dropped table \"{}\"", table.name)))
    }

    /// Whether it has this table, of an earlier version, as it was.
    pub fn has_unchanged(&self, table: &Table) -> bool {
        self.tables.get(&table.name).is_some_and(|now| *now.table == *table)
    }

    /// What the table has become, if it lives on under another id.
    pub fn successor_of(&self, id: TableId) -> Option<&Arc<Table>> {
        if self.retained.get(&id).is_some_and(|table| table.dropped.is_none()) {
            return None;
        }
        let (&successor, _) =
            self.retained.range(id..).find(|(_, it)| it.dropped.is_none() && it.replaces.contains(&id))?;
        Some(&self.table(successor)?.table)
    }

    /// Fails if the table lives on under another id, so that a statement that named it may be run again.
    pub fn check_not_truncated(&self, id: TableId) -> Result<()> {
        match self.successor_of(id).map(|table| &table.name) {
            Some(name) => Err(overtaken(format_args!("truncated table \"{name}\", or changed its layout"))),
            None => Ok(()),
        }
    }

    /// This version, with the drafts that `newer` has besides, and what they stand on.
    pub(crate) fn with_drafts_of(&self, newer: &Snapshot) -> Snapshot {
        let mut both = Snapshot { workers: newer.workers.clone(), ..self.clone() };
        for (&id, draft) in newer.drafts.iter().filter(|(id, _)| !self.retained.contains_key(*id)) {
            let group = draft.state.table.group;
            both.drafts.insert(id, draft.clone());
            both.retained.insert(id, newer.retained[&id].clone());
            both.by_group.insert((group, id));
            both.groups.entry(group).or_insert_with(|| newer.groups[&group].clone());
        }
        both
    }

    fn alter(&mut self, before: &Arc<Table>, after: &Arc<Table>) -> Result<()> {
        let is_same_table =
            (after.id, after.group, &after.layout) == (before.id, before.group, &before.layout);
        crate::system_schema::check_alteration(before, after, self.feature_version)?;
        require(is_same_table && after.holds(before), "a definition does not hold its table's rows")?;
        self.check_definition(before)?;
        let mut state = self.tables.remove(&before.name).expect("it was just found");
        let altered = Arc::make_mut(&mut state);
        let retained = self.retained.get_mut(&after.id).map(Arc::make_mut).expect("a live table is retained");
        retained.name = after.name.clone();
        let summaries = Arc::make_mut(&mut retained.columns);
        for added in &after.columns[before.columns.len()..] {
            let mut summary = ColumnSummary::default();
            summary.nulls = if added.missing.is_none() { altered.rows } else { 0 };
            altered.columns.push(summary.stats(altered.rows));
            summaries.push(summary);
        }
        altered.table = after.clone();
        self.tables.insert(after.name.clone(), state);
        self.note_definition(after);
        self.note_names(after.id, before.visible_columns().map(|(at, column)| (at, &*column.name)));
        if after.name != before.name {
            self.follow_rename(&before.name, after);
        }
        Ok(())
    }

    pub(crate) fn draft(&mut self, table: &Table, group: Option<&NewGroup>, owner: CommitId) -> Result<()> {
        if !self.may_still_win(owner) {
            return Err(draft_is_gone());
        }
        let state = self.allocate(table, group)?;
        self.drafts.insert(table.id, Draft { owner, state });
        Ok(())
    }

    /// Gives an empty table its id and its buckets.
    pub(crate) fn allocate(&mut self, table: &Table, group: Option<&NewGroup>) -> Result<Arc<TableState>> {
        require(table.id == self.next_table, "the table's id is not the next one")?;
        if let Some(NewGroup { name, replicas_wanted, map }) = group.cloned() {
            require(table.group == self.next_group, "the group's id is not the next one")?;
            let group = Group { name, map, replicas_wanted, incoming: Vec::new(), former: Vec::new() };
            require(group.copies().all(|(_, worker)| self.is_active(worker)), "a voter is not active")?;
            self.groups.insert(table.group, Arc::new(group));
            self.next_group.0 += 1;
        }
        let buckets = self.groups.get(&table.group).ok_or_else(|| conflict("no such group"))?.map.buckets();
        require(buckets == table.buckets(), "the table and its group differ in buckets")?;
        let retained = Retained {
            name: table.name.clone(),
            since: self.version,
            written_at: self.version,
            written_before_loads: None,
            replaces: Vec::new(),
            former_names: Vec::new(),
            deleted_since_s: None,
            purges: 0,
            purging_since_s: None,
            ranges_after_purge: None,
            is_recounted: false,
            late_purges: 0,
            is_copy: false,
            history: History::new(vec![Head::EMPTY; buckets as usize]),
            columns: Arc::new(vec![ColumnSummary::default(); table.columns.len()]),
            seals: Arc::default(),
            dropped: None,
            recycled_unix_s: None,
            recycled_nth: 0,
            creator: None,
            bulk: self.bulk_of(table, None),
        };
        self.retained.insert(table.id, Arc::new(retained));
        self.by_group.insert((table.group, table.id));
        self.next_table.0 += 1;
        Ok(Arc::new(TableState::empty(Arc::new(table.clone()))))
    }

    pub(crate) fn publish(&mut self, state: Arc<TableState>) -> Result<()> {
        let Table { name, group, .. } = &*state.table;
        if self.tables.contains_key(name) {
            return Err(name_is_taken(name));
        }
        if let Some(group_name) = &self.groups[group].name
            && self.group_named(group_name).is_some_and(|other| other != *group)
        {
            return Err(Code::Conflict.error(format!(
                "another transaction has meanwhile created a table with colocate_with = '{group_name}', in other \
                 buckets than those of \"{name}\"; nothing was committed, so try again"
            )));
        }
        self.note_definition(&state.table);
        self.tables.insert(name.clone(), state);
        Ok(())
    }

    /// The group of the visible tables that have this `colocate_with`.
    pub fn group_named(&self, name: &str) -> Option<GroupId> {
        let mut named = self.groups.iter().filter(|(_, group)| group.name.as_deref() == Some(name));
        named.find_map(|(&id, _)| self.tables_in(id).next().map(|_| id))
    }

    pub(crate) fn drop_abandoned_drafts(&mut self) {
        let abandoned = self.drafts.iter().filter(|(_, draft)| !self.may_still_win(draft.owner));
        for id in abandoned.map(|(&id, _)| id).collect::<Vec<_>>() {
            let draft = self.drafts.remove(&id).expect("it was just found");
            self.retain_dropped(draft.state);
        }
    }

    /// Queries that pinned an earlier version may still read it.
    fn retain_dropped(&mut self, state: Arc<TableState>) {
        let Table { id, group, .. } = *state.table;
        self.retained.get_mut(&id).map(Arc::make_mut).expect("a live table is retained").dropped =
            Some((self.version, state));
        self.release_group(group);
    }

    /// Once it keeps no table, its buckets stop moving.
    pub(crate) fn release_group(&mut self, group: GroupId) {
        if self.kept_in(group).next().is_none() {
            let group = Arc::make_mut(self.groups.get_mut(&group).expect("a table's group is retained"));
            group.name = None;
            group.incoming.clear();
        }
    }

    /// The group goes with its last table.
    pub(crate) fn leave_group(&mut self, group: GroupId, table: TableId) {
        self.by_group.remove(&(group, table));
        if self.retained_in(group).next().is_none() {
            self.groups.remove(&group);
        }
    }

    /// Lets go of the dropped tables that are unread, given the version of the drop, and of groups that only they used.
    pub(crate) fn forget(&mut self, is_unread: impl Fn(TableId, Version) -> bool) {
        let unread = self.dropped_tables().filter(|(id, versions)| is_unread(*id, versions.end));
        let unread = BTreeSet::from_iter(unread.map(|(id, _)| id));
        // Their statistics may have outlasted a purge of the tables that replaced them.
        let outlasts_erasure = |id| self.retained[id].discarded_at() <= self.erased_at;
        if unread.iter().any(outlasts_erasure) {
            self.note_erasure();
        }
        for id in unread {
            let group = self.retained_table(id).expect("it was just found").table.group;
            self.retained.remove(&id);
            self.leave_group(group, id);
        }
        self.forget_acls();
    }
}

fn name_is_taken(name: &str) -> berth_types::Error {
    Code::DuplicateTable.error(format!(
        "table \"{name}\" already exists: another transaction created it meanwhile; nothing was committed"
    ))
}

fn draft_is_gone() -> berth_types::Error {
    Code::Conflict.error(
        "this coordinator was away for so long that the transaction's new tables were given up; nothing was \
         committed, so try again",
    )
}
