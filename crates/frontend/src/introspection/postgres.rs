//! What is the same in every PostgreSQL: the tables of its catalog, and its types, functions and keywords.
//!
//! `scripts/list-postgres-catalog.sql` makes `columns.txt`. The rows come from datafusion-pg-catalog.

use std::collections::HashMap;
use std::sync::LazyLock;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::Int32Type;
use berth_binder::types::Type;
use datafusion_pg_catalog::pg_catalog::PgCatalogStaticTables;

/// The last column of each table, which has that table's id: by it pg_dump tells objects apart.
pub const TABLE_ID: &str = "tableoid";

type Names = HashMap<i32, &'static str>;

static ROWS: LazyLock<PgCatalogStaticTables> =
    LazyLock::new(|| PgCatalogStaticTables::try_new().expect("they are compiled in"));

/// Each one's id and columns, by its name.
static TABLES: LazyLock<HashMap<&str, (u32, &str)>> = LazyLock::new(|| {
    let table = |line: &'static str| {
        let (name, rest) = line.split_once(' ')?;
        let (id, columns) = rest.split_once(' ')?;
        Some((name, (id.parse().ok()?, columns)))
    };
    include_str!("columns.txt").lines().map(|line| table(line).expect("it is a table")).collect()
});

/// Each one's name by its id, and the id of one with each name.
static FUNCTIONS: LazyLock<(Names, HashMap<&str, i32>)> = LazyLock::new(|| {
    let all = || {
        ROWS.pg_proc.data().iter().flat_map(|rows| {
            let names = rows["proname"].as_string::<i32>().iter().flatten();
            rows["oid"].as_primitive::<Int32Type>().values().iter().copied().zip(names)
        })
    };
    (all().collect(), all().map(|(id, name)| (name, id)).collect())
});

pub fn table_id(name: &str) -> Option<u32> {
    TABLES.get(name).map(|(id, _)| *id)
}

pub fn table_name(id: u32) -> Option<&'static str> {
    TABLES.iter().find(|(_, (own, _))| *own == id).map(|(name, _)| *name)
}

/// Its id, and its columns.
pub fn catalog_table(name: &str) -> Option<(u32, Vec<(String, Type)>)> {
    let (id, columns) = TABLES.get(name)?;
    let columns = columns.split(' ').filter_map(|column| column.split_once(':')).chain([(TABLE_ID, "oid")]);
    // One that Berth lacks, such as `aclitem`, is shown as text.
    let of = |name: &str| match Type::named(name) {
        Some(of) => of,
        None if name == "xid" => Type::OID,
        None if name.starts_with('_') => Type::TEXT.array(),
        None => Type::TEXT,
    };
    Some((*id, columns.map(|(name, kind)| (name.to_owned(), of(kind))).collect()))
}

/// Of `types`, `functions` or `keywords`.
pub fn rows(name: &str) -> Option<RecordBatch> {
    let rows = match name {
        "types" => ROWS.pg_type.data(),
        "functions" => ROWS.pg_proc.data(),
        "keywords" => ROWS.pg_get_keywords.data(),
        _ => return None,
    };
    concat_batches(rows.first()?.schema_ref(), rows).ok()
}

pub fn type_ids() -> impl Iterator<Item = u32> {
    let ids = ROWS.pg_type.data().iter().flat_map(|rows| rows["oid"].as_primitive::<Int32Type>().values());
    ids.map(|id| *id as u32)
}

pub fn function_id(name: &str) -> Option<i32> {
    FUNCTIONS.1.get(name).copied()
}

pub fn function_name(id: i32) -> Option<&'static str> {
    FUNCTIONS.0.get(&id).copied()
}
