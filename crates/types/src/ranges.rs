//! The least and the greatest value of each column of some rows.

use arrow::array::{Array, AsArray};
use arrow::compute::{max, min};
use arrow::datatypes::*;
use serde::{Deserialize, Serialize};

/// By position, in the units of [`ColumnStats::range`](crate::ColumnStats::range).
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Ranges(Vec<Option<(f64, f64)>>);

impl Ranges {
    pub fn get(&self, column: usize) -> Option<(f64, f64)> {
        *self.0.get(column)?
    }

    pub fn add(&mut self, column: usize, range: Option<(f64, f64)>) {
        let Some(range) = range else { return };
        self.0.resize(self.0.len().max(column + 1), None);
        self.0[column] = Some(hull(self.0[column].unwrap_or(range), range));
    }

    pub fn merge(&mut self, other: &Ranges) {
        other.0.iter().enumerate().for_each(|(column, range)| self.add(column, *range));
    }
}

pub(crate) fn hull(one: (f64, f64), other: (f64, f64)) -> (f64, f64) {
    (one.0.min(other.0), one.1.max(other.1))
}

/// Of its finite numbers or its times.
pub fn range_of(column: &dyn Array) -> Option<(f64, f64)> {
    macro_rules! range {
        ($kind:ty, $unit:expr) => {{
            let values = column.as_primitive::<$kind>();
            let (least, greatest) = (min(values)? as f64 / $unit, max(values)? as f64 / $unit);
            if least.is_finite() && greatest.is_finite() {
                return Some((least, greatest));
            }
            let finite = values.iter().flatten().map(|value| value as f64).filter(|value| value.is_finite());
            finite.map(|value| (value, value)).reduce(hull)
        }};
    }
    match column.data_type() {
        DataType::Int16 => range!(Int16Type, 1.0),
        DataType::Int32 => range!(Int32Type, 1.0),
        DataType::Int64 => range!(Int64Type, 1.0),
        DataType::Float32 => range!(Float32Type, 1.0),
        DataType::Float64 => range!(Float64Type, 1.0),
        DataType::Decimal128(_, scale) => range!(Decimal128Type, 10f64.powi(i32::from(*scale))),
        DataType::Date32 => range!(Date32Type, 1.0),
        DataType::Timestamp(..) => range!(TimestampMicrosecondType, 1.0),
        _ => None,
    }
}
