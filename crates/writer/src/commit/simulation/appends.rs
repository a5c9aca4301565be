//! Commits that only add rows, to workers that are just sets of heads. Every head must be on a quorum.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_catalog::{BucketDelta, Change, Commit, Snapshot, TableDelta};
use berth_protocol::data::{Link, Linked, StagedSegment};
use berth_types::{Column, ColumnType, CommitId, Head, ReplicaKey, TableId, Version, WorkerId};
use rand::RngExt;
use rand::rngs::StdRng;

use super::world::{BUCKETS, GROUP, WORKERS, Workload, heads};
use crate::commit::{BucketWrite, OrderedSegment, Proposal};
use crate::definition::TableSpec;

const WATERMARK_LAG: u64 = 50;

/// Every head that a worker can prove, and every head that was committed. If `SHARED`, all commits share a bucket.
/// If `CARRIED`, segments travel with the links, and otherwise they were staged before.
#[derive(Default)]
pub struct Appends<const SHARED: bool = true, const CARRIED: bool = false>(
    BTreeSet<(WorkerId, ReplicaKey, Head)>,
    BTreeSet<(ReplicaKey, Head)>,
);

impl<const SHARED: bool, const CARRIED: bool> Appends<SHARED, CARRIED> {
    fn holds(&self, worker: WorkerId, key: ReplicaKey, head: Head) -> bool {
        head == Head::EMPTY || self.0.contains(&(worker, key, head))
    }
}

impl<const SHARED: bool, const CARRIED: bool> Workload for Appends<SHARED, CARRIED> {
    fn tables() -> Vec<TableSpec> {
        let spec = |name: &str| TableSpec {
            name: name.into(),
            columns: vec![Column::new("id", ColumnType::BigInt)],
            buckets: Some(BUCKETS),
            colocate_with: Some("both".into()),
            ..TableSpec::default()
        };
        vec![spec("left"), spec("right")]
    }

    fn propose(&mut self, id: CommitId, _: &Arc<Snapshot>, random: &mut StdRng) -> Proposal {
        let (mut tables, mut writes) = (Vec::new(), Vec::new());
        for table in [TableId(0), TableId(1)] {
            let is_touched = |&bucket: &u32| match SHARED {
                true => (table.0, bucket) == (0, 0) || random.random_bool(0.5),
                false => random.random_bool(0.2),
            };
            let buckets: Vec<u32> = (0..BUCKETS).filter(is_touched).collect();
            let write = |&bucket: &u32| BucketWrite {
                key: ReplicaKey { table, bucket },
                segments: vec![OrderedSegment { ordinal: 0, read: None }],
                needs_steps: false,
                unstaged: Vec::from_iter(CARRIED.then(|| StagedSegment {
                    key: ReplicaKey { table, bucket },
                    ordinal: 0,
                    bytes: "row".into(),
                })),
                private: None,
            };
            writes.extend(buckets.iter().map(write));
            let buckets =
                buckets.into_iter().map(|bucket| BucketDelta { bucket, rows: 1, bytes: 8 }).collect();
            tables.push(TableDelta { table, buckets, columns: Vec::new(), deletes_at_s: None });
        }
        let commit = Commit { id, lowest_open: id.sequence + 1, tables, edits: Vec::new(), label: None };
        Proposal { commit: Arc::new(commit), writes }
    }

    fn link(&mut self, worker: WorkerId, message: Link, random: &mut StdRng) -> Linked {
        let mut refused = Vec::new();
        for link in message.links {
            let can_fetch = (0..WORKERS).any(|peer| self.holds(WorkerId(peer), link.key, link.parent));
            assert!(can_fetch, "a link names a parent that was never committed");
            if self.holds(worker, link.key, link.parent) || random.random_bool(0.7) {
                self.0.insert((worker, link.key, link.parent));
                self.0.insert((worker, link.key, link.parent.then(message.stage.commit)));
            } else {
                refused.push(link.key);
            }
        }
        Linked { refused, ..Linked::default() }
    }

    fn catch_up(&mut self, worker: WorkerId, key: ReplicaKey, head: Head) {
        self.0.insert((worker, key, head));
    }

    fn appended(&mut self, _: &Change, catalog: &Arc<Snapshot>) {
        let map = &catalog.groups[&GROUP].map;
        for (key, head) in (0..BUCKETS).flat_map(|bucket| heads(catalog, bucket)) {
            self.1.insert((key, head));
            let voters = map.voters(key.bucket);
            let holding =
                Vec::from_iter(voters.iter().copied().filter(|worker| self.holds(*worker, key, head)));
            assert!(holding.len() >= map.majority(), "no majority holds {key}");
            let zones =
                |workers: &[WorkerId]| BTreeSet::from_iter(workers.iter().map(|it| catalog.zone(*it))).len();
            assert!(zones(&holding) >= zones(voters).min(2), "one zone alone holds {key}");
        }
    }

    /// It loses what no catalog names yet. Repair brings back the rest.
    fn replace_disk(&mut self, worker: WorkerId, _: &Snapshot) {
        self.0.retain(|&(holder, key, head)| holder != worker || self.1.contains(&(key, head)));
    }

    fn upkeep(&mut self, catalog: &Arc<Snapshot>, _: &mut StdRng) -> Option<Change> {
        let is_due = catalog.version.0 > catalog.watermark.0 + 2 * WATERMARK_LAG;
        is_due.then(|| Change::Watermark(Version(catalog.version.0 - WATERMARK_LAG)))
    }
}
