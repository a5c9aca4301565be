//! What a statistic remembers of its rows.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, i256};
use arrow::error::ArrowError;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

type Result<T> = std::result::Result<T, ArrowError>;

pub(super) trait Sums:
    Copy + Default + Serialize + DeserializeOwned + std::fmt::Debug + Send + Sync + 'static
{
    /// Those of each row alone, if it has no NULL.
    fn of_rows(columns: &[ArrayRef]) -> impl Iterator<Item = Option<Self>>;
    fn add(&mut self, other: Self) -> Result<()>;
    /// `kind` is the arguments' type.
    fn moments(self, kind: &DataType) -> Result<Moments>;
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

    fn moments(self, _: &DataType) -> Result<Moments> {
        Ok(self)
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
        let add = |a, b| wide(a).checked_add(wide(b)).map(i256::to_parts).ok_or_else(overflow);
        let (sum, squares) = (add(self.sum, other.sum)?, add(self.squares, other.squares)?);
        *self = Exact { count: self.count + other.count, sum, squares };
        Ok(())
    }

    fn moments(self, kind: &DataType) -> Result<Moments> {
        let (DataType::Decimal128(_, scale), 1..) = (kind, self.count) else { return Ok(Moments::default()) };
        let (count, sum) = (i256::from_i128(self.count.into()), wide(self.sum));
        // sum² / count = mean * (sum + rest) + rest² / count, and neither term is above `squares`.
        let (mean, rest) = (sum / count, sum % count);
        let whole = wide(self.squares) - mean * (sum + rest);
        let (taken, fraction) = (rest * rest / count, rest * rest % count);
        let deviations = match (whole - taken).checked_mul(count) {
            Some(times_count) => float(times_count - fraction) / self.count as f64,
            None => float(whole - taken),
        };
        let xx = deviations / 100f64.powi((*scale).into());
        Ok(Moments { count: self.count as f64, xx, ..Moments::default() })
    }
}

fn wide((low, high): Wide) -> i256 {
    i256::from_parts(low, high)
}

/// Of a number that is not negative.
fn float(value: i256) -> f64 {
    let (low, high) = value.to_parts();
    high as f64 * 2f64.powi(128) + low as f64
}
