//! Numbers that fit 128 bits. Each operation gives `None` where a [`Number`](super::Number) is needed, also for an error.

use std::cmp::Ordering;

use arrow::datatypes::i256;

use super::{Rounding, first_group, quotient_scale, rounded_scale};

/// It counts units of its last place.
#[derive(Debug, Clone, Copy, Default)]
pub struct Small {
    pub units: i128,
    /// At most [`Small::SCALE_MAX`].
    pub scale: u8,
}

const POWERS: [i128; 39] = {
    let (mut powers, mut exponent) = ([1; 39], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

#[inline]
pub fn ten_to(exponent: i64) -> Option<i128> {
    POWERS.get(exponent as usize).copied()
}

/// For up to 18 places, and whether that is so.
#[inline(always)]
pub fn short_ten_to(places: u8) -> (i64, bool) {
    (POWERS[usize::from(places % 32)] as i64, places <= 18)
}

/// Most factors fit 64 bits, and then need no check.
#[inline]
fn times(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    }
}

#[inline]
fn divided(dividend: i128, divisor: i128, rounding: Rounding) -> Option<i128> {
    let quotient = match (i64::try_from(dividend), i64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => dividend.checked_div(divisor)?.into(),
        _ => dividend.checked_div(divisor)?,
    };
    let (rest, signum) =
        ((dividend - quotient.wrapping_mul(divisor)).unsigned_abs(), dividend.signum() * divisor.signum());
    let is_half = rest >= divisor.unsigned_abs() - rest;
    Some(quotient + if rest != 0 && rounding.goes_out(signum < 0, is_half) { signum } else { 0 })
}

/// The nearest whole number, where only the product needs 256 bits. `power` is positive.
#[inline(never)]
fn product_over(units: i128, power: i128, divisor: i128) -> Option<i128> {
    let [size, power, by] = [units.checked_abs()?, power, divisor.checked_abs()?].map(i256::from_i128);
    let nearest = size.wrapping_mul(power).wrapping_add(by >> 1u8).checked_div(by)?.to_i128()?;
    Some(nearest * units.signum() * divisor.signum())
}

impl Small {
    pub const SCALE_MAX: u8 = 127;

    #[inline]
    pub fn new(units: i128, scale: i64) -> Option<Small> {
        (0..=Small::SCALE_MAX.into()).contains(&scale).then_some(Small { units, scale: scale as u8 })
    }

    #[inline]
    pub fn whole(units: impl Into<i128>) -> Small {
        Small { units: units.into(), scale: 0 }
    }

    /// Its units, and whether they fit 64 bits.
    #[inline(always)]
    pub fn short(self) -> (i64, bool) {
        (self.units as i64, i128::from(self.units as i64) == self.units)
    }

    /// Of its units. Zero has none.
    #[inline]
    pub fn digits(self) -> i64 {
        let size = self.units.unsigned_abs();
        // 1233 / 4096 is just under the logarithm of 2.
        let guess = (((128 - size.leading_zeros()) * 1233) >> 12) as usize;
        guess as i64 + i64::from(size >= POWERS[guess] as u128)
    }

    /// In units of a place that is not before its last.
    #[inline]
    pub fn units_at(self, scale: u8) -> Option<i128> {
        times(self.units, ten_to(i64::from(scale) - i64::from(self.scale))?)
    }

    #[inline]
    fn aligned(self, other: Small) -> Option<(i128, i128, u8)> {
        let scale = self.scale.max(other.scale);
        Some((self.units_at(scale)?, other.units_at(scale)?, scale))
    }

    #[inline]
    pub fn compare(self, other: Small) -> Option<Ordering> {
        self.aligned(other).map(|(a, b, _)| a.cmp(&b))
    }

    #[inline]
    pub fn plus(self, other: Small) -> Option<Small> {
        let (a, b, scale) = self.aligned(other)?;
        Some(Small { units: a.checked_add(b)?, scale })
    }

    #[inline]
    pub fn negated(self) -> Option<Small> {
        Some(Small { units: self.units.checked_neg()?, ..self })
    }

    #[inline]
    pub fn times(self, other: Small) -> Option<Small> {
        Small::new(times(self.units, other.units)?, i64::from(self.scale) + i64::from(other.scale))
    }

    #[inline]
    pub fn over(self, divisor: Small) -> Option<Small> {
        let (own, others) = (i64::from(self.scale), i64::from(divisor.scale));
        let scale = quotient_scale(self.first_group(), divisor.first_group(), own.max(others));
        let power = ten_to(scale - own + others)?;
        let units = match times(self.units, power) {
            Some(dividend) => divided(dividend, divisor.units, Rounding::Nearest),
            None => product_over(self.units, power, divisor.units),
        };
        Small::new(units?, scale)
    }

    pub fn remainder(self, divisor: Small) -> Option<Small> {
        let (a, b, scale) = self.aligned(divisor)?;
        Some(Small { units: a.checked_rem(b)?, scale })
    }

    /// Places that are negative are before the point.
    #[inline]
    pub fn rounded(self, places: i64, rounding: Rounding) -> Option<Small> {
        let dropped = i64::from(self.scale) - places;
        if dropped <= 0 {
            return Small::new(times(self.units, ten_to(-dropped)?)?, places);
        }
        let kept = divided(self.units, ten_to(dropped)?, rounding)?;
        Small::new(times(kept, ten_to((-places).max(0))?)?, places.max(0))
    }

    /// Without zeros at the end of its fraction.
    #[inline]
    pub fn trimmed(mut self) -> Small {
        if let (mut units, true) = self.short() {
            while self.scale > 0 && units % 10 == 0 {
                (units, self.scale) = (units / 10, self.scale - 1);
            }
            return Small { units: units.into(), ..self };
        }
        while self.scale > 0 && self.units % 10 == 0 {
            self = Small { units: self.units / 10, scale: self.scale - 1 };
        }
        self
    }

    pub fn sqrt(self) -> Option<Small> {
        let scale = rounded_scale(2 * self.first_group().0 + 1, self.scale.into());
        self.sqrt_at(scale)
    }

    fn sqrt_at(self, scale: i64) -> Option<Small> {
        let power = ten_to(2 * scale - i64::from(self.scale))?;
        let square = i256::from_i128(self.units).wrapping_mul(i256::from_i128(power));
        let mut root = Some((self.units as f64 * power as f64).sqrt()).filter(|root| *root < 1e26)? as i128;
        // A float has the first 52 bits, and a step or two of Newton's method finds the others.
        for _ in 0..4 {
            let rest =
                square.wrapping_sub(i256::from_i128(root).wrapping_mul(i256::from_i128(root))).to_i128()?;
            if (0..=2 * root).contains(&rest) {
                return Small::new(root + i128::from(rest > root), scale);
            }
            root += (rest as f64 / (2 * root) as f64).floor() as i128;
        }
        None
    }

    /// As [`Number::variance`](super::Number::variance).
    pub fn variance(
        count: Small,
        sum: Small,
        squares: Small,
        is_of_sample: bool,
        is_root: bool,
    ) -> Option<Small> {
        let spread = count.times(squares)?.plus(sum.times(sum)?.negated()?).filter(|it| it.units > 0)?;
        let variance = spread.over(count.times(Small::whole(count.units - i128::from(is_of_sample)))?)?;
        if is_root { variance.sqrt_at(variance.scale.into()) } else { Some(variance) }
    }

    #[inline]
    fn first_group(self) -> (i64, u32) {
        if self.units == 0 {
            return (0, 0);
        }
        let (size, digits) = (self.units.unsigned_abs(), self.digits());
        let (weight, own) = first_group(digits - i64::from(self.scale));
        let factor = POWERS[digits.abs_diff(own) as usize] as u128;
        let group = match (u64::try_from(size), factor as u64) {
            (Ok(size), factor) if digits > own => size / factor,
            (Ok(size), factor) => size * factor,
            _ => (size / factor) as u64,
        };
        (weight, group as u32)
    }
}
