//! A delete bitmap: the rows of one segment that later commits have deleted or replaced.
//!
//! Every head has its own. So that a commit which deletes one row of a large file does not copy a megabyte, a bitmap is
//! cut into *blocks*, and shares with its parent's all those that the commit leaves alone.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::compute::filter_record_batch;
use berth_types::hash::mix;
use berth_types::{Error, Result};
use bytes::Bytes;
use roaring::RoaringBitmap;
use smallvec::{SmallVec, smallvec};

use crate::select::Selection;

/// One of Roaring's containers, of 8 KiB at most.
const BLOCK_ROWS: u32 = 1 << 16;
const BLOCK_OVERHEAD: usize = 128;

/// Positions in the very bytes that it was derived for. Another replica's copy of a merged segment may have its rows in
/// another order, so only that of a sealed file may be stored or sent.
#[derive(Debug, Clone, Default)]
pub(crate) struct Deleted {
    blocks: Vec<Option<Arc<RoaringBitmap>>>,
    count: u64,
    digest: u64,
}

impl From<RoaringBitmap> for Deleted {
    fn from(rows: RoaringBitmap) -> Deleted {
        let block = |first: u32| {
            let own = RoaringBitmap::from_sorted_iter(rows.range(first..=first + (BLOCK_ROWS - 1)));
            Some(own.expect("a bitmap's rows ascend")).filter(|own| !own.is_empty()).map(Arc::new)
        };
        let blocks = (0..=rows.max().unwrap_or(0)).step_by(BLOCK_ROWS as usize).map(block).collect();
        Deleted { blocks, count: rows.len(), digest: digest(rows.iter()) }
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
        let rows = self.blocks.iter().flatten().fold(RoaringBitmap::new(), |all, block| all | &**block);
        let mut bytes = Vec::with_capacity(rows.serialized_size());
        rows.serialize_into(&mut bytes).expect("a vector takes any bytes");
        bytes.into()
    }

    /// Those among `rows`, ascending.
    pub fn among(&self, rows: Range<u32>) -> impl Iterator<Item = u32> {
        self.blocks_of(&rows).flat_map(move |block| block.range(rows.clone()))
    }

    pub fn count_among(&self, rows: Range<u32>) -> u64 {
        let last = self.blocks.last().and_then(|block| block.as_ref()?.max());
        if rows.start == 0 && last < Some(rows.end) {
            return self.count;
        }
        self.blocks_of(&rows).map(|block| block.range_cardinality(rows.clone())).sum()
    }

    fn blocks_of<'a>(&'a self, rows: &Range<u32>) -> impl Iterator<Item = &'a Arc<RoaringBitmap>> + use<'a> {
        let blocks = self.blocks.iter().take(rows.end.div_ceil(BLOCK_ROWS) as usize);
        blocks.skip((rows.start / BLOCK_ROWS) as usize).flatten()
    }

    pub fn contains(&self, row: u32) -> bool {
        matches!(self.blocks.get((row / BLOCK_ROWS) as usize), Some(Some(block)) if block.contains(row))
    }

    /// Equal only for equal bitmaps, in whatever order their rows were deleted.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// The same of those that are among `rows`.
    pub fn digest_of(&self, rows: Range<u32>) -> u64 {
        digest(self.among(rows))
    }

    /// The memory that it shares with no other bitmap.
    pub fn own_bytes(&self) -> usize {
        let own = self.blocks.iter().flatten().filter(|block| Arc::strong_count(block) == 1);
        size_of_val(&self.blocks[..])
            + own.map(|block| BLOCK_OVERHEAD + block.serialized_size()).sum::<usize>()
    }

    pub fn insert(&mut self, row: u32) {
        let index = (row / BLOCK_ROWS) as usize;
        self.blocks.resize(self.blocks.len().max(index + 1), None);
        assert!(
            Arc::make_mut(self.blocks[index].get_or_insert_default()).insert(row),
            "a row is deleted once"
        );
        self.count += 1;
        self.digest = self.digest.wrapping_add(mix(row.into()));
    }

    /// `batch` is the segment's rows from `first_row` on.
    pub fn remove_from(&self, first_row: u32, batch: &RecordBatch) -> Result<RecordBatch> {
        let mut is_live = BooleanBufferBuilder::new(batch.num_rows());
        is_live.append_n(batch.num_rows(), true);
        for row in self.among(first_row..first_row + batch.num_rows() as u32) {
            is_live.set_bit((row - first_row) as usize, false);
        }
        filter_record_batch(batch, &BooleanArray::new(is_live.finish(), None)).map_err(Error::internal)
    }

    /// Takes the deleted rows out of a selection from the row group that begins at `first_row`.
    pub fn filter(&self, first_row: u32, selection: &mut Selection, picks: &mut Vec<u32>) {
        let run = selection.run();
        let range = first_row + run.start as u32..first_row + run.end as u32;
        let count = self.count_among(range.clone()) as usize;
        if count == 0 {
            return;
        }
        if selection.len() < count / 4 {
            return selection.keep(picks, |row| !self.contains(first_row + row as u32));
        }
        let clear = |mask: &mut [u64]| {
            let offsets = self.among(range.clone()).map(|row| row.wrapping_sub(range.start) as usize);
            offsets.for_each(|offset| mask[offset / 64] &= !(1 << (offset % 64)))
        };
        if selection.is_dense() {
            return selection.keep_masked(picks, |_, mask| clear(mask));
        }
        let mut live: SmallVec<[u64; 8]> = smallvec![u64::MAX; run.len().div_ceil(64)];
        clear(&mut live);
        let live = &live[..];
        selection.keep(picks, |row| {
            let offset = row.wrapping_sub(run.start);
            live[offset / 64] >> (offset % 64) & 1 == 1
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bitmap_of_several_blocks_leaves_the_live_rows_and_shares_what_did_not_change() {
        let is_deleted =
            |row: &u32| row / BLOCK_ROWS != 1 && mix((*row).into()) % 100 < u64::from(row / 999 % 101);
        let mut deleted = Deleted::default();
        (0..4 * BLOCK_ROWS).rev().filter(is_deleted).for_each(|row| deleted.insert(row));
        let decoded = Deleted::decode(&deleted.encode()).unwrap();
        assert_eq!(decoded.digest(), deleted.digest());

        for (first_row, step) in (0..3 * BLOCK_ROWS).step_by(23_456).zip([1, 2, 500].into_iter().cycle()) {
            let (mut selection, mut picks) = (Selection::of(7..40_000), vec![99]);
            selection.keep(&mut picks, |row| row % step == 0);
            decoded.filter(first_row, &mut selection, &mut picks);
            selection.list(&mut picks);
            let (rows, wanted) = (selection.rows(&picks), (7..40_000).filter(|row| row % step == 0));
            let live = wanted.filter(|row| !is_deleted(&(first_row + *row as u32)));
            assert!((0..rows.len()).map(|index| rows.nth(index)).eq(live));
            assert_eq!(decoded.count_among(0..first_row), (0..first_row).filter(is_deleted).count() as u64);
        }

        let mut child = deleted.clone();
        child.insert(0);
        assert!(child.contains(0) && !deleted.contains(0));
        assert!(Arc::ptr_eq(child.blocks[2].as_ref().unwrap(), deleted.blocks[2].as_ref().unwrap()));
    }
}
