//! Comparisons with constants, in the one form in which DataFusion reasons rightly about them.
//!
//! Upstream bug: of a filter's comparisons of one column, `simplify_predicates` keeps the strictest, and it takes two
//! equalities that are spelt differently for a contradiction. It goes by the operator as it is written, and by an order
//! of constants that is not SQL's: NULL is least, -0 is less than 0, and an array's NULL is greatest.
//!
//! Upstream bug: `f = 0 OR f = 1 ...` becomes an IN list, which tells -0 from 0.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, binary_expr, lit};

use crate::search::{any_expression, rewrite_node};

pub fn compares(operator: Operator) -> bool {
    use Operator::*;
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

/// For a filter, and for those right below it, which `push_down_filter` merges with it in one call.
pub(super) fn in_filters(mut plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut next = &mut plan;
    while let LogicalPlan::Filter(filter) = next {
        filter.predicate = std::mem::take(&mut filter.predicate).transform_down(conjunct).data()?;
        if !matches!(*filter.input, LogicalPlan::Filter(_)) {
            break;
        }
        next = Arc::make_mut(&mut filter.input);
    }
    Ok(plan)
}

fn conjunct(condition: Expr) -> Result<Transformed<Expr>> {
    use Expr::{Column, Literal};
    use Operator::*;
    let condition = match condition {
        Expr::Alias(_) | Expr::BinaryExpr(BinaryExpr { op: And, .. }) => {
            return Ok(Transformed::no(condition));
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | Lt | LtEq | Gt | GtEq), right }) => {
            match (*left, *right) {
                (column @ Column(_), Literal(value, _)) => compared(column, op, value),
                (Literal(value, _), column @ Column(_)) => {
                    compared(column, op.swap().expect("a comparison can be turned round"), value)
                }
                (left, right) => binary_expr(left, op, right),
            }
        }
        other => other,
    };
    Ok(Transformed::new(condition, true, TreeNodeRecursion::Jump))
}

fn compared(column: Expr, op: Operator, value: ScalarValue) -> Expr {
    match value {
        _ if value.is_null() => lit(ScalarValue::Boolean(None)),
        // In a filter that is the same, and the rule does not look inside.
        _ if value.data_type().is_nested() => binary_expr(column, op, lit(value)).is_true(),
        ScalarValue::Float32(Some(number)) => binary_expr(column, op, lit(number + 0.0)),
        ScalarValue::Float64(Some(number)) => binary_expr(column, op, lit(number + 0.0)),
        _ => binary_expr(column, op, lit(value)),
    }
}

/// For the expressions of one node.
pub(super) fn in_lists(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !any_expression(&plan, |part| matches!(part, Expr::InList(test) if other_zero(&test.list).is_some()))?
    {
        return Ok(plan);
    }
    let complete = |mut part: Expr| {
        if let Expr::InList(test) = &mut part {
            test.list.extend(other_zero(&test.list));
        }
        Transformed::yes(part)
    };
    rewrite_node(plan, |part, _| Ok(complete(part))).data()
}

/// The float that an IN list lacks, if it has just one of 0 and -0.
pub fn other_zero(list: &[Expr]) -> Option<Expr> {
    let other = list.iter().find_map(|item| match *item.as_literal()? {
        ScalarValue::Float32(Some(number)) if number == 0.0 => Some(lit(-number)),
        ScalarValue::Float64(Some(number)) if number == 0.0 => Some(lit(-number)),
        _ => None,
    });
    other.filter(|other| !list.contains(other))
}
