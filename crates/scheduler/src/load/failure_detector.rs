//! How long probes may go unanswered before a worker is suspected, and its work goes to others.
//!
//! Workers that are short of CPU answer late, and moving their work makes more of it. Faults strike one
//! worker or one zone. So silence that is common in every zone is taken for load, and raises the timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_types::Zone;

use crate::tuning::failure_detector::{HALF_LIFE, TIMEOUT_MAX, TIMEOUT_MIN, TIMES_THE_COMMON};

#[derive(Default)]
pub struct FailureDetector {
    /// A high percentile of the silences in the zone where that is least, fading with age.
    common: Duration,
}

impl FailureDetector {
    /// Takes the silence of every worker that is not known to be down.
    pub fn observe(&mut self, elapsed: Duration, silences: impl Iterator<Item = (Zone, Duration)>) {
        let mut zones: BTreeMap<Zone, Vec<Duration>> = BTreeMap::new();
        silences.for_each(|(zone, silence)| zones.entry(zone).or_default().push(silence));
        let common_in = |mut silences: Vec<Duration>| {
            silences.sort_unstable();
            silences.iter().rev().nth(1 + silences.len() / 100).copied().unwrap_or_default()
        };
        let common = zones.into_values().map(common_in).min().unwrap_or_default();
        self.common = common.max(self.common.mul_f64(0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE))));
    }

    pub fn timeout(&self) -> Duration {
        if berth_types::switches::is_off(berth_types::switches::Mechanism::HedgeBudget) {
            return TIMEOUT_MIN;
        }
        (TIMEOUT_MIN + TIMES_THE_COMMON * self.common).min(TIMEOUT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timeout(detector: &mut FailureDetector, elapsed_s: u64, is_suspected: fn(u16) -> bool) -> u128 {
        let silence =
            |worker| (Zone(worker % 3), Duration::from_millis(if is_suspected(worker) { 200 } else { 0 }));
        detector.observe(Duration::from_secs(elapsed_s), (0..600).map(silence));
        detector.timeout().as_millis()
    }

    #[test]
    fn only_silence_in_every_zone_raises_the_timeout() {
        let detector = &mut FailureDetector::default();
        assert_eq!(timeout(detector, 0, |worker| worker < 3), 300);
        assert_eq!(timeout(detector, 0, |worker| worker % 3 == 0), 300);
        assert_eq!(timeout(detector, 0, |worker| worker < 30), 1100);
        assert_eq!(timeout(detector, 3, |_| false), 700);
    }
}
