//! Gives up workers that stay away, or whose disks stay out of order, so that their buckets get new replicas.

use std::time::Duration;

use berth_catalog::{Change, Snapshot};
use berth_protocol::data::{Addressee, CatchUp};
use berth_types::WorkerId;
use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{self, Instant, sleep_until};

use crate::Controller;

/// A worker is lost once it has missed this many probes in a row. Counting probes and not time means that a coordinator
/// that was itself paused blames nobody.
const MISSED_PROBES_LOST: u32 = 12;
const PROBE_EVERY_MIN: Duration = Duration::from_millis(250);

impl Controller {
    pub(crate) async fn watch_workers(&self) {
        let every = (self.config.replace_after / MISSED_PROBES_LOST).max(PROBE_EVERY_MIN);
        let mut missed: FxHashMap<WorkerId, u32> = FxHashMap::default();
        let mut next_at = Instant::now() + every;
        loop {
            sleep_until(next_at).await;
            next_at = Instant::now() + every;
            if !self.is_leader() {
                missed.clear();
                continue;
            }
            let away = self.probe_workers(every).await;
            missed = away.into_iter().map(|worker| (worker, missed.get(&worker).unwrap_or(&0) + 1)).collect();
            let give_up = |snapshot: &Snapshot| {
                let workers = lost(snapshot, &missed);
                (!workers.is_empty()).then_some(Change::Drain { workers, dismissed: false })
            };
            let snapshot = self.catalog.cached();
            for worker in lost(&snapshot, &missed) {
                tracing::warn!(
                    name = snapshot.workers[worker.index()].name,
                    "replacing a worker that stays away"
                );
            }
            if let Err(error) = self.change_if_due(give_up).await {
                tracing::debug!(%error, "cannot give up a worker yet");
            }
        }
    }

    /// The active workers that do not answer, or that refuse because their disks have failed.
    async fn probe_workers(&self, timeout: Duration) -> Vec<WorkerId> {
        let snapshot = self.catalog.cached();
        let calls = snapshot.active_members().map(|(worker, member)| {
            let nothing = CatchUp { to: Addressee { cluster: snapshot.cluster, worker }, heads: Vec::new() };
            let reply = time::timeout(timeout, self.network.peer(member.address).call(&nothing, timeout));
            async move { (!matches!(reply.await, Ok(Ok(Ok(_))))).then_some(worker) }
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}

/// The workers to replace. None if so many are away that the fault is more likely here or in a whole zone, if there
/// are not enough others to take their buckets, or if that would leave every replica in one zone.
fn lost(snapshot: &Snapshot, missed: &FxHashMap<WorkerId, u32>) -> Vec<WorkerId> {
    let active: Vec<WorkerId> = snapshot.active_members().map(|(worker, _)| worker).collect();
    let away: Vec<WorkerId> = active.iter().copied().filter(|worker| missed.contains_key(worker)).collect();
    if away.len() > (active.len() / 4).max(1) || active.len() - away.len() < workers_needed(snapshot) {
        return Vec::new();
    }
    let zones = |workers: &mut dyn Iterator<Item = &WorkerId>| {
        FxHashSet::from_iter(workers.map(|worker| snapshot.zone(*worker))).len()
    };
    if zones(&mut active.iter().filter(|worker| !missed.contains_key(worker)))
        < zones(&mut active.iter()).min(2)
    {
        return Vec::new();
    }
    away.into_iter().filter(|worker| missed[worker] >= MISSED_PROBES_LOST).collect()
}

/// The fewest workers that can hold every replica that there is.
pub(crate) fn workers_needed(snapshot: &Snapshot) -> usize {
    let replicas = snapshot.tables.values().map(|state| snapshot.groups[&state.table.group].map.replicas());
    replicas.max().unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{cluster, give_up};

    fn lost_of(workers: u16, away: u32, missed_calls: u32) -> usize {
        lost(&cluster(workers), &(0..away).map(|worker| (WorkerId(worker), missed_calls)).collect()).len()
    }

    #[test]
    fn only_a_few_workers_that_stay_away_are_replaced() {
        assert_eq!(lost_of(12, 2, MISSED_PROBES_LOST), 2);
        assert_eq!(lost_of(4, 1, MISSED_PROBES_LOST), 1);
        assert_eq!(lost_of(12, 2, MISSED_PROBES_LOST - 1), 0);
        assert_eq!(lost_of(12, 4, MISSED_PROBES_LOST), 0, "a whole zone, or this coordinator is cut off");
        assert_eq!(lost_of(3, 1, MISSED_PROBES_LOST), 0, "nobody could take its buckets");
    }

    #[test]
    fn the_last_worker_of_the_second_zone_is_not_given_up() {
        let two_zones = [1, 4, 5].into_iter().fold(cluster(7), |snapshot, worker| give_up(&snapshot, worker));
        let lost_if_away =
            |worker| lost(&two_zones, &[(WorkerId(worker), MISSED_PROBES_LOST)].into_iter().collect());
        assert_eq!((lost_if_away(0), lost_if_away(2)), (vec![WorkerId(0)], vec![]));
    }
}
