//! A set beside the rows that it is of, as in `FROM trips, unnest(calls)`. It is expanded where the rows are, so each
//! row's items come in their order, as in PostgreSQL. A join with the items of each distinct array would mix them.
//!
//! Later joins and shuffles mix them too. So items that an aggregate gathers are numbered as they are made, and get a
//! sort by those numbers, which rises through the joins to the aggregate. That gathers each item with its numbers, and
//! each list is then put in order. An ORDER BY in the aggregate would take over ten times the time and memory.

use std::collections::HashSet;

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use berth_sql::functions::serial::{IN_ORDER, JOINED_IN_ORDER, row_serial};
use berth_sql::rewrite::{Lateral, has_call};
use berth_sql::search::{any_expression, any_operator, takes_rows_in_order};
use berth_sql::session::SESSION;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, NullHandling, Result};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, binary_expr, cast, lit};

use crate::tree::{Col, ColSet, Columns, Node, Op, SortKey, Tree};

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

/// Whether an aggregate gathers the rows of its first input in their order, given whether one gathers its own.
pub fn gathers(plan: &LogicalPlan, is_gathered: bool, sorted_lists: &HashSet<Column>) -> bool {
    use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi};
    use LogicalPlan::*;
    match plan {
        Aggregate(groups) => {
            let mut calls = groups.aggr_expr.iter().rev().zip(groups.schema.columns().into_iter().rev());
            calls.any(|(call, list)| takes_rows_in_order(call) && !sorted_lists.contains(&list))
        }
        Projection(_) | Filter(_) | SubqueryAlias(_) | Unnest(_) => is_gathered,
        Join(join) => is_gathered && matches!(join.join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark),
        Extension(other) => is_gathered && other.node.as_any().is::<Lateral>(),
        _ => false,
    }
}

/// Adds the lists of which `plan` takes a percentile or a mode. The order of their items does not show.
pub fn note_sorted_lists(plan: &LogicalPlan, lists: &mut HashSet<Column>) -> Result<()> {
    let mut note = |part: &Expr| {
        if let Expr::ScalarFunction(call) = part
            && ["array_percentile_cont", "array_percentile_disc", "array_mode"].contains(&call.name())
        {
            lists.extend(call.args[0].column_refs().into_iter().cloned());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_expressions(|expr| expr.apply(&mut note)).map(drop)
}

/// The same rows, sorted by their order so far, and then as they come.
pub fn numbered(rows: &Tree, columns: &mut Columns) -> Tree {
    let (numbered, key) = with_serial(rows.unsorted(), columns);
    sorted(numbered, [rows.order(), vec![key]].concat())
}

pub fn with_serial(rows: Tree, columns: &mut Columns) -> (Tree, SortKey) {
    let column = columns.add("serial", &DataType::Int64);
    let key = SortKey { column, options: SortOptions { descending: false, nulls_first: false } };
    (Node::compute(rows, vec![(column, row_serial().call(Vec::new()))]), key)
}

pub fn sorted(rows: Tree, order: Vec<SortKey>) -> Tree {
    match order.is_empty() {
        true => rows,
        false => Node::new(Op::Sort { order, fetch: None, early: false }, vec![rows]),
    }
}

/// Whether `rows` are in no `order` but that of their serials.
pub fn is_by_serials(rows: &Tree, order: &[SortKey]) -> bool {
    let is_serial = |key: &SortKey| {
        let made = (key.column, row_serial().call(Vec::new()));
        rows.nodes().iter().any(|node| matches!(&node.op, Op::Compute(values) if values.contains(&made)))
    };
    !order.is_empty() && order.iter().all(is_serial)
}

/// A call that gathers the values of `call` with their `serials`, its column, and the value of `call` from that.
pub fn with_serials(
    call: &AggregateFunction,
    serials: &[SortKey],
    columns: &mut Columns,
) -> Result<Option<((Col, Expr), Expr)>> {
    let kernel = |name: &str, arguments| SESSION.scalar_functions()[name].call(arguments);
    let as_text = |value: Expr| cast(value, DataType::Utf8View);
    let (value, separator) = match (call.func.name(), &call.params.args[..]) {
        ("array_agg", [value]) => (value.clone(), None),
        // Each text gets a separator before it, and the first is cut off again.
        ("string_agg", [text, Expr::Literal(separator, _)]) => {
            let separator = separator.try_as_str().flatten().unwrap_or_default();
            (
                binary_expr(as_text(lit(separator)), Operator::StringConcat, as_text(text.clone())),
                Some(separator),
            )
        }
        _ => return Ok(None),
    };
    let fields = std::iter::once(value).chain(serials.iter().map(|key| key.column.expr()));
    let mut rows =
        AggregateFunction { func: SESSION.aggregate_functions()["array_agg"].clone(), ..call.clone() };
    rows.params.args = vec![kernel("struct", fields.collect())];
    let rows = Expr::AggregateFunction(rows);
    let list = columns.add_for(&rows)?;
    let value = match separator.map(|separator| lit(separator.chars().count() as i64 + 1)) {
        None => IN_ORDER.call(vec![list.expr()]),
        Some(start) => kernel("substr", vec![JOINED_IN_ORDER.call(vec![list.expr()]), start]),
    };
    Ok(Some(((list, rows), value)))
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
