//! Comparisons of numerics, made again of what a table stores, so that its scan can skip rows and find buckets.
//!
//! It runs once constants are folded, and again once conditions have moved down to their tables.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, lit};

use crate::functions::keys::CANONICAL;
use crate::functions::number::casts::under_to_numeric;
use crate::functions::text::reading::stored_numeric;
use crate::numeric::{Numeric, Rounding};
use crate::search::{any_expression, rewrite_node};

/// A list that would have more is left as it is.
const SPELLINGS_MAX: usize = 4096;

/// For the expressions of one node.
pub(super) fn as_stored(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_read = |part: &Expr| {
        keyed(part).is_some_and(|it| under_to_numeric(it).is_some() || stored_numeric(it).is_some())
    };
    if !any_expression(&plan, is_read)? {
        return Ok(plan);
    }
    let rewrite = |expr: Expr, schema: &DFSchema| {
        Ok(rewritten(&expr, schema).map_or(Transformed::no(expr), Transformed::yes))
    };
    rewrite_node(plan, rewrite).data()
}

/// The value that `key` is the key of.
fn keyed(key: &Expr) -> Option<&Expr> {
    match key {
        Expr::ScalarFunction(call) if call.name() == CANONICAL.name => call.args.first(),
        _ => None,
    }
}

fn rewritten(test: &Expr, schema: &DFSchema) -> Option<Expr> {
    match test {
        Expr::InList(InList { expr, list, negated }) => among(keyed(expr)?, list, *negated, schema),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (keyed(left), keyed(right)) {
            (Some(left), Some(right)) => match (stored_numeric(left)?, op, stored_numeric(right)?) {
                ((left, 0), Operator::Eq | Operator::NotEq, (right, 0)) => {
                    Some(binary_expr(left.clone(), *op, right.clone()))
                }
                _ => None,
            },
            (Some(value), None) => with_constant(value, *op, right, schema),
            (None, Some(value)) => with_constant(value, op.swap()?, left, schema),
            (None, None) => None,
        },
        _ => None,
    }
}

fn with_constant(value: &Expr, operator: Operator, constant: &Expr, schema: &DFSchema) -> Option<Expr> {
    let rounding = match operator {
        Operator::Eq | Operator::NotEq => {
            return among(value, std::slice::from_ref(constant), operator == Operator::NotEq, schema);
        }
        Operator::Lt | Operator::GtEq => Rounding::Up,
        Operator::Gt | Operator::LtEq => Rounding::Down,
        _ => return None,
    };
    let fixed = under_to_numeric(value)?;
    let DataType::Decimal128(precision, scale) = fixed.get_type(schema).ok()? else { return None };
    let units = Numeric::of(constant.as_literal()?)?.fixed(precision, scale, rounding)?;
    Some(binary_expr(fixed.clone(), operator, lit(ScalarValue::Decimal128(Some(units), precision, scale))))
}

fn among(value: &Expr, constants: &[Expr], is_negated: bool, schema: &DFSchema) -> Option<Expr> {
    let numbers =
        constants.iter().map(|constant| Numeric::of(constant.as_literal()?)).collect::<Option<Vec<_>>>()?;
    let (stored, items): (_, Vec<_>) = match under_to_numeric(value) {
        Some(fixed) => {
            let DataType::Decimal128(precision, scale) = fixed.get_type(schema).ok()? else { return None };
            let held = numbers.iter().filter_map(|number| number.exactly_fixed(precision, scale));
            (fixed, held.map(|units| lit(ScalarValue::Decimal128(Some(units), precision, scale))).collect())
        }
        None => {
            let (text, zeros) = stored_numeric(value)?;
            (zeros == 0 || numbers.len() * (zeros + 1) <= SPELLINGS_MAX).then_some(())?;
            let texts = numbers.iter().flat_map(|number| spellings(number, zeros));
            (text, texts.map(|text| lit(ScalarValue::Utf8View(Some(text)))).collect())
        }
    };
    match &items[..] {
        [] => None,
        [only] if is_negated => Some(stored.clone().not_eq(only.clone())),
        [only] => Some(stored.clone().eq(only.clone())),
        _ => Some(stored.clone().in_list(items, is_negated)),
    }
}

/// With up to so many `zeros` at the end of its fraction.
fn spellings(number: &Numeric, zeros: usize) -> impl Iterator<Item = String> {
    let shortest = number.number().trimmed();
    let (text, zeros) = (shortest.to_string(), shortest.finite().map_or(0, |_| zeros));
    let point = if text.contains('.') { "" } else { "." };
    (0..=zeros).map(
        move |count| if count == 0 { text.clone() } else { format!("{text}{point}{}", "0".repeat(count)) },
    )
}
