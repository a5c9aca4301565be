//! A pool of slots, given out so that one client's flood of statements delays no other's by more than a round.
//!
//! Statements of one user and about one length are a *group*. No more of a group stand in the common queue than
//! the pool has slots, and the rest wait behind those.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Groups are forgotten when there are this many, unless they are in use.
const GROUPS_KEPT: usize = 1024;

pub struct Pool {
    slots: usize,
    common: Arc<Semaphore>,
    groups: Mutex<HashMap<(String, u32), Weak<Semaphore>>>,
}

pub struct Slot {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Pool {
    pub fn new(slots: usize) -> Pool {
        Pool { slots, common: Arc::new(Semaphore::new(slots)), groups: Mutex::default() }
    }

    pub async fn enter(&self, user: &str, text_bytes: usize) -> Slot {
        let own = self.group(user, text_bytes).acquire_owned().await.expect("it is never closed");
        let common = self.common.clone().acquire_owned().await.expect("it is never closed");
        Slot { _permits: [common, own] }
    }

    pub fn try_enter(&self, user: &str, text_bytes: usize) -> Option<Slot> {
        let own = self.group(user, text_bytes).try_acquire_owned().ok()?;
        Some(Slot { _permits: [self.common.clone().try_acquire_owned().ok()?, own] })
    }

    fn group(&self, user: &str, text_bytes: usize) -> Arc<Semaphore> {
        let mut groups = self.groups.lock();
        if groups.len() >= GROUPS_KEPT {
            groups.retain(|_, group| group.strong_count() > 0);
        }
        let known = groups.entry((user.to_owned(), text_bytes.max(1).ilog(4))).or_default();
        known.upgrade().unwrap_or_else(|| {
            let group = Arc::new(Semaphore::new(self.slots));
            *known = Arc::downgrade(&group);
            group
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_flood_delays_another_user_or_a_shorter_statement_by_one_round() {
        for (user, text_bytes) in [("other", 1000), ("flood", 8)] {
            let pool = Pool::new(1);
            let running = pool.enter("flood", 1000).await;
            let mut flood: Vec<_> = (0..10).map(|_| pool.enter("flood", 1000).boxed()).collect();
            assert!(flood.iter_mut().all(|waiting| waiting.now_or_never().is_none()));
            let mut late = pool.enter(user, text_bytes).boxed();
            assert!((&mut late).now_or_never().is_none());

            drop(running);
            assert!(flood.iter_mut().all(|waiting| waiting.now_or_never().is_none()));
            assert!(late.now_or_never().is_some());
        }
    }
}
