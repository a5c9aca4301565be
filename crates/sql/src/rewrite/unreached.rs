//! Keeps a correlated subquery from failing for a row that does not come to it, as in
//! `CASE WHEN stops <> 'none' THEN (SELECT ... stops::int ...) END`.
//!
//! The planner joins a subquery to all rows, before the CASE chooses. So if the subquery has an operation that refuses
//! some values, it is given NULLs for the rows that have chosen otherwise.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, when};

use crate::once::{Draw, SubqueryCall, has_call};
use crate::search::{any_expression, any_operator, has_domain};

/// For an expression whose subqueries are calls. The planner tests the conjuncts of a filter one after another.
pub(super) fn guarded(expr: Expr, is_filter: bool) -> Result<Expr> {
    if !expr.exists(needs_guard)? {
        return Ok(expr);
    }
    match expr {
        Expr::BinaryExpr(ref both) if is_filter && both.op == Operator::And => {
            expr.map_children(|term| guarded(term, true).map(Transformed::yes)).data()
        }
        other => under(other, &[]),
    }
}

fn needs_guard(part: &Expr) -> Result<bool> {
    match SubqueryCall::of(part) {
        Some((call, arguments @ [_, ..])) => {
            Ok(arguments.iter().any(|argument| argument.exists(|part| Ok(has_domain(part))).unwrap_or(true))
                || may_refuse(&call.plan)?)
        }
        _ => Ok(false),
    }
}

fn may_refuse(plan: &LogicalPlan) -> Result<bool> {
    let refuses =
        |part: &Expr| has_domain(part) || is_call_of_argument(part) || needs_guard(part).unwrap_or(true);
    any_operator(plan, |operator| any_expression(operator, refuses))
}

/// Any function may refuse an outer value, as `jsonb_array_elements` does one that is no array. Those of keys do not.
fn is_call_of_argument(part: &Expr) -> bool {
    const OF_KEYS: [&str; 8] =
        ["+", "-", "*", "canonical", "interval_span", "rtrim", "stored_as", "to_numeric"];
    matches!(part, Expr::ScalarFunction(call) if !OF_KEYS.contains(&call.name()))
        && SubqueryCall::of(part).is_none()
        && part.exists(|inner| Ok(matches!(inner, Expr::Placeholder(_)))).unwrap_or(true)
}

/// The rows that come to `expr` pass all the tests of `reached`.
fn under(mut expr: Expr, reached: &[Expr]) -> Result<Expr> {
    // Its copies must stay alike.
    if Draw::of(&expr).is_some() {
        return Ok(expr);
    }
    let mut reached = reached.to_vec();
    let is_guarded = needs_guard(&expr)?;
    match &mut expr {
        Expr::Case(case) => {
            if let Some(operand) = &mut case.expr {
                in_place(operand, &reached)?;
            }
            for (test, result) in &mut case.when_then_expr {
                in_place(test, &reached)?;
                let test = case
                    .expr
                    .clone()
                    .map_or(test.as_ref().clone(), |operand| Expr::eq(*operand, test.as_ref().clone()));
                in_place(result, &with(&reached, test.clone()))?;
                reached = with(&reached, test.is_not_true());
            }
            case.else_expr.iter_mut().try_for_each(|otherwise| in_place(otherwise, &reached))?;
        }
        Expr::BinaryExpr(both) if both.op.is_logic_operator() => {
            in_place(&mut both.left, &reached)?;
            for term in datafusion::logical_expr::utils::split_binary(&both.left, both.op) {
                let is_open = if both.op == Operator::And { Expr::is_not_false } else { Expr::is_not_true };
                reached = with(&reached, is_open(term.clone()));
            }
            in_place(&mut both.right, &reached)?;
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" => {
            for value in &mut call.args {
                in_place(value, &reached)?;
                reached = with(&reached, value.clone().is_null());
            }
        }
        Expr::ScalarFunction(call) if is_guarded => {
            for argument in &mut call.args {
                in_place(argument, &reached)?;
                // A later test may itself need the earlier ones.
                for test in reached.iter().rev() {
                    *argument = when(test.clone(), std::mem::take(argument)).end()?;
                }
            }
        }
        _ => return expr.map_children(|part| under(part, &reached).map(Transformed::yes)).data(),
    }
    Ok(expr)
}

fn in_place(expr: &mut Expr, reached: &[Expr]) -> Result<()> {
    if expr.exists(needs_guard)? {
        *expr = under(std::mem::take(expr), reached)?;
    }
    Ok(())
}

/// A test is left out unless a copy of it gives the same. One with a subquery has copies of all before it, and so doubles them.
fn with(reached: &[Expr], test: Expr) -> Vec<Expr> {
    const TESTS_MAX: usize = 16;
    const TESTS_WITH_CALLS_MAX: usize = 3;
    let has_room = reached.len() < TESTS_MAX
        && (!has_call(&test) || reached.iter().filter(|test| has_call(test)).count() < TESTS_WITH_CALLS_MAX);
    reached.iter().cloned().chain((has_room && !test.is_volatile()).then_some(test)).collect()
}
