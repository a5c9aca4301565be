//! What the catalog tables and functions are made from. Object ids are the same on every coordinator.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Int32Array, Int32Builder, Int64Array, ListBuilder, RecordBatch, StringArray,
    StringBuilder, TimestampMicrosecondArray,
};
use arrow::datatypes::{Field, SchemaRef};
use berth_catalog::{EVERYONE, Privileges, Snapshot, free_name};
use berth_protocol::coordinators::{Activity, SessionState, SignalSession};
use berth_sql::functions::text::quoting::{identifier, quoted_identifier};
use berth_sql::values::{pg_type, type_modifier, type_size};
use berth_types::{Command, PUBLIC, PolicyCondition, TEMPORARY, UTC};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::access::{Held, RoleFacts};
use super::indexes::{Index, Quote};
use super::listing::Listing;
use super::relations::{COMMENT, DEFAULT, FIRST_USER_OID, KEY_OPTION, MODIFIER, Relation, TYPE_OID};
use super::scope::Key;
use super::shown;
use crate::settings::Settings;
use crate::users::Login;

pub const SYSTEM_SCHEMAS: [(i32, &str); 3] =
    [(11, "pg_catalog"), (13_000, "information_schema"), (15_000, "system")];
/// pg_dump would restore any other comment on it.
pub const PUBLIC_COMMENT: &str = "standard public schema";
const PUBLIC_OID: i32 = 2200;
/// Above the ids of tables.
const FIRST_SCHEMA_OID: i32 = 1 << 30;
/// PostgreSQL's first superuser. It stands for the admins together, who own whatever no role does.
pub const OWNER: (i32, &str) = (10, "admin");

pub struct Facts {
    pub listing: Listing,
    pub schemas: Vec<Namespace>,
    pub pid: i32,
    /// Those that the user may see and stop, if the query asks about sessions.
    pub sessions: Vec<Activity>,
    /// What the query's functions have asked for.
    pub effects: Mutex<Vec<Effect>>,
    pub users: Vec<RoleFacts>,
    /// If the query asks about privileges.
    pub held: Option<Held>,
    pub login: Login,
    pub settings: Settings,
    /// Those that the query names.
    pub system_tables: HashMap<String, (SchemaRef, Vec<RecordBatch>)>,
}

/// What a function does beside giving a value. The frontend does it once the query has succeeded.
#[derive(Serialize, Deserialize)]
pub enum Effect {
    Signal(SignalSession),
    Set { name: String, value: String, local: bool },
}

#[derive(Serialize, Deserialize)]
pub struct Namespace {
    /// Whether every role may use it.
    pub is_open: bool,
    pub oid: i32,
    pub name: String,
    pub owner: Option<String>,
    pub comment: Option<String>,
}

/// Of the temporary ones, only the session's own.
pub fn schemas(snapshot: &Snapshot, temporary: Option<&str>) -> Vec<Namespace> {
    let fixed = SYSTEM_SCHEMAS.into_iter().chain([(PUBLIC_OID, PUBLIC)]);
    let owner = |name: &str| snapshot.access.schema(name).owner.clone();
    let is_open = |name: &str| {
        snapshot.access.schema(name).grants.get(EVERYONE).is_some_and(|held| held.contains(Privileges::USAGE))
    };
    let comment = |name| (name == PUBLIC).then(|| PUBLIC_COMMENT.to_owned());
    let fixed = fixed.map(|(oid, name)| Namespace {
        oid,
        name: name.to_owned(),
        owner: owner(name),
        comment: comment(name),
        is_open: is_open(name),
    });
    let made = snapshot
        .schemas
        .iter()
        .filter(|(name, schema)| schema.temporary_of.is_none() || temporary == Some(name));
    let made = made.map(|(name, schema)| Namespace {
        oid: FIRST_SCHEMA_OID.wrapping_add(schema.id as i32),
        name: shown(name),
        owner: owner(name),
        comment: schema.comment.as_deref().map(shown),
        is_open: is_open(name),
    });
    fixed.chain(made).collect()
}

/// Earlier builds let an index have the name of a table or of another index, by which no restore could make it.
fn restored_name(relations: &[Relation], table: &Relation, index: &Index) -> String {
    let is_taken = |name: &str| {
        let is_rival = |other: &Index| other.name == name && !other.is_primary && other.oid != index.oid;
        let has_it = |other: &Relation| other.name == name || other.indexes.iter().any(is_rival);
        relations.iter().any(|other| other.schema == table.schema && has_it(other))
    };
    match is_taken(&index.name) {
        true => free_name(&format!("{}_{}", index.name, index.oid), is_taken),
        false => index.name.clone(),
    }
}

impl Facts {
    fn indexes(&self) -> impl Iterator<Item = (&Relation, &Index)> {
        self.listing
            .in_scope()
            .iter()
            .flat_map(|relation| relation.indexes.iter().map(move |index| (relation, index)))
    }

    pub fn quote(&self) -> Quote {
        if self.settings.quotes_all_names() { quoted_identifier } else { identifier }
    }

    pub fn definition_of(&self, table: &Relation, index: &Index) -> String {
        let is_restored = self.settings.is_dumping() && !index.is_primary;
        let name = if is_restored { &restored_name(self.listing.all(), table, index) } else { &index.name };
        index.definition(name, &table.schema, &table.name, self.quote())
    }

    /// The tables of the schema `facts`, which `catalog.sql` reads.
    pub fn table(&self, name: &str) -> Option<RecordBatch> {
        let columns = match name {
            "schemas" => {
                let rows = &self.schemas;
                vec![
                    ("oid", integers(rows, |row| row.oid)),
                    ("name", texts(rows, |row| row.name.clone())),
                    ("is_open", booleans(rows, |row| row.is_open)),
                    ("owner", integers(rows, |row| self.oid_of(row.owner.as_deref()))),
                    (
                        "comment",
                        Arc::new(StringArray::from_iter(rows.iter().map(|row| row.comment.as_ref()))),
                    ),
                ]
            }
            "indexes" => {
                let rows: Vec<_> = self.indexes().collect();
                let numbers = |index: &Index| {
                    Vec::from_iter(index.columns.iter().map(|(number, _)| number.to_string())).join(" ")
                };
                vec![
                    ("relation", integers(&rows, |row| row.0.oid)),
                    ("oid", integers(&rows, |row| row.1.oid)),
                    ("name", texts(&rows, |row| row.1.name.clone())),
                    ("is_primary", booleans(&rows, |row| row.1.is_primary)),
                    ("column_count", integers(&rows, |row| row.1.columns.len() as i32)),
                    ("numbers", texts(&rows, |row| numbers(row.1))),
                    ("is_inline", booleans(&rows, |row| row.1.is_primary && self.settings.is_dumping())),
                ]
            }
            "key_columns" => {
                let rows: Vec<_> = self
                    .indexes()
                    .flat_map(|(_, key)| {
                        (1..).zip(&key.columns).map(|(place, (_, name))| (key.oid, place, name))
                    })
                    .collect();
                vec![
                    ("key", integers(&rows, |row| row.0)),
                    ("place", integers(&rows, |row| row.1)),
                    ("name", texts(&rows, |row| row.2.clone())),
                ]
            }
            "dependencies" => {
                let rows: Vec<_> = self
                    .listing
                    .in_scope()
                    .iter()
                    .flat_map(|view| view.sources.iter().map(|source| (view.oid, *source)))
                    .collect();
                vec![("view", integers(&rows, |row| row.0)), ("source", integers(&rows, |row| row.1))]
            }
            "relations" => self.relation_columns(),
            "grants" => self.grant_columns(),
            "policies" => self.policy_columns(),
            "attributes" => self.attribute_columns(),
            "users" => {
                // Whoever owns the tables must be listed.
                let owner = RoleFacts { name: OWNER.1.into(), is_admin: true, ..RoleFacts::default() };
                let others = (FIRST_USER_OID..).zip(&self.users).filter(|(_, user)| user.name != owner.name);
                let listed = self.users.iter().find(|user| user.name == owner.name).unwrap_or(&owner);
                let users: Vec<_> = [(OWNER.0, listed)].into_iter().chain(others).collect();
                vec![
                    ("oid", integers(&users, |(oid, _)| *oid)),
                    ("name", texts(&users, |(_, user)| user.name.clone())),
                    ("is_admin", booleans(&users, |(_, user)| user.is_admin)),
                    ("can_login", booleans(&users, |(_, user)| user.can_login)),
                    ("bypasses_policies", booleans(&users, |(_, user)| user.bypasses_policies)),
                    (
                        "connection_limit",
                        integers(&users, |(_, user)| user.connection_limit.map_or(-1, |it| it as i32)),
                    ),
                    (
                        "valid_until",
                        Arc::new(
                            TimestampMicrosecondArray::from_iter(users.iter().map(|it| it.1.valid_until_us))
                                .with_timezone(UTC),
                        ),
                    ),
                ]
            }
            "sessions" => self.session_columns(),
            "settings" => {
                let settings: Vec<_> = self.settings.all().collect();
                vec![
                    ("name", texts(&settings, |row| row.0)),
                    ("value", texts(&settings, |row| row.1.clone())),
                ]
            }
            _ => return None,
        };
        let columns = columns.into_iter().map(|(name, values)| (name, values, true));
        Some(
            RecordBatch::try_from_iter_with_nullable(columns)
                .expect("every column has a value for every row"),
        )
    }

    pub fn oid_of(&self, owner: Option<&str>) -> i32 {
        let is_it = |user: &RoleFacts| owner == Some(&user.name) && user.name != OWNER.1;
        self.users.iter().position(is_it).map_or(OWNER.0, |index| FIRST_USER_OID + index as i32)
    }

    fn relation_columns(&self) -> Vec<(&'static str, ArrayRef)> {
        let rows = self.listing.in_scope();
        let mut options = ListBuilder::new(StringBuilder::new());
        // A dump has the key among the columns: see `pg_constraint`.
        let is_dumping = self.settings.is_dumping();
        let is_listed = |option: &&String| !(is_dumping && option.starts_with(KEY_OPTION));
        options.extend(rows.iter().map(|row| Some(row.options.as_ref()?.iter().filter(is_listed).map(Some))));
        let has_key = |row: &Relation| row.indexes.iter().any(|index| index.is_primary);
        vec![
            ("oid", integers(rows, |row| row.oid)),
            ("schema_name", texts(rows, |row| row.schema.clone())),
            ("name", texts(rows, |row| row.name.clone())),
            ("is_table", booleans(rows, Relation::is_table)),
            ("has_row_security", booleans(rows, |row| row.row_security.is_enabled)),
            ("forces_row_security", booleans(rows, |row| row.row_security.is_forced)),
            ("kind", texts(rows, |row| row.kind.to_string())),
            ("owner", integers(rows, |row| self.oid_of(row.owner.as_deref()))),
            ("has_index", booleans(rows, |row| !row.indexes.is_empty())),
            ("checks", integers(rows, |row| (is_dumping && has_key(row)).into())),
            ("is_temporary", booleans(rows, |row| row.schema.starts_with(TEMPORARY))),
            ("comment", Arc::new(StringArray::from_iter(rows.iter().map(|row| row.comment.as_ref())))),
            ("definition", Arc::new(rows.iter().map(|row| row.definition.as_ref()).collect::<StringArray>())),
            ("column_count", integers(rows, |row| row.column_count as i32)),
            ("row_count", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.rows as i64)))),
            ("options", Arc::new(options.finish())),
        ]
    }

    fn grant_columns(&self) -> Vec<(&'static str, ArrayRef)> {
        let of_tables = self.listing.in_scope().iter().filter_map(|table| {
            let (held, owner) = (self.held.as_ref()?, table.owner.as_deref().unwrap_or(OWNER.1));
            let granted = held.granted(&held.table(&table.schema, &table.name)?, owner);
            Some(granted.map(|(grantee, privilege)| (table.oid, grantee, privilege)))
        });
        let rows = Vec::from_iter(of_tables.flatten());
        vec![
            ("relation", integers(&rows, |row| row.0)),
            ("grantee", texts(&rows, |row| if row.1 == EVERYONE { "PUBLIC" } else { row.1 })),
            ("privilege", texts(&rows, |row| row.2)),
        ]
    }

    fn policy_columns(&self) -> Vec<(&'static str, ArrayRef)> {
        let tables = self.listing.in_scope().iter();
        let rows =
            Vec::from_iter(tables.flat_map(|table| {
                table.row_security.policies.iter().map(|(name, it)| (table.oid, name, it))
            }));
        let (mut names, mut ids) =
            (ListBuilder::new(StringBuilder::new()), ListBuilder::new(Int32Builder::new()));
        let id = |role: &String| Some(if role == EVERYONE { 0 } else { self.oid_of(Some(role)) });
        names.extend(rows.iter().map(|row| Some(row.2.roles.iter().map(Some))));
        ids.extend(rows.iter().map(|row| Some(row.2.roles.iter().map(id))));
        let sql = |condition: &Option<Arc<PolicyCondition>>| condition.as_ref().map(|it| it.sql.clone());
        let command = |command| match command {
            None => ("ALL", "*"),
            Some(Command::Select) => ("SELECT", "r"),
            Some(Command::Insert) => ("INSERT", "a"),
            Some(Command::Update) => ("UPDATE", "w"),
            Some(Command::Delete) => ("DELETE", "d"),
        };
        vec![
            ("oid", Arc::new(Int32Array::from_iter_values((FIRST_USER_OID..).take(rows.len())))),
            ("relation", integers(&rows, |row| row.0)),
            ("name", texts(&rows, |row| row.1)),
            ("command", texts(&rows, |row| command(row.2.command).0)),
            ("command_letter", texts(&rows, |row| command(row.2.command).1)),
            ("is_permissive", booleans(&rows, |row| row.2.is_permissive)),
            ("role_names", Arc::new(names.finish())),
            ("role_ids", Arc::new(ids.finish())),
            ("using_sql", Arc::new(StringArray::from_iter(rows.iter().map(|row| sql(&row.2.using))))),
            ("check_sql", Arc::new(StringArray::from_iter(rows.iter().map(|row| sql(&row.2.check))))),
        ]
    }

    fn session_columns(&self) -> Vec<(&'static str, ArrayRef)> {
        let rows = &self.sessions;
        let times = |time: fn(&Activity) -> Option<i64>| {
            Arc::new(rows.iter().map(time).collect::<TimestampMicrosecondArray>().with_timezone(UTC))
        };
        let state = |row: &Activity| match row.state {
            SessionState::Idle => "idle",
            SessionState::Active => "active",
            SessionState::InTransaction => "idle in transaction",
            SessionState::InFailedTransaction => "idle in transaction (aborted)",
        };
        vec![
            ("pid", integers(rows, |row| row.pid)),
            ("user_name", texts(rows, |row| row.user.clone())),
            ("application", texts(rows, |row| row.application.clone())),
            ("client", texts(rows, |row| row.client.clone())),
            ("connected", times(|row| Some(row.connected_unix_us))),
            ("state", texts(rows, state)),
            ("statement", texts(rows, |row| row.statement.clone())),
            ("began", times(|row| row.statement_unix_us)),
        ]
    }

    fn attribute_columns(&self) -> Vec<(&'static str, ArrayRef)> {
        self.listing.ask(Key::Columns);
        let columns = self.listing.in_scope().iter().flat_map(|relation| {
            (1..).zip(relation.columns.fields()).map(|(number, field)| (relation.oid, number, field))
        });
        let rows: Vec<_> = columns.collect();
        let fields: Vec<_> = rows.iter().map(|(_, _, field)| field).collect();
        let noted = |field: &Field, key: &str| field.metadata().get(key)?.parse().ok();
        vec![
            ("relation", integers(&rows, |(relation, _, _)| *relation)),
            ("number", integers(&rows, |(_, number, _)| *number)),
            ("name", texts(&fields, |field| field.name().clone())),
            (
                "type_oid",
                integers(&fields, |field| {
                    noted(field, TYPE_OID).unwrap_or(pg_type(field.data_type()).oid() as i32)
                }),
            ),
            ("type_size", integers(&fields, |field| type_size(&pg_type(field.data_type())).into())),
            (
                "modifier",
                integers(&fields, |field| noted(field, MODIFIER).unwrap_or(type_modifier(field.data_type()))),
            ),
            (
                "default_sql",
                Arc::new(StringArray::from_iter(fields.iter().map(|field| field.metadata().get(DEFAULT)))),
            ),
            (
                "comment",
                Arc::new(StringArray::from_iter(fields.iter().map(|field| field.metadata().get(COMMENT)))),
            ),
            ("not_null", booleans(&fields, |field| !field.is_nullable())),
        ]
    }
}

fn integers<R>(rows: &[R], value: impl Fn(&R) -> i32) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(rows.iter().map(value)))
}

fn booleans<R>(rows: &[R], value: impl Fn(&R) -> bool) -> ArrayRef {
    Arc::new(BooleanArray::from(rows.iter().map(value).collect::<Vec<_>>()))
}

fn texts<R, T: AsRef<str>>(rows: &[R], value: impl Fn(&R) -> T) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(rows.iter().map(value)))
}

#[cfg(test)]
mod tests {
    use super::super::relations::relations;
    use super::*;

    #[test]
    fn a_dump_renames_an_index_that_has_the_name_of_a_table_or_of_another_index() {
        let mut all = relations(&Snapshot::default(), None, false);
        let index =
            |oid, name: &str| Index { oid, name: name.into(), is_primary: false, columns: Vec::new() };
        all[1].name = "twin".into();
        all[0].indexes = vec![index(1, "twin"), index(2, "shared"), index(3, "own")];
        all[1].indexes = vec![index(4, "shared"), index(5, "twin_1")];
        let names =
            all.iter().flat_map(|table| table.indexes.iter().map(|it| restored_name(&all, table, it)));
        assert_eq!(Vec::from_iter(names), ["twin_11", "shared_2", "own", "shared_4", "twin_1"]);
    }
}
