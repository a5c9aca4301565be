//! Cuts the live rows of a backup's file into segments.
//!
//! Invariant: every replica cuts alike, since a staged segment's id must mean the same rows on each. And the listing
//! alone says into how many, so that a call can pass over a file that is staged without fetching it.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use berth_storage::segment::{arrow_bytes, row_bytes};
use berth_types::{Error, Result, Table};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};

use crate::format::{Content, DataFile};

/// As Arrow. A segment passes it by less than one row.
const SEGMENT_BYTES: u64 = 16 << 20;

/// What is left of a file.
pub(crate) struct Cut {
    rows: u64,
    segments: u64,
    /// What each row gains from the columns that the file lacks.
    added_bytes: u64,
    /// As Arrow, with those.
    bytes: u64,
}

/// Reads one row group at a time.
pub(crate) struct Cutter {
    cut: Cut,
    file: File,
    metadata: ArrowReaderMetadata,
    groups: Range<usize>,
    /// Of the next row group's first row.
    position: u32,
    /// Ascending.
    deleted: Vec<u32>,
    /// Live rows that have been read, and are in no segment yet.
    rest: RecordBatch,
}

impl Cut {
    pub fn new(data: &DataFile, content: Content, table: &Table) -> Result<Cut> {
        let rows = data.live_rows();
        let added = content.positions(table).into_iter().skip(data.columns);
        let added = added.map(|position| Ok(arrow_bytes(&table.columns[position].conform(None, 1)?)));
        let added_bytes = added.sum::<Result<u64>>()?;
        // Enough even if the deleted rows were the shortest. Those that are not needed get one row each.
        let bytes = data.arrow_bytes + rows * added_bytes;
        let segments = bytes.div_ceil(SEGMENT_BYTES).max(1).min(rows);
        Ok(Cut { rows, segments, added_bytes, bytes })
    }

    pub fn segments(&self) -> u32 {
        self.segments as u32
    }

    pub fn open(self, file: File, deleted: Vec<u32>) -> Result<Cutter> {
        let plain = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new()).map_err(Error::internal)?;
        // As views, a long text that is stored once is not copied for each of its rows.
        let viewed = |field: &FieldRef| match field.data_type() {
            DataType::Utf8 => Arc::new(Field::clone(field).with_data_type(DataType::Utf8View)),
            _ => field.clone(),
        };
        let schema = Arc::new(Schema::new(Vec::from_iter(plain.schema().fields().iter().map(viewed))));
        let options = ArrowReaderOptions::new().with_schema(schema.clone());
        let metadata =
            ArrowReaderMetadata::try_new(plain.metadata().clone(), options).map_err(Error::internal)?;
        let (groups, rest) = (0..plain.metadata().num_row_groups(), RecordBatch::new_empty(schema));
        Ok(Cutter { cut: self, file, metadata, groups, position: 0, deleted, rest })
    }
}

impl Cutter {
    /// The most that it takes to read a row that is a row group by itself, as every very long one is.
    pub fn lone_row_bytes(&self) -> u64 {
        let lone = self.metadata.metadata().row_groups().iter().filter(|group| group.num_rows() == 1);
        lone.map(|group| (group.total_byte_size() + group.compressed_size()) as u64).max().unwrap_or(0)
    }

    /// About the most that it has read at any time: a segment, or a row group that is larger.
    pub fn held_bytes(&self) -> u64 {
        let groups = self.metadata.metadata().row_groups().iter().map(|group| group.total_byte_size() as u64);
        groups.fold(self.cut.bytes.min(SEGMENT_BYTES), u64::max)
    }

    /// Blocks.
    pub fn next_segment(&mut self) -> Result<RecordBatch> {
        self.cut.segments -= 1;
        let rows_max = self.cut.rows - self.cut.segments;
        let bytes_max = if self.cut.segments == 0 { u64::MAX } else { SEGMENT_BYTES };
        let (mut pieces, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while rows < rows_max && bytes < bytes_max {
            if self.rest.num_rows() == 0 {
                self.rest = self.next_group()?;
            }
            let mut taken = 0;
            for row_bytes in row_bytes(self.rest.columns(), self.rest.num_rows()) {
                if rows == rows_max || bytes >= bytes_max {
                    break;
                }
                (taken, rows, bytes) = (taken + 1, rows + 1, bytes + row_bytes + self.cut.added_bytes);
            }
            pieces.push(self.rest.slice(0, taken));
            self.rest = match self.rest.num_rows() - taken {
                // An empty slice would keep the row group while the next is read.
                0 => RecordBatch::new_empty(self.rest.schema()),
                left => self.rest.slice(taken, left),
            };
        }
        self.cut.rows -= rows;
        concat_batches(self.metadata.schema(), &pieces).map_err(Error::internal)
    }

    fn next_group(&mut self) -> Result<RecordBatch> {
        let lacking = || Error::internal("a file has fewer rows than its listing says");
        let group = self.groups.next().ok_or_else(lacking)?;
        let rows = self.metadata.metadata().row_group(group).num_rows() as usize;
        let file = self.file.try_clone().map_err(Error::internal)?;
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(file, self.metadata.clone());
        let reader = reader.with_row_groups(vec![group]).with_batch_size(rows).build();
        let batches =
            reader.map_err(Error::internal)?.collect::<Result<Vec<_>, _>>().map_err(Error::internal)?;
        let all = concat_batches(self.metadata.schema(), &batches).map_err(Error::internal)?;
        let (first, mut is_live) = (self.position, vec![true; rows]);
        self.position += rows as u32;
        let deleted = &self.deleted[self.deleted.partition_point(|&row| row < first)..];
        for row in deleted.iter().take_while(|&&row| row < self.position) {
            is_live[(row - first) as usize] = false;
        }
        let live = filter_record_batch(&all, &BooleanArray::from(is_live)).map_err(Error::internal)?;
        if live.num_rows() == rows {
            return Ok(live);
        }
        // A segment may have the few live rows of many row groups, and must not keep the deleted ones' text.
        let compact = |column: &ArrayRef| match column.as_string_view_opt() {
            Some(text) if 2 * text.total_buffer_bytes_used() < text.get_buffer_memory_size() => {
                Arc::new(text.gc())
            }
            _ => column.clone(),
        };
        RecordBatch::try_new(live.schema(), live.columns().iter().map(compact).collect())
            .map_err(Error::internal)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, StringViewArray};
    use arrow::datatypes::Int64Type;
    use berth_types::{Column, ColumnType, Constant};
    use parquet::arrow::ArrowWriter;
    use parquet::file::properties::WriterProperties;

    use super::*;
    use crate::format;

    const ROWS: u32 = 100_000;

    /// Of a file whose first hundred rows have nearly all its bytes, and whose every seventh row is deleted.
    fn segments(added: Option<Column>) -> Vec<RecordBatch> {
        let long = "x".repeat(1 << 20);
        let bodies =
            StringViewArray::from_iter_values((0..ROWS).map(|row| if row < 100 { &long } else { "" }));
        let columns: [ArrayRef; 2] =
            [Arc::new(Int64Array::from_iter_values(0..ROWS.into())), Arc::new(bodies)];
        let arrow_bytes = columns.iter().map(arrow_bytes).sum();
        let rows = RecordBatch::try_from_iter(["c0", "c1"].into_iter().zip(columns)).unwrap();
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(30_000)).build();
        let mut writer =
            ArrowWriter::try_new(tempfile::tempfile().unwrap(), rows.schema(), Some(properties)).unwrap();
        writer.write(&rows).unwrap();

        let deleted = Vec::from_iter((0..ROWS).step_by(7));
        let (file, deleted_rows) = (format::File { name: String::new(), bytes: 0 }, deleted.len() as u64);
        let data = DataFile { file, columns: 2, rows: ROWS.into(), deleted_rows, arrow_bytes };
        let stored = [Column::new("id", ColumnType::BigInt), Column::new("body", ColumnType::Text)];
        let table = Table { columns: stored.into_iter().chain(added).collect(), ..Table::default() };
        let cut = Cut::new(&data, Content::Rows, &table).unwrap();
        let (count, mut cutter) = (cut.segments(), cut.open(writer.into_inner().unwrap(), deleted).unwrap());
        let segments = Vec::from_iter((0..count).map(|_| cutter.next_segment().unwrap()));
        let ids = segments.iter().flat_map(|rows| rows.column(0).as_primitive::<Int64Type>().values());
        assert!(ids.copied().eq((0..ROWS.into()).filter(|id| id % 7 > 0)));
        assert!(segments.iter().all(|rows| rows.num_rows() > 0));
        segments
    }

    #[test]
    fn long_values_that_lie_together_make_no_large_segment() {
        for rows in segments(None) {
            assert!(rows.columns().iter().map(arrow_bytes).sum::<u64>() < SEGMENT_BYTES + (2 << 20));
        }
    }

    #[test]
    fn nor_does_a_long_default() {
        let missing = Some(Constant::Text("y".repeat(10_000)));
        let segments = segments(Some(Column { missing, ..Column::new("added", ColumnType::Text) }));
        assert!(segments.iter().all(|rows| rows.num_rows() as u64 * 10_000 <= SEGMENT_BYTES));
    }
}
