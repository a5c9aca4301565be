//! A bucket's sealed files: what the catalog knows of them, and what replicas tell each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Head, ManifestId, SegmentId};

/// The files that hold a bucket's rows at one head, the *base*.
///
/// Workers store it: a change here is a new version of their format.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub id: ManifestId,
    /// How many seals of the bucket have begun, this one included.
    pub generation: u32,
    /// Those that are not deleted.
    pub rows: u64,
    /// Of those rows, as Arrow in memory.
    pub bytes: u64,
    /// Each file of rows is followed by its [bitmap files](SealedFile::is_bitmap).
    pub files: Vec<SealedFile>,
}

/// A sorted segment whose bytes are the same on every replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedFile {
    /// The hash of its bytes.
    pub id: SegmentId,
    pub length: u32,
    /// What a reader knows of it without touching it, such as its range of dates, in storage's own encoding.
    pub outline: Bytes,
    /// Which of its rows were deleted at the base, likewise. Empty if none were.
    pub deleted: Bytes,
}

/// How far a bucket is sealed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seals {
    /// How many are published.
    pub generation: u32,
    /// Of the last one published. The commits after it are the bucket's *tail*.
    pub base: Head,
    pub manifest: ManifestId,
    /// The base of one that has begun.
    pub next_base: Option<Head>,
}

/// What the catalog is told of a [`Manifest`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub generation: u32,
    pub manifest: ManifestId,
    pub rows: u64,
    pub bytes: u64,
}

/// What the catalog is told of the rows in a purge's seals. Untagged, since older logs have bare ranges.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Measures {
    Ranges(crate::Ranges),
    Sampled { ranges: crate::Ranges, samples: crate::Samples },
}

impl SealedFile {
    /// What a bitmap file has for `deleted`.
    pub const BITMAP: Bytes = Bytes::from_static(&[0]);

    /// Whether it has no rows of the table, but the positions of some that are deleted.
    pub fn is_bitmap(&self) -> bool {
        self.deleted == SealedFile::BITMAP
    }

    /// About what a link spends on it, and no less.
    pub fn listed_bytes(&self) -> usize {
        2 * size_of::<SegmentId>() + 32 + self.outline.len() + self.deleted.len()
    }
}

impl Manifest {
    pub fn sealed(&self) -> Sealed {
        Sealed { generation: self.generation, manifest: self.id, rows: self.rows, bytes: self.bytes }
    }
}
