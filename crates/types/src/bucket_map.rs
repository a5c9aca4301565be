//! Where a group's buckets are stored.

use serde::{Deserialize, Serialize};

use crate::{Bucket, WorkerId};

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
