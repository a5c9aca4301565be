//! The operators of arrays, and the types that their untyped operands take.

use arrow::datatypes::{DataType, Field};
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, cast};
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::quoted::numerics;
use crate::functions::arrays::{CONTAINS, ELEMENTS, OVERLAPS};
use crate::functions::scalar::is_untyped;

/// Names the cast of a parameter beside `||` that has no type, or is text. The binder is not told which.
const OPEN_OPERAND: &str = "item or array";

/// `@>`, `<@`, `&&`, and `||` with a bare NULL or a quoted constant, which is an array where DataFusion takes it for an item.
#[derive(Debug)]
pub(crate) struct ArrayOperators;

impl ExprPlanner for ArrayOperators {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let is_null = |operand: &Expr| matches!(operand, Expr::Literal(ScalarValue::Null, _));
        let is_array = |operand: &Expr| operand.get_type(schema).is_ok_and(|kind| kind.is_list());
        let (test, whole, part) = match raw.op {
            BinaryOperator::StringConcat if is_null(&raw.right) && is_array(&raw.left) => {
                return Ok(PlannerResult::Planned(raw.left));
            }
            BinaryOperator::StringConcat if is_null(&raw.left) && is_array(&raw.right) => {
                return Ok(PlannerResult::Planned(raw.right));
            }
            BinaryOperator::StringConcat => return joined(raw, schema),
            BinaryOperator::AtArrow => (CONTAINS, &raw.left, &raw.right),
            BinaryOperator::ArrowAt => (CONTAINS, &raw.right, &raw.left),
            BinaryOperator::PGOverlap => (OVERLAPS, &raw.left, &raw.right),
            _ => return Ok(PlannerResult::Original(raw)),
        };
        let kinds = [whole.get_type(schema)?, part.get_type(schema)?];
        let Some(array) = kinds.iter().find(|kind| kind.is_list()) else {
            return Ok(PlannerResult::Original(raw));
        };
        let elements = |operand: &Expr, kind| {
            let typed = if is_untyped(kind) { as_array(operand, array)? } else { operand.clone() };
            Result::<_>::Ok(ELEMENTS.call(vec![typed]))
        };
        Ok(PlannerResult::Planned(test.call(vec![elements(whole, &kinds[0])?, elements(part, &kinds[1])?])))
    }
}

fn joined(
    RawBinaryExpr { op, mut left, mut right }: RawBinaryExpr,
    schema: &DFSchema,
) -> Result<PlannerResult<RawBinaryExpr>> {
    let kinds = [left.get_type(schema)?, right.get_type(schema)?];
    if let Some(array) = kinds.iter().find(|kind| kind.is_list()) {
        for operand in [&mut left, &mut right] {
            *operand = match &*operand {
                Expr::Literal(ScalarValue::Utf8(_), _) => as_array(operand, array)?,
                Expr::Placeholder(parameter) if parameter.field.is_none() => {
                    let field = Field::new(OPEN_OPERAND, array.clone(), true).into();
                    Expr::Cast(Cast { expr: operand.clone().into(), field })
                }
                _ => continue,
            };
        }
    }
    Ok(PlannerResult::Original(RawBinaryExpr { op, left, right }))
}

/// Once parameters have their values: one beside `||` that was declared as text is an item after all.
pub(super) fn in_expression(expr: &mut Expr) -> bool {
    let Expr::Cast(Cast { expr: operand, field }) = expr else { return false };
    if field.name() != OPEN_OPERAND {
        return false;
    }
    let value = std::mem::take(operand.as_mut());
    let is_item = matches!(value, Expr::Literal(ScalarValue::Utf8View(_), _));
    *expr = cast(if is_item { make_array(vec![value]) } else { value }, field.data_type().clone());
    true
}

/// A text or a NULL as an array like `kind`. A constant keeps all the digits of its numerics.
fn as_array(untyped: &Expr, kind: &DataType) -> Result<Expr> {
    let is_numeric = matches!(kind, DataType::List(item) if item.data_type().is_decimal());
    let text = untyped.as_literal().and_then(ScalarValue::try_as_str).flatten().filter(|_| is_numeric);
    Ok(text.map(numerics).transpose()?.flatten().unwrap_or_else(|| cast(untyped.clone(), kind.clone())))
}
