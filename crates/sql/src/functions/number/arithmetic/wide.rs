//! Arithmetic in the type of a plain `numeric`, which has 38 digits on each side of its point.
//!
//! It holds every value of every other exact type, so whatever meets it becomes it.

use std::iter::once;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Datum, Decimal256Array};
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, i256};
use arrow::error::ArrowError;
use berth_types::NUMERIC;

use super::Arithmetic;
use super::decimal::{QUOTIENT_SCALE, pairwise};
use crate::functions::scalar::Scalar;
pub use crate::literals::units::{PLACES, digits, ten_to, widened};

pub fn is_wide(kind: &DataType) -> bool {
    matches!(kind, DataType::Decimal256(..))
}

/// Whether numbers of these types meet as plain numerics.
pub fn meet(kinds: &[DataType]) -> bool {
    kinds.iter().any(is_wide)
        && kinds.iter().all(|kind| kind.is_integer() || kind.is_decimal() || kind.is_null())
}

/// To a multiple of ten to the `dropped`, in such multiples. Halves go away from zero.
pub fn shortened(units: i256, dropped: i8) -> i256 {
    (units + units.signum() * (ten_to(dropped) >> 1)) / ten_to(dropped)
}

/// The units and the scale of the nearest decimal of 38 digits.
pub fn narrowed(units: i256) -> (i128, i8) {
    let dropped = (digits(units) - PLACES).clamp(0, PLACES);
    (shortened(units, dropped).as_i128(), PLACES - dropped)
}

pub fn too_large() -> ArrowError {
    ArrowError::ArithmeticOverflow(
        "a numeric has 38 digits on each side of its point; cast it to double precision".into(),
    )
}

pub fn checked(values: Decimal256Array) -> Result<ArrayRef, ArrowError> {
    values.validate_decimal_precision(DECIMAL256_MAX_PRECISION).map_err(|_| too_large())?;
    Ok(Arc::new(values.with_data_type(NUMERIC)))
}

pub fn compute(operation: Arithmetic, left: &dyn Datum, right: &dyn Datum) -> Result<ArrayRef, ArrowError> {
    checked(match operation {
        Arithmetic::Multiply => pairwise::<Decimal256Type>(left, right, product)?,
        Arithmetic::Divide => pairwise::<Decimal256Type>(left, right, quotient)?,
        _ => operation.kernel(left, right)?.as_primitive::<Decimal256Type>().clone(),
    })
}

/// Products and quotients from left to right, where a result under 1e-38 is [negligible](crate::rules::underflow).
/// It takes the operators as one text, and then the operands.
pub const PRODUCT_OR_ZERO: Scalar = Scalar {
    name: "numeric_product_or_zero",
    takes: |kinds| {
        let (steps, operands) = kinds.split_first()?;
        let taken = once(DataType::Utf8).chain(operands.iter().map(|_| NUMERIC));
        (steps.is_string() && meet(operands)).then(|| taken.collect())
    },
    gives: |_| NUMERIC,
    compute: |arguments| {
        let operands = Vec::from_iter(arguments[1..].iter().map(AsArray::as_primitive::<Decimal256Type>));
        let each = |(row, steps): (usize, Option<&str>)| {
            let steps = steps.filter(|_| operands.iter().all(|values| values.is_valid(row)))?;
            let rest = steps.bytes().zip(operands[1..].iter().map(|values| values.value(row)));
            Some(product_or_zero(operands[0].value(row), rest))
        };
        let rows = arguments[0].as_string::<i32>().iter().enumerate();
        Ok(checked(rows.map(|row| each(row).transpose()).collect::<Result<_, _>>()?)?)
    },
};

fn product_or_zero(mut units: i256, mut steps: impl Iterator<Item = (u8, i256)>) -> Result<i256, ArrowError> {
    while let Some((step, operand)) = steps.next() {
        let next =
            if step == b'/' { rounded_quotient(units, operand) } else { rounded_product(units, operand) }?;
        if next == i256::ZERO && units != i256::ZERO {
            return under_the_last_place(units, once((step, operand)).chain(steps));
        }
        units = Some(next).filter(|next| digits(*next) <= 2 * PLACES).ok_or_else(too_large)?;
    }
    Ok(units)
}

/// A later operand may make it large again. A double has the digits of a result of so few units, and of no other.
fn under_the_last_place(units: i256, steps: impl Iterator<Item = (u8, i256)>) -> Result<i256, ArrowError> {
    const UNITS_MAX: f64 = 1e12;
    let float = |units: i256| units.to_string().parse::<f64>().expect("it is an integer");
    let (mut units, one) = (float(units), float(ten_to(PLACES)));
    for (step, operand) in steps {
        match step {
            b'/' if operand == i256::ZERO => return Err(ArrowError::DivideByZero),
            b'/' => units /= float(operand) / one,
            _ => units *= float(operand) / one,
        }
    }
    if units.abs() < UNITS_MAX { Ok(i256::from(units.round() as i64)) } else { Err(too_large()) }
}

fn product(a: i256, b: i256) -> Result<i256, ArrowError> {
    not_zeroed(rounded_product(a, b)?, [a, b])
}

pub fn quotient(dividend: i256, divisor: i256) -> Result<i256, ArrowError> {
    not_zeroed(rounded_quotient(dividend, divisor)?, [dividend, divisor])
}

fn not_zeroed(result: i256, operands: [i256; 2]) -> Result<i256, ArrowError> {
    if result == i256::ZERO && !operands.contains(&i256::ZERO) { Err(too_large()) } else { Ok(result) }
}

/// By whole parts and fractions, so that no step needs more than 256 bits.
fn rounded_product(a: i256, b: i256) -> Result<i256, ArrowError> {
    let one = ten_to(PLACES);
    let [a_whole, b_whole] = [a / one, b / one];
    let [a_fraction, b_fraction] = [a - a_whole * one, b - b_whole * one];
    let last = shortened(a_fraction * b_fraction, PLACES);
    let sum = || a_whole.checked_mul(b)?.checked_add(a_fraction.checked_mul(b_whole)?)?.checked_add(last);
    sum().ok_or_else(too_large)
}

/// It has at least 16 places and 16 digits, and as many places as an operand uses.
fn rounded_quotient(dividend: i256, divisor: i256) -> Result<i256, ArrowError> {
    if divisor == i256::ZERO {
        return Err(ArrowError::DivideByZero);
    }
    let (mut rest, mut size) = (dividend.wrapping_abs(), divisor.wrapping_abs());
    let places = quotient_places(rest, size);
    // Long division needs room for a digit more than the divisor has.
    if digits(size) >= 2 * PLACES {
        (rest, size) = (shortened(rest, 1), shortened(size, 1));
    }
    let (room, mut due, mut units) = ((2 * PLACES - digits(size)).max(1), places, rest / size);
    rest -= units * size;
    while due > 0 {
        let (step, shifted) = (due.min(room), rest * ten_to(due.min(room)));
        let next = shifted / size;
        units = units
            .checked_mul(ten_to(step))
            .and_then(|units| units.checked_add(next))
            .ok_or_else(too_large)?;
        (rest, due) = (shifted - next * size, due - step);
    }
    let rounded = units.checked_add(i256::from(i32::from(rest >= size - rest)));
    let units = rounded.and_then(|units| units.checked_mul(ten_to(PLACES - places))).ok_or_else(too_large)?;
    Ok(units * dividend.signum() * divisor.signum())
}

/// PostgreSQL guesses a quotient's size from the first group of four digits in each operand.
fn quotient_places(dividend: i256, divisor: i256) -> i8 {
    let first_group = |units: i256| {
        let weight = (digits(units) - 1 - PLACES).div_euclid(4);
        let below = 4 * weight + PLACES;
        (weight, if below < 0 { units * ten_to(-below) } else { units / ten_to(below) })
    };
    let [(weight, group), (other_weight, other_group)] = [dividend, divisor].map(first_group);
    let weight = i16::from(weight - other_weight) - i16::from(group <= other_group);
    let least = (i16::from(QUOTIENT_SCALE) - 4 * weight).clamp(QUOTIENT_SCALE.into(), PLACES.into()) as i8;
    let holds =
        |places: &i8| [dividend, divisor].iter().all(|units| *units % ten_to(PLACES - places) == i256::ZERO);
    (least..PLACES).find(holds).unwrap_or(PLACES)
}
