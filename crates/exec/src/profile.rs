//! What each operator of a fragment did, for EXPLAIN ANALYZE and the console. A run without a [`Profile`] counts nothing.

use std::sync::Arc;
use std::time::Duration;

use berth_types::OperatorStats;
use parking_lot::Mutex;

/// By the lines of the fragment's outline. Clones share it, so it adds up all the runs that are given one.
#[derive(Debug, Clone, Default)]
pub struct Profile(Arc<Mutex<Vec<Counts>>>);

/// One line of a [`Profile`].
#[derive(Debug, Clone)]
pub(crate) struct Line {
    profile: Profile,
    index: usize,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Counts {
    pub stats: OperatorStats,
    pub held_bytes: u64,
    /// Of the line with all below it, and of those below alone.
    pub cpu_time: Duration,
    pub inputs_cpu_time: Duration,
}

impl Profile {
    pub fn operators(&self) -> Vec<OperatorStats> {
        let finished = |counts: &Counts| OperatorStats {
            cpu_us: counts.cpu_time.saturating_sub(counts.inputs_cpu_time).as_micros() as u64,
            ..counts.stats
        };
        self.0.lock().iter().map(finished).collect()
    }

    /// Where a plan starts, until it names another line.
    pub(crate) fn first_line(&self) -> Line {
        Line { profile: self.clone(), index: 0 }
    }
}

impl Line {
    pub fn other(&self, index: usize) -> Line {
        Line { profile: self.profile.clone(), index }
    }

    pub fn is_first(&self) -> bool {
        self.index == 0
    }

    pub fn count(&self, change: impl FnOnce(&mut Counts)) {
        let mut lines = self.profile.0.lock();
        if lines.len() <= self.index {
            lines.resize(self.index + 1, Counts::default());
        }
        change(&mut lines[self.index]);
    }
}
