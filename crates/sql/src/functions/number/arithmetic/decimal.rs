//! Decimal arithmetic in 38 digits. A result is exact, or rounded far behind the point, or an error.
//! A quotient or a product is never rounded to zero. SQL comes here only for what is exact, and Substrait for all.
//!
//! Upstream difference: a quotient is cut off, four digits after its dividend's.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, Datum, Decimal128Array, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION as DIGITS_MAX, DataType, Decimal128Type, i256};
use arrow::error::ArrowError;

use super::Arithmetic;

/// Digits after the point in a quotient or an average. DataFusion's own keep four more than their input.
pub const QUOTIENT_SCALE: i8 = 16;
/// A product that might not fit is rounded to this, so that quotients can be multiplied.
const PRODUCT_SCALE: i8 = 20;

/// The decimal type that holds every value of `kind`, if there is one.
pub fn holding(kind: &DataType) -> Option<DataType> {
    let (precision, scale) = match kind {
        DataType::Decimal32(precision, scale)
        | DataType::Decimal64(precision, scale)
        | DataType::Decimal128(precision, scale) => (*precision, *scale),
        DataType::Null | DataType::Int8 | DataType::UInt8 | DataType::Int16 | DataType::UInt16 => (5, 0),
        DataType::Int32 | DataType::UInt32 => (10, 0),
        DataType::Int64 | DataType::UInt64 => (20, 0),
        _ => return None,
    };
    (scale >= 0).then_some(DataType::Decimal128(precision, scale))
}

/// Arrow's rules, except for quotients and for products that might not fit.
pub fn result_type(operation: Arithmetic, (p1, s1): (u8, i8), (p2, s2): (u8, i8)) -> DataType {
    let whole = [p1.saturating_sub(s1 as u8), p2.saturating_sub(s2 as u8)];
    let scale = s1.max(s2);
    let (precision, scale) = match operation {
        Arithmetic::Divide => (DIGITS_MAX, s1.max(QUOTIENT_SCALE)),
        Arithmetic::Multiply if p1 + p2 < DIGITS_MAX => (p1 + p2 + 1, s1 + s2),
        Arithmetic::Multiply => (DIGITS_MAX, (s1 + s2).min(scale.max(PRODUCT_SCALE))),
        Arithmetic::Remainder => (whole[0].min(whole[1]) + scale as u8, scale),
        _ => (whole[0].max(whole[1]) + scale as u8 + 1, scale),
    };
    DataType::Decimal128(precision.min(DIGITS_MAX), scale)
}

pub fn compute(
    operation: Arithmetic,
    left: &dyn Datum,
    right: &dyn Datum,
    kind: &DataType,
) -> Result<ArrayRef, ArrowError> {
    let scale_of = |datum: &dyn Datum| datum.get().0.as_primitive::<Decimal128Type>().scale();
    let DataType::Decimal128(precision, scale) = *kind else { unreachable!("{kind} is no decimal") };
    let (s1, s2) = (scale_of(left), scale_of(right));
    if let Some(result) = compute_small(operation, left, right, scale) {
        return Ok(Arc::new(result.with_precision_and_scale(precision, scale)?));
    }
    let result = match operation {
        Arithmetic::Divide => {
            let shift = power_of_ten(scale - s1 + s2)?;
            pairwise::<Decimal128Type>(left, right, |a, b| {
                let dividend = i256::from_i128(a).checked_mul(shift).ok_or_else(too_large)?;
                divide_keeping(dividend, i256::from_i128(b))
            })?
        }
        Arithmetic::Multiply if scale < s1 + s2 => {
            let shift = power_of_ten(s1 + s2 - scale)?;
            pairwise::<Decimal128Type>(left, right, |a, b| {
                divide_keeping(i256::from_i128(a).wrapping_mul(i256::from_i128(b)), shift)
            })?
        }
        _ => match operation.kernel(left, right) {
            Err(ArrowError::ArithmeticOverflow(_)) => return Err(too_large()),
            outcome => outcome?.as_primitive::<Decimal128Type>().clone(),
        },
    };
    let result = result.with_precision_and_scale(precision, scale)?;
    // An i128 holds some numbers of 39 digits, which Arrow would print without the last.
    if precision == DIGITS_MAX {
        result.validate_decimal_precision(precision).map_err(|_| too_large())?;
    }
    Ok(Arc::new(result))
}

/// Rounds, but not to zero.
fn divide_keeping(dividend: i256, divisor: i256) -> Result<i128, ArrowError> {
    match divide_rounding(dividend, divisor)? {
        0 if dividend != i256::ZERO => Err(too_large()),
        quotient => Ok(quotient),
    }
}

/// A sum or difference without a check, if its operands are small enough.
pub fn add_small(subtracts: bool, left: &dyn Datum, right: &dyn Datum, kind: DataType) -> Option<ArrayRef> {
    let DataType::Decimal128(_, scale) = kind else { return None };
    let operation = if subtracts { Arithmetic::Subtract } else { Arithmetic::Add };
    Some(Arc::new(compute_small(operation, left, right, scale)?.with_data_type(kind)))
}

/// Most decimals fit 64 bits. Their sums and products then have at most 38 digits, and need no check.
fn compute_small(
    operation: Arithmetic,
    left: &dyn Datum,
    right: &dyn Datum,
    scale: i8,
) -> Option<Decimal128Array> {
    let (left, right) = (Small::of(left)?, Small::of(right)?);
    let factor = |side: &Small| 10i64.checked_pow(u32::try_from(scale - side.values.scale()).ok()?);
    let times = |a: i64, b: i64| i128::from(a).wrapping_mul(i128::from(b));
    match operation {
        Arithmetic::Multiply if scale == left.values.scale() + right.values.scale() => {
            left.combine(&right, times)
        }
        Arithmetic::Add | Arithmetic::Subtract => {
            let sign = if operation == Arithmetic::Add { 1 } else { -1 };
            let (left_factor, right_factor) = (factor(&left)?, sign * factor(&right)?);
            left.combine(&right, |a, b| times(a, left_factor).wrapping_add(times(b, right_factor)))
        }
        _ => None,
    }
}

struct Small<'a> {
    values: &'a Decimal128Array,
    is_scalar: bool,
}

impl Small<'_> {
    fn of(datum: &dyn Datum) -> Option<Small<'_>> {
        let (values, is_scalar) = datum.get();
        let values = values.as_primitive::<Decimal128Type>();
        (!(is_scalar && values.is_null(0))).then_some(Small { values, is_scalar })
    }

    /// `None` if an operand turns out not to fit. That is found in the same pass, and without a branch.
    fn combine(&self, right: &Small, operation: impl Fn(i64, i64) -> i128) -> Option<Decimal128Array> {
        let beyond = |value: i128| (value >> 64) as i64 ^ (value as i64 >> 63);
        let (a, b, mut any) = (self.values, right.values, 0);
        let mut apply = |a: i128, b: i128| {
            any |= beyond(a) | beyond(b);
            operation(a as i64, b as i64)
        };
        let (values, nulls): (Vec<_>, _) =
            match (self.is_scalar, right.is_scalar, &a.values()[..], &b.values()[..]) {
                (true, _, &[a], values) => {
                    (values.iter().map(|b| apply(a, *b)).collect(), b.nulls().cloned())
                }
                (_, true, values, &[b]) => {
                    (values.iter().map(|a| apply(*a, b)).collect(), a.nulls().cloned())
                }
                (.., left, right) if left.len() == right.len() => (
                    left.iter().zip(right).map(|(a, b)| apply(*a, *b)).collect(),
                    NullBuffer::union(a.nulls(), b.nulls()),
                ),
                _ => return None,
            };
        (any == 0).then(|| Decimal128Array::new(values.into(), nulls))
    }
}

pub fn pairwise<T: ArrowPrimitiveType>(
    left: &dyn Datum,
    right: &dyn Datum,
    operation: impl Fn(T::Native, T::Native) -> Result<T::Native, ArrowError>,
) -> Result<PrimitiveArray<T>, ArrowError> {
    let ((left, left_is_scalar), (right, right_is_scalar)) = (left.get(), right.get());
    let at = |array: &PrimitiveArray<T>, row| array.is_valid(row).then(|| array.value(row));
    let (left, right) = (left.as_primitive(), right.as_primitive());
    let rows = if left_is_scalar { right.len() } else { left.len() };
    (0..rows)
        .map(|row| {
            let a = at(left, if left_is_scalar { 0 } else { row });
            let b = at(right, if right_is_scalar { 0 } else { row });
            a.zip(b).map(|(a, b)| operation(a, b)).transpose()
        })
        .collect()
}

/// Halves go away from zero.
pub fn divide_rounding(dividend: i256, divisor: i256) -> Result<i128, ArrowError> {
    let half = divisor.wrapping_abs() >> 1;
    let nudged = if dividend.is_negative() { dividend.checked_sub(half) } else { dividend.checked_add(half) };
    let quotient = nudged.ok_or_else(too_large)?.checked_div(divisor).ok_or(ArrowError::DivideByZero)?;
    quotient.to_i128().ok_or_else(too_large)
}

pub fn power_of_ten(exponent: i8) -> Result<i256, ArrowError> {
    i256::from_i128(10).checked_pow(exponent as u32).ok_or_else(too_large)
}

pub fn too_large() -> ArrowError {
    ArrowError::ArithmeticOverflow("a decimal needs more than 38 digits; cast it to double precision".into())
}

#[cfg(test)]
mod tests {
    use arrow::array::Scalar;

    use super::*;

    #[test]
    fn small_decimals_give_what_the_checked_kernels_give() {
        let values =
            [Some(0), Some(-7), None, Some(i128::from(i64::MAX)), Some(i128::from(i64::MIN)), Some(1 << 63)];
        let column = |values: &[Option<i128>], scale| {
            Decimal128Array::from(values.to_vec()).with_precision_and_scale(19, scale).unwrap()
        };
        for operation in [Arithmetic::Add, Arithmetic::Subtract, Arithmetic::Multiply] {
            for (s1, s2) in [(2, 2), (0, 18), (5, 1), (19, 0)] {
                for (a, b) in values.into_iter().flat_map(|a| values.map(|b| (a, b))) {
                    let (left, right) = (column(&[a, Some(3)], s1), column(&[b, Some(5)], s2));
                    let scalars = [&left, &right].map(|side| Scalar::new(side.slice(0, 1)));
                    let pairs: [[&dyn Datum; 2]; 3] =
                        [[&left, &right], [&scalars[0], &right], [&left, &scalars[1]]];
                    let kind = result_type(operation, (19, s1), (19, s2));
                    for [left, right] in pairs {
                        let numbers =
                            |result: ArrayRef| Vec::from_iter(result.as_primitive::<Decimal128Type>());
                        let expected = operation.kernel(left, right).map(numbers).unwrap();
                        assert_eq!(compute(operation, left, right, &kind).map(numbers).unwrap(), expected);
                    }
                }
            }
        }
    }
}
