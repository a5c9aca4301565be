//! What the planner, a coordinator and a worker tell each other about summaries.

use std::ops::{AddAssign, Bound};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::{ColumnRange, Decomposable, Input, Program, Scan, TableId};

/// Fewer rows are read about as fast as their partial aggregate is found and merged.
pub const UNIT_ROWS_MIN: u64 = 4096;

/// How far an attempt uses the cache, by what its coordinator has seen of the fragment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caching {
    #[default]
    Off,
    /// It has not run before.
    FirstSight,
    /// It has run with other ends to its window.
    Sliding,
    /// It has run just as it is.
    Repeated,
    /// Every part has a partial, however small and whatever it saves, so that tests reach the cache on few rows.
    Always,
}

/// Hits and misses are of units. Rows are those that are stored in the window, deleted or not.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialCounts {
    pub hits: u64,
    pub misses: u64,
    pub hit_rows: u64,
    /// Of the misses that are expected to hit the next time.
    pub admitted_rows: u64,
    /// Of the other misses, and of the tail.
    pub unkept_rows: u64,
    /// What computing the hits took.
    pub saved_us: u64,
    /// The hits that had to be corrected first, and the rows that this read.
    pub corrected: u64,
    pub corrected_rows: u64,
    /// The misses that had a partial: of other files, with a deleted row that mattered, or with other joined rows.
    pub spoiled_by_files: u64,
    pub spoiled_by_deletes: u64,
    pub spoiled_by_joins: u64,
    /// The misses whose partials turned out too large to keep, and the size of the others'.
    pub oversized: u64,
    pub kept_bytes: u64,
}

/// How many purges of a table have ended. What was made of it before the last must be erased.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Purges {
    pub table: TableId,
    pub count: u32,
}

/// One summary on one worker.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SummaryStatus {
    /// The same on every worker.
    pub id: u64,
    pub table: TableId,
    /// On disk.
    pub bytes: u64,
    /// These two are since the worker started.
    pub counts: PartialCounts,
    pub last_used: Option<SystemTime>,
}

impl SummaryStatus {
    pub fn unused(id: u64, table: TableId) -> SummaryStatus {
        SummaryStatus { id, table, bytes: 0, counts: PartialCounts::default(), last_used: None }
    }

    pub fn add(&mut self, counts: PartialCounts) {
        self.counts += counts;
        self.last_used = Some(SystemTime::now());
    }
}

impl Decomposable {
    pub fn scan_in<'a>(&self, program: &'a Program) -> &'a Scan {
        let Input::Scan(scan) = &program.inputs[self.scan] else {
            unreachable!("it is decomposable over a scan")
        };
        scan
    }

    pub fn window_in<'a>(&self, program: &'a Program) -> Option<&'a ColumnRange> {
        self.window.map(|window| &self.scan_in(program).ranges[window])
    }

    /// The inputs below the aggregate, less the ends of its window. The range itself stays, since even one with no
    /// ends leaves out NULLs.
    pub fn inputs_for_any_window(&self, program: &Program) -> Vec<Input> {
        let mut inputs = program.inputs[self.inputs.clone()].to_vec();
        if let (Input::Scan(scan), Some(window)) = (&mut inputs[self.scan - self.inputs.start], self.window) {
            let range = &mut scan.ranges[window];
            (range.low, range.high) = (Bound::Unbounded, Bound::Unbounded);
        }
        inputs
    }
}

impl AddAssign for PartialCounts {
    fn add_assign(&mut self, more: PartialCounts) {
        self.hits += more.hits;
        self.misses += more.misses;
        self.hit_rows += more.hit_rows;
        self.admitted_rows += more.admitted_rows;
        self.unkept_rows += more.unkept_rows;
        self.saved_us += more.saved_us;
        self.corrected += more.corrected;
        self.corrected_rows += more.corrected_rows;
        self.spoiled_by_files += more.spoiled_by_files;
        self.spoiled_by_deletes += more.spoiled_by_deletes;
        self.spoiled_by_joins += more.spoiled_by_joins;
        self.oversized += more.oversized;
        self.kept_bytes += more.kept_bytes;
    }
}
