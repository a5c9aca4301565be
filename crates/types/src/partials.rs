//! What the planner, a coordinator and a worker tell each other about cached partial aggregates.

use std::ops::{AddAssign, Bound};

use serde::{Deserialize, Serialize};

use crate::{ColumnRange, Decomposable, Input, Program, Scan};

/// Fewer rows are read about as fast as their partial aggregate is found and merged.
pub const UNIT_ROWS_MIN: u64 = 4096;

/// How far an attempt uses the cache, by what its coordinator has seen of the fragment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caching {
    #[default]
    Off,
    /// It takes what another coordinator's queries have left.
    FirstSight,
    /// It has run with other ends to its window.
    Sliding,
    /// It has run just as it is.
    Repeated,
    /// Every part has a partial, however small and whatever it saves, so that tests reach the cache on few rows.
    Always,
}

/// Rows are those that are stored in the parts that a window overlaps.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialCounts {
    pub hits: u64,
    pub misses: u64,
    pub hit_rows: u64,
    /// Of the misses that are expected to hit the next time.
    pub admitted_rows: u64,
    /// Of the other misses, and of the tail.
    pub unkept_rows: u64,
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
    }
}
