//! The admission queue, with a real clock and real waiters.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::coordinators::{InFlight, Wait};
use berth_protocol::query::Urgency;
use berth_scheduler::admission::{
    AdmissionLimits, AdmissionQueue, Cohort, End, Estimate, Occupancy, Priority, Ticket, Verdict,
    wait_ran_out,
};
use berth_types::{Code, Error, Incarnation, Result, Share, ShareId, ShareLimits};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::group_metrics::{GroupMeter, GroupMetrics};

const FIRST_LOOK_AFTER: Duration = Duration::from_millis(50);
const TRIVIAL_US_MAX: u64 = 500_000;
const NOT_TRIVIAL: &str = "the query must wait for its resource group after all";
/// How admission begins each refusal.
const BUSY: &str = "busy: ";
const OUT_OF_TIME: &str =
    "busy: the wait for admission took nearly all of the statement's timeout; try again in 5 s";

pub struct Admission {
    pub metrics: GroupMetrics,
    began: Instant,
    state: Mutex<State>,
}

struct State {
    queue: AdmissionQueue,
    waiters: FxHashMap<Ticket, oneshot::Sender<Result<()>>>,
}

/// A place in the queue and then among the running, which is given up on drop.
pub struct Permit {
    admission: Arc<Admission>,
    ticket: Ticket,
    priority: Priority,
    limits: ShareLimits,
    meter: GroupMeter,
    /// It seemed too trivial to count toward its group's `concurrency`.
    pub has_passed_its_group: bool,
    resumption: Option<oneshot::Receiver<Result<()>>>,
}

/// A place at a share's gate and then behind it, which is given up on drop.
pub struct Pass {
    admission: Arc<Admission>,
    ticket: Ticket,
    share: ShareId,
    /// It counts toward the longest wait.
    pub held_for: Duration,
    end: End,
}

/// Ends a query that has passed its group, once it has used too much CPU time for that.
pub fn check_trivial(cpu_us: u64) -> Result<()> {
    if cpu_us > TRIVIAL_US_MAX { Err(Code::Busy.error(NOT_TRIVIAL)) } else { Ok(()) }
}

pub fn was_not_trivial(error: &Error) -> bool {
    error.code == Code::Busy && error.message == NOT_TRIVIAL
}

pub fn out_of_time() -> Error {
    Code::Busy.error(OUT_OF_TIME)
}

pub fn has_run_out_of_time(error: &Error) -> bool {
    error.code == Code::Busy && error.message == OUT_OF_TIME
}

impl Admission {
    pub fn new(limits: AdmissionLimits, coordinator: Incarnation) -> Arc<Admission> {
        let state = State { queue: AdmissionQueue::new(limits, coordinator), waiters: FxHashMap::default() };
        Arc::new(Admission { metrics: GroupMetrics::new(), began: Instant::now(), state: Mutex::new(state) })
    }

    /// Returns at once, unless the share is overloaded.
    pub async fn approach(
        self: &Arc<Self>,
        ticket: Ticket,
        (group, share): (&str, Share),
        cohort: Cohort,
        refused_at: tokio::time::Instant,
    ) -> Result<Pass> {
        let (waiter, verdict) = oneshot::channel();
        let mut pass = Pass {
            admission: self.clone(),
            ticket,
            share: share.id,
            held_for: Duration::ZERO,
            end: End::Other,
        };
        self.step(|state, now| {
            state.waiters.insert(ticket, waiter);
            state.queue.approach(now, ticket, share, cohort)
        });
        let (began, _waiting) = (Instant::now(), verdict.is_empty().then(|| self.metrics.hold(group)));
        let verdict = match tokio::time::timeout_at(refused_at, verdict).await {
            Ok(verdict) => verdict.expect("a waiter is kept until its verdict"),
            Err(_) => Err(out_of_time()),
        };
        verdict.inspect_err(|_| self.metrics.refuse(group))?;
        pass.held_for = began.elapsed();
        Ok(pass)
    }

    /// `group` is the name under which it is counted. While it waits, `on_wait` is told why, and for how long it has.
    pub async fn enter(
        self: &Arc<Self>,
        ticket: Ticket,
        (group, share): (&str, Share),
        estimate: Estimate,
        (wait_max, waited): (Duration, Duration),
        refused_at: tokio::time::Instant,
        on_wait: impl Fn(Wait, Duration),
    ) -> Result<Permit> {
        let (waiter, verdict) = oneshot::channel();
        let meter = self.metrics.arrive(group);
        let mut permit = {
            let mut state = self.state.lock();
            state.waiters.insert(ticket, waiter);
            let (priority, verdicts) = state.queue.arrive(self.began.elapsed(), ticket, share, estimate);
            state.announce(verdicts);
            Permit {
                admission: self.clone(),
                ticket,
                priority,
                limits: share.limits,
                meter,
                has_passed_its_group: false,
                resumption: None,
            }
        };
        let time_max = refused_at.duration_since(tokio::time::Instant::now());
        let wait_left = wait_max.saturating_sub(waited);
        let verdict = async {
            tokio::select! {
                biased;
                verdict = verdict => verdict,
                never = self.watch_obstacle(ticket, on_wait) => match never {},
            }
        };
        let verdict = match tokio::time::timeout(wait_left.min(time_max), verdict).await {
            Ok(verdict) => verdict.expect("a waiter is kept until its verdict"),
            Err(_) if time_max < wait_left => Err(out_of_time()),
            Err(_) => Err(wait_ran_out(wait_max)),
        };
        verdict.inspect_err(|_| permit.meter.refuse())?;
        permit.meter.admit();
        permit.priority = self.state.lock().queue.admitted(self.began.elapsed(), permit.priority);
        Ok(permit)
    }

    /// Ever more rarely, so that a long queue costs little, and the last look is in the wait's second half.
    async fn watch_obstacle(&self, ticket: Ticket, on_wait: impl Fn(Wait, Duration)) -> Infallible {
        let began = Instant::now();
        loop {
            let obstacle = {
                let state = self.state.lock();
                state.waiters.get(&ticket).and_then(|_| state.queue.obstacle(ticket))
            };
            obstacle.into_iter().for_each(|obstacle| on_wait(obstacle, began.elapsed()));
            tokio::time::sleep(began.elapsed().max(FIRST_LOOK_AFTER)).await;
        }
    }

    pub fn observe(&self, report: InFlight) {
        self.step(|state, now| state.queue.observe(now, report));
    }

    pub fn report(&self, coordinator: Incarnation) -> InFlight {
        self.state.lock().queue.report(coordinator)
    }

    pub fn tick(&self, effective_cores: f64, workers: usize) {
        self.step(|state, now| state.queue.tick(now, effective_cores, workers));
    }

    pub fn alter(&self, groups: impl Iterator<Item = Share>) {
        let mut state = self.state.lock();
        groups.for_each(|share| state.queue.alter(self.began.elapsed(), share));
    }

    /// On all coordinators.
    pub fn running_and_waiting(&self, share: ShareId) -> (usize, usize) {
        self.state.lock().queue.running_and_waiting(share)
    }

    pub fn occupancy(&self) -> Occupancy {
        self.state.lock().queue.occupancy()
    }

    fn step(&self, event: impl FnOnce(&mut State, Duration) -> Vec<Verdict>) {
        let mut state = self.state.lock();
        let verdicts = event(&mut state, self.began.elapsed());
        state.announce(verdicts);
    }
}

impl State {
    fn announce(&mut self, verdicts: Vec<Verdict>) {
        for (ticket, verdict) in verdicts {
            if let Some(waiter) = self.waiters.remove(&ticket) {
                let _ = waiter.send(verdict);
            }
        }
    }
}

impl Permit {
    pub fn urgency(&self) -> Urgency {
        self.priority.urgency(self.admission.began.elapsed())
    }

    pub fn limits(&self) -> ShareLimits {
        self.limits
    }

    /// Takes the query out of the work in flight.
    pub fn rest(&self) {
        self.admission.step(|state, _| state.queue.rest(self.ticket));
    }

    /// Asks for room again, after a rest.
    pub fn resume(&mut self) {
        let (waiter, verdict) = oneshot::channel();
        self.resumption = Some(verdict);
        self.admission.step(|state, _| {
            state.waiters.insert(self.ticket, waiter);
            state.queue.resume(self.ticket)
        });
    }

    /// Ends once for each [`resume`](Self::resume), when there is room. Nothing is lost if the future is dropped.
    pub async fn resumed(&mut self) {
        let Some(verdict) = &mut self.resumption else { return std::future::pending().await };
        verdict.await.expect("a waiter is kept until its verdict").expect("what has begun is not refused");
        self.resumption = None;
    }

    /// Notes that this much of the query's estimated work has finished, and what that really took.
    pub fn progress(&mut self, cost_us: u64, cpu_us: u64) {
        self.meter.charge(cpu_us);
        self.admission.step(|state, now| {
            state.queue.charge(self.ticket, cpu_us, &mut self.priority);
            state.queue.progress(now, self.ticket, cost_us)
        });
    }
}

impl Pass {
    pub fn end<T>(mut self, outcome: &Result<T>) {
        self.end = match outcome {
            Ok(_) => End::Answered,
            Err(error) if error.code == Code::Busy && error.message.starts_with(BUSY) => End::Refused,
            Err(_) => End::Other,
        };
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.admission.step(|state, now| {
            // A waiter that is still there may be its permit's.
            if state.waiters.get(&self.ticket).is_some_and(oneshot::Sender::is_closed) {
                state.waiters.remove(&self.ticket);
            }
            state.queue.depart(now, self.ticket, self.share, self.end)
        });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.admission.step(|state, now| {
            state.waiters.remove(&self.ticket);
            state.queue.leave(now, self.ticket)
        });
    }
}
