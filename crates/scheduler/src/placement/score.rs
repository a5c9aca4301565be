//! How a replica is ranked for one partition or split. The lowest score wins.

use std::cmp::Ordering;

use crate::placement::Health;

/// Health decides first, so a suspected worker gets only what no healthy one can read. The other terms are all
/// times, and are added up.
#[derive(Debug, Clone, Copy)]
pub struct Score {
    pub health: Health,
    /// When the worker would finish: its backlog, what this fragment has given it so far, and this work.
    pub finish_us: f32,
    /// For a worker that has no instance of the fragment yet. Every query queues for one more fixed cost, so the
    /// worker must finish this much sooner to be worth it.
    pub new_instance_us: f32,
    pub penalty: Penalty,
}

/// What counts against one copy of a costly bucket, beside its worker's queue.
#[derive(Debug, Clone, Copy, Default)]
pub struct Penalty {
    /// The copy may first have to be fetched or decoded.
    pub cold_cache_us: f32,
    /// Its worker has been given more than the other copies' in the last few seconds. While queues are short, only
    /// this spreads a popular bucket's reads.
    pub recent_load_us: f32,
}

impl Score {
    fn total_us(&self) -> f32 {
        self.finish_us + self.new_instance_us + (self.penalty.recent_load_us + self.penalty.cold_cache_us)
    }

    #[inline]
    pub fn compare(&self, other: &Score) -> Ordering {
        self.health.cmp(&other.health).then(self.total_us().total_cmp(&other.total_us()))
    }
}
