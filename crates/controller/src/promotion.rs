//! Promotes learners to voters, which finishes their moves.
//!
//! Invariant: a learner is promoted only by a compare-and-swap (CAS) against a version whose heads it has reported as
//! synced, for every table and draft in the group. So a move never lowers the number of voters that have a commit.
//!
//! Commits keep changing those heads. Each try therefore asks the learners to catch up, reads the catalog again, and
//! finishes the moves of the buckets that did not change meanwhile. For buckets that always do, it joins the writers'
//! lock queue, so that they pause.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{CasOutcome, Change, LockWaiter, PendingMove, Snapshot, WaiterId};
use berth_protocol::data::{Addressee, CatchUp};
use berth_types::{GroupId, Head, ReplicaKey, Result, WorkerId};
use futures::future::join_all;
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep, timeout};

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
    /// What learners have said they hold, synced.
    held: FxHashSet<(WorkerId, ReplicaKey, Head)>,
    pub unreachable: Vec<WorkerId>,
    pub has_moved: bool,
}

impl Promotion<'_> {
    pub fn new(controller: &Controller, group: GroupId) -> Promotion<'_> {
        let snapshot = controller.catalog.cached();
        Promotion {
            moves: moves::promotable(&snapshot, group, controller.catalog.sessions().oldest_load()),
            controller,
            group,
            waiter_id: WaiterId(rand::random()),
            snapshot,
            held: FxHashSet::default(),
            unreachable: Vec::new(),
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
        self.controller.catalog.change(|_| Ok(Some(waiter.request(round)))).await?;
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
        assert!(
            ready.iter().all(|&incoming| self.missing(incoming).next().is_none()),
            "a learner has every head of the version at which it is promoted"
        );
        let buckets = ready.iter().map(|incoming| incoming.bucket).collect();
        let finish = Change::FinishMoves { group: self.group, buckets, waiter_id: self.waiter_id };
        if let CasOutcome::Won(version) =
            self.controller.catalog.append(self.snapshot.version, &finish).await?
        {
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
        let is_ready = |incoming: &PendingMove| self.missing(*incoming).next().is_none();
        let ready: Vec<PendingMove> = self.moves.iter().copied().filter(is_ready).collect();
        let is_part = |first: &PendingMove| {
            first.from.is_none() && ready.len() < self.snapshot.groups[&self.group].incoming.len()
        };
        if ready.first().is_some_and(is_part) { Vec::new() } else { ready }
    }

    /// Empty heads count too, so that no bucket is given to a worker that does not answer.
    fn missing(
        &self,
        PendingMove { bucket, to, .. }: PendingMove,
    ) -> impl Iterator<Item = (ReplicaKey, Head)> {
        self.snapshot
            .kept_in(self.group)
            .map(move |state| {
                (ReplicaKey { table: state.table.id, bucket }, state.buckets[bucket as usize].head)
            })
            .filter(move |&(key, head)| !self.held.contains(&(to, key, head)))
    }

    /// Afterwards only the moves remain that could take effect at `snapshot`.
    async fn catch_up(&mut self) {
        let mut wanted: BTreeMap<WorkerId, Vec<(ReplicaKey, Head)>> = BTreeMap::new();
        for &incoming in &self.moves {
            wanted.entry(incoming.to).or_default().extend(self.missing(incoming));
        }
        let calls = wanted.into_iter().filter(|(_, heads)| !heads.is_empty()).map(|(worker, heads)| {
            let call = CatchUp { to: Addressee { cluster: self.snapshot.cluster, worker }, heads };
            let peer = self.controller.network.peer(self.snapshot.workers[worker.index()].address);
            let reply = timeout(CATCH_UP_WAIT_MAX, peer.call(&call, TIMEOUT));
            async move { (worker, call.heads, reply.await) }
        });
        for (worker, heads, reply) in join_all(calls).await {
            match reply {
                Ok(Ok(Ok(lacking))) => {
                    let lacking = FxHashSet::from_iter(lacking);
                    let fetched = heads.into_iter().filter(|(key, _)| !lacking.contains(key));
                    self.held.extend(fetched.map(|(key, head)| (worker, key, head)));
                }
                Ok(_) => self.unreachable.push(worker),
                Err(_still_fetching) => {}
            }
        }
        self.moves = self.ready();
    }
}
