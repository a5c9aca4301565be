//! A SELECT that groups by a table's primary key may use that table's other columns. They become keys too.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Ident, OrderByExpr, Query, Select, Visitor};

use super::calls::Call;
use super::scope::{Relation, Scope};
use crate::ast::has_part;
use crate::walk::Walk;

/// Those that are used outside aggregates and `keys`. All names are resolved.
pub fn dependent_columns(input: &Scope, keys: &[&Expr], select: &Select, order: &[OrderByExpr]) -> Vec<Expr> {
    let is_grouped = |relation: &&Relation| {
        !relation.primary_key.is_empty()
            && relation.primary_key.iter().all(|at| keys.contains(&&relation.columns[*at].value))
    };
    let columns = Vec::from_iter(input.relations.iter().filter(is_grouped).flat_map(|table| &table.columns));
    let is_set =
        |key: &&Expr| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_) | Expr::Tuple(_));
    if columns.is_empty() || keys.iter().any(is_set) {
        return Vec::new();
    }
    let mut loose = Loose { keys, names: Vec::new(), covered_depth: 0, open_queries: 0 };
    let _ = select.projection.walk(&mut loose);
    let _ = select.having.walk(&mut loose);
    let _ = select.named_window.walk(&mut loose);
    let _ = select.distinct.walk(&mut loose);
    let _ = order.iter().try_for_each(|key| key.walk(&mut loose));
    // In a subquery, an outer name has one more word before it.
    let is_used = |part: &Expr| matches!(part, Expr::CompoundIdentifier(own) if loose.names.iter().any(|name| name.ends_with(own)));
    let values = columns.into_iter().map(|column| &column.value);
    values.filter(|value| !keys.contains(value) && has_part(*value, is_used)).cloned().collect()
}

/// Gathers the names that no aggregate or key covers.
struct Loose<'a> {
    keys: &'a [&'a Expr],
    names: Vec<Vec<Ident>>,
    /// How many of the open expressions are in an aggregate or a key.
    covered_depth: usize,
    open_queries: usize,
}

impl Visitor for Loose<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.open_queries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.open_queries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let is_aggregate = || matches!(expr, Expr::Function(call) if Call::of(call) == Some(Call::Aggregate));
        if self.covered_depth > 0 || self.open_queries == 0 && (self.keys.contains(&expr) || is_aggregate()) {
            self.covered_depth += 1;
        } else if let Expr::CompoundIdentifier(name) = expr {
            self.names.push(name.clone());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.covered_depth = self.covered_depth.saturating_sub(1);
        ControlFlow::Continue(())
    }
}
