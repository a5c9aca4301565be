//! Roots, powers and logarithms. The scale of each result is PostgreSQL's, which guesses the result's size first.
//!
//! Series are summed in binary fractions, with so many bits to spare that the result is the nearest of its scale.

use std::f64::consts::{LN_10, LOG2_10, LOG10_E};

use berth_types::{Code, Result};
use num_bigint::{BigInt, Sign};
use num_integer::Integer;

use super::Number::{Infinity, NaN, NegativeInfinity};
use super::arithmetic::divided;
use super::{
    Finite, Number, ROUNDED_SCALE_MAX, Rounding, SURE_DIGITS, WHOLE_DIGITS_MAX, division_by_zero, overflow,
    power_of_ten, rounded_scale,
};

/// `exp` of so much overflows, and of minus so much is zero.
const EXP_ARGUMENT_MAX: f64 = 6000.0;
const SPARE_BITS: u64 = 64;

/// Enough for so many places.
fn bits_for(places: i64) -> u64 {
    (places.max(0) as f64 * LOG2_10) as u64 + SPARE_BITS
}

/// `2 * atanh(z)`, which is `ln((1 + z) / (1 - z))`. Both have so many bits after their point.
fn ln_of_ratio(z: BigInt, bits: u64) -> BigInt {
    let (sign, z) = z.into_parts();
    let (square, mut power, mut sum) = ((&z * &z) >> bits, z.clone(), z);
    for odd in (3u32..).step_by(2) {
        power = (power * &square) >> bits;
        if power.bits() == 0 {
            break;
        }
        sum += &power / odd;
    }
    BigInt::from_biguint(sign, sum << 1)
}

/// Of `x`, where both have so many bits after their point. The result's first digits are right, however large it is.
fn exp(x: &BigInt, bits: u64) -> BigInt {
    // The series is quick for a small argument, and each halving is undone by a squaring.
    let halvings = (x.bits() + bits.isqrt()).saturating_sub(bits);
    let inner = bits + 2 * halvings;
    let (x, mut term) = (x << halvings, BigInt::from(1) << inner);
    let mut sum = term.clone();
    for index in 1u32.. {
        term = ((term * &x) >> inner) / index;
        if term.bits() <= 1 {
            break;
        }
        sum += &term;
    }
    (0..halvings).fold(sum, |power, _| (&power * &power) >> inner) >> (2 * halvings)
}

impl Finite {
    fn of_binary(fraction: BigInt, bits: u64, scale: i64) -> Finite {
        let units = divided(&(fraction * power_of_ten(scale)), &(BigInt::from(1) << bits), Rounding::Nearest);
        Finite { units, scale }
    }

    /// Its product with a binary fraction, as another.
    fn times_binary(&self, fraction: BigInt) -> BigInt {
        fraction * &self.units / power_of_ten(self.scale)
    }

    fn abs(&self) -> Finite {
        Finite { units: self.units.magnitude().clone().into(), scale: self.scale }
    }

    /// It is not negative, and twice `scale` is at least its own.
    pub(super) fn sqrt(&self, scale: i64) -> Finite {
        // The root has one place more than is wanted, by which it is rounded.
        let scale_of_root = (scale + 1).max((self.scale + 1) / 2);
        let root = Finite { units: self.units_at(2 * scale_of_root).sqrt(), scale: scale_of_root };
        root.rounded(scale, Rounding::Nearest)
    }

    /// Of one that is positive, with so many bits after its point.
    fn ln(&self, bits: u64) -> BigInt {
        // It is a power of two, times something near 1. Roots bring that nearer still, which pays if many bits are wanted.
        let (unit, roots) = (power_of_ten(self.scale), bits.isqrt() / 16);
        let twos = self.units.bits() as i64 - unit.bits() as i64;
        let inner = bits + roots + 32;
        let one = BigInt::from(1) << inner;
        let near_one = (&self.units << (inner + (-twos).max(0) as u64)) / (unit << twos.max(0) as u64);
        let nearer = (0..roots).fold(near_one, |value, _| (value << inner).sqrt());
        let rest = ln_of_ratio(((&nearer - &one) << inner) / (&nearer + &one), inner) << roots;
        let of_twos = if twos == 0 { BigInt::ZERO } else { ln_of_ratio(one / 3, inner) * twos };
        (rest + of_twos) >> (inner - bits)
    }

    fn ln_to(&self, scale: i64) -> Finite {
        Finite::of_binary(self.ln(bits_for(scale)), bits_for(scale), scale)
    }

    /// PostgreSQL's guess of the power of ten that the first digit of its logarithm stands for.
    fn first_place_of_ln(&self) -> i64 {
        let from_one = self.plus(&Finite::from(-1));
        if from_one.abs() <= (Finite { units: 1.into(), scale: 1 }) {
            return if from_one.is_zero() { 0 } else { from_one.exponent() - 1 };
        }
        let (weight, groups) = self.first_groups(2);
        (f64::from(groups).ln() + (4 * (weight - 1)) as f64 * LN_10).abs().log10() as i64
    }

    /// `e` to the power of `exponent(bits)`, a binary fraction which is about `estimate`.
    fn exp_of(exponent: impl Fn(u64) -> BigInt, estimate: f64, scale: i64) -> Finite {
        let bits = bits_for(scale + (estimate * LOG10_E).max(0.0) as i64);
        Finite::of_binary(exp(&exponent(bits), bits), bits, scale)
    }

    /// To a power that is no fraction. Zero is raised to none that is negative.
    fn whole_power(&self, exponent: i32) -> Result<Finite> {
        const EXACT_BITS_MAX: u64 = 1 << 14;
        let (scale, times) = (rounded_scale(0, self.scale), exponent.unsigned_abs());
        if self.is_zero() {
            return Ok(Finite::from(i64::from(exponent == 0)).rounded(scale, Rounding::Nearest));
        }
        if self.units.bits().max(4 * self.scale as u64) * u64::from(times) <= EXACT_BITS_MAX {
            let power = Finite { units: self.units.pow(times), scale: self.scale * i64::from(times) };
            return Ok(match exponent {
                0.. => power.rounded(scale, Rounding::Nearest),
                _ => Finite::from(1).over(&power, scale, Rounding::Nearest),
            });
        }
        let logarithm = Number::Finite(self.abs().ln_to(20)).nearest::<f64>();
        let first_place = (logarithm * LOG10_E * f64::from(exponent)) as i64;
        if first_place > WHOLE_DIGITS_MAX {
            return Err(overflow());
        }
        if first_place < -scale - 1 {
            return Ok(Finite { units: BigInt::ZERO, scale });
        }
        // By repeated squaring, of fractions whose errors are too small to grow into the result's places.
        let bits = bits_for(scale + first_place.max(0)) + SPARE_BITS;
        let (units, unit) = (self.units.clone(), power_of_ten(self.scale));
        let base = if exponent < 0 { (unit << bits) / units } else { (units << bits) / unit };
        let step = |power: BigInt, bit: u32| match (&power * &power) >> bits {
            square if times >> bit & 1 == 1 => (square * &base) >> bits,
            square => square,
        };
        Ok(Finite::of_binary(
            (0..=times.max(1).ilog2()).rev().fold(BigInt::from(1) << bits, step),
            bits,
            scale,
        ))
    }

    /// It is not zero, and if it is negative the exponent is whole.
    fn power_by_logarithm(&self, exponent: &Finite) -> Result<Finite> {
        // The scale follows from a logarithm of 8 digits.
        let (base, extra) = (self.abs(), bits_for(exponent.exponent()));
        let places = (8 - base.first_place_of_ln()).max(0);
        let guess = base.ln_to(places).times(exponent).rounded(places, Rounding::Nearest);
        let guess = Number::Finite(guess).nearest::<f64>();
        if guess >= EXP_ARGUMENT_MAX {
            return Err(overflow());
        }
        if guess <= -EXP_ARGUMENT_MAX {
            return Ok(Finite { units: BigInt::ZERO, scale: ROUNDED_SCALE_MAX });
        }
        let scale = rounded_scale((guess * LOG10_E) as i64, base.scale.max(exponent.scale));
        let power =
            Finite::exp_of(|bits| exponent.times_binary(base.ln(bits + extra)) >> extra, guess, scale);
        let is_negative = self.signum() < 0 && exponent.whole().is_some_and(|whole| whole.is_odd());
        Ok(if is_negative { power.negated() } else { power })
    }
}

impl Number {
    pub fn sqrt(&self) -> Result<Number> {
        if self.signum() < 0 {
            return Err(Code::InvalidPower.error("cannot take square root of a negative number"));
        }
        let Some(value) = self.finite() else { return Ok(self.clone()) };
        Ok(Number::Finite(value.sqrt(rounded_scale(2 * value.first_groups(1).0 + 1, value.scale))))
    }

    pub fn exp(&self) -> Result<Number> {
        let value = match self {
            Number::Finite(value) => value,
            NegativeInfinity => return Ok(0.into()),
            _ => return Ok(self.clone()),
        };
        let estimate = self.nearest::<f64>();
        let scale = rounded_scale((estimate * LOG10_E).clamp(-2000.0, 2000.0) as i64, value.scale);
        match estimate {
            EXP_ARGUMENT_MAX.. => Err(overflow()),
            _ if estimate <= -EXP_ARGUMENT_MAX => Ok(Number::Finite(Finite { units: BigInt::ZERO, scale })),
            _ => {
                let exponent = |bits| value.times_binary(BigInt::from(1) << bits);
                Ok(Number::Finite(Finite::exp_of(exponent, estimate, scale)))
            }
        }
    }

    pub fn ln(&self) -> Result<Number> {
        self.check_has_logarithm()?;
        let Some(value) = self.finite() else { return Ok(self.clone()) };
        Ok(Number::Finite(value.ln_to(rounded_scale(value.first_place_of_ln(), value.scale))))
    }

    /// Of `value`, with this as the base.
    pub fn log(&self, value: &Number) -> Result<Number> {
        if *self == NaN || *value == NaN {
            return Ok(NaN);
        }
        self.check_has_logarithm().and(value.check_has_logarithm())?;
        let (base, value) = match (self, value) {
            (Number::Finite(base), Number::Finite(value)) => (base, value),
            (Infinity, Infinity) => return Ok(NaN),
            (Infinity, _) => return Ok(0.into()),
            _ => return Ok(Infinity),
        };
        if *base == 1.into() {
            return Err(division_by_zero());
        }
        let [of_base, of_value] = [base, value].map(Finite::first_place_of_ln);
        let scale = rounded_scale(of_value - of_base, base.scale.max(value.scale));
        let bits = bits_for(scale + of_value.max(0) - 2 * of_base.min(0));
        let units = divided(&(value.ln(bits) * power_of_ten(scale)), &base.ln(bits), Rounding::Nearest);
        Number::checked(Finite { units, scale })
    }

    fn check_has_logarithm(&self) -> Result<()> {
        match self.signum() {
            ..0 => Err(Code::InvalidLogarithm.error("cannot take logarithm of a negative number")),
            0 if *self != NaN => Err(Code::InvalidLogarithm.error("cannot take logarithm of zero")),
            _ => Ok(()),
        }
    }

    pub fn power(&self, exponent: &Number) -> Result<Number> {
        let one = Number::from(1);
        if *self == NaN || *exponent == NaN {
            return Ok(if *self == one || *exponent == 0.into() { one } else { NaN });
        }
        if self.signum() == 0 && exponent.signum() < 0 {
            return Err(Code::InvalidPower.error("zero raised to a negative power is undefined"));
        }
        let whole = exponent.finite().map(Finite::whole);
        if self.signum() < 0 && whole == Some(None) {
            return Err(Code::InvalidPower
                .error("a negative number raised to a non-integer power yields a complex result"));
        }
        let (base, exponent) = match (self, exponent) {
            (Number::Finite(base), Number::Finite(exponent)) => (base, exponent),
            _ if self.abs() == one || exponent.signum() == 0 => return Ok(one),
            _ if (self.abs() > one) != (exponent.signum() > 0) => return Ok(0.into()),
            _ if self.signum() < 0 && whole.flatten().is_some_and(|whole| whole.is_odd()) => {
                return Ok(NegativeInfinity);
            }
            _ => return Ok(Infinity),
        };
        Number::checked(match whole.flatten().and_then(|whole| i32::try_from(whole).ok()) {
            Some(whole) => base.whole_power(whole)?,
            None if base.units.sign() == Sign::NoSign => Finite { units: BigInt::ZERO, scale: SURE_DIGITS },
            None => base.power_by_logarithm(exponent)?,
        })
    }
}
