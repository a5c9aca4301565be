//! Which files a seal writes, and which old ones it takes into them. It sees only sizes and partitions.
//!
//! A file holds one partition, unless its rows are too few for a file of their own. Then it is *shared*.
//!
//! ```text
//! partition     Jan   Feb   Mar          Apr
//! old files     [   shared    ]   [128] [16] [16] [16] [16] [16] [16] [16]
//! new rows             ·                               16
//! new files     [   shared    ]   [128] [128]                                  and a shared one for the late row
//! ```
//!
//! Invariant: a large file is rewritten only into one [`GROWTH`] times its size, so a row is in two at most on its
//! way from a tail of 16 MiB. A small one is rewritten when its partitions have gained a third of it.

use std::ops::RangeInclusive;

use crate::contents::LARGE_BYTES;

/// journal/merge-policy.md compares other factors.
const GROWTH: u64 = 16;
const SMALL_GROWTH_DIVISOR: u64 = 3;
/// A merge holds one slice of each of its files.
const FAN_IN_MAX: usize = 32;
const CHUNK_BYTES: RangeInclusive<u64> = 20 << 20..=128 << 20;
/// Up to here a file is always rewritten: that costs less than every scan's visit to one more.
const TINY_BYTES: u64 = 4 << 10;
const TINY_BITMAP_DIVISOR: usize = 32;
/// The partition of NULL, and the only one of a table that has none.
pub(super) const NO_TIME: i64 = i64::MAX;

/// The first three are as Arrow in memory.
#[derive(Debug, Clone, Copy)]
pub struct SealLimits {
    /// How much of the tail is sorted at once.
    pub chunk_bytes: u64,
    /// Partitions with less share a file, of up to twice this.
    pub shared_bytes: u64,
    pub file_bytes_max: u64,
    /// What a manifest may have of delete bitmaps, before the largest become [files](super::bitmaps).
    pub listed_bitmap_bytes: usize,
}

/// A file, or new rows.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct Span {
    pub partitions: RangeInclusive<i64>,
    pub bytes: u64,
}

impl SealLimits {
    /// How many chunks' worth a build holds.
    pub(super) const COPIES: u64 = 3;
    /// What a build takes, however little it is given.
    pub const MEMORY_BYTES_MIN: usize = (SealLimits::COPIES * *CHUNK_BYTES.start()) as usize;

    pub fn within(memory_bytes: usize) -> SealLimits {
        let chunk_bytes =
            (memory_bytes as u64 / SealLimits::COPIES).clamp(*CHUNK_BYTES.start(), *CHUNK_BYTES.end());
        SealLimits {
            chunk_bytes,
            shared_bytes: LARGE_BYTES,
            file_bytes_max: 3 << 29,
            listed_bitmap_bytes: 8 << 10,
        }
    }

    /// A slice has at least one row, so a file with a longer one is merged with no other.
    pub(super) fn merged_row_bytes_max(&self) -> u64 {
        self.chunk_bytes / GROWTH
    }

    /// The positions of the bitmaps that are to become files, given their sizes. A tiny one never does, since its file
    /// would take more room in the manifest.
    pub(super) fn flushed(&self, sizes: &[usize]) -> Vec<usize> {
        let (mut positions, mut bytes) = (Vec::from_iter(0..sizes.len()), 0);
        positions.sort_by_key(|&index| sizes[index]);
        positions.retain(|&index| {
            bytes += sizes[index];
            bytes > self.listed_bitmap_bytes && sizes[index] > self.listed_bitmap_bytes / TINY_BITMAP_DIVISOR
        });
        positions
    }

    pub(super) fn is_small(&self, file: &Span) -> bool {
        file.bytes < 2 * self.shared_bytes
    }

    /// The positions of the small `files` whose rows are to be sorted in with the `new` ones.
    pub(super) fn absorbed(&self, files: &[Span], mut new: Vec<Span>) -> Vec<usize> {
        let mut small = Vec::from_iter((0..files.len()).filter(|&index| self.is_small(&files[index])));
        small.sort_by_key(|&index| files[index].bytes);
        small.retain(|&index| {
            let Span { partitions, bytes } = &files[index];
            // One that has room takes in its neighbours too, if they need a place.
            let margin = i64::from(*bytes < self.shared_bytes);
            let near = partitions.start().saturating_sub(margin)..=partitions.end().saturating_add(margin);
            let gained =
                |span: &Span| span.bytes_in(if span.bytes < self.shared_bytes { &near } else { partitions });
            let gained: u64 = new.iter().map(gained).sum();
            let is_due = gained > 0 && *bytes <= TINY_BYTES.max(SMALL_GROWTH_DIVISOR * gained);
            new.extend(is_due.then(|| files[index].clone()));
            is_due
        });
        small
    }

    /// How many of the first `files` fit in memory beside a chunk: one at least, if there are any.
    pub(super) fn absorbed_at_once<'a>(&self, files: impl Iterator<Item = &'a Span>) -> usize {
        let mut bytes = 0;
        files
            .take_while(|file| {
                let has_room = bytes < self.chunk_bytes;
                bytes += file.bytes;
                has_room
            })
            .count()
    }

    /// Deals the `new` rows, which are one span for each partition, ascending, to files. Returns each file's span,
    /// and for each of `new` the position of its file.
    pub(super) fn deal(&self, new: &[Span]) -> (Vec<Span>, Vec<usize>) {
        let (mut files, mut shared) = (Vec::<Span>::new(), None::<usize>);
        let mut deal = |span: &Span| {
            let shares = span.bytes < self.shared_bytes && *span.partitions.start() != NO_TIME;
            match shared.filter(|&open| shares && files[open].bytes < self.shared_bytes) {
                Some(open) => {
                    files[open].partitions = *files[open].partitions.start()..=*span.partitions.end();
                    files[open].bytes += span.bytes;
                    open
                }
                None => {
                    shared = shares.then_some(files.len()).or(shared);
                    files.push(span.clone());
                    files.len() - 1
                }
            }
        };
        let positions = new.iter().map(&mut deal).collect();
        (files, positions)
    }

    /// The positions of the `files` to merge with `new`, which is not written yet. None is `barred`.
    pub(super) fn merged(&self, files: &[Span], new: &Span, barred: impl Fn(usize) -> bool) -> Vec<usize> {
        let is_alike = |index: &usize| files[*index].partitions == new.partitions && !barred(*index);
        let is_one_partition = new.partitions.start() == new.partitions.end();
        let mut alike = Vec::from_iter((0..files.len()).filter(|_| is_one_partition).filter(is_alike));
        alike.sort_by_key(|&index| files[index].bytes);
        let (mut bytes, mut count) = (new.bytes, 0);
        for (taken, &index) in alike.iter().enumerate().take(FAN_IN_MAX) {
            bytes += files[index].bytes;
            // Files of one tier differ a little in size, so they are counted as their mean.
            if bytes <= self.file_bytes_max && 2 * bytes >= (2 * GROWTH - 1) * files[index].bytes {
                count = taken + 1;
            }
        }
        alike.truncate(count);
        alike
    }
}

impl Span {
    /// As if they were spread evenly.
    fn bytes_in(&self, partitions: &RangeInclusive<i64>) -> u64 {
        let count = |first: i64, last: i64| (i128::from(last) - i128::from(first) + 1).max(0) as u128;
        let (first, last) = (*self.partitions.start(), *self.partitions.end());
        let common = count(first.max(*partitions.start()), last.min(*partitions.end()));
        (u128::from(self.bytes) * common).div_ceil(count(first, last)) as u64
    }
}
