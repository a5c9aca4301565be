//! The column types that are stored as the text that PostgreSQL prints for them, in UTC.
//!
//! Files, indexes and keys know such a column as text. A query reads each value as it scans, and a write prints it.
//!
//! Invariant: a write is refused unless its text reads back. A row is deleted by its stored text, which need not be read.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use serde::{Deserialize, Serialize};

use super::ColumnType;

// DataFusion loses the extension types of fields in most expressions. So these four each have an Arrow type that
// nothing else in a query has.
pub const UUID: DataType = DataType::FixedSizeBinary(16);
/// The text as it was written. Arrow takes it for a string, so ask for it first.
pub const JSON: DataType = DataType::LargeUtf8;
/// The text as PostgreSQL would print it.
pub const JSONB: DataType = DataType::LargeBinary;
/// A `NUMERIC` whose values each have their own scale, and any number of digits. `berth_sql::numeric` knows its bytes.
pub const NUMERIC: DataType = DataType::BinaryView;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Textual {
    Time,
    Interval,
    Bytea,
    Uuid,
    Json,
    Jsonb,
    /// Of one dimension.
    Array(ColumnType),
    /// It has no zeros at its end, as a key must not.
    Numeric,
    NumericArray,
    /// It keeps its scale.
    ScaledNumeric,
    ScaledNumericArray,
}

impl Textual {
    /// How many zeros a numeric of this kind keeps at the end of its fraction, unless its column declares a scale. There is
    /// a limit, so that an index can be asked for every text that a number may have.
    pub fn zeros_max(self) -> Option<usize> {
        match self {
            Textual::Numeric | Textual::NumericArray => Some(0),
            Textual::ScaledNumeric | Textual::ScaledNumericArray => Some(40),
            _ => None,
        }
    }

    /// The same, but a numeric keeps its scale. It reads what this one stored.
    pub fn scaled(self) -> Textual {
        match self {
            Textual::Numeric => Textual::ScaledNumeric,
            Textual::NumericArray => Textual::ScaledNumericArray,
            other => other,
        }
    }

    pub fn arrow(self) -> DataType {
        match self {
            Textual::Time => DataType::Time64(TimeUnit::Microsecond),
            Textual::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Textual::Bytea => DataType::Binary,
            Textual::Uuid => UUID,
            Textual::Json => JSON,
            Textual::Jsonb => JSONB,
            Textual::Array(item) => DataType::new_list(item.arrow(), true),
            Textual::Numeric | Textual::ScaledNumeric => NUMERIC,
            Textual::NumericArray | Textual::ScaledNumericArray => DataType::new_list(NUMERIC, true),
        }
    }

    /// Whether equal values have equal texts, as a key needs. `1 day` equals `24:00:00`, and `[1.0]` equals `[1.00]`.
    pub fn has_one_spelling(self) -> bool {
        matches!(self, Textual::Time | Textual::Bytea | Textual::Uuid | Textual::Numeric)
    }
}
