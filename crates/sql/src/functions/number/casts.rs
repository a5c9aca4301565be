//! Casts between numbers that round once, as PostgreSQL does, also in the items of arrays.
//!
//! Upstream difference: Arrow divides a decimal's digits as a float, which rounds twice. It makes an infinity of a double
//! that is too large for a real, and cuts the fraction off what becomes an integer.

use std::fmt::Display;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray, new_null_array};
use arrow::compute::{CastOptions, cast_with_options, concat};
use arrow::datatypes::{
    ArrowPrimitiveType, DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type, DecimalType,
    Float32Type, Float64Type,
};
use berth_types::{Code, NUMERIC};
use datafusion::error::Result;

use super::arithmetic::wide;
use super::digits::TO_DECIMAL;
use super::floats::round_to_even;
use crate::error::wrap;
use crate::functions::items::Items;
use crate::functions::scalar::Scalar;
use crate::literals::rounded_numeric;

/// Takes a value that Arrow [would cast otherwise](is_needed), and a NULL of the type that is wanted.
pub const CAST: Scalar = Scalar {
    name: "cast_number",
    takes: |kinds| matches!(kinds, [from, to] if is_needed(from, to)).then(|| kinds.to_vec()),
    gives: |kinds| kinds[1].clone(),
    compute: |arguments| convert(&arguments[0], arguments[1].data_type()),
};

/// For `TRY_CAST` of a number or an array of them: NULL where the cast fails.
pub const CAST_OR_NULL: Scalar = Scalar {
    name: "try_cast_number",
    takes: |kinds| matches!(kinds, [from, to] if is_between_numbers(from, to)).then(|| kinds.to_vec()),
    compute: |arguments| convert_or_null(&arguments[0], arguments[1].data_type()),
    ..CAST
};

/// A cast to a plain `numeric`, whose scale depends on its operand. The analyser makes it a cast once that is known.
pub const AS_NUMERIC: Scalar = Scalar {
    name: "as_numeric",
    takes: |kinds| (kinds.len() == 1).then(|| kinds.to_vec()),
    gives: |kinds| plain_numeric(&kinds[0]),
    compute: |arguments| convert(&arguments[0], &plain_numeric(arguments[0].data_type())),
};

/// The same for `TRY_CAST`.
pub const AS_NUMERIC_OR_NULL: Scalar = Scalar {
    name: "try_as_numeric",
    compute: |arguments| convert_or_null(&arguments[0], &plain_numeric(arguments[0].data_type())),
    ..AS_NUMERIC
};

/// The same for `numeric[]`.
pub const AS_NUMERICS: Scalar = Scalar {
    name: "as_numerics",
    gives: |kinds| match &kinds[0] {
        DataType::List(item) => DataType::new_list(plain_numeric(item.data_type()), true),
        other => DataType::new_list(plain_numeric(other), true),
    },
    compute: |arguments| convert(&arguments[0], &(AS_NUMERICS.gives)(&[arguments[0].data_type().clone()])),
    ..AS_NUMERIC
};

/// A plain `numeric` has at least these places, as room for the later rows of a recursive query or a new table.
pub const PLAIN_SCALE_MIN: i8 = 10;

fn plain_numeric(from: &DataType) -> DataType {
    let scale = match from {
        DataType::Decimal128(_, scale) => PLAIN_SCALE_MIN.max(*scale),
        _ if from.is_integer() || from.is_null() => PLAIN_SCALE_MIN,
        _ => return NUMERIC,
    };
    DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale)
}

pub fn is_needed(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        (List(from), List(to)) => is_needed(from.data_type(), to.data_type()),
        // One division is right if the float holds both the digits and the power of ten.
        (Decimal128(digits, places), Float64) => *places > 0 && (*digits > 15 || *places > 22),
        (Decimal128(digits, places), Float32) => *places >= 0 && (*digits > 7 || *places > 10),
        (Decimal256(..), _) => to.is_floating() || to.is_integer(),
        (Float32 | Float64, &NUMERIC) => true,
        (Float64, Float32) | (Float32 | Float64, Decimal128(..)) => true,
        (Float32 | Float64 | Decimal128(_, 1..), _) => to.is_integer(),
        _ => false,
    }
}

pub fn is_between_numbers(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::List(from), DataType::List(to)) => is_between_numbers(from.data_type(), to.data_type()),
        _ => from.is_numeric() && to.is_numeric(),
    }
}

/// Finds the rows that fail by halving.
fn convert_or_null(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let (rows, half) = (values.len(), values.len() / 2);
    match convert(values, to) {
        Ok(converted) => Ok(converted),
        Err(_) if half == 0 => Ok(new_null_array(to, rows)),
        Err(_) => {
            let [first, second] = [values.slice(0, half), values.slice(half, rows - half)];
            Ok(concat(&[&convert_or_null(&first, to)?, &convert_or_null(&second, to)?])?)
        }
    }
}

pub fn convert(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    use DataType::*;
    let strictly = |values: &ArrayRef, to: &DataType| {
        Ok(cast_with_options(values, to, &CastOptions { safe: false, ..CastOptions::default() })?)
    };
    match (values.data_type(), to) {
        (from, _) if !(is_needed(from, to) || from.is_list() && is_between_numbers(from, to)) => {
            strictly(values, to)
        }
        (_, List(item)) => {
            let Items { values: items, offsets } = Items::of(values);
            let items = convert(&items, item.data_type())?;
            Ok(Arc::new(ListArray::try_new(item.clone(), offsets, items, values.nulls().cloned())?))
        }
        (&Decimal128(_, places), Float64) => {
            let divisor = 10f64.powi(places.into());
            let is_exact = |units: i128| units.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && places <= 22;
            Ok(nearest::<Decimal128Type, Float64Type>(values, |units| {
                is_exact(units).then(|| units as i64 as f64 / divisor)
            }))
        }
        (Decimal128(..), Float32) => Ok(nearest::<Decimal128Type, Float32Type>(values, |_| None)),
        (Decimal256(..), Float32) => Ok(nearest::<Decimal256Type, Float32Type>(values, |_| None)),
        (Decimal256(..), Float64) => Ok(nearest::<Decimal256Type, Float64Type>(values, |_| None)),
        (from, &NUMERIC) => {
            let sure = if *from == Float32 { f32::DIGITS } else { f64::DIGITS } as usize;
            let read = |float: f64| rounded_numeric(&format!("{float:.*e}", sure - 1)).map_err(wrap);
            Ok(wide::checked(strictly(values, &Float64)?.as_primitive::<Float64Type>().try_unary(read)?)?)
        }
        (Decimal128(..) | Decimal256(..), _) => {
            strictly(&strictly(values, &Decimal128(DECIMAL128_MAX_PRECISION, 0))?, to)
        }
        (_, Float32) => {
            Ok(Arc::new(values.as_primitive::<Float64Type>().try_unary::<_, Float32Type, _>(real)?))
        }
        (_, Decimal128(..)) => (TO_DECIMAL.compute)(&[values.clone(), new_null_array(to, 0)]),
        _ => strictly(&round_to_even(&strictly(values, &Float64)?)?, to),
    }
}

/// Through their digits, unless `quickly` gives the float.
fn nearest<D: DecimalType<Native: Display>, T: ArrowPrimitiveType<Native: FromStr>>(
    decimals: &ArrayRef,
    quickly: impl Fn(D::Native) -> Option<T::Native>,
) -> ArrayRef {
    let decimals = decimals.as_primitive::<D>();
    let read = |units: D::Native| format!("{units}e{}", -decimals.scale()).parse().ok();
    let float = |units| quickly(units).or_else(|| read(units)).expect("a decimal's digits are a float's");
    Arc::new(decimals.unary::<_, T>(float))
}

fn real(double: f64) -> Result<f32> {
    let real = double as f32;
    if real.is_infinite() && double.is_finite() || real == 0.0 && double != 0.0 {
        return Err(wrap(Code::OutOfRange.error(format!("{double:e} is out of range for type real"))));
    }
    Ok(real)
}
