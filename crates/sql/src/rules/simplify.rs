//! The rule that folds constants and simplifies expressions.
//!
//! DataFusion's simplifier does that, but sees each test behind a *screen*: a cast that changes nothing, and through
//! which it cannot look. So it simplifies one test at a time, and combines tests only by the laws of AND, OR and NOT.
//!
//! Upstream bug: it combines two tests of one value as if constants were sets. `x IN (1, 2) AND x IN (3, 4)` becomes false
//! where `x` is NULL, and so does `x IN (a, b) AND x IN (c, d)` everywhere. `x # x` becomes 0 where `x` is NULL.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::{merge_schema, split_binary_owned};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::instants::{mark, marked};
use super::{comparisons, numerics, short_circuit};
use crate::functions::datetime::intervals::INTERVAL;
use crate::functions::datetime::long_times::{BLOCKS_AS_DAYS, is_long};
use crate::search::{any_expression, rewrite_node};

const SCREEN: &str = "\0screen";
static AS_SCREEN: LazyLock<FieldRef> = LazyLock::new(|| Field::new(SCREEN, DataType::Boolean, true).into());
/// What comes out from behind the screens may simplify further.
const ROUNDS_MAX: usize = 3;
/// The simplifier writes a shorter list out as comparisons.
const ITEMS_MIN: usize = 4;
/// A longer list keeps the items that it has twice.
const COMPARED_ITEMS_MAX: usize = 32;

#[derive(Debug)]
pub struct Simplify;

impl OptimizerRule for Simplify {
    fn name(&self) -> &str {
        "simplify_expressions"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if matches!(plan, LogicalPlan::TableScan(_)) {
            return Ok(Transformed::no(plan));
        }
        let plan = short_circuit::keep_choices(with_plain_days(plan)?)?;
        let context = SimplifyContext::builder()
            .with_schema(Arc::new(merge_schema(&plan.inputs())))
            .with_config_options(config.options())
            .with_query_execution_start_time(config.query_execution_start_time());
        // The sides of a join's keys must stay where they are.
        let simplifier =
            ExprSimplifier::new(context.build()).with_canonicalize(!matches!(plan, LogicalPlan::Join(_)));
        let names = NamePreserver::new(&plan);
        let named = |expr: Expr| {
            if matches!(&expr, Expr::Column(_)) {
                return Ok(Transformed::no(expr));
            }
            let name = names.save(&expr);
            Ok(simplified(expr, &simplifier)?.update_data(|expr| name.restore(expr)))
        };
        let plan = plan.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(named),
            _ => named(expr),
        });
        plan?.map_data(comparisons::in_lists)?.map_data(numerics::as_stored)
    }
}

fn simplified(expr: Expr, simplifier: &ExprSimplifier) -> Result<Transformed<Expr>> {
    let Transformed { data: mut expr, transformed: mut is_changed, .. } = folded(expr, simplifier)?;
    for _ in 0..ROUNDS_MAX {
        let (simple, _) = simplifier.simplify_with_cycle_count_transformed(with_screens(expr)?)?;
        is_changed |= simple.transformed;
        let is_done;
        (expr, is_done) = without_screens(simple.data)?;
        if is_done {
            break;
        }
    }
    Transformed::new_transformed(marked(expr), is_changed)
        .transform_data(|expr| expr.transform_up(as_one_list))
}

/// The simplifier compares what it has just folded, so each instant is folded and [marked](super::instants) before that.
fn folded(expr: Expr, simplifier: &ExprSimplifier) -> Result<Transformed<Expr>> {
    expr.transform_up(|part| {
        let computes = matches!(
            part,
            Expr::Cast(_)
                | Expr::TryCast(_)
                | Expr::ScalarFunction(_)
                | Expr::BinaryExpr(_)
                | Expr::Negative(_)
        );
        let go_on = |operand: &Expr| Ok(if operand.as_literal().is_some() { Continue } else { Stop });
        let part = match computes && part.apply_children(go_on)? == Continue {
            true => simplifier.simplify_with_cycle_count_transformed(part)?.0,
            false => Transformed::no(part),
        };
        Ok(part.update_data(mark))
    })
}

fn with_screens(expr: Expr) -> Result<Expr> {
    let mut operands = 0;
    let screened = expr.transform_up(|mut part| {
        match &mut part {
            Expr::BinaryExpr(both) if both.op.is_logic_operator() => {
                screen(&mut both.left);
                screen(&mut both.right);
            }
            Expr::Case(case) if case.expr.is_none() => {
                case.when_then_expr.iter_mut().for_each(|(test, _)| screen(test));
            }
            // Under aliases that all differ, no two operands cancel out.
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::BitwiseXor, right }) => {
                for operand in [left, right] {
                    operands += 1;
                    **operand = std::mem::take(operand).alias(format!("{SCREEN}{operands}"));
                }
            }
            // A list of one subquery would become IN, for which no row is not a NULL.
            Expr::InList(InList { expr, list, negated }) if list.len() == 1 => {
                let operator = if *negated { Operator::NotEq } else { Operator::Eq };
                part = binary_expr(std::mem::take(expr), operator, list.remove(0));
            }
            _ => {}
        }
        Ok(Transformed::yes(part))
    });
    screened.data()
}

fn screen(test: &mut Expr) {
    if !is_logic(test) {
        *test = Expr::Cast(Cast { expr: std::mem::take(test).into(), field: AS_SCREEN.clone() });
    }
}

/// Whether it is no test of a value, though its operands may be.
fn is_logic(expr: &Expr) -> bool {
    match expr {
        Expr::Not(inner) => is_logic(inner),
        Expr::BinaryExpr(both) => both.op.is_logic_operator(),
        _ => matches!(expr, Expr::Column(_) | Expr::Literal(..)),
    }
}

/// Also says whether the screens kept nothing from the laws of logic.
fn without_screens(expr: Expr) -> Result<(Expr, bool)> {
    let is_screen = |part: &Expr| matches!(part, Expr::Cast(cast) if cast.field.name() == SCREEN);
    let mut is_done = !expr.exists(|part| Ok(matches!(part, Expr::Not(inner) if is_screen(inner))))?;
    let plain = expr.transform_up(|part| match (is_screen(&part), part) {
        (true, Expr::Cast(screen)) => {
            is_done &= !is_logic(&screen.expr);
            Ok(Transformed::yes(*screen.expr))
        }
        (_, Expr::Alias(alias)) if alias.name.starts_with(SCREEN) => Ok(Transformed::yes(*alias.expr)),
        (_, other) => Ok(Transformed::no(other)),
    });
    Ok((plain.data()?, is_done))
}

/// `x = 1 OR x IN (2, 3, 4)` as one list.
fn as_one_list(expr: Expr) -> Result<Transformed<Expr>> {
    let column = match (&expr, listed(&expr)) {
        (Expr::BinaryExpr(_), Some((column, ITEMS_MIN..))) => column.clone(),
        _ => return Ok(Transformed::no(expr)),
    };
    let items = split_binary_owned(expr, Operator::Or).into_iter().flat_map(|test| match test {
        Expr::InList(test) => test.list,
        Expr::BinaryExpr(test) if test.right.as_literal().is_some() => vec![*test.right],
        Expr::BinaryExpr(test) => vec![*test.left],
        _ => unreachable!("it is listed"),
    });
    let mut items = Vec::from_iter(items);
    // The estimates count them.
    if items.len() <= COMPARED_ITEMS_MAX {
        let first =
            items.iter().enumerate().filter(|(at, item)| item.is_volatile() || !items[..*at].contains(item));
        items = first.map(|(_, item)| item.clone()).collect();
    }
    Ok(Transformed::yes(column.in_list(items, false)))
}

/// The column and the number of items, if it is a list or could be one.
fn listed(test: &Expr) -> Option<(&Expr, usize)> {
    match test {
        Expr::InList(InList { expr, list, negated: false }) if matches!(**expr, Expr::Column(_)) => {
            Some((expr, list.len()))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => match (&**left, &**right) {
            (column @ Expr::Column(_), Expr::Literal(..)) | (Expr::Literal(..), column @ Expr::Column(_)) => {
                Some((column, 1))
            }
            _ => None,
        },
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let (column, items) = listed(right)?;
            let (other, more) = crate::with_room(|| listed(left))?;
            (column == other).then_some((column, items + more))
        }
        _ => None,
    }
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
