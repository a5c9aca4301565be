//! The progress of one fragment, or of one wave of the result.
//!
//! ```text
//! Waiting ─ inputs complete ─► Relaying ─► Running ─ covered ─► Complete
//!    ▲                                        ▲──── an output of it is lost ────┤
//!    └─────────── an instance's output that it read, or reads, is lost ─────────┘
//! ```

use std::sync::Arc;
use std::time::Duration;

use berth_types::{AttemptId, WorkerId};

use crate::placement::{Instance, Work};
use crate::supervisor::Sources;
use crate::supervisor::grid::Grid;
use crate::tuning::hedging::{STRAGGLER_GRACE, STRAGGLER_GRACE_ALONE};

#[derive(Default)]
pub(crate) struct Stage {
    pub phase: Phase,
    pub work: Vec<Work>,
    pub wave: Option<Wave>,
    /// The workers of its widest input.
    pub prefer: Vec<WorkerId>,
    /// Where it ran before it had to start again. Those workers have dialled its sources already.
    pub former_workers: Vec<WorkerId>,
    /// Input by input, and within a grid column by column.
    pub relays: Vec<AttemptId>,
    pub has_lost_a_relay: bool,
    /// It is complete, and an input has been made again since. So none of its attempts can be repeated as it was.
    pub is_stale: bool,
    pub roots: Vec<AttemptId>,
    pub progress: Progress,
    pub summary: Summary,
}

/// What a stage of the result fragment has besides.
#[derive(Clone, Copy)]
pub(crate) struct Wave {
    pub is_preview: bool,
}

#[derive(Default)]
pub(crate) enum Phase {
    #[default]
    Waiting,
    /// Its instances are placed, and start when the relays that feed them are complete.
    Relaying(Vec<Instance>),
    Running,
    Complete(Arc<Sources>),
}

/// How the attempts of the present phase are getting on.
#[derive(Default)]
pub(crate) struct Progress {
    pub started: Duration,
    pub count: usize,
    pub uncovered: usize,
    pub mean_cost_us: u64,
    /// How long it took until three quarters, or all but one, were covered.
    pub most_took: Option<Duration>,
}

/// How a fragment was run, for EXPLAIN ANALYZE.
#[derive(Debug, Clone, Default)]
pub struct Summary {
    pub instances: usize,
    pub reason: Option<crate::placement::Reason>,
    /// For each input, the relays that it went through.
    pub grids: Vec<Option<Grid>>,
    /// Between workers, for all inputs.
    pub streams: usize,
}

impl Progress {
    pub fn new(now: Duration, costs_us: impl ExactSizeIterator<Item = u64>) -> Progress {
        let count = costs_us.len();
        let mean_cost_us = costs_us.sum::<u64>() / count.max(1) as u64;
        Progress { started: now, count, uncovered: count, mean_cost_us, most_took: None }
    }

    /// Counts one more root as covered, and says whether it was the last.
    pub fn cover_one(&mut self, now: Duration) -> bool {
        self.uncovered -= 1;
        if self.uncovered <= (self.count / 4).max(1) {
            self.most_took.get_or_insert(now - self.started);
        }
        self.uncovered == 0
    }

    /// Judged against its siblings and not by the clock, so that nothing is a straggler when all are slow. One without
    /// siblings can only be judged against its estimate, and generously.
    pub fn is_straggler(&self, running_for: Duration, cost_us: u64) -> bool {
        if self.count == 1 {
            return running_for > STRAGGLER_GRACE_ALONE + Duration::from_micros(cost_us.saturating_mul(20));
        }
        let size = (cost_us as f32 / self.mean_cost_us.max(1) as f32).clamp(1.0, 1000.0);
        self.most_took.is_some_and(|took| running_for > STRAGGLER_GRACE + took.mul_f32(2.0 * size))
    }
}
