//! When a query may start. It passes two queues, in this order:
//!
//! ```text
//! arrive ─► deadline ─► pacer ──────────────────────► capacity ──────────────────► admitted
//!                       earliest deadline first,      by class and share,              or refused
//!                       while workers have enough     while too much is in flight      as busy
//! ```
//!
//! The pacer only orders queries, and keeps workers' queues short. Capacity is the hard bound. Every query that
//! arrives gets exactly one verdict within `wait_max`, unless it leaves first or is a *job*: a costly write,
//! whose caller bounds the wait by the statement's timeout. One that has rested gets another verdict each time it resumes.
//!
//! Every role or resource group has a [share](Share), with a pacer and queues of its own. Admission sees to it that
//! each has work on the workers, and they divide their time by weight.

mod capacity;
mod deadlines;
mod elsewhere;
mod habits;
mod pacing;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use berth_protocol::coordinators::{InFlight, ShareInFlight};
use berth_protocol::query::Urgency;
use berth_types::{Incarnation, Result, Share, ShareId};

pub use self::capacity::wait_ran_out;
use self::capacity::{CapacityQueue, Claim, Class, Rules};
use self::deadlines::{Concurrency, Deadlines};
use self::elsewhere::Elsewhere;
use self::habits::Habits;
use self::pacing::{Pacer, PacerLimits, Window};
use crate::tuning::FIXED_COST_US;
use crate::tuning::admission::{
    COSTLY_CLUSTER_US, GIVES_WAY_ONE_IN, HEAVY_CLUSTER_US, HEAVY_COST_US_MIN, INSTANCES_FOR_EACH_WORKER_MIN,
    LIGHT_COST_US_MAX, OWN_PART_MIN, REPORT_LIFE,
};
use crate::tuning::shares::OVERDUE_WINDOWS;

/// The caller's name for a query.
pub type Ticket = u64;
/// The query may start, or is refused with 53000.
pub type Verdict = (Ticket, Result<()>);

#[derive(Debug, Clone)]
pub struct AdmissionLimits {
    /// Under load, queries that are too costly to be answered in this time give way to those that can be.
    pub latency_goal: Duration,
    /// Queries are held back, for a bounded time, while the workers have work queueing for this long.
    pub workers_queue: Duration,
    /// The estimated work in flight, over all coordinators, may keep the workers busy for this long.
    pub work_in_flight: Duration,
    /// On this coordinator.
    pub running_max: usize,
    /// On this coordinator, for each class of cost and each share.
    pub waiting_max: usize,
    pub wait_max: Duration,
    /// Those of the coordinator's settings, for users whom the catalog puts in none.
    pub groups: Vec<ResourceGroup>,
}

#[derive(Debug, Clone)]
pub struct ResourceGroup {
    pub name: String,
    pub users: Vec<String>,
    pub weight: NonZeroU32,
}

/// What a query is expected to ask of the workers.
#[derive(Debug, Clone, Copy)]
pub struct Estimate {
    /// A low estimate, which decides who goes first.
    pub least_us: u64,
    /// The best one, which decides how many run at once.
    pub likely_us: u64,
    /// Whether it reads any table.
    pub scans: bool,
    /// Whether its rows go to a table.
    pub writes: bool,
}

/// A query's place in the order, here and on the workers.
#[derive(Debug, Clone, Copy)]
pub struct Priority {
    deadline: Duration,
    is_background: bool,
    is_batch_if_long: bool,
    share: Share,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Occupancy {
    pub running: usize,
    pub waiting: usize,
    pub in_flight_us: u64,
}

/// One coordinator's queries that wait or run. Each method returns the verdicts that it has reached.
pub struct AdmissionQueue {
    limits: AdmissionLimits,
    deadlines: Deadlines,
    /// One for each share that is active.
    pacers: BTreeMap<ShareId, Pacer>,
    habits: Habits,
    /// All that have arrived and not left.
    queries: BTreeMap<Ticket, Query>,
    /// The queries in the pacer, with the times at which they arrived.
    paced: BTreeMap<Ticket, (Duration, Claim)>,
    capacity: CapacityQueue,
    /// Other coordinators' last reports, with the times at which they came.
    others: BTreeMap<Incarnation, (Duration, InFlight)>,
    cores: f64,
    workers: usize,
}

struct Query {
    share: ShareId,
    used_us: u64,
}

impl Default for AdmissionLimits {
    fn default() -> AdmissionLimits {
        AdmissionLimits {
            latency_goal: Duration::from_secs(3),
            workers_queue: Duration::from_millis(30),
            work_in_flight: Duration::from_secs(2),
            running_max: 512,
            waiting_max: 512,
            wait_max: Duration::from_secs(20),
            groups: Vec::new(),
        }
    }
}

impl Estimate {
    /// Whether it reads no table, and computes little.
    pub fn is_trivial(self) -> bool {
        !self.scans && self.likely_us <= LIGHT_COST_US_MAX
    }
}

impl Priority {
    pub fn urgency(self, now: Duration) -> Urgency {
        let deadline_in_us = self.deadline.as_micros() as i64 - now.as_micros() as i64;
        let Priority { is_background, is_batch_if_long, share, .. } = self;
        Urgency { deadline_in_us, is_background, is_batch_if_long, share }
    }
}

impl AdmissionQueue {
    pub fn new(limits: AdmissionLimits, coordinator: Incarnation) -> AdmissionQueue {
        let AdmissionLimits { latency_goal, running_max, waiting_max, wait_max, .. } = limits;
        AdmissionQueue {
            deadlines: Deadlines::new(latency_goal, wait_max / 2),
            pacers: BTreeMap::new(),
            habits: Habits::default(),
            queries: BTreeMap::new(),
            paced: BTreeMap::new(),
            capacity: CapacityQueue::new(Rules { coordinator, running_max, waiting_max, wait_max }),
            others: BTreeMap::new(),
            cores: 1.0,
            workers: 0,
            limits,
        }
    }

    pub fn arrive(
        &mut self,
        now: Duration,
        ticket: Ticket,
        share: Share,
        estimate: Estimate,
    ) -> (Priority, Vec<Verdict>) {
        let Estimate { least_us, likely_us, scans, writes } = estimate;
        self.activate(now, share);
        // A guess alone sends no query to the background, but it must not fill the room of those that are surely cheaper.
        let class = self.class_of(least_us).max(self.class_of(likely_us).min(Class::Costly));
        let is_job = writes && class >= Class::Costly;
        let is_batch_if_long = writes || !self.habits.note(now, share.id, class >= Class::Costly);
        let class = if is_job { Class::Heavy } else { class };
        // Workers let the usual queries pass a far costlier one, so those need not wait for it here.
        let ahead_us = (least_us as f64 * (1.0 - self.deadlines.unusualness(least_us))) as u64;
        let slack = self.deadlines.allot(least_us, self.concurrency(share.id)).min(self.wait_max(share) / 2);
        let deadline = match class {
            Class::Heavy => now + slack,
            _ => now + slack.min(self.limits.latency_goal / GIVES_WAY_ONE_IN),
        };
        let is_background = class == Class::Heavy;
        let priority = Priority { deadline, is_background, is_batch_if_long, share };
        self.queries.insert(ticket, Query { share: share.id, used_us: 0 });
        self.paced.insert(ticket, (now, Claim { class, cost_us: likely_us, share: share.id, is_job }));
        let pacer = self.pacers.get_mut(&share.id).expect("it is active");
        let released = match (scans, class) {
            // A query that reads no table, such as the rows of an INSERT, is hardly noticed by workers.
            (false, _) => vec![ticket],
            // Such a group has one line over all coordinators.
            _ if share.limits.concurrency.is_some() => vec![ticket],
            // No query waits behind work that runs in the background.
            (true, Class::Heavy) => pacer.arrive(now, ticket, deadline, 0),
            (true, _) => pacer.arrive(now, ticket, deadline, ahead_us),
        };
        (priority, self.pass_on(released))
    }

    /// A group's new limits hold for the queries that wait already, from the next tick.
    pub fn alter(&mut self, now: Duration, share: Share) {
        if self.capacity.is_active(share.id) && self.here(share.id).waiting > 0 {
            self.activate(now, share);
        }
    }

    /// The place on the workers of a query that is admitted now. A wait behind its own share earns it none before others.
    pub fn admitted(&self, now: Duration, priority: Priority) -> Priority {
        match self.capacity.has_rival(priority.share.id) {
            true => Priority { deadline: priority.deadline.max(now), ..priority },
            false => priority,
        }
    }

    /// Notes that this much of a running query's estimated work has finished.
    pub fn progress(&mut self, now: Duration, ticket: Ticket, cost_us: u64) -> Vec<Verdict> {
        let released = self.pacer_of(ticket).map(|pacer| pacer.progress(now, ticket, cost_us));
        self.pass_on(released.unwrap_or_default())
    }

    /// Notes CPU time that a running query has really used. One that outruns its estimate is *demoted*: it counts as
    /// what it has turned out to be, and if that is heavy, the rest of it runs in the background.
    pub fn charge(&mut self, ticket: Ticket, cpu_us: u64, priority: &mut Priority) {
        let Some(query) = self.queries.get_mut(&ticket) else { return };
        query.used_us += cpu_us;
        let used_us = query.used_us;
        let class = self.class_of(used_us);
        self.capacity.raise(ticket, class, used_us);
        priority.is_background |= class == Class::Heavy;
    }

    /// A running query has nothing for the workers to do until its client reads on.
    pub fn rest(&mut self, ticket: Ticket) -> Vec<Verdict> {
        self.capacity.rest(ticket)
    }

    /// It is to start no work until its next verdict, which is never a refusal.
    pub fn resume(&mut self, ticket: Ticket) -> Vec<Verdict> {
        self.capacity.resume(ticket)
    }

    /// Must be called for every query that has arrived, whether it was running, waiting or refused.
    pub fn leave(&mut self, now: Duration, ticket: Ticket) -> Vec<Verdict> {
        self.paced.remove(&ticket);
        let mut verdicts = self.capacity.leave(ticket);
        let released = self.pacer_of(ticket).map(|pacer| pacer.leave(now, ticket));
        self.queries.remove(&ticket);
        verdicts.extend(self.pass_on(released.unwrap_or_default()));
        verdicts
    }

    /// Takes another coordinator's [`report`](Self::report).
    pub fn observe(&mut self, now: Duration, report: InFlight) {
        self.others.insert(report.coordinator, (now, report));
        self.add_up_reports();
    }

    fn add_up_reports(&mut self) {
        self.capacity.observe(Elsewhere::of(self.others.values().map(|(_, report)| report)));
    }

    pub fn report(&self, coordinator: Incarnation) -> InFlight {
        let Occupancy { running, waiting, in_flight_us } = self.occupancy();
        let shares = self.pacers.keys().map(|share| self.here(*share)).collect();
        InFlight { coordinator, cost_us: in_flight_us, queries: running + waiting, shares }
    }

    pub fn tick(&mut self, now: Duration, effective_cores: f64, workers: usize) -> Vec<Verdict> {
        (self.cores, self.workers) = (effective_cores.max(1.0), workers);
        self.others.retain(|_, (heard, _)| now.saturating_sub(*heard) < REPORT_LIFE);
        for (share, _) in self.pacers.iter().filter(|(_, pacer)| pacer.waiting() > 0) {
            self.capacity.keep_active(now, *share);
        }
        let total_us = (self.limits.work_in_flight.as_micros() as f64 * self.cores) as u64;
        self.add_up_reports();
        self.habits.forget_old(now);
        let mut verdicts = self.capacity.tick(now, total_us);
        self.pacers.retain(|share, _| self.capacity.is_active(*share));
        let windows = Vec::from_iter(self.pacers.keys().map(|share| self.window(*share)));
        let pacers = self.pacers.values_mut().zip(windows);
        let released = pacers.flat_map(|(pacer, window)| pacer.tick(now, window)).collect();
        verdicts.extend(self.pass_on(released));
        verdicts
    }

    /// How many of a share's queries run and how many wait, on all coordinators.
    pub fn running_and_waiting(&self, share: ShareId) -> (usize, usize) {
        let (here, others) = (
            self.capacity.is_active(share).then(|| self.here(share)),
            self.capacity.elsewhere().share(share),
        );
        let (running, waiting) = here.map_or((0, 0), |here| (here.running, here.waiting));
        (running + others.running, waiting + others.waiting)
    }

    pub fn occupancy(&self) -> Occupancy {
        Occupancy {
            running: self.capacity.running(),
            waiting: self.paced.len() + self.capacity.waiting(),
            in_flight_us: self.capacity.in_flight_us(),
        }
    }

    fn activate(&mut self, now: Duration, share: Share) {
        self.capacity.activate(now, share);
        let (AdmissionLimits { latency_goal, waiting_max, .. }, wait_max) =
            (&self.limits, self.wait_max(share));
        let overdue_max = (*latency_goal / 3).min(wait_max / 4);
        let limits = PacerLimits { waiting_max: *waiting_max, overdue_max, held_max: wait_max / 2 };
        match self.pacers.get_mut(&share.id) {
            Some(pacer) => pacer.set_limits(limits),
            None => {
                let mut pacer = Pacer::new(limits);
                pacer.tick(now, self.window(share.id));
                self.pacers.insert(share.id, pacer);
            }
        }
    }

    fn wait_max(&self, share: Share) -> Duration {
        share.limits.wait.unwrap_or(self.limits.wait_max)
    }

    fn pacer_of(&mut self, ticket: Ticket) -> Option<&mut Pacer> {
        self.pacers.get_mut(&self.queries.get(&ticket)?.share)
    }

    /// Of a share that is active.
    fn here(&self, share: ShareId) -> ShareInFlight {
        let mut report = self.capacity.report(share);
        report.waiting += self.pacers.get(&share).map_or(0, Pacer::waiting);
        report
    }

    fn class_of(&self, cost_us: u64) -> Class {
        if cost_us <= LIGHT_COST_US_MAX {
            Class::Light
        } else if cost_us as f64 > HEAVY_COST_US_MIN.max(HEAVY_CLUSTER_US * self.cores) {
            Class::Heavy
        } else if cost_us as f64 > COSTLY_CLUSTER_US * self.cores {
            Class::Costly
        } else {
            Class::Normal
        }
    }

    /// What waits in other shares' queues is not in this one's way.
    fn concurrency(&self, share: ShareId) -> Concurrency {
        let elsewhere = self.capacity.elsewhere();
        let of_others = elsewhere.shares.iter().filter(|(other, _)| **other != share);
        let elsewhere = elsewhere.queries.saturating_sub(of_others.map(|(_, other)| other.waiting).sum());
        Concurrency {
            queries: self.capacity.running() + self.here(share).waiting + elsewhere,
            cores: self.cores,
        }
    }

    fn window(&self, share: ShareId) -> Window {
        // In proportion to their queries, so that clients wait as long on one coordinator as on another.
        let (here, (running, waiting)) = (self.here(share), self.running_and_waiting(share));
        let own_part =
            ((here.running + here.waiting + 1) as f64 / (running + waiting + 1) as f64).max(OWN_PART_MIN);
        let queue_us = self.limits.workers_queue.as_micros() as f64 * self.cores;
        let batches_us = self.workers as f64 * INSTANCES_FOR_EACH_WORKER_MIN * f64::from(FIXED_COST_US);
        let full_us = (queue_us.max(batches_us) * own_part) as u64;
        Window {
            full_us,
            calm_us: (queue_us / 2.0 * own_part) as u64,
            overdue_us: self.capacity.has_rival(share).then_some(full_us.saturating_mul(OVERDUE_WINDOWS)),
        }
    }

    /// Moves queries that the pacer has released into the capacity queue.
    fn pass_on(&mut self, released: Vec<Ticket>) -> Vec<Verdict> {
        let arrive = |ticket| {
            let (arrived, claim) = self.paced.remove(&ticket).expect("the pacer releases a query once");
            self.capacity.arrive(arrived, ticket, claim)
        };
        released.into_iter().flat_map(arrive).collect()
    }
}

#[cfg(test)]
mod tests {
    use berth_types::{FairQueue, ShareLimits};

    use super::*;
    use crate::tuning::shares::of_cores;

    #[test]
    fn a_dashboard_that_costs_far_more_than_the_rest_can_still_meet_the_goal() {
        let mut queue = AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0));
        queue.tick(Duration::ZERO, 8.0, 4);
        let mut slack_ms = |ticket, cost_us| {
            let estimate = Estimate { least_us: cost_us, likely_us: cost_us, scans: true, writes: false };
            queue.arrive(Duration::ZERO, ticket, Share::of_role(""), estimate).0.deadline.as_millis()
        };
        (0..150).for_each(|ticket| _ = slack_ms(ticket, 10_000));
        assert_eq!([slack_ms(150, 400_000), slack_ms(151, 4_000_000)], [500, 10_000]);
    }

    #[test]
    fn usual_queries_wait_for_each_other_and_not_for_far_costlier_ones() {
        let (mut queue, now) =
            (AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0)), Duration::ZERO);
        queue.tick(now, 3.0, 3);
        let goes = |queue: &mut AdmissionQueue, ticket, cost_us| {
            let estimate = Estimate { least_us: cost_us, likely_us: cost_us, scans: true, writes: false };
            !queue.arrive(now, ticket, Share::of_role(""), estimate).1.is_empty()
        };
        for ticket in 0..200 {
            assert!(goes(&mut queue, ticket, 10_000));
            queue.leave(now, ticket);
        }
        assert!((200..207).all(|ticket| goes(&mut queue, ticket, 300_000)));
        assert_eq!((207..250).filter(|ticket| goes(&mut queue, *ticket, 10_000)).count(), 10);
    }

    #[test]
    fn queries_that_may_be_costly_leave_room_for_cheaper_ones() {
        let mut queue = AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0));
        let mut goes = |ticket, least_us, likely_us| {
            let now = Duration::from_millis(100 * ticket);
            queue.tick(now, 3.0, 3);
            !queue
                .arrive(
                    now,
                    ticket,
                    Share::of_role(""),
                    Estimate { least_us, likely_us, scans: false, writes: false },
                )
                .1
                .is_empty()
        };
        let costly =
            (0..100).filter(|ticket| goes(*ticket, [20_000, 200_000][*ticket as usize % 2], 800_000));
        assert!(costly.count() < 50);
        assert!(goes(100, 5_000, 5_000) && goes(101, 50_000, 50_000));
    }

    #[test]
    fn jobs_wait_past_the_limit_at_which_queries_are_refused() {
        let mut queue = AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0));
        queue.tick(Duration::ZERO, 3.0, 3);
        let mut verdicts = Vec::new();
        for ticket in 0..40 {
            let estimate =
                Estimate { least_us: 5_000_000, likely_us: 5_000_000, writes: ticket % 2 == 0, scans: true };
            verdicts.extend(queue.arrive(Duration::ZERO, ticket, Share::of_role(""), estimate).1);
        }
        let (now, admitted_at_once, mut refused) = (Duration::from_secs(200), verdicts.len(), Vec::new());
        verdicts.extend(queue.tick(now, 3.0, 3));
        while let Some((ticket, verdict)) = verdicts.pop() {
            refused.extend(verdict.is_err().then_some(ticket));
            verdicts.extend(queue.leave(now, ticket));
        }
        refused.sort_unstable();
        assert_eq!(refused, Vec::from_iter((admitted_at_once as u64..40).filter(|ticket| ticket % 2 == 1)));
        assert_eq!(queue.occupancy(), Occupancy { running: 0, waiting: 0, in_flight_us: 0 });
    }

    #[test]
    fn a_query_that_outruns_its_estimate_is_demoted() {
        let (mut queue, now) =
            (AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0)), Duration::ZERO);
        queue.tick(now, 8.0, 4);
        let estimate = Estimate { least_us: 5_000, likely_us: 5_000, scans: true, writes: false };
        let (mut priority, _) = queue.arrive(now, 0, Share::of_role(""), estimate);
        let after = [4_000, 96_000, 5_000_000].map(|cpu_us| {
            queue.charge(0, cpu_us, &mut priority);
            (queue.occupancy().in_flight_us, priority.is_background)
        });
        assert_eq!(after, [(5_000, false), (100_000, false), (1_000_000, true)]);
    }

    /// The answers of 60 clients of a group of weight 4 and of 60 others, each on the coordinator that `home` names.
    /// Three cores take queries as a worker does. `error_us` is that of a client's estimate at some step.
    fn shares(
        cost: Duration,
        work_in_flight: Duration,
        home: fn(Ticket) -> usize,
        error_us: fn(Ticket, u32) -> u64,
    ) -> f64 {
        let shares =
            [Share::of_group("a", ShareLimits { weight: 4, ..ShareLimits::DEFAULT }), Share::of_role("b")];
        let limits = AdmissionLimits { work_in_flight, ..AdmissionLimits::default() };
        let mut queues = [0, 1].map(|at| AdmissionQueue::new(limits.clone(), Incarnation(at)));
        let (mut idle, mut answers) = (Vec::from_iter(0..120), [0.0; 2]);
        let (mut priorities, mut on_workers, mut verdicts) =
            (BTreeMap::new(), FairQueue::new(of_cores(3)), Vec::new());
        for step in 0..3000 {
            let now = cost / 3 * step;
            for at in 0..2 {
                let report = queues[1 - at].report(Incarnation(1));
                queues[at].observe(now, report);
                verdicts.extend(queues[at].tick(now, 3.0, 3));
            }
            for client in idle.drain(..) {
                let cost_us = cost.as_micros() as u64 + error_us(client, step);
                let estimate = Estimate { least_us: cost_us, likely_us: cost_us, scans: true, writes: false };
                let (priority, more) =
                    queues[home(client)].arrive(now, client, shares[client as usize % 2], estimate);
                priorities.insert(client, priority);
                verdicts.extend(more);
            }
            for (client, verdict) in verdicts.drain(..) {
                verdict.unwrap();
                let Priority { deadline, share, .. } =
                    queues[home(client)].admitted(now, priorities[&client]);
                on_workers.push(share, (deadline, client), client);
            }
            if let Some((share, client)) = on_workers.pop() {
                on_workers.charge(share, cost.as_micros() as u64);
                verdicts.extend(queues[home(client)].leave(now, client));
                answers[client as usize % 2] += 1.0;
                idle.push(client);
            }
        }
        answers[0] / answers[1]
    }

    #[test]
    fn resource_groups_get_answers_by_their_weights_on_whichever_coordinators() {
        let homes: [fn(Ticket) -> usize; 4] =
            [|_| 0, |it| it as usize / 2 % 2, |it| it as usize % 2, |it| usize::from(it % 4 == 0)];
        let ratios =
            homes.map(|home| shares(Duration::from_millis(135), Duration::from_secs(2), home, |_, _| 0));
        assert!(ratios.iter().all(|ratio| (3.0..5.0).contains(ratio)), "{ratios:?}");
    }

    #[test]
    fn weights_count_though_the_pacer_could_hold_the_whole_backlog() {
        let ratio = shares(Duration::from_millis(20), Duration::from_millis(200), |_| 0, |_, _| 0);
        assert!((3.0..5.0).contains(&ratio), "{ratio}");
    }

    #[test]
    fn weights_count_though_costs_lie_on_both_sides_of_a_class_limit() {
        let errors_us: [fn(Ticket, u32) -> u64; 4] = [
            |client, _| client % 2,
            |client, _| 1 - client % 2,
            |_, step| u64::from(step / 20 % 2),
            |_, step| u64::from(step / 100 % 2),
        ];
        let (cost, work_in_flight) = (Duration::from_micros(LIGHT_COST_US_MAX), Duration::from_millis(200));
        let ratios = errors_us.map(|error_us| shares(cost, work_in_flight, |_| 0, error_us));
        assert!(ratios.iter().all(|ratio| (3.4..5.0).contains(ratio)), "{ratios:?}");
    }
}
