//! Fetches sealed files by byte range, from all the peers that have them at once.
//!
//! Every replica has the same bytes, so any range may come from any peer. Each goes to the peer that is sending fewest,
//! which gives a slow one less. A file that fails its hash is mended range by range, from one peer after another:
//!
//! ```text
//! wanted: all of the file, or the damaged ranges of the copy that is here
//!    ┌─► fetch what is wanted ─► matches its name? ── yes ─► keep it
//!    └──── wanted: the ranges that fail their checksums ◄─┘ no
//! ```
//!
//! So a file is recovered even if every replica of it is damaged, as long as they are damaged in different places.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use berth_protocol::seals::FetchRange;
use berth_storage::{Download, Purpose};
use berth_types::{ClusterId, CommitId, ReplicaKey, Result, SealedFile};
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Replicas;
use crate::peers::CALL_DEADLINE;

pub(crate) const RANGE_BYTES: u32 = 1 << 20;
/// While one file is hashed and synced, others are on their way.
const FILES_IN_FLIGHT: usize = 4;
const RANGES_OF_A_FILE_IN_FLIGHT: usize = 3;
/// An upstream that lacks a file is most likely fetching it. It is waited for until it has sent nothing for this long.
const UPSTREAM_PATIENCE: Duration = Duration::from_secs(10);
const UPSTREAM_ASKED_EVERY: Duration = Duration::from_millis(40);

/// The other voters of some buckets, each with those that it has.
pub(crate) type Peers = BTreeMap<SocketAddr, Vec<ReplicaKey>>;

/// The peers that some downloads share.
pub(crate) struct Sources {
    cluster: ClusterId,
    by_key: FxHashMap<ReplicaKey, Vec<SocketAddr>>,
    standings: Mutex<FxHashMap<SocketAddr, Standing>>,
    upstream_sent_at: Mutex<Instant>,
    /// See [`crate::pace`].
    pub is_paced: bool,
    /// Of each call for bytes.
    pub deadline: Duration,
}

/// The least is asked first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Standing {
    /// A paused peer costs one timeout, and not one for each range.
    has_failed: bool,
    ranges_in_flight: usize,
}

impl Sources {
    pub fn new(cluster: ClusterId, peers: &Peers) -> Sources {
        let mut by_key = FxHashMap::<_, Vec<_>>::default();
        for (peer, keys) in peers {
            keys.iter().for_each(|key| by_key.entry(*key).or_default().push(*peer));
        }
        let (standings, upstream_sent_at) = (Mutex::default(), Mutex::new(Instant::now()));
        Sources { cluster, by_key, standings, upstream_sent_at, is_paced: false, deadline: CALL_DEADLINE }
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn of(&self, key: ReplicaKey) -> &[SocketAddr] {
        self.by_key.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Only while enough of a bucket's `peers` are well for its commits and queries to do without this copy.
    fn may_wait(&self, peers: &[SocketAddr]) -> bool {
        let standings = self.standings.lock();
        let well = peers.iter().filter(|peer| standings.get(peer).is_none_or(|it| !it.has_failed));
        self.is_paced && well.count() > (peers.len() / 2).max(1)
    }

    fn take_best(&self, untried: &mut Vec<SocketAddr>) -> Option<SocketAddr> {
        let mut standings = self.standings.lock();
        let best = (0..untried.len()).min_by_key(|at| *standings.entry(untried[*at]).or_default())?;
        standings.entry(untried[best]).or_default().ranges_in_flight += 1;
        Some(untried.remove(best))
    }

    fn give_back(&self, peer: SocketAddr, has_failed: bool) {
        let mut standings = self.standings.lock();
        let standing = standings.entry(peer).or_default();
        *standing = Standing { has_failed, ranges_in_flight: standing.ranges_in_flight - 1 };
    }
}

impl Replicas {
    /// Returns the buckets of which some file could not be had. Those that were are synced, and are not fetched again.
    pub(crate) async fn download(
        &self,
        sources: &Sources,
        mut files: Vec<(ReplicaKey, CommitId, SealedFile)>,
        purpose: Purpose,
    ) -> Result<FxHashSet<ReplicaKey>> {
        // By hash, which mixes the buckets, and so their peers.
        files.sort_unstable_by_key(|(_, _, file)| file.id);
        let download = |(key, commit, file)| async move {
            Ok((!self.download_file(sources, key, commit, file, purpose).await?).then_some(key))
        };
        let failed = stream::iter(files).map(download).buffer_unordered(FILES_IN_FLIGHT);
        failed.try_filter_map(|key| std::future::ready(Ok(key))).try_collect().await
    }

    async fn download_file(
        &self,
        sources: &Sources,
        key: ReplicaKey,
        commit: CommitId,
        file: SealedFile,
        purpose: Purpose,
    ) -> Result<bool> {
        let (id, peers) = (file.id, sources.of(key));
        let begun = self.on_disk(move |store| store.begin_download(key, commit, file, purpose)).await??;
        let Some((download, mut wanted)) = begun.map(|(download, wanted)| (Arc::new(download), wanted))
        else {
            return Ok(true);
        };
        for (pass, from) in std::iter::once(peers).chain(peers.chunks(1)).enumerate() {
            let fetch = |range: Range<u32>| {
                let (offset, length) = (range.start, range.end - range.start);
                let fetch = FetchRange {
                    cluster: sources.cluster,
                    key,
                    id,
                    offset,
                    length,
                    is_paced: sources.may_wait(peers),
                };
                let download = download.clone();
                async move {
                    if pass == 0
                        && let Some(bytes) = self.ask_upstream(sources, &fetch).await
                    {
                        return self.write_range(download, offset, bytes).await.map(|()| true);
                    }
                    self.download_range(sources, from, fetch, download).await
                }
            };
            let fetched =
                stream::iter(ranges(wanted)).map(fetch).buffer_unordered(RANGES_OF_A_FILE_IN_FLIGHT);
            if !fetched.try_all(std::future::ready).await? && from.len() == peers.len() {
                return Ok(false);
            }
            let download = download.clone();
            wanted = self.on_disk(move |store| store.finish_download(&download)).await??;
            if wanted.is_empty() {
                self.stalls.lock().note_progress([key]);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For a [read replica](crate::read_replicas) that has one. A file is checked against its name, whoever sends it.
    async fn ask_upstream(&self, sources: &Sources, fetch: &FetchRange) -> Option<Bytes> {
        loop {
            let has_failed = |peer: &_| sources.standings.lock().get(peer).is_some_and(|it| it.has_failed);
            let upstream = self.followed.upstream(fetch.key).filter(|peer| !has_failed(peer))?;
            match self.call_by(sources.deadline, upstream, fetch).await {
                Ok(Some(bytes)) => {
                    *sources.upstream_sent_at.lock() = Instant::now();
                    return Some(bytes);
                }
                Ok(None) if sources.upstream_sent_at.lock().elapsed() > UPSTREAM_PATIENCE => return None,
                Ok(None) => tokio::time::sleep(UPSTREAM_ASKED_EVERY).await,
                Err(_) => sources.standings.lock().entry(upstream).or_default().has_failed = true,
            }
        }
    }

    /// Says whether any of `peers` sent it. What one of them lacks too is not paced.
    async fn download_range(
        &self,
        sources: &Sources,
        peers: &[SocketAddr],
        mut fetch: FetchRange,
        download: Arc<Download>,
    ) -> Result<bool> {
        if fetch.is_paced {
            self.pace.note_download(tokio::time::Instant::now());
            self.pace.await_turn(fetch.length).await;
        }
        let mut untried = peers.to_vec();
        while let Some(peer) = sources.take_best(&mut untried) {
            let reply = self.call_by(sources.deadline, peer, &fetch).await;
            sources.give_back(peer, reply.is_err());
            if let Ok(Some(bytes)) = reply {
                self.write_range(download, fetch.offset, bytes).await?;
                return Ok(true);
            }
            fetch.is_paced = false;
        }
        Ok(false)
    }

    /// One at a time. While queries wait for the disk, downloads leave them half of its time.
    async fn write_range(&self, download: Arc<Download>, offset: u32, bytes: Bytes) -> Result<()> {
        let _turn = self.download_writes.acquire().await;
        let (began, length) = (tokio::time::Instant::now(), bytes.len());
        self.on_disk(move |_| download.write_at(offset, &bytes)).await??;
        self.counters.pulled_bytes.fetch_add(length as u64, Relaxed);
        if self.store.disk_load().outstanding_bytes > 0 {
            tokio::time::sleep(began.elapsed()).await;
        }
        Ok(())
    }
}

/// Each small enough for one call.
fn ranges(wanted: Vec<Range<u32>>) -> Vec<Range<u32>> {
    let divide = |whole: Range<u32>| {
        let range = move |start: u32| start..whole.end.min(start.saturating_add(RANGE_BYTES));
        (whole.start..whole.end).step_by(RANGE_BYTES as usize).map(range)
    };
    wanted.into_iter().flat_map(divide).collect()
}
