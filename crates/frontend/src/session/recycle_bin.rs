//! UNDROP TABLE and PURGE TABLE, which name tables as they were called when they were dropped.

use std::sync::Arc;

use berth_catalog::{Edit, Snapshot};
use berth_types::{Code, Result, Table};

use super::{Outcome, Session, done};

impl Session {
    /// Of several with that name, the one that was dropped last.
    pub(super) async fn undrop(&mut self, name: &str, new_name: Option<&str>) -> Result<Outcome> {
        let snapshot = self.snapshot().await?;
        let mut table = Table::clone(recycled(&snapshot, name)?[0]);
        let schema = table.schema_name().to_owned();
        snapshot.check_schema(&schema)?;
        if let Some(new_name) = new_name {
            table.set_name(&schema, new_name);
        }
        if snapshot.tables.contains_key(&table.name) {
            return Err(Code::DuplicateTable
                .error(format!("table \"{}\" already exists: give another name with AS", table.name)));
        }
        self.writes().edit(Edit::Undrop(Arc::new(table)));
        Ok(done("UNDROP TABLE"))
    }

    /// All with that name.
    pub(super) async fn purge(&mut self, name: &str) -> Result<Outcome> {
        let snapshot = self.snapshot().await?;
        for table in recycled(&snapshot, name)? {
            self.writes().edit(Edit::Purge(table.id));
        }
        Ok(done("PURGE TABLE"))
    }
}

/// At least one, and the newest first.
fn recycled<'a>(snapshot: &'a Snapshot, name: &str) -> Result<Vec<&'a Arc<Table>>> {
    let all = snapshot.recycled_tables().into_iter().map(|(state, _)| &state.table);
    let found = Vec::from_iter(all.filter(|table| table.name == name));
    let none = || Code::UndefinedTable.error(format!("no table \"{name}\" is in system.dropped_tables"));
    if found.is_empty() { Err(none()) } else { Ok(found) }
}
