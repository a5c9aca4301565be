//! Whether a column is the one that a view or a policy means, when that comes back and finds its tables by name.
//!
//! They read by position, so that they follow renames. The column in that place must have the name that they knew, or
//! have had it. A table's id would prove nothing: a cluster that was put back hands it out again.

use std::sync::Arc;

use berth_types::{Table, TableId};

use crate::Snapshot;

const SINCE_FEATURE_VERSION: u32 = 7;
/// Of one table.
const FORMER_NAMES_MAX: usize = 100;

impl Snapshot {
    pub fn is_or_was_called(&self, table: &Table, position: usize, name: &str) -> bool {
        let former = self.retained.get(&table.id).into_iter().flat_map(|it| &it.former_names);
        table.columns.get(position).is_some_and(|column| column.name == name)
            || former.into_iter().any(|(at, former)| (*at, &**former) == (position, name))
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
        let names = self.retained.get(&old).map(|it| it.former_names.clone()).unwrap_or_default();
        self.note_names(new, names.iter().map(|(at, name)| (*at, &**name)));
    }
}
