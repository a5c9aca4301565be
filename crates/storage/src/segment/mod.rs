//! A segment's bytes: a checksummed summary, and then a body of sorted rows. That is a Parquet file, or for a
//! few rows just their packed columns.
//!
//! The summary has a zone and a checksum for every column of every row group, so that a reader can skip
//! or check any part without touching the rest.
//!
//! The frame that holds a segment names its version: see [`crate::FORMAT_VERSION`].

pub(crate) mod parquet;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices, take_arrays};
use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_types::{ColumnType, Error, Result, Table};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::zone::Zone;

/// As Arrow. Up to here, setting up Parquet's writer or reader costs more than all the rows. A commit may make
/// such a segment for every bucket.
const PACKED_BYTES_MAX: u64 = 64 << 10;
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
    /// Parquet's. A packed body has none, and this covers all of it.
    pub footer: Extent,
    pub groups: Vec<GroupSummary>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct GroupSummary {
    pub rows: u32,
    pub columns: Vec<(Zone, Extent)>,
}

/// A checksummed part of the body.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub start: u32,
    pub length: u32,
    pub checksum: u32,
}

/// A body, and where its parts lie.
struct Body {
    bytes: Vec<u8>,
    /// Each row group's number of rows, and its columns.
    groups: Vec<(usize, Vec<Range<usize>>)>,
    footer: Range<usize>,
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
        let arrow_bytes = rows.columns().iter().map(arrow_bytes).sum();
        let body = match arrow_bytes {
            ..=PACKED_BYTES_MAX => pack(&rows),
            _ => parquet::write(&rows).map_err(Error::internal)?,
        };
        if u32::try_from(body.bytes.len()).is_err() {
            return Err(Error::internal("a segment is larger than 4 GiB"));
        }

        let (mut groups, mut first_row) = (Vec::new(), 0);
        for (count, columns) in body.groups {
            let part = rows.slice(first_row, count);
            first_row += count;
            let columns = columns.into_iter().enumerate().map(|(index, range)| {
                (Zone::of(self.kinds[index], part.column(index)), Extent::of(&body.bytes, range))
            });
            groups.push(GroupSummary { rows: count as u32, columns: columns.collect() });
        }
        assert_eq!(first_row, rows.num_rows(), "the row groups hold every row");
        let summary = Summary {
            shape: self.clone(),
            arrow_bytes,
            footer: Extent::of(&body.bytes, body.footer),
            groups,
        };
        let summary = postcard::to_stdvec(&summary).map_err(Error::internal)?;
        let (length, checksum) = (summary.len() as u32, crc32fast::hash(&summary));
        Ok([&length.to_le_bytes()[..], &checksum.to_le_bytes(), &summary, &body.bytes].concat().into())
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

    /// Also says where the body begins.
    pub fn parse(start: &[u8]) -> Option<(Summary, usize)> {
        let end = Summary::length(start)?;
        let summary = start.get(PREFIX_BYTES..end)?;
        if start[4..PREFIX_BYTES] != crc32fast::hash(summary).to_le_bytes() {
            return None;
        }
        let (summary, rest) = postcard::take_from_bytes(summary).ok()?;
        rest.is_empty().then_some((summary, end))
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

    /// Whether the segment that has this for its footer is packed.
    pub fn is_whole_body(&self) -> bool {
        self.start == 0
    }

    fn of(body: &[u8], range: Range<usize>) -> Extent {
        let (start, length) = (range.start as u32, range.len() as u32);
        Extent { start, length, checksum: crc32fast::hash(&body[range]) }
    }
}

fn pack(rows: &RecordBatch) -> Body {
    let mut bytes = Vec::with_capacity(1024);
    let columns = rows.columns().iter().map(|column| {
        let start = bytes.len();
        berth_packing::write(column, &mut bytes);
        start..bytes.len()
    });
    let groups = (rows.num_rows() > 0).then(|| (rows.num_rows(), columns.collect())).into_iter().collect();
    Body { footer: 0..bytes.len(), bytes, groups }
}

/// Of these rows alone, however large the buffers are that they were cut from.
pub fn arrow_bytes(column: &ArrayRef) -> u64 {
    let bytes = match column.as_string_view_opt() {
        Some(strings) => 16 * column.len() + strings.total_buffer_bytes_used(),
        None => column.data_type().primitive_width().unwrap_or(1) * column.len(),
    };
    bytes as u64
}
