//! From the bound tree back to SQL, which binds to the same tree in any session.
//!
//! Every table has its schema, every column its relation, and every constant its type. Every cast is written, and there
//! is no `*`, `USING` or `NATURAL`:
//!
//! ```text
//! written:  SELECT *, n / 2.0 FROM t WHERE day > '2024-01-01'
//! printed:  SELECT t.n, t.day, t.n::numeric / 2.0 AS "?column?" FROM public.t WHERE t.day > '2024-01-01'::date
//! ```

mod constants;
mod expr;
mod query;

use std::collections::{HashMap, HashSet};

use berth_sql::functions::text::quoting::{identifier, quoted_identifier};
use berth_types::{Name, PUBLIC, Result, TEMPORARY, Table};
use datafusion::sql::sqlparser::keywords::ALL_KEYWORDS;

use crate::tree::{ColumnId, Expr, Kind, Query, Relation, WithId};

pub use constants::quoted;

pub fn query(query: &Query) -> Result<String> {
    let names = Vec::from_iter(query.columns.iter().map(|column| column.name.clone()));
    printer_for(query).query(query, &names)
}

/// The `condition` of a `query` that reads just `relation`, and what it calls that.
pub fn condition(query: &Query, relation: &Relation, condition: &Expr) -> Result<(String, String)> {
    let mut printer = printer_for(query);
    printer.relation(relation)?;
    let alias = printer.relations.keys().next().expect("it has just been printed").clone();
    Ok((printer.expr(condition)?, alias))
}

fn printer_for(query: &Query) -> Printer {
    let mut printer = Printer::default();
    query.each_expr(&mut |part| {
        if let Kind::Row(fields) = &part.kind
            && let Some(ids) = whole_row(fields)
        {
            printer.whole_rows.insert(ids, fields.iter().map(|(name, _)| name.clone()).collect());
        }
    });
    // A whole row is written as its relation's name, which no column may then have.
    if !printer.whole_rows.is_empty() {
        query.each_query(&mut |inner| {
            let lists = inner.relations().into_iter().map(|relation| &relation.columns);
            printer.taken.extend(lists.chain([&inner.columns]).flat_map(|it| query::different_names(it)));
        });
    }
    printer
}

/// One that reads no column.
pub fn expression(expr: &Expr) -> Result<String> {
    Printer::default().expr(expr)
}

/// What printed SQL calls a table.
pub fn name_of(table: &Table) -> Name {
    let schema = if table.is_temporary() { TEMPORARY } else { table.schema_name() };
    Name { schema: Some(schema.to_owned()), table: table.local_name().to_owned() }
}

#[derive(Default)]
struct Printer {
    /// The name of each column's relation, and its own.
    columns: HashMap<ColumnId, (String, String)>,
    /// The columns that each relation shows, by its name.
    relations: HashMap<String, Vec<ColumnId>>,
    /// With the names of its columns.
    with_queries: HashMap<WithId, (String, Vec<String>)>,
    /// Those of relations and WITH queries. No two have one, so none hides another.
    taken: HashSet<String>,
    /// The names of the fields of each whole row, by its columns.
    whole_rows: HashMap<Vec<ColumnId>, Vec<String>>,
    /// How many queries are open.
    depth: usize,
}

impl Printer {
    fn list<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        print: impl Fn(&mut Self, T) -> Result<String>,
    ) -> Result<String> {
        Ok(items.into_iter().map(|item| print(self, item)).collect::<Result<Vec<_>>>()?.join(", "))
    }

    /// What parts two clauses.
    fn new_line(&self) -> String {
        format!("\n{}", "    ".repeat(self.depth.clamp(1, 8) - 1))
    }
}

/// The columns of a row, unless it is written out or has other fields.
fn whole_row(fields: &[(String, Expr)]) -> Option<Vec<ColumnId>> {
    let as_column = |(name, value): &(String, Expr)| match value.kind {
        Kind::Column(id) if !name.is_empty() => Some(id),
        _ => None,
    };
    fields.iter().map(as_column).collect()
}

/// Takes `wanted`, or else that name with a number after it.
fn free_name(wanted: &str, taken: &mut HashSet<String>) -> String {
    let numbered = (taken.len().saturating_sub(8).max(1)..).map(|number| format!("{wanted}_{number}"));
    let mut names = [wanted.to_owned()].into_iter().chain(numbered);
    names.find(|name| taken.insert(name.clone())).expect("there is no last number")
}

/// A name that begins an expression or a relation, where the parser has more keywords than PostgreSQL.
fn leading(name: &str) -> String {
    match name != PUBLIC && ALL_KEYWORDS.binary_search(&&*name.to_ascii_uppercase()).is_ok() {
        true => quoted_identifier(name),
        false => identifier(name),
    }
}
