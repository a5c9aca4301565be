//! Has the read replicas of large buckets fetched and kept up to date, and tells placement which are ready. A small bucket is
//! fetched by the first query that needs it, but a large one would keep that query waiting for minutes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_catalog::Snapshot;
use berth_protocol::query::{FollowedReplica, Preparation, PrepareReadReplica};
use berth_scheduler::placement::{CopyState, Errand, ReadReplica, giants};
use berth_types::{Bucket, GroupId, Head, Layout, ReplicaKey};
use rustc_hash::FxHashMap;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::Coordinator;

/// A copy that has a commit or a seal before any query names it keeps no query waiting.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const ASK_EVERY: Duration = Duration::from_secs(1);
const ASK_AFTER_A_REFUSAL: Duration = Duration::from_secs(3);
/// Until then a voter offers a seal's base as the commits that it is made of.
const SEAL_INSTALLED_WITHIN: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(15);
/// It visits every bucket of every table.
const WEIGH_EVERY: Duration = Duration::from_secs(5);

impl Coordinator {
    pub(crate) async fn keep_large_read_replicas(self: Arc<Self>) {
        let (mut tasks, mut weighed) = (FxHashMap::default(), None::<(_, Instant)>);
        loop {
            let snapshot = self.catalog.cached();
            if weighed.is_none_or(|(version, at)| version != snapshot.version && at.elapsed() > WEIGH_EVERY) {
                weighed = Some((snapshot.version, Instant::now()));
                let giants = giants_in(&snapshot);
                self.fleet.read_replicas().write().set_giants(giants);
            }
            drop(snapshot);
            let wanted = self.fleet.read_replicas().read().to_prepare();
            tasks.retain(|replica, _| wanted.contains(replica));
            for replica in wanted {
                let keep = || tokio::spawn(self.clone().keep_read_replica(replica));
                tasks.entry(replica).or_insert_with(|| AbortOnDropHandle::new(keep()));
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn keep_read_replica(self: Arc<Self>, replica: ReadReplica) {
        let errand = || self.fleet.read_replicas().read().errand(replica);
        let is_read = || errand().is_some_and(|errand| errand.is_read);
        loop {
            let (snapshot, was_read) = (self.catalog.cached(), is_read());
            let replicas = followed(&snapshot, replica, was_read);
            drop(snapshot);
            if !was_read && comes_true(SEAL_INSTALLED_WITHIN, is_read).await {
                continue;
            }
            let state = match errand() {
                Some(errand) => {
                    self.prepare(replica, &replicas, Errand { is_read: was_read, ..errand }).await
                }
                None => CopyState::Absent,
            };
            self.fleet.read_replicas().write().set_state(replica, state);
            let has_changed = || followed(&self.catalog.cached(), replica, true) != replicas;
            match state {
                CopyState::Fetching | CopyState::Sealed => {}
                CopyState::Ready => _ = comes_true(ASK_EVERY, has_changed).await,
                CopyState::Absent => sleep(ASK_AFTER_A_REFUSAL).await,
            }
        }
    }

    async fn prepare(&self, replica: ReadReplica, replicas: &[FollowedReplica], errand: Errand) -> CopyState {
        let Errand { may_fetch, is_read, upstream } = errand;
        let upstream = upstream.and_then(|it| Some(self.catalog.cached().workers.get(it.index())?.address));
        let (coordinator, replicas) = (self.address, replicas.to_vec());
        let prepare = PrepareReadReplica { coordinator, replicas, may_fetch, is_read, upstream };
        match self.fleet.peer(replica.worker).call(&prepare, TIMEOUT).await {
            Ok(Preparation::Ready) if is_read => CopyState::Ready,
            Ok(Preparation::Ready) => CopyState::Sealed,
            Ok(Preparation::Fetching) => CopyState::Fetching,
            Ok(Preparation::Refused) | Err(_) => CopyState::Absent,
        }
    }
}

async fn comes_true(within: Duration, condition: impl Fn() -> bool) -> bool {
    for _ in 0..within.div_duration_f32(LOOK_EVERY) as u32 {
        sleep(LOOK_EVERY).await;
        if condition() {
            return true;
        }
    }
    false
}

fn followed(snapshot: &Snapshot, replica: ReadReplica, is_read: bool) -> Vec<FollowedReplica> {
    let ReadReplica { group, bucket, .. } = replica;
    let each = snapshot.tables_in(group).map(|state| {
        let (table, stored) = (state.table.id, &state.buckets[bucket as usize]);
        let seals = snapshot.seal_state(table, bucket).seals();
        let (head, watermark) = match is_read {
            true => (stored.head, snapshot.watermark_heads(table)[bucket as usize]),
            false => (seals.base, seals.base),
        };
        FollowedReplica { key: ReplicaKey { table, bucket }, head, watermark, seals, bytes: stored.bytes }
    });
    each.filter(|replica| replica.head != Head::EMPTY).collect()
}

fn giants_in(snapshot: &Snapshot) -> Vec<(GroupId, Bucket, usize)> {
    let (workers, mut found) = (snapshot.active_members().count(), Vec::new());
    for (&id, group) in snapshot.groups.iter() {
        let mut bytes = Vec::new();
        for state in snapshot.tables_in(id).filter(|state| state.table.layout != Layout::Replicated) {
            bytes.resize(state.buckets.len(), 0);
            bytes.iter_mut().zip(state.buckets.iter()).for_each(|(sum, bucket)| *sum += bucket.bytes);
        }
        let giants = giants(&bytes, group.map.replicas(), workers);
        found.extend(giants.into_iter().map(|(bucket, standing)| (id, bucket, standing)));
    }
    found
}
