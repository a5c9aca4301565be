//! What a statement's changes come to, and the segments that a worker makes of them.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use berth_protocol::data::StagedSegment;
use berth_types::{Bucket, ChangeKind, Changes, Error, ReplicaKey, Result, Table};

use crate::receipt::{Receipt, SegmentName, merge_summaries};
use crate::rows::{Rows, Write, filled_columns};
use crate::segments::{self, Encoded, Segment};

/// How one statement changes a table.
#[derive(Clone)]
pub struct Effects {
    pub table: Arc<Table>,
    pub kind: ChangeKind,
    /// It conflicts with what others have written to the same rows since the version that it read.
    pub is_checked: bool,
}

impl Effects {
    /// Its new rows are upserts. Otherwise they are inserts, which follow its tombstones.
    pub(crate) fn is_blind(&self) -> bool {
        self.kind == ChangeKind::Upsert && !self.is_checked
    }

    pub fn tombstones(&self, changes: &Changes) -> Result<Option<RecordBatch>> {
        match &changes.new_rows {
            Some(rows) if self.kind == ChangeKind::Upsert && self.is_checked => {
                rows.project(&self.table.primary_key).map(Some).map_err(Error::internal)
            }
            _ => Ok(changes.old_keys.clone()),
        }
    }

    /// Whether every old key and every new row is for such a bucket.
    pub fn are_all_in(&self, changes: &Changes, is_such: impl Fn(Bucket) -> bool) -> Result<bool> {
        for (rows, write) in [(&changes.old_keys, Write::Delete(None)), (&changes.new_rows, Write::Append)] {
            let Some(rows) = rows else { continue };
            let buckets = segments::buckets_of(&self.table, &write, rows)?;
            if !buckets.chunk_by(Bucket::eq).all(|run| is_such(run[0])) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Works on the caller's thread, and yields after each segment.
    pub async fn encode(
        &self,
        changes: Vec<Changes>,
        mut next_ordinal: impl FnMut() -> u64,
    ) -> Result<(Vec<StagedSegment>, Receipt)> {
        let (table, mut rows, mut receipt) = (&self.table, Rows::default(), Receipt::default());
        for changes in changes {
            if let Some(keys) = self.tombstones(&changes)? {
                rows.extend(Rows::deleted(table, 0, &keys, None)?);
            }
            let Some(new_rows) = changes.new_rows else { continue };
            receipt.filled.extend(filled_columns(&new_rows));
            rows.extend(match self.is_blind() {
                true => Rows::fed(table, 0, &new_rows, no_deletes(&new_rows))?,
                false => Rows::appended(table, 0, &new_rows)?,
            });
        }
        let mut staged = Vec::new();
        for Encoded { write, segments, columns, .. } in segments::encode_in_turn(rows).await? {
            merge_summaries(&mut receipt.columns, &columns);
            for Segment { bucket, rows, arrow_bytes, bytes, .. } in segments {
                let (ordinal, is_delete) = (next_ordinal(), write.is_delete());
                receipt.segments.push(SegmentName { bucket, ordinal, is_delete, rows, arrow_bytes });
                staged.push(StagedSegment { key: ReplicaKey { table: table.id, bucket }, ordinal, bytes });
            }
        }
        Ok((staged, receipt))
    }
}

pub(crate) fn no_deletes(rows: &RecordBatch) -> BooleanArray {
    BooleanArray::new(BooleanBuffer::new_unset(rows.num_rows()), None)
}
