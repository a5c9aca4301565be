//! Doubts about a table's loads that only its owner can end, by `ALTER TABLE ... ALLOW LABELS`.
//!
//! - An accepted loss forgets labels, and a table may [keep](crate::survivors) their rows. No load of it can be told from a
//!   repeat of those.
//! - Rows that were restored under another name may be anywhere, and any later write may put them back.
//! - After a restore, RESUME may be unable to tell whether its list is right.
//!
//! The owner's word is noted as a label, which every build keeps and none acts on.

use std::collections::BTreeSet;

use berth_types::{Code, Result, Table, Version};

use crate::{Label, Snapshot};

impl Snapshot {
    /// Those that the statement must commit.
    pub fn labels_to_allow(&self, table: &Table) -> Vec<Label> {
        let restores = self
            .restores_of(table)
            .into_iter()
            .flat_map(|it| BTreeSet::from([it.aside_at.unwrap_or(it.at), it.at]));
        let words = restores.filter_map(|at| self.word_on(&of_restore(table, at)));
        self.labels_of_losses(table).into_iter().chain(words).collect()
    }

    fn word(&self, doubt: &str) -> Label {
        // No role can have this name.
        Label::new(Some("\0loss"), &format!("{} {doubt}", self.cluster))
    }

    /// None if it has been committed.
    pub(crate) fn word_on(&self, doubt: &str) -> Option<Label> {
        Some(self.word(doubt)).filter(|label| self.committed_as(*label).is_none())
    }

    /// When the table's owner gave a word on the restore of this version.
    pub(crate) fn allowed_at(&self, table: &Table, restore: Version) -> Option<Version> {
        self.committed_as(self.word(&of_restore(table, restore)))
    }

    /// A table counts by its ids and by its name, so a copy does too.
    fn labels_of_losses(&self, table: &Table) -> Vec<Label> {
        let earlier = self.retained.get(&table.id).into_iter().flat_map(|it| &it.replaces);
        let of_loss = |loss: &crate::Loss| {
            let ids = earlier.clone().chain([&table.id]).filter(|id| loss.adopted.contains_key(id));
            let name = loss.tables_with_later_rows.get(&table.name).map(|name| format!("name {name}"));
            let keys = ids.map(|id| format!("id {}", id.0)).chain(name);
            Vec::from_iter(keys.filter_map(|key| self.word_on(&format!("{} {key}", loss.table_ids.end.0))))
        };
        self.losses.iter().flat_map(of_loss).collect()
    }

    /// RESUME has [its list](Snapshot::is_list_unsure_after_loss) to be mended by.
    pub fn check_takes_label(&self, table: &Table, label: Label) -> Result<()> {
        if label.is_of_a_part() || self.labels_of_losses(table).is_empty() {
            return Ok(());
        }
        Err(Code::DuplicateObject.error(format!(
            "after an accepted loss, \"{}\" may have rows of loads whose labels are forgotten: check which loads it has, \
             and then run ALTER TABLE ... ALLOW LABELS",
            table.name
        )))
    }
}

fn of_restore(table: &Table, at: Version) -> String {
    format!("aside {} {}", at.0, table.name)
}
