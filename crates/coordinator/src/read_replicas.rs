//! Has the read replicas of large buckets fetched, and tells placement which are ready. A small bucket is fetched by the
//! first query that needs it, but a large one would keep that query waiting for minutes.

use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::{Preparation, PrepareReadReplica};
use berth_scheduler::placement::ReadReplica;
use berth_types::{Head, ReplicaKey};
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::Coordinator;

/// One from each voter, whose cores are what the bucket is short of.
const FETCHES_MAX: usize = 3;
const ASK_EVERY: Duration = Duration::from_secs(1);
const ASK_AFTER_A_REFUSAL: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(15);

impl Coordinator {
    pub(crate) async fn keep_large_read_replicas(self: Arc<Self>) {
        let (mut tasks, fetches) = (FxHashMap::default(), Arc::new(Semaphore::new(FETCHES_MAX)));
        loop {
            sleep(ASK_EVERY).await;
            let wanted = self.fleet.read_replicas().read().to_prepare().to_vec();
            tasks.retain(|replica, _| wanted.contains(replica));
            for replica in wanted {
                let keep = || tokio::spawn(self.clone().keep_read_replica(replica, fetches.clone()));
                tasks.entry(replica).or_insert_with(|| AbortOnDropHandle::new(keep()));
            }
        }
    }

    async fn keep_read_replica(self: Arc<Self>, replica: ReadReplica, fetches: Arc<Semaphore>) {
        // What it has already fetched takes up the room that it was first asked for.
        let mut needs_room = true;
        loop {
            let turn = fetches.acquire().await;
            let mut reply = self.prepare(replica, needs_room).await;
            while reply == Preparation::Fetching {
                reply = self.prepare(replica, false).await;
            }
            drop(turn);
            while reply == Preparation::Ready {
                self.fleet.read_replicas().write().set_ready(replica, true);
                sleep(ASK_EVERY).await;
                reply = self.prepare(replica, false).await;
            }
            self.fleet.read_replicas().write().set_ready(replica, false);
            needs_room = reply == Preparation::Refused;
            if needs_room {
                sleep(ASK_AFTER_A_REFUSAL).await;
            }
        }
    }

    async fn prepare(
        &self,
        ReadReplica { group, bucket, worker }: ReadReplica,
        needs_room: bool,
    ) -> Preparation {
        let (snapshot, mut replicas, mut bytes) = (self.catalog.cached(), Vec::new(), 0);
        for state in snapshot.tables_in(group) {
            let (table, stored) = (state.table.id, &state.buckets[bucket as usize]);
            if stored.head != Head::EMPTY {
                replicas.push((
                    ReplicaKey { table, bucket },
                    stored.head,
                    snapshot.seal_state(table, bucket).seals(),
                ));
                bytes += stored.bytes;
            }
        }
        drop(snapshot);
        // Those bytes are as Arrow, so its files leave most of that room free.
        let room_bytes = if needs_room { bytes } else { 0 };
        let prepare = PrepareReadReplica { coordinator: self.address, replicas, room_bytes };
        self.fleet.peer(worker).call(&prepare, TIMEOUT).await.unwrap_or(Preparation::Refused)
    }
}
