//! A worker's side of snapshots: it fetches the old heads that it could not hold from its own links, and tells their room.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::data::Describe;
use berth_protocol::snapshots::{MeasureSnapshots, Room, SnapshotRoom, Taken};
use berth_rpc::Router;
use berth_storage::{Intent, SavedHead, Store};
use berth_types::{Depth, Head, Link, ReplicaKey, Result};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Replicas;
use crate::desired_state::Current;
use crate::download::Sources;

/// Each comes with a whole manifest.
const HEADS_PER_FETCH: usize = 32;
/// A head that no peer gives is asked for again after twice as long each time.
const REST: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(120);
/// Measuring visits every sealed file. While the disk has room to grow by this fraction, it is done only so often.
const ROOMY_DIVISOR: u64 = 4;
const MEASURE_EVERY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Snapshots {
    /// The heads that it has failed to fetch: when, and how long they rest.
    rests: Mutex<FxHashMap<SavedHead, (Instant, Duration)>>,
    /// So that many queries fetch a head once.
    fetching_for_query: tokio::sync::Mutex<()>,
    within_limits_at: Mutex<Option<Instant>>,
}

impl Replicas {
    pub(crate) fn route_snapshots(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |call: MeasureSnapshots| this.clone().measure_snapshots(call));
    }

    /// Call it before anything else is done about `current`.
    pub(crate) async fn hold_snapshots(&self, current: &Current) -> Result<()> {
        let current = current.clone();
        self.on_disk(move |store| store.hold(current.saved_heads())).await?
    }

    pub(crate) async fn keep_fetching_snapshots(self: &Arc<Self>) {
        let mut desired_states = self.current.subscribe();
        while desired_states.changed().await.is_ok() {
            let Some(current) = desired_states.borrow_and_update().clone() else { continue };
            if let Err(error) = self.fetch_snapshots(current).await {
                tracing::debug!(%error, "cannot fetch what snapshots have");
            }
        }
    }

    async fn fetch_snapshots(self: &Arc<Self>, current: Current) -> Result<()> {
        let unheld = self.on_disk(move |store| {
            let unheld = store.unheld(current.saved_heads());
            store.hold(unheld.clone()).map(|()| store.unheld(unheld))
        });
        let mut unheld = unheld.await??;
        self.counters.snapshot_heads_lacking.store(unheld.len() as u64, std::sync::atomic::Ordering::Relaxed);
        {
            let (mut rests, lagging) = (self.snapshots.rests.lock(), self.lagging.lock());
            let all = FxHashSet::from_iter(&unheld);
            rests.retain(|saved, _| all.contains(saved));
            // The newest rows come first.
            unheld.retain(|it| {
                !lagging.contains(&it.key) && rests.get(it).is_none_or(|it| it.0.elapsed() >= it.1)
            });
        }
        let Some(coordinator) = self.coordinator.lock().filter(|_| !unheld.is_empty()) else { return Ok(()) };
        for heads in unheld.chunks(HEADS_PER_FETCH) {
            if !self.on_disk(Store::is_nearly_full).await?
                && let Err(error) = self.fetch_held(coordinator, heads, true).await
            {
                tracing::debug!(%error, "cannot fetch what snapshots have");
            }
            let mut rests = self.snapshots.rests.lock();
            for saved in self.store.unheld(heads.iter().copied()) {
                let rest = rests.get(&saved).map_or(REST.start, |(_, rest)| REST.end.min(2 * *rest));
                rests.insert(saved, (Instant::now(), rest));
            }
        }
        self.sync().await
    }

    /// For a query that waits. `saved` are those of `wants` that snapshots have.
    pub(crate) async fn obtain_to_read(
        self: &Arc<Self>,
        coordinator: SocketAddr,
        mut wants: Vec<(ReplicaKey, Head)>,
        saved: &[SavedHead],
    ) {
        // Only a voter knows that such a head is not the newest too.
        let is_voter =
            |key: &ReplicaKey| self.current.borrow().as_ref().is_some_and(|it| it.vote(*key).is_some());
        let old = FxHashSet::from_iter(saved.iter().map(|saved| saved.key).filter(is_voter));
        wants.retain(|(key, _)| !old.contains(key));
        self.obtain(Some(coordinator), wants).await;
        let mut heads = self.store.unheld(saved.iter().copied());
        heads.retain(|saved| !self.store.lacking([(saved.key, saved.head)]).is_empty());
        if heads.is_empty() {
            return;
        }
        let this = self.clone();
        let fetch = async move {
            let _turn = this.snapshots.fetching_for_query.lock().await;
            for heads in this.store.unheld(heads).chunks(HEADS_PER_FETCH) {
                this.fetch_held(coordinator, heads, false).await?;
            }
            Result::<()>::Ok(())
        };
        _ = self.runtime.spawn(fetch).await;
    }

    /// Asks all peers at once, and takes each head from the first that has it.
    async fn fetch_held(
        self: &Arc<Self>,
        coordinator: SocketAddr,
        heads: &[SavedHead],
        is_paced: bool,
    ) -> Result<()> {
        let Some(cluster) = self.identity.cluster() else { return Ok(()) };
        let keys = FxHashSet::from_iter(heads.iter().map(|saved| saved.key));
        let peers = self.locate(coordinator, keys.into_iter().collect()).await?;
        let mut sources = Sources::new(cluster, &peers);
        sources.is_paced = is_paced;
        let ask = |(peer, keys): (_, Vec<_>)| async move {
            let asked = Vec::from_iter(heads.iter().filter(|saved| keys.contains(&saved.key)).copied());
            let describe = Describe {
                cluster,
                heads: asked.iter().map(|saved| (saved.key, saved.head)).collect(),
                depth: Depth::Head,
                even_unproved: false,
                with_records: false,
                may_abridge: false,
                as_held: true,
            };
            (peer, self.call(peer, &describe).await.unwrap_or_default(), asked)
        };
        let mut replies = FuturesUnordered::from_iter(peers.into_iter().map(ask));
        let mut unheld = heads.to_vec();
        while !unheld.is_empty()
            && let Some((peer, chains, asked)) = replies.next().await
        {
            let offer = |(saved, chain): (SavedHead, Option<Vec<Link>>)| {
                let link = chain?.pop().filter(|link| link.generation() >= saved.generation)?;
                unheld.contains(&saved).then_some((saved.key, link))
            };
            let links = Vec::from_iter(asked.into_iter().zip(chains).filter_map(offer));
            let shortfalls = self.on_disk(move |store| store.expect_held(links)).await??;
            if let Err(error) = self.transfer(&sources, peer).copy(shortfalls).await {
                tracing::debug!(%error, %peer, "cannot fetch from a peer");
            }
            unheld = self.store.unheld(unheld);
        }
        Ok(())
    }

    /// Whether a learner has yet to ask for what snapshots have of a bucket. What no peer gives must not keep that bucket
    /// short of a voter.
    pub(crate) fn awaits_snapshots(&self, key: ReplicaKey) -> bool {
        let Some(current) = self.current.borrow().clone() else { return false };
        if current.table(key.table).is_none_or(|desired| desired.images.is_empty()) {
            return false;
        }
        let unheld = self.store.unheld(current.saved_heads_of(key));
        current.vote(key).is_none() || unheld.iter().any(|it| !self.snapshots.rests.lock().contains_key(it))
    }

    /// Those of `heads` that snapshots have.
    pub(crate) fn saved_among(&self, heads: &[(ReplicaKey, Head)]) -> Vec<SavedHead> {
        let Some(current) = self.current.borrow().clone() else { return Vec::new() };
        heads
            .iter()
            .filter_map(|&(key, head)| current.saved_heads_of(key).find(|it| it.head == head))
            .collect()
    }

    async fn measure_snapshots(self: Arc<Self>, call: MeasureSnapshots) -> Result<SnapshotRoom> {
        self.check_addressee(call.to)?;
        let Some(current) = self.current.borrow().clone() else { return Ok(SnapshotRoom::default()) };
        let this = self.clone();
        self.on_disk(move |store| {
            let mut within_limits_at = this.snapshots.within_limits_at.lock();
            if call.only_if_crowded
                && within_limits_at.is_some_and(|at| at.elapsed() < MEASURE_EVERY)
                && store.spare_bytes() > store.usage().disk_bytes / ROOMY_DIVISOR
            {
                return SnapshotRoom::default();
            }
            let room = measure(store, &current);
            let is_crowded = room.disk.is_exceeded() || room.memory.is_exceeded();
            *within_limits_at = (!is_crowded).then(Instant::now);
            if is_crowded || !call.only_if_crowded { room } else { SnapshotRoom::default() }
        })
        .await
    }
}

fn measure(store: &Store, current: &Current) -> SnapshotRoom {
    let mut taken = BTreeMap::<_, [u64; 2]>::new();
    for desired in &current.desired_state.tables {
        let (table, images) = (desired.table.id, &desired.images);
        let Some((first, last)) = images.first().zip(images.last()) else { continue };
        for key in desired.replicas.iter().map(|replica| ReplicaKey { table, bucket: replica.bucket }) {
            if desired.is_only_saved {
                taken.entry((table, first.numbers.start, last.numbers.end)).or_default()[0] +=
                    store.bytes_in_use(key);
            }
            let mut numbers = FxHashMap::default();
            for (own, saved) in current.images_of(key) {
                numbers.entry(saved.head).or_insert(own.clone()).end = own.end;
            }
            for room in store.held_room(key) {
                if let Some((oldest, newest)) = numbers.get(&room.oldest).zip(numbers.get(&room.newest)) {
                    let [disk, memory] = taken.entry((table, oldest.start, newest.end)).or_default();
                    (*disk, *memory) = (*disk + room.disk_bytes, *memory + room.memory_bytes);
                }
            }
        }
    }
    let room = |which: usize, allowed_bytes| {
        let all = taken.iter().map(|(&(table, start, end), it)| Taken {
            table,
            numbers: start..end,
            bytes: it[which],
        });
        Room { taken: all.filter(|taken| taken.bytes > 0).collect(), allowed_bytes }
    };
    // So they leave at least half of the room that rows would have without them.
    SnapshotRoom { disk: room(0, store.spare_bytes()), memory: room(1, store.held_memory_bytes_max()) }
}
