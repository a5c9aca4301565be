//! Calls that look at more than one row: aggregates, windows and GROUPING.

use berth_types::Result;
use datafusion::sql::sqlparser::ast;

use super::Binder;
use crate::tree::Expr;

impl Binder<'_> {
    /// `None` for any other call, which then has none of the clauses of these.
    pub(super) fn call_over_rows(&mut self, _call: &ast::Function) -> Result<Option<Expr>> {
        Ok(None)
    }
}
