//! Keeps the lineages right as tables are renamed, replaced, and filled from one another.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use berth_types::{TableId, Version};

use crate::labels::lineage::Lineages;
use crate::labels::lineage::doubts::{Heir, Read};
use crate::{Commit, Edit, Label, Snapshot};

impl Snapshot {
    /// The restored table, or its heir, that was the last to have a name which is free now.
    pub fn last_holder(&self, name: &String) -> Option<TableId> {
        self.labels.lineages.last_holder(name)
    }

    /// Whether a commit need tell of this [`Edit::Fill`]. Most need not, and stay free of edits.
    pub fn learns_from(&self, fill: &Edit, is_labelled: bool) -> bool {
        let lineages = &self.labels.lineages;
        lineages.has_any() && self.follow_fill(&mut lineages.clone(), fill, is_labelled)
    }

    pub(crate) fn pass_rewinds_on(&mut self, old: TableId, new: TableId) {
        let lineages = &self.labels.lineages;
        if lineages.has(old) || lineages.was_renamed(old) || lineages.has_provenance(old) {
            let lineages = &mut Arc::make_mut(&mut self.labels).lineages;
            lineages.pass_on(old, new);
            lineages.trim(self.retained.len(), |table| self.retained.contains_key(table));
        }
    }

    /// Follows the tables to which a commit's edits, which are made, have given a name or other tables' rows.
    pub(crate) fn follow_names(&mut self, commit: &Commit) {
        if self.count_of_labels().is_none() {
            return;
        }
        let (mut named, mut filled, mut given_up) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        let mut lineages = self.labels.lineages.clone();
        for edit in &commit.edits {
            match edit {
                Edit::Alter { before, after } if before.name != after.name => {
                    lineages.note_former_name(before.id, &before.name);
                    given_up.push((before.id, before.name.clone()));
                    named.insert(before.id);
                }
                Edit::Undrop(table) => _ = named.insert(table.id),
                Edit::Rewind { table, .. } | Edit::Publish(table) => _ = named.insert(*table),
                Edit::Drop(table) => {
                    given_up.extend(self.retained.get(table).map(|it| (*table, it.name.clone())))
                }
                Edit::Fill { table, .. } => {
                    self.follow_fill(&mut lineages, edit, commit.label.is_some());
                    filled.insert(*table);
                }
                _ => {}
            }
        }
        // Any later one has had the name only within this commit.
        let mut seen = HashSet::new();
        given_up
            .iter()
            .filter(|(_, name)| seen.insert(name))
            .for_each(|(id, name)| lineages.give_up(*id, name));
        lineages.trim(self.retained.len(), |table| self.retained.contains_key(table));
        Arc::make_mut(&mut self.labels).lineages = lineages;
        let displacing = Vec::from_iter(named.iter().copied().filter(|table| self.follow_name(*table)));
        displacing.into_iter().for_each(|table| self.displace_namesakes(table));
        if self.labels.lineages.has_any() {
            let is_reload = commit.label.is_some_and(Label::is_reload);
            named.union(&filled).for_each(|table| self.inherit(*table, is_reload));
        }
    }

    /// Says whether it was news.
    fn follow_fill(&self, lineages: &mut Lineages, fill: &Edit, is_labelled: bool) -> bool {
        let Edit::Fill { table, ref from, is_first, is_whole } = *fill else { return false };
        let Some(own) = self.retained.get(&table) else { return false };
        let read = |id: &TableId| {
            let it = self.retained.get(id)?;
            // A change of layout has hidden its age.
            let made_at = if it.is_copy { Version(0) } else { it.since };
            Some(Read { table: *id, made_at, written_at: it.written_at })
        };
        let from = Vec::from_iter(from.iter().filter_map(read));
        let is_put_back =
            !is_labelled && lineages.note_rows_put_back(table, &from, |at| self.labels.count_at(at));
        if is_first {
            lineages.note_first_rows(table, &from, self.version);
        }
        is_first || lineages.note_more_rows((table, &own.name), &from, is_whole) || is_put_back
    }

    fn inherit(&mut self, table: TableId, is_reload: bool) {
        let Some(state) = self.visible_table(table).cloned() else { return };
        let (name, retained) = (&state.table.name, &self.retained[&table]);
        let holder = self.last_holder(name);
        if holder.is_none() && !self.labels.lineages.has_sources(table) {
            return;
        }
        let (labels, born_at) = (self.labels.ever, self.labels.count_at(retained.since));
        let lineages = &mut Arc::make_mut(&mut self.labels).lineages;
        // After a reload that makes its table anew, the later loads are still to be repeated.
        if let Some(old) = holder.filter(|_| is_reload && !lineages.has(table)) {
            lineages.pass_on(old, table);
        }
        let written_at = (state.rows > 0).then_some(retained.written_at);
        lineages.inherit_doubts(&Heir { table, name, written_at, born_at }, labels);
    }

    fn follow_name(&mut self, table: TableId) -> bool {
        if !self.labels.lineages.has(table) || self.visible_table(table).is_none() {
            return false;
        }
        let (labels, retained) = (Arc::make_mut(&mut self.labels), &self.retained[&table]);
        labels.lineages.rename((table, retained.name.clone()), retained.written_at, labels.ever, self.version)
    }

    /// Any table that has had its name may get that back, by a rename or from the recycle bin.
    fn displace_namesakes(&mut self, by: TableId) {
        let name = &self.retained[&by].name;
        let dropped = self.retained.iter().filter(|(id, it)| it.name == *name && self.is_recycled(**id));
        let all = dropped.map(|(id, _)| *id).chain(self.labels.lineages.once_called(name));
        let others =
            all.filter(|id| *id != by).filter_map(|id| Some((id, self.retained.get(&id)?.name.clone())));
        for other in Vec::from_iter(others) {
            let labels = Arc::make_mut(&mut self.labels);
            labels.lineages.displace(other, by, labels.ever, self.version);
        }
    }
}
