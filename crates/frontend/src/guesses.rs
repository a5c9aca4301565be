//! Slows down whoever guesses passwords.
//!
//! After a few failures for one name from one address, its tries take turns, with pauses that double. A try waits
//! *before* it is checked, so that neither many connections nor hanging up early tells a guesser anything sooner.
//! Other names and other addresses are not slowed, so nobody can lock a user out from elsewhere.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

use berth_types::{Code, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

const FREE_FAILURES: u32 = 5;
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(2);
const WAIT_MAX: Duration = Duration::from_secs(5);
const REMEMBERED_MAX: usize = 16_384;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Guesses {
    failures: Mutex<HashMap<Guesser, Failures>>,
    hasher: RandomState,
}

/// A digest of a name and an address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Guesser(u64);

struct Failures {
    count: u32,
    next_turn: Instant,
}

impl Guesses {
    pub fn guesser(&self, name: &str, address: IpAddr) -> Guesser {
        Guesser(self.hasher.hash_one((name, address)))
    }

    /// When its next try may be checked, unless that is now.
    pub fn take_turn(&self, guesser: Guesser) -> Result<Option<Instant>> {
        let (mut all, now) = (self.failures.lock(), Instant::now());
        let Some(failures) = all.get_mut(&guesser).filter(|it| it.count >= FREE_FAILURES) else {
            return Ok(None);
        };
        let turn = failures.next_turn.max(now);
        if turn > now + WAIT_MAX {
            return Err(
                Code::BadLogin.error("too many logins as this user have failed: try again in a few seconds")
            );
        }
        failures.next_turn =
            turn + PAUSE_MIN.saturating_mul(1 << (failures.count - FREE_FAILURES).min(16)).min(PAUSE_MAX);
        Ok(Some(turn))
    }

    pub fn note(&self, guesser: Guesser, is_right: bool) {
        let (mut all, now) = (self.failures.lock(), Instant::now());
        if is_right {
            all.remove(&guesser);
            return;
        }
        if all.len() >= REMEMBERED_MAX {
            // Those with most failures stay, so that a flood of other names does not wipe a guesser's slate.
            let mut counts = Vec::from_iter(all.values().map(|it| it.count));
            let median = *counts.select_nth_unstable(REMEMBERED_MAX / 2).1;
            all.retain(|_, it| it.count > median && now < it.next_turn + FORGOTTEN_AFTER);
        }
        let failures = all.entry(guesser).or_insert(Failures { count: 0, next_turn: now });
        failures.count = failures.count.saturating_add(1);
    }
}
