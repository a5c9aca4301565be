//! An advisory lock on tables, with a first-come queue, for those who keep losing the compare-and-swap (CAS).
//!
//! A commit that loses the CAS to another in the same bucket must link again, which takes a round trip to the workers.
//! The winner has started its next commit by then, so optimistic retries alone can starve a writer or a move for ever.
//!
//! ```text
//! queue:  A {orders}   B {orders, items}   C {users}      B waits for A. C waits for nobody.
//! ```
//!
//! The queue is part of the catalog, so all coordinators see the same one. It gives only fairness: the CAS alone
//! decides what commits, and a waiter that does not use the lock within its timeout is passed over. Waiters join and leave by a
//! [`LockPlace`](crate::LockPlace).

use std::collections::HashSet;
use std::time::Duration;

use berth_types::TableId;

use crate::{Change, LockRequest, Snapshot, WaiterId};

const TIMEOUT_MIN: Duration = Duration::from_millis(500);
const TIMEOUT_MAX: Duration = Duration::from_secs(5);
/// A live waiter may need far longer than its timeout, which has a cap and counts nothing for the catalog. So it is taken out only
/// after so many of them. A rival waits for just one.
const TIMEOUTS_BEFORE_SWEEP: u32 = 12;

/// One contender's view of the queue.
#[derive(Debug, Clone)]
pub struct LockWaiter {
    waiter_id: WaiterId,
    tables: Vec<TableId>,
    /// The waiters ahead that this one has waited for, and since when.
    watched: Vec<(WaiterId, Duration)>,
}

impl LockWaiter {
    pub fn new(waiter_id: WaiterId, tables: Vec<TableId>) -> LockWaiter {
        LockWaiter { waiter_id, tables, watched: Vec::new() }
    }

    pub fn is_queued(&self, snapshot: &Snapshot) -> bool {
        snapshot.is_queued(self.waiter_id)
    }

    /// The change that joins the queue. `round` is how long the caller's last try took, which sets the timeout.
    pub fn request(&self, round: Duration) -> Change {
        self.request_for((round * 4).clamp(TIMEOUT_MIN, TIMEOUT_MAX))
    }

    pub fn request_for(&self, timeout: Duration) -> Change {
        Change::RequestLock(LockRequest { waiter_id: self.waiter_id, tables: self.tables.clone(), timeout })
    }

    /// Whether someone ahead wants one of the same tables, and still has time.
    pub fn must_wait(&mut self, snapshot: &Snapshot, now: Duration) -> bool {
        self.watched.retain(|(waiter_id, _)| snapshot.is_queued(*waiter_id));
        let ahead = snapshot.lock_queue().take_while(|request| request.waiter_id != self.waiter_id);
        for request in ahead.filter(|request| request.touches(&self.tables)) {
            match self.watched.iter().find(|(waiter_id, _)| *waiter_id == request.waiter_id) {
                Some(&(_, since)) if now >= since + request.timeout => continue,
                Some(_) => {}
                None => self.watched.push((request.waiter_id, now)),
            }
            return true;
        }
        false
    }
}

/// The waiters that have nobody ahead of them, and since when.
#[derive(Default)]
pub(crate) struct Overdue(Vec<(WaiterId, Duration)>);

impl Overdue {
    /// Those whose time is up. Each commit counts that time anew, so those that give up sooner would never pass one over.
    pub fn find(&mut self, snapshot: &Snapshot, now: Duration) -> Vec<WaiterId> {
        let (known, mut wanted) = (std::mem::take(&mut self.0), HashSet::new());
        let mut overdue = Vec::new();
        for LockRequest { waiter_id, tables, timeout } in snapshot.lock_queue() {
            if !tables.iter().any(|table| wanted.contains(table)) {
                let since = known.iter().find(|(id, _)| id == waiter_id).map_or(now, |(_, since)| *since);
                self.0.push((*waiter_id, since));
                overdue.extend((now >= since + *timeout * TIMEOUTS_BEFORE_SWEEP).then_some(*waiter_id));
            }
            wanted.extend(tables.iter().copied());
        }
        overdue
    }
}

impl Snapshot {
    pub(crate) fn is_queued(&self, waiter_id: WaiterId) -> bool {
        self.lock_queue().any(|request| request.waiter_id == waiter_id)
    }

    /// The change that takes a waiter out, if it is there. To finish no moves does only that, in every release.
    pub(crate) fn leaving_lock_queue(&self, waiter_id: WaiterId) -> Option<Change> {
        let group = *self.groups.keys().next().filter(|_| self.is_queued(waiter_id))?;
        Some(Change::FinishMoves { group, buckets: Vec::new(), waiter_id })
    }
}

#[cfg(test)]
mod tests {
    use berth_types::ClusterId;

    use super::*;

    #[test]
    fn a_waiter_with_long_rounds_is_not_swept_while_it_works() {
        let request = LockWaiter::new(WaiterId(1), vec![TableId(0)]).request(Duration::from_secs(9));
        let snapshot = Snapshot::empty(ClusterId(1)).then(&request).unwrap();
        let mut overdue = Overdue::default();
        let swept = [0, 36, 60].map(|seconds| overdue.find(&snapshot, Duration::from_secs(seconds)).len());
        assert_eq!(swept, [0, 0, 1]);
    }
}
