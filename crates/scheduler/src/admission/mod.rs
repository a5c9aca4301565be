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
//! Before all that, and before it is planned, a query that reads [approaches](AdmissionQueue::approach) a [gate], which
//! acts only in an overload.
//!
//! Every role or resource group has a [share](Share), with a pacer and queues of its own. Admission sees to it that
//! each has work on the workers, and they divide their time by weight.

mod capacity;
mod deadlines;
mod elsewhere;
mod gate;
mod habits;
mod pacing;
mod surge;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use berth_protocol::coordinators::{InFlight, ShareInFlight, Wait};
use berth_protocol::query::Urgency;
use berth_types::{Incarnation, Result, Share, ShareId};

pub use self::capacity::wait_ran_out;
use self::capacity::{CLASSES, CapacityQueue, Claim, Class, Rules};
use self::deadlines::{Concurrency, Deadlines};
use self::elsewhere::Elsewhere;
use self::gate::{Behind, Gate};
pub use self::gate::{Cohort, End};
use self::habits::Habits;
use self::pacing::{Pacer, PacerLimits, Window};
use crate::tuning::FIXED_COST_US;
use crate::tuning::admission::{
    COSTLY_CLUSTER_US, GIVES_WAY_ONE_IN, HEAVY_CLUSTER_US, HEAVY_COST_US_MIN, INSTANCES_FOR_EACH_WORKER_MIN,
    LIGHT_COST_US_MAX, OWN_PART_MIN, REPORT_LIFE,
};
use crate::tuning::gate::{INSIDE_FOR_EACH_CORE, LIGHT_OF_GOAL};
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
    /// Likewise, for those whose queries have come by one.
    gates: BTreeMap<ShareId, Gate>,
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
    claim: Claim,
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
            gates: BTreeMap::new(),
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

    /// Its verdict says whether the query may be planned, and then [arrive](Self::arrive).
    pub fn approach(&mut self, now: Duration, ticket: Ticket, share: Share, cohort: Cohort) -> Vec<Verdict> {
        self.activate(now, share);
        let (rules, behind) = (self.gate_rules(self.wait_max(share)), self.behind(share.id));
        let gate = self.gates.entry(share.id).or_insert_with(|| Gate::new(now, rules));
        gate.rules = rules;
        gate.approach(now, ticket, cohort, behind)
    }

    /// Must be called for every query that has approached, once it has its first rows or has ended.
    pub fn depart(&mut self, now: Duration, ticket: Ticket, share: ShareId, end: End) -> Vec<Verdict> {
        let behind = self.behind(share);
        self.gates.get_mut(&share).map(|gate| gate.leave(now, ticket, end, behind)).unwrap_or_default()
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
        self.gates.entry(share.id).and_modify(|gate| gate.note_cost(ticket, likely_us));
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
        let claim = Claim { class, cost_us: likely_us, share: share.id, is_job };
        self.queries.insert(ticket, Query { claim, used_us: 0 });
        self.paced.insert(ticket, (now, claim));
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

    /// What holds back a query that has arrived, and has had no verdict yet.
    pub fn obstacle(&self, ticket: Ticket) -> Option<Wait> {
        let claim = Some(self.queries.get(&ticket)?.claim).filter(|it| self.capacity.is_active(it.share))?;
        Some(if self.paced.contains_key(&ticket) { Wait::BusyWorkers } else { self.capacity.obstacle(claim) })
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
    pub fn observe(&mut self, now: Duration, report: InFlight) -> Vec<Verdict> {
        let follow = |share: &ShareInFlight| Some(self.gates.get_mut(&share.id)?.follow(now, &share.gate));
        let verdicts = report.shares.iter().filter_map(follow).flatten().collect();
        self.others.insert(report.coordinator, (now, report));
        self.add_up_reports();
        verdicts
    }

    fn add_up_reports(&mut self) {
        self.capacity.observe(Elsewhere::of(self.others.values().map(|(_, report)| report)));
    }

    pub fn report(&self, coordinator: Incarnation) -> InFlight {
        let Occupancy { running, waiting, in_flight_us } = self.occupancy();
        let of_share = |share: &ShareId| ShareInFlight {
            gate: self.gates.get(share).map(Gate::report).unwrap_or_default(),
            ..self.here(*share)
        };
        let (shares, held) = (self.pacers.keys().map(of_share).collect(), self.held());
        InFlight { coordinator, cost_us: in_flight_us, queries: running + waiting - held, shares }
    }

    pub fn tick(&mut self, now: Duration, effective_cores: f64, workers: usize) -> Vec<Verdict> {
        (self.cores, self.workers) = (effective_cores.max(1.0), workers);
        self.others.retain(|_, (heard, _)| now.saturating_sub(*heard) < REPORT_LIFE);
        for (share, _) in self.pacers.iter().filter(|(_, pacer)| pacer.waiting() > 0) {
            self.capacity.keep_active(now, *share);
        }
        for (share, _) in self.gates.iter().filter(|(_, gate)| gate.queries() > 0) {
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
        self.gates.retain(|share, _| self.capacity.is_active(*share));
        let behind = Vec::from_iter(self.gates.keys().map(|share| self.behind(*share)));
        for ((share, gate), behind) in self.gates.iter_mut().zip(behind) {
            verdicts.extend(gate.tick(now, behind, self.capacity.elsewhere().share(*share)));
        }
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
            waiting: self.held() + self.paced.len() + self.capacity.waiting(),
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

    fn held(&self) -> usize {
        self.gates.values().map(Gate::held).sum()
    }

    fn own_cores(&self) -> f64 {
        self.cores / (self.capacity.elsewhere().coordinators + 1) as f64
    }

    fn gate_rules(&self, wait_max: Duration) -> gate::Rules {
        gate::Rules {
            goal: self.limits.latency_goal,
            wait_max,
            held_max: self.limits.waiting_max.saturating_mul(CLASSES),
            inside_min: (self.own_cores() * INSIDE_FOR_EACH_CORE) as usize,
        }
    }

    fn behind(&self, share: ShareId) -> Behind {
        let (running, work_us) = self.capacity.work_of(share);
        let light_us = self.limits.latency_goal.as_micros() as f64 * LIGHT_OF_GOAL * self.own_cores();
        Behind { running, is_light: (work_us as f64) < light_us }
    }

    fn pacer_of(&mut self, ticket: Ticket) -> Option<&mut Pacer> {
        self.pacers.get_mut(&self.queries.get(&ticket)?.claim.share)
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
mod tests;
