//! A subquery runs once for each distinct value of its arguments, and there -0 is 0. So where it could tell the two
//! apart, whether an outer float is -0 becomes an argument too.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, cast, lit, when};

use crate::functions::number::arithmetic::Arithmetic;
use crate::once::{Draw, SubqueryCall};
use crate::rules::compares;

const NEGATIVE_ZERO: &str = "-0";

/// `expr`, in which each such float is chosen by a [test](as_test).
pub(super) fn with_signs(expr: Expr, outer: &DFSchema) -> Result<Expr> {
    let is_passed_on = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(..));
    let signed = expr.transform_down(|part| {
        let done = match &part {
            _ if Draw::of_outer(&part).is_some() || as_test(&part).is_some() => part,
            Expr::BinaryExpr(test) if compares(test.op) && is_sum(&test.left) && is_sum(&test.right) => part,
            Expr::OuterReferenceColumn(bound, name) => {
                let field = outer.qualified_field_from_column(name).map_or(bound, |(_, field)| field);
                let zero = match field.data_type() {
                    DataType::Float32 => lit(-0f32),
                    DataType::Float64 => lit(-0f64),
                    _ => return Ok(Transformed::no(part)),
                };
                when(cast(part.clone(), DataType::Utf8).eq(lit(NEGATIVE_ZERO)), zero).otherwise(part)?
            }
            // A subquery further in has asked for the signs that it needs.
            _ if SubqueryCall::of(&part).is_some() => part
                .map_children(|argument| match is_passed_on(&argument) {
                    true => Ok(Transformed::no(argument)),
                    false => with_signs(argument, outer).map(Transformed::yes),
                })
                .data()?,
            _ => return Ok(Transformed::no(part)),
        };
        Ok(Transformed::new(done, true, TreeNodeRecursion::Jump))
    });
    signed.data()
}

/// `expr`, if it asks whether an outer column is -0. The outer query must answer that.
pub(super) fn as_test(expr: &Expr) -> Option<&Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = expr else { return None };
    let Expr::Cast(printed) = left.as_ref() else { return None };
    let is_test = matches!(*printed.expr, Expr::OuterReferenceColumn(..))
        && *printed.field.data_type() == DataType::Utf8
        && right.as_literal().and_then(ScalarValue::try_as_str) == Some(Some(NEGATIVE_ZERO));
    is_test.then_some(expr)
}

/// Whether it is plain arithmetic, which gives equal results for both zeros.
fn is_sum(value: &Expr) -> bool {
    match value {
        Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Literal(..) | Expr::Placeholder(_) => true,
        Expr::Negative(operand) => is_sum(operand),
        Expr::Cast(to) => to.field.data_type().is_numeric() && is_sum(&to.expr),
        Expr::BinaryExpr(sum) => Arithmetic::of(sum.op).is_some() && is_sum(&sum.left) && is_sum(&sum.right),
        Expr::ScalarFunction(call) => {
            (call.name() == "abs" || call.func.inner().downcast_ref::<Arithmetic>().is_some())
                && call.args.iter().all(is_sum)
        }
        _ => false,
    }
}
