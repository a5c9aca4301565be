//! UNDROP TABLE and PURGE TABLE, which name tables as they were called when they were dropped.

use std::sync::Arc;

use berth_catalog::{Edit, Premise, Snapshot};
use berth_types::{Code, Name, Result, Table};

use super::{Outcome, Session, check_new_name, done};

impl Session {
    /// Of several with that name, the one that was dropped last. A bare `new_name` stays in its schema.
    pub(super) async fn undrop(&mut self, name: &Name, new_name: Option<&Name>) -> Result<Outcome> {
        let snapshot = self.snapshot().await?;
        let dropped = self.recycled(&snapshot, name)?[0];
        new_name.map_or(Ok(()), |name| check_new_name(&name.table))?;
        let (new_name, mut table) = (new_name.unwrap_or(name), Table::clone(dropped));
        table.set_name(new_name.schema.as_deref().unwrap_or(dropped.schema_name()), &new_name.table);
        if table.is_temporary() {
            return Err(Code::Unsupported.error("cannot move objects into or out of temporary schemas"));
        }
        snapshot.check_schema(table.schema_name())?;
        if let Err(taken) = snapshot.check_name_is_free(table.schema_name(), table.local_name()) {
            return Err(taken.code.error(format!("{taken}: give another name with AS")));
        }
        self.notices.extend(snapshot.rename_taken_indexes([&mut table]));
        let table = Arc::new(table);
        let mut edits = vec![Edit::Undrop(table.clone())];
        edits.extend(snapshot.as_edited(&edits)?.edits_after_undrop(table.id));
        if let Some(security) = &snapshot.as_edited(&edits)?.access.table(table.id).row_security {
            self.notices.extend(security.notices(&table));
        }
        edits.into_iter().for_each(|edit| self.writes().edit(edit));
        Ok(done("UNDROP TABLE"))
    }

    /// All with that name.
    pub(super) async fn purge(&mut self, name: &Name) -> Result<Outcome> {
        let snapshot = self.snapshot().await?;
        for table in self.recycled(&snapshot, name)? {
            self.check_purge(table)?;
            self.writes().edit(Edit::Purge(table.id));
        }
        Ok(done("PURGE TABLE"))
    }

    /// Only an admin takes a table out of a named snapshot, and is told so.
    pub(super) fn check_purge(&mut self, table: &Table) -> Result<()> {
        let committed = self.frontend.coordinator.catalog().cached();
        // This transaction may have truncated it.
        let id = self.writes().committed_id(table.id);
        let names = committed.names_with_table(id);
        match self.check_admin(&format!("purging \"{}\", which a named snapshot has,", table.name)) {
            Err(_) if names.is_empty() => self.writes().rely_on([Premise::InNoNamedSnapshot(id)]),
            allowed => allowed?,
        }
        if let Some(name) = names.first().filter(|_| self.settings.drops_notices) {
            return Err(Code::DependentObjects.error(format!(
                "snapshot \"{name}\" would lose \"{}\": drop the snapshot first, or purge over the PostgreSQL protocol",
                table.name
            )));
        }
        self.notices.extend(names.iter().map(|name| format!("snapshot \"{name}\" loses \"{}\"", table.name)));
        Ok(())
    }

    /// Those of the first schema on the search path that has any, and the newest first.
    fn recycled<'a>(&self, snapshot: &'a Snapshot, name: &Name) -> Result<Vec<&'a Arc<Table>>> {
        let all = Vec::from_iter(snapshot.recycled_tables().into_iter().map(|(state, _)| &state.table));
        let in_schema = |schema| {
            let is_it =
                |table: &&Arc<Table>| (table.schema_name(), table.local_name()) == (schema, &*name.table);
            Vec::from_iter(all.iter().copied().filter(is_it))
        };
        let found =
            self.settings.query.search_path().schemas_for(name).map(in_schema).find(|it| !it.is_empty());
        found.map(|namesakes| self.own(namesakes, snapshot)).ok_or_else(|| {
            Code::UndefinedTable.error(format!("no table \"{name}\" is in system.dropped_tables"))
        })
    }

    /// So that another role's tables of that name are not in the way. Without any, it is refused for those.
    fn own<'a>(&self, tables: Vec<&'a Arc<Table>>, snapshot: &Snapshot) -> Vec<&'a Arc<Table>> {
        let is_own = |table: &&Arc<Table>| self.check(snapshot, |it| it.check_owner(table)).is_ok();
        let (own, others): (Vec<_>, Vec<_>) = tables.into_iter().partition(is_own);
        if own.is_empty() { others } else { own }
    }
}
