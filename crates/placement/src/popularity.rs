//! Guest copies for buckets that stay popular, given up when they cool.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_plan::{Bucket, BucketMap, GroupId, WorkerId};
use rustc_hash::FxHashMap;

use crate::cutting::rendezvous;
use crate::replicas::notable_us;
use crate::{Health, Work, WorkerView};

/// Demand is averaged over about this long, so that one burst earns no copy.
const MEMORY: Duration = Duration::from_secs(5);

/// A bucket gets guests until it gives each copy no more than this part of a worker's mean load...
const MEAN_PART: f64 = 0.15;
/// ...or until it keeps no more than this part of each copy's cores busy. That is low because a coordinator
/// sees only its own queries, and none of their fixed costs.
const BUSY_PART: f64 = 0.008;

/// A guest stays until the rest would be this far under the limit without it.
const HYSTERESIS: f64 = 0.5;

/// What a copy costs at both ends. A bucket has no more guests than its demand so far would have paid for, so
/// that copying at worst doubles what it has cost.
const COPY_US_A_BYTE: f64 = 0.005;

const GUESTS_MAX: usize = 29;
const BUCKETS_MAX: usize = 64;

/// Demand, in cores, below which a bucket is forgotten.
const FORGOTTEN: f64 = 1e-4;

type Extra = BTreeMap<Bucket, Vec<WorkerId>>;

#[derive(Debug, Default)]
pub struct Popularity {
    demand: FxHashMap<(GroupId, Bucket), Demand>,
    all: Demand,
    extra: BTreeMap<GroupId, Extra>,
}

#[derive(Debug, Default)]
struct Demand {
    since_tick_us: f64,
    /// Since it was last forgotten.
    total_us: f64,
    cores: f64,
    guests: usize,
}

impl Demand {
    fn tick(&mut self, elapsed: Duration) {
        let kept = (-elapsed.div_duration_f64(MEMORY)).exp();
        self.total_us += self.since_tick_us;
        let cores = std::mem::take(&mut self.since_tick_us) / (elapsed.as_secs_f64() * 1e6);
        self.cores = kept * self.cores + (1.0 - kept) * cores;
    }
}

impl Popularity {
    /// Charges the buckets that stand out in one fragment's work: all of a few, or the largest of many.
    pub fn observe(&mut self, group: GroupId, work: &[Work], workers: usize, fixed_cost_us: f32) {
        let notable_us = notable_us(work, workers);
        self.all.since_tick_us += work.iter().map(|work| work.cost_us).sum::<f32>() as f64;
        let fixed_us = fixed_cost_us / work.len() as f32;
        for work in work.iter().filter(|work| work.cost_us > notable_us) {
            self.charge(group, work.unit, work.cost_us + fixed_us);
        }
    }

    fn charge(&mut self, group: GroupId, bucket: Bucket, cost_us: f32) {
        self.demand.entry((group, bucket)).or_default().since_tick_us += f64::from(cost_us);
    }

    pub fn extra(&self, group: GroupId) -> &Extra {
        static NONE: Extra = BTreeMap::new();
        self.extra.get(&group).unwrap_or(&NONE)
    }

    pub fn copies(&self) -> usize {
        self.extra.values().flat_map(BTreeMap::values).map(Vec::len).sum()
    }

    /// Takes in the charges of the last `elapsed`, and chooses the guests anew. `maps` gives none for a group
    /// that has been dropped. `bytes` is a bucket's size in the largest table of its group.
    pub fn tick<'a>(
        &mut self,
        elapsed: Duration,
        maps: impl Fn(GroupId) -> Option<&'a BucketMap>,
        bytes: impl Fn(GroupId, Bucket) -> u64,
        workers: &[WorkerView],
    ) {
        if elapsed.is_zero() {
            return;
        }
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
        self.extra.clear();
        for (rank, (&(group, bucket), demand)) in hottest.into_iter().enumerate() {
            let holders = maps(group).expect("dropped groups are forgotten").holders(bucket);
            let needed = |limit: f64| ((demand.cores / limit).ceil() as usize).saturating_sub(holders.len());
            let paid_for =
                || (demand.total_us / (COPY_US_A_BYTE * bytes(group, bucket).max(1) as f64)) as usize;
            let most = if rank < BUCKETS_MAX { GUESTS_MAX.min(paid_for()) } else { 0 };
            demand.guests = demand.guests.clamp(needed(limit), needed(HYSTERESIS * limit)).min(most);
            let others = up().map(|(worker, _)| worker).filter(|worker| !holders.contains(worker));
            let guests = rendezvous(bucket, demand.guests, others, workers);
            if !guests.is_empty() {
                self.extra.entry(group).or_default().insert(bucket, guests);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use berth_plan::Zone;

    use super::*;

    #[test]
    fn a_bucket_gains_guests_while_it_is_popular_and_then_loses_them() {
        let map = BucketMap::new(3, (0..6).map(WorkerId).collect());
        let workers = vec![WorkerView::idle(Zone(0), 1); 60];
        let mut popularity = Popularity::default();
        let mut run = |seconds: u32, cost_us: f32| {
            for _ in 0..seconds {
                popularity.charge(GroupId(0), 0, cost_us / 10.0);
                popularity.charge(GroupId(0), 1, 10_000.0);
                popularity.tick(Duration::from_secs(1), |_| Some(&map), |_, _| 1 << 20, &workers);
            }
            assert!(!popularity.extra(GroupId(0)).contains_key(&1));
            popularity.extra(GroupId(0)).get(&0).cloned().unwrap_or_default()
        };
        assert_eq!(run(1, 1e6), [], "one busy second is no trend");
        let guests = run(20, 1e6);
        assert_eq!(guests.len(), 10);
        assert!(guests.iter().all(|guest| !map.holders(0).contains(guest)));
        assert_eq!(run(20, 0.7e6), guests, "a dip moves no copy");
        assert!(run(20, 1.5e6).starts_with(&guests), "new guests join the old ones");
        assert_eq!(run(30, 0.0), []);
    }

    #[test]
    fn a_huge_bucket_waits_until_it_has_paid_for_each_guest_and_zones_take_turns() {
        let map = BucketMap::new(3, (0..3).map(WorkerId).collect());
        let workers: Vec<_> = (0..60).map(|id| WorkerView::idle(Zone(id % 3), 1)).collect();
        let mut popularity = Popularity::default();
        let mut run = |seconds: u32| {
            for _ in 0..seconds {
                popularity.charge(GroupId(0), 0, 1e6);
                popularity.tick(Duration::from_secs(1), |_| Some(&map), |_, _| 10_000_000_000, &workers);
            }
            let guests = popularity.extra(GroupId(0)).get(&0).cloned().unwrap_or_default();
            [0, 1, 2].map(|zone| guests.iter().filter(|guest| guest.0 % 3 == zone).count())
        };
        assert_eq!(run(40), [0; 3]);
        assert_eq!(run(120), [1; 3]);
        assert_eq!(run(450), [4; 3]);
    }
}
