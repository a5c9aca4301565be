//! The operators of arrays, and the types that their untyped operands take.

use arrow::datatypes::{DataType, Field};
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::functions_nested::concat::{array_append_udf, array_prepend_udf};
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::functions_nested::planner::NestedFunctionPlanner;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator, binary_expr, cast};
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, UnaryOperator};

use super::quoted::{item_type, typed};
use crate::ast::{binary, has_part, nested, quoted};
use crate::functions::arrays::{CONTAINS, ELEMENTS, OVERLAPS};
use crate::functions::checked::{checked, common_number};
use crate::functions::scalar::is_untyped;

/// Names the cast of a parameter beside `||` that has no type, or is text. The binder is not told which.
pub(super) const OPEN_OPERAND: &str = "item or array";

/// Operators that no statement can spell, for what is written before types are known.
const LIKE_ITS_PEER: &str = "as an array if this is one";
const IS_DISTINCT: &str = "is distinct from what may be an array";
const JOINED_IN_A_VIEW: &str = "|| of a stored view";

fn custom(name: &str) -> BinaryOperator {
    BinaryOperator::Custom(name.into())
}

fn looks_like_array(value: &ast::Expr) -> bool {
    quoted(value).is_some_and(|text| text.trim_start().starts_with(['{', '[']))
}

/// For the items of an array or a column of VALUES, where the binder would refuse a quoted constant beside an array.
pub(crate) fn type_quoted_peers(mut peers: Vec<&mut ast::Expr>) {
    if !peers.iter().any(|peer| looks_like_array(peer)) {
        return;
    }
    // One that holds such copies itself would double with each level.
    let is_copy =
        |part: &ast::Expr| matches!(part, ast::Expr::BinaryOp { op, .. } if *op == custom(LIKE_ITS_PEER));
    let may_be_array = |peer: &ast::Expr| {
        quoted(peer).is_none() && !matches!(peer, ast::Expr::Value(_)) && !has_part(peer, is_copy)
    };
    let Some(typed) = peers.iter().find(|peer| may_be_array(peer)).map(|peer| ast::Expr::clone(peer)) else {
        return;
    };
    for peer in peers.iter_mut().filter(|peer| looks_like_array(peer)) {
        **peer = binary(ast::Expr::clone(peer), custom(LIKE_ITS_PEER), typed.clone());
    }
}

/// `IS DISTINCT FROM` as an operator, if a side may be a quoted array. The binder asks no planner about that form.
pub(crate) fn distinct_from_quoted(test: &ast::Expr) -> Option<ast::Expr> {
    let (ast::Expr::IsDistinctFrom(left, right) | ast::Expr::IsNotDistinctFrom(left, right)) = test else {
        return None;
    };
    let differs = (looks_like_array(left) || looks_like_array(right))
        .then(|| binary(*left.clone(), custom(IS_DISTINCT), *right.clone()))?;
    Some(match test {
        ast::Expr::IsDistinctFrom(..) => differs,
        _ => ast::Expr::UnaryOp { op: UnaryOperator::Not, expr: nested(differs) },
    })
}

/// Earlier builds took the constant of `tags || 'x'` for an item, and their views and defaults keep that meaning. None can
/// be made so any more, as it is no array.
pub(crate) fn keep_quoted_item(expr: &mut ast::Expr) {
    if let ast::Expr::BinaryOp { left, op: op @ BinaryOperator::StringConcat, right } = expr
        && [left, right].iter().any(|side| quoted(side).is_some() && !looks_like_array(side))
    {
        *op = custom(JOINED_IN_A_VIEW);
    }
}

/// Binds the operators above. It comes before the other planners, which see what it leaves.
#[derive(Debug)]
pub(crate) struct QuotedOperands;

impl ExprPlanner for QuotedOperands {
    fn plan_binary_op(
        &self,
        mut raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let BinaryOperator::Custom(operator) = &raw.op else { return Ok(PlannerResult::Original(raw)) };
        Ok(match operator.as_str() {
            LIKE_ITS_PEER => PlannerResult::Planned(compared(raw, schema)?.left),
            IS_DISTINCT => {
                let RawBinaryExpr { left, right, .. } = compared(raw, schema)?;
                PlannerResult::Planned(binary_expr(left, Operator::IsDistinctFrom, right))
            }
            JOINED_IN_A_VIEW => {
                raw.op = BinaryOperator::StringConcat;
                let kinds = [raw.left.get_type(schema)?, raw.right.get_type(schema)?];
                for operand in [&mut raw.left, &mut raw.right] {
                    if let (Some(array), Expr::Literal(ScalarValue::Utf8(Some(text)), _)) =
                        (kinds.iter().find(|kind| kind.is_list()), &*operand)
                    {
                        *operand = typed(text, item_type(array))?;
                    }
                }
                PlannerResult::Original(raw)
            }
            _ => PlannerResult::Original(raw),
        })
    }
}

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
            Eq | NotEq | Lt | LtEq | Gt | GtEq => return compared(raw, schema).map(PlannerResult::Original),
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
fn compared(mut raw: RawBinaryExpr, schema: &DFSchema) -> Result<RawBinaryExpr> {
    for (array, constant) in [(0, 1), (1, 0)] {
        let operands = [&mut raw.left, &mut raw.right];
        if matches!(operands[constant], Expr::Literal(ScalarValue::Utf8(_), _))
            && let Ok(kind @ DataType::List(_)) = operands[array].get_type(schema)
        {
            *operands[constant] = as_array(operands[constant], &kind)?;
        }
    }
    Ok(raw)
}

fn joined(
    RawBinaryExpr { op, mut left, mut right }: RawBinaryExpr,
    schema: &DFSchema,
) -> Result<PlannerResult<RawBinaryExpr>> {
    let kinds = [left.get_type(schema)?, right.get_type(schema)?];
    if let [DataType::List(item), value] | [value, DataType::List(item)] = &kinds
        && common_number(item.data_type(), value).is_some()
    {
        let function = if kinds[0].is_list() { array_append_udf() } else { array_prepend_udf() };
        return Ok(PlannerResult::Planned(checked(function).call(vec![left, right])));
    }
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
