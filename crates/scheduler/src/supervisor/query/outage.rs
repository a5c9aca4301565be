//! A zone whose workers fail one after another.
//!
//! Met one by one, two hundred of them would use up every bound on retries and lost outputs. So after the first few, a
//! query takes it for an *outage*: it keeps out of that zone, and the next output that it loses there takes all the others
//! with it. It does so for one zone at most, since failures everywhere are more likely a shortage of CPU. Once it has
//! delivered more rows, or a worker is back from a restart, another zone may take that one's place, as in a restart by zones.

use std::collections::BTreeSet;

use berth_types::{WorkerId, Zone};

use crate::supervisor::Cluster;
use crate::tuning::recovery::FAILED_IN_AN_OUTAGE_MIN;

#[derive(Default)]
pub(super) struct Outage {
    failed: BTreeSet<(Zone, WorkerId)>,
    pub zone: Option<Zone>,
    /// The zone was chosen since the last delivery.
    is_settled: bool,
}

impl Outage {
    /// The worker is out of reach, or has lost an output.
    pub fn note_failure(&mut self, worker: WorkerId, cluster: &dyn Cluster) {
        if self.is_settled {
            return;
        }
        let zone = cluster.zone(worker);
        self.failed.insert((zone, worker));
        let there = self.failed.iter().filter(|(other, _)| *other == zone).count();
        if there >= FAILED_IN_AN_OUTAGE_MIN && !is_only_zone(zone, cluster) {
            (self.zone, self.is_settled) = (Some(zone), true);
        }
    }

    pub fn note_progress(&mut self) {
        if std::mem::take(&mut self.is_settled) {
            self.failed.clear();
        }
    }

    pub fn covers(&self, worker: WorkerId, cluster: &dyn Cluster) -> bool {
        self.zone.is_some_and(|zone| zone == cluster.zone(worker))
    }
}

/// No worker elsewhere is within reach.
pub(super) fn is_only_zone(zone: Zone, cluster: &dyn Cluster) -> bool {
    cluster.reachable().iter().all(|(_, other)| *other == zone)
}
