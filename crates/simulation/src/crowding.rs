//! Roles that crowd each other: real admission on several coordinators, and the real order of the workers' cores.
//!
//! A query is an equal part of its cost on every worker. Workers have one core each, and nothing fails.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_scheduler::admission::{AdmissionLimits, AdmissionQueue, Estimate, Priority, Ticket, Verdict};
use berth_scheduler::tuning::shares::of_cores;
use berth_types::{FairQueue, Incarnation, Share};
use rand::prelude::*;

pub const WORKERS: usize = 6;
const STEP_US: u64 = 1000;
const STEPS_A_TICK: u64 = 100;

/// One role's queries.
#[derive(Debug, Clone, Copy)]
pub struct Traffic {
    pub share: Share,
    pub arrivals: Arrivals,
    /// The mean. Each query has half to one and a half times as much.
    pub cost: Duration,
    /// Its estimates, over its real costs.
    pub estimated: f64,
}

#[derive(Debug, Clone, Copy)]
pub enum Arrivals {
    ASecond(f64),
    /// Each sends its next query when the last has ended.
    Clients(usize),
}

#[derive(Debug, Clone, Default)]
pub struct Outcome {
    /// Of its answers, ascending.
    pub latencies: Vec<Duration>,
    pub refused: usize,
    pub running_max: usize,
    /// Of all the cores' time.
    pub part: f64,
    sent: usize,
    /// Of the refused. They try again at each whole second.
    retrying: usize,
    running: usize,
}

/// A query's deadline and ticket, and the time that it still needs on one worker.
type Part = (i64, Ticket, u64);

struct Query {
    role: usize,
    coordinator: usize,
    arrived: Duration,
    priority: Priority,
    estimated_us: u64,
    cost_us: u64,
    parts_left: usize,
}

struct Crowd<'a> {
    traffic: &'a [Traffic],
    now: Duration,
    random: StdRng,
    coordinators: Vec<AdmissionQueue>,
    workers: Vec<FairQueue<(i64, Ticket), Part>>,
    queries: BTreeMap<Ticket, Query>,
    last_ticket: Ticket,
    verdicts: Vec<Verdict>,
    outcomes: Vec<Outcome>,
}

impl Outcome {
    pub fn p95(&self) -> Duration {
        self.latencies[self.latencies.len() * 95 / 100]
    }
}

/// The seed draws the number of coordinators, which of them each role uses, and every arrival and cost.
pub fn run(seed: u64, traffic: &[Traffic], length: Duration) -> Vec<Outcome> {
    let mut random = StdRng::seed_from_u64(seed);
    let count = random.random_range(1..=3);
    let homes = Vec::from_iter(traffic.iter().map(|_| [(); 2].map(|()| random.random_range(0..count))));
    let phases = Vec::from_iter((0..count).map(|_| random.random_range(0..STEPS_A_TICK)));
    let coordinator = |at| AdmissionQueue::new(AdmissionLimits::default(), Incarnation(at as u64));
    let mut crowd = Crowd {
        traffic,
        now: Duration::ZERO,
        random,
        coordinators: (0..count).map(coordinator).collect(),
        workers: (0..WORKERS).map(|_| FairQueue::new(of_cores(1))).collect(),
        queries: BTreeMap::new(),
        last_ticket: 0,
        verdicts: Vec::new(),
        outcomes: vec![Outcome::default(); traffic.len()],
    };
    let steps = length.as_micros() as u64 / STEP_US;
    for step in 0..steps {
        (0..count).filter(|at| step == 0 || step % STEPS_A_TICK == phases[*at]).for_each(|at| crowd.tick(at));
        homes.iter().enumerate().for_each(|(role, homes)| crowd.send(role, homes));
        crowd.obey();
        crowd.now += Duration::from_micros(STEP_US);
        (0..WORKERS).for_each(|worker| crowd.work(worker));
    }
    for outcome in &mut crowd.outcomes {
        outcome.latencies.sort_unstable();
        outcome.part /= (steps * STEP_US) as f64 * WORKERS as f64;
    }
    crowd.outcomes
}

impl Crowd<'_> {
    fn tick(&mut self, at: usize) {
        self.verdicts.extend(self.coordinators[at].tick(self.now, WORKERS as f64, WORKERS));
        let report = self.coordinators[at].report(Incarnation(at as u64));
        for (_, other) in self.coordinators.iter_mut().enumerate().filter(|(other, _)| *other != at) {
            self.verdicts.extend(other.observe(self.now, report.clone()));
        }
    }

    fn send(&mut self, role: usize, homes: &[usize]) {
        let (Traffic { share, arrivals, cost, estimated }, outcome) =
            (self.traffic[role], &mut self.outcomes[role]);
        if self.now.subsec_nanos() == 0 {
            outcome.retrying = outcome.refused;
        }
        let count = match arrivals {
            Arrivals::ASecond(rate) => usize::from(self.random.random_bool(rate * STEP_US as f64 / 1e6)),
            Arrivals::Clients(clients) => clients + outcome.latencies.len() + outcome.retrying - outcome.sent,
        };
        outcome.sent += count;
        for _ in 0..count {
            let cost_us = cost.mul_f64(self.random.random_range(0.5..1.5)).as_micros() as u64;
            let estimated_us = (cost_us as f64 * estimated) as u64;
            let estimate =
                Estimate { least_us: estimated_us, likely_us: estimated_us, scans: true, writes: false };
            let coordinator = *homes.choose(&mut self.random).expect("it has one");
            self.last_ticket += 1;
            let (priority, verdicts) =
                self.coordinators[coordinator].arrive(self.now, self.last_ticket, share, estimate);
            let query = Query {
                role,
                coordinator,
                arrived: self.now,
                priority,
                estimated_us,
                cost_us,
                parts_left: WORKERS,
            };
            self.queries.insert(self.last_ticket, query);
            self.verdicts.extend(verdicts);
        }
    }

    fn obey(&mut self) {
        for (ticket, verdict) in std::mem::take(&mut self.verdicts) {
            let query = &self.queries[&ticket];
            let outcome = &mut self.outcomes[query.role];
            if verdict.is_err() {
                outcome.refused += 1;
                self.end(ticket);
                continue;
            }
            outcome.running += 1;
            outcome.running_max = outcome.running_max.max(outcome.running);
            let urgency = self.coordinators[query.coordinator]
                .admitted(self.now, query.priority)
                .urgency(Duration::ZERO);
            let part = (urgency.deadline_in_us, ticket, query.cost_us / WORKERS as u64);
            self.workers.iter_mut().for_each(|worker| _ = worker.push(urgency.share, (part.0, ticket), part));
        }
    }

    fn work(&mut self, worker: usize) {
        let mut free_us = STEP_US;
        while free_us > 0
            && let Some((share, (deadline, ticket, needed_us))) = self.workers[worker].pop()
        {
            let (query, used_us) = (self.queries.get_mut(&ticket).expect("it runs"), needed_us.min(free_us));
            free_us -= used_us;
            self.workers[worker].charge(share, used_us);
            let outcome = &mut self.outcomes[query.role];
            outcome.part += used_us as f64;
            if used_us < needed_us {
                let rest = (deadline, ticket, needed_us - used_us);
                self.workers[worker].push(self.traffic[query.role].share, (deadline, ticket), rest);
                continue;
            }
            let admission = &mut self.coordinators[query.coordinator];
            admission.charge(ticket, query.cost_us / WORKERS as u64, &mut query.priority);
            self.verdicts.extend(admission.progress(self.now, ticket, query.estimated_us / WORKERS as u64));
            query.parts_left -= 1;
            if query.parts_left == 0 {
                outcome.running -= 1;
                outcome.latencies.push(self.now - query.arrived);
                self.end(ticket);
            }
        }
    }

    fn end(&mut self, ticket: Ticket) {
        let query = self.queries.remove(&ticket).expect("it ends once");
        self.verdicts.extend(self.coordinators[query.coordinator].leave(self.now, ticket));
    }
}
