//! Writes a segment as its rows come, and holds only one row group of them.
//!
//! Invariant: the bytes depend on the rows and on `expected_rows`, and not on how the rows were cut into batches.
//! So replicas that write the same rows get the same file.

use std::io::Write;

use arrow::array::{Array, ArrayRef};
use arrow::compute::concat;
use berth_types::{ColumnType, Effect, Error, Result};

use super::{Outline, Shape, packed, parquet, row_bytes};
use crate::log::disk_error;

/// As Arrow. Up to here a range of sorted rows is quicker to get from one packed page than from a page of each column.
const PACKED_BYTES_MAX: u64 = 512 << 10;
/// Unsorted rows are read a column at a time, so they are packed only while Parquet's metadata would outweigh them.
const UNSORTED_PACKED_BYTES_MAX: u64 = 64 << 10;
/// More are quicker to scan as Parquet, however narrow they are.
const PACKED_ROWS_MAX: usize = 8191;
/// A row group's column is cached as one. With several, the newest rows can be there without the rest.
const GROUPS: u64 = 8;
/// Each column of one is a read and a dictionary, which cost as much as some thousands of values (journal/file-format.md).
const GROUP_ROWS_MIN: u64 = 8192;
const GROUP_ROWS_MAX: u64 = 32_768;
/// As Arrow. A scan holds a few copies of one, which no query has reserved. A longer row is a row group by itself.
pub const GROUP_BYTES_MAX: u64 = 16 << 20;

pub(crate) struct Writer<'a, W> {
    shape: &'a Shape,
    pub(super) effect: Option<Effect>,
    file: parquet::File<W>,
    group_rows_max: usize,
    /// The next row group so far, each batch with all the columns.
    batches: Vec<Vec<ArrayRef>>,
    rows: usize,
    group_bytes: u64,
    /// As Arrow, of all the row groups before it.
    earlier_bytes: u64,
    pub longest_row_bytes: u64,
}

impl<'a, W: Write> Writer<'a, W> {
    /// `expected_rows` only sizes the row groups.
    pub fn new(shape: &'a Shape, expected_rows: u64, out: W) -> Writer<'a, W> {
        let groups = (expected_rows / GROUP_ROWS_MIN).clamp(1, GROUPS);
        let group_rows_max = expected_rows.div_ceil(groups).clamp(GROUP_ROWS_MIN, GROUP_ROWS_MAX) as usize;
        let (batches, rows, group_bytes, earlier_bytes) = Default::default();
        Writer {
            shape,
            effect: None,
            file: parquet::File::new(out),
            group_rows_max,
            batches,
            rows,
            group_bytes,
            earlier_bytes,
            longest_row_bytes: 0,
        }
    }

    /// The rows must be in the shape's order, and follow those before.
    pub fn write(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let is_of_kind = |(column, kind): (&ArrayRef, &ColumnType)| *column.data_type() == kind.arrow();
        let rows = columns.first().map_or(0, |column| column.len());
        if columns.len() != self.shape.kinds.len()
            || !columns.iter().zip(&self.shape.kinds).all(is_of_kind)
            || columns.iter().any(|column| column.len() != rows)
        {
            return Err(Error::internal("some rows do not have their segment's shape"));
        }
        let mut start = 0;
        for (row, bytes) in row_bytes(columns, rows).into_iter().enumerate() {
            if self.rows == self.group_rows_max || self.rows > 0 && self.group_bytes + bytes > GROUP_BYTES_MAX
            {
                self.batches.push(columns.iter().map(|column| column.slice(start, row - start)).collect());
                self.write_group()?;
                start = row;
            }
            self.rows += 1;
            self.group_bytes += bytes;
            self.longest_row_bytes = self.longest_row_bytes.max(bytes);
        }
        self.batches.push(match start {
            0 => columns.to_vec(),
            _ => columns.iter().map(|column| column.slice(start, rows - start)).collect(),
        });
        // No row can join it, and it must not be held while the next is read.
        if self.group_bytes > GROUP_BYTES_MAX { self.write_group() } else { Ok(()) }
    }

    /// Written so far.
    pub fn bytes(&self) -> u64 {
        self.file.length()
    }

    pub fn finish(mut self) -> Result<(W, Outline)> {
        let packed_bytes_max =
            if self.shape.sort_by.is_empty() { UNSORTED_PACKED_BYTES_MAX } else { PACKED_BYTES_MAX };
        if self.bytes() == 0 && self.rows <= PACKED_ROWS_MAX && self.group_bytes <= packed_bytes_max {
            let columns = self.take_group()?;
            let (bytes, outline) = packed::write(self.shape, &columns, self.earlier_bytes, self.effect);
            let mut out = self.file.into_inner();
            return out.write_all(&bytes).map(|()| (out, outline)).map_err(disk_error);
        }
        if self.rows > 0 {
            self.write_group()?;
        }
        self.file.finish(self.shape, self.earlier_bytes, self.effect)
    }

    fn write_group(&mut self) -> Result<()> {
        let columns = self.take_group()?;
        self.file.write_group(self.shape, &columns)
    }

    /// No columns if there are no rows.
    fn take_group(&mut self) -> Result<Vec<ArrayRef>> {
        let mut batches = std::mem::take(&mut self.batches);
        batches.retain(|batch| !batch[0].is_empty());
        self.earlier_bytes += self.group_bytes;
        (self.rows, self.group_bytes) = (0, 0);
        if batches.len() <= 1 {
            return Ok(batches.pop().unwrap_or_default());
        }
        let column = |column: usize| concat(&Vec::from_iter(batches.iter().map(|batch| &*batch[column])));
        (0..self.shape.kinds.len()).map(column).collect::<Result<_, _>>().map_err(Error::internal)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringViewArray};

    use super::*;

    #[test]
    fn the_bytes_do_not_depend_on_the_batches() {
        let shape = Shape { kinds: vec![ColumnType::BigInt, ColumnType::Text], sort_by: vec![0] };
        // The last has rows so long that bytes end its row groups.
        for (rows, text_bytes) in [(1000, 20), (50_000, 20), (5000, 9000)] {
            let text =
                |row: usize| (!row.is_multiple_of(7)).then(|| format!("{:1$}", row % 1500, text_bytes));
            let columns: [ArrayRef; 2] = [
                Arc::new(Int64Array::from_iter_values(0..rows as i64)),
                Arc::new(StringViewArray::from_iter((0..rows).map(text))),
            ];
            let mut writer = Writer::new(&shape, rows as u64, Vec::new());
            for start in (0..rows).step_by(777) {
                writer
                    .write(&columns.clone().map(|column| column.slice(start, 777.min(rows - start))))
                    .unwrap();
            }
            let (bytes, outline) = writer.finish().unwrap();
            assert!(bytes == shape.encode_sorted(&columns, None).unwrap());
            assert!(outline.arrow_bytes / u64::from(outline.groups) <= GROUP_BYTES_MAX);
        }
    }
}
