//! The tables, views and indexes of a schema share one set of names.
//!
//! Statements and their [premises](crate::Premise::Name) see to that. The log does not, since earlier builds let an
//! index have the name of a table or of another index.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{Code, Index, Name, Result, Table, TableId};

use crate::Snapshot;

/// `stem`, with a number after it if need be.
pub fn free_name(stem: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let mut names = [stem.to_owned()].into_iter().chain((1..).map(|number| format!("{stem}{number}")));
    names.find(|name| !is_taken(name)).expect("only so many names are taken")
}

impl Snapshot {
    pub fn tables_with_index<'a>(&'a self, schema: &str, name: &str) -> impl Iterator<Item = &'a Arc<Table>> {
        self.tables.values().map(|state| &state.table).filter(move |table| {
            table.indexes.iter().any(|index| index.name == name) && table.schema_name() == schema
        })
    }

    /// For a new table, view or index.
    pub fn check_name_is_free(&self, schema: &str, name: &str) -> Result<()> {
        let key = Name::key(schema, name);
        if self.tables.contains_key(&key) {
            return Err(Code::DuplicateTable.error(format!("table \"{key}\" already exists")));
        }
        match self.tables_with_index(schema, name).next() {
            Some(_) => Err(Code::DuplicateTable.error(format!("index \"{key}\" already exists"))),
            None => Ok(()),
        }
    }

    /// For tables that are brought back, which an index's name must not keep out. Returns notices for the client.
    pub fn rename_taken_indexes<'a>(&self, tables: impl IntoIterator<Item = &'a mut Table>) -> Vec<String> {
        let tables = Vec::from_iter(tables);
        let present = self.tables.values().map(|state| &*state.table);
        let mut taken = BTreeSet::from_iter(tables.iter().map(|table| table.name.clone()));
        taken.extend(present.flat_map(|table| index_keys(table).chain([table.name.clone()])));
        let wanted = BTreeSet::from_iter(tables.iter().flat_map(|table| index_keys(table)));
        let mut notices = Vec::new();
        for table in tables {
            let schema = table.schema_name().to_owned();
            let key = |name: &str| Name::key(&schema, name);
            for Index { name, .. } in &mut table.indexes {
                if taken.contains(&key(name)) {
                    let new = free_name(name, |it| taken.contains(&key(it)) || wanted.contains(&key(it)));
                    notices.push(format!("index \"{name}\" is now \"{new}\", since its name is taken"));
                    *name = new;
                }
                taken.insert(key(name));
            }
        }
        notices
    }

    /// The tables that have an index of this name and, for an index, the one that is called so.
    pub(crate) fn rivals_for(&self, schema: &str, name: &str, is_index: bool) -> BTreeSet<TableId> {
        let namesake = self.tables.get(&Name::key(schema, name)).filter(|_| is_index).map(|it| &it.table);
        self.tables_with_index(schema, name).chain(namesake).map(|table| table.id).collect()
    }
}

fn index_keys(table: &Table) -> impl Iterator<Item = String> {
    table.indexes.iter().map(|index| Name::key(table.schema_name(), &index.name))
}
