//! Pacing and then admission, with a real clock and real waiters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_plan::{Incarnation, Result};
use berth_protocol::coordinators::InFlight;
use berth_protocol::query::Urgency;
use berth_supervisor::admission::{Admission, Capacity, Claim, Class, Rules, Ticket, Verdict};
use berth_supervisor::pacing::{Bounds, Pacer, Window};
use berth_supervisor::slack::{Crowd, Slack};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::ledger::FIXED_COST_US;

const LIGHT_COST_US_MAX: u64 = 30_000;
/// A query is heavy if it would keep the whole cluster busy for this long, and one core for a second.
const HEAVY_CLUSTER_US: f64 = 25_000.0;
const HEAVY_COST_US_MIN: f64 = 1e6;
/// The least part of the workers' queue that this coordinator may fill, so that one which was idle has room
/// for a burst.
const OWN_PART_MIN: f64 = 0.2;
/// Workers that share cores wake with cold caches, which costs less for each instance if they find many.
const INSTANCES_FOR_EACH_WORKER_MIN: f64 = 6.0;
/// A coordinator that has said nothing for this long has nothing in flight.
const NEWS_LASTS: Duration = Duration::from_secs(3);

#[derive(Debug, Clone)]
pub struct Limits {
    pub statement_timeout: Duration,
    /// What a session gets if it asks for more, or for none.
    pub statement_timeout_max: Duration,
    /// In a crowd, queries that are too costly to be answered in this time give way to those that can be.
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

#[derive(Debug, Clone, serde::Deserialize, serde::Serialize)]
#[serde(deny_unknown_fields)]
pub struct ResourceGroup {
    pub name: String,
    pub users: Vec<String>,
    pub weight: std::num::NonZeroU32,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            statement_timeout: Duration::from_secs(300),
            statement_timeout_max: Duration::from_secs(24 * 3600),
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

/// Where queries wait. The pacer first holds them back while the workers have enough to do, and admission
/// then bounds the work in flight and shares it among resource groups.
pub struct Gate {
    pub limits: Limits,
    began: Instant,
    state: Mutex<State>,
}

struct State {
    slack: Slack,
    pacer: Pacer,
    admission: Admission,
    waiters: FxHashMap<Ticket, Waiter>,
    others: BTreeMap<Incarnation, (Instant, InFlight)>,
    cores: f64,
}

struct Waiter {
    since: Duration,
    claim: Claim,
    verdict: oneshot::Sender<Result<()>>,
}

/// What a query is expected to ask of the workers.
#[derive(Debug, Clone, Copy)]
pub struct Weight {
    /// A low estimate, which decides who goes first.
    pub least_us: u64,
    /// The best one, which decides how many run at once.
    pub likely_us: u64,
    /// Whether it reads any table.
    pub scans: bool,
}

/// A place in the queue and then among the running, which is given up on drop.
pub struct Permit {
    gate: Arc<Gate>,
    ticket: Ticket,
    class: Class,
    due: Duration,
}

#[derive(Debug, Clone, Copy)]
pub struct Occupancy {
    pub running: usize,
    pub waiting: usize,
    pub in_flight_us: u64,
}

impl Gate {
    pub fn new(limits: Limits) -> Arc<Gate> {
        let Limits { running_max, waiting_max, wait_max, .. } = limits;
        let weights = limits.groups.iter().map(|group| group.weight.get()).chain([1]).collect();
        let overdue_max = (limits.latency_goal / 3).min(wait_max / 4);
        let state = State {
            slack: Slack::new(limits.latency_goal, wait_max / 2),
            pacer: Pacer::new(Bounds { held_max: waiting_max, overdue_max }),
            admission: Admission::new(
                Rules { running_max, waiting_max, wait_max, weights },
                Capacity::default(),
            ),
            waiters: FxHashMap::default(),
            others: BTreeMap::new(),
            cores: 1.0,
        };
        Arc::new(Gate { limits, began: Instant::now(), state: Mutex::new(state) })
    }

    pub async fn enter(self: &Arc<Self>, ticket: Ticket, user: &str, weight: Weight) -> Result<Permit> {
        let groups = &self.limits.groups;
        let group = groups.iter().position(|group| group.users.iter().any(|member| member == user));
        let (tell, verdict) = oneshot::channel();
        let permit = {
            let (mut state, now) = (self.state.lock(), self.began.elapsed());
            let Weight { least_us, likely_us, scans } = weight;
            let class = state.class_of(least_us);
            let claim = Claim { class, cost_us: likely_us, group: group.unwrap_or(groups.len()) };
            let crowd = state.crowd();
            let due = now + state.slack.allot(least_us, crowd);
            state.waiters.insert(ticket, Waiter { since: now, claim, verdict: tell });
            let paced = match (scans, class) {
                // Such as the rows of an INSERT, which workers hardly notice.
                (false, _) => vec![ticket],
                // Nobody waits behind work that runs in the background.
                (true, Class::Heavy) => state.pacer.arrive(now, ticket, due, 0),
                (true, _) => state.pacer.arrive(now, ticket, due, least_us),
            };
            state.admit(paced);
            Permit { gate: self.clone(), ticket, class, due }
        };
        verdict.await.expect("a waiter is kept until its verdict").map(|()| permit)
    }

    pub fn hear(&self, news: InFlight) {
        self.state.lock().others.insert(news.coordinator, (Instant::now(), news));
    }

    pub fn tick(&self, effective_cores: f64, workers: usize) {
        let (mut state, now) = (self.state.lock(), self.began.elapsed());
        state.cores = effective_cores.max(1.0);
        state.others.retain(|_, (heard, _)| heard.elapsed() < NEWS_LASTS);
        let capacity = Capacity {
            total_us: (self.limits.work_in_flight.as_micros() as f64 * state.cores) as u64,
            others_us: state.others.values().map(|(_, news)| news.cost_us).sum(),
            coordinators: state.others.len() as u64 + 1,
        };
        let verdicts = state.admission.tick(now, capacity);
        state.announce(verdicts);

        let window = state.window(self.limits.workers_queue, workers);
        let paced = state.pacer.tick(now, window);
        state.admit(paced);
    }

    pub fn occupancy(&self) -> Occupancy {
        let state = self.state.lock();
        Occupancy {
            running: state.admission.running(),
            waiting: state.waiters.len(),
            in_flight_us: state.admission.in_flight_us(),
        }
    }
}

impl State {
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
        self.admission.running() + self.waiters.len()
    }

    fn crowd(&self) -> Crowd {
        let elsewhere: usize = self.others.values().map(|(_, news)| news.queries).sum();
        Crowd { queries: self.queries() + elsewhere, cores: self.cores }
    }

    fn window(&self, workers_queue: Duration, workers: usize) -> Window {
        // In proportion to their queries, so that clients wait as long on one coordinator as on another.
        let own_part = ((self.queries() + 1) as f64 / (self.crowd().queries + 1) as f64).max(OWN_PART_MIN);
        let queue_us = workers_queue.as_micros() as f64 * self.cores;
        let batches_us = workers as f64 * INSTANCES_FOR_EACH_WORKER_MIN * f64::from(FIXED_COST_US);
        Window {
            full_us: (queue_us.max(batches_us) * own_part) as u64,
            calm_us: (queue_us / 2.0 * own_part) as u64,
        }
    }

    fn admit(&mut self, paced: Vec<Ticket>) {
        for ticket in paced {
            let Waiter { since, claim, .. } = self.waiters[&ticket];
            let verdicts = self.admission.arrive(since, ticket, claim);
            self.announce(verdicts);
        }
    }

    fn announce(&mut self, verdicts: Vec<Verdict>) {
        for (ticket, verdict) in verdicts {
            if let Some(waiter) = self.waiters.remove(&ticket) {
                let _ = waiter.verdict.send(verdict);
            }
        }
    }
}

impl Permit {
    pub fn urgency(&self) -> Urgency {
        let due_in_us = self.due.as_micros() as i64 - self.gate.began.elapsed().as_micros() as i64;
        Urgency { due_in_us, is_background: self.class == Class::Heavy }
    }

    /// So much of its estimated work has left the workers.
    pub fn progress(&self, cost_us: u64) {
        let mut state = self.gate.state.lock();
        let paced = state.pacer.progress(self.gate.began.elapsed(), self.ticket, cost_us);
        state.admit(paced);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.gate.state.lock();
        state.waiters.remove(&self.ticket);
        let verdicts = state.admission.leave(self.ticket);
        state.announce(verdicts);
        let paced = state.pacer.leave(self.gate.began.elapsed(), self.ticket);
        state.admit(paced);
    }
}
