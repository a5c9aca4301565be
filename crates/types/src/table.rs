//! What a table is, and the few numbers that the catalog keeps about its contents.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::{GroupId, Head, TableId};

/// The zone of every session, and of a TIMESTAMPTZ in Arrow.
pub const UTC: &str = "+00:00";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    pub columns: Vec<Column>,
    /// Whose bucket map says where the table is. A replicated table's has one bucket.
    pub group: GroupId,
    pub layout: Layout,
    /// The columns that each segment is sorted by, ascending with NULLs last.
    pub sort_by: Vec<usize>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    Bucketed { key: Vec<usize>, buckets: u32 },
    Replicated,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub kind: ColumnType,
    pub nullable: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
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

/// A table as of one version.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TableState {
    pub table: Arc<Table>,
    /// One for each bucket.
    pub buckets: Vec<BucketState>,
    pub rows: u64,
    pub bytes: u64,
    /// One for each column. Estimates for planning: no answer may depend on them.
    pub columns: Vec<ColumnStats>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketState {
    pub head: Head,
    pub rows: u64,
    /// As Arrow in memory, which says more about work than the compressed size does.
    pub bytes: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnStats {
    /// Least and greatest value: days for a date, microseconds for a timestamp, none for text.
    pub range: Option<(f64, f64)>,
    pub distinct: u64,
    pub nulls: u64,
}

impl Table {
    pub fn schema(&self) -> SchemaRef {
        let field = |column: &Column| Field::new(&column.name, column.kind.arrow(), column.nullable);
        Arc::new(Schema::new(self.columns.iter().map(field).collect::<Vec<_>>()))
    }

    pub fn buckets(&self) -> u32 {
        match self.layout {
            Layout::Bucketed { buckets, .. } => buckets,
            Layout::Replicated => 1,
        }
    }
}

impl ColumnType {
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
