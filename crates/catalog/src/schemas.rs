//! Schemas. `public` always exists, and is not listed.
//!
//! A *temporary* schema holds one client's temporary tables, which are otherwise like any. Its coordinator drops it when
//! the client leaves. If that coordinator dies first, the retirement of its writer does.
//!
//! Invariant: the schema of every visible table exists.

use std::sync::Arc;

use berth_types::{Code, PUBLIC, Result, TableState};

use crate::{Edit, Schema, SchemaEdit, Snapshot};

impl Snapshot {
    pub fn has_schema(&self, name: &str) -> bool {
        name == PUBLIC || self.schemas.contains_key(name)
    }

    pub fn check_schema(&self, name: &str) -> Result<()> {
        match self.has_schema(name) {
            true => Ok(()),
            false => Err(Code::UndefinedSchema.error(format!("schema \"{name}\" does not exist"))),
        }
    }

    /// The visible ones, and views.
    pub fn tables_of_schema<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Arc<TableState>> {
        self.tables.values().filter(move |state| state.table.schema_name() == name)
    }

    pub(crate) fn edit_schema(&mut self, name: &str, edit: &SchemaEdit) -> Result<()> {
        match *edit {
            SchemaEdit::Create { if_not_exists: true, .. } if self.has_schema(name) => {}
            SchemaEdit::Create { .. } if self.has_schema(name) => {
                return Err(Code::DuplicateSchema.error(format!("schema \"{name}\" already exists")));
            }
            SchemaEdit::Create { temporary_of, .. } => {
                let schema = Schema { id: self.next_schema, comment: None, temporary_of };
                Arc::make_mut(&mut self.schemas).insert(name.to_owned(), schema);
                self.next_schema += 1;
            }
            SchemaEdit::Drop => {
                let dropped = Arc::make_mut(&mut self.schemas).remove(name);
                self.forget_acls();
                if dropped.is_some_and(|schema| schema.temporary_of.is_some()) {
                    let tables: Vec<_> = self.tables_of_schema(name).map(|state| state.table.id).collect();
                    tables.into_iter().try_for_each(|table| self.edit(&Edit::Drop(table)))?;
                }
            }
            SchemaEdit::Comment(ref comment) => {
                self.check_schema(name)?;
                if let Some(schema) = Arc::make_mut(&mut self.schemas).get_mut(name) {
                    schema.comment.clone_from(comment);
                }
            }
        }
        Ok(())
    }

    /// Called after a transaction's edits.
    pub(crate) fn check_schemas(&self) -> Result<()> {
        self.check_no_view_of_history()?;
        match self.users_tables().find(|state| !self.has_schema(state.table.schema_name())) {
            None => Ok(()),
            Some(state) => Err(Code::Conflict.error(format!(
                "one transaction has dropped a schema while another put \"{}\" in it; nothing was committed",
                state.table.name
            ))),
        }
    }

    /// Called after writers are retired.
    pub(crate) fn drop_abandoned_schemas(&mut self) -> Result<()> {
        let schemas = self.schemas.clone();
        for (name, schema) in schemas.iter() {
            if schema.temporary_of.is_some_and(|owner| self.writers.values().all(|it| it.session != owner)) {
                self.edit_schema(name, &SchemaEdit::Drop)?;
            }
        }
        Ok(())
    }
}
