//! The variance of plain numerics, whose squares fit no type of Arrow's.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, Decimal256Type, i256};
use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};

use super::sums::{Formula, Sums};
use crate::functions::number::arithmetic::decimal::QUOTIENT_SCALE;
use crate::functions::number::arithmetic::wide::{self, PLACES};
use crate::functions::number::double_double::DoubleDouble;

/// In units of the last place. No digit is lost, in whatever order the rows come.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct OfNumerics {
    count: u64,
    sum: Long,
    squares: Long,
}

/// A square has 506 bits, and is multiplied by a count twice.
const WORDS: usize = 10;

/// An integer in two's complement, with its lowest word first.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Long([u64; WORDS]);

impl Long {
    fn of(value: i256) -> Long {
        let ((low, high), sign) = (value.to_parts(), if value.is_negative() { u64::MAX } else { 0 });
        let mut words = [sign; WORDS];
        words[..4].copy_from_slice(&[low as u64, (low >> 64) as u64, high as u64, (high >> 64) as u64]);
        Long(words)
    }

    /// Adds the product of `a` and `b`.
    fn plus(mut self, a: Long, b: Long) -> Long {
        for (shift, factor) in a.0.into_iter().enumerate().filter(|(_, factor)| *factor != 0) {
            let mut carry = 0;
            for (word, other) in self.0[shift..].iter_mut().zip(b.0) {
                let sum = u128::from(factor) * u128::from(other) + u128::from(*word) + carry;
                (*word, carry) = (sum as u64, sum >> 64);
            }
        }
        self
    }

    fn times(self, other: Long) -> Long {
        Long::default().plus(self, other)
    }

    /// Of one that is not negative.
    fn nearest(self) -> DoubleDouble {
        let shifted = |above, word: &u64| above * 2f64.powi(64).into() + i128::from(*word).into();
        self.0.iter().rev().fold(DoubleDouble::from(0.0), shifted)
    }
}

impl OfNumerics {
    fn variance(&self, is_of_sample: bool) -> Option<DoubleDouble> {
        let freedom = self.count.checked_sub(is_of_sample.into()).filter(|count| *count > 0)?;
        let (count, minus_sum) = (i128::from(self.count), Long::of(i256::MINUS_ONE).times(self.sum));
        let spread = Long::of(i256::from_i128(count)).times(self.squares).plus(minus_sum, self.sum);
        let unit = DoubleDouble::of_decimal(1, PLACES);
        Some(spread.nearest() / count.into() / i128::from(freedom).into() * unit * unit)
    }
}

impl Sums for OfNumerics {
    fn of_rows(columns: &[ArrayRef]) -> impl Iterator<Item = Option<OfNumerics>> {
        columns[0].as_primitive::<Decimal256Type>().iter().map(|value| {
            let size = Long::of(value?.wrapping_abs());
            Some(OfNumerics { count: 1, sum: Long::of(value?), squares: size.times(size) })
        })
    }

    fn add(&mut self, other: OfNumerics) -> Result<(), ArrowError> {
        let one = Long::of(i256::ONE);
        let (sum, squares) = (self.sum.plus(one, other.sum), self.squares.plus(one, other.squares));
        *self = OfNumerics { count: self.count + other.count, sum, squares };
        Ok(())
    }

    fn results(groups: &[OfNumerics], formula: Formula, _: &DataType) -> Result<ArrayRef, ArrowError> {
        let variances = groups.iter().map(|sums| sums.variance(formula.is_of_sample));
        if !formula.is_root {
            return Ok(Arc::new(Float64Array::from_iter(variances.map(|variance| variance.map(f64::from)))));
        }
        let roots = variances.map(|variance| variance.map(|variance| rounded(variance.sqrt())).transpose());
        wide::checked(roots.collect::<Result<_, _>>()?)
    }
}

/// To a quotient's places. It has more if it is small, and fewer if it is large.
fn rounded(root: DoubleDouble) -> Result<i256, ArrowError> {
    let whole_digits = (f64::from(root).log10().floor() + 1.0).max(f64::from(-PLACES)) as i8;
    let places = (QUOTIENT_SCALE - whole_digits.min(0)).min(PLACES - 1 - whole_digits).clamp(0, PLACES);
    Ok(wide::widened(root.to_decimal(places).ok_or_else(wide::too_large)?, places))
}
