//! Definition levels, which say which rows are not NULL. They are one bit wide, so a packed run is a bitmap already.

use super::encodings::{self, Run};
use crate::decoded::Nulls;
use crate::select::count_ones;

/// Of the pages of a column so far.
#[derive(Default)]
pub(super) struct Validity {
    /// Empty until a page has a NULL. It has a word to spare.
    mask: Vec<u64>,
    pub rows: usize,
    /// Those that are not NULL.
    pub values: usize,
    rows_max: usize,
}

impl Validity {
    pub fn for_rows(rows_max: usize) -> Validity {
        Validity { rows_max, ..Validity::default() }
    }

    pub fn add_values(&mut self, count: usize) -> Option<()> {
        let end = Some(self.rows + count).filter(|end| *end <= self.rows_max)?;
        if !self.mask.is_empty() {
            self.put(count, |_| u64::MAX);
        }
        (self.rows, self.values) = (end, self.values + count);
        Some(())
    }

    /// Returns how many of the `rows` are not NULL.
    pub fn add_levels(&mut self, mut levels: &[u8], rows: usize) -> Option<usize> {
        let (start, end) = (self.rows, Some(self.rows + rows).filter(|end| *end <= self.rows_max)?);
        if self.mask.is_empty() {
            (self.mask, self.rows) = (vec![0; self.rows_max.div_ceil(64) + 1], 0);
            self.put(start, |_| u64::MAX);
        }
        let counted = self.mask[start / 64].count_ones() as usize;
        while self.rows < end {
            match encodings::run(&mut levels, 1)? {
                Run::Repeated { value, count } => {
                    self.put(count.min(end - self.rows), |_| value.wrapping_neg())
                }
                Run::Packed { from, count } => {
                    self.put(count.min(end - self.rows), |at| first_word(&from[at / 8..]))
                }
            }
        }
        let values = count_ones(&self.mask[start / 64..=end / 64]) - counted;
        self.values += values;
        Some(values)
    }

    /// None if no row is NULL.
    pub fn mask(&self) -> Option<&[u64]> {
        (self.values < self.rows).then_some(&self.mask)
    }

    pub fn nulls(&self) -> Option<Nulls> {
        Some(Nulls::of_mask(self.mask()?, self.rows, self.rows - self.values))
    }

    /// Adds so many rows. `bits_from` gives 64 of them.
    #[inline]
    fn put(&mut self, count: usize, bits_from: impl Fn(usize) -> u64) {
        let (mask, shift) = (&mut self.mask[self.rows / 64..], self.rows % 64);
        for word in 0..count.div_ceil(64) {
            let left = (count - 64 * word).min(64);
            let bits = u128::from(bits_from(64 * word) & u64::MAX >> (64 - left)) << shift;
            (mask[word], mask[word + 1]) = (mask[word] | bits as u64, (bits >> 64) as u64);
        }
        self.rows += count;
    }
}

#[inline]
fn first_word(bytes: &[u8]) -> u64 {
    let short = || bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
    bytes.first_chunk().map_or_else(short, |eight| u64::from_le_bytes(*eight))
}
