//! Rows as exchanges carry them: nameless columns in any form, and the partition of each row if they are routed.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::datatypes::{Decimal128Type, Field, Int64Type, Schema};
use berth_columns::{Chunk, Coded, Column, Width, each_width};
use berth_types::{Error, Partition, Result, column_bytes, each_text_buffer, hash};

/// A plan's rows, in the order in which it gave them.
pub struct Routed {
    pub chunk: Chunk,
    pub partitions: Option<Vec<Partition>>,
}

/// A run, a block or a page.
#[derive(Debug, Clone)]
pub struct Rows {
    pub chunk: Chunk,
    /// Empty unless they are routed. None of them is empty.
    pub(crate) stretches: Vec<Stretch>,
}

/// It begins where the one before it ends.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Stretch {
    pub partition: Partition,
    pub end: u32,
}

impl<T: Into<Chunk>> From<T> for Rows {
    fn from(chunk: T) -> Rows {
        Rows { chunk: chunk.into(), stretches: Vec::new() }
    }
}

impl Rows {
    pub fn to_batch(&self) -> Result<RecordBatch> {
        nameless(self.chunk.columns.iter().map(Column::to_arrow).collect(), self.chunk.rows)
    }

    /// Each stretch's partition and rows.
    pub fn ranges(&self) -> impl Iterator<Item = (Partition, Range<usize>)> {
        self.stretches.iter().scan(0, |start, stretch| {
            Some((stretch.partition, std::mem::replace(start, stretch.end as usize)..stretch.end as usize))
        })
    }

    pub(crate) fn slice(&self, rows: Range<usize>) -> Rows {
        let (start, end) = (rows.start as u32, rows.end as u32);
        let first = self.stretches.partition_point(|stretch| stretch.end <= start);
        let last = self.stretches.partition_point(|stretch| stretch.end < end);
        let own = self.stretches.get(first..=last).unwrap_or_default();
        let stretches = own.iter().map(|stretch| Stretch { end: stretch.end.min(end) - start, ..*stretch });
        Rows { chunk: self.chunk.slice(rows.start, rows.len()), stretches: stretches.collect() }
    }
}

/// Adds so many rows of a partition at the end.
pub(crate) fn extend(stretches: &mut Vec<Stretch>, partition: Partition, rows: usize) {
    let end = stretches.last().map_or(0, |last| last.end) + rows as u32;
    match stretches.last_mut() {
        Some(last) if last.partition == partition => last.end = end,
        _ => stretches.push(Stretch { partition, end }),
    }
}

/// What some rows of an [admitted](crate::Packer::admit) chunk take in the forms that they have, without dictionaries.
pub(crate) fn held_bytes(chunk: &Chunk, rows: Range<usize>) -> usize {
    let bytes = |column: &Column| match column {
        Column::Numbers(berth_columns::Numbers { offsets, .. })
        | Column::Coded(Coded { codes: offsets, .. }) => {
            each_width!(offsets, all => size_of_val(&all[rows.clone()]))
        }
        Column::Plain(values) if let Some(width) = values.data_type().primitive_width() => width * rows.len(),
        other if rows.len() == chunk.rows => column_bytes(&other.to_arrow()),
        other => column_bytes(&other.slice(rows.start, rows.len()).to_arrow()),
    };
    chunk.columns.iter().map(bytes).sum()
}

/// What an admitted chunk would take in Arrow's form. The scheduler, and whoever widens the rows, go by this.
pub fn arrow_bytes(chunk: &Chunk) -> usize {
    let bytes = |column: &Column| match column {
        Column::Numbers(numbers) => {
            numbers.kind.primitive_width().map_or(chunk.rows.div_ceil(8), |it| it * chunk.rows)
        }
        Column::Coded(Coded { codes, entries, .. }) => {
            let entries = entries.as_string_view();
            let (views, slots_bytes) = (&entries.views()[..], size_of::<u128>() * chunk.rows);
            let beside = |length: u32| length as usize * usize::from(length > MAX_INLINE_VIEW_LEN);
            match entries.data_buffers().is_empty() {
                true => slots_bytes,
                false => each_width!(codes, all => {
                    all.iter().map(|code| beside(views[code.wide() as usize] as u32)).fold(slots_bytes, usize::wrapping_add)
                }),
            }
        }
        other => column_bytes(&other.to_arrow()),
    };
    chunk.columns.iter().map(bytes).sum()
}

/// What packing it would let go of, if nothing else refers to that. `before` may have the same dictionaries.
pub fn text_kept_alive_bytes(chunk: &Chunk, before: Option<&Chunk>) -> usize {
    let mut bytes = 0;
    for (at, column) in chunk.columns.iter().enumerate() {
        match (column, before.map(|before| &before.columns[at])) {
            (Column::Plain(values), _) => each_text_buffer(values, &mut |text| bytes += text.len()),
            (Column::Coded(own), Some(Column::Coded(other))) if Arc::ptr_eq(&own.entries, &other.entries) => {
            }
            (Column::Coded(own), _) => bytes += own.entries.get_buffer_memory_size(),
            _ => {}
        }
    }
    bytes
}

pub(crate) fn nameless(columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let fields: Vec<Field> =
        columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
    assemble(Arc::new(Schema::new(fields)), columns, rows)
}

pub(crate) fn hashes(chunk: &Chunk, by: &[usize]) -> Result<Vec<u64>> {
    hash::rows(&Vec::from_iter(by.iter().map(|column| chunk.columns[*column].to_arrow())), chunk.rows)
}

/// Equal decimals of different scales need not hash alike, which spares each value some divisions.
pub(crate) fn hashes_of_bits(chunk: &Chunk, by: &[usize]) -> Result<Vec<u64>> {
    let bits = |column: ArrayRef| match column.as_primitive_opt::<Decimal128Type>() {
        Some(decimals) => Arc::new(decimals.unary::<_, Int64Type>(|value| value as i64)),
        None => column,
    };
    hash::rows(&Vec::from_iter(by.iter().map(|column| bits(chunk.columns[*column].to_arrow()))), chunk.rows)
}

pub(crate) fn take(batch: &RecordBatch, rows: Vec<u32>) -> Result<RecordBatch> {
    let count = rows.len();
    let columns = arrow::compute::take_arrays(batch.columns(), &UInt32Array::from(rows), None);
    assemble(batch.schema(), columns.map_err(Error::internal)?, count)
}

fn assemble(schema: Arc<Schema>, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema, columns, &options).map_err(Error::internal)
}
