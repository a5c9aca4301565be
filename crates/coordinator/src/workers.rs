//! The workers as one query sees them: its own version's bucket maps, and everyone's load.

use std::sync::Arc;
use std::time::Duration;

use berth_catalog::Snapshot;
use berth_placement::{Solution, Unplaceable};
use berth_plan::WorkerId;
use berth_supervisor::{Cluster, Demand, Race};

use crate::{Coordinator, Settings};

pub struct Workers {
    pub coordinator: Arc<Coordinator>,
    pub snapshot: Arc<Snapshot>,
    pub settings: Settings,
    /// Instances with pieces that the present event has placed, so that its other fragments make way for them.
    pub just_cut: Vec<(WorkerId, u64)>,
}

impl Cluster for Workers {
    fn workers(&self) -> usize {
        self.coordinator.ledger.workers()
    }

    fn is_silent(&self, worker: WorkerId) -> bool {
        self.coordinator.ledger.is_silent(worker)
    }

    fn may_have_lapsed(&self, worker: WorkerId, within: Duration) -> bool {
        self.coordinator.ledger.may_have_lapsed(worker, within)
    }

    fn place(&mut self, demand: &Demand) -> Result<Solution, Unplaceable> {
        let solution =
            self.coordinator.ledger.place(demand, &self.snapshot, self.settings.placing, &self.just_cut)?;
        let cut = solution.instances.iter().filter(|instance| !instance.share.pieces.is_empty());
        self.just_cut.extend(cut.map(|instance| (instance.worker, instance.cost_us)));
        Ok(solution)
    }

    fn may_race(&mut self, why: Race, cost_us: u64) -> bool {
        !self.settings.never_race && self.coordinator.races.allows(why, cost_us, &self.coordinator.ledger)
    }
}
