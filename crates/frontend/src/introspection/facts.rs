//! What the catalog tables and functions are made from. Object ids are the same on every coordinator.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{
    ArrayRef, BooleanArray, Int32Array, Int64Array, ListBuilder, RecordBatch, StringArray, StringBuilder,
};
use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_catalog::Snapshot;
use berth_coordinator::system_schema;
use berth_sql::values::{pg_type, type_modifier, type_size};
use berth_types::{Column, Layout, Table};
use datafusion_pg_catalog::pg_catalog::PgCatalogStaticTables;
use serde::{Deserialize, Serialize};

use crate::settings::Settings;
use crate::users::{Login, Role};

pub const DATABASE: &str = "berth";

pub static POSTGRES: LazyLock<Arc<PgCatalogStaticTables>> =
    LazyLock::new(|| Arc::new(PgCatalogStaticTables::try_new().expect("they are compiled in")));

const SYSTEM_TABLES: &[&str] =
    &["instances", "queries", "replicas", "storage", "workers", "views", "dropped_tables"];
pub const SCHEMAS: [(i32, &str); 4] =
    [(11, "pg_catalog"), (2200, "public"), (13_000, "information_schema"), (15_000, "system")];
/// PostgreSQL keeps the ids below this for itself.
pub const FIRST_USER_OID: i32 = 16_384;
/// PostgreSQL's first superuser. It stands for the admins together, who own every table.
pub const OWNER: (i32, &str) = (10, "admin");

const DEFAULT: &str = "default";

pub struct Facts {
    pub relations: Vec<Relation>,
    pub users: Vec<Login>,
    pub login: Login,
    pub settings: Settings,
    /// Those that the query names.
    pub system_tables: HashMap<String, (SchemaRef, Vec<RecordBatch>)>,
}

#[derive(Serialize, Deserialize)]
pub struct Relation {
    pub oid: i32,
    pub schema: String,
    pub name: String,
    #[serde(with = "berth_types::encoded_schema")]
    pub columns: SchemaRef,
    pub rows: u64,
    pub bytes: u64,
    /// As in CREATE TABLE's WITH. None for a system table or a materialized view.
    pub options: Option<Vec<String>>,
    /// A materialized view's query.
    pub definition: Option<String>,
}

impl Relation {
    /// Clients are told that a system table is a view.
    pub fn is_table(&self) -> bool {
        self.options.is_some()
    }
}

pub fn relations(snapshot: &Snapshot) -> Vec<Relation> {
    let users = snapshot.tables.values().map(|state| Relation {
        oid: FIRST_USER_OID.wrapping_add(state.table.id.0 as i32),
        schema: "public".to_owned(),
        name: state.table.name.clone(),
        columns: visible_schema(&state.table),
        rows: state.rows,
        bytes: state.bytes,
        options: state.table.view.is_none().then(|| options(&state.table, snapshot)),
        definition: state.table.view.as_ref().map(|view| view.sql.clone()),
    });
    let system = (15_001..).zip(SYSTEM_TABLES.iter().copied()).filter_map(|(oid, name)| {
        let columns = system_schema(name)?;
        Some(Relation {
            oid,
            schema: "system".to_owned(),
            name: name.to_owned(),
            columns,
            rows: 0,
            bytes: 0,
            options: None,
            definition: None,
        })
    });
    users.chain(system).collect()
}

/// Each field has its column's default, if there is one, as metadata.
fn visible_schema(table: &Table) -> SchemaRef {
    let field = |(_, column): (usize, &Column)| {
        let default = column.default.iter().map(|default| (DEFAULT.to_owned(), default.clone()));
        Field::new(&column.name, column.kind.arrow(), column.nullable).with_metadata(default.collect())
    };
    Arc::new(Schema::new(Vec::from_iter(table.visible_columns().map(field))))
}

fn options(table: &Table, snapshot: &Snapshot) -> Vec<String> {
    let names =
        |columns: &[usize]| columns.iter().map(|at| &*table.columns[*at].name).collect::<Vec<_>>().join(",");
    let mut options = match &table.layout {
        Layout::Replicated => vec!["replicated=true".to_owned()],
        Layout::Bucketed { key, buckets } => {
            let group = &snapshot.groups[&table.group];
            let replicas = group.map.replicas();
            let layout = [
                format!("bucket_by={}", names(key)),
                format!("buckets={buckets}"),
                format!("replicas={replicas}"),
            ];
            layout.into_iter().chain(group.name.iter().map(|name| format!("colocate_with={name}"))).collect()
        }
    };
    options.extend((!table.sort_by.is_empty()).then(|| format!("sort_by={}", names(&table.sort_by))));
    if let Some(partitioning) = table.partitioning {
        options.push(format!("partition_by={}", names(&[partitioning.column])));
        options.push(format!("partition_interval={}", partitioning.interval));
        options.extend(partitioning.retention.map(|retention| format!("retention={retention}")));
    }
    options.extend(table.version_by.map(|column| format!("version_by={}", names(&[column]))));
    options
}

impl Facts {
    /// The tables of the schema `facts`, which `catalog.sql` reads.
    pub fn table(&self, name: &str) -> Option<RecordBatch> {
        let columns = match name {
            "schemas" => {
                vec![("oid", integers(&SCHEMAS, |row| row.0)), ("name", texts(&SCHEMAS, |row| row.1))]
            }
            "relations" => self.relation_columns(),
            "attributes" => self.attribute_columns(),
            "users" => {
                let users: Vec<_> = (FIRST_USER_OID..).zip(&self.users).collect();
                vec![
                    ("oid", integers(&users, |(oid, _)| *oid)),
                    ("name", texts(&users, |(_, user)| user.name.clone())),
                    ("is_admin", booleans(&users, |(_, user)| user.role == Role::Admin)),
                ]
            }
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

    fn relation_columns(&self) -> Vec<(&'static str, ArrayRef)> {
        let rows = &self.relations;
        let mut options = ListBuilder::new(StringBuilder::new());
        options.extend(rows.iter().map(|row| Some(row.options.as_ref()?.iter().map(Some))));
        vec![
            ("oid", integers(rows, |row| row.oid)),
            ("schema_name", texts(rows, |row| row.schema.clone())),
            ("name", texts(rows, |row| row.name.clone())),
            ("is_table", booleans(rows, Relation::is_table)),
            ("definition", Arc::new(rows.iter().map(|row| row.definition.as_ref()).collect::<StringArray>())),
            ("column_count", integers(rows, |row| row.columns.fields().len() as i32)),
            ("row_count", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.rows as i64)))),
            ("options", Arc::new(options.finish())),
        ]
    }

    fn attribute_columns(&self) -> Vec<(&'static str, ArrayRef)> {
        let columns = self.relations.iter().flat_map(|relation| {
            (1..).zip(relation.columns.fields()).map(|(number, field)| (relation.oid, number, field))
        });
        let rows: Vec<_> = columns.collect();
        let fields: Vec<_> = rows.iter().map(|(_, _, field)| field).collect();
        vec![
            ("relation", integers(&rows, |(relation, _, _)| *relation)),
            ("number", integers(&rows, |(_, number, _)| *number)),
            ("name", texts(&fields, |field| field.name().clone())),
            ("type_oid", integers(&fields, |field| pg_type(field.data_type()).oid() as i32)),
            ("type_size", integers(&fields, |field| type_size(&pg_type(field.data_type())).into())),
            ("modifier", integers(&fields, |field| type_modifier(field.data_type()))),
            (
                "default_sql",
                Arc::new(StringArray::from_iter(fields.iter().map(|field| field.metadata().get(DEFAULT)))),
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
