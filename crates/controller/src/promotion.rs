//! Promotes learners to voters, which finishes their moves.
//!
//! Invariant: a learner is promoted only by a compare-and-swap (CAS) against a version whose heads it has reported as
//! synced since its last start, for every table and draft in the group. So a move never lowers the number of voters that
//! have a commit. If it puts two voters in one zone, a voter in another must have reported those heads too.
//!
//! Commits keep changing those heads. Each try therefore asks the learners to catch up, reads the catalog again, and
//! finishes the moves of the buckets that did not change meanwhile. For buckets that always do, it joins the writers'
//! lock queue, so that they pause.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Change, LockWaiter, MemberState, PendingMove, Snapshot, Start, WaiterId};
use berth_protocol::data::{Addressee, CatchUp, ListStalls, Stall};
use berth_types::{Bucket, GroupId, Head, ReplicaKey, Result, WorkerId};
use futures::future::join_all;
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep, timeout};

use crate::setbacks::{Failures, Setbacks};
use crate::{Controller, moves};

const TIMEOUT: Duration = Duration::from_secs(2);
/// The worker goes on fetching after this, since the move is on record.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(10);
const TRIES_BEFORE_QUEUEING: u32 = 2;
const TRIES_WITH_LOCK: u32 = 5;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Promotion<'a> {
    controller: &'a Controller,
    group: GroupId,
    waiter_id: WaiterId,
    snapshot: Arc<Snapshot>,
    /// The moves that it is still trying to finish.
    moves: Vec<PendingMove>,
    held: Held,
    pub failures: Failures,
    pub has_moved: bool,
}

/// What workers have said they hold, synced, with the start of each when it was asked.
#[derive(Default)]
struct Held(FxHashSet<(WorkerId, Option<Start>, ReplicaKey, Head)>);

impl Held {
    fn note(
        &mut self,
        asked_at: &Snapshot,
        worker: WorkerId,
        heads: impl Iterator<Item = (ReplicaKey, Head)>,
    ) {
        let start = asked_at.workers[worker.index()].start;
        self.0.extend(heads.map(|(key, head)| (worker, start, key, head)));
    }

    /// Empty heads count too, so that no bucket is given to a worker that does not answer.
    fn missing(
        &self,
        snapshot: &Snapshot,
        group: GroupId,
        worker: WorkerId,
        bucket: Bucket,
    ) -> impl Iterator<Item = (ReplicaKey, Head)> {
        let start = snapshot.workers[worker.index()].start;
        snapshot
            .kept_in(group)
            .map(move |state| {
                (ReplicaKey { table: state.table.id, bucket }, state.buckets[bucket as usize].head)
            })
            .filter(move |&(key, head)| !self.0.contains(&(worker, start, key, head)))
    }

    fn allow(&self, snapshot: &Snapshot, group: GroupId, incoming: &PendingMove) -> bool {
        let has_all = |worker| self.missing(snapshot, group, worker, incoming.bucket).next().is_none();
        let others = other_zones(snapshot, group, incoming);
        has_all(incoming.to) && (others.is_empty() || others.into_iter().any(has_all))
    }
}

/// Asks for these heads, and for all that snapshots have of their buckets.
pub(crate) fn catch_up(snapshot: &Snapshot, worker: WorkerId, heads: Vec<(ReplicaKey, Head)>) -> CatchUp {
    let saved_until = heads.iter().filter_map(|(key, _)| {
        Some((key.table, snapshot.images_of(key.table).iter().rfind(|it| it.has_rows())?.numbers.end))
    });
    CatchUp { to: Addressee { cluster: snapshot.cluster, worker }, saved_until: saved_until.collect(), heads }
}

/// If the move takes a replica to a zone that has one already: the voters that stay in other zones. A commit that they
/// all missed would be left in one zone.
pub(crate) fn other_zones(snapshot: &Snapshot, group: GroupId, incoming: &PendingMove) -> Vec<WorkerId> {
    let is_beside = |voter: &WorkerId| snapshot.zone(*voter) == snapshot.zone(incoming.to);
    let voters = snapshot.groups[&group].map.voters(incoming.bucket);
    if incoming.from.is_none_or(|from| is_beside(&from)) || !voters.iter().any(is_beside) {
        return Vec::new();
    }
    let stays = |voter: &WorkerId| {
        Some(*voter) != incoming.from && snapshot.workers[voter.index()].state == MemberState::Active
    };
    voters.iter().copied().filter(|voter| stays(voter) && !is_beside(voter)).collect()
}

impl Promotion<'_> {
    pub fn new<'a>(controller: &'a Controller, group: GroupId, setbacks: &Setbacks) -> Promotion<'a> {
        let snapshot = controller.catalog.cached();
        Promotion {
            moves: moves::promotable(&snapshot, group, setbacks, controller.catalog.sessions().oldest_load()),
            controller,
            group,
            waiter_id: WaiterId(rand::random()),
            snapshot,
            held: Held::default(),
            failures: Failures::default(),
            has_moved: false,
        }
    }

    /// Leaves the moves whose learners are still fetching for another time.
    pub async fn run(&mut self) -> Result<()> {
        let mut round = Duration::ZERO;
        for _ in 0..TRIES_BEFORE_QUEUEING {
            let began = Instant::now();
            self.catch_up().await;
            round = began.elapsed();
            if self.moves.is_empty() {
                return Ok(());
            }
            self.refresh().await?;
            let ready = self.ready();
            if !ready.is_empty() {
                self.try_finish(&ready).await?;
            }
        }
        if self.moves.is_empty() { Ok(()) } else { self.run_with_lock(round).await }
    }

    async fn run_with_lock(&mut self, round: Duration) -> Result<()> {
        let tables = self.snapshot.kept_in(self.group).map(|state| state.table.id).collect();
        let (mut waiter, began) = (LockWaiter::new(self.waiter_id, tables), Instant::now());
        let place = self.controller.catalog.lock_place(self.waiter_id);
        place.join(waiter.request(round)).await?;
        self.refresh().await?;
        while waiter.is_queued(&self.snapshot) && waiter.must_wait(&self.snapshot, began.elapsed()) {
            sleep(LOCK_POLL_INTERVAL).await;
            self.refresh().await?;
        }
        for _ in 0..TRIES_WITH_LOCK {
            if !waiter.is_queued(&self.snapshot) {
                break;
            }
            self.catch_up().await;
            self.refresh().await?;
            // Even with none ready, since it releases the lock.
            self.try_finish(&self.ready()).await?;
        }
        Ok(())
    }

    async fn try_finish(&mut self, ready: &[PendingMove]) -> Result<()> {
        let finish = |now: &Snapshot| {
            let group = now.groups.get(&self.group)?;
            let is_ready = |it: &PendingMove| {
                group.incoming(it.bucket) == Some(it) && self.held.allow(now, self.group, it)
            };
            let buckets = ready.iter().map(|incoming| incoming.bucket).collect();
            ready.iter().all(is_ready).then_some(Change::FinishMoves {
                group: self.group,
                buckets,
                waiter_id: self.waiter_id,
            })
        };
        if let Some(version) = self.controller.catalog.change(|now| Ok(finish(now))).await? {
            tracing::info!(group = self.group.0, buckets = ready.len(), %version, "moved buckets");
            self.has_moved |= !ready.is_empty();
        }
        self.refresh().await
    }

    /// Forgets the moves that are over, or that another coordinator has replaced.
    async fn refresh(&mut self) -> Result<()> {
        self.snapshot = self.controller.catalog.latest().await?;
        let group = self.snapshot.groups.get(&self.group);
        self.moves.retain(|it| group.and_then(|group| group.incoming(it.bucket)) == Some(it));
        Ok(())
    }

    /// A group gains a replica for all of its buckets at once, or for none.
    fn ready(&self) -> Vec<PendingMove> {
        let is_ready = |incoming: &PendingMove| self.held.allow(&self.snapshot, self.group, incoming);
        let ready: Vec<PendingMove> = self.moves.iter().copied().filter(is_ready).collect();
        let is_part = |first: &PendingMove| {
            first.from.is_none() && ready.len() < self.snapshot.groups[&self.group].incoming.len()
        };
        if ready.first().is_some_and(is_part) { Vec::new() } else { ready }
    }

    /// Afterwards only the moves remain that could take effect at `snapshot`.
    async fn catch_up(&mut self) {
        let mut wanted: BTreeMap<WorkerId, Vec<(ReplicaKey, Head)>> = BTreeMap::new();
        for incoming in &self.moves {
            for worker in other_zones(&self.snapshot, self.group, incoming).into_iter().chain([incoming.to]) {
                let missing = self.held.missing(&self.snapshot, self.group, worker, incoming.bucket);
                wanted.entry(worker).or_default().extend(missing);
            }
        }
        let calls = wanted.into_iter().filter(|(_, heads)| !heads.is_empty()).map(|(worker, heads)| {
            let call = catch_up(&self.snapshot, worker, heads);
            let peer = self.controller.network.peer(self.snapshot.workers[worker.index()].address);
            let reply = async move {
                let lacking = FxHashSet::from_iter(peer.call(&call, TIMEOUT).await.ok()?.ok()?);
                let mut stalls = Vec::new();
                if !lacking.is_empty() {
                    stalls = peer.call(&ListStalls, TIMEOUT).await.unwrap_or_default();
                    stalls.retain(|(key, _)| lacking.contains(key));
                }
                Some((call.heads.into_iter().filter(move |(key, _)| !lacking.contains(key)), stalls))
            };
            async move { (worker, timeout(CATCH_UP_WAIT_MAX, reply).await) }
        });
        let mut stalled = FxHashSet::default();
        for (worker, reply) in join_all(calls).await {
            match reply {
                Ok(Some((fetched, stalls))) => {
                    self.held.note(&self.snapshot, worker, fetched);
                    stalled.extend(stalls.iter().map(|(key, _)| (key.bucket, worker)));
                    self.failures
                        .full
                        .extend(stalls.iter().any(|it| it.1 == Stall::DiskFull).then_some(worker));
                }
                Ok(None) => self.failures.unreachable.push(worker),
                Err(_still_fetching) => {}
            }
        }
        for incoming in &self.moves {
            let fails = |worker| {
                stalled.contains(&(incoming.bucket, worker)) || self.failures.unreachable.contains(&worker)
            };
            let others = other_zones(&self.snapshot, self.group, incoming);
            if stalled.contains(&(incoming.bucket, incoming.to))
                || !others.is_empty() && others.into_iter().all(fails)
            {
                self.failures.stalled.push((incoming.bucket, incoming.to));
            }
        }
        self.moves = self.ready();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{GROUP, cluster, join, restart};

    /// Of bucket 0, to a new worker in the zone of worker 0.
    fn move_from(worker: u32) -> (Snapshot, PendingMove) {
        let snapshot = join(&cluster(3), 4);
        let since = snapshot.version;
        (snapshot, PendingMove { bucket: 0, from: Some(WorkerId(worker)), to: WorkerId(3), since })
    }

    fn catch_up(held: &mut Held, snapshot: &Snapshot, worker: u32) {
        let heads = Vec::from_iter(held.missing(snapshot, GROUP, WorkerId(worker), 0));
        held.note(snapshot, WorkerId(worker), heads.into_iter());
    }

    #[test]
    fn a_learner_that_has_started_again_must_catch_up_again() {
        let ((snapshot, incoming), mut held) = (move_from(0), Held::default());
        catch_up(&mut held, &snapshot, 3);
        assert!(held.allow(&snapshot, GROUP, &incoming));
        let restarted = restart(&snapshot, WorkerId(3));
        assert!(!held.allow(&restarted, GROUP, &incoming));
        catch_up(&mut held, &restarted, 3);
        assert!(held.allow(&restarted, GROUP, &incoming));
    }

    #[test]
    fn a_move_leaves_no_commit_in_one_zone_alone() {
        let ((snapshot, incoming), mut held) = (move_from(1), Held::default());
        [0, 1, 3].into_iter().for_each(|worker| catch_up(&mut held, &snapshot, worker));
        assert!(!held.allow(&snapshot, GROUP, &incoming));
        catch_up(&mut held, &snapshot, 2);
        assert!(held.allow(&snapshot, GROUP, &incoming));
    }
}
