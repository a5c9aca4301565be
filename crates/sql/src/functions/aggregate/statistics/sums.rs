//! What a statistic remembers of its rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Float64Array};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION as DIGITS_MAX, DataType, Decimal128Type, Float64Type, i256};
use arrow::error::ArrowError;
use berth_types::NUMERIC;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::functions::number::arithmetic::decimal::{QUOTIENT_SCALE, too_large};
use crate::functions::number::double_double::DoubleDouble;

type Result<T> = std::result::Result<T, ArrowError>;

/// It is given at least one row.
pub(super) type OfMoments = fn(Moments) -> Option<f64>;

#[derive(Debug, Clone, Copy)]
pub(super) struct Formula {
    pub of_moments: OfMoments,
    /// These two tell apart the statistics of one argument, which alone may be [`Exact`].
    pub is_of_sample: bool,
    pub is_root: bool,
}

/// The result's type, if the argument's is a decimal. It has a quotient's places, or the squares' if there is room.
/// `None` for a variance that may not fit with those: that is the nearest float.
pub(super) fn exact_type(formula: Formula, argument: &DataType) -> Option<DataType> {
    let &DataType::Decimal128(precision, scale) = argument else {
        return (formula.is_root && *argument == NUMERIC).then_some(NUMERIC);
    };
    let room = DIGITS_MAX as i8 - 2 * (precision as i8 - scale);
    let of_squares = if formula.is_root { 0 } else { room.min(2 * scale) };
    let places = QUOTIENT_SCALE.max(scale).max(of_squares);
    (formula.is_root || places <= room).then_some(DataType::Decimal128(DIGITS_MAX, places))
}

pub(super) trait Sums:
    Copy + Default + Serialize + DeserializeOwned + std::fmt::Debug + Send + Sync + 'static
{
    /// Those of each row alone, if it has no NULL.
    fn of_rows(columns: &[ArrayRef]) -> impl Iterator<Item = Option<Self>>;
    fn add(&mut self, other: Self) -> Result<()>;
    /// `kind` is the arguments' type.
    fn results(groups: &[Self], formula: Formula, kind: &DataType) -> Result<ArrayRef>;
}

/// Youngs and Cramer's sums, as PostgreSQL keeps them. `xy` is the sum of `(x - mean x) * (y - mean y)`.
/// With one argument, it is both `x` and `y`.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Moments {
    pub count: f64,
    pub x: f64,
    pub y: f64,
    pub xx: f64,
    pub yy: f64,
    pub xy: f64,
}

/// Of decimals, in units of their last place. No digit is lost, in whatever order the rows come.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Exact {
    count: u64,
    sum: Wide,
    squares: Wide,
}

/// The parts of an `i256`, which serde does not know.
type Wide = (u128, i128);

fn overflow() -> ArrowError {
    ArrowError::ArithmeticOverflow("a sum of squares is too large".into())
}

impl Sums for Moments {
    fn of_rows(columns: &[ArrayRef]) -> impl Iterator<Item = Option<Moments>> {
        let [ys, xs] = [0, columns.len() - 1].map(|at| columns[at].as_primitive::<Float64Type>());
        ys.iter().zip(xs).map(|(y, x)| {
            let (x, y) = (x?, y?);
            let [xx, yy] = [x, y].map(|value| if value.is_finite() { 0.0 } else { f64::NAN });
            Some(Moments { count: 1.0, x, y, xx, yy, xy: xx + yy })
        })
    }

    fn add(&mut self, other: Moments) -> Result<()> {
        if self.count == 0.0 || other.count == 0.0 {
            *self = if other.count == 0.0 { *self } else { other };
            return Ok(());
        }
        let count = self.count + other.count;
        // The distance between the two means, times both counts. Dividing first would round whole numbers.
        let apart = |own: f64, others: f64| others * count - (own + others) * other.count;
        let (dx, dy) = (apart(self.x, other.x), apart(self.y, other.y));
        let scale = 1.0 / (count * self.count * other.count);
        let was_finite = (self.xy + other.xy).is_finite();
        *self = Moments {
            count,
            x: self.x + other.x,
            y: self.y + other.y,
            xx: self.xx + other.xx + dx * dx * scale,
            yy: self.yy + other.yy + dy * dy * scale,
            xy: self.xy + other.xy + dx * dy * scale,
        };
        if was_finite && !(self.xx + self.yy).is_finite() { Err(overflow()) } else { Ok(()) }
    }

    fn results(groups: &[Moments], formula: Formula, _: &DataType) -> Result<ArrayRef> {
        let result =
            |sums: &Moments| Some(*sums).filter(|sums| sums.count > 0.0).and_then(formula.of_moments);
        Ok(Arc::new(groups.iter().map(result).collect::<Float64Array>()))
    }
}

impl Sums for Exact {
    fn of_rows(columns: &[ArrayRef]) -> impl Iterator<Item = Option<Exact>> {
        let values = columns[0].as_primitive::<Decimal128Type>();
        (0..values.len()).map(|row| {
            let value = i256::from_i128(values.is_valid(row).then(|| values.value(row))?);
            // The square of an i128 fits.
            Some(Exact { count: 1, sum: value.to_parts(), squares: value.wrapping_mul(value).to_parts() })
        })
    }

    fn add(&mut self, other: Exact) -> Result<()> {
        let add = |a, b| wide(a).checked_add(wide(b)).map(i256::to_parts).ok_or_else(too_large);
        let (sum, squares) = (add(self.sum, other.sum)?, add(self.squares, other.squares)?);
        *self = Exact { count: self.count + other.count, sum, squares };
        Ok(())
    }

    fn results(groups: &[Exact], formula: Formula, kind: &DataType) -> Result<ArrayRef> {
        let &DataType::Decimal128(_, scale) = kind else { unreachable!("{kind} is no decimal") };
        let unit = DoubleDouble::of_decimal(1, scale);
        let result = |sums: &Exact| {
            let freedom = sums.count.checked_sub(formula.is_of_sample.into()).filter(|count| *count > 0)?;
            let variance = sums.deviations() / i128::from(freedom).into() * unit * unit;
            Some(if formula.is_root { variance.sqrt() } else { variance })
        };
        let Some(DataType::Decimal128(digits, places)) = exact_type(formula, kind) else {
            return Ok(Arc::new(Float64Array::from_iter(
                groups.iter().map(|sums| result(sums).map(f64::from)),
            )));
        };
        let fitted = |value: DoubleDouble| value.to_decimal(places).ok_or_else(too_large);
        let results = groups.iter().map(|sums| result(sums).map(fitted).transpose());
        Ok(Arc::new(results.collect::<Result<Decimal128Array>>()?.with_precision_and_scale(digits, places)?))
    }
}

impl Exact {
    /// The sum of the squared distances from the mean, of at least one row.
    fn deviations(&self) -> DoubleDouble {
        let (count, sum) = (i256::from_i128(self.count.into()), wide(self.sum));
        // sum² / count = mean * (sum + rest) + rest² / count, and neither term is above `squares`.
        let (mean, rest) = (sum / count, sum % count);
        let whole = wide(self.squares) - mean * (sum + rest) - rest * rest / count;
        DoubleDouble::from(whole) - DoubleDouble::from(rest * rest % count) / count.into()
    }
}

fn wide((low, high): Wide) -> i256 {
    i256::from_parts(low, high)
}
