//! PostgreSQL's `numeric`: decimal numbers of any size, each with its own scale, and NaN and the infinities.
//!
//! In a plan a numeric has one of two forms. It is *fixed*, a `Decimal128`, if all its values are known to have one scale
//! and at most 38 digits. Otherwise it is *variable*, a [`NUMERIC`](berth_types::NUMERIC), whose bytes `encoding` describes.
//!
//! An operation is tried on [`Small`] values first, the common ones then on [`Wide`] values, and it is made with [`Number`]s
//! if those overflow. All give the value and the scale that PostgreSQL 15 gives.

mod arithmetic;
pub mod encoding;
pub mod forms;
mod powers;
mod small;
mod text;
mod value;
mod wide;

use std::cmp::Ordering;

use berth_types::{Code, Error, Result};
use num_bigint::{BigInt, Sign};

pub use arithmetic::Rounding;
pub use small::{Small, short_ten_to, ten_to};
pub use value::Numeric;
pub use wide::Wide;

/// PostgreSQL's limits, before the point and after it.
pub const WHOLE_DIGITS_MAX: i64 = 131_072;
pub const SCALE_MAX: i64 = 16_383;
/// A quotient, a root, a power or a logarithm has about so many significant digits, or its operands' places,
const SURE_DIGITS: i64 = 16;
/// but no more places than these.
const ROUNDED_SCALE_MAX: i64 = 1000;

/// In SQL's order. Numbers that differ only in scale are equal.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Number {
    NegativeInfinity,
    Finite(Finite),
    Infinity,
    NaN,
}

/// It counts units of its last place.
#[derive(Debug, Clone)]
pub struct Finite {
    pub units: BigInt,
    /// Never negative.
    pub scale: i64,
}

impl Number {
    /// Refuses one that is too large.
    fn checked(value: Finite) -> Result<Number> {
        // A digit takes over three bits.
        let may_be_large = value.units.bits() as i64 > 3 * WHOLE_DIGITS_MAX;
        if value.scale > SCALE_MAX || may_be_large && value.exponent() > WHOLE_DIGITS_MAX {
            return Err(overflow());
        }
        Ok(Number::Finite(value))
    }

    pub fn finite(&self) -> Option<&Finite> {
        if let Number::Finite(value) = self { Some(value) } else { None }
    }

    pub fn small(&self) -> Option<Small> {
        let Finite { units, scale } = self.finite()?;
        Small::new(units.try_into().ok()?, *scale)
    }

    /// What it takes on the heap, in a box.
    pub fn bytes(&self) -> usize {
        size_of::<Number>() + self.finite().map_or(0, |value| value.units.bits() as usize / 8)
    }

    /// -1, 0 or 1. It is 0 for NaN.
    pub fn signum(&self) -> i32 {
        match self {
            Number::NegativeInfinity => -1,
            Number::Finite(value) => value.signum(),
            Number::Infinity => 1,
            Number::NaN => 0,
        }
    }

    /// An infinity with this sign. Without a sign it is NaN.
    fn infinite(signum: i32) -> Number {
        match signum {
            ..0 => Number::NegativeInfinity,
            0 => Number::NaN,
            1.. => Number::Infinity,
        }
    }
}

impl From<Small> for Number {
    fn from(value: Small) -> Number {
        Number::Finite(Finite { units: value.units.into(), scale: value.scale.into() })
    }
}

impl From<Wide> for Number {
    fn from(value: Wide) -> Number {
        let units = BigInt::from_signed_bytes_le(&value.units.to_le_bytes());
        Number::Finite(Finite { units, scale: value.scale.into() })
    }
}

impl From<i64> for Number {
    fn from(value: i64) -> Number {
        Number::Finite(value.into())
    }
}

impl From<i64> for Finite {
    fn from(value: i64) -> Finite {
        Finite { units: value.into(), scale: 0 }
    }
}

impl Finite {
    fn signum(&self) -> i32 {
        match self.units.sign() {
            Sign::Minus => -1,
            Sign::NoSign => 0,
            Sign::Plus => 1,
        }
    }

    fn is_zero(&self) -> bool {
        self.signum() == 0
    }

    /// Of its units. Zero has none.
    fn digits(&self) -> i64 {
        let at_least = (self.units.bits().saturating_sub(1) as f64 * std::f64::consts::LOG10_2) as i64;
        let has_more = |digits: &i64| self.units.magnitude() >= power_of_ten(*digits).magnitude();
        at_least + (at_least..).take_while(has_more).count() as i64
    }

    /// It is less than ten to this power, and at least a tenth of that.
    pub fn exponent(&self) -> i64 {
        self.digits() - self.scale
    }

    /// In units of a place that is not before its last.
    fn units_at(&self, scale: i64) -> BigInt {
        &self.units * power_of_ten(scale - self.scale)
    }
}

impl Ord for Finite {
    fn cmp(&self, other: &Finite) -> Ordering {
        let scale = self.scale.max(other.scale);
        self.units_at(scale).cmp(&other.units_at(scale))
    }
}

impl PartialOrd for Finite {
    fn partial_cmp(&self, other: &Finite) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Finite {
    fn eq(&self, other: &Finite) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Finite {}

fn power_of_ten(exponent: i64) -> BigInt {
    ten_to(exponent).map_or_else(|| BigInt::from(10).pow(exponent as u32), BigInt::from)
}

fn overflow() -> Error {
    Code::OutOfRange.error("value overflows numeric format")
}

fn division_by_zero() -> Error {
    Code::DivisionByZero.error("division by zero")
}

/// That of a result which cannot be exact, and whose first digit is guessed to stand for ten to the `first_place`.
fn rounded_scale(first_place: i64, operands_scale: i64) -> i64 {
    (SURE_DIGITS - first_place).max(operands_scale).min(ROUNDED_SCALE_MAX)
}

/// PostgreSQL keeps digits in groups of four, counted from the point, and guesses sizes from the first group. This gives
/// the power of 10,000 that the group stands for, and how many digits it has.
fn first_group(exponent: i64) -> (i64, i64) {
    ((exponent - 1).div_euclid(4), (exponent - 1).rem_euclid(4) + 1)
}

/// Each operand is given as the weight and the value of its [first group](first_group).
fn quotient_scale(dividend: (i64, u32), divisor: (i64, u32), operands_scale: i64) -> i64 {
    rounded_scale(4 * (dividend.0 - divisor.0 - i64::from(dividend.1 <= divisor.1)), operands_scale)
}

#[cfg(test)]
mod tests;
