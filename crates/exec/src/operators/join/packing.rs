//! Keys that are all whole numbers, as one word that serves as their hash.
//!
//! Each key is a digit of the word, in a radix that its range on the build side needs. The widest is the highest.
//!
//! ```text
//!  order 1000 to 1997, line 1 to 8     word = (order - 1000) × 2^64 / 999 + (line - 1) × 2^64 / 999 / 9
//! ```
//!
//! Words are then in the order of that key. Ids mostly grow with time, as rows are stored, so a table of any size is
//! walked from one end to the other and not at random. If keys are too uneven for that, the words are *scrambled*.
//!
//! Invariant: a key has the word of a build row exactly if it is equal to that row's key. Each digit has one value to
//! spare, for keys outside its range.

use arrow::buffer::NullBuffer;
use berth_columns::{Column, Offsets, Width, each_width, simd};
use berth_types::hash;

use super::keys::{Keys, MULTIPLIER, is_whole, whole_numbers};

pub(super) struct Packing {
    digits: Vec<Digit>,
    is_scrambled: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Digit {
    pub least: i64,
    /// The values in its range, and so the digit of any other.
    pub count: u64,
    weight: u64,
}

impl Digit {
    #[inline(always)]
    pub fn of(self, key: i64) -> u64 {
        (key.wrapping_sub(self.least) as u64).min(self.count)
    }

    fn new(key: &Column) -> Option<Digit> {
        let (base, offsets) = whole(key)?;
        let [mut least, mut greatest] = each_width!(&offsets, offsets => simd!({
            let (base, mut ends) = (base, [i64::MAX, i64::MIN]);
            for offset in offsets {
                let key = base.wrapping_add_unsigned(offset.wide());
                ends = [ends[0].min(key), ends[1].max(key)];
            }
            ends
        }));
        // A NULL has any value.
        if let Column::Numbers(numbers) = key {
            (least, greatest) = (least.max(numbers.least), greatest.min(numbers.greatest));
        }
        Some(Digit { least, count: greatest.max(least).abs_diff(least).checked_add(1)?, weight: 0 })
    }
}

impl Packing {
    /// `None` if a key is of another type, or they need more than a word.
    pub fn of(keys: &[Column]) -> Option<Packing> {
        let mut digits: Vec<Digit> = keys.iter().map(Digit::new).collect::<Option<_>>()?;
        let (mut by_width, mut room) = (Vec::from_iter(&mut digits), u64::MAX);
        by_width.sort_by_key(|digit| digit.count);
        for digit in by_width.into_iter().rev() {
            room /= digit.count.checked_add(1)?;
            digit.weight = room;
        }
        (room > 0 && !keys.is_empty()).then_some(Packing { digits, is_scrambled: false })
    }

    /// If there is one key.
    pub fn only_digit(&self) -> Option<Digit> {
        let [only] = self.digits[..] else { return None };
        Some(only)
    }

    /// How many slots it takes for each value of that to have its own.
    pub fn dense_slots(&self) -> Option<usize> {
        usize::try_from(self.only_digit()?.count + 1).ok()?.checked_next_power_of_two()
    }

    /// From now on its one digit is the slot, among at least [so many](Self::dense_slots).
    pub fn make_dense(&mut self, slots: usize) -> Digit {
        self.digits[0].weight = 1 << (u64::BITS - slots.trailing_zeros());
        self.digits[0]
    }

    /// From now on, and for the `keys` that it has packed already.
    pub fn scramble(&mut self, keys: &mut Keys) {
        self.is_scrambled = true;
        scramble(&mut keys.hashes);
    }

    pub fn keys(&self, keys: &[Column], rows: usize) -> Keys {
        let (mut words, mut nulls) = (vec![0u64; rows], None);
        for (key, &digit) in keys.iter().zip(&self.digits) {
            let (base, offsets) = whole(key).expect("both sides' keys have one type");
            offsets.update(&mut words, move |word, offset| {
                word.wrapping_add(digit.of(base.wrapping_add_unsigned(offset)).wrapping_mul(digit.weight))
            });
            nulls = NullBuffer::union(nulls.as_ref(), key.nulls().as_ref());
        }
        if self.is_scrambled {
            scramble(&mut words);
        }
        Keys { columns: Vec::new(), texts: Vec::new(), hashes: words, nulls }
    }
}

/// It takes no two words to the same one.
fn scramble(words: &mut [u64]) {
    simd!({
        let seed = hash::seed();
        for word in words {
            *word = (*word ^ *word >> 29 ^ seed).wrapping_mul(MULTIPLIER);
        }
    })
}

/// As offsets from a base.
pub(super) fn whole(key: &Column) -> Option<(i64, Offsets)> {
    match key {
        Column::Numbers(key) => is_whole(&key.kind).then(|| (key.base, key.offsets.clone())),
        other => Some((0, Offsets::U64(whole_numbers(&other.to_arrow())?.into_inner().into()))),
    }
}
