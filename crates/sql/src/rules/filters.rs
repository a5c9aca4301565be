//! Where DataFusion may move a condition.
//!
//! Upstream bug: each function below says what `push_down_filter` gets wrong.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, ExprSchema, JoinType, Result, internal_err};
use datafusion::logical_expr::expr_rewriter::replace_col;
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction};
use datafusion::logical_expr::{Expr, Join, LogicalPlan};

use super::volatile::filtered;
use super::{comparisons, short_circuit, volatile};
use crate::failure::Failure;
use crate::fence::is_materialized;
use crate::search::{any_expression, run_of_filters};

type Rule<'a> = &'a dyn Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>;

/// Calls the rule on one node, as far as that is sound.
pub(super) fn push_down(plan: LogicalPlan, rule: Rule) -> Result<Transformed<LogicalPlan>> {
    let plan = comparisons::in_filters(short_circuit::across_filters(plan)?)?;
    volatile::stay_in_place(plan, &|plan| match run_of_filters(&plan).1 {
        LogicalPlan::Join(_) => into_join(plan, rule),
        _ if !matches!(plan, LogicalPlan::Filter(_)) => Ok(Transformed::no(plan)),
        input if stops_constants(input) || has_disguised_key(input)? => Ok(Transformed::no(plan)),
        input if is_materialized(input) => into_materialized(plan, rule),
        _ => rule(plan),
    })
}

fn into_materialized(plan: LogicalPlan, rule: Rule) -> Result<Transformed<LogicalPlan>> {
    let (all, input) = run_of_filters(&plan);
    let (moving, staying): (Vec<_>, Vec<_>) =
        all.into_iter().cloned().partition(|test| Failure::of(test, input.schema()) == Failure::Never);
    rule(filtered(input.clone(), conjunction(moving))?)?.map_data(|plan| filtered(plan, conjunction(staying)))
}

/// The rule copies any condition on a key to the other side, where it may fail on a row that joins nothing. So it is
/// shown no keys, and is given the copies that are safe.
fn into_join(mut plan: LogicalPlan, rule: Rule) -> Result<Transformed<LogicalPlan>> {
    let (above, LogicalPlan::Join(join)) = run_of_filters(&plan) else { return rule(plan) };
    let copies = copies_across_keys(join, above)?;
    let join = top_join(&mut plan)?;
    let keys = std::mem::take(&mut join.on);
    join.filter = conjunction(copies.into_iter().chain(join.filter.take()));
    let mut moved = rule(plan)?;
    top_join(&mut moved.data)?.on = keys;
    Ok(moved)
}

fn top_join(plan: &mut LogicalPlan) -> Result<&mut Join> {
    match plan {
        LogicalPlan::Filter(filter) => top_join(Arc::make_mut(&mut filter.input)),
        LogicalPlan::Join(join) => Ok(join),
        _ => internal_err!("a join has moved with its conditions"),
    }
}

/// Conditions on one side alone, which the keys make true of every pair that the join's own and those `above` pass.
fn copies_across_keys(join: &Join, above: Vec<&Expr>) -> Result<Vec<Expr>> {
    let own = Vec::from_iter(join.filter.iter().flat_map(split_conjunction));
    let keys = join.on.iter().filter_map(|(left, right)| Some([left.try_as_col()?, right.try_as_col()?]));
    if above.is_empty() && own.is_empty() || keys.clone().next().is_none() {
        return Ok(Vec::new());
    }
    let (sides, schema) =
        ([join.left.schema(), join.right.schema()], merge_schema(&[&join.left, &join.right]));
    let is_over = |test: &Expr, side: usize| test.column_refs().iter().all(|it| sides[side].has_column(it));
    let drops_unmatched = <[bool; 2]>::from(join.join_type.on_lr_is_preserved());
    let mut copies = Vec::new();
    for (at, test) in above.iter().chain(&own).enumerate() {
        if Failure::of(test, &schema) != Failure::Never {
            continue;
        }
        // `f::text` tells apart the zeros that a key takes for equal.
        let is_computed = test.exists(|part| Ok(matches!(part, Expr::ScalarFunction(_))))?;
        let is_same = |key: &Column| !is_computed || schema.data_type(key).is_ok_and(|it| !it.is_floating());
        for to in (0..2).filter(|to| drops_unmatched[*to] && !is_over(test, *to)) {
            // Above an outer join, a row whose pairs all fail is gone, where one without pairs is not.
            if at < above.len() && join.join_type != JoinType::Inner && !is_over(test, 1 - to) {
                continue;
            }
            let others = keys.clone().filter(|key| is_same(key[to])).map(|key| (key[1 - to], key[to]));
            let copy = replace_col(Expr::clone(test), &HashMap::from_iter(others))?;
            copies.extend(is_over(&copy, to).then_some(copy));
        }
    }
    Ok(copies)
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
