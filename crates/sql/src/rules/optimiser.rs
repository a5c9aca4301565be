//! DataFusion's optimiser, with its rules kept from the plans on which they would change an answer.
//!
//! Such a rule is wrapped in a [`Guard`], which gets each node first, and may skip the rule or correct its result.
//!
//! Upstream bug: each guard below says what its rule gets wrong.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::cse::NormalizeEq;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, ExprSchema, JoinType, NullEquality, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, Projection, binary_expr, cast,
};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};

use super::constant_rows::InlineConstantRows;
use super::dependencies::{DropDependencies, RULES_USING_DEPENDENCIES};
use super::{comparisons, numerics, short_circuit, volatile};
use crate::functions::datetime::intervals::INTERVAL;
use crate::functions::datetime::long_times::{BLOCKS_AS_DAYS, is_long};
use crate::functions::datetime::time::CompareAsDates;
use crate::once::is_volatile;
use crate::search::{any_expression, any_operator, rewrite_node};

type Rule = Arc<dyn OptimizerRule + Send + Sync>;
type Rewrite<'a> = &'a dyn Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>;
/// Gets one node, and the rule to call on it if it sees fit.
type Guard = fn(LogicalPlan, Rewrite) -> Result<Transformed<LogicalPlan>>;

pub fn rules() -> Vec<Rule> {
    let mut rules: Vec<Rule> = Vec::new();
    for rule in Optimizer::new().rules {
        if RULES_USING_DEPENDENCIES.contains(&rule.name()) {
            rules.push(Arc::new(DropDependencies));
        }
        let guard: Guard = match rule.name() {
            "simplify_expressions" => |plan, rewrite| {
                let plan = short_circuit::keep_choices(with_plain_days(plan)?)?;
                keep_lists_apart(plan, rewrite)?
                    .map_data(comparisons::in_lists)?
                    .map_data(numerics::as_stored)
            },
            "extract_equijoin_predicate" => keep_null_safe_keys_out,
            "eliminate_cross_join" => {
                rules.push(Arc::new(InlineConstantRows));
                keep_wide_keys
            }
            "single_distinct_aggregation_to_group_by" => keep_types,
            "common_sub_expression_eliminate" => {
                |plan, rewrite| match any_operator(&plan, |node| Ok(has_equal_windows(node)))? {
                    true => Ok(Transformed::no(plan)),
                    false => keep_zones_apart(plan, rewrite),
                }
            }
            "eliminate_group_by_constant" => keep_keys_of_floats,
            // Under a DISTINCT it makes a semi join, and a draw for each pair becomes one for each row.
            "eliminate_join" => |plan, rewrite| match is_volatile(&plan)? {
                true => Ok(Transformed::no(plan)),
                false => keep_marks_named(plan, rewrite),
            },
            "push_down_filter" => {
                rules.push(Arc::new(CompareAsDates));
                |plan, rewrite| {
                    if comparisons::would_cross_zeros(&plan) {
                        return Ok(Transformed::no(plan));
                    }
                    let plan = short_circuit::across_filters(plan)?;
                    volatile::stay_in_place(comparisons::in_filters(plan)?, &|plan| {
                        stay_above_totals(plan, rewrite)
                    })
                }
            }
            _ => {
                rules.push(rule);
                continue;
            }
        };
        rules.push(Arc::new(Guarded { rule, guard }));
    }
    rules
}

#[derive(Debug)]
struct Guarded {
    rule: Rule,
    guard: Guard,
}

impl OptimizerRule for Guarded {
    fn name(&self) -> &str {
        self.rule.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.rule.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        (self.guard)(plan, &|plan| self.rule.rewrite(plan, config))
    }
}

/// A condition that names no column would move below an aggregate that gives a row even for no input, or below a barrier.
fn stay_above_totals(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    fn filters_totals(plan: &LogicalPlan) -> bool {
        let LogicalPlan::Filter(filter) = plan else { return false };
        match filter.input.as_ref() {
            LogicalPlan::Aggregate(totals) => matches!(totals.group_expr[..], [] | [Expr::GroupingSet(_)]),
            other => crate::fence::is_barrier(other) || filters_totals(other),
        }
    }
    if filters_totals(&plan) { Ok(Transformed::no(plan)) } else { rewrite(plan) }
}

/// Whether NULLs match is one flag for all the keys of a join, and later rules add keys and merge joins
/// without a look at it. So `IS NOT DISTINCT FROM` stays a condition, and our planner makes the key.
fn keep_null_safe_keys_out(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &plan else { return Ok(Transformed::no(plan)) };
    let mut conditions = join.filter.iter().flat_map(split_conjunction);
    let is_null_safe = join.null_equality == NullEquality::NullEqualsNull
        || conditions
            .any(|c| matches!(c, Expr::BinaryExpr(BinaryExpr { op: Operator::IsNotDistinctFrom, .. })));
    if is_null_safe || volatile::has_volatile_equality(&plan) {
        Ok(Transformed::no(plan))
    } else {
        rewrite(plan)
    }
}

/// The rule takes a run of joins apart, and drops any key that fits none of the joins that it builds, as
/// `a.k = b.x + c.y` may not. It is given the whole plan.
fn keep_wide_keys(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let is_wide = |(left, right): &(Expr, Expr)| left.column_refs().len() + right.column_refs().len() > 2;
    let is_wide_join =
        |node: &LogicalPlan| matches!(node, LogicalPlan::Join(join) if join.on.iter().any(is_wide));
    let has_bad_key = |node: &LogicalPlan| Ok(is_wide_join(node) || volatile::has_volatile_equality(node));
    if any_operator(&plan, has_bad_key)? { Ok(Transformed::no(plan)) } else { rewrite(plan) }
}

/// The boolean column of a mark join takes its table name from the columns of the join's right side. The rule may
/// remove an outer join there, and the last such column with it. The rule is given the whole plan.
fn keep_marks_named(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let is_outer =
        |node: &LogicalPlan| Ok(matches!(node, LogicalPlan::Join(join) if join.join_type.is_outer()));
    let marks_outer_join = |node: &LogicalPlan| match node {
        LogicalPlan::Join(join) if join.join_type == JoinType::LeftMark => join.right.exists(is_outer),
        _ => Ok(false),
    };
    if any_operator(&plan, marks_outer_join)? { Ok(Transformed::no(plan)) } else { rewrite(plan) }
}

/// The rule would move such a call into a projection, where no window is computed.
fn has_equal_windows(mut node: &LogicalPlan) -> bool {
    let mut calls = Vec::new();
    while let LogicalPlan::Window(window) = node {
        calls.extend(window.window_expr.iter().map(|call| call.clone().unalias_nested().data));
        node = &window.input;
    }
    calls.iter().enumerate().any(|(at, call)| calls[..at].iter().any(|other| call.normalize_eq(other)))
}

/// DataFusion finds a `timestamp` constant `a` equal to a `timestamptz` constant `b` with the same number, so the rule
/// would compute `f(a)` and use it for `f(b)` too. The rule is given the whole plan.
fn keep_zones_apart(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let has_twins = |node: &LogicalPlan| {
        let has_zone = RefCell::new(HashMap::new());
        any_expression(node, |part| match part {
            Expr::Literal(ScalarValue::TimestampMicrosecond(instant, zone), _) => {
                *has_zone.borrow_mut().entry(*instant).or_insert(zone.is_some()) != zone.is_some()
            }
            _ => false,
        })
    };
    if any_operator(&plan, has_twins)? { Ok(Transformed::no(plan)) } else { rewrite(plan) }
}

/// The rule drops a key that is computed from the others, but `f::text` tells apart the zeros that `f` does not.
fn keep_keys_of_floats(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(node) = &plan else { return Ok(Transformed::no(plan)) };
    let is_float = |column: &&Column| {
        node.input.schema().field_from_column(column).is_ok_and(|field| field.data_type().is_floating())
    };
    let mut computed = node.group_expr.iter().filter(|key| !matches!(key, Expr::Column(_)));
    let reads_float = computed.any(|key| key.column_refs().iter().any(is_float));
    if reads_float { Ok(Transformed::no(plan)) } else { rewrite(plan) }
}

/// The rule puts one sum on top of another, which widens a decimal a second time.
fn keep_types(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    let schema = plan.schema().clone();
    let rewritten = rewrite(plan)?;
    if !rewritten.transformed {
        return Ok(rewritten);
    }
    rewritten.map_data(|plan| {
        let LogicalPlan::Projection(projection) = plan else { return Ok(plan) };
        let columns = projection.expr.into_iter().zip(projection.schema.fields()).zip(schema.iter());
        let columns = columns.map(|((expr, now), (table, before))| match before.data_type() {
            kind if kind == now.data_type() => expr,
            kind => cast(expr.unalias(), kind.clone()).alias_qualified(table.cloned(), before.name()),
        });
        Ok(LogicalPlan::Projection(Projection::try_new(columns.collect(), projection.input)?))
    })
}

/// The simplifier adds a constant interval to a constant time with Arrow, which may be a microsecond off for a long one.
fn with_plain_days(plan: LogicalPlan) -> Result<LogicalPlan> {
    let may_be_long = |operand: &Expr| match operand {
        Expr::Literal(value, _) => is_long(value),
        Expr::ScalarFunction(call) => call.name() != BLOCKS_AS_DAYS.name,
        _ => true,
    };
    let varies = |part: &Expr| {
        Ok(part.is_volatile_node()
            || matches!(
                part,
                Expr::Column(_)
                    | Expr::OuterReferenceColumn(..)
                    | Expr::ScalarSubquery(_)
                    | Expr::Exists(_)
                    | Expr::InSubquery(_)
                    | Expr::AggregateFunction(_)
                    | Expr::WindowFunction(_)
            ))
    };
    let is_folded = |part: &Expr| {
        matches!(part, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right })
            if (may_be_long(left) || may_be_long(right)) && !part.exists(varies).unwrap_or(true))
    };
    if !any_expression(&plan, is_folded)? {
        return Ok(plan);
    }
    let plain = rewrite_node(plan, |mut expr, schema| {
        let mut changed = false;
        if is_folded(&expr)
            && let Expr::BinaryExpr(BinaryExpr { left, right, .. }) = &mut expr
        {
            let kinds = [left.get_type(schema)?, right.get_type(schema)?];
            for (operand, kind) in [left, right].into_iter().zip(&kinds) {
                if *kind == INTERVAL && kinds[0] != kinds[1] && may_be_long(operand) {
                    (**operand, changed) = (BLOCKS_AS_DAYS.call(vec![std::mem::take(operand)]), true);
                }
            }
        }
        Ok(Transformed::new_transformed(expr, changed))
    });
    plain.data()
}

/// The simplifier intersects and subtracts two IN lists on one value as if they were sets: `x IN (1, 2)
/// AND x IN (3, 4)` becomes false even where `x` is NULL. It does not see a list through an alias.
fn keep_lists_apart(plan: LogicalPlan, rewrite: Rewrite) -> Result<Transformed<LogicalPlan>> {
    const SCREEN: &str = "\0list";
    if !any_expression(&plan, may_join_lists)? {
        return rewrite(plan);
    }
    let screened = rewrite_node(plan, |expr, _| match (may_join_lists(&expr), expr) {
        (true, Expr::BinaryExpr(BinaryExpr { left, op, right })) => {
            Ok(Transformed::yes(binary_expr(*left, op, right.alias(SCREEN))))
        }
        (_, other) => Ok(Transformed::no(other)),
    })?;
    let unscreen = |expr| match expr {
        Expr::Alias(alias) if alias.name == SCREEN => Ok(Transformed::yes(*alias.expr)),
        other => Ok(Transformed::no(other)),
    };
    rewrite(screened.data)?.map_data(|plan| plan.map_expressions(|expr| expr.transform_up(unscreen)).data())
}

fn may_join_lists(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(BinaryExpr { left, op: Operator::And | Operator::Or, right })
        if may_become_list(right) && !left.column_refs().is_disjoint(&right.column_refs()))
}

/// It may first take away what is round a list, as in `NOT (...)` and `(...) <> false`.
fn may_become_list(expr: &Expr) -> bool {
    let is_chain = |part: &Expr| match part {
        Expr::InList(_) => true,
        Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. }) => {
            part.column_refs().len() == 1
        }
        _ => false,
    };
    match expr {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. }) => is_chain(expr),
        _ => expr.exists(|part| Ok(is_chain(part))).unwrap_or(true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Guards go by name, and a rule that DataFusion renamed would run without one.
    #[test]
    fn every_guard_finds_its_rule() {
        let rules: Vec<String> = rules().iter().map(|rule| format!("{rule:?}")).collect();
        assert_eq!(rules.iter().filter(|rule| rule.starts_with("Guarded")).count(), 8);
        assert_eq!(
            rules.iter().filter(|rule| *rule == "DropDependencies").count(),
            RULES_USING_DEPENDENCIES.len()
        );
    }
}
