//! A voter that missed part of a load fetches the staged segments from its peers, so that it can still vote.
//!
//! It does so when it is asked to link. But a transaction may stay open for hours, while one copy after another is lost.
//! So a worker that starts, is given a bucket, or finds a staged segment damaged, also fetches all that its peers have of
//! the commits that are open.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use berth_protocol::data::FetchSegments;
use berth_protocol::staged::{ListStaged, Staged};
use berth_rpc::Router;
use berth_storage::{Arrival, Intent};
use berth_types::{ClusterId, Code, CommitId, ReplicaKey, Result, SegmentId};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use rustc_hash::FxHashSet;

use crate::Replicas;
use crate::desired_state::Current;
use crate::download::{Peers, Sources};
use crate::transfer::SEGMENTS_PER_PAGE_MAX;

/// After fetching for this long the worker replies. The coordinator asks again if the quorum needs it.
const FILL_FOR: Duration = Duration::from_secs(1);
/// For a peer's list. A worker that starts is not healthy meanwhile.
const LIST_WAIT: Duration = Duration::from_secs(2);
const KEYS_PER_LOCATE: usize = 4096;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// The replicas in which open commits may have staged what this worker lacks.
#[derive(Default)]
struct Unrestaged {
    keys: FxHashSet<ReplicaKey>,
    /// The peers that have given all that they have of those.
    done: FxHashSet<SocketAddr>,
    tried_at: Option<Instant>,
}

struct Gaps {
    cluster: ClusterId,
    commit: CommitId,
    segments: Vec<(ReplicaKey, SegmentId)>,
    first_filled_at: Option<Instant>,
}

impl Replicas {
    pub(crate) fn route_gaps(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |ListStaged { cluster, keys, fences }| {
            let this = this.clone();
            async move {
                this.check_cluster(cluster)?;
                this.check_disk_answers()?;
                this.on_disk(move |store| {
                    let is_open = |commit| fences.may_still_win(commit);
                    Staged {
                        segments: keys.iter().flat_map(|key| store.staged_segments(*key, is_open)).collect(),
                        private_heads: keys
                            .iter()
                            .flat_map(|key| store.private_heads(*key, is_open))
                            .collect(),
                    }
                })
                .await
            }
        });
    }

    pub(crate) async fn keep_restaging(self: &Arc<Self>) {
        let mut desired_states = self.current.subscribe();
        let (mut last, mut left) = (None::<Current>, Unrestaged::default());
        let mut damaged_segments = 0;
        while desired_states.changed().await.is_ok() {
            let Some(current) = desired_states.borrow_and_update().clone() else { continue };
            let mut wanting = current.given_since(last.as_ref());
            if std::mem::replace(&mut damaged_segments, self.store.damaged_segments()) != damaged_segments {
                let fences = current.desired_state.fences.clone();
                let damaged = self.on_disk(move |store| {
                    store.replicas_with_staged_damage(|commit| fences.may_still_win(commit))
                });
                wanting.extend(damaged.await.unwrap_or_default());
            }
            if !wanting.is_empty() {
                left.keys.extend(wanting);
                (left.done, left.tried_at) = Default::default();
            }
            left.keys.retain(|key| current.vote(*key).is_some());
            if left.tried_at.is_none_or(|at| at.elapsed() >= ASK_AGAIN_AFTER) {
                match self.restage(&current, &mut left).await {
                    Ok(()) => self.has_restaged.store(true, Relaxed),
                    Err(error) => tracing::debug!(%error, "cannot find the peers that have staged segments"),
                }
            }
            last = Some(current);
        }
    }

    /// Tries each peer once.
    async fn restage(self: &Arc<Self>, current: &Current, left: &mut Unrestaged) -> Result<()> {
        let (Some(cluster), Some(coordinator)) = (self.identity.cluster(), *self.coordinator.lock()) else {
            return Err(Code::Unavailable.error("no coordinator is known yet"));
        };
        let mut peers = Peers::new();
        for keys in Vec::from_iter(left.keys.iter().copied()).chunks(KEYS_PER_LOCATE) {
            for (peer, keys) in self.locate(coordinator, keys.to_vec()).await? {
                peers.entry(peer).or_default().extend(keys);
            }
        }
        peers.retain(|peer, _| !left.done.contains(peer));
        let list = |(peer, keys)| async move {
            let list = ListStaged { cluster, keys, fences: current.desired_state.fences.clone() };
            let listed = tokio::time::timeout(LIST_WAIT, self.call(peer, &list)).await;
            (
                peer,
                listed.unwrap_or_else(|_| Err(Code::Unavailable.error("it did not answer in time"))),
                list.keys,
            )
        };
        let lists = join_all(peers.into_iter().map(list)).await;
        left.keys.clear();
        for (peer, staged, keys) in lists {
            match async { self.restage_from(cluster, peer, staged?).await }.await {
                Ok(()) => _ = left.done.insert(peer),
                Err(error) => {
                    tracing::debug!(%error, %peer, "cannot fetch staged segments from a peer");
                    left.keys.extend(keys);
                }
            }
        }
        left.tried_at = Some(Instant::now());
        Ok(())
    }

    async fn restage_from(
        self: &Arc<Self>,
        cluster: ClusterId,
        peer: SocketAddr,
        staged: Staged,
    ) -> Result<()> {
        let Staged { mut segments, private_heads } = staged;
        let lacking = self.on_disk(move |store| {
            segments.retain(|(_, key, id)| !store.has_segment(*key, *id));
            (segments, store.lacking(private_heads))
        });
        let (mut segments, private_heads) = lacking.await?;
        if segments.is_empty() && private_heads.is_empty() {
            return Ok(());
        }
        while !segments.is_empty() {
            self.fetch_page(cluster, peer, &mut segments).await?;
        }
        // The transaction's next statement reads them, or links on top of them.
        self.obtain_in_background(&private_heads).await;
        self.sync().await
    }

    /// Takes the first of `wanted` out of it, and stages and returns those that the peer has.
    async fn fetch_page(
        self: &Arc<Self>,
        cluster: ClusterId,
        peer: SocketAddr,
        wanted: &mut Vec<(CommitId, ReplicaKey, SegmentId)>,
    ) -> Result<FxHashSet<(ReplicaKey, SegmentId)>> {
        let segments = wanted.iter().take(SEGMENTS_PER_PAGE_MAX).map(|&(_, key, id)| (key, id)).collect();
        let page = self.call(peer, &FetchSegments { cluster, segments, even_damaged: false }).await?;
        let answered = wanted.drain(..page.len().clamp(1, wanted.len())).zip(page);
        let arrival =
            |((commit, key, id), bytes): (_, Option<_>)| Some(Arrival { key, id, commit, bytes: bytes? });
        let arrivals: Vec<Arrival> = answered.filter_map(arrival).collect();
        let filled = arrivals.iter().map(|new| (new.key, new.id)).collect();
        let bytes = arrivals.iter().map(|new| new.bytes.len()).sum();
        self.write(bytes, |store| store.stage(arrivals)).await?;
        Ok(filled)
    }

    /// Says whether it filled any. Takes them from whichever peers answer first.
    pub(crate) async fn fill(
        self: &Arc<Self>,
        cluster: ClusterId,
        commit: CommitId,
        segments: Vec<(ReplicaKey, SegmentId)>,
    ) -> bool {
        let mut gaps = Gaps { cluster, commit, segments, first_filled_at: None };
        let coordinator = *self.coordinator.lock();
        let Some(coordinator) = coordinator.filter(|_| !gaps.segments.is_empty()) else { return false };
        let keys: FxHashSet<_> = gaps.segments.iter().map(|(key, _)| *key).collect();
        let voters = self.locate(coordinator, keys.into_iter().collect()).await.unwrap_or_default();
        let (sources, mut silent) = (Sources::new(cluster, &voters), Vec::from_iter(voters.keys().copied()));
        let nothing = &FetchSegments { cluster, segments: Vec::new(), even_damaged: false };
        let greet = |(peer, keys)| async move { self.call(peer, nothing).await.map(|_| (peer, keys)) };
        let mut answers: FuturesUnordered<_> = voters.into_iter().map(greet).collect();
        while !gaps.may_stop()
            && let Some(answer) = answers.next().await
        {
            let filled = async {
                let (peer, keys): (_, Vec<_>) = answer?;
                silent.retain(|other| *other != peer);
                self.fill_from(peer, keys.into_iter().collect(), &mut gaps).await
            };
            if let Err(error) = filled.await {
                tracing::debug!(%error, "cannot fetch staged segments from a peer");
                self.stalls.lock().note_error(&error, Instant::now());
            }
        }
        // No peer has a sound copy of the rest, but the damaged ones may make one.
        while !gaps.may_stop()
            && let Some((key, id)) = gaps.segments.pop()
            && self.mend_segment(&sources, &mut silent, key, commit, id).await.is_ok()
            && self.store.has_segment(key, id)
        {
            gaps.first_filled_at.get_or_insert_with(Instant::now);
        }
        gaps.first_filled_at.is_some()
    }

    async fn fill_from(
        self: &Arc<Self>,
        peer: SocketAddr,
        keys: FxHashSet<ReplicaKey>,
        gaps: &mut Gaps,
    ) -> Result<()> {
        let wanted = gaps.segments.iter().filter(|(key, _)| keys.contains(key));
        let mut wanted = Vec::from_iter(wanted.map(|&(key, id)| (gaps.commit, key, id)));
        while !wanted.is_empty() && !gaps.may_stop() {
            let filled = self.fetch_page(gaps.cluster, peer, &mut wanted).await?;
            if !filled.is_empty() {
                gaps.segments.retain(|gap| !filled.contains(gap));
                gaps.first_filled_at.get_or_insert_with(Instant::now);
            }
        }
        Ok(())
    }
}

impl Gaps {
    fn may_stop(&self) -> bool {
        self.segments.is_empty() || self.first_filled_at.is_some_and(|at| at.elapsed() >= FILL_FOR)
    }
}
