//! Keeps the former voter of a bucket that has one replica, until its successor has shown that it outlived its promotion.
//!
//! A learner may lose its disk between its last answer and the compare-and-swap, and the catalog learns of that only when
//! it starts again. A former voter keeps its copy, and is asked for it, until the watermark passes the move. So whoever
//! raises the watermark asks the successor first.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_catalog::Snapshot;
use berth_types::{Bucket, GroupId, ReplicaKey, Version, WorkerId};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::Controller;
use crate::promotion::catch_up;

const TIMEOUT: Duration = Duration::from_secs(2);
/// For a successor that stays away, on top of the time until it is replaced.
const COPY_MAX: Duration = Duration::from_secs(600);

/// Since when the watermark has waited for the moves that each version finished.
#[derive(Default)]
pub(crate) struct Handovers(BTreeMap<Version, Instant>);

impl Handovers {
    /// How far towards `wanted` the watermark may rise.
    pub async fn allow(&mut self, controller: &Controller, wanted: Version) -> Version {
        let snapshot = controller.catalog.cached();
        let mut moves: BTreeMap<(Version, GroupId), Vec<Bucket>> = BTreeMap::new();
        for (&id, group) in snapshot.groups.iter().filter(|(_, group)| group.map.replicas() == 1) {
            for &(at, bucket, _) in group.former.iter().filter(|(at, ..)| *at <= wanted) {
                moves.entry((at, id)).or_default().push(bucket);
            }
        }
        self.0.retain(|at, _| *at > snapshot.watermark);
        let wait_max = controller.config.replace_after.saturating_add(COPY_MAX);
        moves.retain(|&(at, _), _| self.0.entry(at).or_insert_with(Instant::now).elapsed() < wait_max);
        let answers =
            moves.iter().map(|(&(_, group), buckets)| controller.are_held(&snapshot, group, buckets));
        let unconfirmed = moves.keys().zip(join_all(answers).await).find(|(_, is_held)| !is_held);
        unconfirmed.map_or(wanted, |((at, _), _)| Version(at.0 - 1))
    }
}

impl Controller {
    async fn are_held(&self, snapshot: &Snapshot, group: GroupId, buckets: &[Bucket]) -> bool {
        let mut wanted: BTreeMap<WorkerId, Vec<_>> = BTreeMap::new();
        for state in snapshot.kept_in(group) {
            for &bucket in buckets {
                let head =
                    (ReplicaKey { table: state.table.id, bucket }, state.buckets[bucket as usize].head);
                wanted.entry(snapshot.groups[&group].map.voters(bucket)[0]).or_default().push(head);
            }
        }
        let calls = wanted.into_iter().map(|(worker, heads)| {
            let call = catch_up(snapshot, worker, heads);
            let peer = self.network.peer(snapshot.workers[worker.index()].address);
            timeout(2 * TIMEOUT, peer.call(&call, TIMEOUT))
        });
        join_all(calls).await.iter().all(|reply| matches!(reply, Ok(Ok(Ok(lacking))) if lacking.is_empty()))
    }
}
