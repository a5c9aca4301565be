//! Sorts one chunk. Its keys are [packed] if they can be.
//!
//! Arrow's row format turns a row's keys into bytes that compare as the keys do. Most of those bytes are the same in
//! all rows: the marks for NULL, the high bytes of numbers, the start of a URL. So the first twelve that differ go
//! into one integer with the row's position, and integers are sorted. Only rows that tie on them are compared whole.

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{SortColumn, lexsort_to_indices};
use arrow::datatypes::Schema;
use arrow::row::{RowConverter, Rows, SortField};
use berth_columns::{Chunk, Column};
use datafusion::common::utils::normalize_float_zero;
use datafusion::error::Result;

use super::packed;
use crate::steps::SortKey;

/// So few rows are compared column by column, which takes less to set up.
const FEW_ROWS_MAX: usize = 128;
const PREFIX_BYTES: usize = 12;
/// Only so many of a row's first bytes are looked through for those that differ.
const SEARCHED_BYTES_MAX: usize = 96;

pub(super) struct Order {
    pub keys: Vec<SortKey>,
    converter: RowConverter,
}

impl Order {
    pub fn new(keys: &[SortKey], schema: &Schema) -> Result<Order> {
        let field = |key: &SortKey| {
            SortField::new_with_options(schema.field(key.column).data_type().clone(), key.options())
        };
        Ok(Order { keys: keys.to_vec(), converter: RowConverter::new(keys.iter().map(field).collect())? })
    }

    pub fn encode(&self, rows: &RecordBatch) -> Result<Rows> {
        let keys: Vec<ArrayRef> =
            self.keys.iter().map(|key| normalize_float_zero(rows.column(key.column))).collect();
        Ok(self.converter.convert_columns(&keys)?)
    }

    /// The positions of the first `fetch` rows, in order.
    pub fn positions(&self, rows: &Chunk, fetch: usize) -> Result<UInt32Array> {
        if rows.rows <= FEW_ROWS_MAX || fetch <= rows.rows / 16 {
            let column =
                |key: &SortKey| SortColumn { values: key_column(rows, key), options: Some(key.options()) };
            return Ok(lexsort_to_indices(&self.keys.iter().map(column).collect::<Vec<_>>(), Some(fetch))?);
        }
        let in_its_form = |key: &SortKey| match &rows.columns[key.column] {
            Column::Plain(_) => Column::Plain(key_column(rows, key)),
            narrow => narrow.clone(),
        };
        let columns = Vec::from_iter(self.keys.iter().map(in_its_form));
        if let Some(mut sorted) = packed::positions(&columns, &self.keys) {
            sorted.truncate(fetch);
            return Ok(sorted.into());
        }
        let keys = self.converter.convert_columns(&Vec::from_iter(columns.iter().map(Column::to_arrow)))?;
        let (places, is_whole) = differing_bytes(&keys);
        let prefix =
            |row: &[u8]| places.iter().fold(0, |prefix, place| prefix << 8 | u128::from(row[*place]));
        let mut sorted: Vec<u128> =
            keys.iter().zip(0..).map(|(row, at)| prefix(row.data()) << 32 | at).collect();
        sorted.sort_unstable();
        if !is_whole {
            for ties in sorted.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
                ties.sort_by_key(|row| keys.row(*row as u32 as usize));
            }
        }
        Ok(UInt32Array::from_iter_values(sorted.into_iter().take(fetch).map(|row| row as u32)))
    }
}

/// Arrow would sort -0 before 0, which SQL holds equal.
pub(super) fn key_column(rows: &Chunk, key: &SortKey) -> ArrayRef {
    normalize_float_zero(&rows.columns[key.column].to_arrow())
}

/// The first places at which some rows differ, and whether rows that agree there are equal.
fn differing_bytes(keys: &Rows) -> (Vec<usize>, bool) {
    let first = keys.row(0).data();
    let (mut differences, mut shortest, mut longest) = ([0; SEARCHED_BYTES_MAX], usize::MAX, 0);
    for row in keys.iter().map(|row| row.data()) {
        differences.iter_mut().zip(row.iter().zip(first)).for_each(|(bits, (a, b))| *bits |= a ^ b);
        (shortest, longest) = (shortest.min(row.len()), longest.max(row.len()));
    }
    let searched = shortest.min(SEARCHED_BYTES_MAX);
    let mut places: Vec<usize> = (0..searched).filter(|place| differences[*place] != 0).collect();
    let is_whole = places.len() <= PREFIX_BYTES && longest == searched;
    places.truncate(PREFIX_BYTES);
    (places, is_whole)
}
