//! Commits, from a coordinator to workers, and repair, between workers.

use berth_types::{
    ClusterId, CommitId, Depth, Head, ReplicaKey, Result, SegmentId, Step, Version, Violation, WorkerId,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call;

/// The worker that a call is meant for, and whose answer it counts as. Another may have its address by now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addressee {
    pub cluster: ClusterId,
    pub worker: WorkerId,
}

/// Stores segments under a commit's id, where no reader sees them. The reply means that they are synced.
/// Sending it twice is harmless.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Stage {
    pub to: Addressee,
    pub commit: CommitId,
    pub segments: Vec<StagedSegment>,
}
call!(20, Bulk, Stage => Result<()>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StagedSegment {
    pub key: ReplicaKey,
    /// Tells it from this commit's other segments for `key`. A coordinator counts its own from zero.
    pub ordinal: u64,
    /// As `berth_storage::segment::encode` made it.
    pub bytes: Bytes,
}

/// Stages a commit's last segments, and makes `parent.then(commit)` readable for each bucket. A commit
/// that lost the compare-and-swap is linked again onto the new parents; the old links are never named, so never read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Link {
    pub stage: Stage,
    pub links: Vec<BucketLink>,
    /// If the commit wins, it makes a later version than this.
    #[serde(default)]
    pub follows: Version,
}
call!(21, Bulk, Link => Result<Linked>);

/// Nobody waits any more for the [`Link`]s of this commit that were sent before, so their checks may stop. A build that
/// lacks this call declines it, and checks to the end.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StopChecks {
    pub commit: CommitId,
}
call!(25, Bulk, StopChecks => ());

/// Whether the checks of this commit's [`Link`]s have got further since they were last asked. A build that lacks this call
/// declines it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskChecks {
    pub commit: CommitId,
}
call!(28, Bulk, AskChecks => bool);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BucketLink {
    pub key: ReplicaKey,
    /// The bucket's head in the catalog, or a private head of the same commit.
    pub parent: Head,
    pub segments: LinkedSegments,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum LinkedSegments {
    /// All that the commit has for the bucket, which are this many and only add rows.
    Appended(u32),
    /// These, in order, and only if their checks pass. They make `head`, which may be a private one.
    Checked { head: Head, steps: Vec<Step> },
}

impl Link {
    /// Whether it lists segments that were sent before it.
    pub fn lists_staged(&self) -> bool {
        self.links.iter().flat_map(|link| link.segments.ordinals()).count() > self.stage.segments.len()
    }
}

impl BucketLink {
    pub fn is_private(&self, commit: CommitId) -> bool {
        matches!(self.segments, LinkedSegments::Checked { head, .. } if head != self.parent.then(commit))
    }
}

impl LinkedSegments {
    pub fn ordinals(&self) -> impl Iterator<Item = u64> {
        let (count, steps) = match self {
            LinkedSegments::Appended(count) => (*count, &[][..]),
            LinkedSegments::Checked { steps, .. } => (0, &steps[..]),
        };
        (0..count.into()).chain(steps.iter().map(|step| step.ordinal))
    }
}

/// Every bucket that is not refused is synced, with all of its earlier commits.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Linked {
    pub refused: Vec<ReplicaKey>,
    /// The worker has just fetched staged segments that it had missed, and fetches more if it is asked again.
    pub is_progressing: bool,
    /// Those of the refused whose recent commits the worker knows too little of to check for conflicts.
    pub abstained: Vec<ReplicaKey>,
    /// Why the commit must not be made. Its bucket is among the refused.
    pub violation: Option<(ReplicaKey, Violation)>,
    /// The worker has no room for what it would have to fetch first.
    #[serde(default)]
    pub is_full: bool,
}

/// Asks a worker to fetch these heads from its peers and keep them, before it is made a voter. The reply
/// lists those that it does not hold, synced, when it answers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CatchUp {
    pub to: Addressee,
    pub heads: Vec<(ReplicaKey, Head)>,
    /// By table, where the numbers of its images end. It must hold those heads too. Earlier builds pass this over.
    #[serde(default)]
    pub saved_until: std::collections::BTreeMap<berth_types::TableId, u64>,
}
call!(22, Bulk, CatchUp => Result<Vec<ReplicaKey>>);

/// Asks which replicas a worker keeps failing to fetch, as against those that only take long. A build that lacks this
/// call declines it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListStalls;
call!(84, Bulk, ListStalls => Vec<(ReplicaKey, Stall)>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stall {
    DiskFull,
    /// No peer that it can reach gives the replica.
    NoSource,
}

/// The reply has, for each head that the peer can prove, its links from the newest down.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Describe {
    pub cluster: ClusterId,
    pub heads: Vec<(ReplicaKey, Head)>,
    pub depth: Depth,
    /// Asks for all the links of those replicas instead, proved or not. Earlier builds pass this over.
    #[serde(default)]
    pub even_unproved: bool,
    /// Asks for the records of what recent commits wrote too, which earlier builds would take for links.
    #[serde(default)]
    pub with_records: bool,
    /// Lets the peer leave out what large seals list, which then comes by [`ListSeal`](crate::seals::ListSeal).
    #[serde(default)]
    pub may_abridge: bool,
    /// Asks for each head as one link, as it is held for a snapshot.
    #[serde(default)]
    pub as_held: bool,
}
call!(23, Bulk, Describe => Result<Vec<Option<Vec<berth_types::Link>>>>);

/// The reply is one page: the first of these, in order, with None for any that the peer lacks.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchSegments {
    pub cluster: ClusterId,
    pub segments: Vec<(ReplicaKey, SegmentId)>,
    /// Asks for damaged copies too, as they are. Earlier builds pass this over.
    #[serde(default)]
    pub even_damaged: bool,
}
call!(24, Bulk, FetchSegments => Result<Vec<Option<Bytes>>>);
