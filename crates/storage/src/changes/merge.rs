//! Merges a tail that has changes in it.
//!
//! Order matters there, so only a *run* of the newest segments is merged. It becomes at most three: tombstones for
//! the rows that it deleted before it, its [markers](super::markers), and its own rows that are still live.
//!
//! ```text
//! file: a b c │ upsert: b d │ tombstones: d │ upsert: c e     ─►     file: a b c │ tombstones: b c │ rows: b c e
//! ```
//!
//! Whether a change was late has been decided by then, so only the markers have versions, and they find nothing more
//! to delete. The segments are named by
//! their bytes: two replicas may delete different ones of equal rows, and must not take each other's half for their own.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::compute::interleave;
use berth_types::{Effect, Error, Head, Key, Operation, ReplicaKey, Result, SegmentId, hash};
use bytes::Bytes;
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;

use super::apply::Derivation;
use super::key_columns::key_columns;
use super::markers::are_alike;
use crate::contents::{Hits, Part, Traces};
use crate::decoded::Decoded;
use crate::digests::made_alike;
use crate::gather::Gather;
use crate::segment::Shape;
use crate::stored::Segment;
use crate::{Contents, Store};

/// The most that one merge holds, as Arrow.
const RUN_BYTES_MAX: u64 = 32 << 20;
/// Up to here a segment always joins the run: that costs less than every scan's visit to one more.
const TINY_BYTES: u64 = 16 << 10;

/// A tail after a merge, or as it was if nothing was worth merging.
pub(crate) struct MergedTail {
    /// The segments before the run.
    kept: Vec<Arc<Segment>>,
    pub sources: Vec<SegmentId>,
    pub merged: Vec<(SegmentId, Bytes)>,
    /// What the shortcut's contents have besides the merged rows, so that no key need be looked up again.
    floor: Contents,
    parts: Vec<Part>,
    traces: Traces,
}

impl MergedTail {
    /// Where the run that is worth merging begins. An older segment joins once the newer ones are `tier` times as large,
    /// so a row is rewritten O(log n) times. What one merge has made counts as one segment, or its few tombstones
    /// would drag its rows into every later merge.
    pub fn run_start(tail: &[Arc<Segment>], tier: u64) -> usize {
        let (mut start, mut bytes, mut newer_bytes) = (tail.len(), 0, None);
        // That of the oldest so far which deletes.
        let mut deleting = None;
        for (index, segment) in tail.iter().enumerate().rev() {
            let newer = &tail[index + 1..];
            let alike = newer.iter().find(|other| other.adds_rows() == segment.adds_rows());
            let own_key = deleting_key(segment);
            let fits = alike.is_none_or(|other| !segment.adds_rows() || other.shape == segment.shape)
                && deleting.as_ref().zip(own_key.as_ref()).is_none_or(|(ours, theirs)| ours == theirs)
                && newer
                    .iter()
                    .find(|other| other.is_marker())
                    .is_none_or(|other| !segment.is_marker() || are_alike(segment, other));
            if !fits || segment.is_expiry() || bytes + segment.arrow_bytes > RUN_BYTES_MAX {
                break;
            }
            deleting = own_key.or(deleting);
            bytes += segment.arrow_bytes;
            let before = index.checked_sub(1).and_then(|before| place(&tail[before]));
            if before.zip(place(segment)).is_some_and(|(before, own)| before < own) {
                continue;
            }
            if newer_bytes
                .is_some_and(|newer_bytes| bytes - newer_bytes <= TINY_BYTES.max(newer_bytes / tier))
            {
                start = index;
            }
            newer_bytes = Some(bytes);
        }
        start
    }
}

/// Where a merge puts such a segment. None if no merge makes one.
fn place(segment: &Segment) -> Option<u8> {
    match segment.effect {
        None => Some(2),
        Some(_) => (!segment.adds_rows()).then(|| u8::from(segment.is_marker())),
    }
}

/// The columns that a segment deletes by, and their types.
fn deleting_key(segment: &Segment) -> Option<(Key, Shape)> {
    key_of(segment).filter(|_| segment.deletes_rows())
}

/// The same of inserts too.
pub(super) fn key_of(segment: &Segment) -> Option<(Key, Shape)> {
    let effect = segment.effect.as_ref().filter(|_| !segment.is_expiry())?;
    let key = Key { version: None, ..effect.key.clone() };
    let kinds = key_columns(segment, &key).into_iter().map(|column| segment.shape.kinds[column]).collect();
    Some((key, Shape { kinds, sort_by: Vec::new() }))
}

impl Store {
    /// Merges `tail` from `start` on. `contents` were derived from all of it, on top of `floor`.
    pub(crate) fn merge_tail(
        &self,
        floor: Contents,
        tail: &[Arc<Segment>],
        start: usize,
        contents: &Contents,
    ) -> Result<MergedTail> {
        let (kept, run) = (tail[..start].to_vec(), &tail[start..]);
        let sources = Vec::from_iter(run.iter().map(|segment| segment.label.id));
        let (merged_parts, parts): (Vec<_>, _) = contents
            .parts_oldest_first()
            .into_iter()
            .partition(|part| sources.contains(&part.segment.label.id));
        let mut traces = contents.traces().cloned().unwrap_or_default();
        let merged_hits = Vec::from_iter(traces.hits.extract_if(.., |hits| sources.contains(&hits.change)));
        let markers = Vec::from_iter(traces.markers.extract_if(.., |it| sources.contains(&it.label.id)));
        let mut tail = MergedTail { kept, sources, merged: Vec::new(), floor, parts, traces };
        if let Some((bytes, targets)) = self.merge_tombstones(run, &merged_hits)? {
            let change = tail.push(bytes.clone());
            if let Some(source) = run.iter().find(|segment| segment.deletes_by_value()) {
                self.check_merged(&self.segment_in_memory(source, change, bytes)?, &tail, &targets)?;
            }
            tail.traces.hits.push(Arc::new(Hits::new(change, targets)));
        }
        if !markers.is_empty() {
            tail.push(self.merge_markers(&markers)?);
        }
        if let Some(bytes) = self.merge_rows(&merged_parts)? {
            tail.push(bytes);
        }
        Ok(tail)
    }

    /// One for each row that the run deleted before it. Also says which deleted from which target.
    fn merge_tombstones(&self, run: &[Arc<Segment>], hits: &[Arc<Hits>]) -> Result<Option<(Bytes, Targets)>> {
        let Some((key, shape)) = run.iter().find_map(|segment| deleting_key(segment)) else {
            return Ok(None);
        };
        // Each pick is one of `sources`, and one of its rows.
        let (mut sources, mut picks, mut targets) = (Vec::new(), Vec::new(), Targets::new());
        let in_run = |id| run.iter().find(|segment| segment.label.id == id);
        for Hits { change, targets: hit, .. } in hits.iter().map(|hits| &**hits) {
            let picked_before = picks.len();
            for (target, some) in hit.iter().filter(|(target, _)| in_run(*target).is_none()) {
                let known = targets.iter().position(|(known, _)| known == target).unwrap_or_else(|| {
                    targets.push((*target, RoaringBitmap::new()));
                    targets.len() - 1
                });
                let first = picks.len() as u32;
                picks.extend(some.iter().map(|row| (sources.len(), row as usize)));
                targets[known].1.insert_range(first..picks.len() as u32);
            }
            if picks.len() > picked_before {
                sources.push(self.keys_of(in_run(*change).expect("these are the run's hits"), &key)?);
            }
        }
        if picks.is_empty() {
            return Ok(None);
        }
        let whole = |column: usize| {
            interleave(&Vec::from_iter(sources.iter().map(|it| &*it[column])), &picks)
                .map_err(Error::internal)
        };
        let columns = (0..shape.kinds.len()).map(whole).collect::<Result<Vec<_>>>()?;
        let has_digests = columns.len() > key.columns.len();
        let columns = if has_digests { made_alike(&columns)? } else { columns };
        Ok(Some((
            shape.encode_sorted(&columns, Some(Effect { operation: Operation::Delete, key }))?,
            targets,
        )))
    }

    /// Each of the merged `tombstones` must find a row of its own in `targets`. The merge's contents are not derived from
    /// them, so nothing else would tell before a restart.
    fn check_merged(&self, tombstones: &Arc<Segment>, tail: &MergedTail, targets: &Targets) -> Result<()> {
        let ids = FxHashSet::from_iter(targets.iter().map(|(id, _)| id));
        let targets = tail.floor.segments().chain(&tail.kept).filter(|it| ids.contains(&it.label.id));
        let whole = Contents::of(targets.map(|target| Part::new(target.clone(), None)));
        Derivation::new(self, &whole).replay(std::slice::from_ref(tombstones))?;
        if tombstones.has_strays.load(Relaxed) {
            return Err(Error::internal("a merge would not delete what its sources do"));
        }
        Ok(())
    }

    fn merge_rows(&self, parts: &[Part]) -> Result<Option<Bytes>> {
        let Some(shape) = parts.first().map(|part| &part.segment.shape) else { return Ok(None) };
        let live_rows = parts.iter().map(Part::live_rows).sum::<u64>() as usize;
        let mut gathers = Vec::from_iter(shape.kinds.iter().map(|kind| Gather::new(*kind, live_rows)));
        let (mut count, mut picks) = (0, Vec::new());
        for part @ Part { segment, .. } in parts {
            if segment.shape != *shape {
                return Err(Error::internal("a merge's sources differ in shape"));
            }
            for (index, group) in self.checked(segment, segment.groups())?.iter().enumerate() {
                let rows = self.live_rows_of(part, group, &mut picks)?;
                let push = |column: usize, decoded: &Decoded| gathers[column].push(decoded, &rows, count);
                self.checked(segment, segment.each_column(index, push))?;
                count += rows.len();
            }
        }
        // The sources will be deleted on the strength of this.
        if count != live_rows {
            return Err(Error::internal("a merge would not keep its sources' rows"));
        }
        shape.encode(&Vec::from_iter(gathers.into_iter().map(|gather| gather.finish(count)))).map(Some)
    }

    /// Gives the shortcut to `head` its contents, once it and the merged segments have been added.
    pub(crate) fn settle_merged(&self, key: ReplicaKey, head: Head, mut tail: MergedTail) {
        let replicas = self.replicas.read();
        let segment = |(id, _): &(SegmentId, Bytes)| replicas.get(&key)?.segment(*id).cloned();
        let Some(merged) = tail.merged.iter().map(segment).collect::<Option<Vec<_>>>() else { return };
        drop(replicas);
        let rows = merged.iter().filter(|segment| segment.adds_rows());
        tail.parts.extend(rows.map(|segment| Part::new(segment.clone(), None)));
        tail.traces.markers.extend(merged.iter().filter(|segment| segment.is_marker()).cloned());
        tail.kept.extend(merged);
        let contents = Contents::derived(tail.parts, tail.traces, &self.derived);
        self.settle(key, head, tail.floor.digest().basis(&tail.kept), contents);
    }
}

type Targets = Vec<(SegmentId, RoaringBitmap)>;

impl MergedTail {
    /// As its link lists them.
    pub fn segments(&self) -> impl Iterator<Item = SegmentId> {
        self.kept.iter().map(|segment| segment.label.id).chain(self.merged.iter().map(|(id, _)| *id))
    }

    fn push(&mut self, bytes: Bytes) -> SegmentId {
        let sources = SegmentId::merged(self.sources.iter().copied());
        let id = SegmentId::merged([sources, SegmentId(hash::bytes(&bytes).into())].into_iter());
        self.merged.push((id, bytes));
        id
    }
}
