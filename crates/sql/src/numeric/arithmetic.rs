//! Sums, products, quotients and rounding, of numbers of any size.

use berth_types::{Code, Result};
use num_bigint::{BigInt, Sign};
use num_integer::Integer;

use super::Number::{Infinity, NaN, NegativeInfinity};
use super::{
    Finite, Number, SCALE_MAX, WHOLE_DIGITS_MAX, division_by_zero, first_group, overflow, power_of_ten,
    quotient_scale,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rounding {
    /// Halves go away from zero.
    Nearest,
    TowardZero,
    Down,
    Up,
}

impl Rounding {
    /// Whether a value that lies between two others becomes the one that is further from zero.
    #[inline]
    pub(super) fn goes_out(self, is_negative: bool, is_half_or_more: bool) -> bool {
        match self {
            Rounding::Nearest => is_half_or_more,
            Rounding::TowardZero => false,
            Rounding::Down => is_negative,
            Rounding::Up => !is_negative,
        }
    }
}

pub(super) fn divided(dividend: &BigInt, divisor: &BigInt, rounding: Rounding) -> BigInt {
    let (quotient, rest) = dividend.div_rem(divisor);
    let is_negative = dividend.sign() != divisor.sign();
    let goes_out = rest.sign() != Sign::NoSign
        && rounding.goes_out(is_negative, rest.magnitude() * 2u8 >= *divisor.magnitude());
    quotient + i32::from(goes_out) * if is_negative { -1 } else { 1 }
}

impl Finite {
    pub(super) fn plus(&self, other: &Finite) -> Finite {
        let scale = self.scale.max(other.scale);
        Finite { units: self.units_at(scale) + other.units_at(scale), scale }
    }

    pub(super) fn negated(&self) -> Finite {
        Finite { units: -&self.units, scale: self.scale }
    }

    pub(super) fn times(&self, other: &Finite) -> Finite {
        Finite { units: &self.units * &other.units, scale: self.scale + other.scale }
    }

    /// The divisor is not zero.
    pub(super) fn over(&self, divisor: &Finite, scale: i64, rounding: Rounding) -> Finite {
        let shift = scale - self.scale + divisor.scale;
        let [dividend, divisor] =
            [(self, shift), (divisor, -shift)].map(|(side, shift)| &side.units * power_of_ten(shift.max(0)));
        Finite { units: divided(&dividend, &divisor, rounding), scale }
    }

    pub(super) fn quotient_scale(&self, divisor: &Finite) -> i64 {
        quotient_scale(self.first_groups(1), divisor.first_groups(1), self.scale.max(divisor.scale))
    }

    /// The weight of its [first group](first_group), and the value of so many groups from there on.
    pub(super) fn first_groups(&self, count: i64) -> (i64, u32) {
        if self.is_zero() {
            return (0, 0);
        }
        let weight = first_group(self.exponent()).0;
        let dropped = self.scale + 4 * (weight + 1 - count);
        let groups = &self.units * power_of_ten((-dropped).max(0)) / power_of_ten(dropped.max(0));
        (weight, groups.iter_u32_digits().next().unwrap_or(0))
    }

    /// Places that are negative are before the point.
    pub(super) fn rounded(&self, places: i64, rounding: Rounding) -> Finite {
        if places >= self.scale {
            return Finite { units: self.units_at(places), scale: places };
        }
        let kept = divided(&self.units, &power_of_ten(self.scale - places), rounding);
        Finite { units: kept * power_of_ten((-places).max(0)), scale: places.max(0) }
    }

    /// Its value, if it has no fraction.
    pub(super) fn whole(&self) -> Option<BigInt> {
        let (whole, fraction) = self.units.div_rem(&power_of_ten(self.scale));
        (fraction.sign() == Sign::NoSign).then_some(whole)
    }
}

impl Number {
    pub fn plus(&self, other: &Number) -> Result<Number> {
        Ok(match (self, other) {
            (Number::Finite(a), Number::Finite(b)) => return Number::checked(a.plus(b)),
            (Number::Finite(_), special) | (special, Number::Finite(_)) => special.clone(),
            _ if self == other => self.clone(),
            _ => NaN,
        })
    }

    pub fn minus(&self, other: &Number) -> Result<Number> {
        self.plus(&other.negated())
    }

    pub fn negated(&self) -> Number {
        self.finite().map_or(Number::infinite(-self.signum()), |value| Number::Finite(value.negated()))
    }

    pub fn abs(&self) -> Number {
        if self.signum() < 0 { self.negated() } else { self.clone() }
    }

    pub fn times(&self, other: &Number) -> Result<Number> {
        let Some((a, b)) = self.finite().zip(other.finite()) else {
            return Ok(Number::infinite(self.signum() * other.signum()));
        };
        let product = a.times(b);
        Number::checked(product.rounded(product.scale.min(SCALE_MAX), Rounding::Nearest))
    }

    pub fn over(&self, divisor: &Number) -> Result<Number> {
        self.divide(divisor, |a, b| a.over(b, a.quotient_scale(b), Rounding::Nearest))
    }

    /// SQL's `div`.
    pub fn whole_quotient(&self, divisor: &Number) -> Result<Number> {
        self.divide(divisor, |a, b| a.over(b, 0, Rounding::TowardZero))
    }

    fn divide(&self, divisor: &Number, finite: impl Fn(&Finite, &Finite) -> Finite) -> Result<Number> {
        match (self, divisor) {
            (NaN, _) | (_, NaN) => Ok(NaN),
            _ if divisor.signum() == 0 => Err(division_by_zero()),
            (Number::Finite(a), Number::Finite(b)) => Number::checked(finite(a, b)),
            (Number::Finite(_), _) => Ok(0.into()),
            (_, Number::Finite(_)) => Ok(Number::infinite(self.signum() * divisor.signum())),
            _ => Ok(NaN),
        }
    }

    pub fn remainder(&self, divisor: &Number) -> Result<Number> {
        match (self, divisor) {
            (NaN, _) | (_, NaN) => Ok(NaN),
            _ if divisor.signum() == 0 => Err(division_by_zero()),
            (Infinity | NegativeInfinity, _) => Ok(NaN),
            (_, Infinity | NegativeInfinity) => Ok(self.clone()),
            _ => self.aligned(divisor, |a, b| a % b),
        }
    }

    pub fn gcd(&self, other: &Number) -> Result<Number> {
        self.aligned(other, BigInt::gcd)
    }

    pub fn lcm(&self, other: &Number) -> Result<Number> {
        self.aligned(other, BigInt::lcm)
    }

    /// Of their units at the greater scale. It is NaN unless both are finite.
    fn aligned(&self, other: &Number, operation: impl Fn(&BigInt, &BigInt) -> BigInt) -> Result<Number> {
        let Some((a, b)) = self.finite().zip(other.finite()) else { return Ok(NaN) };
        let scale = a.scale.max(b.scale);
        Number::checked(Finite { units: operation(&a.units_at(scale), &b.units_at(scale)), scale })
    }

    /// Places that are negative are before the point.
    pub fn rounded(&self, places: i64, rounding: Rounding) -> Result<Number> {
        let Some(value) = self.finite() else { return Ok(self.clone()) };
        Number::checked(value.rounded(places.clamp(-WHOLE_DIGITS_MAX - 1, SCALE_MAX), rounding))
    }

    /// Without zeros at the end of its fraction.
    pub fn trimmed(&self) -> Number {
        let Some(value) = self.finite().filter(|value| value.scale > 0) else { return self.clone() };
        let zeros = value.units.to_string().bytes().rev().take_while(|digit| *digit == b'0').count() as i64;
        let places = if value.is_zero() { 0 } else { (value.scale - zeros).max(0) };
        Number::Finite(value.rounded(places, Rounding::TowardZero))
    }

    /// As a `numeric(precision, scale)`.
    pub fn fitted(&self, precision: i64, scale: i64) -> Result<Number> {
        match self.rounded(scale, Rounding::Nearest)? {
            NaN => Ok(NaN),
            Number::Finite(value) if value.is_zero() || value.exponent() <= precision - scale => {
                Ok(Number::Finite(value))
            }
            _ => Err(Code::OutOfRange.error(format!(
                "numeric field overflow: a numeric({precision},{scale}) must round to less than 1e{} in size",
                precision - scale
            ))),
        }
    }

    pub fn factorial(of: i64) -> Result<Number> {
        /// The next one has too many digits.
        const LARGEST: i64 = 32_177;
        match of {
            ..0 => Err(Code::OutOfRange.error("factorial of a negative number is undefined")),
            0..=LARGEST => Ok(Number::Finite(Finite { units: (2..=of).product(), scale: 0 })),
            _ => Err(overflow()),
        }
    }

    /// Of `count` values with this sum and this sum of squares. A `root` is the standard deviation.
    pub fn variance(
        count: u64,
        sum: &Number,
        squares: &Number,
        is_of_sample: bool,
        is_root: bool,
    ) -> Option<Number> {
        let freedom = count.checked_sub(is_of_sample.into()).filter(|freedom| *freedom > 0)?;
        let Some((sum, squares)) = sum.finite().zip(squares.finite()) else { return Some(NaN) };
        let [count, freedom] = [count, freedom].map(|count| Finite { units: count.into(), scale: 0 });
        let (spread, pairs) = (count.times(squares).plus(&sum.times(sum).negated()), count.times(&freedom));
        if spread.signum() <= 0 {
            return Some(0.into());
        }
        let variance = spread.over(&pairs, spread.quotient_scale(&pairs), Rounding::Nearest);
        Some(Number::Finite(if is_root { variance.sqrt(variance.scale) } else { variance }))
    }
}
