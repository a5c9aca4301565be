//! Schemas: CREATE, DROP, which one a new table goes to, and the session's own for its temporary tables.

use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{AccessEdit, Object, SchemaEdit, Snapshot};
use berth_sql::suffix::is_made_up;
use berth_types::{Code, PUBLIC, Result, TEMPORARY};

use super::{Outcome, Session, done};
use crate::introspection::{PUBLIC_COMMENT, SYSTEM_SCHEMAS};
use crate::sql::SchemaStatement;

const DROP_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl SchemaStatement {
    pub fn tag(&self) -> &'static str {
        match self {
            SchemaStatement::Create { .. } => "CREATE SCHEMA",
            SchemaStatement::Drop { .. } => "DROP SCHEMA",
            SchemaStatement::Comment { .. } => "COMMENT",
        }
    }
}

impl Session {
    pub(super) async fn schema_statement(&mut self, statement: &SchemaStatement) -> Result<Outcome> {
        let snapshot = self.snapshot().await?;
        match statement {
            SchemaStatement::Create { name, .. }
                if is_reserved(name) || is_made_up(name) || name.contains('.') =>
            {
                return Err(Code::ReservedName.error(format!("unacceptable schema name \"{name}\"")));
            }
            SchemaStatement::Create { name, if_not_exists, .. } if snapshot.has_schema(name) => {
                let taken = Code::DuplicateSchema.error(format!("schema \"{name}\" already exists"));
                self.notices.push(if *if_not_exists {
                    format!("{taken}, skipping")
                } else {
                    return Err(taken);
                });
            }
            SchemaStatement::Create { name, if_not_exists, owner } => {
                let owner = self.new_owner(owner.as_deref().unwrap_or("current_user"), &snapshot)?;
                // Or it would take over a schema that another has made meanwhile.
                let if_not_exists = *if_not_exists && owner.is_none();
                self.writes().edit_schema(name, SchemaEdit::Create { if_not_exists, temporary_of: None });
                if owner.is_some() {
                    self.edit_access(AccessEdit::Owner { object: Object::Schema(name.clone()), owner });
                }
            }
            SchemaStatement::Drop { names, if_exists, cascade } => {
                for name in names {
                    match check_changeable(name).and_then(|()| snapshot.check_schema(name)) {
                        Err(absent) if *if_exists && absent.code == Code::UndefinedSchema => {
                            self.notices.push(format!("{absent}, skipping"))
                        }
                        found => found.and_then(|()| self.drop_schema(name, *cascade, &snapshot))?,
                    }
                }
            }
            // pg_dump repeats it if it quotes every name.
            SchemaStatement::Comment { name, text }
                if name == PUBLIC && text.as_deref() == Some(PUBLIC_COMMENT) => {}
            SchemaStatement::Comment { name, text } => {
                check_changeable(name).and_then(|()| snapshot.check_schema(name))?;
                self.writes().edit_schema(name, SchemaEdit::Comment(text.clone()));
            }
        }
        Ok(done(statement.tag()))
    }

    fn drop_schema(&mut self, name: &str, cascade: bool, snapshot: &Snapshot) -> Result<()> {
        if !name.starts_with(TEMPORARY) {
            self.check(snapshot, |rights| rights.check_schema_owner(name))?;
        }
        let tables: Vec<_> = snapshot.tables_of_schema(name).map(|state| state.table.clone()).collect();
        if let Some(table) = tables.first().filter(|_| !cascade) {
            return Err(Code::DependentObjects.error(format!(
                "cannot drop schema \"{name}\", because it has {} \"{}\": use DROP ... CASCADE",
                table.kind(),
                table.local_name()
            )));
        }
        self.drop_with_dependents(tables, true, false, snapshot)?;
        self.writes().edit_schema(name, SchemaEdit::Drop);
        Ok(())
    }

    /// The first on the search path that exists.
    pub(super) fn current_schema(&self, snapshot: &Snapshot) -> Option<&String> {
        self.settings.query.search_path().schemas.iter().find(|schema| snapshot.has_schema(schema))
    }

    /// Where a new table or view goes, if its statement has `written` this schema.
    pub(super) fn schema_for_new(&mut self, written: Option<&str>, snapshot: &Snapshot) -> Result<String> {
        match written {
            Some(TEMPORARY) => Ok(self.temporary_schema().to_string()),
            Some(schema) if is_reserved(schema) => {
                Err(Code::Forbidden.error(format!("permission denied for schema {schema}")))
            }
            Some(schema) => snapshot.check_schema(schema).map(|()| schema.to_owned()),
            None => {
                let mut path = self.settings.query.search_path().schemas.iter();
                let first =
                    path.find(|it| *it == TEMPORARY || !is_reserved(it) && snapshot.has_schema(it)).cloned();
                let none = || Code::UndefinedSchema.error("no schema has been selected to create in");
                self.schema_for_new(Some(&first.ok_or_else(none)?), snapshot)
            }
        }
    }

    /// It is created with the first temporary table, and is undone with that, as the search path is.
    fn temporary_schema(&mut self) -> Arc<str> {
        let name = self
            .temporary_schema
            .get_or_insert_with(|| format!("{TEMPORARY}_{}", rand::random::<u64>()).into())
            .clone();
        if self.settings.query.search_path().temporary.is_none() {
            let temporary_of = Some(self.frontend.coordinator.catalog().session());
            self.writes().edit_schema(&name, SchemaEdit::Create { if_not_exists: true, temporary_of });
            self.search_first(Some(name.clone()));
        }
        name
    }

    pub(super) fn discard_temporary(&mut self) {
        if self.settings.query.search_path().temporary.is_some()
            && let Some(name) = self.temporary_schema.clone()
        {
            self.writes().edit_schema(&name, SchemaEdit::Drop);
            self.search_first(None);
        }
    }

    /// The keys of the temporary tables that the session expects after its commit, if that may turn out to repeat a
    /// label, and so change nothing.
    pub(super) fn temporary_tables_at_stake(&self) -> Option<Vec<String>> {
        let schema = self.settings.query.search_path().temporary.as_ref()?;
        let writes =
            self.transaction.writes.as_ref().filter(|it| it.has_label() && !it.edits().is_empty())?;
        let edited = self.frontend.coordinator.catalog().cached().as_edited(writes.edits());
        // Edits that no longer apply can only succeed as a repeat. No table has the empty key.
        Some(edited.map_or(vec![String::new()], |edited| {
            edited.tables_of_schema(schema).map(|state| state.table.name.clone()).collect()
        }))
    }

    /// After that commit. If one is missing, statements fail until DISCARD TEMP: its name may be a lasting table's too.
    pub(super) fn look_for_temporary(&mut self, expected: &[String]) {
        let committed = self.frontend.coordinator.catalog().cached();
        let temporary = &mut self.settings.query.search_path_mut().temporary;
        if expected.iter().any(|key| !committed.tables.contains_key(key)) {
            *temporary = Some(format!("{TEMPORARY}_lost").into());
        } else {
            temporary.take_if(|schema| !committed.has_schema(schema));
        }
    }

    pub(super) fn search_first(&mut self, temporary: Option<Arc<str>>) {
        self.transaction.settings_before.get_or_insert_with(|| self.settings.clone());
        for settings in self.transaction.settings_after.iter_mut().chain([&mut self.settings]) {
            settings.query.search_path_mut().temporary.clone_from(&temporary);
        }
    }

    /// Drops the temporary tables of a session that has ended. If this coordinator stops first, the catalog does.
    pub(super) fn leave_temporary_schema(&mut self) {
        let Some(name) = self.temporary_schema.take() else { return };
        let frontend = self.frontend.clone();
        self.frontend.sessions.spawn(async move {
            loop {
                let mut writes = frontend.coordinator.writer().begin();
                writes.edit_schema(&name, SchemaEdit::Drop);
                if writes.commit(std::future::pending()).await.is_ok() || frontend.stopping.is_cancelled() {
                    return;
                }
                tokio::time::sleep(DROP_AGAIN_AFTER).await;
            }
        });
    }
}

/// Plans call their inputs `fragment.ID`.
pub(super) fn is_reserved(schema: &str) -> bool {
    schema.starts_with("pg_") || schema == "fragment" || SYSTEM_SCHEMAS.iter().any(|(_, own)| *own == schema)
}

fn check_changeable(schema: &str) -> Result<()> {
    match schema == PUBLIC || is_reserved(schema) {
        true => Err(Code::Unsupported.error(format!("changing the schema {schema} is not supported"))),
        false => Ok(()),
    }
}
