//! Moves segments and sealed files between two workers: small ones in pages of many, large ones by range.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use berth_protocol::data::FetchSegments;
use berth_protocol::seals::FetchRange;
use berth_rpc::Router;
use berth_storage::{Arrival, Shortfall};
use berth_types::{ClusterId, Code, CommitId, Link, ReplicaKey, Result, SealedFile};
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use rustc_hash::FxHashSet;

use crate::Replicas;

/// A page holds this much, and one more segment.
const PAGE_BYTES: usize = 4 << 20;
pub(crate) const SEGMENTS_PER_PAGE_MAX: usize = 4096;
pub(crate) const PAGES_SERVED_MAX: usize = 4;
const RANGE_BYTES: u32 = 4 << 20;
const RANGES_IN_FLIGHT: usize = 2;
const BACKGROUND_BYTES_PER_SECOND: f64 = 100e6;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// A query or a commit waits for it.
    Awaited,
    /// At a bounded rate.
    Background,
}

/// From one peer to this worker.
pub(crate) struct Transfer<'a> {
    replicas: &'a Arc<Replicas>,
    cluster: ClusterId,
    peer: SocketAddr,
    urgency: Urgency,
}

impl Replicas {
    pub(crate) fn route_transfers(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |fetch: FetchSegments| this.clone().serve_page(fetch));
        let this = self.clone();
        router.on(move |fetch: FetchRange| this.clone().serve_range(fetch));
    }

    async fn serve_page(
        self: Arc<Self>,
        FetchSegments { cluster, segments }: FetchSegments,
    ) -> Result<Vec<Option<Bytes>>> {
        self.check_cluster(cluster)?;
        self.check_disk_answers()?;
        let _permit = self.serving.acquire().await;
        self.on_disk(move |store| {
            let (mut page, mut bytes) = (Vec::new(), 0);
            for (key, id) in segments {
                let segment = store.export(key, id);
                bytes += segment.as_ref().map_or(0, Bytes::len);
                page.push(segment);
                if bytes >= PAGE_BYTES {
                    break;
                }
            }
            page
        })
        .await
    }

    async fn serve_range(
        self: Arc<Self>,
        FetchRange { cluster, key, id, offset, length }: FetchRange,
    ) -> Result<Option<Bytes>> {
        self.check_cluster(cluster)?;
        self.check_disk_answers()?;
        let _permit = self.serving.acquire().await;
        self.on_disk(move |store| store.export_range(key, id, offset, length.min(RANGE_BYTES))).await
    }

    pub(crate) fn transfer<'a>(
        self: &'a Arc<Self>,
        cluster: ClusterId,
        peer: SocketAddr,
        urgency: Urgency,
    ) -> Transfer<'a> {
        Transfer { replicas: self, cluster, peer, urgency }
    }
}

impl Transfer<'_> {
    /// Adopts each replica's links if the peer gives all that they lack. What arrives is readable, but not yet synced.
    pub async fn copy(&self, shortfalls: Vec<(ReplicaKey, Shortfall)>) -> Result<()> {
        let (mut links, mut missing, mut spoiled) = (Vec::new(), Vec::new(), FxHashSet::default());
        for (key, shortfall) in shortfalls {
            for (commit, file) in shortfall.files {
                if !self.copy_file(key, commit, file).await? {
                    spoiled.insert(key);
                }
            }
            links.extend(shortfall.links.into_iter().map(|link| (key, link)));
            missing.extend(shortfall.segments.into_iter().map(|(commit, id)| (key, commit, id)));
        }
        let (mut rest, mut arrivals) = (&missing[..], Vec::new());
        while !rest.is_empty() {
            if !arrivals.is_empty() {
                self.adopt(std::mem::take(&mut arrivals), Vec::new()).await?;
            }
            let segments = rest.iter().take(SEGMENTS_PER_PAGE_MAX).map(|&(key, _, id)| (key, id)).collect();
            let page =
                self.replicas.call(self.peer, &FetchSegments { cluster: self.cluster, segments }).await?;
            let Some((answered, later)) = rest.split_at_checked(page.len()).filter(|_| !page.is_empty())
            else {
                return Err(Code::Unavailable.error(format!("{} sent a malformed page", self.peer)));
            };
            for (&(key, commit, id), bytes) in answered.iter().zip(page) {
                match bytes {
                    Some(bytes) => arrivals.push(Arrival { key, id, commit, bytes }),
                    None => spoiled.extend([key]),
                }
            }
            rest = later;
        }
        links.retain(|(key, _)| !spoiled.contains(key));
        self.replicas.counters.pulled_links.fetch_add(links.len() as u64, Relaxed);
        self.adopt(arrivals, links).await
    }

    /// Says whether the peer had a good copy.
    async fn copy_file(&self, key: ReplicaKey, commit: CommitId, file: SealedFile) -> Result<bool> {
        let Transfer { replicas, cluster, peer, .. } = *self;
        let (id, length, wanted) = (file.id, file.length, file.clone());
        let begun = replicas.on_disk(move |store| store.begin_download(key, commit, &wanted)).await??;
        let Some(download) = begun.map(Arc::new) else { return Ok(true) };
        let copy_range = |offset: u32| {
            let download = download.clone();
            async move {
                let fetch = FetchRange { cluster, key, id, offset, length: RANGE_BYTES.min(length - offset) };
                let Some(bytes) = replicas.call(peer, &fetch).await? else { return Ok(false) };
                replicas.on_disk(move |_| download.write_at(offset.into(), &bytes)).await??;
                self.pace(fetch.length as usize).await;
                Result::<_>::Ok(true)
            }
        };
        let ranges = stream::iter((0..length).step_by(RANGE_BYTES as usize)).map(copy_range);
        if !ranges.buffer_unordered(RANGES_IN_FLIGHT).try_all(std::future::ready).await? {
            return Ok(false);
        }
        replicas.on_disk(move |store| store.finish_download(key, commit, &file, &download)).await?
    }

    async fn adopt(&self, segments: Vec<Arrival>, links: Vec<(ReplicaKey, Link)>) -> Result<()> {
        let bytes: usize = segments.iter().map(|segment| segment.bytes.len()).sum();
        self.replicas.write(bytes, |store| store.adopt(segments, links)).await?;
        self.pace(bytes).await;
        Ok(())
    }

    async fn pace(&self, arrived_bytes: usize) {
        self.replicas.counters.pulled_bytes.fetch_add(arrived_bytes as u64, Relaxed);
        if self.urgency == Urgency::Background {
            tokio::time::sleep(Duration::from_secs_f64(arrived_bytes as f64 / BACKGROUND_BYTES_PER_SECOND))
                .await;
        }
    }
}
