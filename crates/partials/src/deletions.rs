//! Which rows of some files have been deleted since a partial was made of them.
//!
//! A partial cannot hold its files' delete bitmaps, which would outweigh its states. So all summaries share each file's
//! *history*: its deleted rows in the order in which this worker saw them go. A partial holds only how many there were.
//!
//! ```text
//! rows    17 802 │ 5 │ 311 312 940
//! marks          2   3             6       each with the digest of the rows before it
//! ```
//!
//! Invariant: the rows before a mark are exactly those of the bitmap whose digest it has.

use std::sync::Arc;

use arrow::array::BooleanBufferBuilder;
use berth_storage::Part;
use berth_types::Result;
use berth_types::hash::mix;
use bytes::Bytes;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::driver::Slice;
use crate::file::File;
use crate::key::Key;
use crate::store::Store;
use crate::summary::Summary;

const MARK_WORDS: usize = 3;
/// With more, every second one of the older half goes.
const MARKS_MAX: usize = 1024;

/// So that no driver writes over a mark that another has just added.
static MARKING: Mutex<()> = Mutex::new(());

/// Names some files, and their deleted rows at one time.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    /// These two are sums over the files.
    pub files: u128,
    pub deleted: u64,
    counts: Vec<u32>,
}

/// Words of four bytes: the number of marks, the marks by ascending count, and the rows. It is searched as it is stored.
#[derive(Default)]
struct History(Bytes);

/// The files of an input that have lost rows since a [`Basis`], each by its position, with how many it had lost until then.
pub struct Since(usize, Vec<(usize, u32, History)>);

fn with_deleted(file: &File, digest: u64) -> u64 {
    mix(file.name as u64 ^ digest)
}

impl Basis {
    pub fn of(files: &[File]) -> Basis {
        Basis {
            files: Basis::files(files),
            deleted: files.iter().map(|file| with_deleted(file, file.deleted)).fold(0, u64::wrapping_add),
            counts: files.iter().map(|file| file.deleted_rows).collect(),
        }
    }

    pub fn files(files: &[File]) -> u128 {
        files.iter().map(|file| file.name).fold(0, u128::wrapping_add)
    }

    /// How many more rows are deleted than at `old`. `None` if the files are others, or one has fewer.
    pub fn rows_since(&self, old: &Basis) -> Option<u64> {
        let each = self.counts.iter().zip(&old.counts).map(|(new, old)| new.checked_sub(*old).map(u64::from));
        (self.files == old.files).then(|| each.sum())?
    }
}

impl Since {
    /// `files` are those of `old`, as they are now in `input`. `None` if their histories do not tell.
    pub async fn of(
        summary: &Arc<Summary>,
        input: usize,
        files: &[File],
        old: &Basis,
    ) -> Result<Option<Since>> {
        let changed =
            Vec::from_iter((0..files.len()).filter(|at| files[*at].deleted_rows != old.counts[*at]));
        let histories = histories(summary, input, changed.iter().map(|at| &files[*at]).collect()).await?;
        let mut digests = Vec::from_iter(files.iter().map(|file| file.deleted));
        for (&at, history) in changed.iter().zip(&histories) {
            match history.digest_at(old.counts[at]) {
                Some(digest) if old.counts[at] < files[at].deleted_rows => digests[at] = digest,
                _ => return Ok(None),
            }
        }
        let then = files.iter().zip(digests).map(|(file, digest)| with_deleted(file, digest));
        let each = changed.into_iter().zip(histories).map(|(at, history)| (at, old.counts[at], history));
        Ok((then.fold(0, u64::wrapping_add) == old.deleted).then(|| Since(input, each.collect())))
    }

    /// The rows that `files` have lost.
    pub fn gone(&self, summary: &Summary, files: &[File]) -> Slice {
        let own = |(at, count, history): &(usize, u32, History)| {
            let file = &files[*at];
            let parts = summary.part(self.0, file).only(history.bitmap(*count, file.deleted_rows));
            parts.into_iter().map(|part| (file.bucket, part))
        };
        Slice::of(self.1.iter().flat_map(own))
    }

    /// `files` with those rows.
    pub fn before(&self, summary: &Summary, files: &[File]) -> Vec<(File, Part)> {
        let mut parts = Vec::from_iter(files.iter().map(|file| (*file, summary.part(self.0, file))));
        for (at, count, history) in &self.1 {
            parts[*at].1 = parts[*at].1.with_deleted(history.bitmap(0, *count));
        }
        parts
    }
}

/// Marks what is deleted of `files` now, so that a [`Basis`] of them can be corrected later.
pub async fn mark(summary: &Arc<Summary>, input: usize, mut files: Vec<&File>) -> Result<()> {
    files.retain(|file| file.deleted_rows > 0);
    files.sort_unstable_by_key(|file| file.name);
    files.dedup_by_key(|file| file.name);
    histories(summary, input, files).await.map(drop)
}

/// Each has a mark for its file as it is.
async fn histories(summary: &Arc<Summary>, input: usize, files: Vec<&File>) -> Result<Vec<History>> {
    let loaded = summary.store.load(&Vec::from_iter(files.iter().map(|file| Key::named(file.name)))).await?;
    let mut histories = Vec::from_iter(loaded.into_iter().map(|bytes| History(bytes.unwrap_or_default())));
    let behind = (0..files.len()).filter(|at| !histories[*at].has(files[*at]));
    let behind = Vec::from_iter(behind.map(|at| (at, *files[at], summary.part(input, files[at]))));
    let (may_block, own) = (behind.iter().any(|(.., part)| part.has_stored_deletes()), summary.clone());
    let mark = move |store: &Store| {
        for (at, file, part) in behind {
            let (deleted, history) =
                (own.driver.replicas().deleted_rows(&part, part.row_range())?, &mut histories[at]);
            let (_alone, key) = (MARKING.lock(), Key::named(file.name));
            store.in_memory(key).into_iter().for_each(|newest| history.0 = newest);
            if !history.has(&file) {
                *history = history.with(deleted, file.deleted);
                store.put(key, own.shared(input, history.0.clone()));
            }
        }
        Ok(histories)
    };
    if may_block { summary.store.blocking(mark).await? } else { mark(&summary.store) }
}

impl History {
    /// The marks and the rows.
    fn split(&self) -> (&[[[u8; 4]; MARK_WORDS]], &[[u8; 4]]) {
        let Some((count, words)) = self.0.as_chunks().0.split_first() else { return (&[], &[]) };
        let (marks, rows) = words.split_at(u32::from_le_bytes(*count) as usize * MARK_WORDS);
        (marks.as_chunks().0, rows)
    }

    fn has(&self, file: &File) -> bool {
        self.digest_at(file.deleted_rows) == Some(file.deleted)
    }

    fn digest_at(&self, count: u32) -> Option<u64> {
        if count == 0 {
            return Some(0);
        }
        let marks = self.split().0;
        let at = marks.binary_search_by_key(&count, |mark| u32::from_le_bytes(mark[0])).ok()?;
        let [_, low, high] = marks[at].map(|word| u64::from(u32::from_le_bytes(word)));
        Some(high << 32 | low)
    }

    /// Between two marks.
    fn rows(&self, start: u32, end: u32) -> impl Iterator<Item = u32> {
        self.split().1[start as usize..end as usize].iter().map(|word| u32::from_le_bytes(*word))
    }

    fn bitmap(&self, start: u32, end: u32) -> RoaringBitmap {
        let mut rows = Vec::from_iter(self.rows(start, end));
        rows.sort_unstable();
        RoaringBitmap::from_sorted_iter(rows).expect("no row is deleted twice")
    }

    /// With a mark for `deleted`. That may be of an older version, or of a transaction that will be rolled back. So its rows
    /// move to the front, and a mark goes unless one of the two has all the rows of the other.
    fn with(&self, deleted: RoaringBitmap, digest: u64) -> History {
        let ((marks, rows), count) = (self.split(), deleted.len() as u32);
        let (mut among, mut others) = (Vec::with_capacity(count as usize), Vec::new());
        let (mut before_any_other, mut after_all_among) = (0, 0);
        // A busy file comes here after each commit, with all the rows that it has ever lost. So each takes one look.
        let (mut new, first) = (Vec::from_iter(&deleted), deleted.min().unwrap_or(0));
        let mut is_new = BooleanBufferBuilder::new(0);
        is_new.resize(deleted.max().map_or(0, |last| (last - first) as usize + 1));
        new.iter().for_each(|row| is_new.set_bit((row - first) as usize, true));
        for (end, row) in (1..).zip(self.rows(0, rows.len() as u32)) {
            let at = row.checked_sub(first).map(|at| at as usize);
            if let Some(at) = at.filter(|at| *at < is_new.len() && is_new.get_bit(*at)) {
                is_new.set_bit(at, false);
                among.push(row);
                before_any_other = if others.is_empty() { end } else { before_any_other };
                after_all_among = end;
            } else {
                others.push(row);
            }
        }
        new.retain(|row| is_new.get_bit((row - first) as usize));
        let holds = |mark: u32| mark <= before_any_other || new.is_empty() && mark >= after_all_among;
        let mut marks = Vec::from_iter(marks.iter().map(|mark| mark.map(u32::from_le_bytes)));
        marks.retain(|mark| mark[0] != count && holds(mark[0]));
        if marks.len() >= MARKS_MAX {
            marks = (0..)
                .zip(marks)
                .filter(|(at, _)| at % 2 == 0 || *at >= MARKS_MAX / 2)
                .map(|(_, it)| it)
                .collect();
        }
        marks.insert(
            marks.partition_point(|mark| mark[0] < count),
            [count, digest as u32, (digest >> 32) as u32],
        );
        let words = [marks.len() as u32].into_iter().chain(marks.into_flattened());
        let words = Vec::from_iter(words.chain(among).chain(new).chain(others).map(u32::to_le_bytes));
        History(Bytes::copy_from_slice(words.as_flattened()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(rows: impl IntoIterator<Item = u32>) -> u64 {
        rows.into_iter().fold(0, |sum, row| sum.wrapping_add(mix(u64::from(row) + 1)))
    }

    #[test]
    fn versions_in_any_order_keep_their_marks_and_no_mark_is_wrong_after_a_rollback() {
        for seed in 0..200 {
            let (mut draws, has_rollbacks) = ((seed << 32..).map(mix), seed % 2 == 0);
            let mut draw = |below: u32| draws.next().unwrap() as u32 % below;
            let committed = Vec::from_iter((0..60).map(|_| draw(500)));
            let (mut history, mut seen) = (History::default(), Vec::new());
            for _ in 0..30 {
                let mut deleted = RoaringBitmap::from_iter(&committed[..=draw(60) as usize]);
                deleted.extend((has_rollbacks && draw(3) == 0).then(|| draw(500)));
                history = history.with(deleted.clone(), digest(&deleted));
                seen.retain(|_| !has_rollbacks);
                seen.push(deleted);
                assert!(seen.iter().all(|it| history.digest_at(it.len() as u32) == Some(digest(it))));
                let is_right =
                    |count| history.digest_at(count).is_none_or(|it| it == digest(history.rows(0, count)));
                assert!((0..100).all(is_right), "seed {seed}");
            }
        }
    }
}
