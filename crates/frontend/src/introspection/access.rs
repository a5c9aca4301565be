//! Roles and grants, as the system tables and their functions show them.

use std::collections::BTreeMap;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{filter_record_batch, nullif};
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use berth_catalog::{Access, EVERYONE, Object, Privileges, READ_ALL_DATA, Snapshot};
use berth_types::{Error, Name, Result, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::users::{Login, Role};

#[derive(Default, Serialize, Deserialize)]
pub struct RoleFacts {
    pub name: String,
    pub is_admin: bool,
    pub can_login: bool,
    pub bypasses_policies: bool,
    pub valid_until_us: Option<i64>,
    pub connection_limit: Option<u32>,
}

/// What each role may do.
#[derive(Serialize, Deserialize)]
pub struct Held {
    of_file: BTreeMap<String, Role>,
    access: Access,
    /// By key.
    tables: BTreeMap<String, TableId>,
    /// The visible ones of each table that has grants on some, with their positions.
    columns: BTreeMap<TableId, Vec<(usize, String)>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Holder<'a> {
    Admin,
    /// Any other user of the file.
    Reader,
    Role(&'a str),
}

/// Those of the coordinator's file first.
pub fn roles(of_file: &[Login], snapshot: &Snapshot) -> Vec<RoleFacts> {
    let of_file = of_file.iter().map(|user| RoleFacts {
        name: user.name.to_string(),
        is_admin: user.role == Role::Admin,
        can_login: true,
        bypasses_policies: true,
        ..RoleFacts::default()
    });
    let mut made = Vec::from_iter(&snapshot.access.roles);
    made.sort_by_key(|(_, role)| role.id);
    let made = made.into_iter().map(|(name, role)| RoleFacts {
        name: name.clone(),
        is_admin: role.is_admin,
        can_login: role.can_login,
        bypasses_policies: role.bypasses_policies,
        valid_until_us: role.valid_until_us,
        connection_limit: role.connection_limit,
    });
    of_file.chain(made).collect()
}

impl Held {
    /// `snapshot` has only the tables that the asker sees, and the asker may read the grants on those.
    pub fn of(of_file: &[Login], snapshot: &Snapshot, access: &Access) -> Held {
        let mut access = access.clone();
        access.roles.values_mut().for_each(|role| role.verifier = None);
        let granted =
            snapshot.tables.values().map(|it| &it.table).filter(|it| !access.table(it.id).columns.is_empty());
        Held {
            columns: granted
                .map(|it| (it.id, it.visible_columns().map(|(at, it)| (at, it.name.clone())).collect()))
                .collect(),
            of_file: of_file.iter().map(|user| (user.name.to_string(), user.role)).collect(),
            access,
            tables: snapshot.tables.iter().map(|(key, it)| (key.clone(), it.table.id)).collect(),
        }
    }

    /// None for a table of the system.
    pub fn table(&self, schema: &str, name: &str) -> Option<Object> {
        self.tables.get(&Name::key(schema, name)).map(|id| Object::Table(*id))
    }

    /// The role by this name, if there is one.
    pub fn holder<'a>(&self, name: &'a str) -> Option<Holder<'a>> {
        let made = self.access.roles.get(name);
        match self.of_file.get(name) {
            Some(Role::Admin) => Some(Holder::Admin),
            Some(_) => Some(Holder::Reader),
            None if made.is_some_and(|role| role.is_admin) => Some(Holder::Admin),
            None if made.is_some() || [EVERYONE, READ_ALL_DATA].contains(&name) => Some(Holder::Role(name)),
            None => None,
        }
    }

    /// What has been granted on the column with this name or number itself, or else on any.
    pub fn on_columns(&self, holder: Holder, object: Option<&Object>, column: Option<&str>) -> Privileges {
        let (Holder::Role(name), Some(Object::Table(table))) = (holder, object) else {
            return Privileges::NONE;
        };
        let (rights, all) = (self.access.rights_of(name), self.columns.get(table).into_iter().flatten());
        let meant = all
            .zip(1..)
            .filter(|((_, own), number)| column.is_none_or(|it| it == own || it.parse() == Ok(*number)));
        meant.fold(Privileges::NONE, |held, ((at, _), _): (_, u32)| held | rights.on_column(*table, *at))
    }

    /// Without an `object`, on the system's schemas and tables, which all may read.
    pub fn by(&self, holder: Holder, object: Option<&Object>) -> Privileges {
        match (holder, object) {
            (Holder::Admin, _) => Privileges::OF_TABLES | Privileges::OF_SCHEMAS,
            (Holder::Role(name), Some(object)) => self.access.rights_of(name).on(object),
            _ => Privileges::SELECT | Privileges::USAGE,
        }
    }
}

/// Leaves out a system table's rows about the tables that `login` has no privilege on. All but `system.grants` count
/// rows, and so leave out those whose policies bind it too.
pub fn without_hidden_tables(rows: RecordBatch, login: &Login, snapshot: &Snapshot) -> Result<RecordBatch> {
    let (Some(principal), Some(names)) = (&login.principal, rows.column_by_name("table_name")) else {
        return Ok(rows);
    };
    let (rights, recycled) = (snapshot.access.rights(principal)?, snapshot.recycled_tables());
    let of_dropped =
        rows.column_by_name("dropped_at").map(|at| at.as_primitive::<TimestampMicrosecondType>());
    let size = |column: &str, row: usize| rows[column].as_primitive::<Int64Type>().value(row) as u64;
    let lists_grants = rows.column_by_name("privilege").is_some();
    let sees = |table: &Table| rights.sees(table) && (lists_grants || !rights.is_restricted(table.id));
    let is_seen = |row: usize, name: &str| {
        if let (Some(state), None) = (snapshot.tables.get(name), of_dropped) {
            return sees(&state.table);
        }
        // Dropped tables share names, so a row must say nothing that one which it sees would not.
        let said =
            of_dropped.map(|at| (at.value(row) as u64 / 1_000_000, size("rows", row), size("bytes", row)));
        recycled.iter().any(|(state, unix_s)| {
            state.table.name == name
                && said.is_none_or(|said| said == (*unix_s, state.rows, state.bytes))
                && sees(&state.table)
        })
    };
    let names = names.as_string::<i32>().iter().enumerate();
    let seen = BooleanArray::from_iter(names.map(|(row, name)| Some(name.is_none_or(|it| is_seen(row, it)))));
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
    let may_read = |key: &str| {
        table(key).is_some_and(|it| {
            rights.check_table(it, Privileges::SELECT).is_ok() && !rights.is_restricted(it.id)
        })
    };
    let secret =
        BooleanArray::from_iter(views().map(|view| Some(!view.is_some_and(|it| it.sources().all(may_read)))));
    let seen = BooleanArray::from_iter(views().map(|view| Some(view.is_some_and(|it| rights.sees(it)))));
    let mut columns = rows.columns().to_vec();
    columns[error] = nullif(&columns[error], &secret).map_err(Error::internal)?;
    RecordBatch::try_new(schema, columns)
        .and_then(|rows| filter_record_batch(&rows, &seen))
        .map_err(Error::internal)
}
