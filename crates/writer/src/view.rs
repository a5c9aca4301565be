//! How a transaction reads its own changes: the replicas link them onto *private heads*, which no catalog names.
//!
//! ```text
//! committed   ── a ── b ────── c         b, c: the bucket's heads at the versions of three statements
//! private             └ p1 ─ p2 └ p3     p1 has the first statement's segments, p2 adds the second's,
//!                                        and p3 has them all again, on the newer head
//! ```
//!
//! A query reads a private head like any other, so it is exact or refused under every fault. The links are checked as
//! the commit's will be, and are collected like those of any commit that lost its compare-and-swap.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_catalog::{Pinned, Snapshot, TableDelta};
use berth_types::{CommitId, Head, ReplicaKey, Result};

use crate::commit::{BucketWrite, PrivateLink};
use crate::destinations::dropped;
use crate::ids::OpenCommit;

/// What one statement reads: a version, with its transaction's DDL and changes on top. The workers keep all of it until
/// the last clone is dropped.
#[derive(Clone)]
pub struct View {
    pub(crate) base: Arc<Pinned>,
    pub(crate) snapshot: Arc<Snapshot>,
    pub(crate) statement: u32,
    pub(crate) _open: Option<Arc<OpenCommit>>,
}

impl View {
    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.snapshot
    }
}

/// The newest of each bucket.
#[derive(Default, Clone)]
pub(crate) struct PrivateHeads {
    newest: BTreeMap<ReplicaKey, PrivateHead>,
    branch: u32,
}

#[derive(Clone, Copy)]
struct PrivateHead {
    head: Head,
    /// The committed head that it stands on, and how many of the transaction's segments it adds.
    base: Head,
    segments: usize,
}

impl PrivateHeads {
    /// On another [branch](Head::on_branch), each bucket is linked from its committed head again.
    pub fn move_to(&mut self, branch: u32) {
        if branch != self.branch {
            *self = PrivateHeads { newest: BTreeMap::new(), branch };
        }
    }

    /// Moves on to heads that have all of `writes` on top of `base`, and returns what must be linked for them.
    pub fn advance(
        &mut self,
        commit: CommitId,
        base: &Snapshot,
        writes: Vec<BucketWrite>,
    ) -> Vec<BucketWrite> {
        let advance = |mut write: BucketWrite| {
            let base = base.table(write.key.table)?.buckets[write.key.bucket as usize].head;
            let segments = write.segments.len();
            // Its changes may have cancelled each other.
            let head = if segments == 0 {
                base
            } else {
                base.then_privately(commit, segments).on_branch(self.branch)
            };
            let before = self.newest.insert(write.key, PrivateHead { head, base, segments });
            // A statement's segments come after those of the statements before it.
            let before = before.filter(|before| before.base == base);
            write.segments.drain(..before.map_or(0, |before| before.segments));
            write.private =
                Some(PrivateLink { base, parent: before.map_or(base, |before| before.head), head });
            (!write.segments.is_empty()).then_some(write)
        };
        writes.into_iter().filter_map(advance).collect()
    }

    /// Puts them in `snapshot`, with the rows that they may add. They were last advanced on `base`.
    pub fn overlay(&self, base: &Snapshot, snapshot: &mut Snapshot, deltas: &[TableDelta]) -> Result<()> {
        for delta in deltas {
            let name = snapshot.visible_table(delta.table).map(|state| state.table.name.clone());
            let Some(state) = name.and_then(|name| snapshot.tables.get_mut(&name)) else { continue };
            // Another has dropped it since it was written, and UNDROP has brought it back without those rows.
            base.table(delta.table).ok_or_else(|| dropped(base, delta.table))?;
            let state = Arc::make_mut(state);
            for added in &delta.buckets {
                let bucket = &mut state.buckets[added.bucket as usize];
                bucket.head = self.newest[&ReplicaKey { table: delta.table, bucket: added.bucket }].head;
                bucket.rows += added.rows;
                bucket.bytes += added.bytes;
                state.rows += added.rows;
                state.bytes += added.bytes;
            }
        }
        Ok(())
    }
}
