//! How a statement's name for a table becomes the catalog's.
//!
//! The catalog knows a table by its *key*: `orders` in the schema `public`, and `sales.orders` in any other. A [`Name`]
//! is what a statement has written, and the session's [`SearchPath`] says which schemas a bare one is looked for in.

use std::fmt;
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use crate::{Code, Error, Result, Table, TableState};

/// By key. A clone shares all that it does not change.
pub type Tables = imbl::OrdMap<String, Arc<TableState>>;

/// The only one.
pub const DATABASE: &str = "berth";
/// The schema that always exists.
pub const PUBLIC: &str = "public";
/// The schema of the system tables.
pub const SYSTEM: &str = "system";
/// The only one of them that is stored.
pub const QUERY_HISTORY: &str = "query_history";
/// What a session calls the schema of its temporary tables.
pub const TEMPORARY: &str = "pg_temp";

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name {
    pub schema: Option<String>,
    pub table: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SearchPath {
    /// The session's own schema, once it has made a temporary table. It is searched first, unless `schemas` place it.
    pub temporary: Option<Arc<str>>,
    /// They need not exist.
    pub schemas: Arc<[String]>,
}

impl Name {
    pub fn bare(table: impl Into<String>) -> Name {
        Name { schema: None, table: table.into() }
    }

    /// From `[[database.]schema.]table`.
    pub fn of_parts(mut parts: Vec<String>) -> Result<Name> {
        let written = parts.join(".");
        match (parts.pop(), parts.pop(), &parts[..]) {
            (_, _, [other]) if other != DATABASE => {
                Err(Code::Unsupported
                    .error(format!("cross-database references are not implemented: {written}")))
            }
            (Some(table), schema, [] | [_]) => Ok(Name { schema, table }),
            _ => {
                Err(Code::Syntax.error(format!("improper qualified name (too many dotted names): {written}")))
            }
        }
    }

    /// A client that means another database, such as `staging`, must not reach this one's tables.
    pub fn check_database(name: &str) -> Result<()> {
        match name {
            DATABASE => Ok(()),
            _ => Err(Code::UndefinedDatabase
                .error(format!("database \"{name}\" does not exist: the only one is \"{DATABASE}\""))),
        }
    }

    pub fn key(schema: &str, table: &str) -> String {
        if schema == PUBLIC { table.to_owned() } else { format!("{schema}.{table}") }
    }

    pub fn missing(&self, kind: impl fmt::Display) -> Error {
        Code::UndefinedTable.error(format!("{kind} \"{self}\" does not exist"))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.schema.iter().try_for_each(|schema| write!(formatter, "{schema}."))?;
        formatter.write_str(&self.table)
    }
}

impl Default for SearchPath {
    fn default() -> SearchPath {
        static ONLY_PUBLIC: LazyLock<Arc<[String]>> = LazyLock::new(|| Arc::new([PUBLIC.to_owned()]));
        SearchPath { temporary: None, schemas: ONLY_PUBLIC.clone() }
    }
}

impl SearchPath {
    /// Where `name` may be, in order. Never in another session's temporary schema.
    pub fn schemas_for<'a>(&'a self, name: &'a Name) -> impl Iterator<Item = &'a str> {
        let written = name.schema.as_ref().map_or(&self.schemas[..], std::slice::from_ref);
        let own = self.temporary.as_deref();
        let is_implied = name.schema.is_none() && written.iter().all(|schema| schema != TEMPORARY);
        let meant = move |schema: &'a String| match schema.starts_with(TEMPORARY) {
            true => own.filter(|own| schema == TEMPORARY || schema == own),
            false => Some(schema.as_str()),
        };
        own.filter(|_| is_implied).into_iter().chain(written.iter().filter_map(meant))
    }

    /// Fails if the session's temporary schema is gone, since a name would silently mean a table further along the path.
    pub fn check_temporary(&self, exists: impl FnOnce(&str) -> bool) -> Result<()> {
        match self.temporary.as_deref().is_none_or(exists) {
            true => Ok(()),
            false => Err(Code::Unavailable.error(
                "this session's temporary tables were given up, while its coordinator was away or with a transaction \
                 that repeated a label: DISCARD TEMP, or connect again",
            )),
        }
    }

    pub fn find<'t>(&self, name: &Name, tables: &'t Tables) -> Option<&'t Arc<TableState>> {
        // `public."a.b"` has the key that `a.b` would.
        self.schemas_for(name).find_map(|schema| {
            tables.get(&Name::key(schema, &name.table)).filter(|state| state.table.schema_name() == schema)
        })
    }

    /// What `name` may mean in a backup or a snapshot, in order and with the schema. The last is what it means `now`,
    /// if anything: a table that was not saved must not be taken for a namesake further along the path.
    pub fn meanings(&self, name: &Name, now: &Tables) -> Vec<Name> {
        let present = self.find(name, now).map(|state| state.table.full_name());
        let in_schema = |schema: &str| Name { schema: Some(schema.to_owned()), table: name.table.clone() };
        let earlier = self.schemas_for(name).map(in_schema).take_while(|it| Some(it) != present.as_ref());
        earlier.chain(present.clone()).collect()
    }
}

impl Table {
    pub fn schema_name(&self) -> &str {
        self.schema.as_deref().unwrap_or(PUBLIC)
    }

    /// Without its schema.
    pub fn local_name(&self) -> &str {
        &self.name[self.schema.as_ref().map_or(0, |schema| schema.len() + 1)..]
    }

    /// A name that finds it on any search path.
    pub fn full_name(&self) -> Name {
        Name { schema: Some(self.schema_name().to_owned()), table: self.local_name().to_owned() }
    }

    pub fn key_name(&self) -> String {
        self.key_name.clone().unwrap_or_else(|| self.default_key_name())
    }

    pub fn default_key_name(&self) -> String {
        format!("{}_pkey", self.local_name())
    }

    pub fn set_name(&mut self, schema: &str, local_name: &str) {
        (self.name, self.schema) =
            (Name::key(schema, local_name), (schema != PUBLIC).then(|| schema.to_owned()));
    }

    pub fn is_system(&self) -> bool {
        self.schema_name() == SYSTEM
    }

    pub fn is_temporary(&self) -> bool {
        self.schema_name().starts_with(TEMPORARY)
    }
}
