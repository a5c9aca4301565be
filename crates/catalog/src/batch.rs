//! Several changes that make one version.

use std::sync::Arc;

use berth_types::Result;

use crate::room::encoded_bytes;
use crate::{Change, Edit, SavedChange, Snapshot};

/// Before compression. The last change may pass it.
const BYTES_MAX: usize = 256 << 10;

pub struct Batch {
    so_far: Arc<Snapshot>,
    changes: Vec<Change>,
    bytes_left: usize,
}

impl Batch {
    pub fn after(base: Arc<Snapshot>) -> Batch {
        Batch { so_far: base, changes: Vec::new(), bytes_left: BYTES_MAX }
    }

    /// What the next change follows. It has the earlier ones, and still the version of the base.
    pub fn so_far(&self) -> &Arc<Snapshot> {
        &self.so_far
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes_left == 0
    }

    /// Otherwise the change must begin the next batch.
    pub fn admits(&self, change: &Change) -> bool {
        self.is_empty() || !stands_alone(change)
    }

    /// A change that is refused leaves it as it was.
    pub fn add(&mut self, change: Change) -> Result<()> {
        self.so_far.check_features(&change)?;
        self.so_far.check_room(&change)?;
        let next = Snapshot::clone(&self.so_far).into_next_of_batch(&change)?;
        if let Change::Commit(commit) = &change {
            self.so_far.check_transition(&commit.edits, &next)?;
        }
        self.so_far = Arc::new(next);
        self.bytes_left =
            if stands_alone(&change) { 0 } else { self.bytes_left.saturating_sub(encoded_bytes(&change)) };
        self.changes.push(change);
        Ok(())
    }

    /// Its entry for the log and the version that this makes, unless it is empty.
    pub fn finish(mut self) -> Option<(Change, Snapshot)> {
        let change = if self.changes.len() > 1 { Change::Batch(self.changes) } else { self.changes.pop()? };
        let mut next = Arc::unwrap_or_clone(self.so_far);
        next.version.0 += 1;
        Some((change, next))
    }
}

/// Only their versions tell whether a labelled commit came before a snapshot or a restore.
fn stands_alone(change: &Change) -> bool {
    match change {
        Change::Commit(commit) => {
            commit.edits.iter().any(|edit| matches!(edit, Edit::Save { .. } | Edit::Rewind { .. }))
        }
        // The oldest builds read no batch, and must learn why they are shut out.
        Change::RaiseFeatureVersion(_) => true,
        _ => matches!(change, Change::Saved(SavedChange::Save { .. })),
    }
}
