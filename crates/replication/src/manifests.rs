//! Keeps the replies that have links small, however many files their seals list.
//!
//! A reply has seals whole until it is a page long, and the others *abridged*: with rows, but with no files or segments.
//! The caller takes what those list from a link of its own, or else asks for it page by page. No abridged link leaves
//! this module.

use std::net::SocketAddr;
use std::sync::Arc;

use berth_protocol::data::Describe;
use berth_protocol::seals::{DescribeSeals, ListSeal, SealPage};
use berth_rpc::Router;
use berth_types::{ClusterId, Link, Manifest, ManifestId, ReplicaKey, Result, SealedFile, SegmentId};

use crate::Replicas;

/// A page holds this much, and one more file.
const PAGE_BYTES: usize = 1 << 20;

pub(crate) fn abridge<'a>(reply: impl Iterator<Item = &'a mut Link>) {
    let mut room_bytes = PAGE_BYTES;
    for link in reply {
        let Some(manifest) = link.manifest.as_mut().filter(|manifest| manifest.rows > 0) else { continue };
        match room_bytes.checked_sub(manifest.files.iter().map(SealedFile::listed_bytes).sum()) {
            Some(left) => room_bytes = left,
            None => {
                (*manifest, link.segments) =
                    (Arc::new(Manifest { files: Vec::new(), ..**manifest }), Vec::new())
            }
        }
    }
}

fn page(link: &Link, first: usize) -> SealPage {
    let (mut segments, mut files, mut bytes) = (Vec::new(), Vec::new(), 0);
    for (position, id) in link.segments.iter().enumerate().skip(first) {
        if bytes >= PAGE_BYTES {
            return SealPage { segments, files, is_last: false };
        }
        let file = link.manifest.as_ref().and_then(|manifest| manifest.files.get(position));
        bytes += file.map_or(size_of::<SegmentId>(), SealedFile::listed_bytes);
        segments.push(*id);
        files.extend(file.cloned());
    }
    SealPage { segments, files, is_last: true }
}

impl Replicas {
    pub(crate) fn route_manifests(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |ListSeal { cluster, key, manifest, first }| {
            let page = |()| this.store.seal_link(key, manifest).map(|link| page(&link, first));
            std::future::ready(this.check_cluster(cluster).map(page))
        });
    }

    /// The peer's links for each of the heads.
    pub(crate) async fn chains(
        &self,
        peer: SocketAddr,
        describe: &Describe,
    ) -> Result<Vec<Option<Vec<Link>>>> {
        let mut chains = self.call(peer, describe).await?;
        for (chain, &(key, _)) in chains.iter_mut().zip(&describe.heads) {
            let mut is_whole = true;
            for link in chain.iter_mut().flatten() {
                is_whole &= self.complete(peer, describe.cluster, key, link).await?;
            }
            chain.take_if(|_| !is_whole);
        }
        Ok(chains)
    }

    /// The link of each manifest whose files the peer has.
    pub(crate) async fn seals(
        &self,
        peer: SocketAddr,
        cluster: ClusterId,
        manifests: Vec<(ReplicaKey, ManifestId)>,
    ) -> Result<Vec<(ReplicaKey, Link)>> {
        let (describe, mut seals) = (DescribeSeals { cluster, manifests, may_abridge: true }, Vec::new());
        for (link, &(key, _)) in self.call(peer, &describe).await?.into_iter().zip(&describe.manifests) {
            if let Some(mut link) = link
                && self.complete(peer, cluster, key, &mut link).await?
            {
                seals.push((key, link));
            }
        }
        Ok(seals)
    }

    /// False if the peer has dropped it meanwhile.
    async fn complete(
        &self,
        peer: SocketAddr,
        cluster: ClusterId,
        key: ReplicaKey,
        link: &mut Link,
    ) -> Result<bool> {
        let Some(manifest) = link.manifest.as_mut().filter(|it| it.rows > 0 && it.files.is_empty()) else {
            return Ok(true);
        };
        if let Some(own) = self.store.seal_link(key, manifest.id).filter(|own| own.head == link.head) {
            (link.segments, link.manifest) = (own.segments, own.manifest);
            return Ok(true);
        }
        loop {
            let list = ListSeal { cluster, key, manifest: manifest.id, first: link.segments.len() };
            let Some(page) = self.call(peer, &list).await? else { return Ok(false) };
            link.segments.extend(page.segments);
            Arc::make_mut(manifest).files.extend(page.files);
            if page.is_last {
                return Ok(true);
            }
        }
    }
}
