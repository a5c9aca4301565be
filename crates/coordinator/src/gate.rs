//! Admission, with a real clock and real waiters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_plan::{Incarnation, Result};
use berth_protocol::coordinators::InFlight;
use berth_protocol::query::Urgency;
use berth_supervisor::admission::{Admission, Capacity, Claim, Class, Rules, Ticket, Verdict};
use berth_supervisor::slack::{Crowd, slack};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

const LIGHT_COST_US_MAX: u64 = 30_000;
/// A query is heavy if it would keep the whole cluster busy for this long, and one core for a second.
const HEAVY_CLUSTER_US: f64 = 25_000.0;
const HEAVY_COST_US_MIN: f64 = 1e6;
/// A coordinator that has said nothing for this long has nothing in flight.
const NEWS_LASTS: Duration = Duration::from_secs(3);

#[derive(Debug, Clone)]
pub struct Limits {
    pub statement_timeout: Duration,
    /// What a session gets if it asks for more, or for none.
    pub statement_timeout_max: Duration,
    /// In a crowd, queries that are too costly to be answered in this time give way to those that can be.
    pub latency_goal: Duration,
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
            work_in_flight: Duration::from_secs(2),
            running_max: 512,
            waiting_max: 512,
            wait_max: Duration::from_secs(20),
            groups: Vec::new(),
        }
    }
}

pub struct Gate {
    pub limits: Limits,
    began: Instant,
    state: Mutex<State>,
}

struct State {
    admission: Admission,
    waiters: FxHashMap<Ticket, oneshot::Sender<Result<()>>>,
    others: BTreeMap<Incarnation, (Instant, InFlight)>,
    cores: f64,
}

/// A place in the queue and then among the running, which is given up on drop.
pub struct Permit {
    gate: Arc<Gate>,
    ticket: Ticket,
    class: Class,
    slack: Duration,
}

#[derive(Debug, Clone, Copy)]
pub struct Occupancy {
    pub running: usize,
    pub waiting: usize,
    pub in_flight_us: u64,
}

impl Gate {
    pub fn new(limits: Limits) -> Arc<Gate> {
        let weights = limits.groups.iter().map(|group| group.weight.get()).chain([1]).collect();
        let rules = Rules {
            running_max: limits.running_max,
            waiting_max: limits.waiting_max,
            wait_max: limits.wait_max,
            weights,
        };
        let admission = Admission::new(rules, Capacity::default());
        let state = State { admission, waiters: FxHashMap::default(), others: BTreeMap::new(), cores: 1.0 };
        Arc::new(Gate { limits, began: Instant::now(), state: Mutex::new(state) })
    }

    pub async fn enter(self: &Arc<Self>, ticket: Ticket, user: &str, cost_us: u64) -> Result<Permit> {
        let groups = &self.limits.groups;
        let group = groups
            .iter()
            .position(|group| group.users.iter().any(|member| member == user))
            .unwrap_or(groups.len());
        let (tell, verdict) = oneshot::channel();
        let permit = {
            let mut state = self.state.lock();
            let class = state.class_of(cost_us);
            // The other half of the wait is for the queue.
            let slack = slack(cost_us, state.crowd(), self.limits.latency_goal, self.limits.wait_max / 2);
            state.waiters.insert(ticket, tell);
            let verdicts =
                state.admission.arrive(self.began.elapsed(), ticket, Claim { class, cost_us, slack, group });
            state.announce(verdicts);
            Permit { gate: self.clone(), ticket, class, slack }
        };
        verdict.await.expect("a waiter is kept until its verdict").map(|()| permit)
    }

    pub fn hear(&self, news: InFlight) {
        self.state.lock().others.insert(news.coordinator, (Instant::now(), news));
    }

    pub fn tick(&self, effective_cores: f64) {
        let mut state = self.state.lock();
        state.cores = effective_cores.max(1.0);
        state.others.retain(|_, (heard, _)| heard.elapsed() < NEWS_LASTS);
        let capacity = Capacity {
            total_us: (self.limits.work_in_flight.as_micros() as f64 * state.cores) as u64,
            others_us: state.others.values().map(|(_, news)| news.cost_us).sum(),
            coordinators: state.others.len() as u64 + 1,
        };
        let verdicts = state.admission.tick(self.began.elapsed(), capacity);
        state.announce(verdicts);
    }

    pub fn occupancy(&self) -> Occupancy {
        let admission = &self.state.lock().admission;
        Occupancy {
            running: admission.running(),
            waiting: admission.waiting(),
            in_flight_us: admission.in_flight_us(),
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

    fn crowd(&self) -> Crowd {
        let elsewhere: usize = self.others.values().map(|(_, news)| news.queries).sum();
        Crowd { queries: self.admission.running() + self.admission.waiting() + elsewhere, cores: self.cores }
    }

    fn announce(&mut self, verdicts: Vec<Verdict>) {
        for (ticket, verdict) in verdicts {
            if let Some(waiter) = self.waiters.remove(&ticket) {
                let _ = waiter.send(verdict);
            }
        }
    }
}

impl Permit {
    /// A query is due when it has given way for its slack.
    pub fn urgency(&self, age: Duration) -> Urgency {
        let due_in_us = self.slack.as_micros() as i64 - age.as_micros() as i64;
        Urgency { due_in_us, is_background: self.class == Class::Heavy }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.gate.state.lock();
        state.waiters.remove(&self.ticket);
        let verdicts = state.admission.leave(self.ticket);
        state.announce(verdicts);
    }
}
