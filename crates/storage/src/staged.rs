//! What a worker has of the commits that are still open. It may lie here for hours, in which copies are lost or rot.

use std::sync::atomic::Ordering::SeqCst;

use berth_types::{CommitId, Head, ReplicaKey, SegmentId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Store;
use crate::log::Place;
use crate::stored::Segment;

/// Up to here a segment is verified with one read.
const READ_WHOLE_BYTES_MAX: u64 = 64 << 10;

impl Store {
    /// Whether a segment is here and sound. Only the first call for each copy reads it, so that a commit which has to
    /// link again does so quickly.
    pub fn verify_staged(&self, key: ReplicaKey, id: SegmentId) -> bool {
        let segment = self.replicas.read().get(&key).and_then(|replica| replica.segment(id).cloned());
        let Some(segment) = segment else { return false };
        if !segment.verified.load(SeqCst) {
            let checked = match segment.length() <= READ_WHOLE_BYTES_MAX {
                true => segment.checked_bytes().map(drop),
                false => segment.parse(Segment::read, |read| segment.check_with(read)),
            };
            if let Err(error) = checked {
                self.quarantine(&segment, &error);
                return false;
            }
            segment.verified.store(true, SeqCst);
        }
        segment.is_sound()
    }

    /// Those with a damaged segment of an open commit.
    pub fn replicas_with_staged_damage(&self, is_open: impl Fn(CommitId) -> bool) -> Vec<ReplicaKey> {
        let replicas = self.replicas.read();
        let damaged = replicas.iter().filter(|(_, replica)| {
            replica.segments.values().any(|segment| !segment.is_sound() && is_open(segment.label.commit))
        });
        damaged.map(|(key, _)| *key).collect()
    }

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
