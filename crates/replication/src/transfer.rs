//! Moves segments and sealed files between two workers: small ones in pages of many, large ones by range.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use berth_protocol::data::FetchSegments;
use berth_protocol::seals::FetchRange;
use berth_rpc::Router;
use berth_storage::{Arrival, Purpose, Shortfall};
use berth_types::{Code, Link, ReplicaKey, Result};
use bytes::Bytes;

use crate::Replicas;
use crate::download::{RANGE_BYTES, Sources};

/// A page holds this much, and one more segment.
const PAGE_BYTES: usize = 4 << 20;
pub(crate) const SEGMENTS_PER_PAGE_MAX: usize = 4096;
pub(crate) const PAGES_SERVED_MAX: usize = 4;

/// From one peer to this worker. Large files come from all the `sources`.
pub(crate) struct Transfer<'a> {
    replicas: &'a Arc<Replicas>,
    sources: &'a Sources,
    peer: SocketAddr,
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
        FetchSegments { cluster, segments, even_damaged }: FetchSegments,
    ) -> Result<Vec<Option<Bytes>>> {
        self.check_cluster(cluster)?;
        self.check_disk_answers()?;
        let _permit = self.serving.acquire().await;
        self.on_disk(move |store| {
            let (mut page, mut bytes) = (Vec::new(), 0);
            for (key, id) in segments {
                let damaged = || even_damaged.then(|| store.export_damaged(key, id))?;
                let segment = store.export(key, id).or_else(damaged);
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
        FetchRange { cluster, key, id, offset, length, is_paced }: FetchRange,
    ) -> Result<Option<Bytes>> {
        self.check_cluster(cluster)?;
        self.check_disk_answers()?;
        let length = length.min(RANGE_BYTES);
        if is_paced {
            self.pace.await_turn(length).await;
        }
        let _permit = self.serving.acquire().await;
        self.on_disk(move |store| store.export_range(key, id, offset, length)).await
    }

    pub(crate) fn transfer<'a>(self: &'a Arc<Self>, sources: &'a Sources, peer: SocketAddr) -> Transfer<'a> {
        Transfer { replicas: self, sources, peer }
    }
}

impl Transfer<'_> {
    /// Adopts each replica's links if the peer gives all that they lack. What arrives is readable, but not yet synced.
    pub async fn copy(&self, shortfalls: Vec<(ReplicaKey, Shortfall)>) -> Result<()> {
        let mut entitled = Vec::from_iter(shortfalls.iter().filter(|(_, it)| it.may_take_reserve).cloned());
        let count = shortfalls.len();
        match self.copy_for(Purpose::Growth, shortfalls).await {
            // One by one, since the reserve is for no more, and only a whole seal frees anything.
            Err(full) if full.code == Code::DiskFull => {
                let outcome = if entitled.len() == count { Ok(()) } else { Err(full) };
                entitled.sort_by_key(|(_, it)| {
                    it.files.iter().map(|(_, file)| u64::from(file.length)).sum::<u64>()
                });
                for shortfall in entitled {
                    self.copy_for(Purpose::Replace, vec![shortfall]).await?;
                }
                outcome
            }
            outcome => outcome,
        }
    }

    async fn copy_for(&self, purpose: Purpose, shortfalls: Vec<(ReplicaKey, Shortfall)>) -> Result<()> {
        let (mut links, mut missing, mut files) = (Vec::new(), Vec::new(), Vec::new());
        for (key, shortfall) in shortfalls {
            files.extend(shortfall.files.into_iter().map(|(commit, file)| (key, commit, file)));
            links.extend(shortfall.links.into_iter().map(|link| (key, link)));
            missing.extend(shortfall.segments.into_iter().map(|(commit, id)| (key, commit, id)));
        }
        let mut spoiled = self.replicas.download(self.sources, files, purpose).await?;
        let (mut rest, mut arrivals) = (&missing[..], Vec::new());
        while !rest.is_empty() {
            if !arrivals.is_empty() {
                self.replicas.pace.note_download(tokio::time::Instant::now());
                self.adopt(purpose, std::mem::take(&mut arrivals), Vec::new()).await?;
            }
            let segments = rest.iter().take(SEGMENTS_PER_PAGE_MAX).map(|&(key, _, id)| (key, id)).collect();
            let page = self
                .replicas
                .call_by(
                    self.sources.deadline,
                    self.peer,
                    &FetchSegments { cluster: self.sources.cluster(), segments, even_damaged: false },
                )
                .await?;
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
        self.adopt(purpose, arrivals, links).await
    }

    async fn adopt(
        &self,
        purpose: Purpose,
        segments: Vec<Arrival>,
        links: Vec<(ReplicaKey, Link)>,
    ) -> Result<()> {
        let bytes: usize = segments.iter().map(|segment| segment.bytes.len()).sum();
        let keys = Vec::from_iter(segments.iter().map(|segment| segment.key));
        self.replicas.write(bytes, move |store| store.adopt_for(purpose, segments, links)).await?;
        self.replicas.stalls.lock().note_progress(keys);
        self.replicas.counters.pulled_bytes.fetch_add(bytes as u64, Relaxed);
        Ok(())
    }
}
