//! How much of the cores batch work gets while other work wants them all.
//!
//! A peak of dashboards lasts a minute, and a job has several. So batch work first sits a peak out, with just enough
//! time to go on moving. If the cores stay busy past its **patience**, it gets a larger part.

use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(40);
const PATIENT_ONE_IN: u32 = 24;
const IMPATIENT_ONE_IN: u32 = 6;
/// A free core brings patience back so many times as fast as waiting uses it up.
const RECOVERY: u32 = IMPATIENT_ONE_IN - 1;
/// After a quantum that could not be interrupted.
const PAUSE_MAX: Duration = Duration::from_millis(500);

pub struct BatchPace {
    threads: u32,
    waited: Duration,
    due: Instant,
}

/// The start of a quantum of batch work.
#[derive(Clone, Copy)]
pub struct BatchTurn {
    pub began: Instant,
    /// Other work wanted its core.
    pub is_contested: bool,
}

impl BatchPace {
    pub fn new(threads: usize, now: Instant) -> BatchPace {
        BatchPace { threads: threads as u32, waited: Duration::ZERO, due: now }
    }

    /// From then on, the next quantum does not wait for a free core.
    pub fn due(&self) -> Instant {
        self.due
    }

    pub fn charge(&mut self, BatchTurn { began, is_contested }: BatchTurn, used: Duration) {
        let unwanted = began.saturating_duration_since(self.due + PAUSE_MAX);
        let used = used / self.threads;
        let at_ease = if is_contested { unwanted } else { unwanted + used };
        self.waited = self.waited.saturating_sub(at_ease * RECOVERY);
        let one_in = if self.waited < PATIENCE { PATIENT_ONE_IN } else { IMPATIENT_ONE_IN };
        let pause = (used * one_in).min(PAUSE_MAX);
        if is_contested {
            self.waited = (self.waited + pause).min(PATIENCE);
            self.due = self.due.max(began) + pause;
        } else {
            self.due = began + pause;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUANTUM: Duration = Duration::from_millis(2);

    /// The percentage of one core that it gets in so many seconds.
    fn run(pace: &mut BatchPace, now: &mut Instant, seconds: u64, is_contested: bool) -> u64 {
        let (end, mut used) = (*now + Duration::from_secs(seconds), Duration::ZERO);
        while *now < end {
            pace.charge(BatchTurn { began: *now, is_contested }, QUANTUM);
            *now = if is_contested { pace.due() } else { *now + QUANTUM };
            used += QUANTUM;
        }
        used.as_millis() as u64 / 10 / seconds
    }

    #[test]
    fn it_sits_out_each_peak_but_not_a_lasting_load() {
        let mut now = Instant::now();
        let mut pace = BatchPace::new(1, now);
        let stretches = [(40, true), (600, true), (10, false), (40, true), (10, true)];
        let parts = stretches.map(|(seconds, is_contested)| run(&mut pace, &mut now, seconds, is_contested));
        assert_eq!(parts, [4, 16, 100, 4, 16]);
        now += Duration::from_secs(10);
        assert_eq!(run(&mut pace, &mut now, 40, true), 4);
    }
}
