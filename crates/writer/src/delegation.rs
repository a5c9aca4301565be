//! Lets workers stage segments under a transaction's commit.
//!
//! Invariant: no two attempts get the same series of ordinals. So an attempt that is lost, hedged or only thought dead
//! never stages under a name that another's receipt has. No link lists its segments, which go when the commit is over.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use berth_catalog::Catalog;
use berth_protocol::writes::StagingOrders;
use berth_types::{Assignment, Bucket, Code, CommitId, ReplicaKey, Result, Table};

use crate::commit::fenced;
use crate::destinations;

#[derive(Clone)]
pub struct Delegation {
    pub(crate) catalog: Catalog,
    pub(crate) commit: CommitId,
    /// The last that the commit has given out.
    pub(crate) series: Arc<AtomicU64>,
}

impl Delegation {
    /// For one attempt, whose `assignment` is among so many buckets.
    pub fn orders(
        &self,
        table: &Table,
        (assignment, partitions): (&Assignment, u32),
        relayed_bytes_max: u64,
    ) -> Result<StagingOrders> {
        let snapshot = self.catalog.cached();
        if !snapshot.may_still_win(self.commit) {
            return Err(fenced());
        }
        let series = u32::try_from(self.series.fetch_add(1, Relaxed) + 1).map_err(|_| {
            Code::TooComplex.error("the transaction has run too many writes: COMMIT more often")
        })?;
        let buckets = own_buckets(assignment, partitions, table.buckets()).into_iter();
        let destinations =
            destinations::of(&snapshot, buckets.map(|bucket| ReplicaKey { table: table.id, bucket }))?;
        Ok(StagingOrders { commit: self.commit, series, partitions, relayed_bytes_max, destinations })
    }
}

/// Those of a table's `buckets` that share hashes with an assignment of another's, which has `partitions`. Ascending.
pub fn own_buckets(assignment: &Assignment, partitions: u32, buckets: u32) -> Vec<Bucket> {
    let shared = |partition: u32| -> RangeInclusive<Bucket> {
        let [first, end] = [partition, partition + 1].map(|at| u64::from(at) * u64::from(buckets));
        (first / u64::from(partitions)) as Bucket..=((end - 1) / u64::from(partitions)) as Bucket
    };
    let mut own = Vec::from_iter(assignment.partitions().into_iter().flat_map(shared));
    own.dedup();
    own
}

#[cfg(test)]
mod tests {
    use berth_types::hash;

    use super::*;

    #[test]
    fn a_row_that_keeps_its_key_stays_in_the_own_buckets_of_its_partition() {
        for (partitions, buckets) in [(1, 1), (8, 8), (8, 64), (7, 100), (100, 7)] {
            let own = |partition| own_buckets(&Assignment::of([partition]), partitions, buckets);
            for hash in (0..2000).map(hash::mix) {
                assert!(own(hash::bucket(hash, partitions)).contains(&hash::bucket(hash, buckets)));
            }
            assert!((0..partitions).map(|at| own(at).len() as u32).sum::<u32>() < partitions + buckets);
        }
    }
}
