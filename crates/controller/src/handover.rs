//! Keeps the former voter of a bucket that has one replica, until its successor has shown that it outlived its promotion.
//!
//! A learner may lose its disk between its last answer and the compare-and-swap, and the catalog learns of that only when
//! it starts again. A former voter keeps its copy, and is asked for it, until the watermark passes the move. So a version
//! from before the move stays pinned.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Catalog, Pinned};
use berth_protocol::data::{Addressee, CatchUp};
use berth_rpc::Network;
use berth_types::{Bucket, GroupId, ReplicaKey, WorkerId};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Controller;

const TIMEOUT: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(500);
/// For a successor that stays away, on top of the time until it is replaced.
const COPY_MAX: Duration = Duration::from_secs(600);

impl Controller {
    /// Call it after a change that may have finished these moves. `before` is older than that.
    pub(crate) fn watch_handover(&self, before: Arc<Pinned>, group: GroupId, buckets: Vec<Bucket>) {
        let (catalog, network) = (self.catalog.clone(), self.network.clone());
        tokio::spawn(timeout(self.config.replace_after.saturating_add(COPY_MAX), async move {
            while !are_held(&catalog, &network, group, &buckets).await {
                sleep(ASK_EVERY).await;
            }
            drop(before);
        }));
    }
}

async fn are_held(catalog: &Catalog, network: &Network, group: GroupId, buckets: &[Bucket]) -> bool {
    let Ok(snapshot) = catalog.latest().await else { return false };
    let mut wanted: BTreeMap<WorkerId, Vec<_>> = BTreeMap::new();
    for state in snapshot.kept_in(group) {
        for &bucket in buckets {
            let head = (ReplicaKey { table: state.table.id, bucket }, state.buckets[bucket as usize].head);
            wanted.entry(snapshot.groups[&group].map.voters(bucket)[0]).or_default().push(head);
        }
    }
    let calls = wanted.into_iter().map(|(worker, heads)| {
        let call = CatchUp { to: Addressee { cluster: snapshot.cluster, worker }, heads };
        network.peer(snapshot.workers[worker.index()].address).call(&call, TIMEOUT)
    });
    join_all(calls).await.iter().all(|reply| matches!(reply, Ok(Ok(lacking)) if lacking.is_empty()))
}
