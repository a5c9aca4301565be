//! What workers hold for snapshots.

use std::ops::Range;

use berth_types::{Bucket, Head, Result, TableId};
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::Addressee;

/// A table as some snapshots have it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DesiredImage {
    /// Of those snapshots.
    pub numbers: Range<u64>,
    /// Ascending, each with the least generation of the seal that it may stand on. Of the worker's own buckets, or of a
    /// replicated table's one.
    pub heads: Vec<(Bucket, Head, u32)>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct MeasureSnapshots {
    pub to: Addressee,
    /// Then a worker on which they are within their limits may list nothing.
    pub only_if_crowded: bool,
}
call!(171, Bulk, MeasureSnapshots => Result<SnapshotRoom>);

/// A table that is being restored, by its id in the snapshot of that number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Restore {
    pub snapshot: u64,
    pub table: TableId,
}

/// Tells a coordinator what the sender's transactions restore.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NoteRestores {
    pub restores: Vec<Restore>,
}
call!(172, Control, NoteRestores => ());

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SnapshotRoom {
    pub disk: Room,
    pub memory: Room,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Room {
    pub taken: Vec<Taken>,
    pub allowed_bytes: u64,
}

/// What is freed once none of the snapshots with these numbers has the table.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Taken {
    pub table: TableId,
    pub numbers: Range<u64>,
    pub bytes: u64,
}

impl Room {
    pub fn is_exceeded(&self) -> bool {
        self.taken.iter().map(|taken| taken.bytes).sum::<u64>() > self.allowed_bytes
    }
}
