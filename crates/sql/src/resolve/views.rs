//! A plain view in FROM becomes its query. The names in that mean what they did when the view was created.

use std::sync::Arc;

use berth_types::{Code, ColumnType, Error, Name, PlainView, Result, Table};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, ObjectName, Query};

use super::scope::{OpenView, Output, Resolver, exact};
use crate::Tables;
use crate::ast::folded;
use crate::source::BY_KEY;

/// Also what ends a circle of views, which two CREATE OR REPLACE at once can make.
const DEPTH_MAX: usize = 64;
/// As for the relations of a statement's own text.
const EXPANSIONS_MAX: usize = 1000;

impl Resolver<'_> {
    /// Inside a view, makes `name` the key of what it meant. Returns the columns that the view has seen of that.
    pub fn as_bound(&self, name: &mut ObjectName) -> Result<Option<Vec<(usize, String)>>> {
        let Some(open) = self.open_views.last() else { return Ok(None) };
        let written = Name::of_parts(name.0.iter().filter_map(|part| part.as_ident()).map(folded).collect())?;
        let source = open.view.sources.iter().find(|source| source.binding.written == written);
        let source = source.ok_or_else(|| Error::internal(format!("a view has not bound {written}")))?;
        *name = vec![exact(BY_KEY), exact(&source.binding.key)].into();
        Ok(Some(source.columns.iter().map(|seen| (seen.position, seen.name.clone())).collect()))
    }

    /// The view's query, resolved, and its outputs by position.
    pub fn expanded(&mut self, table: &Table, view: &PlainView) -> Result<(Box<Query>, Vec<Output>)> {
        self.expansions += 1;
        if self.open_views.len() == DEPTH_MAX || self.expansions > EXPANSIONS_MAX {
            let message =
                format!("view \"{}\" is read through too many others, or through itself", table.name);
            return Err(Code::TooComplex.error(message));
        }
        crate::parse::with_statement(&view.sql, |statement| {
            let Statement::Statement(statement) = statement else { return Err(not_a_query()) };
            let ast::Statement::Query(mut query) = *statement else { return Err(not_a_query()) };
            self.open_views
                .push(OpenView { view: Arc::new(view.clone()), first_with_query: self.with_queries.len() });
            let outer_scopes = std::mem::take(&mut self.scopes);
            let outputs = self.query(&mut query);
            self.scopes = outer_scopes;
            self.open_views.pop();
            Ok((query, outputs?))
        })
    }
}

/// Earlier builds took some functions of a date for local times, and their views keep that type.
pub fn may_gain_zones(sql: &str) -> bool {
    let sql = sql.to_ascii_lowercase();
    ["date_trunc", "date_bin", "generate_series"].iter().any(|name| sql.contains(name))
}

/// Gives the indexes, among `columns`, of those that must be cast to [local times](may_gain_zones).
pub(super) fn may_have_gained_zones(
    table: &Table,
    view: &PlainView,
    columns: &[(usize, String)],
) -> Vec<usize> {
    let calls_one = may_gain_zones(&view.sql);
    let is_local = |index: &usize| table.columns[columns[*index].0].kind == ColumnType::Timestamp;
    (0..columns.len()).filter(|_| calls_one).filter(is_local).collect()
}

/// The tables, in which the plain view `key` has the query `sql`, and gives its outputs without that cast.
pub fn with_uncast_view(tables: &Tables, key: &str, sql: &str) -> Tables {
    let mut tables = tables.clone();
    if let Some(state) = tables.get_mut(key) {
        let table = Arc::make_mut(&mut Arc::make_mut(state).table);
        table.plain_view.iter_mut().for_each(|view| view.sql = sql.to_owned());
        let local_times = table.columns.iter_mut().filter(|column| column.kind == ColumnType::Timestamp);
        local_times.for_each(|column| column.kind = ColumnType::TimestampTz);
    }
    tables
}

fn not_a_query() -> Error {
    Error::internal("a view is not a query")
}
