//! Which buckets get read replicas, and on which workers.
//!
//! A bucket's *popularity* is the number of cores that its reads keep busy, averaged over a few seconds. It gets enough
//! copies to keep each one's part of that under a limit. With a limit of 0.008 cores, a bucket that takes 0.1 needs 13
//! copies: its 3 voters and 10 read replicas. They go when it cools.
//!
//! A *large* bucket is one that no query should wait for a copy of. Its read replicas count only once they are ready.
//!
//! Invariant: a bucket has no more read replicas than its reads so far would have paid to copy. Their workers come from
//! rendezvous hashing, so coordinators choose alike without talking, and a new one joins those that there are.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_types::{Bucket, BucketMap, GroupId, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::placement::replicas::notable_us;
use crate::placement::skew::rendezvous;
use crate::placement::{Health, Work, WorkerView};
use crate::tuning::read_replicas::{
    BUCKETS_MAX, BUSY_PART, CHOOSE_EVERY, COPY_US_A_BYTE, FOR_A_BUCKET_MAX, FORGOTTEN, HYSTERESIS,
    LARGE_MEMORY, MEAN_PART, MEMORY,
};

type ByBucket = BTreeMap<Bucket, Vec<WorkerId>>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct ReadReplica {
    pub group: GroupId,
    pub bucket: Bucket,
    pub worker: WorkerId,
}

#[derive(Debug, Default)]
pub struct ReadReplicas {
    demand: FxHashMap<(GroupId, Bucket), Popularity>,
    all: Popularity,
    since_chosen: Duration,
    chosen: BTreeMap<GroupId, ByBucket>,
    to_prepare: Vec<ReadReplica>,
    ready: FxHashSet<ReadReplica>,
}

#[derive(Debug, Default)]
struct Popularity {
    since_tick_us: f64,
    /// All that the bucket's reads have cost since it was last forgotten.
    total_us: f64,
    cores: f64,
    read_replicas: usize,
    is_large: bool,
}

impl Popularity {
    fn tick(&mut self, elapsed: Duration) {
        let cores = self.since_tick_us / (elapsed.as_secs_f64() * 1e6);
        let memory = if self.is_large && cores < self.cores { LARGE_MEMORY } else { MEMORY };
        let kept = (-elapsed.div_duration_f64(memory)).exp();
        self.total_us += std::mem::take(&mut self.since_tick_us);
        self.cores = kept * self.cores + (1.0 - kept) * cores;
    }
}

impl ReadReplicas {
    /// Charges the buckets that stand out in one fragment's work: all of a few, or the largest of many.
    pub fn observe(&mut self, group: GroupId, work: &[Work], workers: usize, fixed_cost_us: f32) {
        let notable_us = notable_us(work, workers);
        self.all.since_tick_us += work.iter().map(|work| work.cost_us).sum::<f32>() as f64;
        let fixed_us = fixed_cost_us / work.len() as f32;
        for work in work.iter().filter(|work| work.cost_us > notable_us) {
            self.charge(group, work.partition, work.cost_us + fixed_us).is_large |= !work.may_be_copied;
        }
    }

    fn charge(&mut self, group: GroupId, bucket: Bucket, cost_us: f32) -> &mut Popularity {
        let demand = self.demand.entry((group, bucket)).or_default();
        demand.since_tick_us += f64::from(cost_us);
        demand
    }

    /// Those of large buckets, ready or not, in the order in which to fetch them.
    pub fn to_prepare(&self) -> &[ReadReplica] {
        &self.to_prepare
    }

    /// It counts from the next choice.
    pub fn set_ready(&mut self, replica: ReadReplica, is_ready: bool) {
        if is_ready {
            self.ready.insert(replica);
        } else {
            self.ready.remove(&replica);
        }
    }

    pub fn of(&self, group: GroupId) -> &ByBucket {
        static NONE: ByBucket = BTreeMap::new();
        self.chosen.get(&group).unwrap_or(&NONE)
    }

    pub fn count(&self) -> usize {
        self.chosen.values().flat_map(BTreeMap::values).map(Vec::len).sum()
    }

    /// Takes in the charges of the last `elapsed`, and chooses the read replicas anew. `maps` gives none for a group
    /// that has been dropped. `bytes` is a bucket's size in the largest table of its group.
    pub fn tick<'a>(
        &mut self,
        elapsed: Duration,
        maps: impl Fn(GroupId) -> Option<&'a BucketMap>,
        bytes: impl Fn(GroupId, Bucket) -> u64,
        workers: &[WorkerView],
    ) {
        self.since_chosen += elapsed;
        if self.since_chosen < CHOOSE_EVERY {
            return;
        }
        let elapsed = std::mem::take(&mut self.since_chosen);
        self.all.tick(elapsed);
        self.demand.retain(|(group, _), demand| {
            demand.tick(elapsed);
            demand.cores > FORGOTTEN && maps(*group).is_some()
        });
        let up = || (0..).map(WorkerId).zip(workers).filter(|(_, view)| view.health == Health::Up);
        let count = up().count().max(1) as f64;
        let cores_each = up().map(|(_, view)| f64::from(view.speed())).sum::<f64>().max(0.01) / count;
        let limit = (BUSY_PART * cores_each).max(MEAN_PART * self.all.cores / count);

        let mut hottest: Vec<_> = self.demand.iter_mut().collect();
        hottest.sort_unstable_by(|a, b| b.1.cores.total_cmp(&a.1.cores).then(a.0.cmp(b.0)));
        self.chosen.clear();
        self.to_prepare.clear();
        for (rank, (&(group, bucket), demand)) in hottest.into_iter().enumerate() {
            let voters = maps(group).expect("dropped groups are forgotten").voters(bucket);
            let needed = |limit: f64| ((demand.cores / limit).ceil() as usize).saturating_sub(voters.len());
            let paid_for =
                || (demand.total_us / (COPY_US_A_BYTE * bytes(group, bucket).max(1) as f64)) as usize;
            let most = if rank < BUCKETS_MAX { FOR_A_BUCKET_MAX.min(paid_for()) } else { 0 };
            demand.read_replicas =
                demand.read_replicas.clamp(needed(limit), needed(HYSTERESIS * limit)).min(most);
            let others = up().map(|(worker, _)| worker).filter(|worker| !voters.contains(worker));
            let mut read_replicas = rendezvous(bucket, demand.read_replicas, others, workers);
            if demand.is_large {
                let on = |worker: &WorkerId| ReadReplica { group, bucket, worker: *worker };
                self.to_prepare.extend(read_replicas.iter().map(on));
                read_replicas.retain(|worker| self.ready.contains(&on(worker)));
            }
            if !read_replicas.is_empty() {
                self.chosen.entry(group).or_default().insert(bucket, read_replicas);
            }
        }
        self.ready.retain(|replica| self.to_prepare.contains(replica));
    }
}

#[cfg(test)]
mod tests {
    use berth_types::Zone;

    use super::*;

    #[test]
    fn a_bucket_gains_read_replicas_while_it_is_popular_and_then_loses_them() {
        let map = BucketMap::new(3, (0..6).map(WorkerId).collect());
        let workers = vec![WorkerView::idle(Zone(0), 1); 60];
        let mut demand = ReadReplicas::default();
        let mut run = |seconds: u32, cost_us: f32| {
            for _ in 0..seconds {
                demand.charge(GroupId(0), 0, cost_us / 10.0);
                demand.charge(GroupId(0), 1, 10_000.0);
                demand.tick(Duration::from_secs(1), |_| Some(&map), |_, _| 1 << 20, &workers);
            }
            assert!(!demand.of(GroupId(0)).contains_key(&1));
            demand.of(GroupId(0)).get(&0).cloned().unwrap_or_default()
        };
        assert_eq!(run(1, 1e6), [], "one busy second is no trend");
        let read_replicas = run(20, 1e6);
        assert_eq!(read_replicas.len(), 10);
        assert!(read_replicas.iter().all(|read_replica| !map.voters(0).contains(read_replica)));
        assert_eq!(run(20, 0.7e6), read_replicas, "a dip moves no copy");
        assert!(run(20, 1.5e6).starts_with(&read_replicas), "new read replicas join the old ones");
        assert_eq!(run(30, 0.0), []);
    }

    #[test]
    fn a_large_buckets_read_replicas_count_only_while_they_are_ready() {
        let map = BucketMap::new(3, (0..3).map(WorkerId).collect());
        let workers = vec![WorkerView::idle(Zone(0), 1); 8];
        let work = [Work { partition: 0, skew_split: None, cost_us: 1e6, may_be_copied: false }];
        let run = |demand: &mut ReadReplicas, seconds: u32, reads: usize| {
            for _ in 0..seconds {
                (0..reads).for_each(|_| demand.observe(GroupId(0), &work, workers.len(), 0.0));
                demand.tick(Duration::from_secs(1), |_| Some(&map), |_, _| 3 << 30, &workers);
            }
            demand.of(GroupId(0)).get(&0).cloned().unwrap_or_default()
        };
        let demand = &mut ReadReplicas::default();
        assert_eq!(run(demand, 100, 1), []);
        let [_, second, _, _, _] = *demand.to_prepare() else { panic!("every other worker is wanted") };
        demand.set_ready(second, true);
        assert_eq!(run(demand, 1, 1), [second.worker]);
        demand.set_ready(second, false);
        assert_eq!(run(demand, 1, 1), []);

        demand.set_ready(second, true);
        run(demand, 1000, 0);
        assert_eq!(demand.to_prepare(), []);
        assert_eq!(run(demand, 100, 1), [], "it has been dropped meanwhile");
    }

    #[test]
    fn a_huge_bucket_waits_until_it_has_paid_for_each_read_replica_and_zones_take_turns() {
        let map = BucketMap::new(3, (0..3).map(WorkerId).collect());
        let workers: Vec<_> = (0..60).map(|id| WorkerView::idle(Zone(id % 3), 1)).collect();
        let mut demand = ReadReplicas::default();
        let mut run = |seconds: u32| {
            for _ in 0..seconds {
                demand.charge(GroupId(0), 0, 1e6);
                demand.tick(Duration::from_secs(1), |_| Some(&map), |_, _| 10_000_000_000, &workers);
            }
            let read_replicas = demand.of(GroupId(0)).get(&0).cloned().unwrap_or_default();
            [0, 1, 2]
                .map(|zone| read_replicas.iter().filter(|read_replica| read_replica.0 % 3 == zone).count())
        };
        assert_eq!(run(40), [0; 3]);
        assert_eq!(run(120), [1; 3]);
        assert_eq!(run(450), [4; 3]);
    }
}
