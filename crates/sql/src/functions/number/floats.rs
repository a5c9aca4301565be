//! Floats: no infinity or NaN out of finite operands, and only one NaN.
//!
//! Upstream difference: Arrow orders floats by their bits, so a NaN with its sign set, which is what x86 makes, sorts
//! first and does not equal the others.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use arrow::error::ArrowError;
use berth_types::Code;
use datafusion::error::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::scalar::ScalarValue;

use crate::error::wrap;

/// Passes on any `result` that is not a float. If it `divides`, the last operand is the divisor.
pub fn check(result: ArrayRef, operands: &[ColumnarValue], name: &str, divides: bool) -> Result<ArrayRef> {
    if all_finite(&result) {
        return Ok(result);
    }
    let doubles = |array: &ArrayRef| -> Result<_> {
        Ok(cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
    };
    let operands = operands.iter().map(|operand| doubles(&operand.to_array(result.len())?));
    let operands = operands.collect::<Result<Vec<_>>>()?;
    for (row, value) in doubles(&result)?.iter().enumerate() {
        if value.is_none_or(f64::is_finite) {
            continue;
        }
        let values: Vec<f64> = operands.iter().map(|operand| operand.value(row)).collect();
        if divides && values.last() == Some(&0.0) && !values[0].is_nan() {
            return Err(ArrowError::DivideByZero.into());
        }
        if values.iter().all(|value| value.is_finite()) {
            let values: Vec<_> = values.iter().map(|value| format!("{value:?}")).collect();
            let code = match name {
                "ln" | "log" | "log2" | "log10" => Code::InvalidLogarithm,
                "power" if value.is_some_and(f64::is_nan) => Code::InvalidPower,
                _ => Code::OutOfRange,
            };
            return Err(wrap(code.error(format!("{name}({}) has no finite result", values.join(", ")))));
        }
    }
    Ok(with_one_nan(result))
}

pub fn with_one_nan(array: ArrayRef) -> ArrayRef {
    if all_finite(&array) {
        return array;
    }
    match array.as_primitive_opt::<Float32Type>() {
        Some(floats) => Arc::new(floats.unary::<_, Float32Type>(|x| if x.is_nan() { f32::NAN } else { x })),
        None => {
            let doubles = array.as_primitive::<Float64Type>();
            Arc::new(doubles.unary::<_, Float64Type>(|x| if x.is_nan() { f64::NAN } else { x }))
        }
    }
}

pub fn one_nan(value: ScalarValue) -> ScalarValue {
    if matches!(value, ScalarValue::Float64(Some(x)) if x.is_nan()) { f64::NAN.into() } else { value }
}

pub fn round_to_even(doubles: &dyn Array) -> Result<ArrayRef, ArrowError> {
    Ok(Arc::new(doubles.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even)))
}

/// Also looks under NULLs, and never stops early, so that it is vectorised.
fn all_finite(array: &ArrayRef) -> bool {
    match array.data_type() {
        DataType::Float32 => {
            array.as_primitive::<Float32Type>().values().iter().fold(true, |all, x| all & x.is_finite())
        }
        DataType::Float64 => {
            array.as_primitive::<Float64Type>().values().iter().fold(true, |all, x| all & x.is_finite())
        }
        _ => true,
    }
}
