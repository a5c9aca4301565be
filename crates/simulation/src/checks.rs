//! The promises that every run is held to.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use berth_types::{Code, Error, FragmentId};

use crate::queries::Query;
use crate::scenario::FaultMode;

/// From a query's end, or its coordinator's, until no running worker holds anything of it.
pub const FREED_WITHIN: Duration = Duration::from_secs(10);
/// From a query's arrival. There is no statement timeout here, which would hide a hang.
pub const ENDED_WITHIN: Duration = Duration::from_secs(60);
/// A query that is late is followed for so long, to tell whether it ever ends.
pub const FOLLOWED_FOR: Duration = Duration::from_secs(600);
/// Of `ENDED_WITHIN`. A query that was drawn more computing than this gets the excess too.
const COMPUTING_WITHIN: Duration = Duration::from_secs(30);
/// With one worker failed, a query may run this many attempts for each that it needs.
const ATTEMPTS_FOR_EACH_MAX: u64 = 12;

/// Each names the query by its position in the scenario.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Violation {
    WrongAnswer(usize),
    /// The supervisor's own count of rows disagreed. The client was safe, but only just.
    InternalError(usize, String),
    /// It failed though the faults left a way to answer it.
    NeedlessError(usize, String),
    Hang(usize),
    /// It ended as it may, but too long after it came.
    Late {
        query: usize,
        took: Duration,
        is_answered: bool,
    },
    Storm {
        query: usize,
        attempts: u64,
        needed: u64,
    },
    Leak(String),
    Panic(String),
}

#[derive(Debug, Clone)]
pub enum Outcome {
    Answer(u64),
    Error(Error),
    /// Cancelled, or lost with its coordinator.
    Abandoned,
}

#[derive(Debug, Clone)]
pub struct Ending {
    pub at: Duration,
    pub outcome: Outcome,
    pub attempts: u64,
    pub deliveries: u64,
}

/// For each fragment of a query, the longest computing time that one attempt has drawn. Retries do not add
/// up and a slow worker's factor is left out, so neither a loop nor a hedge that was never run earns time.
#[derive(Debug, Default)]
pub struct Computing(BTreeMap<FragmentId, Duration>);

impl Computing {
    pub fn note(&mut self, fragment: FragmentId, drawn: Duration) {
        let longest = self.0.entry(fragment).or_default();
        *longest = drawn.max(*longest);
    }

    pub fn must_end_within(&self) -> Duration {
        ENDED_WITHIN + self.0.values().sum::<Duration>().saturating_sub(COMPUTING_WITHIN)
    }
}

pub fn ending(
    index: usize,
    query: &Query,
    ending: &Ending,
    fault_mode: FaultMode,
    workers: usize,
) -> Result<(), Violation> {
    match &ending.outcome {
        Outcome::Answer(answer) if *answer != query.answer => return Err(Violation::WrongAnswer(index)),
        Outcome::Error(Error { code: Code::Internal, message, .. }) => {
            return Err(Violation::InternalError(index, message.clone()));
        }
        Outcome::Error(Error { code: Code::Unavailable, message, .. }) if fault_mode != FaultMode::Storm => {
            return Err(Violation::NeedlessError(index, message.clone()));
        }
        _ => {}
    }
    // An instance on each worker, and as many relays for each input.
    let stages: usize = query.graph.fragments.iter().map(|fragment| 1 + fragment.program.inputs.len()).sum();
    let in_later_waves = ending.deliveries as usize * (1 + query.graph.result().program.inputs.len());
    let needed = ((stages + in_later_waves) * workers.max(4)) as u64;
    if fault_mode != FaultMode::Storm && ending.attempts > ATTEMPTS_FOR_EACH_MAX * needed {
        return Err(Violation::Storm { query: index, attempts: ending.attempts, needed });
    }
    Ok(())
}

/// What happened, so that a run in which nothing did cannot pass for a hard one.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Counts(BTreeMap<&'static str, u64>);

impl Counts {
    pub(crate) fn note(&mut self, what: &'static str) {
        *self.0.entry(what).or_default() += 1;
    }

    pub fn of(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    pub fn add(&mut self, other: Counts) {
        other.0.into_iter().for_each(|(what, count)| *self.0.entry(what).or_default() += count);
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(what, count)| writeln!(f, "{count:>12} {what}"))
    }
}
