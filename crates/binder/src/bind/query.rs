//! Queries.

use berth_types::Result;
use datafusion::sql::sqlparser::ast;

use super::{Binder, unsupported};
use crate::tree::Query;

impl Binder<'_> {
    pub(super) fn query(&mut self, _query: &ast::Query) -> Result<Query> {
        Err(unsupported("a query"))
    }

    pub(super) fn subquery(&mut self, query: &ast::Query) -> Result<Query> {
        self.query(query)
    }
}
