//! When a query may start. It passes two queues, in this order:
//!
//! ```text
//! arrive ─► deadline ─► pacer ──────────────────────► capacity ──────────────────► admitted
//!                       earliest deadline first,      by class and resource group,     or refused
//!                       while workers have enough     while too much is in flight      as busy
//! ```
//!
//! The pacer only orders queries, and keeps workers' queues short. Capacity is the hard bound. Every query that
//! arrives gets exactly one verdict within `wait_max`, unless it leaves first. One that has rested gets another
//! each time it resumes.
//!
//! Resource groups share the cluster by what they have in flight. So where there are any, nothing else may go by the time of
//! arrival: once more is asked for than may be in flight, or another group waits, queries pass the pacer by, and a wait
//! earns no place on the workers.

mod capacity;
mod deadlines;
mod pacing;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use berth_protocol::coordinators::InFlight;
use berth_protocol::query::Urgency;
use berth_types::{Incarnation, Result};

use self::capacity::{Capacity, CapacityQueue, Claim, Class, Rules};
use self::deadlines::{Concurrency, Deadlines};
use self::pacing::{Pacer, PacerLimits, Window};
use crate::tuning::FIXED_COST_US;
use crate::tuning::admission::{
    GIVES_WAY_ONE_IN, HEAVY_CLUSTER_US, HEAVY_COST_US_MIN, INSTANCES_FOR_EACH_WORKER_MIN, LIGHT_COST_US_MAX,
    OWN_PART_MIN, REPORT_LIFE,
};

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
    /// On this coordinator, for each class of cost and each resource group.
    pub waiting_max: usize,
    pub wait_max: Duration,
    /// Users who are in none share a group of weight 1.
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
}

/// A query's place in the order, here and on the workers.
#[derive(Debug, Clone, Copy)]
pub struct Priority {
    deadline: Duration,
    is_background: bool,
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
    pacer: Pacer,
    /// The queries in the pacer, with the times at which they arrived.
    paced: BTreeMap<Ticket, (Duration, Claim)>,
    capacity: CapacityQueue,
    /// Other coordinators' last reports, with the times at which they came.
    others: BTreeMap<Incarnation, (Duration, InFlight)>,
    cores: f64,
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

impl Priority {
    pub fn urgency(self, now: Duration) -> Urgency {
        let deadline_in_us = self.deadline.as_micros() as i64 - now.as_micros() as i64;
        Urgency { deadline_in_us, is_background: self.is_background }
    }
}

impl AdmissionQueue {
    pub fn new(limits: AdmissionLimits) -> AdmissionQueue {
        let AdmissionLimits { latency_goal, running_max, waiting_max, wait_max, .. } = limits;
        let weights = limits.groups.iter().map(|group| group.weight.get()).chain([1]).collect();
        let overdue_max = (latency_goal / 3).min(wait_max / 4);
        AdmissionQueue {
            deadlines: Deadlines::new(latency_goal, wait_max / 2),
            pacer: Pacer::new(PacerLimits { waiting_max, overdue_max }),
            paced: BTreeMap::new(),
            capacity: CapacityQueue::new(
                Rules { running_max, waiting_max, wait_max, weights },
                Capacity::default(),
            ),
            others: BTreeMap::new(),
            cores: 1.0,
            limits,
        }
    }

    pub fn arrive(
        &mut self,
        now: Duration,
        ticket: Ticket,
        user: &str,
        estimate: Estimate,
    ) -> (Priority, Vec<Verdict>) {
        let Estimate { least_us, likely_us, scans } = estimate;
        let groups = &self.limits.groups;
        let group = groups.iter().position(|group| group.users.iter().any(|member| member == user));
        let (class, group) = (self.class_of(least_us), group.unwrap_or(groups.len()));
        let slack = self.deadlines.allot(least_us, self.concurrency());
        let deadline = match class {
            Class::Heavy => now + slack,
            _ => now + slack.min(self.limits.latency_goal / GIVES_WAY_ONE_IN),
        };
        let paced = self.paced.values().map(|(_, claim)| *claim);
        let goes_by_weight =
            self.has_groups() && (self.capacity.has_rival(group) || self.capacity.is_full_with(class, paced));
        self.paced.insert(ticket, (now, Claim { class, cost_us: likely_us, group }));
        let released = match (scans, class) {
            // A query that reads no table, such as the rows of an INSERT, is hardly noticed by workers.
            (false, _) => vec![ticket],
            _ if goes_by_weight => vec![ticket],
            // No query waits behind work that runs in the background.
            (true, Class::Heavy) => self.pacer.arrive(now, ticket, deadline, 0),
            (true, _) => self.pacer.arrive(now, ticket, deadline, least_us),
        };
        (Priority { deadline, is_background: class == Class::Heavy }, self.pass_on(released))
    }

    /// The place on the workers of a query that is admitted now.
    pub fn admitted(&self, now: Duration, priority: Priority) -> Priority {
        match self.has_groups() {
            true => Priority { deadline: priority.deadline.max(now), ..priority },
            false => priority,
        }
    }

    /// Notes that this much of a running query's estimated work has finished.
    pub fn progress(&mut self, now: Duration, ticket: Ticket, cost_us: u64) -> Vec<Verdict> {
        let released = self.pacer.progress(now, ticket, cost_us);
        self.pass_on(released)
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
        let released = self.pacer.leave(now, ticket);
        verdicts.extend(self.pass_on(released));
        verdicts
    }

    /// Takes another coordinator's [`report`](Self::report).
    pub fn observe(&mut self, now: Duration, report: InFlight) {
        self.others.insert(report.coordinator, (now, report));
    }

    pub fn report(&self, coordinator: Incarnation) -> InFlight {
        let groups = self.has_groups().then(|| Vec::from_iter(self.capacity.busy_groups()));
        InFlight { coordinator, cost_us: self.capacity.in_flight_us(), queries: self.queries(), groups }
    }

    pub fn tick(&mut self, now: Duration, effective_cores: f64, workers: usize) -> Vec<Verdict> {
        self.cores = effective_cores.max(1.0);
        self.others.retain(|_, (heard, _)| now.saturating_sub(*heard) < REPORT_LIFE);
        let capacity = Capacity {
            total_us: (self.limits.work_in_flight.as_micros() as f64 * self.cores) as u64,
            others_us: self.others.values().map(|(_, report)| report.cost_us).sum(),
            coordinators: self.others.len() as u64 + 1,
            elsewhere: self.groups_elsewhere(),
        };
        let mut verdicts = self.capacity.tick(now, capacity);
        let released = self.pacer.tick(now, self.window(workers));
        verdicts.extend(self.pass_on(released));
        verdicts
    }

    pub fn occupancy(&self) -> Occupancy {
        Occupancy {
            running: self.capacity.running(),
            waiting: self.paced.len() + self.capacity.waiting(),
            in_flight_us: self.capacity.in_flight_us(),
        }
    }

    fn has_groups(&self) -> bool {
        !self.limits.groups.is_empty()
    }

    fn groups_elsewhere(&self) -> Option<Vec<u32>> {
        let mut coordinators = self.has_groups().then(|| vec![0; self.limits.groups.len() + 1])?;
        for (_, report) in self.others.values() {
            let busy = report.groups.as_ref()?;
            (0..)
                .zip(&mut coordinators)
                .for_each(|(group, count)| *count += u32::from(busy.contains(&group)));
        }
        Some(coordinators)
    }

    fn class_of(&self, cost_us: u64) -> Class {
        if cost_us <= LIGHT_COST_US_MAX {
            Class::Light
        } else if cost_us as f64 > HEAVY_COST_US_MIN.max(HEAVY_CLUSTER_US * self.cores) {
            Class::Heavy
        } else {
            Class::Normal
        }
    }

    fn queries(&self) -> usize {
        self.paced.len() + self.capacity.waiting() + self.capacity.running()
    }

    fn concurrency(&self) -> Concurrency {
        let elsewhere: usize = self.others.values().map(|(_, report)| report.queries).sum();
        Concurrency { queries: self.queries() + elsewhere, cores: self.cores }
    }

    fn window(&self, workers: usize) -> Window {
        // In proportion to their queries, so that clients wait as long on one coordinator as on another.
        let own_part =
            ((self.queries() + 1) as f64 / (self.concurrency().queries + 1) as f64).max(OWN_PART_MIN);
        let queue_us = self.limits.workers_queue.as_micros() as f64 * self.cores;
        let batches_us = workers as f64 * INSTANCES_FOR_EACH_WORKER_MIN * f64::from(FIXED_COST_US);
        Window {
            full_us: (queue_us.max(batches_us) * own_part) as u64,
            calm_us: (queue_us / 2.0 * own_part) as u64,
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
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_dashboard_that_costs_far_more_than_the_rest_can_still_meet_the_goal() {
        let mut queue = AdmissionQueue::new(AdmissionLimits::default());
        queue.tick(Duration::ZERO, 8.0, 4);
        let mut slack_ms = |ticket, cost_us| {
            let estimate = Estimate { least_us: cost_us, likely_us: cost_us, scans: true };
            queue.arrive(Duration::ZERO, ticket, "", estimate).0.deadline.as_millis()
        };
        (0..150).for_each(|ticket| _ = slack_ms(ticket, 10_000));
        assert_eq!([slack_ms(150, 400_000), slack_ms(151, 4_000_000)], [500, 10_000]);
    }

    /// The answers of 60 clients of a group of weight 4 and of 60 others, each on the coordinator that `home` names.
    /// Three cores take the query with the earliest deadline. `error_us` is that of a client's estimate at some step.
    fn shares(
        cost: Duration,
        work_in_flight: Duration,
        home: fn(Ticket) -> usize,
        error_us: fn(Ticket, u32) -> u64,
    ) -> f64 {
        let group =
            ResourceGroup { name: "a".into(), users: vec!["a".into()], weight: 4.try_into().unwrap() };
        let limits = AdmissionLimits { groups: vec![group], work_in_flight, ..AdmissionLimits::default() };
        let mut queues = [(); 2].map(|()| AdmissionQueue::new(limits.clone()));
        let (mut idle, mut answers) = (Vec::from_iter(0..120), [0.0; 2]);
        let (mut priorities, mut on_workers, mut verdicts) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
        for step in 0..3000 {
            let now = cost / 3 * step;
            for at in 0..2 {
                let report = queues[1 - at].report(Incarnation(1));
                queues[at].observe(now, report);
                verdicts.extend(queues[at].tick(now, 3.0, 3));
            }
            for client in idle.drain(..) {
                let cost_us = cost.as_micros() as u64 + error_us(client, step);
                let estimate = Estimate { least_us: cost_us, likely_us: cost_us, scans: true };
                let (priority, more) =
                    queues[home(client)].arrive(now, client, ["a", "b"][client as usize % 2], estimate);
                priorities.insert(client, priority);
                verdicts.extend(more);
            }
            for (client, verdict) in verdicts.drain(..) {
                verdict.unwrap();
                on_workers.insert((queues[home(client)].admitted(now, priorities[&client]).deadline, client));
            }
            if let Some((_, client)) = on_workers.pop_first() {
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
