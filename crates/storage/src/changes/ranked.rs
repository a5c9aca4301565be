//! A change's key columns as numbers in the order that zones have, by which a [lookup](super::lookup) narrows its search.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use berth_types::KeySet;

use crate::zone::Zone;

pub(super) struct Ranked {
    /// Among the key's columns, and among the table's.
    pub index: usize,
    pub position: usize,
    /// Unless the change is too large to look at every key for every file.
    pub is_time: bool,
    pub ranks: Vec<i128>,
    pub zone: Zone,
    /// None if no value fits 64 bits.
    pub values: OnceCell<Option<Arc<KeySet>>>,
}

impl Ranked {
    /// `rows` ascend in this column.
    pub fn places_within(&self, rows: &[u32], zone: Zone) -> Range<usize> {
        let start = rows.partition_point(|row| self.ranks[*row as usize] < zone.least);
        start..start + rows[start..].partition_point(|row| self.ranks[*row as usize] <= zone.greatest)
    }
}

/// By their ranks, and then as they ascend. The leading bits of those are sorted as one integer with the row.
pub(super) fn in_order(rows: &[u32], columns: &[Ranked]) -> Vec<u32> {
    let mut words = Vec::from_iter(rows.iter().map(|row| u128::from(*row)));
    let mut free_bits = u128::BITS - u32::BITS;
    for Ranked { ranks, zone, .. } in columns {
        let bits = u128::BITS - zone.greatest.abs_diff(zone.least).leading_zeros();
        let taken = bits.min(free_bits);
        free_bits -= taken;
        for (word, row) in words.iter_mut().zip(rows) {
            let leading = ranks[*row as usize].abs_diff(zone.least).unbounded_shr(bits - taken);
            *word |= leading.unbounded_shl(free_bits + u32::BITS);
        }
    }
    words.sort_unstable();
    let ranks_of = |word: u128| columns.iter().map(move |it| it.ranks[word as u32 as usize]);
    for ties in words.chunk_by_mut(|one, other| (one ^ other) >> u32::BITS == 0) {
        ties.sort_by(|one, other| ranks_of(*one).cmp(ranks_of(*other)));
    }
    words.into_iter().map(|word| word as u32).collect()
}

#[cfg(test)]
mod tests {
    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn rows_are_in_the_order_of_their_ranks_however_wide_those_are() {
        for seed in 0..500u64 {
            let draw = |salt: u64, count: u64| mix(seed << 32 | salt) % count;
            let column = |at: u64| {
                let shift = [0, 0, 40, 90, 126][draw(at, 5) as usize];
                let rank = |row: u64| {
                    let digits =
                        [1000, 2000].map(|salt| i128::from(draw(salt + 100 * at + row, 1 + draw(at + 9, 4))));
                    ((digits[0] - 2) << shift) + digits[1]
                };
                let ranks = Vec::from_iter((0..60).map(rank));
                let zone =
                    Zone { least: *ranks.iter().min().unwrap(), greatest: *ranks.iter().max().unwrap() };
                Ranked { index: 0, position: 0, is_time: false, ranks, zone, values: OnceCell::new() }
            };
            let columns = Vec::from_iter((0..draw(20, 5)).map(column));
            let rows = Vec::from_iter((0..60).filter(|row| draw(30 + u64::from(*row), 4) > 0));
            let mut expected = rows.clone();
            expected.sort_by_key(|row| Vec::from_iter(columns.iter().map(|it| it.ranks[*row as usize])));
            assert_eq!(in_order(&rows, &columns), expected, "seed {seed}");
        }
    }
}
