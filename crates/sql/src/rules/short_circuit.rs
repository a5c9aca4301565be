//! Makes the left side of AND or OR protect the right, as in `n <> 0 AND total / n > 1`.
//!
//! SQL promises no order of evaluation, but such conditions work in PostgreSQL and are common. So the operand that
//! could fail, here the divisor, is made NULL in the rows where the left side has decided the answer.
//!
//! Upstream difference: both sides are evaluated for the whole batch.

use std::collections::HashSet;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, when};

use crate::functions::text::reading::READ;

/// For an AND or an OR.
pub(crate) fn guarded(BinaryExpr { left, op, right }: BinaryExpr, schema: &DFSchema) -> Result<Expr> {
    let guard = |mut part: Expr| {
        let Some(operand) = operand_with_domain(&mut part, schema) else { return Ok(Transformed::no(part)) };
        // With no other columns, the second side can still go wherever it could.
        let columns = variables(operand);
        let tests = split_binary(&left, op).into_iter().filter(|test| {
            let own = variables(test);
            !own.is_empty() && own.is_subset(&columns) && is_harmless(test, schema)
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
pub(crate) fn across_filters(mut plan: LogicalPlan) -> Result<LogicalPlan> {
    if let LogicalPlan::Filter(upper) = &mut plan
        && let LogicalPlan::Filter(lower) = upper.input.as_ref()
    {
        let both =
            BinaryExpr::new(lower.predicate.clone().into(), Operator::And, upper.predicate.clone().into());
        if let Expr::BinaryExpr(both) = guarded(both, lower.input.schema())? {
            upper.predicate = *both.right;
        }
    }
    Ok(plan)
}

fn operand_with_domain<'a>(expr: &'a mut Expr, schema: &DFSchema) -> Option<&'a mut Expr> {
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
