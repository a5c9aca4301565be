//! The name of a segment.

use serde::{Deserialize, Serialize};

use crate::CommitId;
use crate::hash::mix;

/// Names a set of rows within one replica, whatever their bytes. Merging adds ids up, so replicas that
/// merged the same rows in different steps still agree, and repair need not copy what is already there.
///
/// A sealed file is named by the hash of its bytes instead.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(pub u128);

impl SegmentId {
    pub fn staged(commit: CommitId, ordinal: u64) -> SegmentId {
        SegmentId(mix(mix(mix(commit.writer.0) ^ commit.sequence) ^ ordinal).into())
    }

    pub fn merged(sources: impl Iterator<Item = SegmentId>) -> SegmentId {
        SegmentId(sources.fold(0u64, |sum, id| sum.wrapping_add(id.0 as u64)).into())
    }
}
