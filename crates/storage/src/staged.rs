//! What a worker has of the commits that are still open, for a peer that has lost or never had it.

use berth_types::{CommitId, Head, ReplicaKey, SegmentId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Store;
use crate::log::Place;

impl Store {
    pub fn staged_segments(
        &self,
        key: ReplicaKey,
        is_open: impl Fn(CommitId) -> bool,
    ) -> Vec<(CommitId, ReplicaKey, SegmentId)> {
        let replicas = self.replicas.read();
        let segments = replicas.get(&key).into_iter().flat_map(|replica| replica.segments.values());
        let staged = segments.filter(|segment| {
            is_open(segment.label.commit) && matches!(*segment.place.lock(), Place::Pack { .. })
        });
        staged.map(|segment| (segment.label.commit, key, segment.label.id)).collect()
    }

    /// The newest readable one of each commit.
    pub fn private_heads(
        &self,
        key: ReplicaKey,
        is_open: impl Fn(CommitId) -> bool,
    ) -> Vec<(ReplicaKey, Head)> {
        let replicas = self.replicas.read();
        let Some(replica) = replicas.get(&key) else { return Vec::new() };
        let private = FxHashSet::from_iter(replica.private_heads());
        let links = replica.entries.iter().filter(|entry| entry.is_readable()).map(|entry| &entry.link);
        let links = links.filter(|link| private.contains(&link.head) && is_open(link.commit));
        FxHashMap::from_iter(links.map(|link| (link.commit, (key, link.head)))).into_values().collect()
    }
}
