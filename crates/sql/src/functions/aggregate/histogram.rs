//! A *histogram* is the [counts by value](super::counts_by_value) of numbers' *bins*.
//!
//! A bin is the leading bits of a float, so bins widen with the distance from zero. Uneven values then still fill many,
//! and an outlier takes only its own.
//!
//! Invariant: a greater number is never in a lesser bin. A NaN of either sign is in the last.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, Int64Builder, ListBuilder};
use arrow::datatypes::{DataType, Float64Type};
use berth_columns::simd;
use datafusion::error::Result;

use super::counts_by_value::pairs_in;
use crate::functions::scalar::Scalar;

/// Each doubling has 64 bins, and so have the numbers from 0 to 1.
const DROPPED_BITS: u32 = f64::MANTISSA_DIGITS - 1 - 6;
const FIRST: u64 = 1f64.to_bits() >> DROPPED_BITS;
/// No bin is further from zero.
pub const LAST_BIN: i32 = ((f64::INFINITY.to_bits() >> DROPPED_BITS) - FIRST) as i32 + 1;

/// Takes a number, an origin to subtract from it, and a scale to multiply that by.
pub const BIN: Scalar = Scalar {
    name: "histogram_bin",
    takes: |kinds| (kinds == [const { DataType::Float64 }; 3]).then(|| kinds.to_vec()),
    gives: |_| DataType::Int32,
    compute: |arguments| {
        let [numbers, origins, scales] = [0, 1, 2].map(|at| arguments[at].as_primitive::<Float64Type>());
        let each = numbers.iter().zip(origins).zip(scales);
        Ok(Arc::new(Int32Array::from_iter(
            each.map(|((number, origin), scale)| Some(bin_of((number? - origin?) * scale?))),
        )))
    },
};

/// These three list a histogram's bins in order: their numbers, the rows before each, and the rows up to its end.
pub const BINS: Scalar = lists("histogram_bins", |arguments| listed(arguments, |bin, _| bin));
pub const STARTS: Scalar = lists("histogram_starts", |arguments| listed(arguments, |_, [start, _]| start));
pub const ENDS: Scalar = lists("histogram_ends", |arguments| listed(arguments, |_, [_, end]| end));

/// [`BIN`] by constants. Each step may round, but none reverses an order.
pub fn bins_of(floats: &ArrayRef, origin: f64, scale: f64) -> ArrayRef {
    let (numbers, mut bins) = (&floats.as_primitive::<Float64Type>().values()[..], vec![0; floats.len()]);
    simd!(
        bins.iter_mut().zip(numbers).for_each(move |(bin, number)| *bin = bin_of((number - origin) * scale))
    );
    Arc::new(Int32Array::new(bins.into(), floats.nulls().cloned()))
}

#[inline(always)]
fn bin_of(number: f64) -> i32 {
    let distance = ((number.abs() + 1.0).to_bits() >> DROPPED_BITS).wrapping_sub(FIRST) as i32;
    match number {
        _ if number.is_nan() => LAST_BIN,
        ..0.0 => distance.wrapping_neg(),
        _ => distance,
    }
}

const fn lists(name: &'static str, compute: fn(&[ArrayRef]) -> Result<ArrayRef>) -> Scalar {
    Scalar {
        name,
        takes: |kinds| (kinds == [DataType::Binary]).then(|| kinds.to_vec()),
        gives: |_| DataType::new_list(DataType::Int64, true),
        compute,
    }
}

fn listed(arguments: &[ArrayRef], item: fn(i64, [i64; 2]) -> i64) -> Result<ArrayRef> {
    let mut lists = ListBuilder::new(Int64Builder::new());
    for histogram in arguments[0].as_binary::<i32>() {
        let (mut pairs, mut start, mut end) = (pairs_in(histogram.unwrap_or_default()).peekable(), 0, 0i64);
        while let Some((bin, count)) = pairs.next() {
            end = end.saturating_add_unsigned(count);
            // Sorted pairs may still repeat a value.
            if pairs.peek().is_none_or(|(next, _)| *next != bin) {
                lists.values().append_value(item(bin, [std::mem::replace(&mut start, end), end]));
            }
        }
        lists.append(true);
    }
    Ok(Arc::new(lists.finish()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bins_are_in_the_order_of_their_numbers() {
        let sizes =
            (-1080..1024).flat_map(|power| [1.0, 1.3, 2f64.next_down()].map(|it| it * 2f64.powi(power)));
        let mut numbers = Vec::from_iter(sizes.chain([f64::INFINITY]).flat_map(|size| [size, -size]));
        numbers.sort_by(f64::total_cmp);
        assert!(numbers.iter().map(|number| bin_of(*number)).is_sorted());
        assert_eq!([f64::NEG_INFINITY, f64::INFINITY].map(bin_of), [1 - LAST_BIN, LAST_BIN - 1]);
        assert_eq!([f64::NAN, -f64::NAN, 0.0, -0.0].map(bin_of), [LAST_BIN, LAST_BIN, 0, 0]);
        assert_eq!(bin_of(2047.0) - bin_of(1023.0), 64);
    }
}
