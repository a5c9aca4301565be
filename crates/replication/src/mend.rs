//! Pieces together a head that no one peer can prove, since each replica is damaged somewhere.
//!
//! ```text
//! what its own links list and lack ─► a sound copy, from any peer ─► or else one made of all the damaged copies
//!   └─► the head is still lacking ─► the same for the peers' links that lead to it ─► adopt those that are whole
//! ```
//!
//! So a head comes back as long as each of its links, and each block of its segments, is sound on some replica.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use berth_protocol::data::{Describe, FetchSegments};
use berth_storage::{Arrival, Purpose, Shortfall, segment};
use berth_types::{ClusterId, Code, CommitId, Depth, Head, Link, ReplicaKey, Result, SegmentId};
use futures::future::join_all;
use rustc_hash::FxHashMap;

use crate::Replicas;
use crate::download::{Peers, Sources};

/// What cannot be mended may be lost for good. Fetching it all the time would pass for progress, and keep a worker that
/// starts from ever being ready.
const REST: Duration = Duration::from_secs(8);

/// Until when each replica is left alone.
pub(crate) type Rests = FxHashMap<ReplicaKey, Instant>;

type Offers = FxHashMap<ReplicaKey, Vec<Link>>;

impl Replicas {
    /// `peers` have just answered. What arrives is readable, but not yet synced.
    pub(crate) async fn mend(
        self: &Arc<Self>,
        cluster: ClusterId,
        peers: &Peers,
        mut heads: Vec<(ReplicaKey, Head)>,
    ) -> Result<()> {
        {
            let (mut rests, now) = (self.mend_rests.lock(), Instant::now());
            rests.retain(|_, until| *until > now);
            heads.retain(|(key, _)| !rests.contains_key(key));
        }
        let (sources, pulled_bytes) =
            (Sources::new(cluster, peers), self.counters.pulled_bytes.load(Relaxed));
        heads = self.gather(&sources, peers, heads, Offers::default()).await?;
        if !heads.is_empty() {
            let offers = self.offers(cluster, peers, &heads).await;
            heads = self.gather(&sources, peers, heads, offers).await?;
        }
        if self.counters.pulled_bytes.load(Relaxed) > pulled_bytes {
            self.mend_rests.lock().extend(heads.into_iter().map(|(key, _)| (key, Instant::now() + REST)));
        }
        Ok(())
    }

    /// The links that the peers have of these replicas.
    async fn offers(&self, cluster: ClusterId, peers: &Peers, heads: &[(ReplicaKey, Head)]) -> Offers {
        let ask = peers.iter().map(async |(peer, keys)| {
            let heads = heads.iter().filter(|(key, _)| keys.contains(key)).copied().collect();
            let describe = Describe {
                cluster,
                heads,
                depth: Depth::Watermark,
                even_unproved: true,
                with_records: false,
                may_abridge: true,
                as_held: false,
            };
            let chains = self.chains(*peer, &describe).await.unwrap_or_default();
            describe.heads.into_iter().zip(chains)
        });
        let mut offers = Offers::default();
        for ((key, _), links) in join_all(ask).await.into_iter().flatten() {
            offers.entry(key).or_default().extend(links.into_iter().flatten());
        }
        offers
    }

    /// Fetches what its own links and the offered ones lack. Returns the heads that it still cannot prove.
    async fn gather(
        self: &Arc<Self>,
        sources: &Sources,
        peers: &Peers,
        heads: Vec<(ReplicaKey, Head)>,
        mut offers: Offers,
    ) -> Result<Vec<(ReplicaKey, Head)>> {
        let shortfalls = Vec::from_iter(heads.iter().map(|&(key, head)| {
            (key, self.store.shortfall_toward(key, head, offers.remove(&key).unwrap_or_default()))
        }));
        self.fetch_pieces(sources, peers, &shortfalls).await?;
        for (key, Shortfall { links, .. }) in shortfalls.into_iter().filter(|(_, it)| !it.links.is_empty()) {
            self.write(0, move |store| store.adopt_whole(key, links)).await?;
        }
        self.derive(heads.iter().map(|(key, _)| *key)).await?;
        Ok(self.store.lacking(heads))
    }

    /// As many of their segments and files as can be had, and none of their links.
    pub(crate) async fn fetch_pieces(
        self: &Arc<Self>,
        sources: &Sources,
        peers: &Peers,
        shortfalls: &[(ReplicaKey, Shortfall)],
    ) -> Result<()> {
        let (mut missing, mut files) = (Vec::new(), Vec::new());
        for (key, shortfall) in shortfalls {
            files.extend(shortfall.files.iter().map(|(commit, file)| (*key, *commit, file.clone())));
            missing.extend(shortfall.segments.iter().map(|&(commit, id)| (*key, commit, id)));
        }
        self.download(sources, files, Purpose::Growth).await?;
        for (&peer, keys) in peers {
            let wanted = missing.iter().filter(|(key, ..)| keys.contains(key));
            let alone = |&(key, commit, id): &_| {
                (key, Shortfall { segments: vec![(commit, id)], ..Shortfall::default() })
            };
            let wanted = Vec::from_iter(wanted.map(alone));
            match self.transfer(sources, peer).copy(wanted).await {
                Err(error) if error.code == Code::DiskFull => return Err(error),
                Err(error) => tracing::debug!(%error, %peer, "cannot fetch from a peer"),
                Ok(()) => {}
            }
            missing.retain(|&(key, _, id)| !self.store.has_segment(key, id));
        }
        let mut silent = Vec::new();
        for (key, commit, id) in missing {
            self.mend_segment(sources, &mut silent, key, commit, id).await?;
        }
        Ok(())
    }

    /// `silent` are the peers that have failed to answer, and are not asked again.
    pub(crate) async fn mend_segment(
        self: &Arc<Self>,
        sources: &Sources,
        silent: &mut Vec<SocketAddr>,
        key: ReplicaKey,
        commit: CommitId,
        id: SegmentId,
    ) -> Result<()> {
        let fetch =
            FetchSegments { cluster: sources.cluster(), segments: vec![(key, id)], even_damaged: true };
        let mut copies = Vec::new();
        for &peer in sources.of(key) {
            if !silent.contains(&peer) {
                match self.call(peer, &fetch).await {
                    Ok(page) => copies.extend(page.into_iter().flatten()),
                    Err(_) => silent.push(peer),
                }
            }
        }
        if copies.is_empty() {
            return Ok(());
        }
        let mended = self.on_disk(move |store| {
            copies.extend(store.export_damaged(key, id));
            segment::mend(&copies)
        });
        let Some(bytes) = mended.await? else { return Ok(()) };
        self.counters.pulled_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.write(bytes.len(), move |store| {
            store.adopt(vec![Arrival { key, id, commit, bytes }], Vec::new())
        })
        .await
    }
}
