//! Fetches a bucket that is too large for a query to wait for. The coordinator asks again and again, which keeps the copy
//! up to date and in use. Once none asks, it goes as any read replica does.

use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::{Preparation, PrepareReadReplica};
use berth_rpc::Router;
use berth_storage::Store;

use crate::Replicas;

/// The fetch goes on after it.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

impl Replicas {
    pub(crate) fn route_read_replicas(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |prepare: PrepareReadReplica| this.clone().prepare_read_replica(prepare));
    }

    async fn prepare_read_replica(self: Arc<Self>, prepare: PrepareReadReplica) -> Preparation {
        let PrepareReadReplica { coordinator, replicas, room_bytes } = prepare;
        if self.on_disk(Store::is_nearly_full).await.unwrap_or(true)
            || self.store.free_bytes().saturating_sub(self.store.reserve_bytes()) < room_bytes
        {
            return Preparation::Refused;
        }
        let heads = Vec::from_iter(replicas.iter().map(|&(key, head, _)| (key, head)));
        if tokio::time::timeout(ANSWER_WITHIN, self.obtain(Some(coordinator), heads.clone())).await.is_err() {
            return Preparation::Fetching;
        }
        if !self.store.lacking(heads).is_empty() {
            return Preparation::Refused;
        }
        // Skew splits need the newest seal, and nothing else tells a read replica of it.
        let sealed = replicas.into_iter().filter(|(_, _, seals)| seals.generation > 0);
        let installs = sealed.map(|(key, head, seals)| self.read_on_seal(key, head, seals));
        futures::future::join_all(installs).await;
        Preparation::Ready
    }
}
