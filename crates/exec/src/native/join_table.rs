//! The hash table of a join on integers, dates, timestamps and text.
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

use arrow::array::{Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{
    DataType, Date32Type, Int16Type, Int32Type, Int64Type, TimeUnit, TimestampMicrosecondType,
};
use berth_types::{same_bytes, text_hashes};

use crate::quantum::pause;

/// 2^64 over the golden ratio. Being odd, it takes no two numbers to the same one.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// Mostly empty, so that a row without a match is seldom compared with anything.
const SLOTS_FOR_EACH_ROW: usize = 3;
const LONG_CHAIN: usize = 32;
const ROWS_BETWEEN_PAUSES: usize = 64 << 10;

/// The keys of some rows, widened to 64 bits, or for text, hashed to them.
pub(super) struct Keys {
    pub columns: Vec<ScalarBuffer<i64>>,
    texts: Vec<StringViewArray>,
    hashes: Vec<u64>,
    nulls: Option<NullBuffer>,
}

pub(super) struct JoinTable {
    pub keys: Keys,
    first: Vec<u32>,
    next: Vec<u32>,
    is_dense: bool,
}

/// How far one probe batch has got along its chains.
pub(super) struct ProbeCursor {
    keys: Keys,
    /// The rows that have not reached the end of their chains, and the link that each is at.
    walking: Vec<(u32, u32)>,
    rounds: usize,
}

/// Build rows and probe rows, as two lists of equal length.
pub(super) type Pairs = [Vec<u32>; 2];

impl Keys {
    pub fn supports(kind: &DataType) -> bool {
        use DataType::*;
        matches!(kind, Int16 | Int32 | Int64 | Date32 | Timestamp(TimeUnit::Microsecond, _) | Utf8View)
    }

    pub fn of(keys: &[ArrayRef]) -> Keys {
        let columns: Vec<_> = keys.iter().map(widen).collect();
        let first = columns.first().map_or(&[][..], |first| first);
        let mut hashes: Vec<u64> =
            first.iter().map(|value| (*value as u64).wrapping_mul(MULTIPLIER)).collect();
        for column in columns.iter().skip(1) {
            for (hash, value) in hashes.iter_mut().zip(column.iter()) {
                *hash = (hash.rotate_left(32) ^ *value as u64).wrapping_mul(MULTIPLIER);
            }
        }
        let nulls = keys.iter().fold(None, |nulls, key| NullBuffer::union(nulls.as_ref(), key.nulls()));
        let texts = keys.iter().filter_map(|key| key.as_string_view_opt().cloned()).collect();
        Keys { columns, texts, hashes, nulls }
    }

    /// The greatest key less the least, if the key is one column.
    fn span(&self) -> Option<u64> {
        let [column] = &self.columns[..] else { return None };
        Some(column.iter().max()?.abs_diff(*column.iter().min()?))
    }

    /// Keys that lie close together, as a dimension's do, then each have a slot to themselves. So a batch
    /// takes one round, and its rows stay in their order.
    fn hash_by_low_bits(&mut self, slots: usize) {
        for (hash, key) in self.hashes.iter_mut().zip(self.columns[0].iter()) {
            *hash = (*key as u64).rotate_right(slots.trailing_zeros());
        }
    }
}

pub(super) fn widen(key: &ArrayRef) -> ScalarBuffer<i64> {
    match key.data_type() {
        DataType::Int16 => key.as_primitive::<Int16Type>().values().iter().map(|n| i64::from(*n)).collect(),
        DataType::Int32 => key.as_primitive::<Int32Type>().values().iter().map(|n| i64::from(*n)).collect(),
        DataType::Date32 => key.as_primitive::<Date32Type>().values().iter().map(|n| i64::from(*n)).collect(),
        DataType::Int64 => key.as_primitive::<Int64Type>().values().clone(),
        DataType::Utf8View => text_hashes(key.as_string_view()).map(|hash| hash as i64).collect(),
        _ => key.as_primitive::<TimestampMicrosecondType>().values().clone(),
    }
}

#[inline]
fn same_text(a: &StringViewArray, a_row: usize, b: &StringViewArray, b_row: usize) -> bool {
    match a.views()[a_row] {
        view if view as u32 <= MAX_INLINE_VIEW_LEN => view == b.views()[b_row],
        _ => same_bytes(a.value(a_row).as_bytes(), b.value(b_row).as_bytes()),
    }
}

impl JoinTable {
    /// At most what a table of this many rows takes, with its keys.
    pub fn bytes(rows: usize, keys: usize) -> usize {
        rows * (keys + 1) * size_of::<u64>() + (rows + slots(rows)) * size_of::<u32>()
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

    fn with_equal_keys(&self, probe: &ProbeCursor, mut pairs: Pairs) -> Pairs {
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

    use arrow::array::Int64Array;

    use super::*;

    #[tokio::test]
    async fn keys_with_the_same_hash_are_told_apart() {
        let keys = |row: [i64; 2]| Keys::of(&row.map(|key| Arc::new(Int64Array::from(vec![key])) as _));
        let twin = [1, MULTIPLIER.rotate_left(32) as i64];
        assert_eq!(keys([0, 0]).hashes, keys(twin).hashes);
        let table = JoinTable::build(keys([0, 0])).await;
        let matches = |row| table.advance(&mut table.probe(keys(row)), 8)[0].len();
        assert_eq!((matches([0, 0]), matches(twin)), (1, 0));
    }

    #[tokio::test]
    async fn texts_with_the_same_hash_are_told_apart() {
        let texts = ["a", "b", "longer than a view: a", "longer than a view: b"];
        let colliding = || Keys {
            texts: vec![StringViewArray::from_iter_values(texts)],
            ..Keys::of(&[Arc::new(Int64Array::from(vec![7; 4])) as _])
        };
        let table = JoinTable::build(colliding()).await;
        let [build, probing] = table.advance(&mut table.probe(colliding()), 64);
        assert_eq!((build.len(), &build), (4, &probing));
    }
}
