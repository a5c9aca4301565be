//! What every worker has in flight, how fast it is, and whether it can take more.
//!
//! A worker's *backlog* is the cost of the attempts that it has been given and has not finished. It has two parts:
//!
//! ```text
//! intended: this coordinator's attempts     charged by `reserve` at once, and taken off by `release`
//! observed: other coordinators' attempts    from the worker's last reply, and aged by `tick`
//! ```
//!
//! Charging at once is what prevents herding: of 150 queries that arrive together, each sees the choices of those
//! before it. Every `reserve` is followed by one `release` of the same cost, so an idle tracker's intended load is
//! zero.
//!
//! Work in the foreground does not wait for a backlog in the background, and so is shown next to none of it. Otherwise every
//! dashboard would go to the one worker that has least of a long job left.

mod failure_detector;
mod hedge_budget;
mod speed_factors;

use std::time::Duration;

use berth_protocol::query::WorkerLoad;
use berth_types::{WorkerId, Zone};

use self::failure_detector::FailureDetector;
use self::hedge_budget::HedgeBudget;
use self::speed_factors::SpeedFactors;
pub use self::speed_factors::SpeedSample;
use crate::placement::{Choice, Health, Policy, Work, WorkerView};
use crate::supervisor::{Cause, HedgeReason};
use crate::tuning::FOREGROUND_US_FOR_EACH_THREAD;
use crate::tuning::hedging::CONGESTED_US;
use crate::tuning::lease::TERM;
use crate::tuning::load::{
    BACKGROUND_DELAY_MAX, RECENT_HALF_LIFE, SLOWDOWN_NOTICED, SPEED_SAMPLE_COST_US_MIN,
};

/// One coordinator's record of every worker, which all its queries share.
#[derive(Default)]
pub struct LoadTracker {
    workers: Vec<WorkerState>,
    /// Derived from `workers`, and kept ready because every placement copies it.
    views: Vec<WorkerView>,
    median_slowdown: f32,
    failure_detector: FailureDetector,
    speed_factors: SpeedFactors,
    hedge_budget: HedgeBudget,
}

/// What the catalog says of a worker.
#[derive(Debug, Clone, Copy)]
pub struct Membership {
    pub zone: Zone,
    pub cores: u32,
    pub is_removed: bool,
}

/// What attempts add to their worker's backlog.
#[derive(Debug, Clone, Copy, Default)]
pub struct Burden {
    pub cost_us: u64,
    /// The part of that which will run in the background.
    pub background_us: u64,
}

impl Burden {
    pub fn new(cost_us: u64, is_background: bool, cores: u32) -> Burden {
        let foreground_us = if is_background { 0 } else { FOREGROUND_US_FOR_EACH_THREAD * u64::from(cores) };
        Burden { cost_us, background_us: cost_us.saturating_sub(foreground_us) }
    }
}

struct WorkerState {
    membership: Membership,
    intended_us: u64,
    intended_background_us: u64,
    /// All that this coordinator has given the worker's foreground, fading with age.
    recent_us: f32,
    observed: WorkerLoad,
    /// Whether `observed` has come in since the last tick.
    is_fresh: bool,
    /// The whole backlog at the last renewal, which is all that the least-loaded baseline may know.
    reported_us: u64,
    /// The last call failed, and none has been answered since.
    is_unreachable: bool,
    /// Probes have gone unanswered for longer than the failure detector's timeout.
    is_unresponsive: bool,
    renewed_at: Duration,
    /// When it last answered a renewal after more than a lease's term without one.
    lapsed_at: Option<Duration>,
}

/// A worker's health, with its cause.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Up,
    Refilling,
    Stopping,
    /// It does not answer probes, or its disk has stalled.
    Unresponsive,
    /// It answers, but no coordinator answers its heartbeats.
    OutOfTouch,
    DiskFailed,
    Unreachable,
    Removed,
}

impl LoadTracker {
    /// Workers are numbered densely, so a new one must be the next.
    pub fn set_membership(&mut self, now: Duration, worker: WorkerId, membership: Membership) {
        if worker.index() == self.workers.len() {
            self.workers.push(WorkerState::idle(now, membership));
            self.views.push(WorkerView::idle(membership.zone, membership.cores));
        }
        self.update(worker, |state| state.membership = membership);
    }

    /// Charges an attempt to its worker, and returns the backlog that the attempt finds there.
    pub fn reserve(
        &mut self,
        worker: WorkerId,
        Burden { cost_us, background_us }: Burden,
        cause: Cause,
    ) -> u64 {
        if cause == Cause::First {
            self.hedge_budget.earn(cost_us);
        }
        let backlog_us = self.views[worker.index()].backlog_us;
        self.update(worker, |state| {
            state.intended_us += cost_us;
            state.intended_background_us += background_us;
            state.recent_us += (cost_us - background_us) as f32;
        });
        backlog_us
    }

    pub fn release(&mut self, worker: WorkerId, Burden { cost_us, background_us }: Burden) {
        self.update(worker, |state| {
            state.intended_background_us -= background_us;
            state.intended_us =
                state.intended_us.checked_sub(cost_us).expect("a reservation is released once")
        });
    }

    /// Takes the outcome of a call to the worker: the load in its reply, or None if there was no reply.
    pub fn observe(&mut self, worker: WorkerId, load: Option<WorkerLoad>) {
        self.update(worker, |state| {
            state.is_unreachable = load.is_none();
            state.is_fresh = load.is_some();
            state.observed = load.unwrap_or(state.observed);
        });
    }

    pub fn observe_renewal(&mut self, now: Duration, worker: WorkerId, load: Option<WorkerLoad>) {
        self.observe(worker, load);
        let state = &mut self.workers[worker.index()];
        state.reported_us = state.intended_us + state.observed.others_us;
        if load.is_some() && now.saturating_sub(std::mem::replace(&mut state.renewed_at, now)) > TERM {
            state.lapsed_at = Some(now);
        }
    }

    /// Takes the attempts of one fragment that read whole partitions.
    pub fn learn_speeds(&mut self, samples: &[SpeedSample]) {
        self.speed_factors.learn(samples);
    }

    /// `silences` says, by worker, for how long probes have gone unanswered.
    pub fn tick(&mut self, elapsed: Duration, silences: &[Duration]) {
        assert_eq!(silences.len(), self.workers.len());
        let mut slowdowns: Vec<f32> = self.workers.iter().map(|state| state.observed.slowdown).collect();
        if let Some(last) = slowdowns.len().checked_sub(1) {
            self.median_slowdown = *slowdowns.select_nth_unstable_by(last / 2, f32::total_cmp).1;
        }
        let alive = self.views.iter().zip(silences).filter(|(view, _)| view.health != Health::Down);
        self.failure_detector.observe(elapsed, alive.map(|(view, silence)| (view.zone, *silence)));
        let timeout = self.failure_detector.timeout();
        for (worker, silence) in (0..).map(WorkerId).zip(silences) {
            self.update(worker, |state| {
                state.age(elapsed);
                state.is_unresponsive = *silence >= timeout;
            });
        }
    }

    /// By worker. Slowdowns are relative to the median worker's.
    pub fn views(&self) -> &[WorkerView] {
        &self.views
    }

    /// The workers that are not known to be down.
    pub fn reachable(&self) -> Vec<(WorkerId, Zone)> {
        let views = (0..).map(WorkerId).zip(&self.views).filter(|(_, view)| view.health != Health::Down);
        views.map(|(worker, view)| (worker, view.zone)).collect()
    }

    /// The workers as placement should see them for this `work`.
    pub fn views_for(&self, work: &[Work], policy: Policy) -> Vec<WorkerView> {
        let costs_us = work.iter().map(|work| work.cost_us);
        let mean_us = costs_us.clone().sum::<f32>() / self.views.len() as f32;
        // A light fragment's time goes in fixed costs and queues, of which speed factors say nothing.
        let is_heavy = mean_us > SPEED_SAMPLE_COST_US_MIN;
        let instance_us = costs_us.fold(mean_us, f32::max);
        let view = |(worker, (view, state)): (WorkerId, (&WorkerView, &WorkerState))| {
            if policy.choice == Choice::LeastLoaded {
                return WorkerView { backlog_us: state.reported_us, slowdown: 1.0, ..*view };
            }
            let factor =
                if is_heavy && policy.uses_speed_factors { self.speed_factors.of(worker) } else { 1.0 };
            // Squared, because giving a slow worker too little wastes part of one machine, while giving it too
            // much sets every query's latency.
            let slowdown = view.slowdown * view.slowdown * factor;
            WorkerView { slowdown, backlog_us: view.backlog_us - state.passed_us(instance_us), ..*view }
        };
        (0..).map(WorkerId).zip(self.views.iter().zip(&self.workers)).map(view).collect()
    }

    /// With the slowdown that all workers have in common put back, as when they share a host.
    pub fn absolute_views(&self) -> Vec<WorkerView> {
        let absolute =
            |view: &WorkerView| WorkerView { slowdown: view.slowdown * self.median_slowdown, ..*view };
        self.views.iter().map(absolute).collect()
    }

    pub fn status(&self, worker: WorkerId) -> Status {
        self.workers[worker.index()].status()
    }

    /// Whether the worker's running attempts should be hedged.
    pub fn is_suspected(&self, worker: WorkerId) -> bool {
        let state = &self.workers[worker.index()];
        state.is_unresponsive
            || state.is_unreachable
            || state.observed.has_failed_disk
            || state.observed.has_stalled_disk
    }

    /// None if the worker has said that it is stopping, or had long stopped answering: then its end is not counted
    /// against any query.
    pub fn zone_if_in_service(&self, now: Duration, worker: WorkerId) -> Option<Zone> {
        let state = &self.workers[worker.index()];
        let was_gone = state.is_unresponsive && now.saturating_sub(state.renewed_at) > TERM;
        (!state.observed.is_draining && !was_gone).then_some(state.membership.zone)
    }

    /// How long probes may now go unanswered before a worker is suspected.
    pub fn suspicion_timeout(&self) -> Duration {
        self.failure_detector.timeout()
    }

    /// Whether this coordinator's lease on the worker may have run out in the last `within`.
    pub fn may_have_lapsed(&self, now: Duration, worker: WorkerId, within: Duration) -> bool {
        let state = &self.workers[worker.index()];
        now.saturating_sub(state.renewed_at) > TERM
            || state.lapsed_at.is_some_and(|at| now.saturating_sub(at) < within)
    }

    /// Takes the hedge's cost from the budget, if that allows it. A straggler on a sound worker is late for its work or
    /// for its queue, so it is hedged only with cores that nobody wants.
    pub fn try_hedge(&mut self, why: HedgeReason, of: WorkerId, cost_us: u64) -> bool {
        let adds_load = why == HedgeReason::Straggler
            && self.views[of.index()].slowdown < SLOWDOWN_NOTICED
            && self.is_congested();
        !adds_load && self.hedge_budget.try_spend(why, cost_us, &self.views)
    }

    /// Whether most workers have a long queue, in whichever tier.
    fn is_congested(&self) -> bool {
        let up = self.views.iter().filter(|view| view.health == Health::Up);
        let has_queue = |view: &&WorkerView| view.backlog_us > CONGESTED_US * u64::from(view.cores);
        2 * up.clone().filter(has_queue).count() > up.count()
    }

    /// The cores that workers really get, which is fewer than they have where they share hosts.
    pub fn effective_cores(&self) -> f64 {
        let up = self.workers.iter().zip(&self.views).filter(|(_, view)| view.health != Health::Down);
        up.map(|(state, view)| f64::from(view.cores) / f64::from(state.observed.slowdown)).sum()
    }

    /// All that has been reserved and not released.
    pub fn intended_us(&self) -> u64 {
        self.workers.iter().map(|state| state.intended_us).sum()
    }

    fn update(&mut self, worker: WorkerId, change: impl FnOnce(&mut WorkerState)) {
        let state = &mut self.workers[worker.index()];
        change(state);
        state.observed.others_background_us =
            state.observed.others_background_us.min(state.observed.others_us);
        let slowdown = state.observed.slowdown / self.median_slowdown.max(1.0);
        self.views[worker.index()] = WorkerView {
            zone: state.membership.zone,
            cores: state.membership.cores,
            health: state.status().health(),
            backlog_us: state.intended_us + state.observed.others_us,
            recent_us: state.recent_us,
            slowdown: if slowdown < SLOWDOWN_NOTICED { 1.0 } else { slowdown },
        };
    }
}

impl Status {
    fn health(self) -> Health {
        match self {
            Status::Up => Health::Up,
            // A last resort. Even with a failed disk, a worker can still answer from its cache.
            Status::Refilling
            | Status::Stopping
            | Status::Unresponsive
            | Status::OutOfTouch
            | Status::DiskFailed => Health::Suspect,
            Status::Unreachable | Status::Removed => Health::Down,
        }
    }
}

impl WorkerState {
    fn idle(now: Duration, membership: Membership) -> WorkerState {
        WorkerState {
            membership,
            intended_us: 0,
            intended_background_us: 0,
            recent_us: 0.0,
            observed: WorkerLoad {
                others_us: 0,
                others_background_us: 0,
                slowdown: 1.0,
                is_draining: false,
                has_failed_disk: false,
                has_stalled_disk: false,
                is_out_of_touch: false,
                is_refilling: false,
            },
            is_fresh: false,
            reported_us: 0,
            is_unreachable: false,
            is_unresponsive: false,
            renewed_at: now,
            lapsed_at: None,
        }
    }

    fn status(&self) -> Status {
        match self {
            _ if self.membership.is_removed => Status::Removed,
            _ if self.is_unreachable => Status::Unreachable,
            _ if self.observed.has_failed_disk => Status::DiskFailed,
            _ if self.observed.is_out_of_touch => Status::OutOfTouch,
            _ if self.is_unresponsive || self.observed.has_stalled_disk => Status::Unresponsive,
            _ if self.observed.is_draining => Status::Stopping,
            _ if self.observed.is_refilling => Status::Refilling,
            _ => Status::Up,
        }
    }

    /// The part of the backlog that an instance of this cost does not wait for.
    fn passed_us(&self, instance_us: f32) -> u64 {
        if Burden::new(instance_us as u64, false, self.membership.cores).background_us > 0 {
            return 0;
        }
        let background_us = self.intended_background_us + self.observed.others_background_us;
        background_us.saturating_sub((BACKGROUND_DELAY_MAX * instance_us) as u64)
    }

    fn age(&mut self, elapsed: Duration) {
        self.recent_us *= 0.5f32.powf(elapsed.div_duration_f32(RECENT_HALF_LIFE));
        // A worker that is avoided for its backlog sends no replies, and would be avoided long after it is idle.
        if !std::mem::take(&mut self.is_fresh) {
            let done_us = elapsed.as_micros() as f32 * self.membership.cores as f32 / self.observed.slowdown;
            self.observed.others_us = self.observed.others_us.saturating_sub(done_us as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_straggler_is_hedged_unless_most_workers_have_long_queues() {
        let mut tracker = LoadTracker::default();
        for worker in (0..3).map(WorkerId) {
            let membership = Membership { zone: Zone(0), cores: 1, is_removed: false };
            tracker.set_membership(Duration::ZERO, worker, membership);
        }
        let hedges = [0, 1].map(|worker| {
            tracker.reserve(WorkerId(worker), Burden { cost_us: 2_000_000, background_us: 0 }, Cause::First);
            [HedgeReason::Straggler, HedgeReason::Suspected]
                .map(|why| tracker.try_hedge(why, WorkerId(0), 1000))
        });
        assert_eq!(hedges, [[true, true], [false, true]]);
    }

    #[test]
    fn beside_jobs_only_a_slow_workers_straggler_is_hedged() {
        let mut tracker = LoadTracker::default();
        for worker in (0..3).map(WorkerId) {
            let membership = Membership { zone: Zone(0), cores: 1, is_removed: false };
            tracker.set_membership(Duration::ZERO, worker, membership);
            tracker.reserve(worker, Burden::new(2_000_000, true, 1), Cause::First);
        }
        tracker.observe(WorkerId(2), Some(WorkerLoad { slowdown: 5.0, ..tracker.workers[2].observed }));
        let hedges = [0, 2].map(|worker| tracker.try_hedge(HedgeReason::Straggler, WorkerId(worker), 1000));
        assert_eq!(hedges, [false, true]);
    }

    #[test]
    fn only_long_work_sees_a_backlog_in_the_background() {
        let mut tracker = LoadTracker::default();
        for (worker, is_background) in [(WorkerId(0), true), (WorkerId(1), false)] {
            let membership = Membership { zone: Zone(0), cores: 1, is_removed: false };
            tracker.set_membership(Duration::ZERO, worker, membership);
            tracker.reserve(worker, Burden::new(5_000_000, is_background, 1), Cause::First);
        }
        let seen_ms = |cost_us| {
            let work = Work { partition: 0, skew_split: None, cost_us, may_be_copied: true };
            Vec::from_iter(
                tracker.views_for(&[work], Policy::default()).iter().map(|it| it.backlog_us / 1000),
            )
        };
        assert_eq!([seen_ms(8_000.0), seen_ms(800_000.0)], [[2, 152], [5000, 5000]]);
    }
}
