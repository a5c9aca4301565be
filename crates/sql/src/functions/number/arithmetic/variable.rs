//! Arithmetic whose result is a numeric of the variable form. Its operands may have either form.

use arrow::array::{ArrayRef, Datum};
use arrow::buffer::NullBuffer;
use datafusion::error::Result;

use super::Arithmetic;
use crate::functions::number::column::{Numerics, map, of_views, zip};
use crate::numeric::encoding::is_inline;
use crate::numeric::{Number, Small};

pub(super) fn compute(operation: Arithmetic, left: &dyn Datum, right: &dyn Datum) -> Result<ArrayRef> {
    match operation {
        Arithmetic::Add => zip(left, right, Small::plus, Number::plus),
        Arithmetic::Subtract => zip(left, right, |a, b| a.plus(b.negated()?), Number::minus),
        Arithmetic::Multiply => {
            short_products(left, right).unwrap_or_else(|| zip(left, right, Small::times, Number::times))
        }
        Arithmetic::Divide => zip(left, right, Small::over, Number::over),
        Arithmetic::Remainder => zip(left, right, Small::remainder, Number::remainder),
        Arithmetic::Negate | Arithmetic::RoundToEven => {
            map(left.get().0, Small::negated, |value| Ok(value.negated()))
        }
    }
}

/// Products of two columns without a branch, if all factors fit 64 bits and all products fit their views. A product of
/// three declared columns may pass 38 digits, and so is computed here, though it hardly ever does.
fn short_products(left: &dyn Datum, right: &dyn Datum) -> Option<Result<ArrayRef>> {
    let ((left, false), (right, false)) = (left.get(), right.get()) else { return None };
    let views = match (Numerics::of(left), Numerics::of(right)) {
        (Numerics::Fixed(a), Numerics::Fixed(b)) => products(fixed(a), fixed(b)),
        (Numerics::Fixed(a), Numerics::Variable(b)) | (Numerics::Variable(b), Numerics::Fixed(a)) => {
            products(fixed(a), variable(b))
        }
        (Numerics::Variable(a), Numerics::Variable(b)) => products(variable(a), variable(b)),
    };
    Some(of_views(views?, NullBuffer::union(left.nulls(), right.nulls())))
}

fn fixed(values: &arrow::array::Decimal128Array) -> impl Iterator<Item = (Small, bool)> {
    let scale = values.scale() as u8;
    values.values().iter().map(move |units| (Small { units: *units, scale }, true))
}

fn variable(values: &arrow::array::BinaryViewArray) -> impl Iterator<Item = (Small, bool)> {
    values.views().iter().map(|view| (Small::of_view(*view), is_inline(*view)))
}

/// Each factor comes with whether it was read rightly.
fn products(
    left: impl Iterator<Item = (Small, bool)>,
    right: impl Iterator<Item = (Small, bool)>,
) -> Option<Vec<u128>> {
    let mut all_fit = true;
    let product = |((a, a_is_read), (b, b_is_read)): ((Small, bool), (Small, bool))| {
        let (x, y) = (i128::from(a.units as i64), i128::from(b.units as i64));
        let product = Small { units: x.wrapping_mul(y), scale: a.scale.wrapping_add(b.scale) };
        all_fit &= a_is_read & b_is_read & (x == a.units) & (y == b.units);
        all_fit &= product.fits_view() & (product.scale <= Small::SCALE_MAX);
        product.view()
    };
    let views = left.zip(right).map(product).collect();
    all_fit.then_some(views)
}
