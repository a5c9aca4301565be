//! Double-double arithmetic: a number as the sum of two floats, which has about 31 digits.
//!
//! It serves for decimals that cannot be exact, such as roots and logarithms.

use std::ops::{Add, Div, Mul, Sub};

use arrow::datatypes::i256;

/// `low` is at most half a unit in the last place of `high`.
#[derive(Debug, Clone, Copy)]
pub struct DoubleDouble {
    high: f64,
    low: f64,
}

const ONE: DoubleDouble = DoubleDouble { high: 1.0, low: 0.0 };
const LN_2: DoubleDouble = DoubleDouble { high: std::f64::consts::LN_2, low: 2.319_046_813_846_299_6e-17 };
/// Those that are left after the errors of a few dozen operations.
const SURE_DIGITS: u32 = 28;

impl DoubleDouble {
    /// `units` of the `scale`th decimal place.
    pub fn of_decimal(units: i128, scale: i8) -> DoubleDouble {
        DoubleDouble::from(units) / ten_to(scale)
    }

    /// In units of the `scale`th decimal place, with zeros for digits that are not sure. `None` past 38 digits.
    pub fn to_decimal(self, scale: i8) -> Option<i128> {
        let DoubleDouble { high, low } = self * ten_to(scale);
        let whole = Some(high.round()).filter(|whole| whole.abs() < 1.1e38)?;
        let units = whole as i128 + (high - whole + low).round() as i128;
        let digits = units.unsigned_abs().checked_ilog10().map_or(0, |log| log + 1);
        let step = 10i128.pow(digits.saturating_sub(SURE_DIGITS));
        Some((units + units.signum() * (step / 2)) / step * step).filter(|units| units.abs() < 10i128.pow(38))
    }

    /// Of a number that is not negative.
    pub fn sqrt(self) -> DoubleDouble {
        if self.high == 0.0 {
            return self;
        }
        let guess = DoubleDouble::from(self.high.sqrt());
        guess + (self - guess * guess) / (guess + guess)
    }

    /// Of a positive number.
    pub fn ln(self) -> DoubleDouble {
        let guess = self.high.ln();
        let error = self * DoubleDouble::from(-guess).exp() - ONE;
        DoubleDouble::from(guess) + error - (error.high * error.high / 2.0).into()
    }

    /// A result that is far outside the range of decimals is only sure to be so.
    pub fn exp(self) -> DoubleDouble {
        if self.high.abs() > 200.0 {
            return 200f64.copysign(self.high).exp().into();
        }
        let doublings = (self.high / LN_2.high).round();
        let rest = self - LN_2 * doublings.into();
        // Taylor's series, whose next term is below 1e-35.
        let series = (1..=24).rev().fold(ONE, |sum, term| ONE + sum * rest / f64::from(term).into());
        series * 2f64.powi(doublings as i32).into()
    }
}

fn ten_to(exponent: i8) -> DoubleDouble {
    let power = DoubleDouble::from(10i128.pow(exponent.unsigned_abs().into()));
    if exponent < 0 { ONE / power } else { power }
}

/// Knuth's sum, which loses nothing.
fn exact_sum(a: f64, b: f64) -> DoubleDouble {
    let high = a + b;
    let of_b = high - a;
    DoubleDouble { high, low: (a - (high - of_b)) + (b - of_b) }
}

impl From<f64> for DoubleDouble {
    fn from(high: f64) -> DoubleDouble {
        DoubleDouble { high, low: 0.0 }
    }
}

impl From<DoubleDouble> for f64 {
    fn from(value: DoubleDouble) -> f64 {
        value.high
    }
}

impl From<i128> for DoubleDouble {
    fn from(value: i128) -> DoubleDouble {
        let high = value as f64;
        DoubleDouble { high, low: (value - high as i128) as f64 }
    }
}

impl From<i256> for DoubleDouble {
    fn from(value: i256) -> DoubleDouble {
        let ((low, high), word) = (value.to_parts(), DoubleDouble::from(2f64.powi(64)));
        let [middle, low] =
            [low >> 64, low & u128::from(u64::MAX)].map(|bits| DoubleDouble::from(bits as i128));
        (DoubleDouble::from(high) * word + middle) * word + low
    }
}

impl Add for DoubleDouble {
    type Output = DoubleDouble;

    fn add(self, other: DoubleDouble) -> DoubleDouble {
        let (highs, lows) = (exact_sum(self.high, other.high), exact_sum(self.low, other.low));
        let sum = exact_sum(highs.high, highs.low + lows.high);
        exact_sum(sum.high, sum.low + lows.low)
    }
}

impl Sub for DoubleDouble {
    type Output = DoubleDouble;

    fn sub(self, other: DoubleDouble) -> DoubleDouble {
        self.add(DoubleDouble { high: -other.high, low: -other.low })
    }
}

impl Mul for DoubleDouble {
    type Output = DoubleDouble;

    fn mul(self, other: DoubleDouble) -> DoubleDouble {
        let high = self.high * other.high;
        exact_sum(
            high,
            self.high.mul_add(other.high, -high) + (self.high * other.low + self.low * other.high),
        )
    }
}

impl Div for DoubleDouble {
    type Output = DoubleDouble;

    fn div(self, divisor: DoubleDouble) -> DoubleDouble {
        let guess = self.high / divisor.high;
        exact_sum(guess, (self - divisor * guess.into()).high / divisor.high)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn constants_are_right_to_the_last_sure_digit() {
        let [two, ten] = [2, 10].map(|whole| DoubleDouble::of_decimal(whole, 0));
        assert_eq!(two.sqrt().to_decimal(27), Some(1_414_213_562_373_095_048_801_688_724));
        assert_eq!(ten.ln().to_decimal(27), Some(2_302_585_092_994_045_684_017_991_455));
        assert_eq!(ONE.exp().to_decimal(27), Some(2_718_281_828_459_045_235_360_287_471));
        for exponent in 0..38 {
            let power = (ten.ln() * f64::from(exponent).into()).exp();
            assert_eq!(power.to_decimal(0), Some(10i128.pow(exponent)));
        }
        assert_eq!((ten.ln() * 38.0.into()).exp().to_decimal(0), None);
    }
}
