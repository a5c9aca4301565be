//! Keeps a correlated subquery from failing for a row that does not come to it, as in
//! `CASE WHEN stops <> 'none' THEN (SELECT ... stops::int ...) END`.
//!
//! The planner joins a subquery to all rows, before the CASE chooses. So if the subquery has an operation that refuses
//! some values, it is given NULLs for the rows that have chosen otherwise.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, when};

use crate::once::{SubqueryCall, has_call};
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
        // The copies of a call that may differ must stay alike.
        Some((call, [_, ..])) if !call.may_differ() => may_refuse(&call.plan),
        _ => Ok(false),
    }
}

fn may_refuse(plan: &LogicalPlan) -> Result<bool> {
    let refuses = |part: &Expr| has_domain(part) || needs_guard(part).unwrap_or(true);
    any_operator(plan, |operator| any_expression(operator, refuses))
}

/// The rows that come to `expr` pass all the tests of `reached`.
fn under(mut expr: Expr, reached: &[Expr]) -> Result<Expr> {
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
            let all = reached.iter().cloned().reduce(Expr::and);
            for argument in &mut call.args {
                in_place(argument, &reached)?;
                if let Some(all) = &all {
                    *argument = when(all.clone(), std::mem::take(argument)).end()?;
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

/// A test is left out unless a copy of it is cheap, gives the same, and cannot fail either.
fn with(reached: &[Expr], test: Expr) -> Vec<Expr> {
    const TESTS_MAX: usize = 16;
    let is_harmless =
        !has_call(&test) && !test.is_volatile() && !test.exists(|part| Ok(has_domain(part))).unwrap_or(true);
    reached.iter().cloned().chain((is_harmless && reached.len() < TESTS_MAX).then_some(test)).collect()
}
