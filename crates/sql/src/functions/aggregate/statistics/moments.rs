//! What a statistic of floats remembers of its rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::Float64Type;
use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};

type Result<T> = std::result::Result<T, ArrowError>;

/// It is given at least one row.
pub(super) type OfMoments = fn(Moments) -> Option<f64>;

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

fn overflow() -> ArrowError {
    ArrowError::ArithmeticOverflow("a sum of squares is too large".into())
}

impl Moments {
    /// Those of each row alone, if it has no NULL.
    pub fn of_rows(columns: &[ArrayRef]) -> impl Iterator<Item = Option<Moments>> {
        let [ys, xs] = [0, columns.len() - 1].map(|at| columns[at].as_primitive::<Float64Type>());
        ys.iter().zip(xs).map(|(y, x)| {
            let (x, y) = (x?, y?);
            let [xx, yy] = [x, y].map(|value| if value.is_finite() { 0.0 } else { f64::NAN });
            Some(Moments { count: 1.0, x, y, xx, yy, xy: xx + yy })
        })
    }

    pub fn add(&mut self, other: Moments) -> Result<()> {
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

    pub fn results(groups: &[Moments], formula: OfMoments) -> ArrayRef {
        let result = |sums: &Moments| Some(*sums).filter(|sums| sums.count > 0.0).and_then(formula);
        Arc::new(groups.iter().map(result).collect::<Float64Array>())
    }
}
