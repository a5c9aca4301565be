//! Keeps the optimiser from moving or copying a condition that [may differ](crate::once).
//!
//! Upstream bug: `random() < 0.5` moves below an aggregate, a window or a join, and a condition on a volatile key gets
//! a copy of that key.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType};
use datafusion::error::Result;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, Join, LogicalPlan, Operator};

use crate::once::CorrelatedWith;
use crate::once::is_volatile_call;
use crate::search::run_of_filters;

/// Calls `push_down` on a filter or a join, without the conditions that must stay.
pub(super) fn stay_in_place(
    plan: LogicalPlan,
    push_down: &dyn Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    // The rule merges a run of filters in one call.
    let (conditions, input) = run_of_filters(&plan);
    let (mut volatile_keys, mut has_volatile_on) = (Vec::new(), false);
    match input {
        LogicalPlan::Extension(with) if with.node.as_any().is::<CorrelatedWith>() => {
            return Ok(Transformed::no(plan));
        }
        LogicalPlan::Aggregate(aggregate) => {
            let keys = aggregate.group_expr.iter().filter(|key| key.is_volatile());
            volatile_keys
                .extend(keys.map(Expr::qualified_name).map(|(table, name)| Column::new(table, name)));
        }
        LogicalPlan::Join(join) => has_volatile_on = join.filter.as_ref().is_some_and(Expr::is_volatile),
        _ => {}
    }
    let stays = |condition: &&Expr| {
        condition.is_volatile() || condition.column_refs().iter().any(|column| volatile_keys.contains(column))
    };
    if !has_volatile_on && !conditions.iter().any(stays) {
        return push_down(plan);
    }
    let (staying, moving): (Vec<_>, Vec<_>) = conditions.into_iter().partition(stays);
    let [mut staying, moving] = [staying, moving].map(|part| conjunction(part.into_iter().cloned()));
    let (mut input, mut staying_on) = (input.clone(), None);
    if let LogicalPlan::Join(join) = &mut input {
        let on = join.filter.iter().flat_map(split_conjunction).cloned();
        let (volatile, plain): (Vec<_>, Vec<_>) = on.partition(Expr::is_volatile);
        (staying_on, join.filter) = (conjunction(volatile), conjunction(plain));
    }
    let mut pushed = push_down(filtered(input, moving)?)?;
    let mut top = &mut pushed.data;
    while let LogicalPlan::Filter(filter) = top {
        top = Arc::make_mut(&mut filter.input);
    }
    match top {
        LogicalPlan::Join(join) => {
            join.filter = conjunction(join.filter.take().into_iter().chain(staying_on));
            if let Some(condition) = staying.take_if(|condition| !calls_volatile(condition)) {
                staying = moved_into(join, condition)?;
                pushed.transformed |= staying.is_none();
            }
        }
        _ => assert!(staying_on.is_none(), "the rule leaves a join where it is"),
    }
    pushed.map_data(|plan| filtered(plan, staying))
}

/// One choice among ties is right for all the pairs that a row is in, so such a condition moves as a whole. That spares
/// a product of both sides. Returns it if it cannot move.
fn moved_into(join: &mut Join, condition: Expr) -> Result<Option<Expr>> {
    use JoinType::*;
    let is_over =
        |side: &LogicalPlan| condition.column_refs().iter().all(|used| side.schema().has_column(used));
    let side = match join.join_type {
        Inner | Left | LeftSemi | LeftAnti | LeftMark if is_over(&join.left) => &mut join.left,
        Inner | Right if is_over(&join.right) => &mut join.right,
        Inner => {
            join.filter = conjunction(join.filter.take().into_iter().chain([condition]));
            return Ok(None);
        }
        _ => return Ok(Some(condition)),
    };
    *side = Arc::new(filtered(side.as_ref().clone(), Some(condition))?);
    Ok(None)
}

pub(super) fn filtered(input: LogicalPlan, condition: Option<Expr>) -> Result<LogicalPlan> {
    let Some(condition) = condition else { return Ok(input) };
    Filter::try_new(condition, Arc::new(input)).map(LogicalPlan::Filter)
}

/// As a join's key, one side of it would be drawn for each row, and not for each pair of rows.
pub(super) fn has_volatile_equality(operator: &LogicalPlan) -> bool {
    let condition = match operator {
        LogicalPlan::Filter(filter) => Some(&filter.predicate),
        LogicalPlan::Join(join) => join.filter.as_ref(),
        _ => None,
    };
    let is_one = |part: &Expr| {
        Ok(matches!(part, Expr::BinaryExpr(BinaryExpr { op: Operator::Eq, .. })) && calls_volatile(part))
    };
    condition.is_some_and(|condition| condition.is_volatile() && condition.exists(is_one).unwrap_or(true))
}

fn calls_volatile(expr: &Expr) -> bool {
    expr.exists(|part| Ok(is_volatile_call(part))).unwrap_or(true)
}
