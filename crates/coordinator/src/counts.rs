//! Tables' live rows. The catalog counts deleted and replaced ones until their bucket is sealed, so its replicas are asked.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use berth_catalog::Snapshot;
use berth_protocol::counts::CountRows;
use berth_protocol::data::Addressee;
use berth_types::{BucketState, ReplicaKey, TableState, WorkerId};
use futures::future::join_all;

use crate::Coordinator;

const TIMEOUT: Duration = Duration::from_secs(2);

struct Uncounted<'a> {
    key: ReplicaKey,
    state: BucketState,
    unasked: &'a [WorkerId],
}

impl Coordinator {
    /// The live rows of each bucket in which the catalog may count deleted ones. None if no replica answers for it.
    /// The caller keeps the version pinned.
    pub async fn live_rows(&self, snapshot: &Snapshot) -> HashMap<ReplicaKey, Option<u64>> {
        let mut left = Vec::from_iter(snapshot.users_tables().flat_map(|state| uncounted(snapshot, state)));
        let (mut counted, mut silent) =
            (HashMap::from_iter(left.iter().map(|it| (it.key, None))), Vec::new());
        while !left.is_empty() {
            let mut by_worker = BTreeMap::<WorkerId, Vec<_>>::new();
            for bucket in std::mem::take(&mut left) {
                if let Some(at) = bucket.unasked.iter().position(|worker| !silent.contains(worker)) {
                    let unasked = &bucket.unasked[at + 1..];
                    by_worker.entry(bucket.unasked[at]).or_default().push(Uncounted { unasked, ..bucket });
                }
            }
            let calls = Vec::from_iter(
                by_worker.iter().map(|(worker, buckets)| self.count_on(*worker, buckets, snapshot)),
            );
            for (counts, (worker, buckets)) in join_all(calls).await.into_iter().zip(by_worker) {
                silent.extend(counts.is_empty().then_some(worker));
                for (at, bucket) in buckets.into_iter().enumerate() {
                    match counts.get(at).copied().flatten() {
                        Some(live) => _ = counted.insert(bucket.key, Some(live)),
                        None => left.push(bucket),
                    }
                }
            }
        }
        counted
    }

    /// Empty if it does not answer.
    async fn count_on(
        &self,
        worker: WorkerId,
        buckets: &[Uncounted<'_>],
        snapshot: &Snapshot,
    ) -> Vec<Option<u64>> {
        let heads = buckets.iter().map(|bucket| (bucket.key, bucket.state.head)).collect();
        let call = CountRows { to: Addressee { cluster: snapshot.cluster, worker }, heads };
        let peer = self.network.peer(snapshot.workers[worker.index()].address);
        match tokio::time::timeout(2 * TIMEOUT, peer.call(&call, TIMEOUT)).await {
            Ok(Ok(Ok(counts))) => counts,
            _ => Vec::new(),
        }
    }
}

fn uncounted<'a>(snapshot: &'a Snapshot, state: &TableState) -> Vec<Uncounted<'a>> {
    let (table, map) = (state.table.id, &snapshot.groups[&state.table.group].map);
    if snapshot.deleted_since_s(table).is_none() && snapshot.buckets_to_purge(table) == 0 {
        return Vec::new();
    }
    let buckets = (0..).zip(&state.buckets).zip(snapshot.seal_states(table));
    buckets
        .filter(|((_, state), seal)| state.head != seal.seals().base)
        .map(|((bucket, &state), _)| Uncounted {
            key: ReplicaKey { table, bucket },
            state,
            unasked: map.voters(bucket),
        })
        .collect()
}
