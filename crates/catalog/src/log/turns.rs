//! Lets a coordinator in that keeps losing the compare-and-swap, because it is far from the store or its entry is large.
//!
//! It asks for a *turn*, under a key of its own. The others find that in the reply to their next append, and wait until it is gone or its
//! time is up. Of those that ask at once, the lowest id goes first. This gives only fairness.
//!
//! Those who wait keep the [`Budgets`], so a coordinator that is slow, however slow, takes only a small part of their time.

use std::collections::HashMap;
use std::time::Duration;

use berth_types::Result;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Log;
use crate::format::{Stored, decode, encode};
use crate::store::{Read, Transaction, Write, only};

const TURNS_MAX: usize = 64;
/// For all turns together, before one append.
const WAIT_MAX: Duration = Duration::from_millis(1500);
/// In the long run, one coordinator is waited for during one part in so many of the time.
const SHARE: u32 = 8;
/// How far a budget may be spent ahead, for a burst of turns.
const CREDIT: Duration = WAIT_MAX.saturating_mul(SHARE);
const LOOK_EVERY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Turn {
    id: u64,
    /// Another for each try, which begins its time anew.
    nonce: u64,
    time: Duration,
}

impl Stored for Turn {}

impl Turn {
    pub fn read_all() -> Read {
        Read { keys: "turn/".into().."turn0".into(), limit: TURNS_MAX }
    }
}

/// By coordinator: when the time that was spent waiting for it is earned back.
#[derive(Default)]
pub(super) struct Budgets(HashMap<u64, Instant>);

impl Budgets {
    /// The coordinators that are not waited for.
    fn spent(&self, now: Instant) -> Vec<u64> {
        self.0.iter().filter(|(_, earned)| **earned > now + CREDIT).map(|(id, _)| *id).collect()
    }

    fn charge(&mut self, id: u64, waited: Duration, now: Instant) {
        self.0.retain(|_, earned| *earned > now);
        *self.0.entry(id).or_insert(now) += waited * SHARE;
    }

    /// For a turn that was too long to be of use. The next would be so too, so it gets no credit.
    fn forfeit(&mut self, id: u64, now: Instant) {
        self.0.insert(id, now + CREDIT + WAIT_MAX * SHARE);
    }
}

impl Log {
    /// Returns once those that are ahead have had theirs.
    pub async fn take_turn(&self, time: Duration) -> Result<()> {
        let turn = Turn { id: self.id, nonce: rand::random(), time };
        let (writes, reads) = (vec![Write::Put(key(self.id), encode(&turn))], vec![Turn::read_all()]);
        self.note_turns(
            &self.store.transact(Transaction { writes, ..Transaction::reading(reads) }).await?[0],
        );
        self.wait_for_turns(|other| other < self.id).await
    }

    pub async fn end_turn(&self) -> Result<()> {
        self.store.transact(Transaction::writing(vec![Write::Delete(only(&key(self.id)))])).await.map(drop)
    }

    /// It asks the store nothing unless the last append has found a turn.
    pub async fn give_way(&self) -> Result<()> {
        self.wait_for_turns(|other| other != self.id).await
    }

    pub(super) fn note_turns(&self, found: &[Vec<u8>]) {
        *self.turns.lock() = found.iter().filter_map(|turn| decode(turn).ok()).collect();
    }

    async fn wait_for_turns(&self, is_ahead: impl Fn(u64) -> bool) -> Result<()> {
        let began = Instant::now();
        let (mut ahead, mut since) = (Vec::new(), began);
        // Once, since part of a turn is of no use.
        let spent = self.budgets.lock().spent(began);
        loop {
            // Taken, so that nothing is waited for again after a failure.
            let mut found = std::mem::take(&mut *self.turns.lock());
            found.retain(|turn| is_ahead(turn.id) && !spent.contains(&turn.id));
            if found != ahead {
                (ahead, since) = (found, Instant::now());
            }
            if ahead.iter().all(|turn| since.elapsed() > turn.time) {
                break;
            }
            // The first pays, since the rest wait for it too.
            let (first, looked) = (ahead[0].id, Instant::now());
            if looked > began + WAIT_MAX {
                self.budgets.lock().forfeit(first, looked);
                break;
            }
            sleep(LOOK_EVERY).await;
            self.note_turns(&self.store.glance(vec![Turn::read_all()]).await?[0]);
            self.budgets.lock().charge(first, looked.elapsed(), looked);
        }
        // Their coordinators may have died.
        for turn in ahead {
            let guards = vec![(key(turn.id), Some(encode(&turn)))];
            let writes = vec![Write::Delete(only(&key(turn.id)))];
            self.store.transact(Transaction { guards, ..Transaction::writing(writes) }).await?;
        }
        Ok(())
    }
}

fn key(id: u64) -> String {
    format!("turn/{id:016x}")
}

#[cfg(test)]
mod tests;
