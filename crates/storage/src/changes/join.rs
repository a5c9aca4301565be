//! Joins the [records](crate::written) of commits whose heads nobody reads, and keeps only their keys, each once.
//!
//! In a table without a key those are whole rows, so it keeps only such as were live before the first of the commits. A
//! check asks only about a row that it has read. If that was not live by then, an earlier record tells of its end.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{concat, take_arrays};
use berth_types::{Effect, Error, Key, Operation, ReplicaKey, Result, SegmentId, hash};
use bytes::Bytes;
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;

use super::apply::Derivation;
use super::key_columns::key_columns;
use super::merge::key_of;
use crate::keys::Probe;
use crate::segment::{Shape, arrow_bytes};
use crate::stored::Segment;
use crate::written::Record;
use crate::{Arrival, Contents, Purpose, Store, Vote};

/// As Arrow. A merge takes no more segments once it holds this much, and keys of half this size are not merged again.
const KEY_BYTES_MAX: u64 = 16 << 20;
/// So few keys are always merged again.
const FEW_ROWS: u64 = 1024;
/// Set in the id of each segment that is made here. A commit's own have 64 bits.
const JOINED: u128 = 1 << 64;

/// Whether it has more than a record needs.
fn is_bulky(segment: &Segment) -> bool {
    let is_by_value = segment.effect.as_ref().is_some_and(|effect| !effect.key.is_unique);
    segment.adds_rows() || is_by_value && segment.label.id.0 & JOINED == 0
}

impl Store {
    /// Says whether it joined or merged any.
    pub(crate) fn join_records(&self, key: ReplicaKey, vote: &Vote) -> Result<bool> {
        let mut has_joined = false;
        for (mut record, mut is_new, segments) in self.runs(key, vote) {
            let mut arrivals = Vec::new();
            let merged = self.merge_keys(segments, || self.contents(key, record.parent));
            let merged = merged.inspect_err(|error| tracing::warn!(%error, "cannot compact {key}"));
            if let Ok(Some((sources, bytes))) = merged {
                let id =
                    SegmentId::merged(sources.iter().copied().chain([SegmentId(hash::bytes(&bytes).into())]));
                let id = SegmentId(id.0 | JOINED);
                record.segments.retain(|id| !sources.contains(id));
                record.segments.push(id);
                arrivals.push(Arrival { key, id, commit: record.commit, bytes });
                is_new = true;
            }
            if is_new {
                self.add(Purpose::Replace, arrivals, vec![(key, record.to_link())])?;
                has_joined = true;
            }
        }
        Ok(has_joined)
    }

    /// For each run of commits within which no head is read: its record, whether that is new, and its segments.
    fn runs(&self, key: ReplicaKey, vote: &Vote) -> Vec<(Record, bool, Vec<Arc<Segment>>)> {
        let replicas = self.replicas.read();
        let Some(replica) = replicas.get(&key) else { return Vec::new() };
        let path = Vec::from_iter(replica.written.path(vote.head).take_while(|it| it.head != vote.watermark));
        let runs = path
            .chunk_by(|_, earlier| earlier.is_unread)
            .filter(|run| run.len() > 1 || !run[0].is_of_one_commit());
        let join = |run: &[&Record]| {
            let ids = Vec::from_iter(run.iter().flat_map(|record| &record.segments).copied());
            let segments = ids.iter().map(|id| replica.segment(*id).cloned()).collect::<Option<_>>()?;
            let record = Record { parent: run.last()?.parent, segments: ids, ..run[0].clone() };
            Some((record, run.len() > 1, segments))
        };
        runs.filter_map(join).collect()
    }

    /// One segment of keys in the place of some of these, if that is worth it. Older keys join once the newer are half
    /// as many, so each is rewritten O(log n) times. `before` gives the rows before their commits.
    fn merge_keys(
        &self,
        mut segments: Vec<Arc<Segment>>,
        before: impl Fn() -> Option<Contents>,
    ) -> Result<Option<(FxHashSet<SegmentId>, Bytes)>> {
        segments.retain(|it| !it.is_expiry() && (is_bulky(it) || it.arrow_bytes <= KEY_BYTES_MAX / 2));
        segments.sort_by_key(|segment| (!is_bulky(segment), segment.rows));
        let mut kinds: Vec<(_, Vec<_>)> = Vec::new();
        for segment in segments {
            let Some(own) = key_of(&segment) else { continue };
            match kinds.iter_mut().find(|(kind, _)| *kind == own) {
                Some((_, alike)) => alike.push(segment),
                None => kinds.push((own, vec![segment])),
            }
        }
        for ((key, shape), alike) in kinds {
            let mut rows = 0;
            let joins = |segment: &&Arc<Segment>| {
                let joins = rows == 0 || is_bulky(segment) || segment.rows <= FEW_ROWS.max(2 * rows);
                rows += segment.rows;
                joins
            };
            let lot = &alike[..alike.iter().take_while(joins).count()];
            if lot.len() > 1 || is_bulky(&lot[0]) {
                let before = if key.is_unique { None } else { before() };
                return self.distinct_keys(key, &shape, lot, before.as_ref()).map(Some);
            }
        }
        Ok(None)
    }

    /// Of as many of `lot` as fit, which it names.
    fn distinct_keys(
        &self,
        key: Key,
        shape: &Shape,
        lot: &[Arc<Segment>],
        before: Option<&Contents>,
    ) -> Result<(FxHashSet<SegmentId>, Bytes)> {
        let (mut sources, mut pieces, mut bytes) = (FxHashSet::default(), Vec::new(), 0);
        for segment in lot {
            let mut columns = self.whole_columns(segment, &key_columns(segment, &key))?;
            bytes += columns.iter().map(arrow_bytes).sum::<u64>();
            if let Some(before) = before {
                let mut rows = self.live_among(segment, before)?;
                // One stays in any case, since a check must see which definitions the tombstones had.
                rows.extend(sources.is_empty().then_some(0));
                columns = take_arrays(&columns, &UInt32Array::from_iter_values(rows), None)
                    .map_err(Error::internal)?;
            }
            sources.insert(segment.label.id);
            pieces.push(columns);
            if bytes >= KEY_BYTES_MAX && (is_bulky(segment) || sources.len() > 1) {
                break;
            }
        }
        let whole = |at: usize| concat(&Vec::from_iter(pieces.iter().map(|it| &*it[at] as &dyn Array)));
        let columns = (0..shape.kinds.len()).map(whole).collect::<Result<Vec<ArrayRef>, _>>();
        let columns = columns.map_err(Error::internal)?;
        let distinct = UInt32Array::from(Probe::of_change(&key, columns.clone())?.distinct);
        let columns = take_arrays(&columns, &distinct, None).map_err(Error::internal)?;
        Ok((sources, shape.encode_sorted(&columns, Some(Effect { operation: Operation::Delete, key }))?))
    }

    /// The distinct rows of `tombstones` that are equal to one of `contents`.
    fn live_among(&self, tombstones: &Arc<Segment>, contents: &Contents) -> Result<RoaringBitmap> {
        let effect = tombstones.effect.as_deref().expect("a record lists only segments with effects");
        let (lookup, mut rows) =
            (Derivation::new(self, contents).lookup(tombstones, effect)?, RoaringBitmap::new());
        for part in contents.parts() {
            let matches = lookup.matches(&part.segment)?;
            rows.extend(self.live_matches(part, &matches)?);
        }
        Ok(rows)
    }
}
