//! A hash table that numbers keys of a fixed count of words, in the order in which it first sees them.

use std::hint::{black_box, select_unpredictable};

use berth_columns::{bits, prefetch, simd};
use berth_types::hash::seed;

/// 2^64 over the golden ratio.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const SLOTS_MIN: usize = 512;
/// A table up to this size is kept three quarters empty and grows fourfold. A larger one spares memory.
const SMALL_SLOTS_MAX: usize = 1 << 18;
/// Rows are looked up this many at a time, so that a second look finds their slots and keys in the L1 cache.
const ROWS_TOGETHER: usize = 128;

pub(super) struct KeyTable {
    width: usize,
    /// The keys, `width` words each. The one at position zero is a placeholder for empty slots.
    keys: Vec<u64>,
    /// A key's position in `keys`, or zero if empty. Collisions are settled by linear probing. The bits that no position
    /// needs are a *tag* from the key's hash, so that other keys are seldom read.
    slots: Vec<u32>,
    count: usize,
    seed: u64,
    /// Whether many of the last rows had new keys.
    is_filling: bool,
}

impl KeyTable {
    pub fn new(width: usize) -> KeyTable {
        KeyTable {
            width,
            keys: vec![0; width],
            slots: vec![0; SLOTS_MIN],
            count: 0,
            seed: seed(),
            is_filling: true,
        }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    /// In the order of their numbers.
    pub fn keys(&self) -> &[u64] {
        &self.keys[self.width..]
    }

    pub fn bytes(&self) -> usize {
        self.keys.capacity() * size_of::<u64>() + size_of_val(&self.slots[..])
    }

    /// Each row's number. `words` has every row's first word, then every row's second, and so on.
    pub fn number(&mut self, mut words: Vec<Vec<u64>>) -> Vec<u32> {
        let (rows, width) = (words[0].len(), self.width);
        let mut changes = vec![0u8; rows];
        changes[0] = 1;
        simd!(for words in &words {
            for ((changes, word), before) in changes[1..].iter_mut().zip(&words[1..]).zip(words) {
                *changes |= u8::from(word != before);
            }
        });
        // Sorted and joined rows repeat a key at once. Only the first of each such run is looked up.
        let firsts = bits::test(&changes, |changes| changes != 0);
        let has_runs = 4 * firsts.count_set_bits() < 3 * rows;
        if has_runs {
            let firsts = bits::positions(&firsts);
            words.iter_mut().for_each(|all| *all = firsts.iter().map(|row| all[*row as usize]).collect());
        }
        let mut numbers = vec![0; words[0].len()];
        if width == 1 {
            self.number_keys(&words[0], &mut numbers);
        } else {
            let mut keys = vec![0; numbers.len() * width];
            for (at, words) in words.iter().enumerate() {
                keys.chunks_exact_mut(width).zip(words).for_each(|(key, word)| key[at] = *word);
            }
            self.number_keys(&keys, &mut numbers);
        }
        if !has_runs {
            return numbers;
        }
        let (numbers, mut run) = (&numbers[..], usize::MAX);
        let of_run = move |changes: &u8| {
            run = run.wrapping_add((*changes).into());
            numbers[run]
        };
        changes.iter().map(of_run).collect()
    }

    fn number_keys(&mut self, keys: &[u64], numbers: &mut [u32]) {
        // Compiled for each common width, which unrolls the loops over words.
        match self.width {
            1 => self.number_as(1, keys, numbers),
            2 => self.number_as(2, keys, numbers),
            3 => self.number_as(3, keys, numbers),
            width => self.number_as(width, keys, numbers),
        }
    }

    #[inline(always)]
    fn number_as(&mut self, width: usize, keys: &[u64], numbers: &mut [u32]) {
        for (keys, numbers) in keys.chunks(ROWS_TOGETHER * width).zip(numbers.chunks_mut(ROWS_TOGETHER)) {
            let (room, before) = (if self.slots.len() <= SMALL_SLOTS_MAX { 4 } else { 2 }, self.count);
            if before * room > self.slots.len() {
                self.grow(self.slots.len() * room);
            }
            let hashes = self.fetch(width, keys);
            if self.is_filling {
                self.insert(width, keys, &hashes, 0..numbers.len(), numbers);
            } else {
                let (missed, misses) = self.find(width, keys, &hashes, numbers);
                self.insert(
                    width,
                    keys,
                    &hashes,
                    missed[..misses].iter().map(|row| usize::from(*row)),
                    numbers,
                );
            }
            self.is_filling = 4 * (self.count - before) > numbers.len();
        }
    }

    /// Numbers the keys that are in their own slots, and lists the other rows. With no branch, their cache misses overlap.
    #[inline(always)]
    fn find(
        &self,
        width: usize,
        keys: &[u64],
        hashes: &[usize],
        numbers: &mut [u32],
    ) -> ([u8; ROWS_TOGETHER], usize) {
        let (slots, stored, mut missed, mut misses) =
            (&self.slots[..], &self.keys[..], [0; ROWS_TOGETHER], 0usize);
        let mask = slots.len().wrapping_sub(1);
        for (row, ((key, number), &hash)) in keys.chunks_exact(width).zip(numbers).zip(hashes).enumerate() {
            let untagged = (slots[hash & mask] ^ tag(hash, mask)) as usize;
            let position = select_unpredictable(untagged <= mask, untagged, 0);
            *number = position.wrapping_sub(1) as u32;
            missed[misses % ROWS_TOGETHER] = row as u8;
            let found = &stored[position.wrapping_mul(width)..][..width];
            misses = misses.wrapping_add(usize::from((position == 0) | differ(found, key)));
        }
        (missed, misses)
    }

    /// Asks for the slots of some keys, and returns their hashes.
    #[inline(always)]
    fn fetch(&self, width: usize, keys: &[u64]) -> [usize; ROWS_TOGETHER] {
        let (mut hashes, mask) = ([0; ROWS_TOGETHER], self.slots.len().wrapping_sub(1));
        for (own, key) in hashes.iter_mut().zip(keys.chunks_exact(width)) {
            *own = hash(self.seed, key);
            prefetch(self.slots.as_ptr().wrapping_add(*own & mask));
        }
        hashes
    }

    /// Numbers the keys of some `rows`, new or not. Which they are cannot be predicted, so only a collision takes a branch.
    #[inline(always)]
    fn insert(
        &mut self,
        width: usize,
        keys: &[u64],
        hashes: &[usize; ROWS_TOGETHER],
        rows: impl ExactSizeIterator<Item = usize>,
        numbers: &mut [u32],
    ) {
        let mut next = self.count + 1;
        u32::try_from(next + rows.len()).expect("no query has the memory for 2^32 groups");
        self.keys.resize((next + rows.len()) * width, 0);
        let (slots, stored) = (&mut self.slots[..], &mut self.keys[..]);
        let mask = slots.len() - 1;
        for row in rows {
            let (key, hash) = (&keys[row.wrapping_mul(width)..][..width], hashes[row % ROWS_TOGETHER]);
            let (mut slot, tag) = (hash & mask, tag(hash, mask));
            let (position, is_new) = loop {
                let (untagged, is_new) = ((slots[slot] ^ tag) as usize, slots[slot] == 0);
                let position = select_unpredictable(untagged <= mask, untagged, 0);
                let is_same =
                    (position != 0) & !differ(&stored[position.wrapping_mul(width)..][..width], key);
                // As a number, or the compiler would make two branches of it.
                if black_box(u8::from(is_new) | u8::from(is_same)) != 0 {
                    break (select_unpredictable(is_new, next, position), is_new);
                }
                slot = slot.wrapping_add(1) & mask;
            };
            stored[next.wrapping_mul(width)..][..width].copy_from_slice(key);
            (slots[slot], numbers[row]) = (tag | position as u32, position.wrapping_sub(1) as u32);
            next = next.wrapping_add(is_new.into());
        }
        self.count = next - 1;
        self.keys.truncate(next * width);
    }

    #[cold]
    fn grow(&mut self, slots: usize) {
        self.slots = vec![0; slots];
        for first in (1..=self.count).step_by(ROWS_TOGETHER) {
            let hashes = self.fetch(self.width, &self.keys[first * self.width..]);
            for (hash, position) in hashes.into_iter().zip(first as u32..self.count as u32 + 1) {
                let mut slot = hash & (slots - 1);
                while self.slots[slot] != 0 {
                    slot = (slot + 1) & (slots - 1);
                }
                self.slots[slot] = tag(hash, slots - 1) | position;
            }
        }
    }
}

#[inline(always)]
fn tag(hash: usize, mask: usize) -> u32 {
    (hash & !mask) as u32
}

#[inline(always)]
fn differ(a: &[u64], b: &[u64]) -> bool {
    a.iter().zip(b).fold(0, |bits, (a, b)| bits | (a ^ b)) != 0
}

/// Folding each product's halves lets every bit of a word reach the low bits.
#[inline(always)]
fn hash(seed: u64, key: &[u64]) -> usize {
    let fold = |hash: u64, word: &u64| {
        let product = u128::from(hash ^ word) * u128::from(MULTIPLIER);
        product as u64 ^ (product >> 64) as u64
    };
    key.iter().fold(seed, fold) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_collide_without_the_seed_are_spread() {
        let keys = Vec::from_iter((1..=10_000).flat_map(|first| [first, hash(0, &[first]) as u64]));
        assert!(keys.chunks(2).all(|key| hash(0, key) == 0));
        let mut table = KeyTable::new(2);
        table.number_keys(&keys, &mut vec![0; keys.len() / 2]);
        let longest_run = table.slots.split(|slot| *slot == 0).map(<[u32]>::len).max();
        assert!(longest_run < Some(1000), "{longest_run:?}");
    }
}
