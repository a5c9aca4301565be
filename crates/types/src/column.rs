//! A table's columns, and how rows that were written under an earlier definition are read under a later one.
//!
//! A column's id is its position. ALTER TABLE appends columns, widens them and marks them dropped, but never moves
//! or removes one, and so rewrites no rows:
//!
//! ```text
//! CREATE TABLE t (k INT, a INT, b TEXT)      an old segment:   k = 1   a = 5 (INT)      b = 'x'
//! ALTER a TYPE BIGINT, DROP b,
//!       ADD c INT DEFAULT 7                  is read as:       k = 1   a = 5 (BIGINT)   (hidden)   c = 7
//! ```
//!
//! Invariant: a later definition of a table [`holds`](Column::holds) every value of an earlier one.

pub(crate) mod modifier;
pub(crate) mod textual;

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, Int64Array, StringViewArray, UInt8Array,
    new_null_array,
};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, TimeUnit};
use serde::{Deserialize, Serialize};

use self::modifier::Modifier;
use self::textual::Textual;
use crate::{Error, Result};

/// The zone of every session, and of a TIMESTAMPTZ in Arrow.
pub const UTC: &str = "+00:00";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub kind: ColumnType,
    pub nullable: bool,
    /// The SQL of the value that a new row gets where its statement gives none.
    #[serde(default)]
    pub default: Option<String>,
    /// What the rows that are older than the column have in it. `None` is NULL.
    #[serde(default)]
    pub missing: Option<Constant>,
    /// No statement sees it, and new rows have NULL in it. Older rows keep what they had.
    #[serde(default)]
    pub is_dropped: bool,
    /// The type that statements see, if that is not `kind`, which is then text.
    #[serde(default)]
    pub textual: Option<Textual>,
    #[serde(default)]
    pub modifier: Option<Modifier>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    Real,
    Double,
    Decimal { precision: u8, scale: i8 },
    Text,
    Date,
    Timestamp,
    TimestampTz,
}

/// One value of a column, in a form that widening the column leaves as it is.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Constant {
    Boolean(bool),
    /// An integer, days or microseconds.
    Integer(i64),
    /// The bits of an `f64`.
    Float(u64),
    /// The little-endian bytes of an unscaled `i128`.
    Decimal([u8; 16]),
    Text(String),
}

impl Column {
    /// One that may be NULL, and has no default.
    pub fn new(name: impl Into<String>, kind: ColumnType) -> Column {
        Column {
            name: name.into(),
            kind,
            nullable: true,
            default: None,
            missing: None,
            is_dropped: false,
            textual: None,
            modifier: None,
        }
    }

    /// The type that statements see.
    pub fn data_type(&self) -> DataType {
        self.textual.map_or_else(|| self.kind.arrow(), Textual::arrow)
    }

    /// Whether it is a `NUMERIC` that is stored as text, or an array of them.
    pub fn is_plain_numeric(&self) -> bool {
        self.textual.and_then(Textual::zeros_max).is_some()
    }

    /// Whether equal values are stored alike, as those of a key must be.
    pub fn has_one_spelling(&self) -> bool {
        let has_one_scale = self.textual == Some(Textual::ScaledNumeric) && self.modifier.is_some();
        has_one_scale
            || self.textual.is_none_or(Textual::has_one_spelling) && self.modifier != Some(Modifier::Bpchar)
    }

    /// What keeps the place of one that was dropped.
    pub fn dropped(position: usize, kind: ColumnType) -> Column {
        Column {
            is_dropped: true,
            ..Column::new(format!("........pg.dropped.{}........", position + 1), kind)
        }
    }

    pub fn not_null(self) -> Column {
        Column { nullable: false, ..self }
    }

    /// Whether statements can name it, and `*` gives it.
    pub fn is_visible(&self) -> bool {
        !self.is_dropped
    }

    /// Whether every value of `earlier` is one of this column's.
    pub fn holds(&self, earlier: &Column) -> bool {
        earlier.kind.widens_to(self.kind)
            && ([earlier.textual, earlier.textual.map(Textual::scaled)].contains(&self.textual)
                || self.is_dropped)
            && (self.nullable || !earlier.nullable)
    }

    /// The column's values in `rows` rows of an earlier definition, which `stored` them or did not have the column.
    pub fn conform(&self, stored: Option<&ArrayRef>, rows: usize) -> Result<ArrayRef> {
        let kind = self.kind.arrow();
        let values: ArrayRef = match (stored, &self.missing) {
            (Some(values), _) if *values.data_type() == kind => return Ok(values.clone()),
            (Some(values), _) => {
                let stored_kind = ColumnType::from_arrow(values.data_type());
                if !stored_kind.is_some_and(|stored| stored.widens_to(self.kind)) {
                    return Err(Error::internal(format!("{} was stored for {kind}", values.data_type())));
                }
                values.clone()
            }
            (None, None) => new_null_array(&kind, rows),
            (None, Some(Constant::Boolean(value))) => Arc::new(BooleanArray::from(vec![*value; rows])),
            (None, Some(Constant::Integer(value))) => Arc::new(Int64Array::from_value(*value, rows)),
            (None, Some(Constant::Float(bits))) => {
                Arc::new(Float64Array::from_value(f64::from_bits(*bits), rows))
            }
            (None, Some(Constant::Decimal(bytes))) => Arc::new(
                Decimal128Array::from_value(i128::from_le_bytes(*bytes), rows).with_data_type(kind.clone()),
            ),
            (None, Some(Constant::Text(text))) => {
                // All rows share its bytes.
                let once = StringViewArray::from_iter_values([text]);
                take(&once, &UInt8Array::from_value(0, rows), None).map_err(Error::internal)?
            }
        };
        cast(&values, &kind).map_err(Error::internal)
    }
}

impl Constant {
    /// The first of `values`, which have a column's type. `None` if that is NULL.
    pub fn first_of(values: &ArrayRef) -> Result<Option<Constant>> {
        if values.is_null(0) {
            return Ok(None);
        }
        let as_kind = |kind| cast(values, &kind).map_err(Error::internal);
        Ok(Some(match values.data_type() {
            DataType::Boolean => Constant::Boolean(values.as_boolean().value(0)),
            DataType::Utf8View => Constant::Text(values.as_string_view().value(0).to_owned()),
            DataType::Decimal128(..) => {
                Constant::Decimal(values.as_primitive::<Decimal128Type>().value(0).to_le_bytes())
            }
            DataType::Float32 | DataType::Float64 => {
                Constant::Float(as_kind(DataType::Float64)?.as_primitive::<Float64Type>().value(0).to_bits())
            }
            _ => Constant::Integer(as_kind(DataType::Int64)?.as_primitive::<Int64Type>().value(0)),
        }))
    }
}

impl ColumnType {
    /// Whether `wider` has all of its values, as the same numbers. Every type widens to itself.
    pub fn widens_to(self, wider: ColumnType) -> bool {
        use ColumnType::*;
        match (self, wider) {
            (SmallInt, Integer | BigInt) | (Integer, BigInt) | (Real, Double) => true,
            (Decimal { precision, scale }, Decimal { precision: more, scale: same }) => {
                precision <= more && scale == same
            }
            _ => self == wider,
        }
    }

    /// The exact inverse of [`ColumnType::arrow`]: `None` for a type that would need a cast.
    pub fn from_arrow(arrow: &DataType) -> Option<ColumnType> {
        Some(match *arrow {
            DataType::Boolean => ColumnType::Boolean,
            DataType::Int16 => ColumnType::SmallInt,
            DataType::Int32 => ColumnType::Integer,
            DataType::Int64 => ColumnType::BigInt,
            DataType::Float32 => ColumnType::Real,
            DataType::Float64 => ColumnType::Double,
            DataType::Decimal128(precision, scale) => ColumnType::Decimal { precision, scale },
            DataType::Utf8View => ColumnType::Text,
            DataType::Date32 => ColumnType::Date,
            DataType::Timestamp(TimeUnit::Microsecond, None) => ColumnType::Timestamp,
            DataType::Timestamp(TimeUnit::Microsecond, Some(ref zone)) if &**zone == UTC => {
                ColumnType::TimestampTz
            }
            _ => return None,
        })
    }

    pub fn arrow(self) -> DataType {
        match self {
            ColumnType::Boolean => DataType::Boolean,
            ColumnType::SmallInt => DataType::Int16,
            ColumnType::Integer => DataType::Int32,
            ColumnType::BigInt => DataType::Int64,
            ColumnType::Real => DataType::Float32,
            ColumnType::Double => DataType::Float64,
            ColumnType::Decimal { precision, scale } => DataType::Decimal128(precision, scale),
            ColumnType::Text => DataType::Utf8View,
            ColumnType::Date => DataType::Date32,
            ColumnType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            ColumnType::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_added_column_has_its_value_in_older_rows_and_keeps_it_when_widened() {
        use ColumnType::*;
        let cents = |precision| Decimal { precision, scale: 2 };
        for (kind, wider, text) in [
            (Boolean, Boolean, "true"),
            (SmallInt, BigInt, "-7"),
            (Real, Double, "0.1"),
            (cents(5), cents(30), "-123.45"),
            (Text, Text, "longer than an inline view"),
            (Date, Date, "1969-07-20"),
            (Timestamp, Timestamp, "2027-01-05T04:00:00.25"),
            (TimestampTz, TimestampTz, "2027-01-05T04:00:00Z"),
        ] {
            let values = cast(&StringViewArray::from(vec![text; 3]), &kind.arrow()).unwrap();
            let missing = Constant::first_of(&values).unwrap();
            assert!(missing.is_some(), "{text}");
            let column = Column { missing, ..Column::new("c", wider) };
            let widened = cast(&values, &wider.arrow()).unwrap();
            assert_eq!(&column.conform(None, 3).unwrap(), &widened);
            assert_eq!(&column.conform(Some(&values), 3).unwrap(), &widened);
        }
    }

    #[test]
    fn a_column_is_never_narrowed() {
        let wide: ArrayRef = Arc::new(Int64Array::from(vec![1]));
        assert!(Column::new("c", ColumnType::Integer).conform(Some(&wide), 1).is_err());
    }
}
