//! What a commit adds to each bucket, as its segments are made.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use berth_catalog::{BucketDelta, ColumnSummary, Snapshot, TableDelta, VersionGuard};
use berth_protocol::data::StagedSegment;
use berth_types::{Bucket, Head, ReplicaKey, TableId, Version};

use crate::commit::{BucketWrite, OrderedSegment};
use crate::rows::Write;
use crate::segments::Encoded;

/// By table and bucket.
#[derive(Default)]
pub(crate) struct Additions {
    tables: BTreeMap<TableId, TableAdditions>,
    /// Those that its tombstones were read at. Replicas can tell what was written since only while they are pinned.
    reads: BTreeMap<Version, Arc<VersionGuard>>,
    /// Drafts that a rollback has undone. None of their rows is entered.
    undone: BTreeSet<TableId>,
    /// Entered for a private link that did not reach its quorum, or not yet. They travel with the next links.
    pub unsent: Vec<StagedSegment>,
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
    /// An upsert counts as a new row and a delete as nothing, so the catalog's counts stay upper bounds.
    rows: u64,
    bytes: u64,
    /// By ordinal.
    segments: Vec<Entered>,
    /// Some segment does more than add rows.
    has_effects: bool,
}

struct Entered {
    order: Order,
    /// The head that its statement read, if its rows are checked against that.
    read: Option<Head>,
}

/// When a segment takes effect. Flushes may be entered out of turn, so its ordinal only breaks ties.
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
            let additions = self.tables.entry(table.id).or_default();
            additions.columns.resize_with(columns.len().max(additions.columns.len()), ColumnSummary::default);
            additions.columns.iter_mut().zip(&columns).for_each(|(all, added)| all.merge(added));
            additions.may_delete |= !matches!(write, Write::Append);
            let read = if let Write::Delete(read) = &write { Some(read) } else { None };
            let order = Order { statement, follows_deletes: read.is_none(), flush };
            let has_key = !table.primary_key.is_empty();
            let read_state = read.and_then(|read| read.table(table.id));
            self.reads.extend(read.map(|read| (read.version, read.guard())));
            for segment in segments {
                let key = ReplicaKey { table: table.id, bucket: segment.bucket };
                let bucket = additions.buckets.entry(key.bucket).or_default();
                numbered.push(StagedSegment {
                    key,
                    ordinal: bucket.segments.len() as u32,
                    bytes: segment.bytes,
                });
                bucket.rows += segment.rows;
                bucket.bytes += segment.arrow_bytes;
                bucket.has_effects |= has_key || !matches!(write, Write::Append);
                let read = read_state.map(|state| state.buckets[key.bucket as usize].head);
                bucket.segments.push(Entered { order, read });
            }
        }
        numbered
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
        let additions = |(BucketDelta { bucket, rows, bytes }, count)| {
            let segments = (0..count).map(|_| Entered { order: first, read: None }).collect();
            (bucket, BucketAdditions { rows, bytes, segments, has_effects: has_markers })
        };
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
            let buckets = buckets.map(|(&bucket, it)| BucketDelta { bucket, rows: it.rows, bytes: it.bytes });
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
            for (&bucket, BucketAdditions { segments, has_effects, .. }) in &additions.buckets {
                let key = ReplicaKey { table, bucket };
                let ordered =
                    segments.iter().zip(0..).map(|(it, ordinal)| OrderedSegment { ordinal, read: it.read });
                let mut ordered = Vec::from_iter(ordered);
                ordered.sort_by_key(|segment| segments[segment.ordinal as usize].order);
                let unstaged = by_key.remove(&key).unwrap_or_default();
                writes.push(BucketWrite {
                    key,
                    segments: ordered,
                    has_effects: *has_effects,
                    unstaged,
                    private: None,
                });
            }
        }
        assert!(by_key.is_empty(), "every segment was entered before it is proposed");
        writes
    }
}
