//! What views ask of the catalog. A view is a table without rows, and so is drafted, published and
//! dropped like any other.
//!
//! Invariant: every visible view has the tables and columns that it reads. It names tables by their keys, so one may
//! be replaced by another of the same definition within a commit. A rename is written into the views too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use berth_types::{Code, Result, Table, TableId, View};

use crate::{Edit, Snapshot};

impl Snapshot {
    /// The visible materialized ones.
    pub fn views(&self) -> impl Iterator<Item = (&Arc<Table>, &View)> {
        self.tables.values().filter_map(|state| Some((&state.table, state.table.view.as_deref()?)))
    }

    /// Those whose fact table has this name.
    pub fn views_of(&self, table: &str) -> &[TableId] {
        self.views_by_fact_table.get(table).map_or(&[], Vec::as_slice)
    }

    /// The views, of either kind, that read the table or view with this key.
    pub fn dependents<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a Arc<Table>> {
        let tables = self.tables.values().map(|state| &state.table);
        tables.filter(move |table| table.sources().any(|source| source == key))
    }

    pub(crate) fn follow_rename(&mut self, before: &str, renamed: &Table) {
        self.follow_rename_in_policies(before, renamed);
        for view in Vec::from_iter(self.dependents(before).cloned()) {
            let state = self.tables.get_mut(&view.name).expect("it was just found");
            Arc::make_mut(&mut Arc::make_mut(state).table).follow_rename(before, renamed);
            let view = state.table.clone();
            self.note_definition(&view);
        }
    }

    /// Fails if `edits` would leave a view reading something else than it did, which only is stored alike. The log has
    /// such commits from earlier builds, so this is no part of applying one.
    pub fn check_views(self: &Arc<Self>, edits: &[Edit]) -> Result<()> {
        let Some(after) = self.as_edited(edits).ok().filter(|_| !edits.is_empty()) else { return Ok(()) };
        self.check_drops(edits, &after)?;
        let check = |snapshot: &Snapshot, table: &Table| {
            table.view.iter().flat_map(|view| &view.sources).try_for_each(|source| {
                let now = snapshot.tables.get(&source.table.name);
                now.map_or(Ok(()), |now| source.check_types(&table.name, &now.table))
            })
        };
        let was_sound = |id| self.visible_table(id).is_none_or(|before| check(self, &before.table).is_ok());
        after.views().filter(|(table, _)| was_sound(table.id)).try_for_each(|(table, _)| check(&after, table))
    }

    /// A plain view that was made while a `DROP` was open would read whatever takes the name, by position.
    fn check_drops(&self, edits: &[Edit], after: &Snapshot) -> Result<()> {
        let (mut truncated_from, mut dropped, mut altered) =
            (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        for (at, edit) in edits.iter().enumerate() {
            let origin = |id| truncated_from.get(&id).copied().unwrap_or(id);
            match edit {
                Edit::Replace { old, new } => _ = truncated_from.insert(*new, origin(old.id)),
                Edit::Drop(_) if matches!(edits[..at].last(), Some(Edit::Replace { .. })) => {}
                Edit::Drop(id) => dropped.extend(self.visible_table(origin(*id)).map(|it| &*it.table.name)),
                Edit::Alter { before, .. } => _ = altered.insert(before.id),
                _ => {}
            }
        }
        let views = self.tables.values().map(|state| &state.table).filter(|it| it.plain_view.is_some());
        for view in views.filter(|view| !altered.contains(&view.id) && after.visible_table(view.id).is_some())
        {
            if let Some(key) = view.sources().find(|key| dropped.contains(key)) {
                return Err(Code::DependentObjects.error(format!(
                    "cannot drop \"{key}\", because view \"{}\" has meanwhile come to depend on it; nothing was committed",
                    view.name
                )));
            }
        }
        self.check_policies(edits, &dropped, after)
    }

    /// Called after a transaction's edits, which it refuses if they leave a view without what it reads.
    pub(crate) fn settle_views(&mut self) -> Result<()> {
        for table in self.tables.values().map(|state| &state.table) {
            for source in table.plain_view.iter().flat_map(|view| &view.sources) {
                source.check(&table.name, self.tables.get(&source.binding.key).map(|state| &*state.table))?;
            }
        }
        let mut by_fact_table = BTreeMap::<String, Vec<TableId>>::new();
        for (table, view) in self.views() {
            for source in &view.sources {
                source.check(&table.name, self.tables.get(&source.table.name).map(|state| &*state.table))?;
            }
            by_fact_table.entry(view.fact_table().name.clone()).or_default().push(table.id);
        }
        self.views_by_fact_table = Arc::new(by_fact_table);
        Ok(())
    }
}
