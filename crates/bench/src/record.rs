//! What happened in one run, before any scoring. Times are seconds from the end of the warm-up.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::data::Data;
use crate::failure::Failure;
use crate::meter::Usage;

const VIOLATIONS_KEPT: usize = 20;

/// Cells as PostgreSQL prints them.
pub type Rows = Vec<Vec<Option<String>>>;

/// A query of the workload.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listed {
    pub name: String,
    pub class: String,
    /// How many of every 100 queries.
    pub weight: u32,
}

impl Listed {
    pub fn new(name: &str, class: &str, weight: u32) -> Self {
        Self { name: name.to_owned(), class: class.to_owned(), weight }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub query: usize,
    pub variant: u64,
    pub sent_s: f64,
    pub done_s: f64,
    pub rows: Rows,
}

/// A batch that is in the tables, or may be.
#[derive(Serialize, Deserialize)]
pub struct Commit {
    pub batch: i64,
    pub begun_s: f64,
    /// When it was confirmed, or else first seen by a reader.
    pub visible_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// By its number in `Setup::queries`.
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
    /// Answers that can only be checked after the run.
    pub unchecked: Vec<Answer>,
    /// In order, those of earlier runs first.
    pub commits: Vec<Commit>,
}

impl Events {
    pub fn add_wrong(&mut self, at_s: f64, what: &str) {
        self.wrong += 1;
        if self.violations.len() < VIOLATIONS_KEPT {
            self.violations.push(format!("at {at_s:.1} s: {what}"));
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Setup {
    #[serde(flatten)]
    pub data: Data,
    pub queries: Vec<Listed>,
    pub coordinators: usize,
    pub workers: usize,
    pub waiting_clients: usize,
    pub arrivals_per_s: Option<f64>,
    pub burst: usize,
    pub heavy_clients: usize,
    pub idle_connections: usize,
    pub only: Vec<String>,
    pub settings: Vec<(String, String)>,
    pub query_cache: bool,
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

impl Record {
    /// One for each rate of a sweep.
    pub fn read_all(path: &Path) -> Result<Vec<Self>> {
        Ok(serde_json::from_slice(
            &fs::read(path).with_context(|| format!("cannot read {}", path.display()))?,
        )?)
    }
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
        self.events.lock().add_wrong(self.now_s(), what);
    }

    /// The last batch whose commit has begun.
    pub fn last_batch(&self) -> i64 {
        self.events.lock().commits.last().map_or(0, |commit| commit.batch)
    }
}
