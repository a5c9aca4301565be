//! A hash table that numbers keys of a fixed count of words, in the order in which it first sees them.

use std::hint::select_unpredictable;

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
}

impl KeyTable {
    pub fn new(width: usize) -> KeyTable {
        KeyTable { width, keys: vec![0; width], slots: vec![0; SLOTS_MIN], count: 0, seed: seed() }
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
        let mut missed = [0; ROWS_TOGETHER];
        for (keys, numbers) in keys.chunks(ROWS_TOGETHER * width).zip(numbers.chunks_mut(ROWS_TOGETHER)) {
            // First those that are in their own slot. With no branch, the cache misses of many rows overlap.
            let (slots, stored, mut misses) = (&self.slots[..], &self.keys[..], 0usize);
            let mask = slots.len().wrapping_sub(1);
            let hashes = self.fetch(width, keys);
            for (row, ((key, number), hash)) in
                keys.chunks_exact(width).zip(&mut *numbers).zip(hashes).enumerate()
            {
                let untagged = (slots[hash & mask] ^ tag(hash, mask)) as usize;
                let position = select_unpredictable(untagged <= mask, untagged, 0);
                *number = position.wrapping_sub(1) as u32;
                missed[misses % ROWS_TOGETHER] = row as u8;
                let found = &stored[position.wrapping_mul(width)..][..width];
                misses = misses.wrapping_add(usize::from((position == 0) | differ(found, key)));
            }
            for row in missed[..misses].iter().map(|row| usize::from(*row)) {
                numbers[row] = self.find_or_insert(width, &keys[row * width..][..width], hashes[row]) as u32;
            }
        }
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

    #[inline(always)]
    fn find_or_insert(&mut self, width: usize, key: &[u64], hash: usize) -> usize {
        let mask = self.slots.len() - 1;
        let (mut slot, tag) = (hash & mask, tag(hash, mask));
        while let tagged @ 1.. = self.slots[slot] {
            let position = (tagged ^ tag) as usize;
            if position <= mask && !differ(&self.keys[position * width..][..width], key) {
                return position - 1;
            }
            slot = (slot + 1) & mask;
        }
        self.keys.extend_from_slice(key);
        self.count += 1;
        self.slots[slot] = tag | u32::try_from(self.count).expect("no query has the memory for 2^32 groups");
        let room = if self.slots.len() <= SMALL_SLOTS_MAX { 4 } else { 2 };
        if self.count * room > self.slots.len() {
            self.grow(self.slots.len() * room);
        }
        self.count - 1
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
