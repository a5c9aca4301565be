//! What a commit adds to each bucket, as its segments are made.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use berth_catalog::{BucketDelta, ColumnSummary, Pinned, Snapshot, TableDelta, VersionGuard};
use berth_protocol::data::StagedSegment;
use berth_types::{Bucket, Head, ReplicaKey, Table, TableId, Version};
use rustc_hash::FxHashMap;

use crate::commit::{BucketWrite, OrderedSegment};
use crate::receipt::{SegmentName, merge_summaries};
use crate::rows::Write;
use crate::segments::{Encoded, Segment};

/// By table and bucket.
#[derive(Default)]
pub(crate) struct Additions {
    tables: BTreeMap<TableId, TableAdditions>,
    /// Those that its tombstones were read at. Replicas can tell what was written since only while they are pinned.
    reads: BTreeMap<Version, Arc<VersionGuard>>,
    /// How many this coordinator has given out for each bucket.
    ordinals: FxHashMap<ReplicaKey, u64>,
    /// Drafts that a rollback has undone. None of their rows is entered.
    undone: BTreeSet<TableId>,
    /// Entered for a flush or a private link that did not reach its quorum, or not yet. They travel with the next links.
    pub unsent: Vec<StagedSegment>,
}

/// The statement that some segments are from.
#[derive(Clone, Copy)]
pub(crate) struct Origin<'a> {
    pub table: &'a Table,
    pub statement: u32,
    /// The version that its tombstones were read at.
    pub read: Option<&'a Arc<Pinned>>,
    pub only_appends: bool,
}

/// Rows that a table's replicas have staged themselves, as for a restore.
pub struct Imported {
    /// Each with its number of segments.
    pub buckets: Vec<(BucketDelta, u32)>,
    pub columns: Vec<ColumnSummary>,
    /// A bucket's first segments may be tombstones with versions.
    pub has_markers: bool,
}

#[derive(Default)]
struct TableAdditions {
    buckets: BTreeMap<Bucket, BucketAdditions>,
    columns: Vec<ColumnSummary>,
    may_delete: bool,
}

#[derive(Default)]
struct BucketAdditions {
    segments: Vec<Entered>,
    /// Some segment does more than add rows.
    has_effects: bool,
}

struct Entered {
    ordinal: u64,
    order: Order,
    /// The head that its statement read, if its rows are checked against that.
    read: Option<Head>,
    /// An upsert counts as a new row and a delete as nothing, so the catalog's counts stay upper bounds.
    rows: u64,
    bytes: u64,
}

/// When a segment takes effect. Flushes may be entered out of turn, so the order of entry only breaks ties.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Order {
    statement: u32,
    follows_deletes: bool,
    flush: u32,
}

impl Additions {
    /// Adds the segments to their buckets' totals, and gives each its ordinal.
    pub fn enter(&mut self, flush: u32, encoded: Vec<Encoded>) -> Vec<StagedSegment> {
        let mut numbered = Vec::new();
        for Encoded { table, write, statement, segments, columns } in encoded {
            if self.undone.contains(&table.id) {
                continue;
            }
            let mut names = Vec::new();
            for Segment { bucket, rows, arrow_bytes, bytes, .. } in segments {
                let key = ReplicaKey { table: table.id, bucket };
                let ordinal = self.next_ordinal(key);
                numbered.push(StagedSegment { key, ordinal, bytes });
                let is_delete = write.is_delete();
                names.push(SegmentName { bucket, ordinal, is_delete, rows, arrow_bytes });
            }
            let read = write.read();
            let only_appends = matches!(write, Write::Append);
            self.enter_named(
                Origin { table: &table, statement, read, only_appends },
                flush,
                &names,
                &columns,
            );
        }
        numbered
    }

    pub fn next_ordinal(&mut self, key: ReplicaKey) -> u64 {
        let made = self.ordinals.entry(key).or_default();
        std::mem::replace(made, *made + 1)
    }

    pub fn segment_count(&self, key: ReplicaKey) -> usize {
        let bucket = self.tables.get(&key.table).and_then(|table| table.buckets.get(&key.bucket));
        bucket.map_or(0, |bucket| bucket.segments.len())
    }

    /// Adds segments that have their ordinals. Those of one bucket are in the order in which they take effect, but that
    /// tombstones come first.
    pub fn enter_named(
        &mut self,
        origin: Origin,
        flush: u32,
        segments: &[SegmentName],
        columns: &[ColumnSummary],
    ) {
        let Origin { table, statement, read, only_appends } = origin;
        let additions = self.tables.entry(table.id).or_default();
        merge_summaries(&mut additions.columns, columns);
        additions.may_delete |= !only_appends;
        let read_state = read.and_then(|read| read.table(table.id));
        self.reads.extend(read.map(|read| (read.version, read.guard())));
        for &SegmentName { bucket, ordinal, is_delete, rows, arrow_bytes } in segments {
            let read = read_state.filter(|_| is_delete).map(|state| state.buckets[bucket as usize].head);
            let order = Order { statement, follows_deletes: !is_delete, flush };
            let bucket = additions.buckets.entry(bucket).or_default();
            bucket.has_effects |= !table.primary_key.is_empty() || !only_appends;
            bucket.segments.push(Entered { ordinal, order, read, rows, bytes: arrow_bytes });
        }
    }

    /// Leaves out the segments of this statement and later ones. Their ordinals stay taken.
    pub fn retract(&mut self, statement: u32) {
        self.tables.retain(|_, table| {
            table.buckets.retain(|_, bucket| {
                bucket.segments.retain(|segment| segment.order.statement < statement);
                !bucket.segments.is_empty()
            });
            !table.buckets.is_empty()
        });
        self.unsent.retain(|StagedSegment { key, ordinal, .. }| {
            let bucket = self.tables.get(&key.table).and_then(|table| table.buckets.get(&key.bucket));
            bucket.is_some_and(|bucket| bucket.segments.iter().rev().any(|it| it.ordinal == *ordinal))
        });
    }

    /// Leaves out all rows of drafts that will never be published.
    pub fn undo(&mut self, drafts: Vec<TableId>) {
        self.undone.extend(drafts);
        self.tables.retain(|table, _| !self.undone.contains(table));
        self.unsent.retain(|segment| !self.undone.contains(&segment.key.table));
    }

    /// Adds segments that the replicas have staged themselves. They are the table's first, and delete no row.
    pub fn enter_imported(&mut self, table: TableId, Imported { buckets, columns, has_markers }: Imported) {
        let first = Order { statement: 0, follows_deletes: false, flush: 0 };
        let additions = |(BucketDelta { bucket, rows, bytes }, count): (_, u32)| {
            let entered = |ordinal| {
                // Only their totals are known.
                let (rows, bytes) = if ordinal == 0 { (rows, bytes) } else { (0, 0) };
                Entered { ordinal, order: first, read: None, rows, bytes }
            };
            (
                bucket,
                BucketAdditions {
                    segments: (0..u64::from(count)).map(entered).collect(),
                    has_effects: has_markers,
                },
            )
        };
        let taken = |(added, count): &(BucketDelta, u32)| {
            (ReplicaKey { table, bucket: added.bucket }, u64::from(*count))
        };
        self.ordinals.extend(buckets.iter().map(taken));
        let buckets = buckets.into_iter().map(additions).collect();
        let earlier = self.tables.insert(table, TableAdditions { buckets, columns, may_delete: false });
        assert!(earlier.is_none(), "a table is imported before anything else is written to it");
    }

    /// For the catalog. They leave out of the columns' sketches what `snapshot` knows, since those are most of a small
    /// commit's bytes. Ranges stay whole: an expiry may narrow the known ones before the commit wins.
    pub fn deltas(&self, snapshot: &Snapshot, now_s: u64) -> Vec<TableDelta> {
        let delta = |(&table, additions): (&TableId, &TableAdditions)| {
            let mut columns = additions.columns.clone();
            columns
                .iter_mut()
                .zip(snapshot.summaries(table))
                .for_each(|(added, known)| added.omit_known(known));
            let buckets = additions.buckets.iter();
            let buckets = buckets.map(|(&bucket, BucketAdditions { segments, .. })| BucketDelta {
                bucket,
                rows: segments.iter().map(|segment| segment.rows).sum(),
                bytes: segments.iter().map(|segment| segment.bytes).sum(),
            });
            TableDelta {
                table,
                buckets: buckets.collect(),
                columns,
                deletes_at_s: additions.may_delete.then_some(now_s),
            }
        };
        self.tables.iter().map(delta).collect()
    }

    /// For the workers. `unstaged` travel with the links, as the unsent segments do.
    pub fn writes(&self, unstaged: Vec<StagedSegment>) -> Vec<BucketWrite> {
        let mut by_key: BTreeMap<ReplicaKey, Vec<StagedSegment>> = BTreeMap::new();
        for segment in self.unsent.iter().cloned().chain(unstaged) {
            by_key.entry(segment.key).or_default().push(segment);
        }
        let mut writes = Vec::new();
        for (&table, additions) in &self.tables {
            for (&bucket, BucketAdditions { segments, has_effects }) in &additions.buckets {
                let key = ReplicaKey { table, bucket };
                let has_gaps = segments.iter().zip(0..).any(|(segment, place)| segment.ordinal != place);
                let mut sorted = Vec::from_iter(segments);
                sorted.sort_by_key(|segment| segment.order);
                let ordered =
                    sorted.iter().map(|it| OrderedSegment { ordinal: it.ordinal, read: it.read }).collect();
                let unstaged = by_key.remove(&key).unwrap_or_default();
                writes.push(BucketWrite {
                    key,
                    segments: ordered,
                    needs_steps: *has_effects || has_gaps,
                    unstaged,
                    private: None,
                });
            }
        }
        assert!(by_key.is_empty(), "every segment was entered before it is proposed");
        writes
    }
}
