//! Where a group's buckets are stored.

use serde::{Deserialize, Serialize};

use crate::{Bucket, WorkerId, Zone};

/// The workers that vote on each bucket's commits. Every bucket has the same number of them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketMap {
    replicas: usize,
    /// Bucket by bucket. Flat, because placement walks all of it for every wide query.
    voters: Vec<WorkerId>,
}

impl BucketMap {
    pub fn new(replicas: usize, voters: Vec<WorkerId>) -> BucketMap {
        assert!(replicas > 0 && voters.len().is_multiple_of(replicas));
        BucketMap { replicas, voters }
    }

    pub fn buckets(&self) -> u32 {
        (self.voters.len() / self.replicas) as u32
    }

    pub fn replicas(&self) -> usize {
        self.replicas
    }

    pub fn majority(&self) -> usize {
        self.replicas / 2 + 1
    }

    pub fn voters(&self, bucket: Bucket) -> &[WorkerId] {
        &self.voters[bucket as usize * self.replicas..][..self.replicas]
    }

    pub fn voters_mut(&mut self, bucket: Bucket) -> &mut [WorkerId] {
        &mut self.voters[bucket as usize * self.replicas..][..self.replicas]
    }
}

/// Takes each voter's zone, and whether it counts. A *quorum* is a majority, and spans two zones wherever the voters do:
/// what one zone alone has would be lost with its disks.
pub fn is_quorum(voters: impl Iterator<Item = (Zone, bool)> + Clone) -> bool {
    fn spans_zones(mut zones: impl Iterator<Item = Zone>) -> bool {
        zones.next().is_some_and(|first| zones.any(|zone| zone != first))
    }
    let all = voters.clone().map(|(zone, _)| zone);
    let counted = voters.filter_map(|(zone, counts)| counts.then_some(zone));
    2 * counted.clone().count() > all.clone().count() && (spans_zones(counted) || !spans_zones(all))
}
