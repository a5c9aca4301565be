//! What open commits have staged, between workers.

use berth_types::{ClusterId, CommitId, Head, ReplicaKey, Result, SegmentId};
use serde::{Deserialize, Serialize};

use crate::call;
use crate::members::Fences;

/// Asks what a peer has in these replicas of the commits that may still win. A build that lacks this call declines it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListStaged {
    pub cluster: ClusterId,
    pub keys: Vec<ReplicaKey>,
    pub fences: Fences,
}
call!(26, Bulk, ListStaged => Result<Staged>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Staged {
    pub segments: Vec<(CommitId, ReplicaKey, SegmentId)>,
    /// Each commit's newest in each replica.
    pub private_heads: Vec<(ReplicaKey, Head)>,
}
