//! A delete bitmap: the rows of one segment that later commits have deleted or replaced.

use std::ops::Range;

use arrow::array::{BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::compute::filter_record_batch;
use berth_types::hash::mix;
use berth_types::{Error, Result};
use bytes::Bytes;
use roaring::RoaringBitmap;

use crate::select::Selection;

/// Positions in the very bytes that it was derived for. Another replica's copy of a merged segment may have its rows in
/// another order, so only that of a sealed file may be stored or sent.
#[derive(Debug, Clone, Default)]
pub(crate) struct Deleted {
    rows: RoaringBitmap,
    digest: u64,
}

impl From<RoaringBitmap> for Deleted {
    fn from(rows: RoaringBitmap) -> Deleted {
        Deleted { digest: digest(rows.iter()), rows }
    }
}

fn digest(rows: impl Iterator<Item = u32>) -> u64 {
    rows.fold(0, |sum, row| sum.wrapping_add(mix(row.into())))
}

impl Deleted {
    /// What [`Deleted::encode`] gave.
    pub fn decode(bytes: &[u8]) -> Result<Deleted> {
        RoaringBitmap::deserialize_from(bytes).map(Deleted::from).map_err(Error::internal)
    }

    /// In Roaring's portable format, for a manifest.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.rows.serialized_size());
        self.rows.serialize_into(&mut bytes).expect("a vector takes any bytes");
        bytes.into()
    }

    pub fn rows(&self) -> &RoaringBitmap {
        &self.rows
    }

    /// Equal only for equal bitmaps, in whatever order their rows were deleted.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// The same of those that are among `rows`.
    pub fn digest_of(&self, rows: Range<u32>) -> u64 {
        digest(self.rows.range(rows))
    }

    pub fn insert(&mut self, row: u32) {
        assert!(self.rows.insert(row), "a row is deleted once");
        self.digest = self.digest.wrapping_add(mix(row.into()));
    }

    /// `batch` is the segment's rows from `first_row` on.
    pub fn remove_from(&self, first_row: u32, batch: &RecordBatch) -> Result<RecordBatch> {
        let mut is_live = BooleanBufferBuilder::new(batch.num_rows());
        is_live.append_n(batch.num_rows(), true);
        for row in self.rows.range(first_row..first_row + batch.num_rows() as u32) {
            is_live.set_bit((row - first_row) as usize, false);
        }
        filter_record_batch(batch, &BooleanArray::new(is_live.finish(), None)).map_err(Error::internal)
    }

    /// Takes the deleted rows out of a selection from the row group that begins at `first_row`.
    pub fn filter(&self, first_row: u32, selection: &mut Selection, picks: &mut Vec<u32>) {
        let run = selection.run();
        let range = first_row + run.start as u32..first_row + run.end as u32;
        let count = self.rows.range_cardinality(range.clone()) as usize;
        if count == 0 {
            return;
        }
        if selection.len() < count / 4 {
            return selection.keep(picks, |row| !self.rows.contains(first_row + row as u32));
        }
        let mut words = vec![0u64; run.len().div_ceil(64)];
        self.rows.range(range.clone()).for_each(|row| {
            let offset = (row - range.start) as usize;
            words[offset / 64] |= 1 << (offset % 64);
        });
        selection.keep(picks, |row| {
            let offset = row.wrapping_sub(run.start);
            words[offset / 64] >> (offset % 64) & 1 == 0
        });
    }
}
