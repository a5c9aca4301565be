//! Follows a bucket that is too large for a query to wait for. The coordinators ask again and again, which keeps the copy
//! up to date and in use. Once none asks, it goes as any read replica does.
//!
//! Links and manifests always come from the voters. Only the bytes of files come from the *upstream*, which is another copy.
//!
//! Invariant: it has no vote. What it is told of a bucket serves only to merge its tail, and to let go of what no query reads.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::query::{FollowedReplica, Preparation, PrepareReadReplica};
use berth_rpc::Router;
use berth_storage::{Intent, Shortfall, Store, Vote};
use berth_types::ReplicaKey;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Replicas;
use crate::desired_state::Current;

/// The fetch goes on after it.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A few of the coordinators' calls may be lost.
const FOLLOWED_FOR: Duration = Duration::from_secs(10);
/// A copy is given up before the disk has less free than one part in so many of its bytes as Arrow, which is about its size.
const FREE_ONE_IN: u64 = 4;

/// The last that it was told of each.
#[derive(Default)]
pub(crate) struct Followed(Mutex<FxHashMap<ReplicaKey, Told>>);

#[derive(Clone, Copy)]
struct Told {
    vote: Vote,
    upstream: Option<SocketAddr>,
    is_read: bool,
    /// It is given up once the disk has less to spare.
    spare_bytes_min: u64,
    at: Instant,
}

impl Followed {
    pub fn has(&self, key: ReplicaKey) -> bool {
        self.of(key).is_some()
    }

    pub fn upstream(&self, key: ReplicaKey) -> Option<SocketAddr> {
        self.of(key)?.upstream
    }

    /// Those to compact as if it voted on them. Each commit's keys are otherwise looked up in every commit before it.
    pub fn upkept(&self, current: &Current) -> Vec<(ReplicaKey, Vote)> {
        let mut all = self.0.lock();
        all.retain(|_, told| told.at.elapsed() < FOLLOWED_FOR);
        let is_only_a_copy =
            |key: &ReplicaKey| current.vote(*key).is_none() && !current.is_unsettled(key.table);
        all.iter().filter(|(key, _)| is_only_a_copy(key)).map(|(key, told)| (*key, told.vote)).collect()
    }

    fn of(&self, key: ReplicaKey) -> Option<Told> {
        self.0.lock().get(&key).copied().filter(|told| told.at.elapsed() < FOLLOWED_FOR)
    }

    fn note(&self, &PrepareReadReplica { ref replicas, upstream, is_read, .. }: &PrepareReadReplica) {
        let spare_bytes_min = replicas.iter().map(|it| it.bytes).sum::<u64>() / FREE_ONE_IN;
        for &FollowedReplica { key, head, watermark, seals, .. } in replicas {
            // Another coordinator's queries may read heads from before the seal.
            if is_read || !self.of(key).is_some_and(|told| told.is_read) {
                let vote = Vote { head, watermark, seals };
                self.0
                    .lock()
                    .insert(key, Told { vote, upstream, is_read, spare_bytes_min, at: Instant::now() });
            }
        }
    }
}

impl Replicas {
    pub(crate) fn route_read_replicas(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |prepare: PrepareReadReplica| this.clone().prepare_read_replica(prepare));
    }

    /// Files count twice, since the disk's reserve grows by as much as its largest replica.
    pub(crate) fn has_room_to_follow(&self, shortfalls: &[(ReplicaKey, Shortfall)]) -> bool {
        let files = shortfalls.iter().flat_map(|(_, shortfall)| &shortfall.files);
        let file_bytes: u64 = files.map(|(_, file)| u64::from(file.length)).sum();
        let told = shortfalls.iter().filter_map(|(key, _)| self.followed.of(*key));
        self.spare_bytes() >= 2 * file_bytes + told.map(|it| it.spare_bytes_min).max().unwrap_or(0)
    }

    fn spare_bytes(&self) -> u64 {
        self.store.free_bytes().saturating_sub(self.store.reserve_bytes())
    }

    async fn prepare_read_replica(self: Arc<Self>, prepare: PrepareReadReplica) -> Preparation {
        let PrepareReadReplica { coordinator, ref replicas, may_fetch, .. } = prepare;
        let is_new = |key| !self.followed.has(key) && self.store.oldest_generation(key).is_none();
        let new_bytes: u64 = replicas.iter().filter(|it| is_new(it.key)).map(|it| it.bytes).sum();
        let bytes: u64 = replicas.iter().map(|it| it.bytes).sum();
        // Those bytes are as Arrow, so its files leave most of that room free.
        let room_bytes = new_bytes.max(bytes / FREE_ONE_IN);
        if !may_fetch && new_bytes > bytes / 2
            || self.on_disk(Store::is_nearly_full).await.unwrap_or(true)
            || self.spare_bytes() < room_bytes
        {
            return Preparation::Refused;
        }
        self.followed.note(&prepare);
        let heads = Vec::from_iter(replicas.iter().map(|it| (it.key, it.head)));
        if tokio::time::timeout(ANSWER_WITHIN, self.follow(coordinator, heads.clone())).await.is_err() {
            return Preparation::Fetching;
        }
        if !self.store.lacking(heads).is_empty() {
            return Preparation::Refused;
        }
        // Skew splits need the newest seal, and nothing else tells a read replica of it.
        let sealed = replicas.iter().filter(|it| it.seals.generation > 0);
        futures::future::join_all(sealed.map(|it| self.read_on_seal(it.key, it.head, it.seals))).await;
        Preparation::Ready
    }
}
