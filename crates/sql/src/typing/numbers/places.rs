//! `round` and `trunc` to a constant number of places, which give a numeric with just that many.
//!
//! Upstream difference: the result keeps its argument's type: a float, an integer, or a decimal with fewer places.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, cast};
use datafusion::scalar::ScalarValue;

use crate::functions::number::arithmetic::decimal::QUOTIENT_SCALE;
use crate::functions::number::digits::ROUND_AS_NUMERIC;

/// More would leave a decimal too few digits before its point for a bigint.
const PLACES_MAX: i8 = 19;

/// The call as a decimal with its places, unless it is one already. `kind` is our type of a first argument that is
/// no float in PostgreSQL.
pub(super) fn with_all_places(call: &ScalarFunction, kind: &DataType) -> Option<Expr> {
    let [value, places] = &call.args[..] else { return None };
    let given = places.as_literal().filter(|places| places.data_type().is_integer())?;
    let Ok(ScalarValue::Int8(Some(count @ ..=PLACES_MAX))) = given.cast_to(&DataType::Int8) else {
        return None;
    };
    let decimal = |scale: i8| DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale.max(0));
    let rounded = match kind {
        DataType::Decimal128(_, scale) if *scale < count => value.clone(),
        _ if kind.is_integer() && count > 0 => value.clone(),
        _ if !kind.is_floating() => return None,
        _ if call.name() == "trunc" => {
            call.func.call(vec![cast(value.clone(), decimal(QUOTIENT_SCALE)), places.clone()])
        }
        _ if count < 0 => ROUND_AS_NUMERIC.call(call.args.clone()),
        // The cast rounds.
        _ => value.clone(),
    };
    Some(cast(rounded, decimal(count)))
}
