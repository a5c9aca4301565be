//! Floats that were written with a few decimals, as most measurements are, go as those decimals' digits.

use berth_columns::{Offsets, simd};

/// A sum with this is rounded to a whole number, which is in its low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;
const POWERS: [f64; 7] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6];
const SAMPLED: usize = 24;
/// Fewer are not worth the sample.
const ROWS_MIN: usize = 128;

/// The number of decimals, and a word for each value. `None` unless every one would come back bit for bit.
pub(crate) fn to_digits(values: &[f64]) -> Option<(u8, Vec<u64>)> {
    if values.len() < ROWS_MIN {
        return None;
    }
    let sample = || values.iter().step_by(values.len() / SAMPLED);
    let decimals = POWERS.iter().position(|power| sample().all(|value| digits(*value, *power).1))?;
    let mut words = vec![0; values.len()];
    let are_exact = simd!({
        let (power, mut are_exact) = (POWERS[decimals], true);
        for (word, value) in words.iter_mut().zip(values) {
            let (own, is_exact) = digits(*value, power);
            (*word, are_exact) = (own, are_exact & is_exact);
        }
        are_exact
    });
    are_exact.then_some((decimals as u8, words))
}

/// From the words' offsets.
pub(crate) fn from_digits(decimals: u8, least: u64, offsets: &Offsets) -> Option<Vec<f64>> {
    let power = *POWERS.get(usize::from(decimals))?;
    Some(offsets.map(move |offset| value_of(least.wrapping_add(offset), power)))
}

#[inline(always)]
fn digits(value: f64, power: f64) -> (u64, bool) {
    let word = (value * power + ROUNDER).to_bits();
    // Processors differ in what they make of a NaN's bits.
    (word, (value_of(word, power).to_bits() == value.to_bits()) & !value.is_nan())
}

#[inline(always)]
fn value_of(word: u64, power: f64) -> f64 {
    (f64::from_bits(word) - ROUNDER) / power
}
