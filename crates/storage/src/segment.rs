//! A segment's bytes: a checksummed summary, and then a sorted Parquet file.
//!
//! The summary has a zone and a checksum for every column of every row group, so that a reader can skip
//! or check any part without touching the rest.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices, take_arrays};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use berth_plan::{ColumnType, Error, Result, Table};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use serde::{Deserialize, Serialize};

use crate::zone::Zone;

/// A row group is read, decoded and cached as one. Several let a scan skip most of a sorted segment, but
/// each has a summary in memory.
const GROUPS: usize = 8;
const GROUP_ROWS_MIN: usize = 4096;
const GROUP_ROWS_MAX: usize = 65_536;
/// Decoded. A scan holds a few copies of one, which no query has reserved.
const GROUP_BYTES_MAX: u64 = 16 << 20;
/// With fewer rows, setting up a dictionary and a compressor costs more than they save.
const COMPRESS_ROWS_MIN: usize = 64;
/// The summary's length and its checksum.
const PREFIX_BYTES: usize = 8;

/// What all segments of a table have in common.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub kinds: Vec<ColumnType>,
    pub sort_by: Vec<usize>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub shape: Shape,
    pub arrow_bytes: u64,
    pub footer: Extent,
    pub groups: Vec<GroupSummary>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct GroupSummary {
    pub rows: u32,
    pub columns: Vec<(Zone, Extent)>,
}

/// A checksummed part of the Parquet file.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub start: u32,
    pub length: u32,
    pub checksum: u32,
}

/// Makes a segment of one bucket's rows, which have the table's column types.
pub fn encode(table: &Table, rows: &RecordBatch) -> Result<Bytes> {
    let kinds = table.columns.iter().map(|column| column.kind).collect();
    Shape { kinds, sort_by: table.sort_by.clone() }.encode(rows.columns())
}

impl Shape {
    /// Names and NOT NULL are the catalog's business: here a column is its position.
    pub fn schema_of(&self, columns: impl Iterator<Item = usize>) -> SchemaRef {
        let field = |column: usize| Field::new(format!("c{column}"), self.kinds[column].arrow(), true);
        Arc::new(Schema::new(columns.map(field).collect::<Vec<_>>()))
    }

    pub fn schema(&self) -> SchemaRef {
        self.schema_of(0..self.kinds.len())
    }

    pub fn encode(&self, columns: &[ArrayRef]) -> Result<Bytes> {
        let rows = RecordBatch::try_new(self.schema(), self.sorted(columns)?).map_err(Error::internal)?;
        let mut parquet = Vec::new();
        let metadata = write_parquet(&rows, &mut parquet).map_err(Error::internal)?;
        if u32::try_from(parquet.len()).is_err() {
            return Err(Error::internal("a segment is larger than 4 GiB"));
        }

        let (mut groups, mut first_row, mut end) = (Vec::new(), 0, 0);
        for group in metadata.row_groups() {
            let part = rows.slice(first_row, group.num_rows() as usize);
            first_row += part.num_rows();
            let columns = group.columns().iter().enumerate().map(|(index, chunk)| {
                let (start, length) = chunk.byte_range();
                end = (start + length) as usize;
                (Zone::of(self.kinds[index], part.column(index)), Extent::of(&parquet, start as usize..end))
            });
            groups.push(GroupSummary { rows: part.num_rows() as u32, columns: columns.collect() });
        }
        let summary = Summary {
            shape: self.clone(),
            arrow_bytes: rows.columns().iter().map(arrow_bytes).sum(),
            footer: Extent::of(&parquet, end..parquet.len()),
            groups,
        };
        let summary = postcard::to_stdvec(&summary).map_err(Error::internal)?;
        let (length, checksum) = (summary.len() as u32, crc32fast::hash(&summary));
        Ok([&length.to_le_bytes()[..], &checksum.to_le_bytes(), &summary, &parquet].concat().into())
    }

    fn sorted(&self, columns: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
        if self.sort_by.is_empty() || columns[0].len() < 2 {
            return Ok(columns.to_vec());
        }
        let options = Some(SortOptions { descending: false, nulls_first: false });
        let key = |&column: &usize| SortColumn { values: columns[column].clone(), options };
        let keys: Vec<_> = self.sort_by.iter().map(key).collect();
        let order = lexsort_to_indices(&keys, None).map_err(Error::internal)?;
        take_arrays(columns, &order, None).map_err(Error::internal)
    }
}

impl Summary {
    /// The length of the prefix and summary that `start` is the beginning of.
    pub fn length(start: &[u8]) -> Option<usize> {
        Some(PREFIX_BYTES + u32::from_le_bytes(*start.first_chunk()?) as usize)
    }

    /// Also says where the Parquet file begins.
    pub fn parse(start: &[u8]) -> Option<(Summary, usize)> {
        let end = Summary::length(start)?;
        let summary = start.get(PREFIX_BYTES..end)?;
        if start[4..PREFIX_BYTES] != crc32fast::hash(summary).to_le_bytes() {
            return None;
        }
        Some((postcard::from_bytes(summary).ok()?, end))
    }

    /// Parses a whole segment, if every checksum in it holds.
    pub fn verify(segment: &[u8]) -> Option<(Summary, usize)> {
        let (summary, end) = Summary::parse(segment)?;
        let holds =
            |extent: &Extent| segment[end..].get(extent.range()).is_some_and(|bytes| extent.matches(bytes));
        let mut chunks = summary.groups.iter().flat_map(|group| &group.columns);
        (holds(&summary.footer) && chunks.all(|(_, extent)| holds(extent))).then_some((summary, end))
    }
}

impl Extent {
    pub fn range(&self) -> Range<usize> {
        self.start as usize..self.start as usize + self.length as usize
    }

    pub fn matches(&self, bytes: &[u8]) -> bool {
        crc32fast::hash(bytes) == self.checksum
    }

    fn of(parquet: &[u8], range: Range<usize>) -> Extent {
        let (start, length) = (range.start as u32, range.len() as u32);
        Extent { start, length, checksum: crc32fast::hash(&parquet[range]) }
    }
}

fn write_parquet(
    rows: &RecordBatch,
    out: &mut Vec<u8>,
) -> parquet::errors::Result<parquet::file::metadata::ParquetMetaData> {
    let groups_min = rows.columns().iter().map(arrow_bytes).sum::<u64>().div_ceil(GROUP_BYTES_MAX) as usize;
    let mut group_rows = (rows.num_rows() / GROUPS).clamp(GROUP_ROWS_MIN, GROUP_ROWS_MAX);
    if groups_min > 1 {
        group_rows = group_rows.min(rows.num_rows().div_ceil(groups_min));
    }
    let mut properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(group_rows))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_created_by("berth".into())
        .set_dictionary_enabled(false);
    let fields = rows.schema_ref().fields().iter().filter(|_| rows.num_rows() >= COMPRESS_ROWS_MIN);
    for field in fields {
        let column = || field.name().as_str().into();
        properties = match field.data_type() {
            DataType::Boolean => properties,
            DataType::Utf8View => properties
                .set_column_dictionary_enabled(column(), true)
                .set_column_compression(column(), Compression::SNAPPY),
            DataType::Float32 | DataType::Float64 | DataType::Decimal128(19.., _) => {
                properties.set_column_compression(column(), Compression::SNAPPY)
            }
            _ => properties.set_column_encoding(column(), Encoding::DELTA_BINARY_PACKED),
        };
    }
    let options =
        ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(out, rows.schema(), options)?;
    writer.write(rows)?;
    writer.close()
}

/// Of these rows alone, however large the buffers are that they were cut from.
pub fn arrow_bytes(column: &ArrayRef) -> u64 {
    let bytes = match column.as_string_view_opt() {
        Some(strings) => 16 * column.len() + strings.total_buffer_bytes_used(),
        None => column.data_type().primitive_width().unwrap_or(1) * column.len(),
    };
    bytes as u64
}
