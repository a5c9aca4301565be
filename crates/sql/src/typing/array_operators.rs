//! The operators of arrays, and the types that their untyped operands take.

use arrow::datatypes::{DataType, Field};
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::functions_nested::planner::NestedFunctionPlanner;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator, cast};
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::quoted::typed;
use crate::functions::arrays::{CONTAINS, ELEMENTS, OVERLAPS};
use crate::functions::scalar::is_untyped;

/// Names the cast of a parameter beside `||` that has no type, or is text. The binder is not told which.
const OPEN_OPERAND: &str = "item or array";

/// `@>`, `<@`, `&&`, and a comparison or `||` with a bare NULL or a quoted constant, which is an array where DataFusion takes it for an item.
#[derive(Debug)]
pub(crate) struct ArrayOperators;

impl ExprPlanner for ArrayOperators {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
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
            Eq | NotEq | Lt | LtEq | Gt | GtEq => return compared(raw, schema),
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
            let operand = if is_untyped(kind) { as_array(operand, array)? } else { operand.clone() };
            Result::<_>::Ok(ELEMENTS.call(vec![operand]))
        };
        Ok(PlannerResult::Planned(test.call(vec![elements(whole, &kinds[0])?, elements(part, &kinds[1])?])))
    }
}

/// The binder would refuse a quoted constant beside an array.
fn compared(mut raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
    for (array, constant) in [(0, 1), (1, 0)] {
        let operands = [&mut raw.left, &mut raw.right];
        if matches!(operands[constant], Expr::Literal(ScalarValue::Utf8(_), _))
            && let Ok(kind @ DataType::List(_)) = operands[array].get_type(schema)
        {
            *operands[constant] = as_array(operands[constant], &kind)?;
        }
    }
    Ok(PlannerResult::Original(raw))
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

/// For a `||` that was bound as one of texts: a CASE or a UNION that begins with a quoted array claims to be text.
pub(super) fn joined_again(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) = expr else {
        return Ok(None);
    };
    if ![left, right].iter().any(|operand| operand.get_type(schema).is_ok_and(|kind| kind.is_list())) {
        return Ok(None);
    }
    let raw = RawBinaryExpr { op: BinaryOperator::StringConcat, left: *left.clone(), right: *right.clone() };
    let planned = match ArrayOperators.plan_binary_op(raw, schema)? {
        PlannerResult::Original(raw) => NestedFunctionPlanner.plan_binary_op(raw, schema)?,
        planned => planned,
    };
    Ok(if let PlannerResult::Planned(call) = planned { Some(call) } else { None })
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
    match untyped.as_literal().and_then(ScalarValue::try_as_str).flatten() {
        Some(text) => typed(text, kind),
        None => Ok(cast(untyped.clone(), kind.clone())),
    }
}
