//! An accepted loss forgets labels, and a table may [keep](crate::survivors) their rows. No load of it can be told from a
//! repeat of those, so it refuses labelled loads until its owner has checked it.
//!
//! That is noted as a label, which every build keeps and none acts on.

use berth_types::{Code, Result, Table};

use crate::{Label, Snapshot};

impl Snapshot {
    /// Those that `ALTER TABLE ... ALLOW LABELS` must commit. A table counts by its ids and by its name, so a copy does too.
    pub fn labels_to_allow(&self, table: &Table) -> Vec<Label> {
        let earlier = self.retained.get(&table.id).into_iter().flat_map(|it| &it.replaces);
        let of_loss = |loss: &crate::Loss| {
            let ids = earlier.clone().chain([&table.id]).filter(|id| loss.adopted.contains_key(id));
            let name = loss.tables_with_later_rows.get(&table.name).map(|name| format!("name {name}"));
            let keys = ids.map(|id| format!("id {}", id.0)).chain(name);
            // No role can have this name.
            let label =
                |key| Label::new(Some("\0loss"), &format!("{} {} {key}", self.cluster, loss.table_ids.end.0));
            Vec::from_iter(keys.map(label))
        };
        self.losses.iter().flat_map(of_loss).filter(|label| self.committed_as(*label).is_none()).collect()
    }

    /// RESUME has [its list](Snapshot::is_list_unsure_after_loss) to be mended by.
    pub fn check_takes_label(&self, table: &Table, label: Label) -> Result<()> {
        if label.is_of_a_part() || self.labels_to_allow(table).is_empty() {
            return Ok(());
        }
        Err(Code::DuplicateObject.error(format!(
            "after an accepted loss, \"{}\" may have rows of loads whose labels are forgotten: check which loads it has, \
             and then run ALTER TABLE ... ALLOW LABELS",
            table.name
        )))
    }
}
