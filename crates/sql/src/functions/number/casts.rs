//! Casts between numbers that round once, as PostgreSQL does, also in the items of arrays.
//!
//! Upstream difference: Arrow divides a decimal's digits as a float, which rounds twice. It makes an infinity of a double
//! that is too large for a real, and cuts the fraction off what becomes an integer.

use std::fmt::{Debug, Display};
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray, PrimitiveArray, new_null_array};
use arrow::compute::{CastOptions, cast_with_options, concat};
use arrow::datatypes::{
    ArrowPrimitiveType, DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type, DecimalType,
    Float32Type, Float64Type, Int16Type, Int32Type, Int64Type,
};
use berth_types::{Code, NUMERIC};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, cast, lit};
use datafusion::scalar::ScalarValue;

use super::arithmetic::decimal::holding;
use super::column;
use super::digits::TO_DECIMAL;
use super::floats::round_to_even;
use crate::error::wrap;
use crate::functions::items::Items;
use crate::functions::scalar::Scalar;
use crate::literals;
use crate::numeric::{Number, Numeric, Rounding, Small, ten_to};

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

/// From the fixed form of a numeric to the variable one. The planner knows that it changes no value.
pub const TO_NUMERIC: Scalar = Scalar {
    name: "to_numeric",
    takes: |kinds| matches!(kinds, [DataType::Decimal128(_, 0..)]).then(|| kinds.to_vec()),
    gives: |_| NUMERIC,
    compute: |arguments| column::variable(&arguments[0]),
};

/// A cast between numbers or arrays of them, that [`is_needed`].
pub fn call(value: Expr, from: &DataType, to: &DataType) -> Result<Expr> {
    let null = ScalarValue::try_from(to)?;
    // An INSERT has thousands of constants, and a call would be folded for each.
    let fold = |constant: &ScalarValue| ScalarValue::try_from_array(&convert(&constant.to_array()?, to)?, 0);
    Ok(match (value.as_literal().map(fold), holding(from)) {
        (Some(Ok(constant)), _) => lit(constant),
        (_, Some(fixed)) if *to == NUMERIC => {
            TO_NUMERIC.call(vec![if fixed == *from { value } else { cast(value, fixed) }])
        }
        _ => CAST.call(vec![value, lit(null)]),
    })
}

/// The operand, if `value` only changes its form to the variable one.
pub fn under_to_numeric(value: &Expr) -> Option<&Expr> {
    match value {
        Expr::ScalarFunction(call) if call.name() == TO_NUMERIC.name => call.args.first(),
        _ => None,
    }
}

pub fn is_needed(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        (List(from), List(to)) => is_needed(from.data_type(), to.data_type()),
        // One division is right if the float holds both the digits and the power of ten.
        (Decimal128(digits, places), Float64) => *places > 0 && (*digits > 15 || *places > 22),
        (Decimal128(digits, places), Float32) => *places >= 0 && (*digits > 7 || *places > 10),
        (Decimal256(..), _) if to.is_floating() || to.is_integer() => true,
        (&NUMERIC, other) | (other, &NUMERIC) => other.is_numeric(),
        (Float64, Float32) | (Float32 | Float64, Decimal128(..)) => true,
        // Arrow rounds too, but DataFusion would take its cast out of a comparison with a constant.
        (Decimal128(_, places @ 0..), Decimal128(_, fewer)) => fewer < places,
        (Float32 | Float64 | Decimal128(_, 1..), _) => to.is_integer(),
        _ => false,
    }
}

pub fn is_between_numbers(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::List(from), DataType::List(to)) => is_between_numbers(from.data_type(), to.data_type()),
        _ => [from, to].iter().all(|kind| kind.is_numeric() || **kind == NUMERIC),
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
        (&Decimal128(_, places), &Decimal128(precision, scale)) => {
            let each = |units| {
                Numeric::Small(Small { units, scale: places as u8 })
                    .fixed(precision, scale, Rounding::Nearest)
                    .ok_or(())
            };
            match values.as_primitive::<Decimal128Type>().try_unary::<_, Decimal128Type, _>(each) {
                Ok(rounded) => Ok(Arc::new(rounded.with_data_type(to.clone()))),
                Err(()) => from_numerics(values, to),
            }
        }
        (&NUMERIC, _) => from_numerics(values, to),
        (from, &NUMERIC) if from.is_floating() => {
            let sure = if *from == Float64 { f64::DIGITS } else { f32::DIGITS };
            let doubles = strictly(values, &Float64)?;
            let each = |float: Option<f64>| Ok(float.map(|float| Number::of_float(float, sure).into()));
            column::collect(doubles.as_primitive::<Float64Type>().iter().map(each))
        }
        (from, &NUMERIC) => match holding(from) {
            Some(fixed) => column::variable(&strictly(values, &fixed)?),
            None => column::parse(strictly(values, &Utf8View)?.as_string_view().iter(), |text| {
                literals::number(text).map(Some)
            }),
        },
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

fn from_numerics(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    fn each<T: ArrowPrimitiveType>(
        values: &ArrayRef,
        to: &DataType,
        quickly: impl Fn(&Numeric) -> Option<T::Native>,
        slowly: impl Fn(Number) -> berth_types::Result<T::Native>,
    ) -> Result<ArrayRef> {
        let convert =
            |value: Numeric| quickly(&value).map_or_else(|| column::slowly(|| slowly(value.number())), Ok);
        let results = column::rows(values).map(|value| value.map(convert).transpose());
        Ok(Arc::new(results.collect::<Result<PrimitiveArray<T>>>()?.with_data_type(to.clone())))
    }
    fn whole<T: TryFrom<i128>>(value: &Numeric) -> Option<T> {
        value.fixed(DECIMAL128_MAX_PRECISION, 0, Rounding::Nearest)?.try_into().ok()
    }
    fn float<T: FromStr<Err: Debug> + Copy + Into<f64>>(value: Number, kind: &str) -> berth_types::Result<T> {
        literals::float(kind, &value.to_string())
    }
    match *to {
        DataType::Int16 => each::<Int16Type>(values, to, whole, |value| value.integer("smallint")),
        DataType::Int32 => each::<Int32Type>(values, to, whole, |value| value.integer("integer")),
        DataType::Int64 => each::<Int64Type>(values, to, whole, |value| value.integer("bigint")),
        DataType::Float32 => each::<Float32Type>(values, to, |_| None, |value| float(value, "real")),
        DataType::Float64 => {
            let quickly = |value: &Numeric| {
                let Small { units, scale } = value.small()?;
                exact_double(units, scale as i8).or_else(|| format!("{units}e-{scale}").parse().ok())
            };
            each::<Float64Type>(values, to, quickly, |value| float(value, "double precision"))
        }
        DataType::Decimal128(precision, scale) => {
            let refuse = |value: Number| {
                value.fitted(precision.into(), scale.into())?;
                Err(Code::Unsupported
                    .error(format!("not supported: {value} as a numeric({precision},{scale})")))
            };
            each::<Decimal128Type>(
                values,
                to,
                |value| value.fixed(precision, scale, Rounding::Nearest),
                refuse,
            )
        }
        // It is a key of a window's RANGE, and must not be rounded.
        DataType::Decimal256(precision, scale) => {
            let exactly = |value: Number| {
                let fitted =
                    value.fitted(precision.into(), scale.into()).ok().filter(|fitted| *fitted == value);
                let units = fitted.and_then(|fitted| fitted.finite()?.units.to_string().parse().ok());
                units.ok_or_else(|| {
                    Code::OutOfRange.error(format!("here a numeric must fit a numeric({precision},{scale})"))
                })
            };
            each::<Decimal256Type>(values, to, |_| None, exactly)
        }
        _ => convert(
            &from_numerics(values, if to.is_integer() { &DataType::Int64 } else { &DataType::Float64 })?,
            to,
        ),
    }
}

/// One division is right if a double holds both the digits and the power of ten.
fn exact_double(units: i128, places: i8) -> Option<f64> {
    let divisor =
        ten_to(places.into()).filter(|_| units.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && places <= 22)?;
    Some(units as i64 as f64 / divisor as f64)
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
