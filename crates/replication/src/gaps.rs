//! A voter that missed part of a load fetches the staged segments from its peers, so that it can still vote.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::data::FetchSegments;
use berth_storage::Arrival;
use berth_types::{ClusterId, CommitId, ReplicaKey, Result, SegmentId};
use futures::stream::{FuturesUnordered, StreamExt};
use rustc_hash::FxHashSet;

use crate::Replicas;
use crate::transfer::SEGMENTS_PER_PAGE_MAX;

/// After fetching for this long the worker replies. The coordinator asks again if the quorum needs it.
const FILL_FOR: Duration = Duration::from_secs(1);

struct Gaps {
    cluster: ClusterId,
    commit: CommitId,
    segments: Vec<(ReplicaKey, SegmentId)>,
    first_filled_at: Option<Instant>,
}

impl Replicas {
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
        let nothing = &FetchSegments { cluster, segments: Vec::new(), even_damaged: false };
        let greet = |(peer, keys)| async move { self.call(peer, nothing).await.map(|_| (peer, keys)) };
        let mut answers: FuturesUnordered<_> = voters.into_iter().map(greet).collect();
        while !gaps.may_stop()
            && let Some(answer) = answers.next().await
        {
            let filled = async {
                let (peer, keys): (_, Vec<_>) = answer?;
                self.fill_from(peer, keys.into_iter().collect(), &mut gaps).await
            };
            if let Err(error) = filled.await {
                tracing::debug!(%error, "cannot fetch staged segments from a peer");
                self.stalls.lock().note_error(&error, Instant::now());
            }
        }
        gaps.first_filled_at.is_some()
    }

    async fn fill_from(
        self: &Arc<Self>,
        peer: SocketAddr,
        keys: FxHashSet<ReplicaKey>,
        gaps: &mut Gaps,
    ) -> Result<()> {
        let mut wanted: Vec<_> =
            gaps.segments.iter().filter(|(key, _)| keys.contains(key)).copied().collect();
        while !wanted.is_empty() && !gaps.may_stop() {
            let segments = wanted.iter().take(SEGMENTS_PER_PAGE_MAX).copied().collect();
            let page = self
                .call(peer, &FetchSegments { cluster: gaps.cluster, segments, even_damaged: false })
                .await?;
            let answered = wanted.drain(..page.len().clamp(1, wanted.len())).zip(page);
            let arrival = |((key, id), bytes): (_, Option<_>)| {
                Some(Arrival { key, id, commit: gaps.commit, bytes: bytes? })
            };
            let arrivals: Vec<Arrival> = answered.filter_map(arrival).collect();
            let filled: FxHashSet<_> = arrivals.iter().map(|new| (new.key, new.id)).collect();
            let bytes = arrivals.iter().map(|new| new.bytes.len()).sum();
            self.write(bytes, |store| store.stage(arrivals)).await?;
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
