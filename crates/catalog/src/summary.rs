//! What is known of a column's values, in a form that commits can add to.

use berth_types::{ColumnStats, RangedSample, Sample, Samples, Sketch};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnSummary {
    pub range: Option<(f64, f64)>,
    pub nulls: u64,
    registers: Sketch,
    /// Before a purge counted them again. Snapshots and dropped columns may have them still.
    #[serde(default)]
    had_values: bool,
    #[serde(default)]
    sample: Sample,
    /// Of the buckets that the purge under way has sealed, and of the commits since it began. None if some are unknown.
    #[serde(default)]
    pub(crate) redrawn: Option<RangedSample>,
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
        self.registers.add_hash(hash);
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
            redrawn.add(other.range, &other.sample, &other.registers);
        }
        self.nulls += other.nulls;
        self.registers.merge(&other.registers);
        self.had_values |= other.had_values;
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
            self.had_values = self.has_values();
            (self.sample, self.registers) = redrawn.within(range);
        }
    }

    /// Leaves out what would not change `known`.
    pub fn omit_known(&mut self, known: &ColumnSummary) {
        self.sample.omit_known(&known.sample);
        self.registers.omit_known(known.redrawn.as_ref().map_or(&known.registers, |it| &it.sketch));
    }

    /// Whether any row ever had one.
    pub(crate) fn has_values(&self) -> bool {
        self.had_values || !self.registers.is_empty()
    }

    pub fn stats(&self, rows: u64) -> ColumnStats {
        let distinct = (self.registers.distinct().round() as u64).min(rows.saturating_sub(self.nulls));
        ColumnStats {
            range: self.range,
            distinct,
            nulls: self.nulls,
            spread: self.sample.spread(self.range, distinct),
        }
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
