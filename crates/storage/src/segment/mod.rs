//! A segment's bytes: sorted rows, and a [summary] of where they are.
//!
//! A large segment is a plain [Parquet](parquet) file, which any reader opens as it is. A small one is [packed],
//! since Parquet's metadata would outweigh its rows. Either is cut into row groups, and each of those has a
//! [directory] of checksummed pages.
//!
//! A segment's first bytes say which it is, or that it is of the [first] format. So it can be copied between packs
//! and peers of any version that knows all three.

mod bits;
mod codec;
pub(crate) mod directory;
mod first;
mod mend;
mod order;
pub(crate) mod packed;
pub(crate) mod parquet;
mod summary;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, RecordBatch, UInt32Array};
use arrow::compute::{SortColumn, SortOptions, take_arrays};
use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_types::{ColumnType, Effect, Error, Operation, Result, Table};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::directory::Directory;
pub use self::mend::mend;
pub(crate) use self::order::order_by_runs;
pub use self::summary::damaged_ranges;
pub(crate) use self::summary::{Extent, Form, GroupSummary, Located, Outline, Summary};
pub use self::writer::GROUP_BYTES_MAX;
pub(crate) use self::writer::Writer;
use crate::zone::Zone;

/// A segment's columns, and the order of its rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub kinds: Vec<ColumnType>,
    pub sort_by: Vec<usize>,
}

/// Makes a segment of one bucket's rows, which have the table's column types.
pub fn encode(table: &Table, rows: &RecordBatch) -> Result<Bytes> {
    let kinds = table.columns.iter().map(|column| column.kind).collect();
    Shape { kinds, sort_by: table.sort_by.clone() }.encode(rows.columns())
}

/// As [`encode`], except that tombstones have only their key's columns.
pub fn encode_change(table: &Table, effect: Effect, rows: &RecordBatch) -> Result<Bytes> {
    let (positions, sort_by) = match effect.operation {
        Operation::Delete | Operation::Expire | Operation::DropPartitions => {
            (Vec::from_iter(effect.key.positions()), Vec::new())
        }
        Operation::Insert | Operation::Upsert => {
            (Vec::from_iter(0..table.columns.len()), table.sort_by.clone())
        }
    };
    let kinds = positions.into_iter().map(|position| table.columns[position].kind).collect();
    let shape = Shape { kinds, sort_by };
    shape.encode_sorted(&shape.sorted(rows.columns(), order_by_runs)?, Some(effect))
}

impl Shape {
    pub fn schema(&self) -> SchemaRef {
        schema_of(self.kinds.iter().copied().enumerate())
    }

    /// Sorts the rows first.
    pub fn encode(&self, columns: &[ArrayRef]) -> Result<Bytes> {
        self.encode_sorted(&self.sorted(columns, order::order)?, None)
    }

    pub fn encode_sorted(&self, columns: &[ArrayRef], effect: Option<Effect>) -> Result<Bytes> {
        let mut writer = Writer::new(self, columns[0].len() as u64, Vec::new());
        writer.effect = effect;
        writer.write(columns)?;
        let (bytes, _) = writer.finish()?;
        if u32::try_from(bytes.len()).is_err() {
            return Err(Error::internal("a segment is larger than 4 GiB"));
        }
        Ok(bytes.into())
    }

    fn sorted(
        &self,
        columns: &[ArrayRef],
        sort: fn(&[SortColumn]) -> Result<UInt32Array>,
    ) -> Result<Vec<ArrayRef>> {
        if self.sort_by.is_empty() || columns[0].len() < 2 {
            return Ok(columns.to_vec());
        }
        let options = Some(SortOptions { descending: false, nulls_first: false });
        let key = |&column: &usize| SortColumn { values: columns[column].clone(), options };
        let keys: Vec<_> = self.sort_by.iter().map(key).collect();
        let order = sort(&keys)?;
        if order.values().is_sorted() {
            return Ok(columns.to_vec());
        }
        take_arrays(columns, &order, None).map_err(Error::internal)
    }

    fn sort_zone(&self, directory: &Directory) -> Zone {
        self.sort_by.first().map_or(Zone::ALL, |&column| directory.chunks[column].zone)
    }
}

/// Names and NOT NULL are the catalog's business: here a column is its position.
pub(crate) fn schema_of(columns: impl Iterator<Item = (usize, ColumnType)>) -> SchemaRef {
    let field = |(column, kind): (usize, ColumnType)| Field::new(format!("c{column}"), kind.arrow(), true);
    Arc::new(Schema::new(columns.map(field).collect::<Vec<_>>()))
}

/// Of these rows alone, however large the buffers are that they were cut from.
pub fn arrow_bytes(column: &ArrayRef) -> u64 {
    let bytes = match column.as_string_view_opt() {
        Some(strings) if strings.data_buffers().is_empty() => 16 * column.len(),
        Some(strings) => {
            16 * column.len() + strings.lengths().map(beside_view).fold(0, u64::wrapping_add) as usize
        }
        None => column.data_type().primitive_width().unwrap_or(1) * column.len(),
    };
    bytes as u64
}

/// They add up to the columns' [`arrow_bytes`].
pub fn row_bytes(columns: &[ArrayRef], rows: usize) -> Vec<u64> {
    let width = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(_) => size_of::<u128>(),
        None => column.data_type().primitive_width().unwrap_or(1),
    };
    let mut bytes = vec![columns.iter().map(width).sum::<usize>() as u64; rows];
    let texts = columns.iter().filter_map(|column| column.as_string_view_opt());
    for text in texts.filter(|text| !text.data_buffers().is_empty()) {
        let lengths = bytes.iter_mut().zip(text.lengths().map(beside_view));
        match text.nulls().filter(|nulls| nulls.null_count() > 0) {
            Some(nulls) => {
                lengths.zip(nulls).for_each(|((bytes, own), is_valid)| *bytes += own * u64::from(is_valid))
            }
            None => lengths.for_each(|(bytes, own)| *bytes += own),
        }
    }
    bytes
}

/// The bytes of a string that its view does not hold. A branch would be mispredicted wherever short and long ones mix.
fn beside_view(length: u32) -> u64 {
    u64::from(length) * u64::from(length > MAX_INLINE_VIEW_LEN)
}

/// Divides rows of these sizes into runs, each of `bytes_max` at most or of one row.
pub fn cut_by_bytes(rows: impl IntoIterator<Item = u64>, bytes_max: u64) -> Vec<Range<usize>> {
    let (mut runs, mut run_bytes) = (Vec::<Range<usize>>::new(), 0);
    for (row, bytes) in rows.into_iter().enumerate() {
        run_bytes += bytes;
        match runs.last_mut() {
            Some(run) if run_bytes <= bytes_max => run.end += 1,
            _ => {
                runs.push(row..row + 1);
                run_bytes = bytes;
            }
        }
    }
    runs
}
