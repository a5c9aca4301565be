//! The tables that such a query reads, each made only if the query names it.
//!
//! `columns.txt` has the tables of PostgreSQL's catalog with their columns' types. Those that describe Berth are views in
//! `catalog.sql`, and are NULL in the columns that a view leaves out. The rest are empty, because Berth has no triggers,
//! sequences and so on.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{Field, Schema};
use berth_binder::parse::skim;
use berth_binder::tree::{Relation, Source};
use berth_binder::types::Type;
use berth_planner::local;
use berth_types::{Error, Name, Result};
use datafusion::common::TableReference;

use super::facts::Facts;
use super::postgres::{self, TABLE_ID};

pub type Columns = Vec<(String, Type)>;

/// Each batch has the forms of the columns' types.
pub struct Table {
    pub columns: Columns,
    pub rows: Vec<RecordBatch>,
    /// Whether its rows depend on the [scope](super::scope).
    pub is_partial: bool,
}

/// The tables of the schema `facts` whose rows do not come with users' tables.
const OF_NO_TABLE: [&str; 7] = ["schemas", "users", "sessions", "settings", "types", "functions", "keywords"];

/// That by which a plan knows the table that `relation` reads.
pub fn number_of(relation: &Relation) -> Option<usize> {
    let Source::Given(source) = &relation.source else { return None };
    source.0.downcast_ref().map(|table: &local::Table| table.number)
}

/// By schema and name.
static VIEWS: LazyLock<HashMap<(&str, &str), &str>> = LazyLock::new(|| {
    let view = |statement: &'static str| {
        let (name, query) = statement.strip_prefix("CREATE VIEW ")?.split_once(" AS")?;
        Some((name.split_once('.')?, query))
    };
    skim::statements(include_str!("catalog.sql"))
        .map(|statement| view(statement).expect("it is a view"))
        .collect()
});

/// In any schema.
pub fn is_view(name: &str) -> bool {
    VIEWS.keys().any(|(_, view)| *view == name)
}

/// `run` gives the rows of a view's query.
pub fn table(name: &Name, facts: &Facts, run: impl FnOnce(&str) -> Result<Table>) -> Result<Table> {
    let (schema, own) = (name.schema.as_deref().unwrap_or("pg_catalog"), &*name.table);
    let view = VIEWS.get(&(schema, own)).map(|query| run(query)).transpose()?;
    match (schema, view) {
        ("pg_catalog", view) if let Some((id, columns)) = postgres::catalog_table(own) => {
            let (rows, is_partial) = view.map(|view| (view.rows, view.is_partial)).unwrap_or_default();
            let with_id = |rows: RecordBatch| {
                let ids = Arc::new(arrow::array::Int64Array::from_value(id.into(), rows.num_rows())) as _;
                let names = rows.schema_ref().fields().iter().map(|field| field.name().as_str());
                RecordBatch::try_from_iter(names.zip(rows.columns().iter().cloned()).chain([(TABLE_ID, ids)]))
            };
            let rows =
                rows.into_iter().map(with_id).collect::<Result<Vec<_>, _>>().map_err(Error::internal)?;
            Ok(Table { is_partial, ..Table::conformed(columns, &rows)? })
        }
        (_, Some(view)) => Ok(view),
        ("system", _) if let Some((schema, rows)) = facts.system_tables.get(own) => Table::of(schema, rows),
        ("facts", _) if let Some(rows) = facts.table(own).or_else(|| postgres::rows(own)) => {
            Ok(Table { is_partial: !OF_NO_TABLE.contains(&own), ..Table::of(&rows.schema(), &[rows])? })
        }
        _ => Err(berth_sql::reference::missing_table(&match &name.schema {
            Some(schema) => TableReference::partial(&**schema, own),
            None => TableReference::bare(own),
        })),
    }
}

pub fn schema_of(columns: &Columns) -> Arc<Schema> {
    Arc::new(Schema::new(Vec::from_iter(
        columns.iter().map(|(name, of)| Field::new(name, of.form(), name != TABLE_ID)),
    )))
}

impl Table {
    fn of(schema: &Schema, rows: &[RecordBatch]) -> Result<Table> {
        let columns =
            schema.fields().iter().map(|field| (field.name().clone(), Type::of_form(field.data_type())));
        Table::conformed(columns.collect(), rows)
    }

    /// Takes each column from `rows` by its name.
    fn conformed(columns: Columns, rows: &[RecordBatch]) -> Result<Table> {
        let schema = schema_of(&columns);
        let conform = |rows: &RecordBatch| {
            let values = schema.fields().iter().map(|field| match rows.column_by_name(field.name()) {
                Some(values) => cast(values, field.data_type()),
                None => Ok(new_null_array(field.data_type(), rows.num_rows())),
            });
            RecordBatch::try_new(schema.clone(), values.collect::<Result<_, _>>()?)
        };
        Ok(Table {
            rows: rows.iter().map(conform).collect::<Result<_, _>>().map_err(Error::internal)?,
            columns,
            is_partial: false,
        })
    }
}
