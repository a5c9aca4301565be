//! A count for each value of each group, in one table, for as long as the values' range is small.

use berth_columns::simd;

/// A larger table would miss the processor's cache, as appending to each group's own list does.
const CELLS_MAX: usize = 128 << 10;

#[derive(Debug, Default)]
pub(super) struct Tally {
    least: i64,
    /// The values in its range.
    width: usize,
    /// Group after group.
    cells: Vec<u64>,
    /// Each row earns a cell, so that a few rows never pay for a large table.
    earned: usize,
}

/// The values that a group has had, ascending, each with its count.
pub(super) type Pairs<'a> = &'a mut dyn Iterator<Item = (i64, u64)>;

impl Tally {
    /// Adds those of `values` whose byte in `wanted` is not zero, or else none. It may first [drain](Self::drain) itself.
    pub fn add(
        &mut self,
        (values, wanted): (&[i64], &[u8]),
        (groups, count): (&[usize], usize),
        take: impl FnMut(usize, Pairs),
    ) -> Option<()> {
        let own = self.width.checked_sub(1).map(|span| (self.least, self.least + span as i64));
        let ends = |(low, high): (i64, i64), value: &i64| (low.min(*value), high.max(*value));
        let (least, greatest) = simd!(values.iter().fold(own.unwrap_or((i64::MAX, i64::MIN)), ends));
        let width = greatest.abs_diff(least).min(CELLS_MAX as u64) as usize + 1;
        let cells = Some(width * count).filter(|cells| *cells <= CELLS_MAX && !values.is_empty())?;
        self.earned += values.len();
        let kept = if width == self.width { self.cells.len() } else { 0 };
        self.earned = self.earned.checked_sub(cells - kept)?;
        if width != self.width {
            self.drain(take);
            (self.least, self.width) = (least, width);
        }
        self.cells.resize(cells, 0);
        let cells = &mut self.cells[..];
        for ((value, group), wanted) in values.iter().zip(groups).zip(wanted) {
            let cell = &mut cells[group.wrapping_mul(width).wrapping_add(value.wrapping_sub(least) as usize)];
            *cell = cell.wrapping_add((*wanted != 0).into());
        }
        Some(())
    }

    /// Gives `take` each group's number and pairs, and is then empty.
    pub fn drain(&mut self, mut take: impl FnMut(usize, Pairs)) {
        for (group, cells) in std::mem::take(&mut self.cells).chunks(self.width.max(1)).enumerate() {
            let pairs = cells.iter().zip(0..).map(|(count, place)| (self.least + place, *count));
            take(group, &mut pairs.filter(|(_, count)| *count > 0));
        }
    }

    pub fn bytes(&self) -> usize {
        self.cells.capacity() * size_of::<u64>()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_gives_back_exactly_the_rows_that_it_took() {
        let (mut random, mut taken) = (StdRng::seed_from_u64(1), 0);
        for case in 0..120 {
            let (mut tally, mut count) = (Tally::default(), 1);
            let (mut expected, mut given) = (BTreeMap::new(), BTreeMap::new());
            let mut take = |group: usize, pairs: Pairs| {
                pairs.for_each(|(value, count)| *given.entry((group, value)).or_insert(0) += count)
            };
            for _ in 0..20 {
                count += random.random_range(0..3);
                let (rows, span) = (random.random_range(0..400), 1 << random.random_range(0..1 + case / 8));
                let first = [0, -9, i64::MIN, i64::MAX - 3][case % 4];
                let values =
                    Vec::from_iter((0..rows).map(|_| first.wrapping_add(random.random_range(0..span))));
                let groups = Vec::from_iter((0..rows).map(|_| random.random_range(0..count)));
                let wanted = Vec::from_iter((0..rows).map(|_| random.random_range(0..5u8)));
                if tally.add((&values, &wanted), (&groups, count), &mut take).is_some() {
                    taken += 1;
                    for row in (0..rows).filter(|row| wanted[*row] != 0) {
                        *expected.entry((groups[row], values[row])).or_insert(0u64) += 1;
                    }
                }
            }
            tally.drain(take);
            assert_eq!(given, expected, "case {case}");
        }
        assert!(taken > 500, "{taken}");
    }
}
