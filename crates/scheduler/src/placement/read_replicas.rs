//! Which buckets get read replicas, and on which workers.
//!
//! A bucket's *popularity* is the number of cores that its reads keep busy, averaged over a few seconds. It gets enough
//! copies to keep each one's part of that under a limit. With a limit of 0.008 cores, a bucket that takes 0.1 needs 13
//! copies: its 3 voters and 10 read replicas. They go when it cools.
//!
//! [Large buckets](super::large_buckets) get fewer for the same reads, and keep them longer.
//!
//! Invariant: a bucket is copied no more often than its reads so far would have paid for, unless it is a giant. The workers
//! come from rendezvous hashing, so coordinators choose alike without talking, and a new one joins those that there are.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use berth_types::{Bucket, BucketMap, GroupId, WorkerId};
use rustc_hash::FxHashMap;

use crate::placement::large_buckets::{self, Absences, CopyState, Errand, ReadReplica, Tree};
use crate::placement::replicas::notable_us;
use crate::placement::skew::rendezvous;
use crate::placement::{Health, Work, WorkerView};
use crate::tuning::read_replicas::{
    BUCKETS_MAX, BUSY_PART, CHOOSE_EVERY, COPY_US_A_BYTE, FOR_A_BUCKET_MAX, FORGOTTEN, HYSTERESIS,
    LARGE_BUSY_PART, LARGE_HYSTERESIS, LARGE_MEMORY, MEAN_PART, MEMORY,
};

type ByBucket = BTreeMap<Bucket, Vec<WorkerId>>;

#[derive(Debug, Default)]
pub struct ReadReplicas {
    demand: FxHashMap<(GroupId, Bucket), Popularity>,
    all: Popularity,
    since_chosen: Duration,
    chosen: BTreeMap<GroupId, ByBucket>,
    large: BTreeMap<(GroupId, Bucket), Tree>,
    absences: Absences,
}

#[derive(Debug, Default)]
struct Popularity {
    since_tick_us: f64,
    /// All that the bucket's reads have cost since it was last forgotten.
    total_us: f64,
    cores: f64,
    /// The same over a longer time.
    lasting_cores: f64,
    read_replicas: usize,
    is_large: bool,
    /// For a giant, its standing read replicas.
    standing: Option<usize>,
}

impl Popularity {
    fn tick(&mut self, elapsed: Duration) {
        let cores = self.since_tick_us / (elapsed.as_secs_f64() * 1e6);
        self.total_us += std::mem::take(&mut self.since_tick_us);
        for (mean, memory) in [(&mut self.cores, MEMORY), (&mut self.lasting_cores, LARGE_MEMORY)] {
            *mean += (1.0 - (-elapsed.div_duration_f64(memory)).exp()) * (cores - *mean);
        }
    }

    fn is_remembered(&self) -> bool {
        self.standing.is_some() || self.cores > FORGOTTEN || self.is_large && self.lasting_cores > FORGOTTEN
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

    /// All that there are, each with its [standing read replicas](large_buckets::giants). They count from the next choice.
    pub fn set_giants(&mut self, giants: impl IntoIterator<Item = (GroupId, Bucket, usize)>) {
        self.demand.values_mut().for_each(|demand| demand.standing = None);
        for (group, bucket, standing) in giants {
            let demand = self.charge(group, bucket, 0.0);
            (demand.standing, demand.is_large) = (Some(standing), true);
        }
    }

    /// Those of large buckets, ready or not.
    pub fn to_prepare(&self) -> Vec<ReadReplica> {
        let each = self.large.iter().flat_map(|(&(group, bucket), tree)| {
            tree.workers().map(move |worker| ReadReplica { group, bucket, worker })
        });
        each.collect()
    }

    /// None once it is no longer wanted.
    pub fn errand(&self, replica: ReadReplica) -> Option<Errand> {
        self.large.get(&(replica.group, replica.bucket))?.errand(replica.worker)
    }

    /// Queries go by it from the next choice.
    pub fn set_state(&mut self, ReadReplica { group, bucket, worker }: ReadReplica, state: CopyState) {
        self.large.entry((group, bucket)).and_modify(|tree| tree.set_state(worker, state));
    }

    /// A bucket is large for all of its tables, though a fragment may read only a small one.
    pub fn with_large_marked<'a>(&self, group: GroupId, work: &'a [Work]) -> Cow<'a, [Work]> {
        let mut work = Cow::Borrowed(work);
        for (&(_, bucket), _) in self.large.range((group, 0)..=(group, Bucket::MAX)) {
            let first = work.partition_point(|it| it.partition < bucket);
            for at in first..work.partition_point(|it| it.partition <= bucket) {
                if work[at].may_be_copied {
                    work.to_mut()[at].may_be_copied = false;
                }
            }
        }
        work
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
        self.absences.tick(elapsed, workers);
        self.demand.retain(|(group, _), demand| {
            demand.tick(elapsed);
            demand.is_remembered() && maps(*group).is_some()
        });
        let up = || (0..).map(WorkerId).zip(workers).filter(|(_, view)| view.health == Health::Up);
        let count = up().count().max(1) as f64;
        let cores_each = up().map(|(_, view)| f64::from(view.speed())).sum::<f64>().max(0.01) / count;
        let limit = (BUSY_PART * cores_each).max(MEAN_PART * self.all.cores / count);
        let large_limit = (LARGE_BUSY_PART * cores_each).max(self.all.lasting_cores / count);

        let mut hottest: Vec<_> = self.demand.iter_mut().collect();
        hottest.sort_unstable_by(|a, b| b.1.cores.total_cmp(&a.1.cores).then(a.0.cmp(b.0)));
        self.chosen.clear();
        let mut trees = std::mem::take(&mut self.large);
        for (rank, (&(group, bucket), demand)) in hottest.into_iter().enumerate() {
            let voters = maps(group).expect("dropped groups are forgotten").voters(bucket);
            let paid_for =
                || (demand.total_us / (COPY_US_A_BYTE * bytes(group, bucket).max(1) as f64)) as usize;
            let read_replicas = if demand.is_large {
                let needed = |limit: f64| large_buckets::needed(demand.lasting_cores / limit, voters.len());
                let count =
                    demand.read_replicas.clamp(needed(large_limit), needed(LARGE_HYSTERESIS * large_limit));
                demand.read_replicas = if rank < BUCKETS_MAX { count } else { 0 };
                let standing = demand.standing.unwrap_or(0);
                let counts = (demand.read_replicas.max(standing), standing + paid_for());
                let mut tree = trees.remove(&(group, bucket)).unwrap_or_default();
                tree.choose((bucket, voters), counts, &self.absences, workers);
                tree.is_read = demand.lasting_cores > FORGOTTEN;
                self.large.entry((group, bucket)).or_insert(tree).ready()
            } else {
                let needed =
                    |limit: f64| ((demand.cores / limit).ceil() as usize).saturating_sub(voters.len());
                let most = if rank < BUCKETS_MAX { FOR_A_BUCKET_MAX.min(paid_for()) } else { 0 };
                demand.read_replicas =
                    demand.read_replicas.clamp(needed(limit), needed(HYSTERESIS * limit)).min(most);
                let others = up().map(|(worker, _)| worker).filter(|worker| !voters.contains(worker));
                rendezvous(bucket, demand.read_replicas, others, workers)
            };
            if !read_replicas.is_empty() {
                self.chosen.entry(group).or_default().insert(bucket, read_replicas);
            }
        }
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
        demand.set_state(second, CopyState::Ready);
        assert_eq!(run(demand, 1, 1), [second.worker]);
        demand.set_state(second, CopyState::Fetching);
        assert_eq!(run(demand, 1, 1), []);

        demand.set_state(second, CopyState::Ready);
        run(demand, 1000, 0);
        assert_eq!(demand.to_prepare(), []);
        assert_eq!(run(demand, 100, 1), [], "it has been dropped meanwhile");
    }

    /// After `seconds` of scans that take 20 cores, of which the first of 1,000 buckets has an eighth.
    fn with_a_giant(workers: u16, seconds: u32, is_known: bool) -> ReadReplicas {
        let map = BucketMap::new(3, (0..3000).map(|at| WorkerId(at % u32::from(workers))).collect());
        let workers: Vec<_> = (0..workers).map(|id| WorkerView::idle(Zone(id % 3), 1)).collect();
        let bytes = Vec::from_iter((0..1000).map(|bucket| if bucket == 0 { 13 << 30 } else { 91 << 20 }));
        let work = Vec::from_iter((0..).zip(&bytes).map(|(partition, bytes)| {
            let cost_us = *bytes as f32 / (5.2 * 1024.0);
            Work { partition, skew_split: None, cost_us, may_be_copied: partition > 0 }
        }));
        let (mut demand, giants) = (ReadReplicas::default(), large_buckets::giants(&bytes, 3, workers.len()));
        demand.set_giants(giants.into_iter().filter(|_| is_known).map(|(at, count)| (GroupId(0), at, count)));
        for second in 0..=seconds {
            demand.observe(GroupId(0), &work[..if second == 0 { 0 } else { 1000 }], workers.len(), 0.0);
            demand.tick(Duration::from_secs(1), |_| Some(&map), |_, at| bytes[at as usize], &workers);
        }
        demand
    }

    #[test]
    fn a_giants_copies_need_no_reads_and_another_buckets_are_looked_for_before_they_are_paid_for() {
        let fetched_and_asked = |demand: ReadReplicas| {
            let all = demand.to_prepare();
            (all.iter().filter(|it| demand.errand(**it).unwrap().may_fetch).count(), all.len())
        };
        assert_eq!(fetched_and_asked(with_a_giant(600, 0, true)), (74, 74));
        assert_eq!(fetched_and_asked(with_a_giant(600, 300, false)), (11, 63));
        assert_eq!(fetched_and_asked(with_a_giant(24, 300, true)), (0, 0), "its voters are its fair part");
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
