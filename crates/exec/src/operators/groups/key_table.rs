//! A hash table that numbers keys of a fixed count of words, in the order in which it first sees them.
//!
//! Rows go through it a block at a time, in passes that have no branch and so are vectorised: hash, fetch the slot, compare
//! each word. Only those that are not in their own slots are then taken one by one (journal/group-numbers.md).

use std::hint::select_unpredictable;

use berth_columns::{bits, lanes, prefetch, simd};
use berth_types::hash::seed;

use super::note_changes;
use super::slots::gather;

/// 2^64 over the golden ratio.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const SLOTS_MIN: usize = 4 * BLOCK_ROWS;
/// A smaller table grows fourfold, and is kept three quarters empty while its keys are looked up. Any other may be half full.
const SMALL_SLOTS_MAX: usize = 1 << 18;
/// So many stay in a core's first cache.
const CACHED_SLOTS_MAX: usize = 1 << 13;
/// A second look at so many finds their slots and keys in that cache.
const BLOCK_ROWS: usize = 256;

pub(super) struct KeyTable {
    width: usize,
    /// The keys, `width` words each, and then room for more. The one at position zero is a placeholder for empty slots.
    keys: Vec<u64>,
    /// A key's position in `keys`, or zero if empty. Collisions are settled by linear probing. The bits that no position
    /// needs are a *tag* from the key's hash, so that other keys are seldom read.
    slots: Vec<u32>,
    count: usize,
    seed: u64,
    /// Whether most of the last rows had new keys.
    is_filling: bool,
}

/// Some rows' keys: every row's first word, then every row's second, and so on.
type Block<'a> = [&'a [u64]];

impl KeyTable {
    pub fn new(width: usize) -> KeyTable {
        let (keys, slots) = (vec![0; width], vec![0; SLOTS_MIN]);
        KeyTable { width, keys, slots, count: 0, seed: seed(), is_filling: true }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    /// In the order of their numbers.
    pub fn keys(&self) -> &[u64] {
        &self.keys[self.width..][..self.count * self.width]
    }

    pub fn bytes(&self) -> usize {
        self.keys.capacity() * size_of::<u64>() + size_of_val(&self.slots[..])
    }

    /// Each row's number. `words` has every row's first word, then every row's second, and so on.
    pub fn number(&mut self, words: Vec<Vec<u64>>) -> Vec<u32> {
        let rows = words[0].len();
        let mut changes = vec![0u8; rows];
        changes[0] = 1;
        words.iter().for_each(|words| note_changes(words, &mut changes));
        // Sorted and joined rows repeat a key at once. Only the first of each such run is looked up.
        let firsts = bits::test(&changes, |changes| changes != 0);
        let runs = firsts.count_set_bits();
        if 3 * runs > 2 * rows {
            return self.number_each(&words);
        }
        let mask = bits::words(&firsts);
        let numbers =
            self.number_each(&Vec::from_iter(words.iter().map(|all| lanes::compressed(all, &mask, runs))));
        let mut run_of_row = vec![0; rows];
        lanes::add_up(firsts.values(), 1, 0, u32::MAX, &mut run_of_row);
        gather(&numbers, &run_of_row)
    }

    fn number_each(&mut self, words: &[Vec<u64>]) -> Vec<u32> {
        let (mut all, mut block, mut missed) = (vec![0; words[0].len()], Vec::new(), Vec::new());
        for (start, numbers) in (0..).step_by(BLOCK_ROWS).zip(all.chunks_mut(BLOCK_ROWS)) {
            let (before, rows) = (self.count, numbers.len());
            self.make_room(rows);
            block.clear();
            block.extend(words.iter().map(|words| &words[start..][..rows]));
            let hashes = &hashes(self.seed, &block)[..rows];
            if self.is_filling {
                self.fetch(hashes);
                self.insert(&block, hashes, 0..rows, numbers);
            } else {
                missed.clear();
                bits::list(0, &self.find(&block, hashes, numbers), &mut missed);
                self.insert(&block, hashes, missed.iter().map(|row| *row as usize), numbers);
            }
            self.is_filling = 2 * (self.count - before) > rows;
        }
        all
    }

    /// Numbers the keys that are in their own slots, and gives a mask of the other rows.
    fn find(&self, block: &Block, hashes: &[u32], numbers: &mut [u32]) -> Vec<u64> {
        let mut is_missed = [0u8; BLOCK_ROWS];
        simd!(read_slots(&self.slots, hashes, numbers, &mut is_missed));
        for (at, words) in block.iter().enumerate() {
            simd!(compare(
                (&self.keys[self.width + at..], self.width as u32),
                words,
                numbers,
                &mut is_missed
            ));
        }
        bits::words(&bits::test(&is_missed, |it| it != 0))
    }

    /// Asks for the slots of some keys, so that their cache misses overlap.
    fn fetch(&self, hashes: &[u32]) {
        let mask = self.slots.len() - 1;
        for hash in hashes.iter().filter(|_| mask >= CACHED_SLOTS_MAX) {
            prefetch(self.slots.as_ptr().wrapping_add(*hash as usize & mask));
        }
    }

    /// Numbers the keys of some `rows`, new or not.
    fn insert(
        &mut self,
        block: &Block,
        hashes: &[u32],
        rows: impl Iterator<Item = usize>,
        numbers: &mut [u32],
    ) {
        let table = (&mut self.slots[..], &mut self.keys[..], self.count);
        // Compiled for each common width, which unrolls the loops over words.
        self.count = match *block {
            [only] => insert(table, [only], hashes, rows, numbers),
            [first, second] => insert(table, [first, second], hashes, rows, numbers),
            _ => insert(table, block, hashes, rows, numbers),
        };
    }

    /// For so many more keys.
    fn make_room(&mut self, rows: usize) {
        let is_small = self.slots.len() < SMALL_SLOTS_MAX;
        if self.count * if is_small && !self.is_filling { 4 } else { 2 } > self.slots.len() {
            self.grow(self.slots.len() * if is_small { 4 } else { 2 });
        }
        let words = (1 + self.count + rows) * self.width;
        self.keys.resize(words.max(self.keys.len()), 0);
    }

    #[cold]
    fn grow(&mut self, slots: usize) {
        let mask = u32::try_from(slots - 1).expect("no query has the memory for 2^31 groups");
        self.slots = vec![0; slots];
        for first in (0..self.count).step_by(BLOCK_ROWS) {
            let (rows, keys) = (BLOCK_ROWS.min(self.count - first), &self.keys()[first * self.width..]);
            let hashes = match self.width {
                1 => hashes(self.seed, &[&keys[..rows]]),
                width => {
                    let column = |at| Vec::from_iter(keys[at..].iter().copied().step_by(width).take(rows));
                    let words = Vec::from_iter((0..width).map(column));
                    hashes(self.seed, &Vec::from_iter(words.iter().map(Vec::as_slice)))
                }
            };
            self.fetch(&hashes[..rows]);
            let slots = &mut self.slots[..];
            for (hash, position) in hashes[..rows].iter().zip(first as u32 + 1..) {
                let mut slot = hash & mask;
                while slots[slot as usize] != 0 {
                    slot = slot.wrapping_add(1) & mask;
                }
                slots[slot as usize] = hash & !mask | position;
            }
        }
    }
}

/// Each shift lets the upper bits reach the product's. Which keys collide depends on the seed.
fn hashes(seed: u64, block: &Block) -> [u32; BLOCK_ROWS] {
    let (mut wide, mut narrow) = ([seed; BLOCK_ROWS], [0; BLOCK_ROWS]);
    simd!({
        for words in block {
            for (hash, word) in wide.iter_mut().zip(*words) {
                *hash = mixed(*hash ^ word);
            }
        }
        for (narrow, wide) in narrow.iter_mut().zip(&wide) {
            *narrow = (wide >> 32) as u32;
        }
    });
    narrow
}

#[inline(always)]
fn mixed(word: u64) -> u64 {
    let word = (word ^ word >> 32).wrapping_mul(MULTIPLIER);
    (word ^ word >> 32).wrapping_mul(MULTIPLIER)
}

/// The number in each row's own slot, or 0 for a row that has missed already.
#[inline(always)]
fn read_slots(slots: &[u32], hashes: &[u32], numbers: &mut [u32], is_missed: &mut [u8]) {
    let Some(mask) = slots.len().checked_sub(1) else { return };
    for row in 0..hashes.len().min(numbers.len()).min(is_missed.len()) {
        let hash = hashes[row];
        let number = (slots[hash as usize & mask] ^ hash & !mask as u32).wrapping_sub(1);
        // An empty slot gives the tag less one, which is no less than the mask.
        let is_found = number < mask as u32;
        (numbers[row], is_missed[row]) = (select_unpredictable(is_found, number, 0), u8::from(!is_found));
    }
}

/// `stored` begins with this word of the first key.
#[inline(always)]
fn compare((stored, width): (&[u64], u32), words: &[u64], numbers: &[u32], is_missed: &mut [u8]) {
    let Some(last) = stored.len().checked_sub(1) else { return };
    for row in 0..words.len().min(numbers.len()).min(is_missed.len()) {
        let at = (numbers[row] as usize).wrapping_mul(width as usize);
        is_missed[row] |= u8::from(stored[at.min(last)] != words[row]);
    }
}

/// Returns the new count of keys. Whether one is new cannot be predicted, so it is always written where the next would
/// go, and only a collision takes a branch.
#[inline(never)]
fn insert<'a>(
    (slots, stored, count): (&mut [u32], &mut [u64], usize),
    block: impl AsRef<Block<'a>>,
    hashes: &[u32],
    rows: impl Iterator<Item = usize>,
    numbers: &mut [u32],
) -> usize {
    let (block, mask, mut next) = (block.as_ref(), slots.len() - 1, count + 1);
    let place = |position: usize, at: usize| position.wrapping_mul(block.len()).wrapping_add(at);
    for row in rows {
        let (mut slot, tag) = (hashes[row] as usize & mask, hashes[row] & !mask as u32);
        (0..block.len()).for_each(|at| stored[place(next, at)] = block[at][row]);
        loop {
            let is_new = slots[slot] == 0;
            let position = select_unpredictable(is_new, next, (slots[slot] ^ tag) as usize);
            if position <= next && (0..block.len()).all(|at| stored[place(position, at)] == block[at][row]) {
                (slots[slot], numbers[row]) = (tag | position as u32, position.wrapping_sub(1) as u32);
                next = next.wrapping_add(is_new.into());
                break;
            }
            slot = slot.wrapping_add(1) & mask;
        }
    }
    next - 1
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn keys_are_numbered_in_the_order_in_which_they_first_come() {
        for case in 0..96u64 {
            let mut drawn = case << 32;
            let mut draw = |below: u64| {
                drawn += 1;
                mix(drawn) % below
            };
            let (width, span) = (1 + case as usize % 4, [1, 5, 300, 20_000][case as usize / 4 % 4]);
            let (mut table, mut expected) = (KeyTable::new(width), HashMap::new());
            for _ in 0..=draw(12) {
                let (run, shift) = (1 + draw(4) * draw(2), [0, 20, 49][draw(3) as usize]);
                let mut keys = Vec::new();
                for _ in 0..=draw(3000) {
                    let (mut key, at) = (vec![0; width], draw(width as u64) as usize);
                    key[at] = draw(span) << shift;
                    keys.extend(vec![key; 1 + draw(run) as usize]);
                }
                let words = Vec::from_iter((0..width).map(|at| keys.iter().map(|key| key[at]).collect()));
                for (key, number) in keys.into_iter().zip(table.number(words)) {
                    let next = expected.len() as u32;
                    assert_eq!(number, *expected.entry(key).or_insert(next), "case {case}");
                }
            }
            let kept = table.keys().chunks(width).map(<[u64]>::to_vec).zip(0..);
            assert_eq!(HashMap::from_iter(kept), expected, "case {case}");
        }
    }

    #[test]
    fn keys_that_collide_without_the_seed_are_spread() {
        let words = vec![Vec::from_iter(1..=10_000), Vec::from_iter((1..=10_000).map(mixed))];
        for (first, second) in words[0].chunks(BLOCK_ROWS).zip(words[1].chunks(BLOCK_ROWS)) {
            assert_eq!(hashes(0, &[first, second])[..first.len()], [0; BLOCK_ROWS][..first.len()]);
        }
        let mut table = KeyTable::new(2);
        table.number(words);
        let longest_run = table.slots.split(|slot| *slot == 0).map(<[u32]>::len).max();
        assert!(longest_run < Some(1000), "{longest_run:?}");
    }
}
