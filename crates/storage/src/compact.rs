//! Replaces a chain of links by one link from the empty head, and merges its small segments.
//!
//! The head gets such a link, its *shortcut*, at once, since that is what dashboards read. The links below stay
//! for the queries that read older versions. They go when the floor gets its own, which is marked as compacted.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef};
use berth_plan::{Error, Head, Link, ReplicaKey, Result, SegmentId};

use crate::stored::Segment;
use crate::stored::cache::Wanted;
use crate::{Arrival, Store, Vote};

/// The most that one merge holds, as Arrow. A segment of half this size is never rewritten.
const MERGE_BYTES_MAX: u64 = 32 << 20;
/// A segment is rewritten only with others that add a third to it, so a row is rewritten O(log n) times.
const GROWTH: u64 = 3;
/// Up to here a segment is always rewritten: that costs less than every scan's visit to one more.
const TINY_BYTES: u64 = 4 << 10;
/// Merged segments are written together, once there are this many bytes of them.
const FRAME_BYTES: usize = 4 << 20;

/// One replica's new link, and the merged segment that it lists in place of `sources`.
struct Fold {
    key: ReplicaKey,
    link: Link,
    merged: Option<Arrival>,
    sources: Vec<SegmentId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Floor,
    Head,
}

impl Store {
    /// Compacts each replica, by one merge at most, and says whether it merged any.
    /// Nothing is synced: the links that it replaces stay on disk until [`Store::reclaim`] has synced their successor.
    pub fn compact(&self, votes: &[(ReplicaKey, Vote)]) -> Result<bool> {
        Ok(self.fold_all(votes, Reach::Floor)? | self.fold_all(votes, Reach::Head)?)
    }

    fn fold_all(&self, votes: &[(ReplicaKey, Vote)], reach: Reach) -> Result<bool> {
        let (mut folds, mut bytes, mut merged_any) = (Vec::new(), 0, false);
        for &(key, vote) in votes {
            let Some(fold) = self.fold(key, vote, reach) else { continue };
            merged_any |= fold.merged.is_some();
            bytes += fold.merged.as_ref().map_or(0, |merged| merged.bytes.len());
            folds.push(fold);
            if bytes >= FRAME_BYTES {
                self.install(std::mem::take(&mut folds))?;
                bytes = 0;
            }
        }
        self.install(folds)?;
        Ok(merged_any)
    }

    fn fold(&self, key: ReplicaKey, vote: Vote, reach: Reach) -> Option<Fold> {
        let replicas = self.replicas.read();
        let replica = replicas.get(&key)?;
        let head = if reach == Reach::Floor { vote.floor } else { vote.head };
        let entry = replica.entry(head)?;
        let is_due = match reach {
            Reach::Floor => replica.entries[0].link.height < entry.link.height,
            Reach::Head => entry.link.parent != Head::EMPTY,
        };
        // A load takes several merges. The later ones wait for the floor, which frees the sources of each.
        let is_at_rest = reach == Reach::Floor && vote.floor == vote.head;
        if !(is_due || is_at_rest && entry.link.segments.len() > 1) {
            return None;
        }
        let mut kept: Vec<_> = entry.contents.as_ref()?.segments().cloned().collect();
        // Merging at a floor that the head has left would be for nobody.
        let sources = if head == vote.head { take_mergeable(&mut kept) } else { Vec::new() };
        if !is_due && sources.is_empty() {
            return None;
        }
        let (height, commit) = (entry.link.height, entry.link.commit);
        drop(replicas);

        let mut segments: Vec<_> = kept.iter().map(|segment| segment.label.id).collect();
        let mut merged = None;
        if !sources.is_empty() {
            let bytes = self
                .merge(&sources)
                .inspect_err(|error| tracing::warn!(%error, "cannot compact {key}"))
                .ok()?;
            let id = SegmentId::merged(sources.iter().map(|source| source.label.id));
            segments.push(id);
            merged = Some(Arrival { key, id, commit, bytes });
        }
        let link =
            Link { head, parent: Head::EMPTY, height, commit, compacted: reach == Reach::Floor, segments };
        Some(Fold { key, link, merged, sources: sources.iter().map(|source| source.label.id).collect() })
    }

    fn merge(&self, sources: &[Arc<Segment>]) -> Result<bytes::Bytes> {
        let shape = &sources[0].shape;
        let all: Vec<usize> = (0..shape.kinds.len()).collect();
        let mut groups: Vec<Vec<ArrayRef>> = Vec::new();
        for source in sources {
            for group in 0..source.groups.len() {
                groups.push(source.decode(group, &all).inspect_err(|error| self.quarantine(source, error))?);
            }
        }
        let concatenate = |&column: &usize| {
            let arrays: Vec<&dyn Array> = groups.iter().map(|group| &*group[column]).collect();
            arrow::compute::concat(&arrays).map_err(Error::internal)
        };
        let columns = all.iter().map(concatenate).collect::<Result<Vec<_>>>()?;
        drop(groups);
        self.merges.fetch_add(1, Relaxed);
        shape.encode(&columns)
    }

    fn install(&self, folds: Vec<Fold>) -> Result<()> {
        let segments = folds.iter().filter_map(|fold| fold.merged.clone()).collect();
        self.add(segments, folds.iter().map(|fold| (fold.key, fold.link.clone())).collect())?;
        // The sources are committed, so they need not wait for a fence that a long load may be holding back.
        let _tail = self.log.tail();
        for fold in folds.iter().filter(|fold| !fold.sources.is_empty()) {
            let mut replicas = self.replicas.write();
            let Some(replica) = replicas.get_mut(&fold.key) else { continue };
            for id in &fold.sources {
                if !replica.entries.iter().flat_map(|entry| &entry.link.segments).any(|listed| listed == id) {
                    replica.segments.remove(id);
                }
            }
        }
        Ok(())
    }

    /// Decodes these heads ahead of use while half of the cache is free, so that a replica which takes over
    /// from a failed one is not cold.
    pub fn warm(&self, votes: &[(ReplicaKey, Vote)]) {
        let has_room = || self.cache.used_bytes.load(Relaxed) < self.cache.capacity_bytes / 2;
        for &(key, Vote { head, .. }) in votes.iter().take_while(|_| has_room()) {
            let Some(contents) = self.replicas.read().get(&key).and_then(|replica| replica.contents(head))
            else {
                continue;
            };
            for segment in contents.segments().filter(|segment| !segment.warmed.swap(true, Relaxed)) {
                let wanted = Wanted::ahead_of_use(segment.shape.kinds.len());
                let mut groups = (0..segment.groups.len()).take_while(|_| has_room());
                if let Err(error) =
                    groups.try_for_each(|group| self.cache.load(segment, group, &wanted, drop))
                {
                    self.quarantine(segment, &error);
                }
            }
        }
    }
}

/// Removes the smallest segments, if they are worth merging.
fn take_mergeable(segments: &mut Vec<Arc<Segment>>) -> Vec<Arc<Segment>> {
    segments.sort_by_key(|segment| (segment.arrow_bytes, segment.label.id));
    let (mut count, mut bytes) = (0, 0);
    for (index, segment) in segments.iter().enumerate() {
        if segment.arrow_bytes > MERGE_BYTES_MAX / 2 || bytes + segment.arrow_bytes > MERGE_BYTES_MAX {
            break;
        }
        if index > 0 && segment.arrow_bytes <= TINY_BYTES.max(GROWTH * bytes) {
            count = index + 1;
        }
        bytes += segment.arrow_bytes;
    }
    segments.drain(..count).collect()
}
