//! Which of a row group's least and greatest values are believed. A wrong one loses rows, and a missing one only time.
//!
//! Writers have compared decimals byte by byte, unsigned integers as signed, and categories by their codes. A file does
//! not show that, so wherever an order is easy to get wrong, its writer must be known to keep it.

use arrow::datatypes::DataType;
use parquet::basic::{ColumnOrder, Type as Physical};
use parquet::file::metadata::ParquetMetaData;

/// By how `created_by` begins. Arrow took this name with the release that mended its decimals.
const KEEP_EVERY_ORDER: [&str; 2] = ["parquet-cpp-arrow ", "parquet-mr "];
const KEEP_THE_ORDER_OF_TEXT: [&str; 5] =
    ["parquet-cpp ", "parquet-mr-trino ", "parquet-rs ", "DuckDB", "Polars"];

/// Of the column at that `leaf`, which is read as this `kind`.
pub fn are_believed(file: &ParquetMetaData, group: usize, leaf: usize, kind: &DataType) -> bool {
    let (chunk, file) = (file.row_group(group).column(leaf), file.file_metadata());
    let is_by =
        |writers: &[&str]| writers.iter().any(|it| file.created_by().is_some_and(|by| by.starts_with(it)));
    let has_an_order = chunk.statistics().is_some_and(|it| !it.is_min_max_deprecated())
        && file.column_orders().and_then(|orders| orders.get(leaf)) != Some(&ColumnOrder::UNKNOWN);
    has_an_order
        && match (chunk.column_type(), kind) {
            (Physical::INT96, _) => false,
            _ if is_by(&KEEP_EVERY_ORDER) => true,
            (_, DataType::UInt32 | DataType::UInt64) => false,
            (Physical::BOOLEAN | Physical::INT32 | Physical::INT64, _) => true,
            _ => kind.is_string() && is_by(&KEEP_THE_ORDER_OF_TEXT),
        }
}
