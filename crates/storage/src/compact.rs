//! Folds the links up to the floor into one, and merges its small segments.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef};
use berth_plan::{Error, Head, Link, ReplicaKey, Result, SegmentId};

use crate::stored::Segment;
use crate::stored::cache::Wanted;
use crate::{Arrival, Store};

/// The most that one merge holds, as Arrow. A segment of half this size is never rewritten.
const MERGE_BYTES_MAX: u64 = 32 << 20;
/// A segment is rewritten only with others that add a third to it, so a row is rewritten O(log n) times.
const GROWTH: u64 = 3;
/// With fewer rows than this in all, segments wait until there are `TINY_SEGMENTS_MIN` of them.
const TINY_ROWS: u64 = 64;
const TINY_SEGMENTS_MIN: usize = 4;
/// Merged segments are written together, once there are this many bytes of them.
const FRAME_BYTES: usize = 4 << 20;

/// One replica's new link, and the merged segment that it lists in place of `sources`.
struct Fold {
    key: ReplicaKey,
    link: Link,
    merged: Option<Arrival>,
    sources: Vec<SegmentId>,
}

impl Store {
    /// Compacts each replica up to its floor, by one merge at most, and says whether it merged any. Nothing
    /// is synced: the links that it replaces stay on disk until [`Store::reclaim`] has synced their successor.
    pub fn compact(&self, floors: &[(ReplicaKey, Head)]) -> Result<bool> {
        let (mut folds, mut bytes, mut merged_any) = (Vec::new(), 0, false);
        for &(key, floor) in floors {
            let Some(fold) = self.fold(key, floor) else { continue };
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

    fn fold(&self, key: ReplicaKey, floor: Head) -> Option<Fold> {
        let replicas = self.replicas.read();
        let entry = replicas.get(&key)?.entry(floor)?;
        if entry.link.parent == Head::EMPTY && entry.link.segments.len() < 2 {
            return None;
        }
        let mut kept: Vec<_> = entry.contents.as_ref()?.segments().cloned().collect();
        let sources = take_mergeable(&mut kept);
        if sources.is_empty() && entry.link.parent == Head::EMPTY {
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
        let link = Link { head: floor, parent: Head::EMPTY, height, commit, compacted: true, segments };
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
    pub fn warm(&self, heads: &[(ReplicaKey, Head)]) {
        let has_room = || self.cache.used_bytes.load(Relaxed) < self.cache.capacity_bytes / 2;
        for &(key, head) in heads.iter().take_while(|_| has_room()) {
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
    let (mut count, mut bytes, mut rows) = (0, 0, 0);
    for (index, segment) in segments.iter().enumerate() {
        if segment.arrow_bytes > MERGE_BYTES_MAX / 2 || bytes + segment.arrow_bytes > MERGE_BYTES_MAX {
            break;
        }
        rows += segment.rows;
        if index > 0
            && segment.arrow_bytes <= GROWTH * bytes
            && (rows >= TINY_ROWS || index + 1 >= TINY_SEGMENTS_MIN)
        {
            count = index + 1;
        }
        bytes += segment.arrow_bytes;
    }
    segments.drain(..count).collect()
}
