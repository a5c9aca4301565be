//! `round` and `trunc` to a constant number of places, which give a numeric with just that many.
//! A column has one scale, so places that vary by row are refused.
//!
//! Upstream difference: the result keeps its argument's type: a float, an integer, or a decimal with fewer places.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_types::NUMERIC;
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::scalar::ScalarValue;

use crate::functions::number::arithmetic::decimal::QUOTIENT_SCALE;
use crate::functions::number::digits::ROUND_AS_NUMERIC;
use crate::rules::casts::under_plain_cast;
use crate::typing::common_type::fold_digits;

/// More would leave a decimal too few digits before its point for a bigint.
const PLACES_MAX: i8 = 19;

/// `round`, `trunc`, `ceil` or `floor` of a plain numeric. With few places it is a decimal, which shows them all.
pub(super) fn of_wide(call: &ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    let mut call = call.clone();
    call.args.get_mut(1).map(|places| fold_digits(places, schema)).transpose()?;
    let count = match call.args.get(1).map(Expr::as_literal) {
        None => Some(0),
        Some(Some(ScalarValue::Int32(count))) => count.filter(|count| *count <= PLACES_MAX.into()),
        Some(_) => None,
    };
    let Some(count) = count else { return Ok(cast(Expr::ScalarFunction(call), NUMERIC)) };
    let rounded = match call.name() == "round" && count >= 0 {
        // The cast rounds, and needs no step between.
        true => under_plain_cast(&call.args[0]).unwrap_or(&call.args[0]).clone(),
        false => Expr::ScalarFunction(call),
    };
    Ok(cast(rounded, DataType::Decimal128(DECIMAL128_MAX_PRECISION, count.max(0) as i8)))
}

/// The call as a decimal with its places, unless it is one already. Its first argument is no float in PostgreSQL.
pub(super) fn with_all_places(call: &ScalarFunction, schema: &DFSchema) -> Result<Option<Expr>> {
    let [value, places] = &call.args[..] else { return Ok(None) };
    let (kind, mut places) = (&value.get_type(schema)?, places.clone());
    fold_digits(&mut places, schema)?;
    let Some(given) = places.as_literal() else {
        return not_impl_err!("{} of a numeric to a number of places that is not a constant", call.name());
    };
    let ScalarValue::Int32(Some(count)) = *given else { return Ok(None) };
    let places_max = match kind {
        DataType::Decimal128(precision, scale) => {
            PLACES_MAX.max((DECIMAL128_MAX_PRECISION - precision) as i8 + scale)
        }
        _ => PLACES_MAX,
    };
    if count > places_max.into() {
        return not_impl_err!("{} to {count} places, which may need over 38 digits", call.name());
    }
    let Ok(count) = i8::try_from(count) else { return Ok(None) };
    let decimal = |scale: i8| DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale.max(0));
    let rounded = match kind {
        // In one step, which leaves more room before the point.
        _ if let Some(number) = under_plain_cast(value).filter(|_| call.name() == "round" && count >= 0) => {
            number.clone()
        }
        DataType::Decimal128(_, scale) if *scale < count => value.clone(),
        _ if kind.is_integer() && count > 0 => value.clone(),
        _ if !kind.is_floating() => return Ok(None),
        _ if call.name() == "trunc" => {
            call.func.call(vec![cast(value.clone(), decimal(QUOTIENT_SCALE)), places.clone()])
        }
        _ if count < 0 => ROUND_AS_NUMERIC.call(call.args.clone()),
        // The cast rounds.
        _ => value.clone(),
    };
    Ok(Some(cast(rounded, decimal(count))))
}
