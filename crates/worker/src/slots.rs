//! How many attempts may be under way at once, for the memory that a worker has.
//!
//! Attempts that take turns on the cores all hold memory. Past some number they spill, which makes each of them longer, so
//! that still more are under way. So an attempt first takes a **slot**, and holds next to nothing while it waits for one.
//! Each tier has slots of its own, so that no attempt waits for one that it would pass on the cores.
//!
//! Invariant: a slot is taken back after its tenure, so no attempt keeps the others waiting for ever. The time for which
//! other work keeps it from the cores does not count, unless it has left its tier: to begin another would only take more memory.

use std::sync::Arc;
use std::time::Duration;

use berth_scheduler::tuning::shares::of_cores;
use berth_types::{FairQueue, Share};
use futures::FutureExt;
use futures::future::{BoxFuture, select};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::cpu::{Cpu, CpuAccount};
use crate::run_queue::Tier;

/// A shorter attempt needs no slot: it has no time to fill any memory.
const COST_US_MIN: u64 = 4_000;
/// These three are by tier.
const BYTES_FOR_A_SLOT: [usize; 3] = [40 << 20, 64 << 20, 128 << 20];
/// With two, one runs while the other waits for the disk.
const FOR_EACH_THREAD_MIN: [usize; 3] = [2, 2, 1];
const TENURE: [Duration; 3] = [Duration::from_secs(3), Duration::from_secs(3), Duration::from_secs(10)];
/// Even batch work has a quantum within this long, unless it waits for something else.
const LOOK_EVERY: Duration = Duration::from_millis(600);

/// A worker's, by tier.
pub struct AllSlots([Arc<Slots>; 3]);

struct Slots {
    state: Mutex<State>,
}

struct State {
    free: usize,
    /// By deadline and arrival.
    waiting: FairQueue<(i64, u64), Waiter>,
    arrivals: u64,
}

struct Waiter {
    cost_us: u64,
    /// It begins when it is first polled.
    tenure: BoxFuture<'static, ()>,
    taker: oneshot::Sender<Slot>,
}

/// It is given up on drop.
pub struct Slot {
    _is_held: oneshot::Sender<()>,
}

impl AllSlots {
    pub fn new(memory_bytes: usize, threads: usize) -> AllSlots {
        AllSlots(std::array::from_fn(|tier| {
            let count = (memory_bytes / BYTES_FOR_A_SLOT[tier]).max(FOR_EACH_THREAD_MIN[tier] * threads);
            Slots::new(count, threads)
        }))
    }

    /// For an attempt of `cost_us`.
    pub async fn take(&self, cpu: &Arc<Cpu>, account: &Arc<CpuAccount>, cost_us: u64) -> Option<Slot> {
        if cost_us < COST_US_MIN {
            return None;
        }
        let (tier, deadline_us) = (cpu.expected_tier(account), cpu.expected_deadline_us(account));
        let (slots, time) = (&self.0[tier as usize], TENURE[tier as usize]);
        let tenure = tenure(cpu.clone(), account.clone(), tier, time).boxed();
        Some(slots.take(account.share, deadline_us, cost_us.min(time.as_micros() as u64), tenure).await)
    }
}

/// Ends when the attempt has had this long in a slot of `tier`.
pub async fn tenure(cpu: Arc<Cpu>, account: Arc<CpuAccount>, tier: Tier, mut left: Duration) {
    while !left.is_zero() {
        let (step, before_us) = (left.min(LOOK_EVERY), account.used_us());
        tokio::time::sleep(step).await;
        let used = Duration::from_micros(account.used_us() - before_us) / cpu.threads() as u32;
        left = left.saturating_sub(counted(step, used, cpu.idle_threads(), [tier, cpu.tier(&account)]));
    }
}

/// Of a `step` in which an attempt has `used` so much of each thread. The tiers are its slot's and its own.
fn counted(step: Duration, used: Duration, idle_threads: usize, [slots, own]: [Tier; 2]) -> Duration {
    match own > slots {
        // It was misjudged, and those that wait for its slot would pass it on the cores.
        true if own == Tier::Batch => Duration::MAX,
        true => step,
        false if used.is_zero() || idle_threads > 0 => step,
        false => used,
    }
}

impl Slots {
    fn new(count: usize, threads: usize) -> Arc<Slots> {
        let state = State { free: count, waiting: FairQueue::new(of_cores(threads)), arrivals: 0 };
        Arc::new(Slots { state: Mutex::new(state) })
    }

    async fn take(
        self: &Arc<Self>,
        share: Share,
        deadline_us: i64,
        cost_us: u64,
        tenure: BoxFuture<'static, ()>,
    ) -> Slot {
        let (taker, slot) = oneshot::channel();
        {
            let state = &mut *self.state.lock();
            state.arrivals += 1;
            state.waiting.push(share, (deadline_us, state.arrivals), Waiter { cost_us, tenure, taker });
            self.hand_out(state);
        }
        slot.await.expect("a waiter is kept until it has a slot")
    }

    fn hand_out(self: &Arc<Self>, state: &mut State) {
        while state.free > 0
            && let Some((share, Waiter { cost_us, tenure, taker })) = state.waiting.pop()
        {
            let ((_is_held, given_up), slots) = (oneshot::channel(), self.clone());
            if taker.send(Slot { _is_held }).is_ok() {
                state.free -= 1;
                state.waiting.charge(share, cost_us);
                tokio::spawn(async move {
                    select(given_up, tenure).await;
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

    use berth_protocol::query::Urgency;
    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn a_free_slot_goes_to_the_earliest_deadline_that_still_waits() {
        let slots = Slots::new(1, 1);
        let take =
            |deadline_us| slots.take(Share::of_role(""), deadline_us, 0, std::future::pending().boxed());
        let first = take(0).await;
        let (mut late, mut early) = (pin!(take(3)), pin!(take(2)));
        assert!(poll!(&mut late).is_pending() && poll!(&mut early).is_pending());
        assert!(poll!(Box::pin(take(1))).is_pending());
        drop(first);
        let second = early.await;
        assert!(poll!(&mut late).is_pending());
        drop(second);
        late.await;
    }

    fn account(cpu: &Cpu, is_background: bool) -> Arc<CpuAccount> {
        let urgency =
            Urgency { deadline_in_us: 0, is_background, is_batch_if_long: false, share: Share::of_role("") };
        cpu.open_account(urgency, Arc::default())
    }

    #[tokio::test]
    async fn an_attempt_that_never_ends_loses_its_slot() {
        let (slots, cpu) = (Slots::new(1, 1), Cpu::new(1, || false));
        let brief =
            || tenure(cpu.clone(), account(&cpu, false), Tier::Foreground, Duration::from_millis(1)).boxed();
        let _endless = slots.take(Share::of_role(""), 0, 0, brief()).await;
        let next = slots.take(Share::of_role(""), 0, 0, brief());
        tokio::time::timeout(Duration::from_secs(60), next).await.unwrap();
    }

    #[test]
    fn one_that_is_only_kept_from_the_cores_keeps_it() {
        let [step, little] = [600, 24].map(Duration::from_millis);
        let (starved, stuck, waiting_for_disk) = ((little, 0), (Duration::ZERO, 0), (little, 1));
        let counts = [starved, stuck, waiting_for_disk]
            .map(|(used, idle)| counted(step, used, idle, [Tier::Batch; 2]));
        assert_eq!(counts, [little, step, step]);
    }

    #[test]
    fn but_not_a_slot_of_shorter_work() {
        let [step, little] = [600, 24].map(Duration::from_millis);
        let counts =
            [Tier::Background, Tier::Batch].map(|own| counted(step, little, 0, [Tier::Foreground, own]));
        assert_eq!(counts, [step, Duration::MAX]);
    }

    #[tokio::test]
    async fn long_tiles_keep_no_short_one_from_a_slot() {
        let (slots, cpu) = (AllSlots::new(0, 1), Cpu::new(1, || false));
        let (long, short) = (account(&cpu, true), account(&cpu, false));
        let _held = [slots.take(&cpu, &long, COST_US_MIN).await, slots.take(&cpu, &long, COST_US_MIN).await];
        assert!(poll!(Box::pin(slots.take(&cpu, &long, COST_US_MIN))).is_pending());
        assert!(poll!(Box::pin(slots.take(&cpu, &short, COST_US_MIN))).is_ready());
    }
}
