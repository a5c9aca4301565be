//! A hash table that numbers keys of a fixed count of words, in the order in which it first sees them.

/// 2^64 over the golden ratio.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
const SLOTS_MIN: usize = 1024;
/// Every collision is a mispredicted branch, so the table is kept mostly empty.
const SLOTS_FOR_EACH_KEY: usize = 4;
/// A larger table no longer grows fourfold, to spare memory.
const SMALL_SLOTS_MAX: usize = 1 << 18;

pub(super) struct KeyTable {
    width: usize,
    /// One after another, by number.
    keys: Vec<u64>,
    /// A key's number plus one, or zero. A key whose slot is taken has the next free one.
    slots: Vec<u32>,
}

impl KeyTable {
    pub fn new(width: usize) -> KeyTable {
        KeyTable { width, keys: Vec::new(), slots: vec![0; SLOTS_MIN] }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    pub fn count(&self) -> usize {
        self.keys.len() / self.width
    }

    pub fn bytes(&self) -> usize {
        self.keys.capacity() * size_of::<u64>() + size_of_val(&self.slots[..])
    }

    /// Puts the number of each of `keys` in `numbers`, and returns the positions of those that are new.
    pub fn number(&mut self, keys: &[u64], numbers: &mut Vec<usize>) -> Vec<u32> {
        numbers.resize(keys.len() / self.width, 0);
        // Compiled for each common width, which unrolls the loops over words.
        match self.width {
            1 => self.number_as(1, keys, numbers),
            2 => self.number_as(2, keys, numbers),
            3 => self.number_as(3, keys, numbers),
            4 => self.number_as(4, keys, numbers),
            width => self.number_as(width, keys, numbers),
        }
    }

    #[inline(always)]
    fn number_as(&mut self, width: usize, keys: &[u64], numbers: &mut [usize]) -> Vec<u32> {
        let mut firsts = Vec::new();
        for (row, (key, number)) in keys.chunks_exact(width).zip(numbers).enumerate() {
            let mut slot = hash(key);
            *number = loop {
                slot &= self.slots.len() - 1;
                let Some(known) = (self.slots[slot] as usize).checked_sub(1) else {
                    firsts.push(row as u32);
                    break self.insert(width, key, slot);
                };
                let held = &self.keys[known * width..][..width];
                if held.iter().zip(key).fold(0, |differing, (held, word)| differing | (held ^ word)) == 0 {
                    break known;
                }
                slot += 1;
            };
        }
        firsts
    }

    #[inline(always)]
    fn insert(&mut self, width: usize, key: &[u64], slot: usize) -> usize {
        self.keys.extend_from_slice(key);
        let count = self.keys.len() / width;
        self.slots[slot] = u32::try_from(count).expect("no query has the memory for 2^32 groups");
        if count * SLOTS_FOR_EACH_KEY > self.slots.len() {
            self.grow();
        }
        count - 1
    }

    #[cold]
    fn grow(&mut self) {
        self.slots = vec![0; self.slots.len() * if self.slots.len() <= SMALL_SLOTS_MAX { 4 } else { 2 }];
        let mask = self.slots.len() - 1;
        for (key, number) in self.keys.chunks_exact(self.width).zip(1..) {
            let mut slot = hash(key) & mask;
            while self.slots[slot] != 0 {
                slot = (slot + 1) & mask;
            }
            self.slots[slot] = number;
        }
    }
}

/// Folding each product's halves lets every bit of a word reach the low bits.
#[inline(always)]
fn hash(key: &[u64]) -> usize {
    let fold = |hash: u64, word: &u64| {
        let product = u128::from(hash ^ word) * u128::from(SPREAD);
        product as u64 ^ (product >> 64) as u64
    };
    key.iter().fold(0, fold) as usize
}
