//! How many partitions the next wave of a result gets.
//!
//! The *yield* is the rows and bytes that a unit of the fragment's cost gives. It starts as the planner's guess, and is
//! then what the finished waves gave. A result that seems small is one wave. A large one starts with a small wave, so
//! that its first rows come soon.

use std::collections::VecDeque;

use berth_types::Input;

use crate::placement::Work;
use crate::supervisor::InputSources;
use crate::tuning::waves::{
    BROADCAST_OVER_WAVE_MAX, FIRST_ONE_IN, GROWTH_FOR_BROADCAST_MAX, GROWTH_MAX, HELD_BACK_WAVES,
    LIMIT_MARGIN, PRODUCERS_FOR_A_WAVE,
};

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Yield {
    pub cost_us: f64,
    pub rows: f64,
    pub bytes: f64,
}

pub(crate) struct WaveSizes {
    /// The partitions that no wave has yet, ascending.
    rest: VecDeque<Work>,
    wave_bytes: f64,
    guessed: Yield,
    /// None if the guess is better than what waves would show.
    observed: Option<Yield>,
}

impl WaveSizes {
    /// All of `work` is expected to give so many `rows` and `bytes`.
    pub fn new(work: Vec<Work>, wave_bytes: u32, (rows, bytes): (f64, f64), learns: bool) -> WaveSizes {
        let guessed = Yield { cost_us: cost_us(&work), rows, bytes };
        WaveSizes {
            rest: work.into(),
            wave_bytes: wave_bytes.into(),
            guessed,
            observed: learns.then(Yield::default),
        }
    }

    pub fn scale(&mut self, factor: f64) {
        self.wave_bytes *= factor;
    }

    pub fn is_exhausted(&self) -> bool {
        self.rest.is_empty()
    }

    pub fn observe(&mut self, work: &[Work], rows: u64, bytes: u64) {
        if let Some(observed) = &mut self.observed {
            observed.cost_us += cost_us(work);
            observed.rows += rows as f64;
            observed.bytes += bytes as f64;
        }
    }

    pub fn expected(&self, work: &[Work]) -> Yield {
        self.yield_of(cost_us(work))
    }

    /// The next partition, if it alone is more than a wave should be.
    pub fn oversized(&self) -> Option<Work> {
        self.rest.front().copied().filter(|first| self.expected(&[*first]).bytes > self.wave_bytes)
    }

    /// At least one partition, unless none is left. Only so many more rows may be `wanted`.
    pub fn take(&mut self, is_first: bool, wanted: Option<f64>) -> Vec<Work> {
        let each = self.yield_of(1.0);
        let is_small = self.guessed.bytes <= HELD_BACK_WAVES * self.wave_bytes;
        let for_bytes_us = match is_first {
            true if is_small => f64::INFINITY,
            true => self.wave_bytes / FIRST_ONE_IN / each.bytes,
            false => self.wave_bytes / each.bytes,
        };
        let for_rows_us = wanted.map_or(f64::INFINITY, |rows| LIMIT_MARGIN * rows / each.rows);
        let trusted_us = self.observed().map_or(f64::INFINITY, |observed| GROWTH_MAX * observed.cost_us);
        let mut room_us = for_bytes_us.min(for_rows_us).min(trusted_us);
        let fitting = self.rest.iter().take_while(|work| {
            room_us -= cost_us(&[**work]);
            room_us >= 0.0
        });
        let count = fitting.count().max(1).min(self.rest.len());
        self.rest.drain(..count).collect()
    }

    fn observed(&self) -> Option<Yield> {
        self.observed.filter(|observed| observed.cost_us > 0.0)
    }

    fn yield_of(&self, cost_us: f64) -> Yield {
        let known = self.observed().unwrap_or(self.guessed);
        let part = cost_us / known.cost_us.max(f64::MIN_POSITIVE);
        Yield { cost_us, rows: part * known.rows.max(1.0), bytes: part * known.bytes.max(1.0) }
    }
}

/// What a wave aims at, given what every wave must do again however small it is.
pub(crate) fn grown(wave_bytes: u32, inputs: &[Input], input_sources: &InputSources) -> u32 {
    let (mut producers, mut broadcast_bytes) = (0, 0);
    for (input, sources) in inputs.iter().zip(input_sources.iter()) {
        let Some(sources) = sources else { continue };
        producers += sources.materialized.len();
        if !input.is_partitioned() {
            broadcast_bytes += sources.inline_bytes + sources.materialized_bytes;
        }
    }
    let for_producers = producers.div_ceil(PRODUCERS_FOR_A_WAVE) as u64;
    let for_broadcast = broadcast_bytes.div_ceil(BROADCAST_OVER_WAVE_MAX * u64::from(wave_bytes.max(1)));
    wave_bytes.saturating_mul(for_producers.max(for_broadcast.clamp(1, GROWTH_FOR_BROADCAST_MAX)) as u32)
}

/// Partitions that cost nothing still count for something.
fn cost_us(work: &[Work]) -> f64 {
    work.iter().map(|work| f64::from(work.cost_us).max(1e-3)).sum()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use berth_types::{AttemptId, FragmentId, WorkerId};

    use super::*;
    use crate::supervisor::Sources;

    /// Over 1,000 equal partitions, for waves of 1,000 bytes.
    fn sizes(rows: f64, bytes: f64) -> WaveSizes {
        let work = (0..1000).map(|partition| Work {
            partition,
            skew_split: None,
            cost_us: 1.0,
            may_be_copied: true,
        });
        WaveSizes::new(work.collect(), 1000, (rows, bytes), true)
    }

    #[test]
    fn a_small_result_is_one_wave_unless_a_limit_wants_little_of_it() {
        assert_eq!(sizes(400.0, 4000.0).take(true, None).len(), 1000);
        assert_eq!(sizes(400.0, 4000.0).take(true, Some(200.0)).len(), 1000);
        assert_eq!(sizes(500.0, 4000.0).take(true, Some(5.0)).len(), 40);
    }

    #[test]
    fn a_wave_grows_with_what_every_wave_reads_again() {
        let wave_bytes = |partitioned, producers, inline_bytes| {
            let materialized = (0..producers).map(|id| (WorkerId(id), AttemptId(id))).collect();
            let sources = Arc::new(Sources { materialized, inline_bytes, ..Sources::default() });
            grown(1000, &[Input::Exchange { from: FragmentId(0), partitioned }], &[Some(sources)].into())
        };
        assert_eq!(wave_bytes(false, 0, 4_000), 1000);
        assert_eq!(wave_bytes(false, 0, 12_000), 3000);
        assert_eq!(wave_bytes(false, 0, 18_000_000), 8000);
        assert_eq!(wave_bytes(true, 0, 18_000_000), 1000);
        assert_eq!(wave_bytes(true, 600, 0), 10_000);
    }

    #[test]
    fn waves_follow_what_the_earlier_ones_gave() {
        let mut sizes = sizes(1e6, 1e7);
        let first = sizes.take(true, None);
        assert_eq!(first.len(), 1);
        sizes.observe(&first, 0, 0);
        let second = sizes.take(false, None);
        assert_eq!(second.len(), 64);
        sizes.observe(&second, 800, 65 * 128);
        assert_eq!(sizes.take(false, None).len(), 7);
    }
}
