//! How fast each worker's processor is beside the others, as their attempts at the same fragment have shown.
//!
//! A worker's own meter sees that it is short of CPU time, but not that it does less with it. Its *speed factor* is
//! the CPU time that it needs for some work over the median worker's: 1.5 for an older processor, say.

use berth_types::WorkerId;

use crate::tuning::load::{
    SPEED_FACTOR_MAX, SPEED_LEARNING_RATE, SPEED_SAMPLE_COST_US_MIN, SPEED_SAMPLES_MIN,
};

/// One finished attempt: its estimate, and the CPU time that it took.
#[derive(Debug, Clone, Copy)]
pub struct SpeedSample {
    pub worker: WorkerId,
    pub cost_us: u64,
    pub cpu_us: u64,
}

#[derive(Default)]
pub struct SpeedFactors(Vec<f32>);

impl SpeedFactors {
    pub fn of(&self, worker: WorkerId) -> f32 {
        self.0.get(worker.index()).copied().unwrap_or(1.0)
    }

    pub fn learn(&mut self, samples: &[SpeedSample]) {
        let long = samples.iter().filter(|sample| sample.cost_us as f32 > SPEED_SAMPLE_COST_US_MIN);
        let mut ratios: Vec<_> =
            long.map(|sample| (sample.worker, sample.cpu_us as f32 / sample.cost_us as f32)).collect();
        if ratios.len() < SPEED_SAMPLES_MIN {
            return;
        }
        ratios.sort_unstable_by(|a, b| a.1.total_cmp(&b.1));
        let median = ratios[ratios.len() / 2].1.max(f32::MIN_POSITIVE);
        for (worker, ratio) in ratios {
            self.0.resize(self.0.len().max(worker.index() + 1), 1.0);
            let observed = (ratio / median).clamp(1.0 / SPEED_FACTOR_MAX, SPEED_FACTOR_MAX);
            let factor = &mut self.0[worker.index()];
            *factor += SPEED_LEARNING_RATE * (observed - *factor);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_factor_follows_many_attempts_and_hardly_one() {
        let mut factors = SpeedFactors::default();
        let mut run = |first_ms: u64| {
            let sample = |(worker, cpu_ms): (u32, u64)| SpeedSample {
                worker: WorkerId(worker),
                cost_us: 100_000,
                cpu_us: cpu_ms * 1000,
            };
            factors.learn(&Vec::from_iter((0..).zip([first_ms, 300, 300, 300, 300]).map(sample)));
            [0, 1, 9].map(|worker| factors.of(WorkerId(worker)))
        };
        assert_eq!(run(30_000), [1.2, 1.0, 1.0]);
        let settled = (0..30).map(|_| run(450)).last().unwrap();
        assert!((settled[0] - 1.5).abs() < 0.01 && settled[1] == 1.0);
    }
}
