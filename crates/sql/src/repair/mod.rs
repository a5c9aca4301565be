//! Rewrites the clauses of a syntax tree that DataFusion's binder would misread or refuse, as `FETCH FIRST 3 ROWS ONLY`
//! to `LIMIT 3`. Names are resolved by now. Single expressions are left to `desugar`, which this calls last.
//!
//! Upstream bug: `count(t.*)` counts the rows in which an outer join found no `t`.
//!
//! Upstream gap: FETCH FIRST.

mod copies;
pub(crate) mod frame_bounds;
pub(crate) mod grouping;
pub(crate) mod labels;
mod named_windows;
pub(crate) mod series;

use std::ops::ControlFlow;

use datafusion::common::{Result, not_impl_err};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, Join, JoinOperator, LimitClause, OrderBy, Query, Select, SetExpr, Statement,
    TableFactor, TableWithJoins, UnaryOperator, Value, VisitorMut,
};

use crate::ast::{cast, folded, has_part, plain_arguments};
use crate::desugar::desugar;
use crate::walk::WalkMut;

const ROWS_OF_ONE_SIDE: &str = "count(t.*) with an outer join; count a column of t that is never NULL";

pub fn repair(statement: &mut Statement) -> Result<()> {
    Repairs { labels: 0, has_planner: true }.make(statement).map(|()| desugar(statement))
}

/// For a query on the system's tables, which is desugared already.
pub fn repair_system_query(statement: &mut Statement) -> Result<()> {
    Repairs { labels: 0, has_planner: false }.make(statement)
}

struct Repairs {
    labels: usize,
    /// Only the planner can run a lateral subquery, or evaluate the copies of an operand once.
    has_planner: bool,
}

impl Repairs {
    fn make(mut self, statement: &mut Statement) -> Result<()> {
        statement.walk_mut(&mut self).break_value().map_or(Ok(()), |feature| not_impl_err!("{feature}"))
    }
}

impl VisitorMut for Repairs {
    /// A feature that DataFusion would pass over.
    type Break = &'static str;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        if let SetExpr::Select(select) = &*query.body
            && counts_rows_of_one_side(select, &query.order_by)
        {
            return ControlFlow::Break(ROWS_OF_ONE_SIDE);
        }
        fetch_as_limit(query);
        series::values_as_union(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        named_windows::in_order(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        if counts_rows_of_one_side(select, &None) {
            return ControlFlow::Break(ROWS_OF_ONE_SIDE);
        }
        if grouping::has_twin_keys(select) {
            return ControlFlow::Break(grouping::TWIN_KEYS);
        }
        select.selection.iter_mut().chain(&mut select.having).for_each(as_condition);
        grouping::spell_out(select);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        // With nothing before it, it can only refer to outer queries, as any subquery may.
        if let Some(TableWithJoins { relation: TableFactor::Derived { lateral, .. }, .. }) =
            select.from.first_mut()
        {
            *lateral = false;
        }
        named_windows::in_select(select);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Self::Break> {
        match factor {
            TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
                return ControlFlow::Break("TABLESAMPLE");
            }
            TableFactor::Table { with_ordinality: true, .. }
            | TableFactor::Function { with_ordinality: true, .. }
            | TableFactor::UNNEST { with_ordinality: true, .. } => {
                return ControlFlow::Break("WITH ORDINALITY");
            }
            _ if self.has_planner => series::in_from(factor),
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        match expr {
            Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
                [left, right].into_iter().for_each(|operand| as_condition(operand));
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => as_condition(expr),
            // `count(DISTINCT t.*)`, as `resolve` has left it.
            Expr::Function(Function { args: FunctionArguments::List(list), .. })
                if list.duplicate_treatment == Some(DuplicateTreatment::Distinct)
                    && let [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)), _] =
                        &list.args[..] =>
            {
                list.args.remove(0);
            }
            _ => series::in_expression(expr),
        }
        flatten_coalesce(expr);
        if self.has_planner {
            copies::label(expr, &mut self.labels);
        }
        ControlFlow::Continue(())
    }
}

/// DataFusion writes out the first argument twice, so a `coalesce` there, as a chain of FULL JOIN USING makes, would
/// double the work with each level.
fn flatten_coalesce(expr: &mut Expr) {
    fn arguments(expr: &mut Expr) -> Option<&mut Vec<FunctionArg>> {
        let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
            return None;
        };
        let is_coalesce =
            matches!(&name.0[..], [only] if only.as_ident().is_some_and(|only| folded(only) == "coalesce"));
        is_coalesce.then_some(&mut list.args)
    }
    let Some(outer) = arguments(expr) else { return };
    let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(first))) = outer.first_mut() else { return };
    // A quoted constant takes its type from the arguments beside it.
    let is_quoted = |part: &Expr| matches!(part, Expr::Value(value) if !matches!(value.value, Value::Number(..) | Value::Null));
    let is_typed = |inner: &&mut Vec<FunctionArg>| {
        plain_arguments(inner).is_some_and(|all| !all.is_empty() && !all.iter().any(is_quoted))
    };
    if let Some(inner) = arguments(first).filter(is_typed).map(std::mem::take) {
        outer.splice(..1, inner);
    }
}

/// Where a condition is wanted, a quoted constant is a boolean. DataFusion takes it for text.
fn as_condition(expr: &mut Expr) {
    if matches!(expr, Expr::Value(constant) if matches!(constant.value, Value::SingleQuotedString(_))) {
        *expr = cast(expr.clone(), DataType::Boolean);
    }
}

/// DataFusion takes `count(t.*)` for `count(*)`.
fn counts_rows_of_one_side(select: &Select, order: &Option<OrderBy>) -> bool {
    fn has_outer_join(from: &TableWithJoins) -> bool {
        let is_outer = |join: &Join| {
            !matches!(
                join.join_operator,
                JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_)
            )
        };
        let mut relations = from.joins.iter().map(|join| &join.relation).chain([&from.relation]);
        from.joins.iter().any(is_outer)
            || relations.any(|relation| {
                matches!(relation, TableFactor::NestedJoin { table_with_joins, .. } if has_outer_join(table_with_joins))
            })
    }
    let is_row = |argument: &FunctionArg| {
        matches!(argument, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)))
    };
    let takes_row = |part: &Expr| matches!(part, Expr::Function(Function { args: FunctionArguments::List(list), .. }) if list.args.iter().any(is_row));
    select.from.iter().any(has_outer_join)
        && (has_part(&select.projection, takes_row)
            || has_part(&select.having, takes_row)
            || has_part(&select.named_window, takes_row)
            || has_part(&select.distinct, takes_row)
            || has_part(order, takes_row))
}

/// DataFusion refuses `FETCH FIRST`, as it still will `WITH TIES`.
fn fetch_as_limit(query: &mut Query) {
    let offset = match &query.limit_clause {
        None => None,
        Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset.clone(),
        Some(_) => return,
    };
    if let Some(fetch) = query.fetch.take_if(|fetch| !fetch.with_ties && !fetch.percent) {
        let limit = fetch.quantity.unwrap_or(Expr::value(Value::Number("1".into(), false)));
        query.limit_clause = Some(LimitClause::LimitOffset { limit: Some(limit), offset, limit_by: vec![] });
    }
}
