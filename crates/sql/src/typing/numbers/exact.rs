//! Calls of which PostgreSQL has one version for floats and another for numerics.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION as DIGITS_MAX, DataType};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::scalar::ScalarValue;

use crate::functions::number::arithmetic::wide::is_wide;
use crate::functions::number::powers::{LN, LOG, POWER, SQRT, SQUARE};
use crate::rules::casts::under_plain_cast;

/// The version for numerics, unless an argument is a float that only stands for one.
pub(super) fn of_numerics(call: &ScalarFunction, schema: &DFSchema) -> Option<Expr> {
    let (function, base) = match (call.name(), call.args.len()) {
        ("sqrt", 1) => (SQRT, None),
        ("ln", 1) => (LN, None),
        ("log" | "log10", 1) => (LOG, Some(lit(10))),
        ("log", 2) => (LOG, None),
        ("power", 2) => (POWER, None),
        _ => return None,
    };
    let is_exact =
        |value: &Expr| value.get_type(schema).is_ok_and(|kind| kind.is_integer() || kind.is_decimal());
    call.args.iter().all(is_exact).then_some(())?;
    let mut arguments: Vec<Expr> = base.into_iter().chain(call.args.iter().cloned()).collect();
    // A constant with many digits before its point gets fewer after it. Past all decimals it stays a float.
    if function == POWER
        && let [Some(base), Some(exponent)] = [0, 1].map(|at| constant(&arguments[at]))
        && let DataType::Decimal128(_, scale) = POWER.call(arguments.clone()).get_type(schema).ok()?
        && let room = f64::from(DIGITS_MAX - 1) - (base.abs().log10() * exponent + 1e-9).floor()
        && base != 0.0
        && room < scale.into()
    {
        (room >= 0.0).then_some(())?;
        arguments.push(lit(ScalarValue::Decimal128(None, DIGITS_MAX, room as i8)));
    } else if function == POWER
        && constant(&arguments[1]) == Some(2.0)
        && !is_wide(&arguments[0].get_type(schema).ok()?)
    {
        // Without the places that a cast has only added.
        let base = under_plain_cast(&arguments[0]).filter(|value| is_exact(value));
        return Some(SQUARE.call(vec![base.unwrap_or(&arguments[0]).clone()]));
    }
    Some(function.call(arguments))
}

pub(super) fn constant(value: &Expr) -> Option<f64> {
    let varies = |part: &Expr| {
        Ok(matches!(part, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_)))
    };
    (!value.exists(varies).ok()?).then_some(())?;
    let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
    let float = simplifier.coerce(cast(value.clone(), DataType::Float64), &DFSchema::empty()).ok()?;
    match simplifier.simplify(float).ok()? {
        Expr::Literal(ScalarValue::Float64(number), _) => number,
        _ => None,
    }
}
