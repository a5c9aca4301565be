//! Keeps a replica's tail short: replaces its links by one, and merges its small segments.
//!
//! The head gets such a link, its *shortcut*, [soon](crate::agenda), since that is what dashboards read. The links below stay
//! for the queries that read older versions. They go when the watermark gets its own, which is marked as compacted.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::compute::concat_batches;
use berth_types::{Code, Error, Link, ReplicaKey, Result, SegmentId};
use bytes::Bytes;
use rustc_hash::FxHashSet;

use crate::changes::MergedTail;
use crate::memtable::Memtable;
use crate::merging::{FanIn, Lots};
use crate::proof::{Entry, Proof};
use crate::stored::Segment;
use crate::{Arrival, Part, Purpose, Store, Vote};

/// For one replica at a time.
const MERGES_MAX: usize = 4;
/// Merged segments are written together, once there are this many bytes of them.
const FRAME_BYTES: usize = 4 << 20;

/// One replica's new link, and the merged segments that it lists in place of `sources`.
struct Fold {
    key: ReplicaKey,
    link: Link,
    merged: Vec<Arrival>,
    sources: Vec<SegmentId>,
    /// If the tail deletes rows.
    changes: Option<MergedTail>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Watermark,
    Head,
}

impl Store {
    /// Compacts each replica, by a few merges at most, and says whether there may be more to do.
    /// Nothing is synced: the links that it replaces stay on disk until [`Store::reclaim`] has synced their successor.
    pub fn compact(&self, votes: &[(ReplicaKey, Vote)]) -> Result<bool> {
        self.derive(self.underived(votes.iter().map(|(key, _)| *key)));
        let (has_room, replicas) = (!self.is_nearly_full(), self.replicas.read());
        for (key, vote) in votes {
            if let Some(replica) = replicas.get(key) {
                replica.pace.restart(replica.entry(vote.head).map_or(0, |entry| entry.link.height));
            }
        }
        drop(replicas);
        // The head first, while its links still tell which commit each segment came with.
        let fold = |merges| {
            Ok::<_, Error>(
                self.fold_all(votes, Reach::Head, merges)?
                    | self.fold_all(votes, Reach::Watermark, merges)?,
            )
        };
        // A full disk needs the links all the more, since they let old versions go.
        let mut merged_any = match fold(has_room) {
            Err(error) if error.code == Code::DiskFull => fold(false),
            outcome => outcome,
        }?;
        for &(key, vote) in votes {
            if let Some(memtables) = self.next_memtables(key, vote) {
                self.replicas.write().entry(key).and_modify(|replica| replica.set_memtables(memtables));
            }
        }
        for (key, vote) in votes {
            merged_any |= self.join_records(*key, vote)?;
        }
        Ok(merged_any)
    }

    /// The part of that which lets go of what a seal has replaced, once the watermark has passed it. It merges nothing.
    pub fn pass_seals(&self, votes: &[(ReplicaKey, Vote)]) -> Result<()> {
        self.fold_all(votes, Reach::Watermark, false).map(drop)
    }

    /// None if they stay as they are.
    fn next_memtables(&self, key: ReplicaKey, vote: Vote) -> Option<Vec<Memtable>> {
        let replicas = self.replicas.read();
        let replica = replicas.get(&key)?;
        let contents = replica.entry(vote.head)?.contents.as_ref()?;
        if FanIn::of(contents.bytes()) <= FanIn::IN_MEMORY {
            return (!replica.memtables.is_empty()).then(Vec::new);
        }
        let mut memtables = Vec::from_iter(replica.memtables.iter().filter(|it| it.fits(contents)).cloned());
        let has_lost_some = memtables.len() < replica.memtables.len();
        let (_, tail) = replica.tail(vote.head, &vote.seals);
        let tail = FxHashSet::from_iter(tail.iter().flat_map(|entry| &entry.link.segments));
        let is_loose = |part: &&Part| {
            Memtable::may_take(part)
                && tail.contains(&part.segment.label.id)
                && !memtables.iter().any(|memtable| memtable.has(part))
        };
        let mut loose = Vec::from_iter(contents.parts().filter(is_loose).map(|part| part.segment.clone()));
        drop(replicas);
        loose.sort_by_key(|segment| segment.serial);
        let mut lots = Lots::default();
        lots.add(memtables.iter().map(|memtable| memtable.segment.clone()).chain(loose));
        lots.join_smallest(FanIn::IN_MEMORY);
        let Some(lot) = lots.iter().find(|lot| lot.len() > 1) else {
            return has_lost_some.then_some(memtables);
        };
        let mut sources = Vec::new();
        for Segment { serial, .. } in lot.iter().map(|segment| &**segment) {
            let taken = memtables.extract_if(.., |memtable| memtable.segment.serial == *serial).next();
            sources.extend(taken.map_or_else(|| vec![*serial], |memtable| memtable.sources));
        }
        sources.sort_unstable();
        let segment =
            self.merge_in_memory(lot).inspect_err(|error| tracing::warn!(%error, "cannot compact {key}"));
        memtables.push(Memtable { segment: segment.ok()?, sources });
        Some(memtables)
    }

    fn merge_in_memory(&self, sources: &[Arc<Segment>]) -> Result<Arc<Segment>> {
        let (bytes, id) = (self.merge(sources)?, Memtable::id(sources.iter().map(|source| source.label.id)));
        self.segment_in_memory(&sources[0], id, bytes)
    }

    fn fold_all(&self, votes: &[(ReplicaKey, Vote)], reach: Reach, merges: bool) -> Result<bool> {
        let (mut folds, mut bytes, mut merged_any) = (Vec::new(), 0, false);
        for &(key, vote) in votes {
            let Some(fold) = self.fold(key, vote, reach, merges) else { continue };
            merged_any |= !fold.merged.is_empty();
            bytes += fold.merged.iter().map(|merged| merged.bytes.len()).sum::<usize>();
            folds.push(fold);
            if bytes >= FRAME_BYTES {
                self.install(std::mem::take(&mut folds))?;
                bytes = 0;
            }
        }
        self.install(folds)?;
        Ok(merged_any)
    }

    fn fold(&self, key: ReplicaKey, vote: Vote, reach: Reach, merges: bool) -> Option<Fold> {
        let head = if reach == Reach::Watermark { vote.watermark } else { vote.head };
        // A watermark that stays would otherwise be derived again in every pass.
        let is_done = |entry: &Entry| head != vote.head && entry.link.compacted;
        let (contents, floor) = self.contents_if(key, head, |replica, entry| {
            entry.filter(|entry| entry.proof == Proof::Current && !is_done(entry))?;
            replica.held.owed.is_empty().then(|| replica.tail(head, &vote.seals).0)
        })?;
        let on_floor = self.contents(key, floor)?;
        let replicas = self.replicas.read();
        let replica = replicas.get(&key)?;
        let is_unchanged = |it: &&Entry| it.proof == Proof::Current && it.digest() == Some(contents.digest());
        let entry = replica.entry(head).filter(is_unchanged)?;
        let (_, tail) = Some(replica.tail(head, &vote.seals)).filter(|(now, _)| *now == floor)?;
        let fan_in = FanIn::of(contents.bytes());
        let links_min = if vote.watermark == vote.head { 1 } else { fan_in.links() };
        let is_due = match reach {
            Reach::Watermark => {
                let is_below = |lower: &Entry| lower.link.height < entry.link.height;
                !entry.link.compacted && replica.entries.get(links_min - 1).is_some_and(is_below)
            }
            Reach::Head => tail.len() > links_min,
        };
        if tail.is_empty() {
            // The seal rewrites whatever lies below its base.
            let link = is_due.then(|| Link { compacted: true, ..entry.link.clone() })?;
            return Some(Fold { key, link, merged: Vec::new(), sources: Vec::new(), changes: None });
        }
        // A load takes several merges. The later ones wait for the watermark, which frees the sources of each.
        let is_at_rest = reach == Reach::Watermark && vote.watermark == vote.head;
        if !(is_due || is_at_rest && entry.link.segments.len() > 1) {
            return None;
        }
        let (Link { height, commit, .. }, compacted) = (&entry.link, reach == Reach::Watermark);
        let (height, commit, segments) = (*height, *commit, Vec::new());
        let link = Link { head, parent: floor, height, commit, compacted, segments, manifest: None };
        let segments = || tail.iter().flat_map(|below| &below.link.segments).map(|id| &replica.segments[id]);
        if segments().any(|segment| segment.deletes_rows()) {
            let segments = Vec::from_iter(segments().cloned());
            let start = if merges && head == vote.head {
                MergedTail::run_start(&segments, fan_in.tier())
            } else {
                segments.len()
            };
            drop(replicas);
            let merged = (is_due || start < segments.len())
                .then(|| self.merge_tail(on_floor, &segments, start, &contents))?;
            let merged = merged.inspect_err(|error| tracing::warn!(%error, "cannot compact {key}")).ok()?;
            return Some(self.fold_changes(key, link, merged));
        }
        let mut lots = Lots::default();
        for below in tail {
            lots.add(below.link.segments.iter().map(|id| replica.segments[id].clone()));
            // Merging at a watermark that the head has left would be for nobody.
            if merges && head == vote.head {
                lots.join_smallest(fan_in);
            }
        }
        if !is_due && lots.iter().all(|lot| lot.len() == 1) {
            return None;
        }
        drop(replicas);
        self.merge_lots(key, link, &lots)
    }

    fn fold_changes(&self, key: ReplicaKey, mut link: Link, tail: MergedTail) -> Fold {
        self.merges.fetch_add(u64::from(!tail.sources.is_empty()), Relaxed);
        link.segments.extend(tail.segments());
        let arrival = |(id, bytes): &(SegmentId, Bytes)| Arrival {
            key,
            id: *id,
            commit: link.commit,
            bytes: bytes.clone(),
        };
        let merged = tail.merged.iter().map(arrival).collect();
        Fold { key, link, merged, sources: tail.sources.clone(), changes: Some(tail) }
    }

    /// Lists them in `link`.
    fn merge_lots(&self, key: ReplicaKey, link: Link, lots: &Lots) -> Option<Fold> {
        let mut fold = Fold { key, link, merged: Vec::new(), sources: Vec::new(), changes: None };
        for lot in lots.iter() {
            let ids = || lot.iter().map(|segment| segment.label.id);
            if lot.len() == 1 || fold.merged.len() == MERGES_MAX {
                fold.link.segments.extend(ids());
                continue;
            }
            let bytes =
                self.merge(lot).inspect_err(|error| tracing::warn!(%error, "cannot compact {key}")).ok()?;
            self.merges.fetch_add(1, Relaxed);
            let id = SegmentId::merged(ids());
            fold.link.segments.push(id);
            fold.merged.push(Arrival { key, id, commit: fold.link.commit, bytes });
            fold.sources.extend(ids());
        }
        Some(fold)
    }

    fn merge(&self, sources: &[Arc<Segment>]) -> Result<Bytes> {
        let shape = &sources[0].shape;
        let mut batches = Vec::new();
        for source in sources {
            for batch in source.batches() {
                batches.push(batch.inspect_err(|error| self.quarantine(source, error))?);
            }
        }
        let rows = concat_batches(&shape.schema(), &batches).map_err(Error::internal)?;
        drop(batches);
        // The sources will be deleted on the strength of this.
        if rows.num_rows() as u64 != sources.iter().map(|source| source.rows).sum::<u64>() {
            return Err(Error::internal("a merge would not keep its sources' rows"));
        }
        shape.encode(rows.columns())
    }

    fn install(&self, mut folds: Vec<Fold>) -> Result<()> {
        for Fold { link, merged, .. } in &folds {
            assert!(merged.iter().all(|new| link.segments.contains(&new.id)), "a fold lists what it merged");
        }
        let segments = folds.iter().flat_map(|fold| fold.merged.clone()).collect();
        self.add(
            Purpose::Growth,
            segments,
            folds.iter().map(|fold| (fold.key, fold.link.clone())).collect(),
        )?;
        for Fold { key, link, changes, .. } in &mut folds {
            if let Some(tail) = changes.take() {
                self.settle_merged(*key, link.head, tail);
            }
        }
        self.derive(self.underived(folds.iter().map(|fold| fold.key)));
        // The sources are committed, so they need not wait for a fence that a long load may be holding back.
        let _tail = self.log.tail();
        for fold in folds.iter().filter(|fold| !fold.sources.is_empty()) {
            let mut replicas = self.replicas.write();
            let Some(replica) = replicas.get_mut(&fold.key) else { continue };
            let listed = FxHashSet::from_iter(replica.listed_segments().copied());
            for id in fold.sources.iter().filter(|id| !listed.contains(id) && !replica.held.lists(id)) {
                replica.segments.remove(id);
            }
        }
        Ok(())
    }

    /// Decodes these heads ahead of use while half of the cache is free, so that a replica which takes over
    /// from a failed one is not cold. Of more data than the cache can hold, it could not guess which to take.
    pub fn warm(&self, votes: &[(ReplicaKey, Vote)]) {
        if self.log.bytes() + self.log.files.usage().1 > self.cache.capacity_bytes as u64 {
            return;
        }
        let has_room = || self.cache.used_bytes.load(Relaxed) < self.cache.capacity_bytes / 2;
        for &(key, Vote { head, .. }) in votes.iter().take_while(|_| has_room()) {
            let Some(contents) = self.replicas.read().get(&key).and_then(|replica| replica.contents(head))
            else {
                continue;
            };
            for segment in contents.segments().filter(|segment| !segment.warmed.swap(true, Relaxed)) {
                // They are not marked as read, and so are the first to be evicted.
                let load = |group: usize| {
                    let own = &segment.groups()?[group];
                    if segment.may_be_overlong(own) {
                        return Ok(());
                    }
                    let cached = own.slots.lock();
                    let missing = Vec::from_iter(
                        (0..segment.shape.kinds.len()).filter(|column| !cached.is_cached(*column)),
                    );
                    drop(cached);
                    let decoded = segment.decode_columns(group, &missing)?;
                    self.cache.insert(segment, group, missing.into_iter().zip(decoded).collect());
                    Ok(())
                };
                if let Err(error) =
                    (0..segment.group_count as usize).take_while(|_| has_room()).try_for_each(load)
                {
                    self.quarantine(segment, &error);
                }
            }
        }
    }
}
