//! How fast each worker's processor is beside the others, as their attempts at the same fragment have shown.
//!
//! A worker's own meter sees that it is short of CPU time, but not that it does less with it.

use berth_plan::WorkerId;

/// A shorter attempt says more about its fixed costs and its caches.
pub const TELLING_US: f32 = 10_000.0;
const PEERS_MIN: usize = 4;
const LEARNING_RATE: f32 = 0.2;
/// One attempt that found its cache cold must not keep work from a worker for long.
const PACE_MAX: f32 = 2.0;

#[derive(Default)]
pub struct Paces(Vec<f32>);

impl Paces {
    /// CPU time for the same work, over the median worker's.
    pub fn of(&self, worker: usize) -> f32 {
        self.0.get(worker).copied().unwrap_or(1.0)
    }

    /// Takes each attempt of one fragment, with its CPU time over its estimate.
    pub fn learn(&mut self, mut attempts: Vec<(WorkerId, f32)>) {
        if attempts.len() < PEERS_MIN {
            return;
        }
        attempts.sort_unstable_by(|a, b| a.1.total_cmp(&b.1));
        let median = attempts[attempts.len() / 2].1.max(f32::MIN_POSITIVE);
        for (worker, taken) in attempts {
            self.0.resize(self.0.len().max(worker.index() + 1), 1.0);
            let pace = &mut self.0[worker.index()];
            *pace += LEARNING_RATE * ((taken / median).clamp(1.0 / PACE_MAX, PACE_MAX) - *pace);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pace_follows_many_attempts_and_hardly_one() {
        let mut paces = Paces::default();
        let mut run = |first: f32| {
            paces.learn((0..).map(WorkerId).zip([first, 3.0, 3.0, 3.0, 3.0]).collect());
            [0, 1, 9].map(|worker| paces.of(worker))
        };
        assert_eq!(run(300.0), [1.2, 1.0, 1.0]);
        let settled = (0..30).map(|_| run(4.5)).last().unwrap();
        assert!((settled[0] - 1.5).abs() < 0.01 && settled[1] == 1.0);
    }
}
