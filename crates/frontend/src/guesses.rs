//! Slows down whoever guesses passwords.
//!
//! After a few failures for one name from one address, its tries take turns, with pauses that double. A try waits
//! *before* it is checked, so that neither many connections nor hanging up early tells a guesser anything sooner.
//! Other names and other addresses are not slowed, so nobody can lock a user out from elsewhere.
//!
//! Only time forgives a failure. A right password does not, since a guesser may share its name and address with a
//! dashboard, behind a balancer. But it gives its turn back, so it is slowed only while wrong ones keep coming.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

use berth_types::{Code, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const FREE_FAILURES: u32 = 5;
/// By then the pause is at its longest.
const FAILURES_MAX: u32 = FREE_FAILURES + 5;
const FORGIVEN_EVERY: Duration = Duration::from_secs(60);
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(2);
const WAIT_MAX: Duration = Duration::from_secs(5);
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
}

/// When a try may be checked.
pub struct Turn {
    guesser: Guesser,
    at: Instant,
    /// By which it has put off the next.
    pause: Duration,
}

impl Guesses {
    pub fn take_turn(&self, name: &str, address: IpAddr) -> Result<Turn> {
        let guesser = Guesser(self.hasher.hash_one((name, address)));
        let (mut all, now) = (self.failures.lock(), Instant::now());
        let Some(failures) = all.get_mut(&guesser).filter(|it| it.count(now) >= FREE_FAILURES) else {
            return Ok(Turn { guesser, at: now, pause: Duration::ZERO });
        };
        let at = failures.next_turn.max(now);
        if at > now + WAIT_MAX {
            return Err(
                Code::BadLogin.error("too many logins as this user have failed: try again in a few seconds")
            );
        }
        let pause = (PAUSE_MIN * (1 << (failures.count(now) - FREE_FAILURES))).min(PAUSE_MAX);
        failures.next_turn = at + pause;
        Ok(Turn { guesser, at, pause })
    }

    pub fn note(&self, Turn { guesser, pause, .. }: Turn, is_right: bool) {
        let (mut all, now) = (self.failures.lock(), Instant::now());
        if is_right {
            all.entry(guesser).and_modify(|failures| failures.next_turn -= pause);
            return;
        }
        if all.len() >= REMEMBERED_MAX {
            // Those with most failures stay, so that a flood of other names does not wipe a guesser's slate.
            let mut counts = Vec::from_iter(all.values().map(|it| it.count(now)));
            let median = *counts.select_nth_unstable(REMEMBERED_MAX / 2).1;
            all.retain(|_, it| it.count(now) > median);
        }
        let failures = all.entry(guesser).or_insert(Failures { count: 0, counted_at: now, next_turn: now });
        (failures.count, failures.counted_at) = ((failures.count(now) + 1).min(FAILURES_MAX), now);
    }
}

impl Failures {
    fn count(&self, now: Instant) -> u32 {
        self.count.saturating_sub(((now - self.counted_at).as_secs() / FORGIVEN_EVERY.as_secs()) as u32)
    }
}

impl Turn {
    pub fn is_later(&self) -> bool {
        self.at > Instant::now()
    }

    pub async fn wait(&self) {
        if self.is_later() {
            sleep_until(self.at).await;
        }
    }
}
