//! Roles and grants, as the system tables and their functions show them.

use std::collections::BTreeMap;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{filter_record_batch, nullif};
use berth_catalog::{Access, Object, Privileges, Snapshot};
use berth_types::{Error, Name, Result};
use serde::{Deserialize, Serialize};

use crate::users::{Login, Role};

#[derive(Serialize, Deserialize)]
pub struct RoleFacts {
    pub name: String,
    pub is_admin: bool,
    pub can_login: bool,
}

/// What the asker may do, if it is a role of the catalog.
#[derive(Serialize, Deserialize)]
pub struct Held {
    database: Privileges,
    schemas: BTreeMap<String, Privileges>,
    /// By key.
    tables: BTreeMap<String, Privileges>,
}

/// Those of the coordinator's file first.
pub fn roles(of_file: &[Login], snapshot: &Snapshot) -> Vec<RoleFacts> {
    let of_file = of_file.iter().map(|user| (user.name.to_string(), user.role == Role::Admin, true));
    let mut made = Vec::from_iter(&snapshot.access.roles);
    made.sort_by_key(|(_, role)| role.id);
    let made = made.into_iter().map(|(name, role)| (name.clone(), role.is_admin, role.can_login));
    of_file.chain(made).map(|(name, is_admin, can_login)| RoleFacts { name, is_admin, can_login }).collect()
}

impl Held {
    pub fn by(login: &Login, snapshot: &Snapshot, access: &Access) -> Result<Option<Held>> {
        let Some(principal) = &login.principal else { return Ok(None) };
        let rights = access.rights(principal)?;
        let schemas = snapshot.objects().filter_map(|object| match &object {
            Object::Schema(name) => Some((name.clone(), rights.on(&object))),
            _ => None,
        });
        let tables =
            snapshot.tables.iter().map(|(key, it)| (key.clone(), rights.on(&Object::Table(it.table.id))));
        Ok(Some(Held {
            database: rights.on(&Object::Database),
            schemas: schemas.collect(),
            tables: tables.collect(),
        }))
    }

    pub fn on_database(&self) -> Privileges {
        self.database
    }

    /// All may use the system's schemas.
    pub fn on_schema(&self, name: &str) -> Privileges {
        self.schemas.get(name).copied().unwrap_or(Privileges::USAGE)
    }

    /// For one that is listed. All may read the system's tables.
    pub fn on_table(&self, schema: &str, name: &str) -> Privileges {
        self.tables.get(&Name::key(schema, name)).copied().unwrap_or(Privileges::SELECT)
    }
}

/// Leaves out a system table's rows about the tables that `login` has no privilege on.
pub fn without_hidden_tables(rows: RecordBatch, login: &Login, snapshot: &Snapshot) -> Result<RecordBatch> {
    let (Some(principal), Some(names)) = (&login.principal, rows.column_by_name("table_name")) else {
        return Ok(rows);
    };
    let (rights, recycled) = (snapshot.access.rights(principal)?, snapshot.recycled_tables());
    let is_seen = |name: &str| {
        let namesakes = recycled.iter().map(|(state, _)| *state).filter(|state| state.table.name == name);
        snapshot.tables.get(name).into_iter().chain(namesakes).any(|state| rights.sees(&state.table))
    };
    let seen =
        BooleanArray::from_iter(names.as_string::<i32>().iter().map(|name| Some(name.is_none_or(is_seen))));
    filter_record_batch(&rows, &seen).map_err(Error::internal)
}

/// Leaves out the rows of `system.views` about the views that `login` has no privilege on. An error may quote any value
/// that its view reads, so it is left only for those who may read all of that.
pub fn without_hidden_views(rows: RecordBatch, login: &Login, snapshot: &Snapshot) -> Result<RecordBatch> {
    let Some(principal) = &login.principal else { return Ok(rows) };
    let (rights, schema) = (snapshot.access.rights(principal)?, rows.schema());
    let [name, error] = ["name", "error"].map(|column| schema.index_of(column).expect("system.views has it"));
    let table = |key: &str| snapshot.tables.get(key).map(|state| &*state.table);
    let views = || rows.column(name).as_string::<i32>().iter().map(|key| key.and_then(table));
    let may_read =
        |key: &str| table(key).is_some_and(|it| rights.check_table(it, Privileges::SELECT).is_ok());
    let secret =
        BooleanArray::from_iter(views().map(|view| Some(!view.is_some_and(|it| it.sources().all(may_read)))));
    let seen = BooleanArray::from_iter(views().map(|view| Some(view.is_some_and(|it| rights.sees(it)))));
    let mut columns = rows.columns().to_vec();
    columns[error] = nullif(&columns[error], &secret).map_err(Error::internal)?;
    RecordBatch::try_new(schema, columns)
        .and_then(|rows| filter_record_batch(&rows, &seen))
        .map_err(Error::internal)
}
