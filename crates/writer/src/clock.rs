//! The time that retention, the recycle bin and purges go by.
//!
//! Every few seconds a coordinator compares its clock with those of the workers. In between, it counts on from what they
//! agreed on by its monotonic clock, which nobody sets.
//!
//! Invariant: with one wrong clock the true time still lies between the *earliest* and the *latest*. With three workers
//! or more, both are right.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use berth_catalog::{Catalog, Snapshot};
use berth_protocol::members::ReadClock;
use berth_rpc::Network;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const SET_EVERY: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(1);
/// A coordinator may share its clock with a worker, so of three clocks two may be wrong together.
const OUTVOTING_CLOCKS_MIN: usize = 4;

pub struct Clock {
    catalog: Catalog,
    network: Network,
    /// With the moment that it is of.
    agreed: Mutex<Option<(Instant, AgreedTime)>>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
struct AgreedTime {
    earliest: SystemTime,
    latest: SystemTime,
}

impl Clock {
    pub fn new(catalog: Catalog, network: Network) -> Arc<Clock> {
        Arc::new(Clock { catalog, network, agreed: Mutex::default() })
    }

    /// Never returns.
    pub async fn keep_setting(self: Arc<Self>) {
        loop {
            sleep(if self.set().await { SET_EVERY } else { RETRY }).await;
        }
    }

    /// A time that has surely come, for deleting what is old. None until enough workers have told theirs.
    pub fn earliest(&self) -> Option<SystemTime> {
        self.now().map(|now| now.earliest)
    }

    /// In microseconds since 1970, and until then by this machine's clock.
    pub fn earliest_us(&self) -> i64 {
        unix_us(self.earliest())
    }

    /// A time that has surely not passed.
    pub fn latest(&self) -> Option<SystemTime> {
        self.now().map(|now| now.latest)
    }

    /// The date of deletes that follow `snapshot`, in seconds since 1970. One that is too early would take their table
    /// from the automatic snapshots.
    pub(crate) fn deletes_at_s(&self, snapshot: &Snapshot) -> u64 {
        let unix_us = match self.latest() {
            Some(latest) => unix_us(Some(latest)),
            None => unix_us(None).max(snapshot.saved_versions().last().map_or(0, |saved| saved.unix_us)),
        };
        unix_us as u64 / 1_000_000
    }

    /// As [`Clock::earliest_us`], a time that has surely not passed, for dating what must be kept for a while.
    pub async fn latest_us(&self) -> i64 {
        if self.now().is_none() {
            self.set().await;
        }
        self.latest_known_us()
    }

    /// The same without a wait, for one that has just called that.
    pub fn latest_known_us(&self) -> i64 {
        unix_us(self.latest())
    }

    fn now(&self) -> Option<AgreedTime> {
        let (at, AgreedTime { earliest, latest }) = (*self.agreed.lock())?;
        Some(AgreedTime { earliest: earliest + at.elapsed(), latest: latest + at.elapsed() })
    }

    /// Says whether enough workers answered: two, unless there is only one.
    async fn set(&self) -> bool {
        let (snapshot, began, own) = (self.catalog.cached(), Instant::now(), SystemTime::now());
        let ask = snapshot.active_members().map(async |(worker, _)| {
            let peer = self.network.peer(snapshot.workers[worker.index()].address);
            let told = timeout(TIMEOUT, peer.call(&ReadClock, TIMEOUT)).await.ok()?.ok()?;
            time_at_call(told, began.elapsed(), own)
        });
        let answers = join_all(ask).await;
        let is_enough = answers.iter().flatten().count() >= answers.len().clamp(1, 2);
        if is_enough {
            let times = answers.into_iter().flatten().chain([own]);
            *self.agreed.lock() = Some((began, AgreedTime::of(times.collect())));
        }
        is_enough
    }
}

impl AgreedTime {
    fn of(mut times: Vec<SystemTime>) -> AgreedTime {
        times.sort_unstable();
        let outvoted = if times.len() < OUTVOTING_CLOCKS_MIN { 0 } else { (times.len() - 1) / 2 };
        AgreedTime { earliest: times[outvoted], latest: times[times.len() - 1 - outvoted] }
    }
}

/// A worker read its clock at some moment of the round trip. It differs from `own` only by what that cannot explain.
fn time_at_call(told: SystemTime, round_trip: Duration, own: SystemTime) -> Option<SystemTime> {
    Some(own.clamp(told.checked_sub(round_trip)?, told))
}

fn unix_us(time: Option<SystemTime>) -> i64 {
    time.unwrap_or_else(SystemTime::now).duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_reply_does_not_put_a_right_clock_back() {
        let (own, second) = (UNIX_EPOCH + Duration::from_secs(1 << 30), Duration::from_secs(1));
        assert_eq!(time_at_call(own + second / 10, second, own), Some(own));
        assert_eq!(time_at_call(own + 60 * second, second, own), Some(own + 59 * second));
        assert_eq!(time_at_call(own - 60 * second, second, own), Some(own - 60 * second));
    }

    #[test]
    fn one_wrong_clock_is_outvoted_or_else_leaves_the_true_time_between_the_bounds() {
        let (right, day) = (UNIX_EPOCH + Duration::from_secs(1 << 30), Duration::from_secs(86_400));
        for count in 2..8 {
            for wrong in [right - day, right + day] {
                let agreed = AgreedTime::of((1..count).map(|_| right).chain([wrong]).collect());
                assert!(agreed.earliest <= right && right <= agreed.latest);
                assert_eq!(agreed.earliest == agreed.latest, count >= OUTVOTING_CLOCKS_MIN);
            }
        }
        // One machine, with the coordinator and a worker on it.
        for rights in 1..5 {
            let times = (0..rights).map(|_| right).chain([right + day; 2]).collect();
            assert_eq!(AgreedTime::of(times).earliest, right);
        }
    }
}
