//! A transaction's label. It makes a repeat do nothing, unless restores have undone the first try in all its tables.

use berth_catalog::{Edit, Label, Origin};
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
        let lasting = committed.filter(|_| !table.is_temporary()).map(|it| it.table.id);
        let judge = lasting.or_else(|| now.restored_destination(label)).unwrap_or(table.id);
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
        // A rival has made the same reload.
        if label.is_reload() && now.committed_as(label).is_some() {
            return Ok(());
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
