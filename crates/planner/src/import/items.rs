//! A set beside the rows that it is of, as in `FROM trips, unnest(calls)`. It is expanded where the rows are, so each
//! row's items come in their order, as in PostgreSQL. A join with the items of each distinct array would mix them.

use berth_sql::rewrite::has_call;
use berth_sql::search::{any_expression, any_operator, takes_rows_in_order};
use datafusion::common::{JoinType, NullHandling, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::tree::{Col, ColSet, Node, Op, SortKey, Tree};

/// Whether the order of its input shows in an aggregate or a window, given whether its own order does.
pub fn sees_order(plan: &LogicalPlan, is_seen: bool) -> bool {
    match plan {
        LogicalPlan::Aggregate(groups) => groups.aggr_expr.iter().any(takes_rows_in_order),
        LogicalPlan::Window(window) => window.window_expr.iter().any(takes_rows_in_order),
        LogicalPlan::Filter(filter) => is_seen && !has_call(&filter.predicate),
        LogicalPlan::Join(_) => false,
        _ => is_seen,
    }
}

pub fn sorted(rows: Tree, order: Vec<SortKey>) -> Tree {
    match order.is_empty() {
        true => rows,
        false => Node::new(Op::Sort { order, fetch: None, early: false }, vec![rows]),
    }
}

/// Whether it only computes, filters and expands one row.
pub fn is_of_one_row(tree: &Tree) -> bool {
    match &tree.op {
        Op::Compute(_) | Op::Filter(_) | Op::Unnest { .. } => is_of_one_row(&tree.inputs[0]),
        op => matches!(op, Op::Opaque { plan: LogicalPlan::EmptyRelation(_), .. }),
    }
}

/// Whether it gives nothing but the items of one row's sets.
pub fn is_set(subquery: &Tree) -> bool {
    is_of_one_row(subquery) && subquery.nodes().iter().any(|node| matches!(node.op, Op::Unnest { .. }))
}

/// A series can be far larger than its row. As a join, it can follow the joins that drop rows.
pub fn has_series(subquery: &LogicalPlan) -> Result<bool> {
    const SERIES: [&str; 4] = ["generate_series", "numeric_series", "range", "array_repeat"];
    let is_one = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if SERIES.contains(&call.name()));
    any_operator(subquery, |operator| any_expression(operator, is_one))
}

/// The join of `rows` with `subquery`, if that only expands values of each row. It has the `kept` columns of `rows`.
pub fn expand_in_place(subquery: &Tree, kind: JoinType, rows: &Tree, kept: &[Col]) -> Option<Tree> {
    let steps = Vec::from_iter(std::iter::successors(Some(subquery), |step| step.inputs.first()));
    let (start, steps) = steps.split_last()?;
    let is_one_row = matches!(&start.op, Op::Opaque { plan: LogicalPlan::EmptyRelation(it), columns }
        if it.produce_one_row && columns.is_empty());
    let at = steps.iter().position(|step| matches!(step.op, Op::Unnest { .. }))?;
    let may_follow = |step: &&Tree| match &step.op {
        Op::Compute(values) => kind == JoinType::Inner || values.iter().all(|(_, it)| is_item(it, rows)),
        Op::Filter(_) => kind == JoinType::Inner,
        _ => false,
    };
    let may_precede = |step: &&Tree| matches!(step.op, Op::Compute(_));
    let Op::Unnest { plan, from, to } = &steps[at].op else { return None };
    let is_plain =
        is_one_row && steps[..at].iter().all(may_follow) && steps[at + 1..].iter().all(may_precede);
    // A row without items must have NULL in all of the subquery's columns.
    if !is_plain || kind == JoinType::Left && to.iter().any(|column| from.contains(column)) {
        return None;
    }

    let order = rows.order();
    let mut repeated = ColSet::from_iter(kept.iter().copied().chain(order.iter().map(|key| key.column)));
    repeated.extend(steps[..at].iter().flat_map(|step| super::decorrelate::uses(&step.op)));
    repeated.retain(|column| rows.output.contains(column));
    let [from, to] = [from, to].map(|own| Vec::from_iter(own.iter().chain(&repeated).copied()));
    let mut plan = plan.clone();
    if kind == JoinType::Left {
        plan.options.null_handling = NullHandling::PreserveAndExpandEmpty;
    }
    let then = |input: Tree, step: &&Tree| Node::new(step.op.clone(), vec![input]);
    let lists = steps[at + 1..].iter().rfold(rows.unsorted(), then).keep(&from.iter().copied().collect());
    let items = steps[..at].iter().rfold(Node::new(Op::Unnest { plan, from, to }, vec![lists]), then);
    Some(sorted(items, order))
}

/// Whether `value` is one of the subquery's own columns, perhaps in another type.
fn is_item(value: &Expr, rows: &Tree) -> bool {
    match value {
        Expr::Cast(cast) => is_item(&cast.expr, rows),
        Expr::ScalarFunction(call) if ["cast_number", "labelled"].contains(&call.name()) => {
            is_item(&call.args[0], rows)
        }
        _ => Col::of(value).is_some_and(|column| !rows.output.contains(&column)),
    }
}
