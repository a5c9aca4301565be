//! A plain view in FROM becomes its query. The names in that mean what they did when the view was created.

use std::mem::take;

use berth_types::{Code, Error, PlainView, Result, Table};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast;

use super::{Binder, OpenView};
use crate::tree::Query;

/// Also what ends a circle of views, which two CREATE OR REPLACE at once can make.
const DEPTH_MAX: usize = 64;
/// As for the relations of a statement's own text.
const OPENED_MAX: usize = 1000;

impl Binder<'_> {
    pub(super) fn view_query(&mut self, table: &Table, view: &PlainView) -> Result<Query> {
        self.views_opened += 1;
        if self.open_views.len() == DEPTH_MAX || self.views_opened > OPENED_MAX {
            let message =
                format!("view \"{}\" is read through too many others, or through itself", table.name);
            return Err(Code::TooComplex.error(message));
        }
        berth_sql::parse::with_statement(&view.sql, |statement| {
            let not_a_query = || Err(Error::internal("a view is not a query"));
            let Statement::Statement(statement) = statement else { return not_a_query() };
            let ast::Statement::Query(query) = *statement else { return not_a_query() };
            self.open_views.push(OpenView { sources: view.sources.clone() });
            let outer = (take(&mut self.scopes), take(&mut self.with_queries));
            let query = self.query(&query);
            (self.scopes, self.with_queries) = outer;
            self.open_views.pop();
            query
        })
    }
}
