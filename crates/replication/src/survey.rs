//! Finds out which lagging replicas no peer has, by asking all peers at once.
//!
//! Pulls would find that out too, but a few replicas at a time, and each pull waits anew for a peer that is silent.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use berth_protocol::data::{Describe, Stall};
use berth_storage::Intent;
use berth_types::{ClusterId, Depth, Head, ReplicaKey, Result};
use futures::future::join_all;
use rustc_hash::FxHashSet;
use tokio::time::timeout;

use crate::Replicas;
use crate::pull::KEYS_PER_PULL;

/// Longer than a call to a silent peer takes to fail. One that is only slow may have anything.
const PATIENCE: Duration = Duration::from_secs(10);

impl Replicas {
    /// Notes a failure of each such replica, as a pull would.
    pub(crate) async fn survey(&self) -> Result<()> {
        let (current, coordinator) = (self.current.borrow().clone(), *self.coordinator.lock());
        let (Some(cluster), Some(current), Some(coordinator)) =
            (self.identity.cluster(), current, coordinator)
        else {
            return Ok(());
        };
        let mut unoffered = self.lagging.lock().clone();
        let peers = self.locate(coordinator, unoffered.iter().copied().collect()).await?;
        let asks =
            peers.iter().map(|(&peer, keys)| {
                let heads = keys.iter().filter_map(|&key| Some((key, current.vote(key)?.head))).collect();
                async move {
                    (keys, timeout(PATIENCE, self.offers_any(cluster, peer, heads)).await.unwrap_or(true))
                }
            });
        let offering = join_all(asks).await.into_iter().filter(|(_, may_offer)| *may_offer);
        let offered = FxHashSet::from_iter(offering.flat_map(|(keys, _)| keys));
        unoffered.retain(|key| !offered.contains(key));
        self.stalls.lock().note_failure(unoffered.into_iter(), Stall::NoSource, Instant::now());
        Ok(())
    }

    async fn offers_any(&self, cluster: ClusterId, peer: SocketAddr, heads: Vec<(ReplicaKey, Head)>) -> bool {
        for heads in heads.chunks(KEYS_PER_PULL) {
            let describe = Describe {
                cluster,
                heads: heads.to_vec(),
                depth: Depth::Head,
                even_unproved: false,
                with_records: false,
                may_abridge: true,
                as_held: false,
            };
            let Ok(chains) = self.call(peer, &describe).await else { return false };
            if chains.iter().any(Option::is_some) {
                return true;
            }
        }
        false
    }
}
