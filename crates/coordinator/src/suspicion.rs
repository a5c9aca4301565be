//! How long a worker may be silent before its work goes to others.
//!
//! Workers that are short of CPU answer late, and moving their work makes more of it. Faults strike one
//! worker or one zone. So silence that is common in every zone is taken for load, and raises the limit.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_plan::Zone;

/// After the transport has itself waited 200 ms before it probed.
const LIMIT_MIN: Duration = Duration::from_millis(300);
/// Under the patience of a call, so that a share is still raced before it fails.
const LIMIT_MAX: Duration = Duration::from_secs(2);
const TIMES_THE_COMMON: u32 = 4;
const HALF_LIFE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Suspicion {
    common: Duration,
}

impl Suspicion {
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

    pub fn limit(&self) -> Duration {
        (LIMIT_MIN + TIMES_THE_COMMON * self.common).min(LIMIT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(suspicion: &mut Suspicion, elapsed_s: u64, is_silent: fn(u16) -> bool) -> u128 {
        let silence =
            |worker| (Zone(worker % 3), Duration::from_millis(if is_silent(worker) { 200 } else { 0 }));
        suspicion.observe(Duration::from_secs(elapsed_s), (0..600).map(silence));
        suspicion.limit().as_millis()
    }

    #[test]
    fn only_silence_in_every_zone_raises_the_limit() {
        let suspicion = &mut Suspicion::default();
        assert_eq!(limit(suspicion, 0, |worker| worker < 3), 300);
        assert_eq!(limit(suspicion, 0, |worker| worker % 3 == 0), 300);
        assert_eq!(limit(suspicion, 0, |worker| worker < 30), 1100);
        assert_eq!(limit(suspicion, 3, |_| false), 700);
    }
}
