//! Slows down whoever guesses passwords.
//!
//! After a few failures for one name from one address, its tries take turns, with pauses that double. A try waits
//! *before* it is checked, so that neither many connections nor hanging up early tells a guesser anything sooner.
//! Other names and other addresses are not slowed, so nobody can lock a user out from elsewhere.
//!
//! Only time forgives a failure. A right password does not, since a guesser may share its name and address with a
//! dashboard, behind a balancer. But only a wrong one is followed by a pause, so right ones are slowed only while
//! wrong ones keep coming.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use berth_types::{Code, Result};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

const FREE_FAILURES: u32 = 5;
/// By then the pause is at its longest.
const FAILURES_MAX: u32 = FREE_FAILURES + 5;
const FORGIVEN_EVERY: Duration = Duration::from_secs(60);
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// Four of the longest pauses, and less than a greeting may take.
const WAIT_MAX: Duration = Duration::from_secs(9);
const REMEMBERED_MAX: usize = 16_384;

#[derive(Default)]
pub struct Guesses {
    failures: Mutex<HashMap<Guesser, Failures>>,
    hasher: RandomState,
}

/// A digest of a name and an address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Guesser(u64);

struct Failures {
    count: u32,
    counted_at: Instant,
    next_turn: Instant,
    /// Tries go one at a time, in the order in which they came.
    queue: Arc<Semaphore>,
}

/// Leave to check one try. The next waits until it is noted or dropped.
pub struct Turn {
    guesser: Guesser,
    _first: Option<OwnedSemaphorePermit>,
}

impl Guesses {
    /// None if it has failed too often to go at once.
    pub fn free_turn(&self, name: &str, address: IpAddr) -> Option<Turn> {
        let guesser = Guesser(self.hasher.hash_one((name, address)));
        let failures = self.failures.lock().get(&guesser).map_or(0, |it| it.count(Instant::now()));
        (failures < FREE_FAILURES).then_some(Turn { guesser, _first: None })
    }

    pub async fn turn(&self, name: &str, address: IpAddr) -> Result<Turn> {
        if let Some(turn) = self.free_turn(name, address) {
            return Ok(turn);
        }
        let guesser = Guesser(self.hasher.hash_one((name, address)));
        let waiting = async {
            let queue = self.failures.lock().get(&guesser)?.queue.clone();
            let first = queue.acquire_owned().await.ok();
            let next_turn = self.failures.lock().get(&guesser)?.next_turn;
            if next_turn > Instant::now() {
                sleep_until(next_turn).await;
            }
            first
        };
        let first = timeout(WAIT_MAX, waiting).await.map_err(|_| {
            Code::BadLogin.error("too many logins as this user have failed: try again in a few seconds")
        })?;
        Ok(Turn { guesser, _first: first })
    }

    pub fn note_failure(&self, turn: Turn) {
        let (mut all, now) = (self.failures.lock(), Instant::now());
        if all.len() >= REMEMBERED_MAX {
            // Those with most failures stay, so that a flood of other names does not wipe a guesser's slate.
            let mut counts = Vec::from_iter(all.values().map(|it| it.count(now)));
            let median = *counts.select_nth_unstable(REMEMBERED_MAX / 2).1;
            all.retain(|_, it| it.count(now) > median);
        }
        let new =
            || Failures { count: 0, counted_at: now, next_turn: now, queue: Arc::new(Semaphore::new(1)) };
        let failures = all.entry(turn.guesser).or_insert_with(new);
        (failures.count, failures.counted_at) = ((failures.count(now) + 1).min(FAILURES_MAX), now);
        if let Some(doublings) = failures.count.checked_sub(FREE_FAILURES) {
            failures.next_turn = now + (PAUSE_MIN * (1 << doublings)).min(PAUSE_MAX);
        }
    }
}

impl Failures {
    fn count(&self, now: Instant) -> u32 {
        self.count.saturating_sub(((now - self.counted_at).as_secs() / FORGIVEN_EVERY.as_secs()) as u32)
    }
}
