//! The part of a fragment's partitioned input that one instance reads.

use serde::{Deserialize, Serialize};

/// A bucket or a hash partition, whichever the fragment is partitioned by.
pub type Partition = u32;

/// What one instance reads: whole partitions, and skew splits of large ones. A fragment that is not partitioned has the
/// empty assignment.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Ascending.
    pub whole: Vec<Partition>,
    pub skew_splits: Vec<SkewSplit>,
}

/// The rows of `partition` that the fragment's [`Split`](crate::Split) deals to number `index` out of `of`.
/// Values decide it, or positions in one seal's files, so that every replica splits alike.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SkewSplit {
    pub partition: Partition,
    pub index: u16,
    pub of: u16,
}

impl SkewSplit {
    /// One for each voter. Splits on one worker share a summary, and so a core (journal/little-memory.md).
    pub const WITH_SUMMARIES_MAX: u16 = 3;
}

impl Assignment {
    pub fn of(whole: impl IntoIterator<Item = Partition>) -> Assignment {
        Assignment { whole: whole.into_iter().collect(), skew_splits: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.whole.is_empty() && self.skew_splits.is_empty()
    }

    /// Every partition that it reads any of, ascending and once each.
    pub fn partitions(&self) -> Vec<Partition> {
        let mut partitions = self.whole.clone();
        if !self.skew_splits.is_empty() {
            partitions.extend(self.skew_splits.iter().map(|skew_split| skew_split.partition));
            partitions.sort_unstable();
            partitions.dedup();
        }
        partitions
    }
}
