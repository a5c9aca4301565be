//! A delete bitmap: the rows of one segment that later commits have deleted or replaced.
//!
//! Every head has its own. So that a commit which deletes one row of a large file does not copy a megabyte, a bitmap is
//! cut into *blocks*, and shares with its parent's all those that the commit leaves alone.
//!
//! Those blocks have only the *recent* rows. The rest are *stored*: a seal has put their positions in *bitmap files*,
//! whose row groups are [read on demand](crate::bitmap_files).

use std::ops::Range;
use std::sync::Arc;

use berth_types::hash::mix;
use berth_types::{Error, Result};
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::select::Selection;
use crate::stored::Segment;
use crate::stored::cache::Loan;

/// One of Roaring's containers, of 8 KiB at most.
const BLOCK_ROWS: u32 = 1 << 16;
const BLOCK_OVERHEAD: usize = 128;
/// So few are looked up sooner than the deleted ones around them are counted.
const UNCOUNTED_ROWS_MAX: usize = 32;

/// Positions in the very bytes that it was derived for. Another replica's copy of a merged segment may have its rows in
/// another order, so only that of a sealed file may be stored or sent.
#[derive(Clone, Default)]
pub(crate) struct Deleted {
    pub stored: Option<Arc<Stored>>,
    /// These three are of the recent rows.
    blocks: Vec<Option<Arc<RoaringBitmap>>>,
    count: u64,
    digest: u64,
    /// If there are any, all other rows count as deleted. Such a bitmap is only for a scan.
    spared: Option<Box<RoaringBitmap>>,
}

pub(crate) struct Stored {
    /// No two have the same position. Each is much smaller than the one before.
    pub files: Vec<Arc<Segment>>,
    /// They cover the sealed file, and none crosses the edge of a section.
    pub stretches: Vec<Stretch>,
}

/// Some neighbouring rows, and what is known of the stored ones among them without reading. Manifests have it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub rows: u32,
    pub count: u64,
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

/// A row group of a bitmap file: the file's serial number, and the group's index.
pub(crate) type PieceName = (u64, usize);

/// Its positions.
pub(crate) struct Piece {
    pub rows: RoaringBitmap,
    pub _room: Loan,
}

/// The pieces that one reader holds, whatever the cache evicts.
#[derive(Default)]
pub(crate) struct Bitmaps {
    /// Each with whether it was asked for since the last release.
    held: Vec<(PieceName, Arc<Piece>, bool)>,
}

impl Bitmaps {
    pub fn hold(&mut self, name: PieceName, get: impl FnOnce() -> Result<Arc<Piece>>) -> Result<()> {
        match self.held.iter_mut().rfind(|(own, ..)| *own == name) {
            Some((.., is_wanted)) => *is_wanted = true,
            None => self.held.push((name, get()?, true)),
        }
        Ok(())
    }

    /// If it has more than `spared`, it lets go of those that were not asked for since it last did.
    pub fn release(&mut self, spared: usize) {
        if self.held.len() > spared {
            self.held.retain_mut(|(.., is_wanted)| std::mem::take(is_wanted));
        }
    }

    fn get(&self, name: PieceName) -> &RoaringBitmap {
        &self.held.iter().rfind(|(own, ..)| *own == name).expect("a piece is held before it is read").1.rows
    }
}

/// The row groups of a bitmap file that may have any of `rows`. None if that takes their list, which is not in memory.
pub(crate) fn pieces_of(file: &Segment, rows: &Range<u32>) -> Option<Range<usize>> {
    let (start, end) = (i128::from(rows.start), i128::from(rows.end));
    if file.sort_zone().greatest < start || end <= file.sort_zone().least {
        return Some(0..0);
    }
    let groups = file.is_listed().then(|| file.groups())?.ok()?;
    let first = groups.partition_point(|group| group.sort_zone.greatest < start);
    Some(first..groups.partition_point(|group| group.sort_zone.least < end))
}

impl From<RoaringBitmap> for Deleted {
    fn from(rows: RoaringBitmap) -> Deleted {
        let block = |first: u32| {
            let own = RoaringBitmap::from_sorted_iter(rows.range(first..=first + (BLOCK_ROWS - 1)));
            Some(own.expect("a bitmap's rows ascend")).filter(|own| !own.is_empty()).map(Arc::new)
        };
        let blocks = (0..=rows.max().unwrap_or(0)).step_by(BLOCK_ROWS as usize).map(block).collect();
        Deleted { stored: None, blocks, count: rows.len(), digest: digest(rows.iter()), spared: None }
    }
}

fn digest(rows: impl Iterator<Item = u32>) -> u64 {
    rows.fold(0, |sum, row| sum.wrapping_add(mix(row.into())))
}

impl Deleted {
    pub fn all_but(rows: RoaringBitmap) -> Deleted {
        Deleted { spared: Some(rows.into()), ..Deleted::default() }
    }

    /// If it has [all but](Deleted::all_but) some: from the first of those to the last, in the row group that begins at `first_row`.
    pub fn spared_hull(&self, first_row: u32, rows: usize) -> Option<Range<usize>> {
        let own = self.spared.as_ref()?.range(first_row..first_row + rows as u32);
        let mut own = own.map(|row| (row - first_row) as usize);
        Some(own.next().map_or(0..0, |first| first..own.next_back().unwrap_or(first) + 1))
    }

    /// What [`Deleted::encode`] gave.
    pub fn decode(bytes: &[u8]) -> Result<Deleted> {
        RoaringBitmap::deserialize_from(bytes).map(Deleted::from).map_err(Error::internal)
    }

    /// The recent rows in Roaring's portable format, for a manifest.
    pub fn encode(&self) -> Bytes {
        let rows = self.recent();
        let mut bytes = Vec::with_capacity(rows.serialized_size());
        rows.serialize_into(&mut bytes).expect("a vector takes any bytes");
        bytes.into()
    }

    pub fn recent(&self) -> RoaringBitmap {
        self.blocks.iter().flatten().fold(RoaringBitmap::new(), |all, block| all | &**block)
    }

    #[inline]
    pub fn files(&self) -> &[Arc<Segment>] {
        self.stored.as_ref().map_or(&[], |stored| &stored.files)
    }

    /// Between them they have each deleted row among `rows` once, and others too. `bitmaps` holds the stored ones.
    pub fn around<'a>(&'a self, rows: &Range<u32>, bitmaps: &'a Bitmaps) -> SmallVec<[&'a RoaringBitmap; 8]> {
        let mut all = SmallVec::from_iter(self.blocks_of(rows).map(|block| &**block));
        for file in self.files() {
            let pieces = pieces_of(file, rows).expect("a file is listed before its pieces are held");
            all.extend(pieces.map(|piece| bitmaps.get((file.serial, piece))));
        }
        all
    }

    /// `rows` are those of a section. If that `is_whole`, no block is looked at.
    pub fn count_in(&self, rows: Range<u32>, is_whole: bool) -> u64 {
        match &self.spared {
            Some(spared) => rows.len() as u64 - spared.range_cardinality(rows),
            None if is_whole => {
                self.count + self.stretches_in(rows).map(|stretch| stretch.count).sum::<u64>()
            }
            None => self.count_in_section(rows),
        }
    }

    /// `rows` are those of a section, or all.
    pub fn count_in_section(&self, rows: Range<u32>) -> u64 {
        let stored: u64 = self.stretches_in(rows.clone()).map(|stretch| stretch.count).sum();
        let last = self.blocks.last().and_then(|block| block.as_ref()?.max());
        if rows.start == 0 && last < Some(rows.end) {
            return stored + self.count;
        }
        stored + self.blocks_of(&rows).map(|block| block.range_cardinality(rows.clone())).sum::<u64>()
    }

    fn stretches_in(&self, rows: Range<u32>) -> impl Iterator<Item = &Stretch> {
        let mut end = 0;
        self.stored.iter().flat_map(|stored| &stored.stretches).filter(move |stretch| {
            let is_inside = rows.contains(&end);
            end += stretch.rows;
            assert_eq!(is_inside, rows.contains(&(end - 1)), "no stretch crosses the edge of a section");
            is_inside
        })
    }

    fn blocks_of<'a>(&'a self, rows: &Range<u32>) -> impl Iterator<Item = &'a Arc<RoaringBitmap>> + use<'a> {
        let blocks = self.blocks.iter().take(rows.end.div_ceil(BLOCK_ROWS) as usize);
        blocks.skip((rows.start / BLOCK_ROWS) as usize).flatten()
    }

    /// Equal only for equal bitmaps, in whatever order their rows were deleted, and whichever are stored.
    pub fn digest(&self) -> u64 {
        self.stretches_in(0..u32::MAX).map(|stretch| stretch.digest).fold(self.digest, u64::wrapping_add)
    }

    /// The same of those among `rows`, which are a section's.
    pub fn digest_of_section(&self, rows: Range<u32>) -> u64 {
        let recent = digest(self.blocks_of(&rows).flat_map(|block| block.range(rows.clone())));
        self.stretches_in(rows).map(|stretch| stretch.digest).fold(recent, u64::wrapping_add)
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
        let block = Arc::make_mut(self.blocks[index].get_or_insert_default());
        // To push it would first search a dense block for its last row.
        assert!(block.insert(row), "a row is deleted once");
        self.count += 1;
        self.digest = self.digest.wrapping_add(mix(row.into()));
    }

    /// Brings the recent rows around `row` into the processor's cache. They lie behind five pointers, which no prefetch
    /// can follow. But a short loop over many bitmaps waits for all of them at once.
    #[inline]
    pub fn warm(&self, row: u32) {
        let block = self.blocks.get((row / BLOCK_ROWS) as usize).and_then(Option::as_ref);
        std::hint::black_box(block.and_then(|block| block.min()));
    }

    /// Takes the deleted rows out of a selection from the row group that begins at `first_row`.
    pub fn filter(&self, bitmaps: &Bitmaps, first_row: u32, selection: &mut Selection, picks: &mut Vec<u32>) {
        let run = selection.run();
        let range = first_row + run.start as u32..first_row + run.end as u32;
        if let Some(spared) = &self.spared {
            return keep_only(spared.range(range).map(|row| row - first_row), selection, picks);
        }
        let around = self.around(&range, bitmaps);
        let is_live = |row: usize| !around.iter().any(|it| it.contains(first_row + row as u32));
        if selection.len() <= UNCOUNTED_ROWS_MAX {
            return selection.keep(picks, is_live);
        }
        let clear = |mask: &mut [u64]| {
            for rows in &around {
                let offsets = rows.range(range.clone()).map(|row| row.wrapping_sub(range.start) as usize);
                offsets.for_each(|offset| mask[offset / 64] &= !(1 << (offset % 64)))
            }
        };
        if selection.is_dense() {
            return selection.keep_masked(picks, |_, mask| clear(mask));
        }
        let count = around.iter().map(|rows| rows.range_cardinality(range.clone())).sum::<u64>() as usize;
        if count == 0 {
            return;
        }
        if selection.len() < count / 4 {
            return selection.keep(picks, is_live);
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

/// `rows` ascend, and lie in the selection's run.
fn keep_only(rows: impl Iterator<Item = u32>, selection: &mut Selection, picks: &mut Vec<u32>) {
    if selection.len() == selection.run().len() {
        *selection = Selection::picked(selection.run(), picks, |picks| picks.extend(rows));
    } else if selection.is_dense() {
        selection.keep_masked(picks, |run, mask| {
            let mut kept = vec![0; mask.len()];
            rows.map(|row| row as usize - run.start)
                .for_each(|offset| kept[offset / 64] |= 1 << (offset % 64));
            mask.iter_mut().zip(kept).for_each(|(word, kept): (_, u64)| *word &= kept);
        });
    } else {
        let rows = Vec::from_iter(rows);
        selection.keep(picks, |row| rows.binary_search(&(row as u32)).is_ok());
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
            decoded.filter(&Bitmaps::default(), first_row, &mut selection, &mut picks);
            selection.list(&mut picks);
            let (rows, wanted) = (selection.rows(&picks), (7..40_000).filter(|row| row % step == 0));
            let live = wanted.filter(|row| !is_deleted(&(first_row + *row as u32)));
            assert!((0..rows.len()).map(|index| rows.nth(index)).eq(live));
            assert_eq!(
                decoded.count_in_section(0..first_row),
                (0..first_row).filter(is_deleted).count() as u64
            );
        }

        let mut child = deleted.clone();
        child.insert(0);
        assert!(child.recent().contains(0) && !deleted.recent().contains(0));
        assert!(Arc::ptr_eq(child.blocks[2].as_ref().unwrap(), deleted.blocks[2].as_ref().unwrap()));
    }
}
