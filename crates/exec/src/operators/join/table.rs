//! The hash table of a join.
//!
//! Build rows with the same slot are chained. `first` has the head of each slot's chain, and `next` has each row's
//! successor. Both hold *links*: a row's number plus one, or zero for the end.
//!
//! ```text
//!  build row    0   1   2        slot     of a   of b
//!  key          a   b   a        first     3      2         chain of a: row 2, row 0
//!  next         0   0   1                                   chain of b: row 1
//! ```
//!
//! A batch is probed in *rounds*, each of which moves every probe row one link along its chain. No step in a round
//! depends on another or branches on the data, so the processor overlaps their cache misses, and a round finds no
//! more pairs than the batch has rows. Rounds compare only hashes, and the pairs' keys are compared afterwards.
//!
//! Invariant: a row with a NULL key is in no chain and follows none, so it matches nothing.

use super::keys::{Keys, same_text};
use crate::quantum::pause;

/// Mostly empty, so that a row without a match is seldom compared with anything.
const SLOTS_FOR_EACH_ROW: usize = 3;
const LONG_CHAIN: usize = 32;
pub(super) const ROWS_BETWEEN_PAUSES: usize = 64 << 10;

pub(super) struct JoinTable {
    pub keys: Keys,
    first: Vec<u32>,
    next: Vec<u32>,
    is_dense: bool,
}

/// How far one probe batch has got along its chains.
pub(super) struct ProbeCursor {
    pub keys: Keys,
    /// The rows that have not reached the end of their chains, and the link that each is at.
    pub walking: Vec<(u32, u32)>,
    rounds: usize,
}

/// Build rows and probe rows, as two lists of equal length.
pub(super) type Pairs = [Vec<u32>; 2];

impl JoinTable {
    /// What a table of this many rows takes beside its keys, with a mark for each.
    pub fn bytes(rows: usize) -> usize {
        rows + (rows + slots(rows)) * size_of::<u32>()
    }

    /// There must be fewer than `u32::MAX` rows. Those with a NULL key are in no chain.
    pub async fn build(mut keys: Keys) -> JoinTable {
        let rows = keys.hashes.len();
        let is_dense = keys.span().is_some_and(|span| span < slots(rows) as u64);
        if is_dense {
            keys.hash_by_low_bits(slots(rows));
        }
        let mut table = JoinTable { keys, first: vec![0; slots(rows)], next: vec![0; rows], is_dense };
        for start in (0..rows).step_by(ROWS_BETWEEN_PAUSES) {
            table.link(start..rows.min(start + ROWS_BETWEEN_PAUSES));
            pause().await;
        }
        table
    }

    fn link(&mut self, rows: std::ops::Range<usize>) {
        let (shift, first, next) = (self.shift(), &mut self.first[..], &mut self.next[..]);
        let Keys { hashes, nulls, .. } = &self.keys;
        for row in rows.filter(|row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row))) {
            next[row] = std::mem::replace(&mut first[(hashes[row] >> shift) as usize], row as u32 + 1);
        }
    }

    fn shift(&self) -> u32 {
        u64::BITS - self.first.len().trailing_zeros()
    }

    pub fn slot(&self, hash: u64) -> usize {
        (hash >> self.shift()) as usize
    }

    /// The rows of each slot.
    pub fn chains(&self) -> impl Iterator<Item = impl Iterator<Item = u32> + Send> + Send {
        let after = |row: &u32| self.next[*row as usize].checked_sub(1);
        self.first.iter().map(move |link| std::iter::successors(link.checked_sub(1), after))
    }

    pub fn probe(&self, mut keys: Keys) -> ProbeCursor {
        if self.is_dense {
            keys.hash_by_low_bits(self.first.len());
        }
        let (mut walking, mut count, shift) = (vec![(0, 0); keys.hashes.len()], 0, self.shift());
        for (row, hash) in keys.hashes.iter().enumerate() {
            let link = self.first[(hash >> shift) as usize];
            walking[count] = (row as u32, link);
            count += usize::from(link != 0);
        }
        walking.truncate(count);
        if let Some(nulls) = &keys.nulls {
            walking.retain(|(row, _)| nulls.is_valid(*row as usize));
        }
        ProbeCursor { keys, walking, rounds: 0 }
    }

    /// Some more of the pairs with equal keys, after about `steps` comparisons. There may be none.
    pub fn advance(&self, probe: &mut ProbeCursor, steps: usize) -> Pairs {
        let (mut pairs, mut taken) = (Pairs::default(), 0);
        while !probe.is_over() && pairs[0].len() < steps / 2 && taken < 4 * steps {
            taken += probe.walking.len();
            self.round(probe, &mut pairs);
            probe.rounds += 1;
        }
        self.with_equal_keys(probe, pairs)
    }

    /// Like [`Self::advance`], for a join that has no more use for the rows of the table that are `done`.
    /// Down a long chain it takes one probing row at a time, and unlinks them, so that the next need not pass them.
    pub fn advance_past(&mut self, done: &[bool], probe: &mut ProbeCursor, steps: usize) -> Pairs {
        if probe.rounds < LONG_CHAIN {
            return self.advance(probe, steps);
        }
        let mut pairs = Pairs::default();
        for _ in 0..steps {
            let Some((row, link)) = probe.walking.last_mut() else { break };
            let build = *link as usize - 1;
            let next = self.next[build] as usize;
            if next != 0 && done[next - 1] {
                self.next[build] = self.next[next - 1];
                continue;
            }
            if !done[build] && self.keys.hashes[build] == probe.keys.hashes[*row as usize] {
                pairs[0].push(build as u32);
                pairs[1].push(*row);
            }
            *link = next as u32;
            if next == 0 {
                probe.walking.pop();
            }
        }
        self.with_equal_keys(probe, pairs)
    }

    pub fn with_equal_keys(&self, probe: &ProbeCursor, mut pairs: Pairs) -> Pairs {
        // The hash is one-to-one in the last column, so if hashes and all other columns are equal, it is too.
        for (build, probing) in self.keys.columns.iter().zip(&probe.keys.columns).rev().skip(1) {
            let (build, probing) = (&build[..], &probing[..]);
            retain(&mut pairs, move |_, left, right| build[left as usize] == probing[right as usize]);
        }
        for (build, probing) in self.keys.texts.iter().zip(&probe.keys.texts) {
            retain(&mut pairs, |_, left, right| same_text(build, left as usize, probing, right as usize));
        }
        pairs
    }

    fn round(&self, ProbeCursor { keys, walking, .. }: &mut ProbeCursor, pairs: &mut Pairs) {
        let (mut found, mut still) = (pairs[0].len(), 0);
        let [build, probing] = pairs.each_mut().map(|rows| {
            rows.resize(found + walking.len(), 0);
            &mut rows[..]
        });
        let (walks, next) = (&mut walking[..], &self.next[..]);
        let hashes = (&self.keys.hashes[..], &keys.hashes[..]);
        for index in 0..walks.len() {
            let (row, candidate) = (walks[index].0, walks[index].1 - 1);
            (build[found], probing[found]) = (candidate, row);
            found += usize::from(hashes.0[candidate as usize] == hashes.1[row as usize]);
            let link = next[candidate as usize];
            walks[still] = (row, link);
            still += usize::from(link != 0);
        }
        walking.truncate(still);
        pairs.iter_mut().for_each(|rows| rows.truncate(found));
    }
}

impl ProbeCursor {
    pub fn retire(&mut self, is_done: &[bool]) {
        self.walking.retain(|(row, _)| !is_done[*row as usize]);
    }

    pub fn is_over(&self) -> bool {
        self.walking.is_empty()
    }
}

fn slots(rows: usize) -> usize {
    (rows * SLOTS_FOR_EACH_ROW).next_power_of_two().max(2)
}

/// `keep` is given each pair's position, and its rows.
pub(super) fn retain(pairs: &mut Pairs, keep: impl Fn(usize, u32, u32) -> bool) {
    let [left, right] = pairs.each_mut().map(|rows| &mut rows[..]);
    let mut kept = 0;
    for index in 0..left.len() {
        let pair = (left[index], right[index]);
        (left[kept], right[kept]) = pair;
        kept += usize::from(keep(index, pair.0, pair.1));
    }
    pairs.iter_mut().for_each(|rows| rows.truncate(kept));
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, BinaryViewArray, Int64Array, RecordBatch};

    use super::*;

    fn keys<const N: usize>(columns: [Vec<i64>; N]) -> Keys {
        let columns = columns.map(|values| ("", Arc::new(Int64Array::from(values)) as ArrayRef));
        Keys::of(&RecordBatch::try_from_iter(columns).unwrap(), &Vec::from_iter(0..N), false).unwrap()
    }

    #[tokio::test]
    async fn keys_with_the_same_hash_are_told_apart() {
        let alone = |first| keys([vec![first]]).hashes[0];
        let twin = [1, (alone(0) ^ alone(1)).rotate_left(32) as i64];
        let keys = |row: [i64; 2]| keys(row.map(|key| vec![key]));
        assert_eq!(keys([0, 0]).hashes, keys(twin).hashes);
        let table = JoinTable::build(keys([0, 0])).await;
        let matches = |row| table.advance(&mut table.probe(keys(row)), 8)[0].len();
        assert_eq!((matches([0, 0]), matches(twin)), (1, 0));
    }

    #[tokio::test]
    async fn texts_with_the_same_hash_are_told_apart() {
        let texts = ["a", "b", "longer than a view: a", "longer than a view: b"];
        let colliding =
            || Keys { texts: vec![BinaryViewArray::from_iter_values(texts)], ..keys([vec![7; 4]]) };
        let table = JoinTable::build(colliding()).await;
        let [build, probing] = table.advance(&mut table.probe(colliding()), 64);
        assert_eq!((build.len(), &build), (4, &probing));
    }
}
