//! Comparisons of a decimal with a constant that is too large for it.
//!
//! Upstream difference: coercion keeps the greater scale within 38 digits, so such a constant overflows. It compares as
//! the first number beyond those digits does, which 128 bits still hold.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION as DIGITS_MAX, DataType};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, Volatility, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::scalar::ScalarValue;

use super::compares;

pub(super) fn saturate(comparison: &mut Expr, schema: &DFSchema) {
    let (value, others): (&mut Expr, Vec<&mut Expr>) = match comparison {
        Expr::BinaryExpr(test) if compares(test.op) => (&mut test.left, vec![&mut test.right]),
        Expr::Between(test) => (&mut test.expr, vec![&mut test.low, &mut test.high]),
        Expr::InList(test) => (&mut test.expr, test.list.iter_mut().collect()),
        _ => return,
    };
    // Two that are both too large would become equal.
    let sides = match may_overflow(value, schema) {
        None => others,
        Some(_) if others.iter().all(|other| may_overflow(other, schema).is_none()) => vec![value],
        Some(_) => return,
    };
    for side in sides {
        if let Some(limit) = limit_for(side, schema) {
            *side = limit;
        }
    }
}

/// The operand of a cast to a decimal that has too few digits before the point for it, and that decimal's scale.
fn may_overflow<'a>(side: &'a Expr, schema: &DFSchema) -> Option<(&'a Expr, i8)> {
    let Expr::Cast(Cast { expr, field }) = side else { return None };
    let &DataType::Decimal128(DIGITS_MAX, scale) = field.data_type() else { return None };
    let (digits, places) = match expr.get_type(schema).ok()? {
        DataType::Decimal128(digits, places) => (digits, places),
        DataType::Int64 => (19, 0),
        _ => return None,
    };
    (i16::from(digits) - i16::from(places) + i16::from(scale) > DIGITS_MAX.into()).then_some((expr, scale))
}

fn limit_for(side: &Expr, schema: &DFSchema) -> Option<Expr> {
    let (constant, scale) = may_overflow(side, schema).filter(|(value, _)| is_constant(value))?;
    let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
    let (units, places) = match *simplifier.simplify(constant.clone()).ok()?.as_literal()? {
        ScalarValue::Decimal128(Some(units), _, places) => (units, places),
        ScalarValue::Int64(Some(units)) => (units.into(), 0),
        _ => return None,
    };
    let limit = 10i128.pow(DIGITS_MAX.into());
    let scaled = units.saturating_mul(10i128.checked_pow(u32::try_from(scale - places).ok()?)?);
    let saturated = ScalarValue::Decimal128(Some(limit * units.signum()), DIGITS_MAX, scale);
    (scaled.saturating_abs() >= limit).then(|| lit(saturated))
}

fn is_constant(value: &Expr) -> bool {
    let varies = |part: &Expr| {
        Ok(match part {
            Expr::Literal(..) | Expr::Cast(_) | Expr::Negative(_) | Expr::BinaryExpr(_) | Expr::Alias(_) => {
                false
            }
            Expr::ScalarFunction(call) => call.func.signature().volatility != Volatility::Immutable,
            _ => true,
        })
    };
    matches!(value.exists(varies), Ok(false))
}
