//! Frees a worker that is both full and behind.
//!
//! A replica that lacks its head collects nothing, since it cannot tell garbage from the only copy of a commit. But
//! fetching the head may need the room. Peers that prove the head can tell.

use std::sync::Arc;

use berth_protocol::data::Describe;
use berth_types::{Depth, Head, Link, ReplicaKey, Result};
use futures::future::join_all;
use rustc_hash::FxHashMap;

use crate::Replicas;
use crate::desired_state::Current;
use crate::pull::KEYS_PER_PULL;

impl Replicas {
    /// `lacking` are heads of `current`.
    pub(crate) async fn collect_lagging(
        self: &Arc<Self>,
        current: &Current,
        lacking: &[(ReplicaKey, Head)],
    ) -> Result<()> {
        let coordinator = *self.coordinator.lock();
        let (Some(cluster), Some(coordinator)) = (self.identity.cluster(), coordinator) else {
            return Ok(());
        };
        for heads in lacking.chunks(KEYS_PER_PULL) {
            let heads = FxHashMap::from_iter(heads.iter().copied());
            let peers = self.locate(coordinator, heads.keys().copied().collect()).await?;
            let ask = peers.into_iter().map(async |(peer, keys)| {
                let heads = keys.iter().map(|key| (*key, heads[key])).collect();
                let describe = Describe {
                    cluster,
                    heads,
                    depth: Depth::Watermark,
                    even_unproved: false,
                    with_records: false,
                    may_abridge: true,
                    as_held: false,
                };
                keys.into_iter().zip(self.chains(peer, &describe).await.unwrap_or_default())
            });
            let mut proofs = FxHashMap::<ReplicaKey, Vec<Vec<Link>>>::default();
            for (key, chain) in join_all(ask).await.into_iter().flatten() {
                proofs.entry(key).or_default().extend(chain);
            }
            let current = current.clone();
            self.on_disk(move |store| {
                proofs.iter().for_each(|(key, chains)| store.collect_lagging(*key, chains, &current))
            })
            .await?;
        }
        Ok(())
    }
}
