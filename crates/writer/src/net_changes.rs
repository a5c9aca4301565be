//! Keeps short the list of segments that a [private head](crate::view) is linked from.
//!
//! After another's commit to a bucket, a transaction links all of its segments again. So a run of its small ones gives way
//! to their *net change*: one segment of tombstones, and one of the rows that are left. Those are merged in turn.
//!
//! ```text
//! delete a, insert a=1, insert b=1, delete a, insert a=2    ─►    tombstones: a    rows: a=2 b=1
//! ```
//!
//! Only its own statements read a net change. Its commit links the first segments, and finds their conflicts.
//!
//! Invariant: on one committed head the list only grows, since a private head is named by the length of its list.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use berth_catalog::Snapshot;
use berth_protocol::data::StagedSegment;
use berth_types::{Error, Head, Operation, ReplicaKey, Result, Table, Version};

use crate::commit::{BucketWrite, OrderedSegment};
use crate::rows::{Run, Write};
use crate::segments::{Encoded, encode_chunk};

/// Fewer are linked as they are, so a short transaction hears of a conflict early.
const MERGED_MIN: usize = 32;
/// Then it lets go of all rows. Their segments stay as they are.
const KEPT_BYTES_MAX: usize = 4 << 20;
/// What a row takes besides its values.
const ROW_BYTES: usize = 96;

#[derive(Default)]
pub(crate) struct NetChanges {
    buckets: BTreeMap<ReplicaKey, BucketChanges>,
}

#[derive(Default)]
struct BucketChanges {
    /// What may yet be merged, by the ordinals of its segments.
    small: BTreeMap<u64, Change>,
    /// Oldest first. One may cover earlier ones, which count again if a rollback undoes it.
    merges: Vec<Merge>,
    /// The last merge's, until they have been linked.
    unsent: Vec<StagedSegment>,
    /// The newest that the transaction has read, and the version at which it first did.
    base: Option<(Version, Head)>,
    /// How many of the transaction's segments have been linked, and so checked.
    linked: usize,
    bytes: usize,
}

struct Merge {
    /// Among the transaction's segments, in the order in which those take effect.
    covers: Range<usize>,
    ordinals: Vec<u64>,
}

/// What one segment does.
pub(crate) struct Change {
    table: Arc<Table>,
    operation: Operation,
    rows: Vec<Row>,
}

/// In Arrow's row format, which takes far less than a batch of one row.
struct Row {
    identity: Box<[u8]>,
    /// A tombstone has none.
    values: Box<[u8]>,
}

impl NetChanges {
    pub fn bytes(&self) -> usize {
        self.buckets.values().map(|bucket| bucket.bytes).sum()
    }

    /// `changes` are those of `segments`.
    pub fn note(&mut self, segments: &[StagedSegment], changes: Vec<Option<Change>>) {
        for (segment, change) in segments.iter().zip(changes).filter_map(|(it, change)| Some((it, change?))) {
            self.buckets.entry(segment.key).or_default().keep(segment.ordinal, change);
        }
        if self.bytes() > KEPT_BYTES_MAX {
            self.buckets.values_mut().for_each(|bucket| (bucket.small, bucket.bytes) = Default::default());
        }
    }

    /// After a rollback, which has `left` these.
    pub fn retract(&mut self, left: impl Fn(ReplicaKey) -> usize) {
        for (key, bucket) in &mut self.buckets {
            bucket.linked = bucket.linked.min(left(*key));
            while bucket.merges.pop_if(|merge| merge.covers.end > bucket.linked).is_some() {
                bucket.unsent.clear();
            }
        }
    }

    /// Puts net changes in the place of segments of `write`, which has all of them and is to be linked onto `base`.
    pub fn shorten(
        &mut self,
        write: &mut BucketWrite,
        base: &Snapshot,
        next_ordinal: impl FnMut() -> u64,
    ) -> Result<()> {
        let (Some(bucket), Some(head)) = (self.buckets.get_mut(&write.key), head_at(base, write.key)) else {
            return Ok(());
        };
        if bucket.base.is_none_or(|(version, known)| version < base.version && known != head) {
            // Before its first small segment, it may have linked others onto this head.
            if bucket.base.replace((base.version, head)).is_some() {
                bucket.merge(write, next_ordinal)?;
            }
        }
        if bucket.stands_on(head) {
            let listed = bucket.pieces(&write.segments, write.segments.len());
            write.segments = listed.into_iter().rev().flat_map(|(_, segments)| segments).collect();
            write.unstaged.extend(bucket.unsent.iter().cloned());
        }
        Ok(())
    }

    /// All segments are linked onto `base` now, of which `count` gives each bucket's number.
    pub fn note_linked(&mut self, base: &Snapshot, count: impl Fn(ReplicaKey) -> usize) {
        for (key, bucket) in &mut self.buckets {
            if head_at(base, *key).is_some_and(|head| bucket.stands_on(head)) {
                (bucket.linked, bucket.unsent) = (count(*key), Vec::new());
            }
        }
    }
}

fn head_at(base: &Snapshot, key: ReplicaKey) -> Option<Head> {
    Some(base.table(key.table)?.buckets[key.bucket as usize].head)
}

impl BucketChanges {
    fn stands_on(&self, head: Head) -> bool {
        self.base.is_some_and(|(_, known)| known == head)
    }

    fn keep(&mut self, ordinal: u64, change: Change) {
        self.bytes += change.bytes();
        self.small.insert(ordinal, change);
    }

    /// What stands for `segments` up to `end`, the last first. Each piece comes with the position of the first that it covers.
    fn pieces(&self, segments: &[OrderedSegment], mut end: usize) -> Vec<(usize, Vec<OrderedSegment>)> {
        let mut pieces = Vec::new();
        while end > 0 {
            let earlier = &self.merges[..self.merges.partition_point(|merge| merge.covers.end <= end)];
            let piece = match earlier.last().filter(|merge| merge.covers.end == end) {
                Some(Merge { covers, ordinals }) => (
                    covers.start,
                    ordinals.iter().map(|&ordinal| OrderedSegment { ordinal, read: None }).collect(),
                ),
                None => (end - 1, vec![segments[end - 1]]),
            };
            end = pieces.push_mut(piece).0;
        }
        pieces
    }

    /// An earlier piece joins once the later ones cover as much, so a row is written O(log n) times.
    fn merge(&mut self, write: &BucketWrite, mut next_ordinal: impl FnMut() -> u64) -> Result<()> {
        let (mut covers, mut sources) = (self.linked..self.linked, Vec::<u64>::new());
        for (start, segments) in self.pieces(&write.segments, self.linked) {
            let fits = |segment: &OrderedSegment| {
                self.small.get(&segment.ordinal).is_some_and(|change| {
                    sources.first().is_none_or(|last| self.small[last].table == change.table)
                })
            };
            if covers.start - start > 2 * covers.len().max(1) || !segments.iter().all(fits) {
                break;
            }
            covers.start = start;
            sources.extend(segments.iter().rev().map(|segment| segment.ordinal));
        }
        if sources.len() < MERGED_MIN || !self.unsent.is_empty() {
            return Ok(());
        }
        let changes = Vec::from_iter(sources.iter().rev().filter_map(|ordinal| self.small.remove(ordinal)));
        self.bytes -= changes.iter().map(Change::bytes).sum::<usize>();
        let mut made = Vec::new();
        for change in net_of(changes).into_iter().filter(|change| !change.rows.is_empty()) {
            let (key, ordinal) = (write.key, next_ordinal());
            made.push(StagedSegment { key, ordinal, bytes: change.encode(key)? });
            self.keep(ordinal, change);
        }
        self.merges.push(Merge { covers, ordinals: made.iter().map(|segment| segment.ordinal).collect() });
        self.unsent = made;
        Ok(())
    }
}

/// Tombstones, and then inserts. A tombstone and an earlier row of `changes` that it names are both left out.
fn net_of(changes: Vec<Change>) -> [Change; 2] {
    let table = changes[0].table.clone();
    // Seeded, since clients choose the keys.
    let (mut tombstones, mut rows, mut places) = (Vec::new(), Vec::new(), HashMap::<_, Vec<usize>>::new());
    for Change { operation, rows: changed, .. } in changes {
        for row in changed {
            let equal = places.entry(row.identity.clone()).or_default();
            if operation != Operation::Insert {
                match equal.pop() {
                    Some(place) => rows[place] = None,
                    None => tombstones.push(Row { identity: row.identity.clone(), values: Box::default() }),
                }
            }
            if operation != Operation::Delete {
                equal.push(rows.len());
                rows.push(Some(row));
            }
        }
    }
    [(Operation::Delete, tombstones), (Operation::Insert, rows.into_iter().flatten().collect())]
        .map(|(operation, rows)| Change { table: table.clone(), operation, rows })
}

impl Change {
    /// For each of their segments, in order. None if it cannot be merged.
    pub fn all_of(encoded: &[Encoded]) -> Result<Vec<Option<Change>>> {
        let each = encoded.iter().flat_map(|Encoded { table, segments, .. }| {
            segments.iter().map(|it| {
                it.small.as_ref().map(|(operation, rows)| Change::of(table, *operation, rows)).transpose()
            })
        });
        each.collect::<Result<_, _>>().map_err(Error::internal)
    }

    fn of(table: &Arc<Table>, operation: Operation, batch: &RecordBatch) -> Result<Change, ArrowError> {
        let (identities, values) = match operation {
            Operation::Delete => (batch.clone(), None),
            _ => (
                batch.project(&table.identity())?,
                Some(converter(table, &Write::Append)?.convert_columns(batch.columns())?),
            ),
        };
        let identities = converter(table, &Write::Delete(None))?.convert_columns(identities.columns())?;
        let row = |at| Row {
            identity: identities.row(at).data().into(),
            values: values.as_ref().map_or_else(Box::default, |values| values.row(at).data().into()),
        };
        Ok(Change { table: table.clone(), operation, rows: (0..batch.num_rows()).map(row).collect() })
    }

    fn bytes(&self) -> usize {
        self.rows.iter().map(|row| ROW_BYTES + row.identity.len() + row.values.len()).sum()
    }

    fn encode(&self, key: ReplicaKey) -> Result<bytes::Bytes> {
        let write = if self.operation == Operation::Delete { Write::Delete(None) } else { Write::Append };
        let batch = converter(&self.table, &write).and_then(|converter| {
            let parser = converter.parser();
            let rows = self
                .rows
                .iter()
                .map(|row| parser.parse(if write.is_delete() { &row.identity } else { &row.values }));
            RecordBatch::try_from_iter(converter.convert_rows(rows)?.into_iter().map(|column| ("", column)))
        });
        let run = Run { table: self.table.clone(), write, statement: 0, batches: Vec::new() };
        Ok(encode_chunk(&run, key.bucket, &batch.map_err(Error::internal)?)?.remove(0).bytes)
    }
}

fn converter(table: &Table, write: &Write) -> Result<RowConverter, ArrowError> {
    RowConverter::new(
        write.positions(table).into_iter().map(|at| SortField::new(table.columns[at].kind.arrow())).collect(),
    )
}
