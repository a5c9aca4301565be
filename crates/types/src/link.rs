//! A bucket's history, as replicas keep it and tell it to each other.

use serde::{Deserialize, Serialize};

use crate::hash::mix;
use crate::{CommitId, Head};

/// Says that the rows at `head` are those at `parent` and those of `segments`.
///
/// Workers store it: a change here is a new version of their format.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub head: Head,
    pub parent: Head,
    /// How many commits `head` has. A link that compaction made spans many.
    pub height: u64,
    /// The last of those commits.
    pub commit: CommitId,
    /// Made by compaction, from the empty head to a watermark. Nothing else up to its height is read again.
    pub compacted: bool,
    pub segments: Vec<SegmentId>,
}

/// How much of a bucket's history to copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Depth {
    /// The links that prove one head, which is enough for a read replica.
    Head,
    /// Those of every older head too. A voter needs them, or queries could not outlive its peers.
    Watermark,
}

impl Head {
    /// The head after `commit` is added to this one.
    pub fn then(self, commit: CommitId) -> Head {
        Head(mix(mix(mix(self.0) ^ commit.writer.0) ^ commit.sequence).max(1))
    }
}

/// Names a set of rows within one replica, whatever their bytes. Merging adds ids up, so replicas that
/// merged the same rows in different steps still agree, and repair need not copy what is already there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(u64);

impl SegmentId {
    pub fn staged(commit: CommitId, ordinal: u32) -> SegmentId {
        SegmentId(mix(mix(mix(commit.writer.0) ^ commit.sequence) ^ u64::from(ordinal)))
    }

    pub fn merged(sources: impl Iterator<Item = SegmentId>) -> SegmentId {
        SegmentId(sources.fold(0, |sum, id| sum.wrapping_add(id.0)))
    }
}
