//! What a commit adds to each bucket, as its segments are made.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_catalog::{BucketDelta, ColumnSummary, Commit, Edit, Snapshot, TableDelta};
use berth_protocol::data::StagedSegment;
use berth_types::{Bucket, CommitId, ReplicaKey, TableId};

use crate::commit::{BucketWrite, Proposal};
use crate::segments::Encoded;

/// By table and bucket.
#[derive(Default)]
pub(crate) struct Additions {
    tables: BTreeMap<TableId, TableAdditions>,
}

#[derive(Default)]
struct TableAdditions {
    /// Each with its count of segments.
    buckets: BTreeMap<Bucket, (BucketDelta, u32)>,
    columns: Vec<ColumnSummary>,
}

impl Additions {
    /// Adds the segments to their buckets' totals, and gives each its ordinal.
    pub fn enter(&mut self, encoded: Vec<Encoded>) -> Vec<StagedSegment> {
        let mut numbered = Vec::new();
        for Encoded { table, segments, columns } in encoded {
            let additions = self.tables.entry(table.id).or_default();
            additions.columns.resize_with(columns.len(), ColumnSummary::default);
            additions.columns.iter_mut().zip(&columns).for_each(|(all, added)| all.merge(added));
            for segment in segments {
                let bucket = segment.bucket;
                let (delta, count) =
                    additions.buckets.entry(bucket).or_insert((BucketDelta { bucket, rows: 0, bytes: 0 }, 0));
                let key = ReplicaKey { table: table.id, bucket };
                numbered.push(StagedSegment { key, ordinal: *count, bytes: segment.bytes });
                delta.rows += segment.rows;
                delta.bytes += segment.arrow_bytes;
                *count += 1;
            }
        }
        numbered
    }

    /// Leaves out of the columns' summaries what `snapshot` knows, since they are most of a small commit's bytes.
    pub fn omit_known(&mut self, snapshot: &Snapshot) {
        for (&table, additions) in &mut self.tables {
            let columns = additions.columns.iter_mut().zip(snapshot.summaries(table));
            columns.for_each(|(added, known)| added.omit_known(known));
        }
    }

    /// `unstaged` are the segments that travel with the links.
    pub fn propose(
        self,
        id: CommitId,
        lowest_open: u64,
        unstaged: Vec<StagedSegment>,
        edits: Vec<Edit>,
    ) -> Proposal {
        let mut by_key: BTreeMap<ReplicaKey, Vec<StagedSegment>> = BTreeMap::new();
        for segment in unstaged {
            by_key.entry(segment.key).or_default().push(segment);
        }
        let (mut tables, mut writes) = (Vec::new(), Vec::new());
        for (table, TableAdditions { buckets, columns }) in self.tables {
            for (&bucket, &(_, segments)) in &buckets {
                let key = ReplicaKey { table, bucket };
                writes.push(BucketWrite { key, segments, unstaged: by_key.remove(&key).unwrap_or_default() });
            }
            tables.push(TableDelta {
                table,
                buckets: buckets.into_values().map(|(delta, _)| delta).collect(),
                columns,
            });
        }
        assert!(by_key.is_empty(), "every segment was entered before it is proposed");
        Proposal { commit: Arc::new(Commit { id, lowest_open, tables, edits }), writes }
    }
}
