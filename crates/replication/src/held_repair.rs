//! Repair of the old heads that snapshots have, by the same steps as [that of the newest](crate::repair).
//!
//! ```text
//! heads that it does not hold ─► whole, from one peer ─► in pieces, from all ─► salvage: read this disk again
//! ```
//!
//! Invariant: a bucket moves without such a head only if every peer has answered that it has nothing of it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use berth_protocol::data::{Describe, Stall};
use berth_storage::{Intent, SavedHead, Store};
use berth_types::{ClusterId, Depth, Head, Link, ReplicaKey, Result};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Replicas;
use crate::desired_state::Current;
use crate::download::{Peers, Sources};
use crate::repair::FRUITLESS_PASSES_MAX;

/// Each comes with a whole manifest.
const HEADS_PER_FETCH: usize = 32;
/// A head that no peer gives rests this much longer after each failure, up to so many.
const REST: Duration = Duration::from_secs(2);
const RESTS_MAX: u64 = 4;

#[derive(Default)]
pub(crate) struct HeldRepair {
    /// As of the last pass. Those that it has fetched stay until they are synced.
    lacking: Mutex<FxHashMap<SavedHead, Tries>>,
    /// So that many queries fetch a head once.
    fetching_for_query: tokio::sync::Mutex<()>,
    /// As [`Replicas::has_caught_up`].
    pub has_caught_up: AtomicBool,
}

#[derive(Clone, Copy, Default)]
struct Tries {
    failures: u64,
    rests_until: Option<Instant>,
    /// At the last, every peer answered that it has nothing of the head.
    is_lost: bool,
}

impl HeldRepair {
    pub fn lacking(&self) -> Vec<SavedHead> {
        self.lacking.lock().keys().copied().collect()
    }

    /// Those that no peer has given.
    pub fn stuck(&self) -> Vec<SavedHead> {
        self.lacking.lock().iter().filter(|(_, tries)| tries.failures > 0).map(|(saved, _)| *saved).collect()
    }

    fn set_lacking(&self, heads: &[SavedHead]) {
        let mut lacking = self.lacking.lock();
        *lacking =
            heads.iter().map(|saved| (*saved, lacking.get(saved).copied().unwrap_or_default())).collect();
    }

    fn note_failure(&self, saved: SavedHead, is_lost: bool) {
        let mut lacking = self.lacking.lock();
        let failures = lacking.get(&saved).map_or(0, |tries| tries.failures) + 1;
        let rests_until = Some(Instant::now() + REST * failures.min(RESTS_MAX) as u32);
        lacking.insert(saved, Tries { failures, rests_until, is_lost });
        if failures == FRUITLESS_PASSES_MAX {
            tracing::warn!("no peer gives what a snapshot has of {}, so it will keep asking", saved.key);
        }
    }
}

impl Replicas {
    pub(crate) async fn keep_fetching_snapshots(self: &Arc<Self>) {
        let mut desired_states = self.current.subscribe();
        while desired_states.changed().await.is_ok() {
            let Some(current) = desired_states.borrow_and_update().clone() else { continue };
            let outcome = self.fetch_snapshots(current).await;
            // A worker whose disk is full must still get ready, to make room.
            self.held_repair.has_caught_up.fetch_or(outcome != Ok(false), Relaxed);
            if let Err(error) = outcome {
                tracing::debug!(%error, "cannot keep what snapshots have");
            }
        }
    }

    /// Says whether it has all that it can get.
    async fn fetch_snapshots(self: &Arc<Self>, current: Current) -> Result<bool> {
        let (repair, held) = (&self.held_repair, self.hold_snapshots(&current).await);
        let unheld = self.on_disk(move |store| store.unheld(current.saved_heads())).await?;
        repair.set_lacking(&unheld);
        held?;
        let Some(coordinator) = self.coordinator.lock().filter(|_| !unheld.is_empty()) else {
            return Ok(unheld.is_empty());
        };
        let mut is_full = false;
        for heads in self.due(&unheld).chunks(HEADS_PER_FETCH) {
            let mut heads = heads.to_vec();
            if self.on_disk(Store::is_nearly_full).await? {
                // To mend what is here takes no more room.
                let new = heads.extract_if(.., |it| self.store.held_remains(it.key, it.head).is_none());
                let new = Vec::from_iter(new.map(|saved| saved.key));
                is_full |= !new.is_empty();
                self.stalls.lock().note_failure(new.into_iter(), Stall::DiskFull, Instant::now());
            }
            let lost = self.fetch_held(coordinator, &heads, true).await;
            let lost = lost.inspect_err(|error| tracing::debug!(%error, "cannot fetch what snapshots have"));
            for saved in self.store.unheld(heads) {
                repair.note_failure(saved, lost.as_ref().is_ok_and(|lost| lost.contains(&saved)));
                self.stuck.notify_one();
            }
        }
        // Before the sync, which then covers all that was found.
        let unheld = self.store.unheld(unheld);
        self.sync().await?;
        repair.set_lacking(&unheld);
        Ok(is_full || repair.lacking.lock().values().all(|tries| tries.failures >= FRUITLESS_PASSES_MAX))
    }

    /// The newest rows of a bucket come first, unless no peer gives them.
    fn due(&self, unheld: &[SavedHead]) -> Vec<SavedHead> {
        let (now, mut busy) = (Instant::now(), self.lagging.lock().clone());
        self.stalls.lock().list(now).iter().for_each(|(key, _)| _ = busy.remove(key));
        let lacking = self.held_repair.lacking.lock();
        let is_due = |it: &SavedHead| !busy.contains(&it.key) && lacking[it].rests_until <= Some(now);
        unheld.iter().copied().filter(is_due).collect()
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
            let _turn = this.held_repair.fetching_for_query.lock().await;
            for heads in this.store.unheld(heads).chunks(HEADS_PER_FETCH) {
                this.fetch_held(coordinator, heads, false).await?;
            }
            Result::<()>::Ok(())
        };
        _ = self.runtime.spawn(fetch).await;
    }

    /// Asks all peers at once, and takes each head from the first that has it. Returns those that no peer has any of.
    async fn fetch_held(
        self: &Arc<Self>,
        coordinator: SocketAddr,
        heads: &[SavedHead],
        is_paced: bool,
    ) -> Result<Vec<SavedHead>> {
        let Some(cluster) = self.identity.cluster().filter(|_| !heads.is_empty()) else {
            return Ok(Vec::new());
        };
        let keys = FxHashSet::from_iter(heads.iter().map(|saved| saved.key));
        let peers = self.locate(coordinator, keys.into_iter().collect()).await?;
        let mut sources = Sources::new(cluster, &peers);
        sources.is_paced = is_paced;
        let ask = |(peer, keys): (_, Vec<_>)| async move {
            (peer, self.held_links(cluster, peer, &keys, heads, false).await, keys)
        };
        let mut replies = FuturesUnordered::from_iter(peers.into_iter().map(ask));
        let (mut unheld, mut answered) = (heads.to_vec(), Peers::new());
        while !unheld.is_empty()
            && let Some((peer, offers, keys)) = replies.next().await
        {
            let Ok(offers) = offers else { continue };
            answered.insert(peer, keys);
            let offer = |(saved, links): (SavedHead, Option<Vec<Link>>)| {
                let link = links?.pop().filter(|link| saved.is_held_by(link))?;
                unheld.contains(&saved).then_some((saved.key, link))
            };
            let links = Vec::from_iter(offers.into_iter().filter_map(offer));
            let shortfalls = self.on_disk(move |store| store.expect_held(links)).await??;
            if let Err(error) = self.transfer(&sources, peer).copy(shortfalls).await {
                tracing::debug!(%error, %peer, "cannot fetch from a peer");
            }
            unheld = self.store.unheld(unheld);
        }
        if unheld.is_empty() { Ok(unheld) } else { self.mend_held(&sources, &answered, unheld).await }
    }

    /// Those of the `sources` that have `answered` may have every piece between them.
    async fn mend_held(
        self: &Arc<Self>,
        sources: &Sources,
        answered: &Peers,
        heads: Vec<SavedHead>,
    ) -> Result<Vec<SavedHead>> {
        let asks =
            answered.iter().map(|(peer, keys)| self.held_links(sources.cluster(), *peer, keys, &heads, true));
        let mut answers = FxHashMap::<_, Vec<_>>::default();
        for (saved, links) in join_all(asks).await.into_iter().flatten().flatten() {
            answers.entry(saved).or_default().push(links);
        }
        let mut lost = Vec::new();
        for saved in heads {
            let answers = answers.remove(&saved).unwrap_or_default();
            if answers.len() == sources.of(saved.key).len() && answers.iter().all(Option::is_none) {
                lost.push(saved);
            }
            if answers.is_empty() {
                continue;
            }
            let offered = answers.into_iter().flatten().flatten().collect();
            let shortfall = self.write(0, move |store| store.shortfall_toward_held(saved, offered)).await?;
            let links = shortfall.links.clone();
            self.fetch_pieces(sources, answered, &[(saved.key, shortfall)]).await?;
            self.write(0, move |store| store.adopt_whole_held(saved, links)).await?;
        }
        Ok(lost)
    }

    /// What a peer has of those `heads` that are of its `keys`.
    async fn held_links(
        &self,
        cluster: ClusterId,
        peer: SocketAddr,
        keys: &[ReplicaKey],
        heads: &[SavedHead],
        even_unproved: bool,
    ) -> Result<Vec<(SavedHead, Option<Vec<Link>>)>> {
        let asked = Vec::from_iter(heads.iter().filter(|saved| keys.contains(&saved.key)).copied());
        let describe = Describe {
            cluster,
            heads: asked.iter().map(|saved| (saved.key, saved.head)).collect(),
            depth: Depth::Head,
            even_unproved,
            with_records: false,
            may_abridge: false,
            as_held: true,
        };
        Ok(asked.into_iter().zip(self.call(peer, &describe).await?).collect())
    }

    /// Whether a learner may yet get more of what snapshots have of a bucket. The table's images reach up to the snapshot
    /// before `saved_until`, which it may not have heard yet. What is lost must not keep the bucket short of a voter.
    pub(crate) fn awaits_snapshots(&self, key: ReplicaKey, saved_until: u64) -> bool {
        let Some(current) = self.current.borrow().clone() else { return true };
        let Some(last) = current.table(key.table).and_then(|it| it.images.last()) else {
            return saved_until > 0;
        };
        let (unheld, lacking) =
            (self.store.unheld(current.saved_heads_of(key)), self.held_repair.lacking.lock());
        last.numbers.end < saved_until
            || current.vote(key).is_none()
            || unheld.iter().any(|saved| lacking.get(saved).is_none_or(|tries| !tries.is_lost))
    }
}
