//! What is known of a column's values, in a form that commits can add to.

use berth_types::{ColumnStats, RangedSample, Sample, Samples};
use serde::{Deserialize, Serialize};

/// 512 registers: a standard error of 4.6%, for half a kilobyte in each commit.
const REGISTER_BITS: u32 = 9;
const REGISTERS: usize = 1 << REGISTER_BITS;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ColumnSummary {
    pub range: Option<(f64, f64)>,
    pub nulls: u64,
    /// A HyperLogLog sketch of the values' hashes.
    registers: Vec<u8>,
    #[serde(default)]
    sample: Sample,
    /// Of the buckets that the purge under way has sealed, and of the commits since it began. None if some are unknown.
    #[serde(default)]
    pub(crate) redrawn: Option<RangedSample>,
}

impl Default for ColumnSummary {
    fn default() -> Self {
        ColumnSummary {
            range: None,
            nulls: 0,
            registers: vec![0; REGISTERS],
            sample: Sample::default(),
            redrawn: None,
        }
    }
}

impl ColumnSummary {
    /// Draws a sample of `rows`, once the range is set. `value` gives a row's hash and its number, unless it is NULL.
    pub fn draw(&mut self, rows: usize, value: impl Fn(usize) -> Option<(u64, Option<f64>)>) {
        let gap = || (rand::random::<f64>().ln() / (-1.0 / Sample::ROWS_FOR_EACH_DRAWN).ln_1p()) as usize;
        let drawn = std::iter::successors(Some(gap()), |row| row.checked_add(gap())?.checked_add(1));
        for (hash, number) in drawn.take_while(|row| *row < rows).filter_map(value) {
            self.sample.add(rand::random::<f64>() as f32, hash, number, self.range);
        }
    }

    #[inline]
    pub fn add_hash(&mut self, hash: u64) {
        let register = &mut self.registers[hash as usize % REGISTERS];
        *register = (*register).max(hash.leading_zeros().min(u64::BITS - REGISTER_BITS) as u8 + 1);
    }

    fn add_range(&mut self, (least, greatest): (f64, f64)) {
        let (low, high) = self.range.unwrap_or((least, greatest));
        self.range = Some((low.min(least), high.max(greatest)));
    }

    pub fn merge(&mut self, other: &ColumnSummary) {
        let own_range = self.range;
        if let Some(range) = other.range {
            self.add_range(range);
        }
        self.sample.merge(&other.sample, [own_range, other.range, self.range]);
        if let Some(redrawn) = &mut self.redrawn {
            redrawn.add(other.range, &other.sample);
        }
        self.nulls += other.nulls;
        for (mine, theirs) in self.registers.iter_mut().zip(&other.registers) {
            *mine = (*mine).max(*theirs);
        }
    }

    /// Takes its own, by position, from the samples of a purge's seals.
    pub(crate) fn redraw(&mut self, column: usize, samples: Option<&Samples>) {
        self.redrawn.take_if(|_| samples.is_none());
        if let Some((all, sample)) = self.redrawn.as_mut().zip(samples.and_then(|it| it.get(column))) {
            all.merge(sample);
        }
    }

    /// To the rows that a purge has left, which have this range.
    pub(crate) fn set_range(&mut self, range: Option<(f64, f64)>) {
        self.sample.narrow(std::mem::replace(&mut self.range, range), range);
        if let Some(redrawn) = self.redrawn.take() {
            self.sample = redrawn.within(range);
        }
    }

    /// Clears the registers that would not raise those of `known`. Merging it into `known`, or into anything that
    /// `known` becomes, gives the same as before, and zeros compress to next to nothing.
    pub fn omit_known(&mut self, known: &ColumnSummary) {
        self.sample.omit_known(&known.sample);
        for (mine, theirs) in self.registers.iter_mut().zip(&known.registers) {
            *mine = if *mine > *theirs { *mine } else { 0 };
        }
    }

    /// Whether any row ever had one.
    pub(crate) fn has_values(&self) -> bool {
        self.registers.iter().any(|rank| *rank > 0)
    }

    pub fn stats(&self, rows: u64) -> ColumnStats {
        let distinct = (self.distinct().round() as u64).min(rows.saturating_sub(self.nulls));
        ColumnStats {
            range: self.range,
            distinct,
            nulls: self.nulls,
            spread: self.sample.spread(self.range, distinct),
        }
    }

    fn distinct(&self) -> f64 {
        let count = REGISTERS as f64;
        let sum: f64 = self.registers.iter().map(|&rank| 1.0 / (1u64 << rank) as f64).sum();
        let estimate = 0.7213 / (1.0 + 1.079 / count) * count * count / sum;
        let empty = self.registers.iter().filter(|&&rank| rank == 0).count();
        if estimate <= 2.5 * count && empty > 0 { count * (count / empty as f64).ln() } else { estimate }
    }
}

#[cfg(test)]
mod tests {
    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn overlapping_commits_count_each_value_once() {
        for distinct in [1u64, 6, 300, 5_000, 400_000] {
            let (mut first, mut second) = (ColumnSummary::default(), ColumnSummary::default());
            (0..distinct * 2 / 3).for_each(|value| first.add_hash(mix(value)));
            (distinct / 3..distinct).for_each(|value| second.add_hash(mix(value)));
            first.merge(&second);
            let estimate = first.stats(u64::MAX).distinct;
            assert!(estimate.abs_diff(distinct) <= distinct * 15 / 100, "{estimate} for {distinct}");
        }
    }
}
