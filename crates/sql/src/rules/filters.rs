//! Where DataFusion may move a condition.
//!
//! Upstream bug: each function below says what `push_down_filter` gets wrong.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::{comparisons, short_circuit, volatile};
use crate::search::any_expression;

/// Calls the rule on one node, as far as that is sound.
pub(super) fn push_down(
    plan: LogicalPlan,
    rule: &dyn Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    if comparisons::would_cross_zeros(&plan) {
        return Ok(Transformed::no(plan));
    }
    let plan = comparisons::in_filters(short_circuit::across_filters(plan)?)?;
    volatile::stay_in_place(plan, &|plan| {
        let input = below_filters(&plan);
        if stops_constants(input) || has_disguised_key(input)? {
            Ok(Transformed::no(plan))
        } else {
            rule(plan)
        }
    })
}

/// The rule merges a run of filters in one call.
fn below_filters(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Filter(filter) => below_filters(&filter.input),
        other => other,
    }
}

/// A condition that names no column would move below an aggregate that gives a row even for no input, or below a barrier.
fn stops_constants(input: &LogicalPlan) -> bool {
    match input {
        LogicalPlan::Aggregate(totals) => matches!(totals.group_expr[..], [] | [Expr::GroupingSet(_)]),
        other => crate::fence::is_barrier(other),
    }
}

/// A cast has the name of its operand, so a condition on `x` would move below `PARTITION BY x::date`.
fn has_disguised_key(input: &LogicalPlan) -> Result<bool> {
    let is_disguised = |key: &Expr| {
        let (table, name) = key.qualified_name();
        !matches!(key, Expr::Column(_)) && input.schema().has_column(&Column::new(table, name))
    };
    let has_one = |part: &Expr| matches!(part, Expr::WindowFunction(call) if call.params.partition_by.iter().any(is_disguised));
    Ok(matches!(input, LogicalPlan::Window(_)) && any_expression(input, has_one)?)
}
