//! A transaction's label. It makes a repeat do nothing, unless restores have undone the first try in all its tables.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_catalog::{Edit, Label, Origin, Snapshot};
use berth_types::{Code, Error, Result, Table, TableId};

use super::Transaction;

impl Transaction {
    /// If a recent commit had this label, this one succeeds without changing anything. Says whether that is known already.
    /// But it fails if that commit loaded other tables under it.
    pub fn set_label(&mut self, label: Label, table: &Table) -> Result<bool> {
        if self.label.is_some_and(|own| !own.matches(label)) {
            return Err(Code::InvalidSetting.error("a transaction can have only one label"));
        }
        let restores_it =
            |edit: &Edit| matches!(edit, Edit::Labels(all) if all.iter().any(|it| label.matches(*it)));
        if self.edits.iter().any(restores_it) {
            return Err(
                Code::InvalidSetting.error("this transaction has restored the label: commit that first")
            );
        }
        let now = self.context().catalog.cached();
        // A job may drop its table, and make it anew.
        let committed =
            now.visible_table(self.committed_id(table.id)).or_else(|| now.tables.get(&table.name));
        // Or its rows may only pass through this one.
        let lasting = committed.filter(|_| !table.is_temporary()).map(|it| &it.table);
        self.judges.extend(lasting.map(|it| (it.name.clone(), it.id)));
        let judge = lasting.map(|it| it.id).or_else(|| now.restored_destination(label));
        let judge = judge.or_else(|| now.last_holder(&table.name)).unwrap_or(table.id);
        let label = now.label_after_restores(label, judge)?;
        if self.label.get_or_insert(label).is_reload() != label.is_reload() {
            return Err(partly_restored());
        }
        // Each session has its temporary tables in another schema.
        let name = if table.is_temporary() { table.local_name() } else { &table.name };
        if !self.labelled.iter().any(|known| known == name) {
            self.labelled.push(name.to_owned());
        }
        self.repeats = self.repeats.or(now.committed_as(label));
        Ok(self.repeats.is_some())
    }

    /// It fills the draft `table` from there.
    pub fn note_restored(&mut self, table: TableId, origin: Origin) {
        if self.context().catalog.cached().check_feature_version(Label::REWINDS_SINCE_FEATURE_VERSION).is_ok()
        {
            self.edits.push(Edit::Rewind { table, origin });
        }
    }

    /// To be asked before a statement that has `read` these tables gives `table` rows, and [noted](Self::note_fill) after.
    pub fn fill_from(&self, table: &Table, read: &[Arc<Table>]) -> Option<Edit> {
        let others = Vec::from_iter(read.iter().filter(|it| it.id != table.id && it.plain_view.is_none()));
        if others.is_empty() {
            return None;
        }
        let names =
            |table: &Table| BTreeSet::from_iter(table.visible_columns().map(|(_, it)| it.name.clone()));
        let is_copy = matches!(others[..], [only] if names(only) == names(table));
        let is_filled = |fill: &Edit| matches!(fill, Edit::Fill { table: id, .. } if *id == table.id);
        let is_first = match self.context().catalog.cached().visible_table(table.id) {
            Some(state) => state.rows == 0 && !self.written.contains_key(&table.id),
            // Its records of deletes come before its rows.
            None => !self.fills.iter().any(is_filled),
        };
        let from = others.iter().map(|it| it.id).collect();
        Some(Edit::Fill { table: table.id, from, is_first, is_whole: is_copy })
    }

    /// `inserted` is the count of its rows, if it did nothing but insert. That settles whether a copy is whole.
    pub fn note_fill(&mut self, mut fill: Edit, inserted: Option<u64>) {
        if let Edit::Fill { from, is_whole: is_whole @ true, .. } = &mut fill {
            let now = self.context().catalog.cached();
            *is_whole = now.visible_table(from[0]).is_some_and(|source| inserted >= Some(source.rows));
        }
        if !self.fills.contains(&fill) {
            self.fills.push(fill);
        }
    }

    /// Adds those that the catalog needs to its edits.
    pub(super) fn tell_of_fills(&mut self) {
        let now = self.context().catalog.cached();
        let mut is_needed = self.edits.iter().any(|edit| matches!(edit, Edit::Rewind { .. }));
        for mut fill in self.fills.clone() {
            if let Edit::Fill { table, .. } = &mut fill {
                *table = self.own_id(*table);
            }
            // A later one may pass on what an earlier one has brought.
            is_needed = is_needed || now.learns_from(&fill, self.label.is_some());
            self.edits.extend(is_needed.then_some(fill));
        }
    }

    /// What it has made of a table, by TRUNCATE, a change of layout or a restore.
    pub fn own_id(&self, committed: TableId) -> TableId {
        self.replacements().fold(committed, |id, (old, new)| if old == id { new } else { id })
    }

    /// The id that a table had before this transaction truncated it or changed its layout.
    pub fn committed_id(&self, own: TableId) -> TableId {
        self.replacements().rfold(own, |id, (old, new)| if new == id { old } else { id })
    }

    fn replacements(&self) -> impl DoubleEndedIterator<Item = (TableId, TableId)> {
        self.edits.iter().filter_map(|edit| match edit {
            Edit::Replace { old, new } => Some((old.id, *new)),
            _ => None,
        })
    }

    /// Fails if a table has taken the name of one that it has loaded, and a later commit of its label is undone there.
    pub(super) fn check_not_undone(&self, now: &Snapshot) -> Result<()> {
        let Some(label) = self.label else { return Ok(()) };
        let is_undone =
            |table| now.label_after_restores(label, table).map_or(true, |it| it.is_undone_since(label));
        let successor =
            |(name, id): (_, &TableId)| Some(now.tables.get(name)?.table.id).filter(|it| it != id);
        if self.judges.iter().filter_map(successor).any(is_undone) {
            return Err(Code::Conflict.error(
                "a restore has meanwhile undone a load with this label; nothing was committed, so try again",
            ));
        }
        Ok(())
    }

    /// Whether it has filled a new table only from tables that it has not loaded, and that may have its label's rows.
    fn copies_its_load(&self, label: Label, now: &Snapshot) -> bool {
        let may_have_it = |id: &TableId| {
            !self.written.contains_key(id)
                && now.is_written_since_label(*id, label)
                && !now.label_after_restores(label, *id).is_ok_and(Label::is_reload)
        };
        self.fills.iter().any(|fill| {
            let Edit::Fill { table, from, .. } = fill else { return false };
            let own = self.own_id(*table);
            let is_loaded =
                |(it, _): &(Arc<Table>, _)| self.labelled.contains(&it.name) && !self.has_dropped(own);
            now.visible_table(own).is_none()
                && self.written.get(&own).is_some_and(is_loaded)
                && from.iter().all(may_have_it)
        })
    }

    /// Fails if doing nothing would leave out some of its effects, and doing all would double others.
    pub(super) fn check_restored_alike(&self) -> Result<()> {
        let Some(label) = self.label else { return Ok(()) };
        let now = self.context().catalog.cached();
        let restores = self.edits.iter().any(|edit| match edit {
            Edit::Alter { before, after } => {
                before.name != after.name && now.is_aside(before.id, self.repeats.unwrap_or(now.version))
            }
            _ => matches!(edit, Edit::Rewind { .. }),
        });
        if restores && (label.is_reload() || self.repeats.is_some_and(|first| !now.is_restore(first))) {
            return Err(Code::InvalidSetting
                .error("this transaction restores a table and repeats a label: commit the restore first"));
        }
        self.check_not_undone(&now)?;
        // A rival has made the same reload.
        if label.is_reload() && now.committed_as(label).is_some() {
            return Ok(());
        }
        if label.is_reload() && self.copies_its_load(label, &now) {
            return Err(Code::DuplicateObject.error(
                "a restore has undone this load, and the rows that this transaction copies may or may not include it: \
                 commit the copy first",
            ));
        }
        // The first try may have swapped its rows in for one that it drops.
        let edited = self.edits.iter().filter_map(|edit| match edit {
            Edit::Drop(table) => Some(table),
            Edit::Expire { table, .. } if label.is_reload() => Some(table),
            Edit::Alter { before, .. } => Some(&before.id),
            _ => None,
        });
        let tables = self.written.keys().chain(&self.skipped).chain(edited);
        let tables = tables.filter_map(|own| Some(&now.visible_table(self.committed_id(*own))?.table));
        for table in tables.filter(|table| !table.is_temporary()) {
            let there = now.label_after_restores(label, table.id)?;
            if there.is_reload() != label.is_reload() {
                return Err(partly_restored());
            }
        }
        Ok(())
    }
}

fn partly_restored() -> Error {
    Code::DuplicateObject.error(
        "a load with this label has been committed, and a restore has undone it in only some of its tables: load those \
         again under a new label",
    )
}
