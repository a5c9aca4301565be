//! The workers as one query sees them: the bucket maps, and everyone's load.

use std::sync::Arc;
use std::time::Duration;

use berth_catalog::Snapshot;
use berth_scheduler::placement::{Solution, Unplaceable};
use berth_scheduler::supervisor::{Cluster, HedgeReason, PlacementRequest};
use berth_types::{Version, WorkerId, Zone};

use crate::{Coordinator, Settings};

pub struct Workers {
    pub coordinator: Arc<Coordinator>,
    pub snapshot: Arc<Snapshot>,
    pub settings: Settings,
    /// Instances with skew splits that the present event has placed, so that its other fragments make way for them.
    pub just_split: Vec<(WorkerId, u64)>,
}

impl Cluster for Workers {
    fn workers(&self) -> usize {
        self.coordinator.fleet.workers()
    }

    fn zone(&self, worker: WorkerId) -> Zone {
        self.coordinator.fleet.tracker().views()[worker.index()].zone
    }

    fn reachable(&self) -> Vec<(WorkerId, Zone)> {
        self.coordinator.fleet.tracker().reachable()
    }

    fn is_suspected(&self, worker: WorkerId) -> bool {
        self.coordinator.fleet.tracker().is_suspected(worker)
    }

    fn may_have_lapsed(&self, worker: WorkerId, within: Duration) -> bool {
        let fleet = &self.coordinator.fleet;
        fleet.tracker().may_have_lapsed(fleet.now(), worker, within)
    }

    fn restarted_at(&self, worker: WorkerId) -> Option<Version> {
        let start = self.coordinator.catalog.cached().workers.get(worker.index())?.start?;
        Some(start.joined_at).filter(|joined_at| *joined_at > self.snapshot.version)
    }

    fn place(&mut self, demand: &PlacementRequest) -> Result<Solution, Unplaceable> {
        let solution = self.coordinator.fleet.place(
            demand,
            &self.snapshot,
            &self.coordinator.catalog.cached(),
            self.settings.placement,
            &self.just_split,
        )?;
        let split = solution.instances.iter().filter(|instance| !instance.assignment.skew_splits.is_empty());
        self.just_split.extend(split.map(|instance| (instance.worker, instance.cost_us)));
        Ok(solution)
    }

    fn may_hedge(&mut self, why: HedgeReason, of: WorkerId, cost_us: u64) -> bool {
        !self.settings.never_hedge && self.coordinator.fleet.tracker().try_hedge(why, of, cost_us)
    }
}
