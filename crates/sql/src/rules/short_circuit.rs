//! Makes the left side of AND or OR protect the right, as in `n <> 0 AND total / n > 1`.
//!
//! SQL promises no order of evaluation, but such conditions work in PostgreSQL and are common. So the operand that
//! could fail, here the divisor, is made NULL in the rows where the left side has decided the answer.
//!
//! Upstream difference: both sides are evaluated for the whole batch.
//!
//! Upstream bug: the simplifier writes a boolean CASE with AND and OR, so that it no longer protects its arms.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, lit, when,
};

use crate::failure::Failure;
use crate::functions::text::reading::READ;
use crate::once::SubqueryCall;
use crate::search::{any_expression, rewrite_node};

/// For an AND or an OR. The sides of one that `may_part` can go to different operators. Those that stay in one filter
/// are tested in turn by the executor.
pub fn guarded(
    BinaryExpr { left, op, right }: BinaryExpr,
    may_part: bool,
    schema: &DFSchema,
) -> Result<Expr> {
    let guard = |mut part: Expr| {
        let Some(operand) = operand_with_domain(&mut part, schema) else { return Ok(Transformed::no(part)) };
        // With no other columns, the second side can still go wherever it could.
        let columns = variables(operand);
        let tests = split_binary(&left, op).into_iter().filter(|test| {
            let own = variables(test);
            !own.is_empty() && (!may_part || own.is_subset(&columns)) && is_harmless(test, schema)
        });
        let Some(test) = tests.cloned().reduce(|all, test| binary_expr(all, op, test)) else {
            return Ok(Transformed::no(part));
        };
        let is_open = if op == Operator::And { test.is_not_false() } else { test.is_not_true() };
        *operand = when(is_open, std::mem::take(operand)).end()?;
        Ok(Transformed::yes(part))
    };
    let right = right.transform_up(guard).data()?;
    Ok(binary_expr(*left, op, right))
}

/// A filter guards the one above it too. DataFusion is about to merge them, with the upper one first.
pub fn across_filters(mut plan: LogicalPlan) -> Result<LogicalPlan> {
    if let LogicalPlan::Filter(upper) = &mut plan
        && let LogicalPlan::Filter(lower) = upper.input.as_ref()
    {
        let both =
            BinaryExpr::new(lower.predicate.clone().into(), Operator::And, upper.predicate.clone().into());
        if let Expr::BinaryExpr(both) = guarded(both, true, lower.input.schema())? {
            upper.predicate = *both.right;
        }
    }
    Ok(plan)
}

/// For a node that the simplifier is about to see. It leaves `CASE true WHEN ...` whole, which means the same.
pub fn keep_choices(plan: LogicalPlan) -> Result<LogicalPlan> {
    // Without the types, more is taken to fail.
    let no_columns = DFSchema::empty();
    if !any_expression(&plan, |part| protects_an_arm(part, &no_columns))? {
        return Ok(plan);
    }
    let kept = rewrite_node(plan, |mut expr, schema| {
        let mut changed = false;
        if protects_an_arm(&expr, schema) && expr.get_type(schema)? == DataType::Boolean {
            changed = make_opaque(&mut expr);
        } else if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::NotEq, right }) =
            &mut expr
        {
            // It moves a comparison with a constant into the arms, which makes them boolean.
            for side in [left, right].map(|side| unlabelled(side)) {
                if protects_an_arm(side, schema) && has_constant_results(side) {
                    changed |= make_opaque(side);
                }
            }
        }
        Ok(Transformed::new_transformed(expr, changed))
    });
    kept.data()
}

/// Whether it is a choice with a part that could fail, and that some rows do not reach.
fn protects_an_arm(expr: &Expr, schema: &DFSchema) -> bool {
    let later: Vec<&Expr> = match expr {
        // The simplifier decides a constant condition first.
        Expr::Case(Case { expr: None, when_then_expr: arms, else_expr })
            if arms.iter().any(|(when, _)| varies(when)) =>
        {
            arms.iter()
                .flat_map(|(when, then)| [when, then])
                .chain(else_expr)
                .skip(1)
                .map(Box::as_ref)
                .collect()
        }
        // One with a volatile value stays a call.
        Expr::ScalarFunction(call)
            if call.name() == "coalesce" && !call.args.iter().rev().skip(1).any(Expr::is_volatile) =>
        {
            call.args.iter().skip(1).collect()
        }
        _ => return false,
    };
    let may_fail = |part: &Expr| Ok(Failure::in_place(part, schema) != Failure::Never && varies(part));
    later.iter().any(|arm| arm.exists(may_fail).unwrap_or(true))
}

fn is_subquery(call: &ScalarFunction) -> bool {
    call.func.inner().downcast_ref::<SubqueryCall>().is_some()
}

fn make_opaque(choice: &mut Expr) -> bool {
    if let Expr::ScalarFunction(coalesce) = choice {
        let last = coalesce.args.pop().map(Box::new);
        let arms = coalesce.args.drain(..).map(|value| (value.clone().is_not_null().into(), value.into()));
        *choice = Expr::Case(Case::new(None, arms.collect(), last));
    }
    let Expr::Case(case) = choice else { unreachable!("it is a CASE or a coalesce") };
    case.expr.replace(Box::new(lit(true))).is_none()
}

fn has_constant_results(choice: &Expr) -> bool {
    matches!(choice, Expr::Case(case)
        if !case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr).any(|result| varies(result)))
}

fn unlabelled(value: &mut Expr) -> &mut Expr {
    if !matches!(value, Expr::ScalarFunction(call) if call.name() == "labelled") {
        return value;
    }
    let Expr::ScalarFunction(call) = value else { unreachable!("it is a call") };
    unlabelled(&mut call.args[0])
}

fn varies(expr: &Expr) -> bool {
    let is_variable = |part: &Expr| {
        Ok(part.is_volatile_node()
            || matches!(part, Expr::ScalarFunction(call) if is_subquery(call))
            || matches!(
                part,
                Expr::Column(_)
                    | Expr::OuterReferenceColumn(..)
                    | Expr::Placeholder(_)
                    | Expr::ScalarSubquery(_)
                    | Expr::Exists(_)
                    | Expr::InSubquery(_)
            ))
    };
    expr.exists(is_variable).unwrap_or(true)
}

/// Of an operation that may fail, the one operand that decides whether it does.
fn operand_with_domain<'a>(expr: &'a mut Expr, schema: &DFSchema) -> Option<&'a mut Expr> {
    if Failure::of_part(expr, schema) != Failure::Maybe {
        return None;
    }
    match expr {
        Expr::ScalarFunction(call) => match call.name() {
            "/" | "%" | "ln" | "log" | "sqrt" => call.args.last_mut(),
            name if name == READ.name => call.args.first_mut(),
            _ => None,
        },
        Expr::BinaryExpr(BinaryExpr { op: Operator::Divide | Operator::Modulo, right, .. }) => {
            Some(right.as_mut())
        }
        Expr::Cast(to) if !to.field.data_type().is_string() && to.expr.get_type(schema).ok()?.is_string() => {
            Some(to.expr.as_mut())
        }
        _ => None,
    }
    .filter(|operand| !variables(operand).is_empty())
}

/// Its columns, with those of outer queries, which may have become parameters.
fn variables(expr: &Expr) -> HashSet<&Expr> {
    let mut found = HashSet::new();
    let _ = expr.apply(|part| {
        if matches!(part, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Placeholder(_)) {
            found.insert(part);
        }
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// Whether a copy of it gives the same, and holds no guard that would be copied again.
fn is_harmless(test: &Expr, schema: &DFSchema) -> bool {
    let mut is_plain = !test.is_volatile();
    let _ = test.clone().transform_up(|mut part| {
        let has_query = matches!(part, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_));
        is_plain &= !has_query && operand_with_domain(&mut part, schema).is_none();
        Ok(Transformed::no(part))
    });
    is_plain
}
