//! Whether a column is the one that a view or a policy means, when that comes back from a backup.
//!
//! They read by position, so that they follow renames. The column in that place must have the name that they knew, or
//! have had it. A table's id would prove nothing: a cluster that was put back hands it out again.

use std::sync::Arc;

use berth_types::{Table, TableId};

use crate::{Edit, Snapshot};

const SINCE_FEATURE_VERSION: u32 = 7;
/// Of one table.
const FORMER_NAMES_MAX: usize = 100;

impl Snapshot {
    /// Each with its column's position.
    pub fn former_names(&self, table: TableId) -> &[(usize, String)] {
        self.retained.get(&table).map_or(&[], |it| &it.former_names)
    }

    /// What gives a restored table the `names` that its columns have had. None if there is nothing to remember.
    pub fn edit_for_former_names(&self, table: &Table, mut names: Vec<(usize, String)>) -> Option<Edit> {
        names.retain(|(at, name)| table.columns.get(*at).is_some_and(|column| column.name != *name));
        (!names.is_empty()).then_some(Edit::FormerNames { table: table.id, names })
    }

    pub fn is_or_was_called(&self, table: &Table, position: usize, name: &str) -> bool {
        table.columns.get(position).is_some_and(|column| column.name == name)
            || self.former_names(table.id).iter().any(|(at, former)| (*at, &**former) == (position, name))
    }

    /// Earlier builds kept no former names, but the policies that are in force know those that matter.
    pub(crate) fn learn_former_names(&mut self) {
        let sources = self.policy_conditions().flat_map(|(.., condition)| &condition.sources);
        let known = sources.filter_map(|source| {
            let found = &*self.tables.get(&source.binding.key)?.table;
            source.check("", Some(found)).ok()?;
            let read = source.columns.iter().filter(|seen| seen.may_be_read(found));
            Some((found.id, Vec::from_iter(read.map(|seen| (seen.position, seen.name.clone())))))
        });
        for (table, names) in Vec::from_iter(known) {
            self.add_former_names(table, &names);
        }
    }

    /// Remembers those of `names` that the table's columns no longer have.
    pub(crate) fn note_names<'a>(&mut self, id: TableId, names: impl Iterator<Item = (usize, &'a str)>) {
        let Some(state) = self.table(id).filter(|_| self.feature_version >= SINCE_FEATURE_VERSION) else {
            return;
        };
        let is_former = |(at, name): &(usize, &str)| {
            state.table.columns.get(*at).is_some_and(|it| it.is_visible())
                && !self.is_or_was_called(&state.table, *at, name)
        };
        let former = Vec::from_iter(names.filter(is_former).map(|(at, name)| (at, name.to_owned())));
        if !former.is_empty() {
            let kept = &mut Arc::make_mut(self.retained.get_mut(&id).expect("a live table is retained"))
                .former_names;
            kept.extend(former);
            kept.drain(..kept.len().saturating_sub(FORMER_NAMES_MAX));
        }
    }

    pub(crate) fn copy_former_names(&mut self, old: TableId, new: TableId) {
        let names = self.former_names(old).to_vec();
        self.add_former_names(new, &names);
    }

    pub(crate) fn add_former_names(&mut self, table: TableId, names: &[(usize, String)]) {
        self.note_names(table, names.iter().map(|(at, name)| (*at, &**name)));
    }
}
