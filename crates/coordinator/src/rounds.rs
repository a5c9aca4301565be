//! On a busy cluster, wide stages start in rounds. A worker then gets the instances of several queries in one
//! message and wakes once for them all, which costs less than they would have waited there anyway.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use berth_protocol::query::Usage;
use tokio::time::Instant;

use crate::history::since_epoch;

/// The messages of a narrower stage cost too little to be worth a wait.
const INSTANCES_MIN: usize = 32;
const PERIOD_MS_MIN: u64 = 4;
const PERIOD_MS_MAX: u64 = 32;
/// The typical wait is of about so many instances.
const MEMORY: u64 = 256;

#[derive(Default)]
pub struct Rounds {
    typical_wait_us: AtomicU64,
}

impl Rounds {
    /// Of an instance that waited for nothing but a core.
    pub fn observe(&self, usage: Usage) {
        let wait_us = usage.wall_us.saturating_sub(usage.cpu_us);
        // A sample that is lost to a race does no harm.
        let typical_us = self.typical_wait_us.load(Relaxed);
        self.typical_wait_us.store((typical_us * (MEMORY - 1) + wait_us) / MEMORY, Relaxed);
    }

    /// When the next round leaves, if a stage of so many instances should wait for it. Rounds follow the wall
    /// clock in powers of two, so that those of different coordinators arrive together.
    pub fn departure(&self, instances: usize) -> Option<Instant> {
        let wait_ms = self.typical_wait_us.load(Relaxed) / 1000;
        (instances >= INSTANCES_MIN && wait_ms >= PERIOD_MS_MIN).then(|| {
            let period_us = 1000 << wait_ms.min(PERIOD_MS_MAX).ilog2();
            Instant::now() + Duration::from_micros(period_us - since_epoch().as_micros() as u64 % period_us)
        })
    }
}
