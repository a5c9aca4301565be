//! What happened in one run, before any scoring. Times are seconds from the end of the warm-up.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::failure::Failure;
use crate::meter::Usage;

const VIOLATIONS_KEPT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// By its number in `berth_freight::queries`.
    Dashboard(usize),
    /// An ad hoc query from a client that runs nothing else.
    Heavy,
    Commit,
    Census,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sample {
    pub kind: Kind,
    pub due_s: f64,
    pub done_s: f64,
    pub answered: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FaultMark {
    pub at_s: f64,
    pub what: String,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Errors {
    pub count: usize,
    pub example: String,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Events {
    pub samples: Vec<Sample>,
    pub faults: Vec<FaultMark>,
    /// By SQLSTATE, the warm-up included.
    pub errors: BTreeMap<String, Errors>,
    /// Answers that were wrong, stale or partial, the warm-up included.
    pub wrong: usize,
    pub violations: Vec<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Setup {
    pub scale: f64,
    pub seed: u64,
    pub coordinators: usize,
    pub workers: usize,
    pub waiting_clients: usize,
    pub arrivals_per_s: Option<f64>,
    pub burst: usize,
    pub heavy_clients: usize,
    pub idle_connections: usize,
    pub only: Vec<String>,
    pub settings: Vec<(String, String)>,
    pub duration_s: f64,
    pub began_unix_s: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    pub setup: Setup,
    pub events: Events,
    pub usage: Vec<Usage>,
    pub client_cpu_s: f64,
}

/// The clock of a run, and the log that all its clients write.
pub struct Recorder {
    zero: Instant,
    pub began_unix_s: f64,
    pub duration_s: f64,
    pub events: Mutex<Events>,
}

impl Recorder {
    pub fn new(warm_up: Duration, duration_s: f64) -> Self {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let began_unix_s = (now + warm_up).as_secs_f64();
        Self { zero: Instant::now() + warm_up, began_unix_s, duration_s, events: Mutex::default() }
    }

    pub fn now_s(&self) -> f64 {
        let now = Instant::now();
        (now - self.zero).as_secs_f64() - (self.zero - now).as_secs_f64()
    }

    pub fn is_over(&self) -> bool {
        self.now_s() >= self.duration_s
    }

    pub async fn until(&self, time_s: f64) {
        tokio::time::sleep(Duration::from_secs_f64((time_s - self.now_s()).max(0.0))).await;
    }

    pub fn finished(&self, kind: Kind, due_s: f64, failure: Option<&Failure>) {
        let sample = Sample { kind, due_s, done_s: self.now_s(), answered: failure.is_none() };
        let mut events = self.events.lock();
        events.samples.push(sample);
        if let Some((code, message)) = failure.map(Failure::code_and_message) {
            let errors = events.errors.entry(code.to_owned()).or_default();
            errors.count += 1;
            errors.example = message.to_owned();
        }
    }

    pub fn wrong(&self, what: &str) {
        let mut events = self.events.lock();
        events.wrong += 1;
        if events.violations.len() < VIOLATIONS_KEPT {
            events.violations.push(format!("at {:.1} s: {what}", self.now_s()));
        }
    }
}
