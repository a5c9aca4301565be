//! A bucket's history, as replicas keep it and tell it to each other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::hash::mix;
use crate::{CommitId, Head, Manifest, SegmentId};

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
    /// Its head is a watermark: no earlier head is read again.
    pub compacted: bool,
    pub segments: Vec<SegmentId>,
    /// If a seal made it. Its parent is then the empty head, and its segments are these files.
    pub manifest: Option<Arc<Manifest>>,
}

impl Link {
    /// Of its manifest. Zero if it has none.
    pub fn generation(&self) -> u32 {
        self.manifest.as_ref().map_or(0, |manifest| manifest.generation)
    }

    pub fn bitmap_files(&self) -> impl Iterator<Item = SegmentId> {
        let files = self.manifest.iter().flat_map(|manifest| &manifest.files);
        files.filter(|file| file.is_bitmap()).map(|file| file.id)
    }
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
    /// How many [branches](Head::on_branch) a transaction may have.
    pub const BRANCHES_MAX: u32 = 1 << 20;

    /// The head after `commit` is added to this one.
    pub fn then(self, commit: CommitId) -> Head {
        Head(mix(mix(mix(self.0) ^ commit.writer.0) ^ commit.sequence).max(1))
    }

    /// The private head at which a transaction reads so many of its own segments on top of this one.
    pub fn then_privately(self, commit: CommitId, segments: usize) -> Head {
        self.then(commit).then(CommitId { sequence: segments as u64, ..commit })
    }

    /// After a transaction has undone segments that it had read, the same count stands for others. So its private heads
    /// move to the next *branch*.
    pub fn on_branch(self, branch: u32) -> Head {
        Head(self.0 ^ u64::from(branch))
    }

    pub fn is_branch_of(self, first: Head) -> bool {
        self.0 ^ first.0 < u64::from(Head::BRANCHES_MAX)
    }
}
