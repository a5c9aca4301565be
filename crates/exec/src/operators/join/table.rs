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
//! Where one partner is all that a row can have or needs, it is *looked up* instead: it stops at its first match, and the
//! links of a whole batch are fetched in vectors. If the keys are *dense*, each in their range has a slot to itself, and
//! needs no comparison.
//!
//! Invariant: a row with a NULL key is in no chain and follows none, so it matches nothing.

use arrow::buffer::NullBuffer;
use berth_columns::{Column, Numbers, bits, simd};
use datafusion::error::Result;

use super::keys::{Keys, same_text};
use super::packing::{Digit, Packing};
use crate::quantum::pause;

/// Mostly empty, so that a row without a match is seldom compared with anything.
const SLOTS_FOR_EACH_ROW: usize = 3;
/// A table is emptier still while it stays in a core's first cache.
const SLOTS_FOR_EACH_OF_FEW_ROWS: usize = 16;
const FEW_SLOTS_MAX: usize = 8192;
/// A bucket of a dimension has few of the keys in their range. Each may still have its slot, in a core's second cache.
const SPARSE_SLOTS_MAX: usize = 128 << 10;
const SPARSE_SLOTS_FOR_EACH_ROW_MAX: usize = 512;
/// With more of the rows behind another in their slot, the keys are too uneven to stay in order.
const COLLIDING_PERCENT_MAX: usize = 40;
const ROWS_LINKED_TOGETHER: usize = 4096;
const LONG_CHAIN: usize = 32;
pub(super) const ROWS_BETWEEN_PAUSES: usize = 64 << 10;

pub(super) struct JoinTable {
    pub keys: Keys,
    first: Vec<u32>,
    next: Vec<u32>,
    nulls_match: bool,
    packing: Option<Packing>,
    dense: Option<Digit>,
    /// Whether no two rows have one hash.
    is_unique: bool,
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
    /// It asks `may_take` for any bytes beyond [the usual](Self::bytes).
    pub async fn build(
        columns: Vec<Column>,
        rows: usize,
        nulls_match: bool,
        may_take: impl FnOnce(usize) -> bool,
    ) -> Result<JoinTable> {
        // Without a NULL here, a probing one has no partner either way.
        let nulls_match = nulls_match && columns.iter().any(|key| key.nulls().is_some());
        let mut packing = if nulls_match { None } else { Packing::of(&columns) };
        let (usual, wanted) = (slots(rows), packing.as_ref().and_then(Packing::dense_slots));
        let dense_slots = wanted.map(|wanted| wanted.max(usual)).filter(|&wanted| {
            let pays = wanted <= SPARSE_SLOTS_MAX.min(rows * SPARSE_SLOTS_FOR_EACH_ROW_MAX);
            wanted == usual || pays && may_take((wanted - usual) * size_of::<u32>())
        });
        let dense =
            packing.as_mut().zip(dense_slots).map(|(packing, slots)| (packing.make_dense(slots), slots));
        let keys = keys_of(packing.as_ref(), columns, rows, nulls_match)?;
        Ok(JoinTable::of(keys, packing, dense, nulls_match).await)
    }

    async fn of(
        keys: Keys,
        packing: Option<Packing>,
        dense: Option<(Digit, usize)>,
        nulls_match: bool,
    ) -> JoinTable {
        let (dense, dense_slots) = dense.unzip();
        let rows = keys.hashes.len();
        let (first, next) = (vec![0; dense_slots.unwrap_or(slots(rows))], vec![0; rows]);
        let mut table = JoinTable { keys, first, next, nulls_match, packing, dense, is_unique: true };
        let (mut is_on_trial, mut start, mut colliding) = (table.packing.is_some() && dense.is_none(), 0, 0);
        while start < rows {
            let some = start..rows.min(start + ROWS_LINKED_TOGETHER);
            table.link(some.clone());
            if table.is_unique {
                let behind = bits::test(&table.next[some.clone()], |link| link != 0);
                colliding += behind.count_set_bits();
                table.is_unique = behind.set_indices().all(|at| table.is_new(start + at));
            }
            start = some.end;
            if let Some(packing) = table.packing.as_mut().filter(|_| is_on_trial)
                && (!table.is_unique || 100 * colliding > COLLIDING_PERCENT_MAX * rows)
            {
                packing.scramble(&mut table.keys);
                table.first.fill(0);
                (is_on_trial, start, table.is_unique) = (false, 0, true);
            }
            pause().await;
        }
        table
    }

    /// Those of a probe chunk, in the form that its own have.
    pub fn keys_of(&self, columns: Vec<Column>, rows: usize) -> Result<Keys> {
        keys_of(self.packing.as_ref(), columns, rows, self.nulls_match)
    }

    fn link(&mut self, rows: std::ops::Range<usize>) {
        let (shift, first, next) = (self.shift(), &mut self.first[..], &mut self.next[..]);
        let Keys { hashes, nulls, .. } = &self.keys;
        for row in rows.filter(|row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row))) {
            next[row] = std::mem::replace(&mut first[(hashes[row] >> shift) as usize], row as u32 + 1);
        }
    }

    /// Whether it is quick to see that no earlier row has its hash.
    fn is_new(&self, row: usize) -> bool {
        let (hashes, mut earlier) = (&self.keys.hashes, self.chain(self.next[row]).enumerate());
        earlier.all(|(steps, other)| steps < LONG_CHAIN && hashes[other as usize] != hashes[row])
    }

    fn chain(&self, link: u32) -> impl Iterator<Item = u32> + Send {
        std::iter::successors(link.checked_sub(1), |row| self.next[*row as usize].checked_sub(1))
    }

    pub fn can_look_up(&self, any_match_will_do: bool) -> bool {
        self.is_unique || any_match_will_do && self.keys.hashes_are_exact()
    }

    /// For each of `keys`, the link of a row that has it, or zero. See [`Self::can_look_up`].
    pub fn look_up(&self, keys: Keys) -> Vec<u32> {
        let mut links = vec![0; keys.hashes.len()];
        let Some(last_row) = self.next.len().checked_sub(1) else { return links };
        simd!({
            let (first, shift) = (&self.first[..], self.shift());
            let last_slot = first.len().checked_sub(1).expect("it has slots");
            for (link, hash) in links.iter_mut().zip(&keys.hashes) {
                *link = first[(hash.wrapping_shr(shift) as usize).min(last_slot)];
            }
        });
        if self.dense.is_some() {
            return without_nulls(links, &keys.nulls);
        }
        let mut differs = vec![false; links.len()];
        simd!({
            let hashes = &self.keys.hashes[..=last_row];
            for ((differs, link), hash) in differs.iter_mut().zip(&links).zip(&keys.hashes) {
                *differs = (*link != 0) & (hashes[(link.wrapping_sub(1) as usize).min(last_row)] != *hash);
            }
        });
        let mut walking = bits::positions(&bits::test(&differs, |differs| differs));
        while !walking.is_empty() {
            let mut still = 0usize;
            for at in 0..walking.len() {
                let row = walking[at] as usize;
                let link = self.next[links[row] as usize - 1];
                let hash = self.keys.hashes[(link.wrapping_sub(1) as usize).min(last_row)];
                (links[row], walking[still]) = (link, row as u32);
                still += usize::from((link != 0) & (hash != keys.hashes[row]));
            }
            walking.truncate(still);
        }
        // The hash is one-to-one in the last column, so if hashes and all other columns are equal, it is too.
        for (build, probing) in self.keys.columns.iter().zip(&keys.columns).rev().skip(1) {
            simd!({
                let build = &build[..=last_row];
                for (link, word) in links.iter_mut().zip(&probing[..]) {
                    let is_equal = build[(link.wrapping_sub(1) as usize).min(build.len() - 1)] == *word;
                    *link = std::hint::select_unpredictable(is_equal, *link, 0);
                }
            });
        }
        for (build, probing) in self.keys.texts.iter().zip(&keys.texts) {
            for (row, link) in links.iter_mut().enumerate() {
                if *link != 0 && !same_text(build, *link as usize - 1, probing, row) {
                    *link = 0;
                }
            }
        }
        without_nulls(links, &keys.nulls)
    }

    /// The same without widening or hashing them, if the keys are dense.
    pub fn look_up_narrow(&self, keys: &Numbers) -> Option<Vec<u32>> {
        let (digit, first) = (self.dense?, &self.first[..]);
        let links = keys.map(move |key| first.get(digit.of(key) as usize).copied().unwrap_or(0));
        Some(without_nulls(links, &keys.nulls))
    }

    /// That of its one key, if that is a whole number but not dense.
    pub fn sparse_digit(&self) -> Option<Digit> {
        self.packing.as_ref()?.only_digit().filter(|_| self.dense.is_none())
    }

    /// The link of each digit, if the keys are dense and unique. The last is that of all others.
    pub fn links_by_key(&self) -> Option<(Digit, &[u32])> {
        self.dense.filter(|_| self.is_unique).map(|digit| (digit, &self.first[..=digit.count as usize]))
    }

    /// Whether their range shows that each of `keys` has exactly one partner.
    pub fn has_all(&self, keys: &Numbers) -> bool {
        self.dense.is_some_and(|digit| {
            let is_full =
                self.is_unique && self.keys.nulls.is_none() && digit.count == self.next.len() as u64;
            is_full && keys.nulls.is_none() && digit.of(keys.least).max(digit.of(keys.greatest)) < digit.count
        })
    }

    fn shift(&self) -> u32 {
        u64::BITS - self.first.len().trailing_zeros()
    }

    pub fn slot(&self, hash: u64) -> usize {
        (hash >> self.shift()) as usize
    }

    /// The rows of each slot.
    pub fn chains(&self) -> impl Iterator<Item = impl Iterator<Item = u32> + Send> + Send {
        self.first.iter().map(|link| self.chain(*link))
    }

    pub fn probe(&self, keys: Keys) -> ProbeCursor {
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

pub(super) fn without_nulls(mut links: Vec<u32>, nulls: &Option<NullBuffer>) -> Vec<u32> {
    if let Some(nulls) = nulls {
        (!nulls.inner()).set_indices().for_each(|row| links[row] = 0);
    }
    links
}

fn keys_of(packing: Option<&Packing>, columns: Vec<Column>, rows: usize, nulls_match: bool) -> Result<Keys> {
    match packing {
        Some(packing) => Ok(packing.keys(&columns, rows)),
        None => Keys::of(columns, rows, nulls_match),
    }
}

fn slots(rows: usize) -> usize {
    (rows * SLOTS_FOR_EACH_ROW)
        .max(FEW_SLOTS_MAX.min(rows * SLOTS_FOR_EACH_OF_FEW_ROWS))
        .next_power_of_two()
        .max(2)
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

    use arrow::array::{BinaryViewArray, Int64Array};
    use berth_types::hash::mix;

    use super::*;

    fn keys<const N: usize>(columns: [Vec<i64>; N]) -> Keys {
        let rows = columns[0].len();
        Keys::of(columns.map(|values| Column::Plain(Arc::new(Int64Array::from(values)))), rows, false)
            .unwrap()
    }

    #[tokio::test]
    async fn a_lookup_finds_a_pair_of_every_row_that_has_any() {
        for seed in 0..600u64 {
            let draw = |salt: u64, count: u64| mix(seed << 32 | salt) % count;
            let (base, stride) =
                ([0, -40, i64::MAX - 90][draw(0, 3) as usize], [1, 2, 1 << 40][draw(1, 3) as usize]);
            let column = |numbers: Vec<u64>, salt: u64| {
                let nulls =
                    (0..numbers.len() as u64).map(|row| draw(salt + row, 9) > 0 || seed % 2 == 0).collect();
                let values = numbers.into_iter().map(|number| base.wrapping_add(number as i64 * stride));
                Int64Array::new(values.collect(), Some(nulls))
            };
            let keys =
                |column: &Int64Array| vec![Column::Plain(Arc::new(column.clone())); 1 + draw(2, 2) as usize];
            let build = column(Vec::from_iter((0..draw(3, 200)).map(|row| row / (1 + draw(4, 2)) + 9)), 1000);
            let probe = column(Vec::from_iter((0..300).map(|row| draw(2000 + row, 1100))), 3000);
            let table = JoinTable::build(keys(&build), build.len(), false, |_| seed % 4 < 2).await.unwrap();
            let keys = |column: &Int64Array| table.keys_of(keys(column), column.len());
            let [partners, rows] = table.advance(&mut table.probe(keys(&probe).unwrap()), 1 << 20);
            let narrow = table.look_up_narrow(&Numbers::of(&probe).unwrap());
            for links in narrow.into_iter().chain([table.look_up(keys(&probe).unwrap())]) {
                for (link, row) in links.into_iter().zip(0..) {
                    let own = Vec::from_iter(
                        partners.iter().zip(&rows).filter(|it| *it.1 == row).map(|it| it.0 + 1),
                    );
                    assert!(own.contains(&link) || own.is_empty() && link == 0, "seed {seed}");
                    assert!(own.len() <= 1 || !table.can_look_up(false), "seed {seed}");
                }
            }
        }
    }

    #[tokio::test]
    async fn keys_with_the_same_hash_are_told_apart() {
        let alone = |first| keys([vec![first]]).hashes[0];
        let twin = [1, (alone(0) ^ alone(1)).rotate_left(32) as i64];
        let keys = |row: [i64; 2]| keys(row.map(|key| vec![key]));
        assert_eq!(keys([0, 0]).hashes, keys(twin).hashes);
        let table = JoinTable::of(keys([0, 0]), None, None, false).await;
        let matches = |row| table.advance(&mut table.probe(keys(row)), 8)[0].len();
        assert_eq!((matches([0, 0]), matches(twin)), (1, 0));
        assert_eq!([[0, 0], twin].map(|row| table.look_up(keys(row))[0]), [1, 0]);
    }

    #[tokio::test]
    async fn texts_with_the_same_hash_are_told_apart() {
        let texts = ["a", "b", "longer than a view: a", "longer than a view: b"];
        let colliding =
            || Keys { texts: vec![BinaryViewArray::from_iter_values(texts)], ..keys([vec![7; 4]]) };
        let table = JoinTable::of(colliding(), None, None, false).await;
        let [build, probing] = table.advance(&mut table.probe(colliding()), 64);
        assert_eq!((build.len(), &build), (4, &probing));
        let last = Keys { texts: vec![BinaryViewArray::from_iter_values(&texts[3..])], ..keys([vec![7]]) };
        assert_eq!(JoinTable::of(last, None, None, false).await.look_up(colliding()), [0, 0, 0, 1]);
    }
}
