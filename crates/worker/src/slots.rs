//! How many attempts may be under way at once, for the memory that a worker has.
//!
//! Attempts that take turns on the cores all hold memory. Past some number they spill, which makes each of them longer, so
//! that still more are under way. So an attempt first takes a **slot**, and holds next to nothing while it waits for one.
//!
//! Invariant: a slot is taken back after its tenure, so no attempt keeps the others waiting for longer.

use std::sync::Arc;
use std::time::Duration;

use berth_scheduler::tuning::shares::of_cores;
use berth_types::{FairQueue, Share};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::cpu::{Cpu, CpuAccount};

/// A shorter attempt needs no slot: it has no time to fill any memory.
const COST_US_MIN: u64 = 4_000;
const BYTES_FOR_A_SLOT: usize = 40 << 20;
const BYTES_FOR_A_BATCH_SLOT: usize = 128 << 20;
/// One runs while another waits for the disk.
const FOR_EACH_THREAD_MIN: usize = 2;
const TENURE: Duration = Duration::from_secs(3);
const BATCH_TENURE: Duration = Duration::from_secs(10);

/// A worker's. Batch work has its own, since it keeps them through a peak.
pub struct AllSlots {
    usual: Arc<Slots>,
    batch: Arc<Slots>,
}

struct Slots {
    tenure: Duration,
    state: Mutex<State>,
}

struct State {
    free: usize,
    /// By deadline and arrival, each with its cost.
    waiting: FairQueue<(i64, u64), (u64, oneshot::Sender<Slot>)>,
    arrivals: u64,
}

/// It is given up on drop.
pub struct Slot {
    _is_held: oneshot::Sender<()>,
}

impl AllSlots {
    pub fn new(memory_bytes: usize, threads: usize) -> AllSlots {
        let usual = (memory_bytes / BYTES_FOR_A_SLOT).max(FOR_EACH_THREAD_MIN * threads);
        AllSlots {
            usual: Slots::new(usual, threads, TENURE),
            batch: Slots::new((memory_bytes / BYTES_FOR_A_BATCH_SLOT).max(threads), threads, BATCH_TENURE),
        }
    }

    /// For an attempt of `cost_us`.
    pub async fn take(&self, cpu: &Cpu, account: &CpuAccount, cost_us: u64) -> Option<Slot> {
        if cost_us < COST_US_MIN {
            return None;
        }
        let slots = if cpu.will_be_batch(account) { &self.batch } else { &self.usual };
        Some(slots.take(account.share, cpu.expected_deadline_us(account), cost_us).await)
    }
}

impl Slots {
    fn new(count: usize, threads: usize, tenure: Duration) -> Arc<Slots> {
        let state = State { free: count, waiting: FairQueue::new(of_cores(threads)), arrivals: 0 };
        Arc::new(Slots { tenure, state: Mutex::new(state) })
    }

    async fn take(self: &Arc<Self>, share: Share, deadline_us: i64, cost_us: u64) -> Slot {
        let (waiter, slot) = oneshot::channel();
        {
            let state = &mut *self.state.lock();
            state.arrivals += 1;
            state.waiting.push(share, (deadline_us, state.arrivals), (cost_us, waiter));
            self.hand_out(state);
        }
        slot.await.expect("a waiter is kept until it has a slot")
    }

    fn hand_out(self: &Arc<Self>, state: &mut State) {
        while state.free > 0
            && let Some((share, (cost_us, waiter))) = state.waiting.pop()
        {
            let ((_is_held, given_up), slots) = (oneshot::channel(), self.clone());
            if waiter.send(Slot { _is_held }).is_ok() {
                state.free -= 1;
                state.waiting.charge(share, cost_us.min(self.tenure.as_micros() as u64));
                tokio::spawn(async move {
                    _ = tokio::time::timeout(slots.tenure, given_up).await;
                    let mut state = slots.state.lock();
                    state.free += 1;
                    slots.hand_out(&mut state);
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn a_free_slot_goes_to_the_earliest_deadline_that_still_waits() {
        let (slots, share) = (Slots::new(1, 1, Duration::from_secs(3600)), Share::of_role(""));
        let first = slots.take(share, 0, 0).await;
        let (mut late, mut early) = (pin!(slots.take(share, 3, 0)), pin!(slots.take(share, 2, 0)));
        assert!(poll!(&mut late).is_pending() && poll!(&mut early).is_pending());
        assert!(poll!(Box::pin(slots.take(share, 1, 0))).is_pending());
        drop(first);
        let second = early.await;
        assert!(poll!(&mut late).is_pending());
        drop(second);
        late.await;
    }

    #[tokio::test]
    async fn an_attempt_that_never_ends_loses_its_slot() {
        let (slots, share) = (Slots::new(1, 1, Duration::from_millis(1)), Share::of_role(""));
        let _endless = slots.take(share, 0, 0).await;
        tokio::time::timeout(Duration::from_secs(60), slots.take(share, 0, 0)).await.unwrap();
    }
}
