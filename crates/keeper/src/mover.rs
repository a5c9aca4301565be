//! Carries moves out: puts them on record, has the newcomers catch up, and makes them voters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Change, Group, Incoming, Member, Place, Snapshot, Swap, Ticket};
use berth_plan::{GroupId, Head, ReplicaKey, Result, WorkerId};
use berth_protocol::data::CatchUp;
use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep, timeout};

use crate::Keeper;
use crate::moves::{self, Held};

const IDLE_EVERY: Duration = Duration::from_millis(500);
const BUSY_EVERY: Duration = Duration::from_millis(100);
/// Workers tend to join in crowds, and a plan for the first would be undone for the next.
const MEMBERS_SETTLE_FOR: Duration = Duration::from_secs(2);
const MEMBERS_SETTLE_MAX: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(2);
/// The worker goes on fetching after this, since the move is on record.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(20);
const SHUN_FOR: Duration = Duration::from_secs(5);
const TRIES_BEFORE_QUEUEING: u32 = 2;
const TRIES_MAX: u32 = 12;
const LOOK_FOR_TURN_EVERY: Duration = Duration::from_millis(5);

struct Mover<'a> {
    keeper: &'a Keeper,
    /// Newcomers that were out of reach, and when.
    shunned: FxHashMap<WorkerId, Instant>,
    /// Groups that needed no move with these members.
    balanced: FxHashMap<GroupId, (Arc<Group>, Arc<Vec<Member>>)>,
}

impl Keeper {
    pub(crate) async fn move_buckets(&self) {
        let mut mover = Mover { keeper: self, shunned: FxHashMap::default(), balanced: FxHashMap::default() };
        let mut members = self.catalog.cached().workers.clone();
        let mut is_busy = false;
        loop {
            sleep(if is_busy { BUSY_EVERY } else { IDLE_EVERY }).await;
            let began = Instant::now();
            while members != self.catalog.cached().workers && began.elapsed() < MEMBERS_SETTLE_MAX {
                members = self.catalog.cached().workers.clone();
                sleep(MEMBERS_SETTLE_FOR).await;
            }
            is_busy = self.is_in_charge() && mover.round().await;
        }
    }
}

impl Mover<'_> {
    /// Says whether any move took effect.
    async fn round(&mut self) -> bool {
        let snapshot = self.keeper.catalog.cached();
        self.shunned.retain(|_, at| at.elapsed() < SHUN_FOR);
        self.balanced.retain(|group, _| snapshot.groups.contains_key(group));
        let mut has_moved = false;
        for &group in snapshot.groups.keys() {
            match async {
                self.plan(group).await?;
                self.finish(group).await
            }
            .await
            {
                Ok(moved) => has_moved |= moved,
                Err(error) => tracing::debug!(%error, %group, "moves must wait"),
            }
        }
        has_moved
    }

    async fn plan(&mut self, id: GroupId) -> Result<()> {
        let snapshot = self.keeper.catalog.cached();
        let Some(group) = snapshot.groups.get(&id) else { return Ok(()) };
        let is_unchanged =
            |(known, members): &(_, _)| Arc::ptr_eq(known, group) && Arc::ptr_eq(members, &snapshot.workers);
        if self.balanced.get(&id).is_some_and(is_unchanged) {
            return Ok(());
        }
        let shunned: FxHashSet<WorkerId> = self.shunned.keys().copied().collect();
        let plan = |snapshot: &Snapshot| {
            snapshot.tables_in(id).next()?;
            let incoming = moves::wanted(snapshot, id, &self.keeper.config, &shunned);
            (incoming != snapshot.groups[&id].incoming).then_some(Change::PlanMoves { group: id, incoming })
        };
        if plan(&snapshot).is_some() {
            self.keeper.catalog.change(|snapshot| Ok(plan(snapshot))).await?;
        } else if group.incoming.is_empty() && shunned.is_empty() {
            self.balanced.insert(id, (group.clone(), snapshot.workers.clone()));
        }
        Ok(())
    }

    /// Commits keep changing the heads, so it asks for what is new and swaps for the buckets that stood
    /// still. If some never do, it takes a turn among the writers.
    async fn finish(&mut self, group: GroupId) -> Result<bool> {
        let catalog = &self.keeper.catalog;
        let ticket = Ticket(rand::random());
        let mut snapshot = catalog.cached();
        let mut place = Place::new(ticket, snapshot.tables_in(group).map(|state| state.table.id).collect());
        let mut moves = moves::unhindered(&snapshot, group, catalog.roll().oldest_load());
        let (mut held, mut has_moved, began) = (Held::default(), false, Instant::now());
        for tries in 1..=TRIES_MAX {
            let asked_at = Instant::now();
            self.catch_up(&snapshot, group, &moves, &mut held).await;
            // The others are still fetching, and wait for the next round.
            moves.retain(|it| moves::missing(&snapshot, group, it, &held).next().is_none());
            if moves.is_empty() && !place.is_queued(&snapshot) {
                break;
            }
            snapshot = self.refresh(group, &mut moves).await?;
            let mut buckets = moves::ready(&snapshot, group, &moves, &held);
            let is_queued = place.is_queued(&snapshot);
            // Finishing gives up the turn, so with one it is all or nothing.
            if is_queued && buckets.len() < moves.len() {
                buckets.clear();
            }
            if !buckets.is_empty() || (is_queued && moves.is_empty()) {
                let count = buckets.len();
                let finish = Change::FinishMoves { group, buckets, ticket };
                if let Swap::Won(version) = catalog.append(snapshot.version, &finish).await? {
                    tracing::info!(%group, buckets = count, %version, "moved");
                    has_moved = true;
                }
                snapshot = self.refresh(group, &mut moves).await?;
            }
            if (TRIES_BEFORE_QUEUEING..TRIES_MAX).contains(&tries)
                && !moves.is_empty()
                && !place.is_queued(&snapshot)
            {
                catalog.change(|_| Ok(Some(place.take(asked_at.elapsed())))).await?;
                snapshot = self.refresh(group, &mut moves).await?;
                while place.is_queued(&snapshot) && place.must_wait(&snapshot, began.elapsed()) {
                    sleep(LOOK_FOR_TURN_EVERY).await;
                    snapshot = self.refresh(group, &mut moves).await?;
                }
            }
        }
        Ok(has_moved)
    }

    /// Forgets the moves that are over, or that another coordinator has replaced.
    async fn refresh(&self, group: GroupId, moves: &mut Vec<Incoming>) -> Result<Arc<Snapshot>> {
        let snapshot = self.keeper.catalog.latest().await?;
        let group = snapshot.groups.get(&group);
        moves.retain(|it| group.and_then(|group| group.incoming(it.bucket)) == Some(it));
        Ok(snapshot)
    }

    /// Empty heads are asked for too, so that no bucket is given to a worker that does not answer.
    async fn catch_up(&mut self, snapshot: &Snapshot, group: GroupId, moves: &[Incoming], held: &mut Held) {
        let mut wanted: BTreeMap<WorkerId, Vec<(ReplicaKey, Head)>> = BTreeMap::new();
        for incoming in moves {
            wanted.entry(incoming.to).or_default().extend(moves::missing(snapshot, group, incoming, held));
        }
        let calls = wanted.into_iter().filter(|(_, heads)| !heads.is_empty()).map(|(worker, heads)| {
            let call = CatchUp { cluster: snapshot.cluster, heads };
            let reply =
                self.keeper.network.peer(snapshot.workers[worker.index()].address).call(&call, PATIENCE);
            async move { (worker, call.heads, timeout(CATCH_UP_WAIT_MAX, reply).await) }
        });
        for (worker, heads, reply) in join_all(calls).await {
            match reply {
                Ok(Ok(Ok(lacking))) => {
                    let lacking = FxHashSet::from_iter(lacking);
                    let fetched = heads.into_iter().filter(|(key, _)| !lacking.contains(key));
                    held.extend(fetched.map(|(key, head)| (worker, key, head)));
                }
                Ok(_) => _ = self.shunned.insert(worker, Instant::now()),
                Err(_still_fetching) => {}
            }
        }
    }
}
