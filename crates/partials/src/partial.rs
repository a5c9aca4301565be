//! A partial as it is kept, and what is remembered of a slot whose partials do not serve.

use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use berth_types::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::deletions::Basis;
use crate::key::Key;
use crate::others::{self, Present};
use crate::summary::{Summary, decode};
use crate::units::Unit;

/// The partial on disk can be corrected too, so a corrected one replaces it only this often.
const REWRITE_AFTER: Duration = Duration::from_secs(120);
/// A unit whose partials keep being spoiled is tried again once in so many runs.
const TRIAL_EVERY: u32 = 8;
/// Beside what its rows allow.
const SPARE_BYTES: usize = 4 << 10;
/// A whole table, such as a dimension, is asked for alike by many dashboards and windows. So it may take so many times the room.
const WITHOUT_WINDOW: f64 = 4.0;

#[derive(Serialize, Deserialize)]
pub struct Partial {
    pub basis: Basis,
    pub others: others::Name,
    /// Of computing it from the rows.
    pub cost_us: u32,
    /// When it was last put on disk.
    written_at: SystemTime,
    /// Batches of states, encoded as for an exchange.
    pub pages: Vec<Bytes>,
}

/// A unit, with all that its partial must be of.
pub struct Wanted {
    pub unit: Unit,
    pub basis: Basis,
    pub others: Present,
    pub misses: Misses,
}

/// A slot's runs since its last hit. It is in memory alone.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Misses {
    count: u32,
    /// The unit's files and deleted rows at the last one, unless the other inputs were the cause.
    version: Option<Key>,
    is_oversized: bool,
}

impl Partial {
    pub fn states(&self) -> Result<Vec<RecordBatch>> {
        self.pages.iter().cloned().map(berth_exchange::decode).collect()
    }
}

impl Wanted {
    pub fn bytes_max(&self, summary: &Summary) -> usize {
        let allowance = if summary.decomposable.window.is_none() { WITHOUT_WINDOW } else { 1.0 };
        let for_rows = (self.unit.rows as f64 * allowance / summary.rules.rows_for_each_byte) as usize;
        for_rows.saturating_add(SPARE_BYTES).min(summary.store.record_bytes_max())
    }

    pub fn keep_new(&self, summary: &Summary, pages: Vec<Bytes>, cost_us: u32) {
        // One that follows a spoiled one goes to disk once it has served.
        self.keep(summary, pages, cost_us, (self.misses.count > 1).then_some(SystemTime::UNIX_EPOCH));
    }

    pub fn keep_corrected(&self, summary: &Summary, pages: Vec<Bytes>, old: &Partial) {
        let is_recent = old.written_at.elapsed().is_ok_and(|age| age < REWRITE_AFTER);
        self.keep(summary, pages, old.cost_us, is_recent.then_some(old.written_at));
    }

    /// With `written_at`, in memory alone.
    fn keep(&self, summary: &Summary, pages: Vec<Bytes>, cost_us: u32, written_at: Option<SystemTime>) {
        let (basis, others) = (self.basis.clone(), self.others.name.clone());
        let partial =
            Partial { basis, others, cost_us, written_at: written_at.unwrap_or_else(SystemTime::now), pages };
        match written_at {
            Some(_) => _ = summary.store.remember(self.unit.slot, summary.record(&partial, cost_us)),
            None => summary.store.put(self.unit.slot, summary.record(&partial, cost_us)),
        }
    }
}

impl Misses {
    pub fn of(summary: &Summary, unit: &Unit) -> Misses {
        decode(summary.store.in_memory(Misses::key(unit))).unwrap_or_default()
    }

    /// Whether a partial is worth looking for and making. It is if the unit has stood still since the last run.
    pub fn is_worth_trying(&self, basis: &Basis) -> bool {
        let is_due = self.count < 3 || self.count.is_multiple_of(TRIAL_EVERY);
        !self.is_oversized && (is_due || self.version == Some(version(basis)))
    }

    /// Without a `basis`, the unit's standing still will not help.
    pub fn add(self, summary: &Summary, unit: &Unit, basis: Option<&Basis>) {
        Misses { count: self.count.wrapping_add(1), version: basis.map(version), ..self }.note(summary, unit);
    }

    /// For a run that did not try.
    pub fn pass(self, summary: &Summary, unit: &Unit, basis: &Basis) {
        self.add(summary, unit, self.version.map(|_| basis));
    }

    pub fn clear(self, summary: &Summary, unit: &Unit) {
        if self.count > 0 {
            Misses::default().note(summary, unit);
        }
    }

    pub fn set_oversized(self, summary: &Summary, unit: &Unit) {
        Misses { is_oversized: true, ..self }.note(summary, unit);
    }

    fn note(self, summary: &Summary, unit: &Unit) {
        summary.store.remember(Misses::key(unit), summary.support(&self));
    }

    fn key(unit: &Unit) -> Key {
        Key::of(&("misses", unit.slot))
    }
}

fn version(basis: &Basis) -> Key {
    Key::of(&(basis.files, basis.deleted))
}
