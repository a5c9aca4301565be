//! Resolves every name in a statement by PostgreSQL's rules, and writes it so that it can be read in one way only.
//!
//! DataFusion's binder has no scopes. It knows a column by the names of its table and itself, so an outer `t.w` is
//! captured by an inner `t`; it prefers an output's alias to an input; and it has no merged column for `USING`.
//! It is therefore given a statement in which
//!
//! - no relation is named like one of a query around it, and no WITH query like a table or another in scope;
//! - each column is written `relation.field`, and there is no `*`, `USING`, `NATURAL` or list of column aliases;
//! - the outputs of a SELECT have different names, and none has the name of another value of its input.
//!
//! Where a name is taken, a suffix that no client sees makes it new:
//!
//! ```text
//! written:   SELECT -w AS w FROM t WHERE EXISTS (SELECT * FROM u t WHERE v < w) ORDER BY w + 0
//! resolved:  SELECT -t.w AS "w·0" FROM t
//!            WHERE EXISTS (SELECT "t·1".v FROM u AS "t·1" WHERE "t·1".v < "·".t.w) ORDER BY t.w + 0
//! ```
//!
//! Upstream bug: the column of `FULL JOIN ... USING` is the left side's, even where that is NULL.
//!
//! Upstream difference: an expression in ORDER BY sees an output's alias before an input's column.
//!
//! Upstream gap: two outputs cannot have one name.

mod calls;
mod change;
mod expression;
mod floats;
mod from;
mod keys;
mod query;
mod scope;
mod select;
mod session;
mod standalone;
mod views;

use berth_types::Result;
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::sql::sqlparser::ast::{Query, SetExpr, Statement};

use crate::change::Change;
pub use views::{may_gain_zones, with_uncast_view};

pub use calls::is_volatile;
pub use expression::is_value_word;
pub use floats::keep_floats;
pub use scope::column_name;
pub use select::drop_brackets_of_position;
pub use session::{SESSION_FUNCTIONS, SessionValues};
pub use standalone::check_standalone;

/// For a query on the system's tables, where the functions of the session stay calls.
pub fn resolve_system_names(query: &mut Query, tables: &dyn ContextProvider) -> Result<()> {
    let no_values = SessionValues::default();
    let mut resolver = scope::Resolver::new(tables, &no_values, false);
    resolver.session = None;
    resolver.query(query).map(drop)
}

/// Leaves a query, also in the place of a statement that changes or locks rows. `is_view` is for the query of a
/// materialized view that exists.
pub fn resolve_names(
    statement: &mut Statement,
    tables: &dyn ContextProvider,
    session: &SessionValues,
    is_view: bool,
) -> Result<Option<Change>> {
    let mut resolver = scope::Resolver::new(tables, session, is_view);
    let is_change = |body: &SetExpr| {
        matches!(body, SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_))
    };
    match statement {
        Statement::Query(query) if is_change(&query.body) => resolver.change(statement).map(Some),
        Statement::Query(query) if is_view || query.locks.is_empty() => resolver.query(query).map(|_| None),
        Statement::Query(query) => resolver.lock(query).map(Some),
        _ => resolver.change(statement).map(Some),
    }
}
