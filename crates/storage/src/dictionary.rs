//! Finds a column's distinct values, and gives up early if they are many.

use arrow::array::MAX_INLINE_VIEW_LEN;
use berth_types::{same_bytes, text_hash};

/// If hardly any of the first values repeat, the column has far more distinct ones than a row group has rows.
const SAMPLE_VALUES: usize = 1024;
const SAMPLE_DISTINCT_MAX: usize = 1014;
/// 2^64 over the golden ratio.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

/// Entries are in the order in which they first appear, so equal columns get equal dictionaries.
pub(crate) struct Dictionary {
    /// For each entry, the position of its first value.
    pub firsts: Vec<u32>,
    /// For each value, its entry.
    pub codes: Vec<u32>,
}

impl Dictionary {
    pub fn of_numbers(values: &[i64], entries_max: usize) -> Option<Dictionary> {
        let hash = |at: usize| (values[at] ^ values[at] >> 32) as u64;
        Dictionary::of(values.len(), entries_max, hash, |a, b| values[a] == values[b])
    }

    /// Of Arrow's `views`. `long` gives the bytes of a string that its view does not hold.
    pub fn of_text<'a>(
        views: &[u128],
        long: impl Fn(u128) -> &'a [u8],
        entries_max: usize,
    ) -> Option<Dictionary> {
        let same = |a: usize, b: usize| {
            let (a, b) = (views[a], views[b]);
            a == b || a as u64 == b as u64 && a as u32 > MAX_INLINE_VIEW_LEN && same_bytes(long(a), long(b))
        };
        Dictionary::of(views.len(), entries_max, |at| text_hash(views[at], || long(views[at])), same)
    }

    #[inline]
    fn of(
        count: usize,
        entries_max: usize,
        hash: impl Fn(usize) -> u64,
        same: impl Fn(usize, usize) -> bool,
    ) -> Option<Dictionary> {
        if count == 0 || entries_max == 0 {
            return None;
        }
        // Open addressing, at most half full. A slot has its entry plus one.
        let mut slots = vec![0u32; (2 * entries_max.min(count)).next_power_of_two()];
        let (shift, mask) = (u64::BITS - slots.len().ilog2(), slots.len() - 1);
        let (mut firsts, mut codes) = (Vec::<u32>::new(), Vec::with_capacity(count));
        for at in 0..count {
            let mut slot = (hash(at).wrapping_mul(SPREAD) >> shift) as usize;
            while slots[slot] != 0 && !same(firsts[slots[slot].wrapping_sub(1) as usize] as usize, at) {
                slot = slot.wrapping_add(1) & mask;
            }
            if slots[slot] == 0 {
                if firsts.len() == entries_max || at < SAMPLE_VALUES && firsts.len() == SAMPLE_DISTINCT_MAX {
                    return None;
                }
                firsts.push(at as u32);
                slots[slot] = firsts.len() as u32;
            }
            codes.push(slots[slot].wrapping_sub(1));
        }
        Some(Dictionary { firsts, codes })
    }
}
