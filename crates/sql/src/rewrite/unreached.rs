//! Keeps a subquery from failing for a row that does not come to it, as in
//! `CASE WHEN stops <> 'none' THEN (SELECT ... stops::int ...) END`.
//!
//! The planner joins a subquery to all rows, before the CASE chooses. So if the subquery has an operation that refuses
//! some values, it is given NULLs for the rows that have chosen otherwise. One that names no outer column gets an
//! argument for that, on which those operations depend.

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, ScalarUDF, Signature, lit, when};

use crate::failure::Failure;
use crate::once::{Draw, SubqueryCall, has_call};
use crate::search::{any_expression, any_operator};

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
    let Some((call, arguments)) = SubqueryCall::of(part) else { return Ok(false) };
    let in_operator = |operator: &LogicalPlan| {
        let schema = merge_schema(&operator.inputs());
        any_expression(operator, |part| may_refuse(part, &schema))
    };
    Ok(arguments.iter().any(|argument| Failure::of(argument, &DFSchema::empty()) != Failure::Never)
        || any_operator(&call.plan, in_operator)?)
}

/// For a part of a subquery's expression.
fn may_refuse(part: &Expr, schema: &DFSchema) -> bool {
    match part {
        // Its state is far wider than its argument.
        Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::GroupingSet(_) => false,
        _ => Failure::in_place(part, schema) != Failure::Never || needs_guard(part).unwrap_or(true),
    }
}

/// Gives each uncorrelated subquery in a choice an argument that is true, so that it too can be guarded.
fn with_switches(choice: Expr) -> Result<Expr> {
    let switched = choice.transform_down(|part| match SubqueryCall::of(&part) {
        _ if Draw::of(&part).is_some() => Ok(Transformed::new(part, false, TreeNodeRecursion::Jump)),
        Some((call, [])) if !call.may_differ() && needs_guard(&part)? && can_be_correlated(&call.plan)? => {
            let (kinds, signature) =
                (vec![DataType::Boolean], Signature::user_defined(call.signature.volatility));
            let plan = call.plan.clone().transform_up(only_if_asked).data()?;
            let call = ScalarUDF::from(SubqueryCall { plan, kinds, signature, ..call.clone() });
            Ok(Transformed::yes(call.call(vec![lit(true)])))
        }
        _ => Ok(Transformed::no(part)),
    });
    switched.data()
}

/// The planner carries no argument through these.
fn can_be_correlated(plan: &LogicalPlan) -> Result<bool> {
    let is_closed = |operator: &LogicalPlan| {
        Ok(matches!(operator, LogicalPlan::RecursiveQuery(_))
            || any_expression(operator, |part| matches!(part, Expr::GroupingSet(_)))?
            || matches!(operator, LogicalPlan::Extension(_)) && !operator.inputs().is_empty())
    };
    Ok(!any_operator(plan, is_closed)?)
}

/// Makes what may fail in it depend on the first argument. A join's keys would no longer be keys.
fn only_if_asked(operator: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !matches!(operator, LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_)) {
        return Ok(Transformed::no(operator));
    }
    let field = Field::new("", DataType::Boolean, true);
    let is_asked = Expr::Placeholder(Placeholder::new_with_field("$1".into(), Some(field.into())));
    let (schema, names) = (merge_schema(&operator.inputs()), NamePreserver::new(&operator));
    operator.map_expressions(|expr| {
        let name = names.save(&expr);
        let asked = expr.transform_down(|part| match may_refuse(&part, &schema) {
            true => Ok(Transformed::new(
                under(when(is_asked.clone(), part).end()?, &[])?,
                true,
                TreeNodeRecursion::Jump,
            )),
            false => Ok(Transformed::no(part)),
        });
        Ok(asked?.update_data(|expr| name.restore(expr)))
    })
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
                in_arm(test, &reached)?;
                let test = case
                    .expr
                    .clone()
                    .map_or(test.as_ref().clone(), |operand| Expr::eq(*operand, test.as_ref().clone()));
                in_arm(result, &with(&reached, test.clone()))?;
                reached = with(&reached, test.is_not_true());
            }
            case.else_expr.iter_mut().try_for_each(|otherwise| in_arm(otherwise, &reached))?;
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
                in_arm(value, &reached)?;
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

/// Only a choice promises to leave out what names no column. AND and OR do not.
fn in_arm(arm: &mut Expr, reached: &[Expr]) -> Result<()> {
    if !reached.is_empty() {
        *arm = with_switches(std::mem::take(arm))?;
    }
    in_place(arm, reached)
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
