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

use berth_storage::Part;
use berth_types::{Bucket, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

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
    pub files: Key,
    pub deleted: Key,
    counts: Vec<u32>,
}

/// Words of four bytes: the number of marks, the marks by ascending count, and the rows. It is searched as it is stored.
#[derive(Default)]
struct History(Bytes);

/// The files that have lost rows since a [`Basis`], each by its position, with how many it had lost until then.
pub struct Since(Vec<(usize, u32, History)>);

fn deleted_count(part: &Part) -> u32 {
    (part.stored_rows() - part.live_rows()) as u32
}

impl Basis {
    pub fn of(parts: &[(Bucket, Part)]) -> Basis {
        Basis {
            files: Basis::files(parts),
            deleted: Key::of(&Vec::from_iter(parts.iter().map(|(_, part)| part.name().deleted))),
            counts: parts.iter().map(|(_, part)| deleted_count(part)).collect(),
        }
    }

    pub fn files(parts: &[(Bucket, Part)]) -> Key {
        Key::of(&Vec::from_iter(parts.iter().map(|(bucket, part)| (bucket, part.stored_name()))))
    }

    /// How many more rows are deleted than at `old`. `None` if the files are others, or one has fewer.
    pub fn rows_since(&self, old: &Basis) -> Option<u64> {
        let each = self.counts.iter().zip(&old.counts).map(|(new, old)| new.checked_sub(*old).map(u64::from));
        (self.files == old.files).then(|| each.sum())?
    }
}

impl Since {
    /// `parts` are the files of `old`, as they are now in `input`. `None` if their histories do not tell.
    pub async fn of(
        summary: &Arc<Summary>,
        input: usize,
        parts: &[(Bucket, Part)],
        old: &Basis,
    ) -> Result<Option<Since>> {
        let changed =
            Vec::from_iter((0..parts.len()).filter(|at| deleted_count(&parts[*at].1) != old.counts[*at]));
        let histories = histories(summary, input, changed.iter().map(|at| &parts[*at].1).collect()).await?;
        let mut digests = Vec::from_iter(parts.iter().map(|(_, part)| part.name().deleted));
        for (&at, history) in changed.iter().zip(&histories) {
            match history.digest_at(old.counts[at]) {
                Some(digest) if old.counts[at] < deleted_count(&parts[at].1) => digests[at] = digest,
                _ => return Ok(None),
            }
        }
        let each = changed.into_iter().zip(histories).map(|(at, history)| (at, old.counts[at], history));
        Ok((Key::of(&digests) == old.deleted).then(|| Since(each.collect())))
    }

    /// The rows that `parts` have lost.
    pub fn gone(&self, parts: &[(Bucket, Part)]) -> Vec<(Bucket, Part)> {
        let own = |(at, count, history): &(usize, u32, History)| {
            let (bucket, part) = &parts[*at];
            part.only(history.rows(*count, deleted_count(part)).collect())
                .into_iter()
                .map(|part| (*bucket, part))
        };
        self.0.iter().flat_map(own).collect()
    }

    /// `parts` with those rows.
    pub fn before(&self, parts: &[(Bucket, Part)]) -> Vec<(Bucket, Part)> {
        let mut parts = parts.to_vec();
        for (at, count, history) in &self.0 {
            parts[*at].1 = parts[*at].1.with_deleted(history.rows(0, *count).collect());
        }
        parts
    }
}

/// Marks what is deleted of `parts` now, so that a [`Basis`] of them can be corrected later.
pub async fn mark(summary: &Arc<Summary>, input: usize, mut parts: Vec<&Part>) -> Result<()> {
    parts.retain(|part| deleted_count(part) > 0);
    histories(summary, input, parts).await.map(drop)
}

/// Each has a mark for its part as it is.
async fn histories(summary: &Arc<Summary>, input: usize, parts: Vec<&Part>) -> Result<Vec<History>> {
    let keys =
        Vec::from_iter(parts.iter().map(|part| Key::of(&("history", part.replica(), part.stored_name()))));
    let loaded = summary.store.load(&keys).await?;
    let mut histories = Vec::from_iter(loaded.into_iter().map(|bytes| History(bytes.unwrap_or_default())));
    let behind = (0..parts.len()).filter(|at| !histories[*at].has(parts[*at]));
    let (behind, own) = (Vec::from_iter(behind.map(|at| (at, parts[at].clone()))), summary.clone());
    let may_block = behind.iter().any(|(_, part)| part.has_stored_deletes());
    let mark = move |store: &Store| {
        for (at, part) in behind {
            let (deleted, history) =
                (own.driver.replicas().deleted_rows(&part, part.row_range())?, &mut histories[at]);
            let _alone = MARKING.lock();
            store.in_memory(keys[at]).into_iter().for_each(|newest| history.0 = newest);
            if !history.has(&part) {
                *history = history.with(deleted, part.name().deleted);
                store.put(keys[at], own.shared(input, history.0.clone()));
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

    fn has(&self, part: &Part) -> bool {
        self.digest_at(deleted_count(part)) == Some(part.name().deleted)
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

    /// With a mark for `deleted`. That may be of an older version, or of a transaction that will be rolled back. So its rows
    /// move to the front, and a mark goes unless one of the two has all the rows of the other.
    fn with(&self, mut deleted: RoaringBitmap, digest: u64) -> History {
        let ((marks, rows), count) = (self.split(), deleted.len() as u32);
        let (mut among, mut others) = (Vec::with_capacity(count as usize), Vec::new());
        let (mut before_any_other, mut after_all_among) = (0, 0);
        for (end, row) in (1..).zip(self.rows(0, rows.len() as u32)) {
            if deleted.contains(row) {
                among.push(row);
                before_any_other = if others.is_empty() { end } else { before_any_other };
                after_all_among = end;
            } else {
                others.push(row);
            }
        }
        let mut known = among.clone();
        known.sort_unstable();
        deleted -= RoaringBitmap::from_sorted_iter(known).expect("no row is deleted twice");
        let holds = |mark: u32| mark <= before_any_other || deleted.is_empty() && mark >= after_all_among;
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
        let words = Vec::from_iter(words.chain(among).chain(deleted).chain(others).map(u32::to_le_bytes));
        History(Bytes::copy_from_slice(words.as_flattened()))
    }
}

#[cfg(test)]
mod tests {
    use berth_types::hash::mix;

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
