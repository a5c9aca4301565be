//! Tables and views, as clients are told of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_catalog::Snapshot;
pub use berth_coordinator::FIRST_USER_OID;
use berth_coordinator::system_schema;
use berth_sql::functions::text::quoting::identifier;
use berth_sql::values::declared_type;
use berth_types::{Column, Layout, RelationKind, RowSecurity, StoredSql, Table};
use serde::{Deserialize, Serialize};

use super::indexes::Index;
use super::shown;

pub const TYPE_OID: &str = "type_oid";
pub const MODIFIER: &str = "modifier";
pub const KEY_OPTION: &str = "primary_key=";
pub const DEFAULT: &str = "default";
pub const COMMENT: &str = "comment";

const SYSTEM_TABLES: &[&str] = &[
    "instances",
    "queries",
    "replicas",
    "storage",
    "workers",
    "views",
    "summaries",
    "dropped_tables",
    "snapshots",
    "dashboards",
    "advice",
    "grants",
    "roles",
    "keepers",
    "losses",
    "resource_groups",
    "role_settings",
    "query_history",
];

#[derive(Serialize, Deserialize)]
pub struct Relation {
    pub oid: i32,
    pub schema: String,
    pub name: String,
    /// Empty unless they were asked for.
    #[serde(with = "berth_types::encoded_schema")]
    pub columns: SchemaRef,
    pub column_count: usize,
    pub rows: u64,
    pub bytes: u64,
    /// As in CREATE TABLE's WITH. None for a system table or a view.
    pub options: Option<Vec<String>>,
    /// A view's query.
    pub definition: Option<String>,
    /// Whether that has been printed with the names that things have now, so that a dump may have it.
    pub is_reprinted: bool,
    /// As `relkind`.
    pub kind: char,
    pub owner: Option<String>,
    pub comment: Option<String>,
    pub indexes: Vec<Index>,
    /// The tables and views that it reads.
    pub sources: Vec<i32>,
    /// It has its policies only if the query asks about those.
    pub row_security: RowSecurity,
}

impl Relation {
    /// Clients are told that a system table is a view.
    pub fn is_table(&self) -> bool {
        self.options.is_some()
    }
}

pub fn oid(table: &Table) -> i32 {
    FIRST_USER_OID.wrapping_add(table.id.0 as i32)
}

pub fn relations(snapshot: &Snapshot, temporary: Option<&str>, with_columns: bool) -> Vec<Relation> {
    let no_columns = Arc::new(Schema::empty());
    let listed = snapshot
        .users_tables()
        .filter(|state| !state.table.is_temporary() || state.table.schema.as_deref() == temporary);
    let users =
        listed.map(|state| {
            let table = &*state.table;
            let sources: BTreeSet<_> =
                table.sources().filter_map(|key| Some(oid(&snapshot.tables.get(key)?.table))).collect();
            Relation {
                oid: oid(table),
                schema: shown(table.schema_name()),
                name: shown(table.local_name()),
                columns: if with_columns { visible_schema(table) } else { no_columns.clone() },
                column_count: table.visible_columns().count(),
                rows: state.rows,
                bytes: state.bytes,
                options: (table.kind() == RelationKind::Table).then(|| options(table, snapshot)),
                definition: table.view_sql().map(|sql| StoredSql::of(sql).1.to_owned()),
                is_reprinted: false,
                kind: match table.kind() {
                    RelationKind::Table => 'r',
                    RelationKind::View => 'v',
                    RelationKind::MaterializedView => 'm',
                },
                owner: snapshot.access.table(table.id).owner.clone(),
                comment: table.comment.as_deref().map(shown),
                indexes: Index::all_of(table),
                sources: sources.into_iter().collect(),
                row_security: snapshot.access.table(table.id).row_security.as_deref().map_or_else(
                    RowSecurity::default,
                    |it| RowSecurity { policies: Default::default(), ..*it },
                ),
            }
        });
    let system = (15_001..).zip(SYSTEM_TABLES.iter().copied()).filter_map(|(oid, name)| {
        let columns = system_schema(name)?;
        Some(Relation {
            oid,
            schema: "system".to_owned(),
            name: name.to_owned(),
            column_count: columns.fields().len(),
            columns: if with_columns { columns } else { no_columns.clone() },
            rows: 0,
            bytes: 0,
            options: None,
            definition: None,
            is_reprinted: false,
            kind: 'v',
            owner: None,
            comment: None,
            indexes: Vec::new(),
            sources: Vec::new(),
            row_security: RowSecurity::default(),
        })
    });
    users.chain(system).collect()
}

/// Each field has its column's default, comment and declared type as metadata.
fn visible_schema(table: &Table) -> SchemaRef {
    let field = |(position, column): (usize, &Column)| {
        let default = column.default.iter().map(|it| (DEFAULT.to_owned(), shown(StoredSql::of(it).1)));
        let comment = table.column_comments.get(&position).map(|it| (COMMENT.to_owned(), shown(it)));
        let (pg, modifier) = declared_type(column);
        let declared =
            [(TYPE_OID.to_owned(), pg.oid().to_string()), (MODIFIER.to_owned(), modifier.to_string())];
        Field::new(shown(&column.name), column.data_type(), column.nullable)
            .with_metadata(default.chain(comment).chain(declared).collect())
    };
    Arc::new(Schema::new(Vec::from_iter(table.visible_columns().map(field))))
}

fn options(table: &Table, snapshot: &Snapshot) -> Vec<String> {
    let names = |columns: &[usize]| {
        let names = Vec::from_iter(columns.iter().map(|at| &*table.columns[*at].name));
        match names.iter().any(|name| name.contains(',') || name.trim() != *name) {
            true => Vec::from_iter(names.into_iter().map(identifier)).join(","),
            false => names.join(","),
        }
    };
    let mut options = match &table.layout {
        Layout::Replicated => vec!["replicated=true".to_owned()],
        Layout::Bucketed { key, buckets } => {
            let mut layout = vec![format!("bucket_by={}", names(key)), format!("buckets={buckets}")];
            // A snapshot still lists a table whose rows and group are gone.
            if let Some(group) = snapshot.groups.get(&table.group) {
                layout.push(format!("replicas={}", group.replicas_wanted));
                layout.extend(group.name.iter().map(|name| format!("colocate_with={name}")));
            }
            layout
        }
    };
    options.extend((!table.sort_by.is_empty()).then(|| format!("sort_by={}", names(&table.sort_by))));
    if let Some(partitioning) = table.partitioning {
        options.push(format!("partition_by={}", names(&[partitioning.column])));
        options.push(format!("partition_interval={}", partitioning.interval));
        options.extend(partitioning.retention.map(|retention| format!("retention={retention}")));
    }
    options.extend(
        (!table.primary_key.is_empty()).then(|| format!("{KEY_OPTION}{}", names(&table.primary_key))),
    );
    options.extend(table.version_by.map(|column| format!("version_by={}", names(&[column]))));
    options.iter().map(|option| shown(option)).collect()
}
