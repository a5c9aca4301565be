//! The last few minutes, second by second. A query only adds to a tally; a timer does the rest.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant, SystemTime};

use berth_protocol::coordinators::Second;
use parking_lot::Mutex;
use serde::Serialize;

const SECONDS_KEPT: usize = 300;
/// So long a coordinator that has gone is missed. It may have been taken away for good.
const MISSED_FOR: Duration = Duration::from_secs(15 * 60);
pub const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A backlog comes and goes within milliseconds, so it is shown as an average over about three seconds.
const NEWEST_LOOK_WEIGHT: f64 = 1.0 / 15.0;
/// A percentile is then within 5% of the truth, and 256 bins reach past an hour.
const BINS_PER_DOUBLING: f64 = 8.0;

/// Queries that have ended.
pub struct Tally {
    times: [u32; 256],
    failed: u32,
}

#[derive(Default)]
pub struct History {
    seconds: Mutex<VecDeque<Second>>,
    /// By worker.
    mean_backlogs_us: Mutex<Vec<f64>>,
    /// When the catalog last listed each.
    coordinators: Mutex<BTreeMap<String, Instant>>,
}

/// One second of all coordinators together.
#[derive(Debug, PartialEq, Serialize)]
pub struct Point {
    unix_s: u64,
    ended: u32,
    failed: u32,
    p50_us: Option<u64>,
    p95_us: Option<u64>,
    running: u32,
    waiting: u32,
}

impl Default for Tally {
    fn default() -> Tally {
        Tally { times: [0; 256], failed: 0 }
    }
}

impl Tally {
    pub fn count(&mut self, elapsed_us: u64, has_failed: bool) {
        let bin = ((elapsed_us as f64).log2() * BINS_PER_DOUBLING).round() as u8;
        self.times[usize::from(bin)] += 1;
        self.failed += u32::from(has_failed);
    }

    /// Makes the record of the second in which these queries ended, with the most that ran and waited in it.
    pub fn into_second(self, unix_s: u64, running: u32, waiting: u32) -> Second {
        Second { unix_s, times: self.bins().collect(), failed: self.failed, running, waiting }
    }

    pub fn add(&mut self, bins: &[(u8, u32)]) {
        bins.iter().for_each(|&(bin, count)| self.times[usize::from(bin)] += count);
    }

    pub fn bins(&self) -> impl Iterator<Item = (u8, u32)> {
        (0..=u8::MAX).zip(self.times).filter(|&(_, count)| count > 0)
    }

    pub fn total(&self) -> u32 {
        self.times.iter().sum()
    }

    pub fn percentile_us(&self, part: f64) -> Option<u64> {
        let (rank, mut seen) = (f64::from(self.total()) * part, 0);
        let (bin, _) = self.bins().find(|(_, count)| {
            seen += count;
            f64::from(seen) >= rank
        })?;
        Some((f64::from(bin) / BINS_PER_DOUBLING).exp2() as u64)
    }
}

impl History {
    pub fn seconds(&self) -> Vec<Second> {
        self.seconds.lock().iter().cloned().collect()
    }

    pub fn mean_backlogs_us(&self) -> Vec<f64> {
        self.mean_backlogs_us.lock().clone()
    }

    pub fn note_second(&self, second: Second) {
        let mut seconds = self.seconds.lock();
        if seconds.len() == SECONDS_KEPT {
            seconds.pop_front();
        }
        seconds.push_back(second);
    }

    /// Takes those that the catalog lists, and gives the others that it has listed lately.
    pub fn note_coordinators(&self, listed: impl Iterator<Item = String>) -> Vec<String> {
        let mut all = self.coordinators.lock();
        let now = Instant::now();
        all.extend(listed.map(|name| (name, now)));
        all.retain(|_, listed_at| now - *listed_at < MISSED_FOR);
        all.iter().filter(|(_, listed_at)| **listed_at < now).map(|(name, _)| name.clone()).collect()
    }

    /// To be called every [`LOOK_EVERY`].
    pub fn note_backlogs(&self, backlogs_us: Vec<u64>) {
        let mut means_us = self.mean_backlogs_us.lock();
        means_us.resize(backlogs_us.len(), 0.0);
        for (mean_us, backlog_us) in means_us.iter_mut().zip(backlogs_us) {
            *mean_us += (backlog_us as f64 - *mean_us) * NEWEST_LOOK_WEIGHT;
        }
    }
}

/// Oldest first. The second that has just ended is left out, since not all may have noted it yet.
pub fn add_up(seconds: impl Iterator<Item = Second>, now_s: u64) -> Vec<Point> {
    let shown = now_s.saturating_sub(SECONDS_KEPT as u64)..now_s.saturating_sub(1);
    let mut sums: BTreeMap<u64, (Tally, u32, u32)> = BTreeMap::new();
    for second in seconds.filter(|second| shown.contains(&second.unix_s)) {
        let (tally, running, waiting) = sums.entry(second.unix_s).or_default();
        tally.add(&second.times);
        tally.failed += second.failed;
        *running += second.running;
        *waiting += second.waiting;
    }
    let point = |(unix_s, (tally, running, waiting)): (u64, (Tally, u32, u32))| Point {
        unix_s,
        ended: tally.total(),
        failed: tally.failed,
        p50_us: tally.percentile_us(0.5),
        p95_us: tally.percentile_us(0.95),
        running,
        waiting,
    };
    sums.into_iter().map(point).collect()
}

pub fn since_epoch() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second(unix_s: u64, times_us: impl IntoIterator<Item = u64>) -> Second {
        let mut tally = Tally::default();
        times_us.into_iter().for_each(|elapsed_us| tally.count(elapsed_us, false));
        Second { unix_s, times: tally.bins().collect(), failed: 1, running: 2, waiting: 3 }
    }

    #[test]
    fn percentiles_are_of_all_coordinators_queries_together() {
        let (quick, slow) = ((1..=900).map(|ms| ms * 1000), (901..=1000).map(|ms| ms * 1000));
        let points = add_up([second(7, quick), second(7, slow)].into_iter(), 10);
        let [Point { ended: 1000, failed: 2, running: 4, waiting: 6, p50_us, p95_us, .. }] = points[..]
        else {
            panic!("{points:?}")
        };
        assert!(p50_us.unwrap().abs_diff(500_000) < 25_000, "{p50_us:?}");
        assert!(p95_us.unwrap().abs_diff(950_000) < 47_500, "{p95_us:?}");
    }

    #[test]
    fn history_is_bounded_and_takes_any_time() {
        let history = History::default();
        (0..1000).for_each(|unix_s| history.note_second(second(unix_s, [0, u64::MAX])));
        assert_eq!(history.seconds().len(), SECONDS_KEPT);
        let points = add_up(history.seconds().into_iter(), 1000);
        assert_eq!(points.last().map(|point| (point.unix_s, point.ended)), Some((998, 2)));
    }
}
