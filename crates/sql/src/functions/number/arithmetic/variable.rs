//! Arithmetic whose result is a numeric of the variable form. Its operands may have either form.
//!
//! A product of three declared columns may pass 38 digits, and so is computed here, though it hardly ever does. So
//! operands that fit 64 bits are added and multiplied without a branch.

use arrow::array::{ArrayRef, Datum};
use datafusion::error::Result;

use super::Arithmetic;
use crate::functions::number::column::{Numerics, Pairs, map, quick_views, with_smalls, zip};
use crate::numeric::{Number, Small, Wide, short_ten_to};

pub(super) fn compute(operation: Arithmetic, left: &dyn Datum, right: &dyn Datum) -> Result<ArrayRef> {
    match operation {
        Arithmetic::Add => quickly(left, right, sum::<1>, Wide::plus, Number::plus),
        Arithmetic::Subtract => quickly(left, right, sum::<-1>, Wide::minus, Number::minus),
        Arithmetic::Multiply => quickly(left, right, product, Wide::times, Number::times),
        Arithmetic::Divide => zip(left, right, Small::over, Number::over),
        Arithmetic::Remainder => zip(left, right, Small::remainder, Number::remainder),
        Arithmetic::Negate | Arithmetic::RoundToEven => {
            map(left.get().0, Small::negated, |value| Ok(value.negated()))
        }
    }
}

/// Units that fit 64 bits, and their scale.
type Short = (i64, u8);

#[inline(always)]
fn sum<const SIGN: i64>(a: Short, b: Short) -> (Small, bool) {
    let scale = a.1.max(b.1);
    let ((x, x_fits), (y, y_fits)) = (short_ten_to(scale - a.1), short_ten_to(scale - b.1));
    (Small { units: times(a.0, x).wrapping_add(times(b.0, y.wrapping_mul(SIGN))), scale }, x_fits & y_fits)
}

#[inline(always)]
fn product(a: Short, b: Short) -> (Small, bool) {
    let scale = a.1.wrapping_add(b.1);
    (Small { units: times(a.0, b.0), scale }, scale <= Small::SCALE_MAX)
}

#[inline(always)]
fn times(a: i64, b: i64) -> i128 {
    i128::from(a).wrapping_mul(b.into())
}

/// `short` also tells whether its result is right.
fn quickly(
    left: &dyn Datum,
    right: &dyn Datum,
    short: impl Fn(Short, Short) -> (Small, bool) + Copy,
    wide: impl Fn(Wide, Wide) -> Option<Wide>,
    large: fn(&Number, &Number) -> berth_types::Result<Number>,
) -> Result<ArrayRef> {
    let pairs = Pairs::of(left, right);
    let view = move |(a, a_is_read): (Small, bool), (b, b_is_read): (Small, bool)| {
        let ((x, x_fits), (y, y_fits)) = (a.short(), b.short());
        let (result, is_right) = short((x, a.scale), (y, b.scale));
        (result.view(), a_is_read & b_is_read & x_fits & y_fits & is_right & result.fits_view())
    };
    let constant = |side: Numerics| with_smalls!(side, |values| { values }.next().unwrap_or_default());
    let views = match pairs.steps {
        [0, _] => {
            let a = constant(pairs.left);
            with_smalls!(pairs.right, |right| quick_views(right.map(move |b| view(a, b))))
        }
        [_, 0] => {
            let b = constant(pairs.right);
            with_smalls!(pairs.left, |left| quick_views(left.map(move |a| view(a, b))))
        }
        _ => with_smalls!(pairs.left, |left| {
            with_smalls!(pairs.right, |right| quick_views(left.zip(right).map(move |(a, b)| view(a, b))))
        }),
    };
    pairs.finish(views, wide, &large)
}
