//! Dashboards' traffic: clients that wait for each answer, and arrivals that wait for nobody.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::client::{Client, Target};
use crate::record::{Answer, Kind, Recorder};
use crate::workload::Workload;

const BURST_EVERY_S: f64 = 15.0;
/// Arrivals beyond this many at once wait for a connection, and the wait counts.
const CONNECTIONS_MAX: usize = 4_000;
/// Keeps a refused client from spinning.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Traffic {
    pub workload: Arc<dyn Workload>,
    pub recorder: Arc<Recorder>,
    pub mix: Arc<WeightedIndex<u32>>,
    /// Whether its queries are scored apart from the dashboards'.
    pub heavy: bool,
}

impl Traffic {
    /// Draws a query, runs it and checks its answer. False if none came.
    async fn ask(&self, client: &mut Client, rng: &mut SmallRng, due_s: f64) -> bool {
        let query = self.mix.sample(rng);
        let variant = self.workload.draw(query, rng, self.recorder.last_batch());
        let (sql, sent_s) = (self.workload.sql(query, variant), self.recorder.now_s());
        let (result, done_s) = (client.read(&sql).await, self.recorder.now_s());
        let kind = if self.heavy { Kind::Heavy } else { Kind::Dashboard(query) };
        self.recorder.finished(kind, due_s, result.as_ref().err());
        let Ok(rows) = result else { return false };
        self.workload.check(Answer { query, variant, sent_s, done_s, rows }, &self.recorder);
        true
    }

    pub async fn waiting(self, mut client: Client, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        while !self.recorder.is_over() {
            if !self.ask(&mut client, &mut rng, self.recorder.now_s()).await {
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }

    /// Sends a query at each of the times, on an idle connection or else a new one.
    pub async fn scheduled(self, target: Arc<Target>, idle: Vec<Client>, times_s: Vec<f64>, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let pool = Arc::new((Semaphore::new(CONNECTIONS_MAX), Mutex::new(VecDeque::from(idle))));
        let mut running = JoinSet::new();
        for (number, due_s) in times_s.into_iter().enumerate() {
            if due_s > self.recorder.now_s() {
                self.recorder.until(due_s).await;
            }
            let (traffic, target, pool) = (self.clone(), target.clone(), pool.clone());
            let mut rng = SmallRng::from_rng(&mut rng);
            running.spawn(async move {
                let (room, idle) = &*pool;
                let _permit = room.acquire().await;
                let mut client = idle.lock().pop_front().unwrap_or_else(|| Client::lazy(&target, number));
                traffic.ask(&mut client, &mut rng, due_s).await;
                idle.lock().push_back(client);
            });
        }
        running.join_all().await;
    }
}

/// Poisson arrivals over the span, plus bursts in the middle of every period, in order.
pub fn arrivals(per_s: f64, burst: usize, span_s: std::ops::Range<f64>, seed: u64) -> Vec<f64> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let next = |time: &f64| Some(time - (1.0 - rng.random::<f64>()).ln() / per_s);
    let steady = std::iter::successors(Some(span_s.start), next).take_while(|time| *time < span_s.end);
    let periods = (span_s.start / BURST_EVERY_S).floor() as i64..=(span_s.end / BURST_EVERY_S) as i64;
    let bursts =
        periods.map(|period| (period as f64 + 0.5) * BURST_EVERY_S).filter(|time| span_s.contains(time));
    let mut times: Vec<f64> =
        steady.chain(bursts.flat_map(|time| std::iter::repeat_n(time, burst))).collect();
    times.sort_by(f64::total_cmp);
    times
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minute_has_its_rate_and_four_bursts() {
        let times = arrivals(100.0, 150, -10.0..60.0, 1);
        let measured = times.iter().filter(|time| **time >= 0.0).count();
        assert!(measured.abs_diff(6_000 + 4 * 150) < 250, "{measured}");
        assert_eq!(times.iter().filter(|time| **time == 52.5).count(), 150);
    }
}
