//! Gives up workers that stay away, or that cannot do their job, so that their buckets get new replicas.
//!
//! Every coordinator probes, since what it finds decides who leads. Counting probes and not time means that one that
//! was itself paused blames nobody.

use std::time::Duration;

use berth_catalog::{Change, Group, MemberState, Reach, Snapshot};
use berth_protocol::data::{Addressee, CatchUp};
use berth_rpc::Network;
use berth_types::WorkerId;
use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{self, Instant, sleep_until};

use crate::Controller;

const MISSED_PROBES_LOST_MIN: u32 = 12;
const PROBE_EVERY_MIN: Duration = Duration::from_millis(250);
const PROBE_EVERY_MAX: Duration = Duration::from_secs(5);
const AWAY_AFTER: Duration = Duration::from_secs(3);

/// How many probes in a row each worker has missed.
pub(crate) struct Probes {
    pub every: Duration,
    /// Well below `lost_after`, so that the other coordinators have had their say by then.
    away_after: u32,
    lost_after: u32,
    rounds: u32,
    missed: FxHashMap<WorkerId, u32>,
}

impl Controller {
    /// Whether one has been away for longer than `replace_after`.
    pub fn has_overdue_worker(&self) -> bool {
        *self.has_overdue_worker.lock()
    }

    pub(crate) async fn watch_workers(&self) {
        let mut probes = Probes::new(self.config.replace_after);
        let mut next_at = Instant::now() + probes.every;
        loop {
            sleep_until(next_at).await;
            next_at = Instant::now() + probes.every;
            let probed = self.catalog.cached();
            probes.note(&probed, self.probe_workers(&probed, probes.every).await);
            *self.away.lock() = probes.away();
            *self.has_overdue_worker.lock() = probes.missed.values().any(|it| *it > probes.lost_after);
            self.catalog.set_reach(if self.check().is_ok() { probes.reach() } else { Reach::Unknown });
            if !self.is_leader() {
                continue;
            }
            let missed_by_others = self.missed_by_others();
            let lost = |snapshot: &Snapshot| {
                let mut workers = probes.lost(snapshot, &missed_by_others);
                // One that has come back since the probes deserves another.
                workers.retain(|worker| snapshot.workers[worker.index()] == probed.workers[worker.index()]);
                workers
            };
            for worker in lost(&self.catalog.cached()) {
                tracing::warn!(
                    name = probed.workers[worker.index()].name,
                    "replacing a worker that stays away"
                );
            }
            let give_up = |snapshot: &Snapshot| {
                let workers = lost(snapshot);
                (!workers.is_empty()).then_some(Change::Drain { workers, dismissed: false })
            };
            if let Err(error) = self.change_if_due(give_up).await {
                tracing::debug!(%error, "cannot give up a worker yet");
            }
        }
    }

    /// The workers that fail a probe.
    async fn probe_workers(&self, snapshot: &Snapshot, timeout: Duration) -> Vec<WorkerId> {
        let members = snapshot.members().filter(|(_, member)| member.state != MemberState::Removed);
        let calls = members.map(async |(worker, _)| {
            (!passes_probe(&self.network, snapshot, worker, timeout).await).then_some(worker)
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}

/// A worker refuses if its disk has failed, or if its heartbeats get no answer.
pub(crate) async fn passes_probe(
    network: &Network,
    snapshot: &Snapshot,
    worker: WorkerId,
    timeout: Duration,
) -> bool {
    let nothing = CatchUp {
        to: Addressee { cluster: snapshot.cluster, worker },
        heads: Vec::new(),
        saved_until: Default::default(),
    };
    let reply = network.peer(snapshot.workers[worker.index()].address).call(&nothing, timeout);
    matches!(time::timeout(timeout, reply).await, Ok(Ok(Ok(_))))
}

impl Probes {
    pub fn new(replace_after: Duration) -> Probes {
        let every = (replace_after / MISSED_PROBES_LOST_MIN).clamp(PROBE_EVERY_MIN, PROBE_EVERY_MAX);
        let probes_in = |time: Duration| time.div_duration_f64(every).round() as u32;
        Probes {
            every,
            away_after: probes_in(AWAY_AFTER).clamp(2, MISSED_PROBES_LOST_MIN / 2),
            lost_after: probes_in(replace_after).max(MISSED_PROBES_LOST_MIN),
            rounds: 0,
            missed: FxHashMap::default(),
        }
    }

    /// Takes the workers that have failed this round's.
    pub fn note(&mut self, snapshot: &Snapshot, failed: Vec<WorkerId>) {
        let half = self.lost_after / 2;
        let active = || snapshot.active_members().map(|(worker, _)| worker);
        let long_away =
            Vec::from_iter(active().filter(|it| self.missed.get(it).is_some_and(|it| *it >= half)));
        // An outage of a zone or of the catalog is ending. Workers come back one by one, and the last are not lost.
        if is_outage(long_away.len(), active().count()) && long_away.iter().any(|it| !failed.contains(it)) {
            self.missed.values_mut().for_each(|missed| *missed = half.min(*missed));
        }
        let count = |worker| (worker, self.missed.get(&worker).unwrap_or(&0).saturating_add(1));
        self.missed = failed.into_iter().map(count).collect();
        self.rounds = self.rounds.saturating_add(1);
    }

    /// Ascending.
    pub fn away(&self) -> Vec<WorkerId> {
        let away = self.missed.iter().filter(|(_, missed)| **missed >= self.away_after);
        let mut away = Vec::from_iter(away.map(|(worker, _)| *worker));
        away.sort_unstable();
        away
    }

    fn reach(&self) -> Reach {
        if self.rounds < self.away_after { Reach::Unknown } else { Reach::AllBut(self.away()) }
    }

    /// The workers to replace. None if so many are away that the fault is more likely here or in a whole zone, or if
    /// that would leave every replica in one zone. Nor one that another coordinator reaches, or none of whose buckets
    /// the others could take.
    pub fn lost(&self, snapshot: &Snapshot, missed_by_others: &[Vec<WorkerId>]) -> Vec<WorkerId> {
        let is_overdue = |worker: &WorkerId| self.missed.get(worker).is_some_and(|it| *it >= self.lost_after);
        let is_reached =
            |worker: &WorkerId| missed_by_others.iter().any(|it| it.binary_search(worker).is_err());
        let active = Vec::from_iter(snapshot.active_members().map(|(worker, _)| worker));
        let (away, present): (Vec<WorkerId>, Vec<WorkerId>) = active.iter().partition(|worker| {
            self.missed.contains_key(worker) && !(is_overdue(worker) && is_reached(worker))
        });
        let zones =
            |workers: &[WorkerId]| FxHashSet::from_iter(workers.iter().map(|it| snapshot.zone(*it))).len();
        if is_outage(away.len(), active.len()) || zones(&present) < zones(&active).min(2) {
            return Vec::new();
        }
        let can_be_spared = |worker: &WorkerId| {
            let held = kept_groups(snapshot).filter(|group| group.copies().any(|(_, it)| it == *worker));
            let needed = held.map(|group| group.map.replicas()).min();
            present.len() >= needed.unwrap_or_else(|| workers_needed(snapshot))
        };
        away.into_iter().filter(is_overdue).filter(can_be_spared).collect()
    }
}

fn is_outage(away: usize, active: usize) -> bool {
    away > (active / 4).max(1)
}

/// The fewest workers that can hold every replica that there is.
pub(crate) fn workers_needed(snapshot: &Snapshot) -> usize {
    kept_groups(snapshot).map(|group| group.map.replicas()).max().unwrap_or(1)
}

/// Those of visible tables, of drafts, and of dropped tables that can be brought back.
fn kept_groups(snapshot: &Snapshot) -> impl Iterator<Item = &Group> {
    let kept = snapshot.groups.iter().filter(|(id, _)| snapshot.kept_in(**id).next().is_some());
    kept.map(|(_, group)| &**group)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{cluster, give_up};

    const MISSED_PROBES_LOST: u32 = 12;

    fn lost(snapshot: &Snapshot, missed: &FxHashMap<WorkerId, u32>) -> Vec<WorkerId> {
        Probes { missed: missed.clone(), ..Probes::new(Duration::from_secs(60)) }.lost(snapshot, &[])
    }

    #[test]
    fn a_worker_that_another_coordinator_reaches_is_not_given_up_and_keeps_no_other_from_it() {
        let mut probes = Probes::new(Duration::from_secs(60));
        (0..MISSED_PROBES_LOST).for_each(|_| probes.note(&cluster(6), vec![WorkerId(0), WorkerId(1)]));
        assert_eq!(probes.lost(&cluster(6), &[vec![WorkerId(1), WorkerId(2)]]), [WorkerId(1)]);
    }

    #[test]
    fn the_last_workers_to_come_back_from_an_outage_are_given_time() {
        let (snapshot, mut probes) = (cluster(12), Probes::new(Duration::from_secs(60)));
        let mut lost_after = |rounds, away| {
            (0..rounds).for_each(|_| probes.note(&snapshot, (0..away).map(WorkerId).collect()));
            probes.lost(&snapshot, &[])
        };
        assert_eq!(lost_after(2 * MISSED_PROBES_LOST, 12), []);
        assert_eq!(lost_after(2, 2), []);
        assert_eq!(lost_after(MISSED_PROBES_LOST / 2, 1), [WorkerId(0)]);
    }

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
