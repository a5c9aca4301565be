//! Masks, which have a bit for each row.

use arrow::buffer::{BooleanBuffer, Buffer};

use crate::lanes::{self, test_word};

/// Vectorised, if `passes` has no branch.
#[inline(always)]
pub fn test<T: Copy>(items: &[T], passes: impl Fn(T) -> bool + Copy) -> BooleanBuffer {
    let mut words = vec![0u64; items.len().div_ceil(64)];
    crate::simd!({
        let (passes, (whole, rest)) = (passes, items.as_chunks::<64>());
        for (word, items) in words.iter_mut().zip(whole) {
            *word = test_word(items, passes);
        }
        if let Some(last) = words.get_mut(whole.len()) {
            *last = test_word(rest, passes);
        }
    });
    BooleanBuffer::new(Buffer::from_vec(words), 0, items.len())
}

pub fn all(truth: bool, rows: usize) -> BooleanBuffer {
    if truth { BooleanBuffer::new_set(rows) } else { BooleanBuffer::new_unset(rows) }
}

/// The first row is the lowest bit of the first word. Bits past the last row are clear.
pub fn words(mask: &BooleanBuffer) -> Vec<u64> {
    mask.bit_chunks().iter_padded().collect()
}

/// A byte for each row, which is zero where its bit is clear. Loops over these are vectorised.
pub fn bytes(mask: &BooleanBuffer) -> Vec<u8> {
    let (bits, mut bytes) = (mask.sliced(), vec![0; mask.len().next_multiple_of(8)]);
    crate::simd!(for (eight, bits) in bytes.as_chunks_mut().0.iter_mut().zip(&bits[..]) {
        *eight = (u64::from(*bits).wrapping_mul(0x0101_0101_0101_0101) & 0x8040_2010_0804_0201).to_le_bytes();
    });
    bytes.truncate(mask.len());
    bytes
}

/// Puts `other` in the rows whose bits are clear.
#[inline(always)]
pub fn fill_others<T: Copy>(items: &mut [T], mask: &BooleanBuffer, other: T) {
    let mask = bytes(mask);
    crate::simd!({
        let other = { other };
        for (item, stays) in items.iter_mut().zip(&mask) {
            *item = std::hint::select_unpredictable(*stays != 0, *item, other);
        }
    });
}

/// The rows whose bits are set.
pub fn positions(mask: &BooleanBuffer) -> Vec<u32> {
    let mut rows = Vec::new();
    list(0, &words(mask), &mut rows);
    rows
}

pub fn count_ones(words: &[u64]) -> usize {
    crate::simd!(words.iter().fold(0usize, |count, word| count.wrapping_add(word.count_ones() as usize)))
}

/// Appends the rows of these [words], of which the first is row `first`.
pub fn list(first: usize, words: &[u64], rows: &mut Vec<u32>) {
    let start = rows.len();
    rows.resize(start + count_ones(words), 0);
    lanes::list(words, first as u32, &mut rows[start..]);
}
