//! `div`. Truncating an ordinary quotient would not do, since that has been rounded.
//!
//! Upstream gap: there is no `div`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array};
use arrow::compute::try_binary;
use arrow::datatypes::{
    ArrowNativeTypeOp, DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type,
};
use berth_types::NUMERIC;
use datafusion::error::Result;

use super::arithmetic::decimal::too_large;
use super::arithmetic::wide::is_wide;
use crate::functions::scalar::{Scalar, is_untyped};

const WHOLE: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0);
/// As in a cast to a plain `NUMERIC`.
const OTHER_SCALE: i8 = 10;

pub const DIV: Scalar = Scalar { name: "div", takes: one_scale, gives: |_| WHOLE, compute: divide };

fn one_scale(kinds: &[DataType]) -> Option<Vec<DataType>> {
    let scale = |kind: &DataType| match kind {
        DataType::Decimal128(_, scale) => Some(*scale),
        _ if kind.is_integer() => Some(0),
        _ => (kind.is_floating() || is_untyped(kind)).then_some(OTHER_SCALE),
    };
    let [left, right] = kinds else { return None };
    if kinds.iter().any(is_wide) {
        return Some(vec![NUMERIC; 2]);
    }
    Some(vec![DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale(left)?.max(scale(right)?)); 2])
}

fn divide(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let quotients: Decimal128Array = if is_wide(arguments[0].data_type()) {
        let [left, right] = [0, 1].map(|side| arguments[side].as_primitive::<Decimal256Type>());
        try_binary(left, right, |a, b| a.div_checked(b)?.to_i128().ok_or_else(too_large))?
    } else {
        let [left, right] = [0, 1].map(|side| arguments[side].as_primitive::<Decimal128Type>());
        try_binary(left, right, i128::div_checked)?
    };
    quotients.validate_decimal_precision(DECIMAL128_MAX_PRECISION)?;
    Ok(Arc::new(quotients.with_data_type(WHOLE)))
}
