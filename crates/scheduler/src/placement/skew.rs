//! Which partitions are divided, into how many skew splits, and which read replicas may help with them.
//!
//! The *fair load* is the cost that each core would get if the fragment's work were spread evenly. A partition well
//! over that would finish last, so it is split. Each split *rereads* some of the partition to find its own rows, so
//! `n` splits cost `reread + (1 - reread) / n` of it each. If `reread` is 0.1, four splits of a partition of 400 ms
//! take 130 ms each.
//!
//! Invariant: a partition's splits are numbered `0..of`, and all are placed. A split is never split again, so a retry
//! reads the same rows as the attempt that it replaces.

use berth_types::hash::mix;
use berth_types::{Partition, SkewSplit, WorkerId, Zone};
use rustc_hash::FxHashMap;

use crate::placement::{Health, Problem, SkewSplitting, Work, WorkerView};
use crate::tuning::FOREGROUND_US_FOR_EACH_THREAD;
use crate::tuning::skew::{
    FORCED_MAX, LARGE_SPLIT_US, LARGE_SPLITS_MAX, REREAD_BY_POSITION_MIN, REREAD_MIN, REREAD_OVER_WORK_MAX,
    SAVING_FOR_A_COPY_MIN, SPLIT_AIM, SPLIT_AIM_MIN, SPLIT_COST_MIN, SPLIT_FROM, SPLIT_MARGIN, SPLITS_MAX,
    WITH_READ_REPLICAS_MAX,
};

pub struct SkewSplitter<'a> {
    problem: &'a Problem<'a>,
    /// The cost that one core can take without finishing after the others.
    fair_us: f32,
}

#[derive(Debug, Clone, Copy)]
pub struct SkewSplits {
    partition: Partition,
    pub of: u16,
    pub each_us: f32,
    pub read_replicas: usize,
}

impl SkewSplits {
    fn new(work: &Work, reread: f32, of: u16, read_replicas: usize) -> Option<SkewSplits> {
        let each_us = SPLIT_MARGIN * work.cost_us * (reread + (1.0 - reread) / f32::from(of));
        (of > 1).then_some(SkewSplits { partition: work.partition, of, each_us, read_replicas })
    }

    pub fn iter(self) -> impl Iterator<Item = SkewSplit> {
        (0..self.of).map(move |index| SkewSplit { partition: self.partition, index, of: self.of })
    }
}

impl<'a> SkewSplitter<'a> {
    pub fn new(problem: &'a Problem<'a>, fair_us: f32) -> SkewSplitter<'a> {
        SkewSplitter { problem, fair_us: fair_us.max(SPLIT_COST_MIN * problem.fixed_cost_us) }
    }

    /// Work that costs this or less is never split.
    pub fn threshold_us(&self) -> f32 {
        match self.problem.policy.skew_splitting {
            _ if self.problem.reread.is_none() => f32::INFINITY,
            SkewSplitting::Auto
                if self.problem.affinity.is_some_and(|it| !it.may_split && !it.splits_keep_summaries) =>
            {
                f32::INFINITY
            }
            SkewSplitting::Auto => SPLIT_FROM * self.fair_us,
            SkewSplitting::Off => f32::INFINITY,
            SkewSplitting::Always => f32::NEG_INFINITY,
        }
    }

    /// `rank` counts the larger partitions. The workers that can run it without a copy have `cores` in all, and the
    /// first of them is free in `wait_us`.
    pub fn split(&self, work: &Work, rank: usize, cores: u32, wait_us: f32) -> Option<SkewSplits> {
        if work.skew_split.is_some() || work.cost_us <= self.threshold_us() {
            return None;
        }
        let reread = self.problem.reread?.clamp(REREAD_MIN, 1.0);
        let (of, read_replicas) = if self.problem.policy.skew_splitting == SkewSplitting::Always {
            let draw = mix(self.problem.seed ^ u64::from(work.partition));
            (if rank < FORCED_MAX { 2 + (draw % 3) as u16 } else { 1 }, usize::from(draw >> 62 == 0))
        } else {
            // Splitting adds work, which a long queue cannot afford for a gain that is small beside it.
            let target_us = self.fair_us.max(wait_us);
            let room_us = (SPLIT_AIM * target_us - reread * work.cost_us).max(SPLIT_AIM_MIN * target_us);
            let wanted = if work.cost_us > target_us { (work.cost_us / room_us).ceil() } else { 1.0 };
            let wanted = (wanted as u16).clamp(1, splits_max(reread));
            let at_home = wanted.min(cores.min(u32::from(SPLITS_MAX)) as u16).max(1);
            let saved_us = work.cost_us / f32::from(at_home) - work.cost_us / f32::from(wanted);
            if work.may_be_copied
                && rank < WITH_READ_REPLICAS_MAX
                && saved_us > SAVING_FOR_A_COPY_MIN * self.problem.fixed_cost_us
            {
                (wanted, usize::from(wanted - at_home))
            } else {
                (at_home, 0)
            }
        };
        SkewSplits::new(work, reread, of, read_replicas)
    }

    /// Into `wanted` if it can, whatever the load. The work is judged by `miss_us`, its cost without a summary.
    pub fn split_evenly(&self, work: &Work, wanted: u16, miss_us: f32) -> Option<SkewSplits> {
        // Hits lower the cost that the rereading is a part of, and the splits must stay as they were.
        let keeps = self.problem.affinity.is_some_and(|it| it.splits_keep_summaries)
            && wanted <= SkewSplit::WITH_SUMMARIES_MAX;
        let reread = self.problem.reread?.clamp(REREAD_MIN, if keeps { REREAD_MIN } else { 1.0 });
        let of = wanted.min(splits_max(reread));
        let pays = miss_us > f32::from(of) * SPLIT_COST_MIN * self.problem.fixed_cost_us;
        let may_split = work.skew_split.is_none() && self.threshold_us().is_finite();
        SkewSplits::new(work, reread, of, 0).filter(|_| pays && may_split)
    }

    /// For a large bucket whose copies have `cores`. It is split whatever their queues: they are the busiest workers, where a
    /// long attempt sinks into the background and starves. The count goes by the cost of a miss, so that hits do not change it.
    pub fn split_large(&self, work: &Work, cores: u32) -> Option<SkewSplits> {
        // Where runs have cost more than the planner guessed, so will a miss.
        let miss_factor = self.problem.affinity.map_or(1.0, |affinity| affinity.miss_factor.max(1.0));
        let (aim_us, reread_min, most) = match self.problem.splits_by_position {
            true => (LARGE_SPLIT_US, REREAD_BY_POSITION_MIN, LARGE_SPLITS_MAX),
            false => (FOREGROUND_US_FOR_EACH_THREAD as f32, REREAD_MIN, SPLITS_MAX),
        };
        let reread = (self.problem.reread? / miss_factor).clamp(reread_min, 1.0);
        let wanted = (miss_factor * work.cost_us / aim_us).min(splits_paid_for(reread)) as u32;
        let of = (1 << wanted.clamp(1, most.into()).ilog2()).min(cores) as u16;
        let may_split = work.skew_split.is_none() && self.problem.policy.skew_splitting != SkewSplitting::Off;
        SkewSplits::new(work, reread, of, 0).filter(|_| may_split)
    }

    /// The next `count` in the order that gave the partition those `copies` that are not on its `voters`.
    pub fn read_replicas(
        &self,
        partition: Partition,
        count: usize,
        voters: &[WorkerId],
        copies: &[WorkerId],
    ) -> Vec<WorkerId> {
        if count == 0 {
            return Vec::new();
        }
        let up = |worker: &WorkerId| self.problem.health(*worker) == Health::Up && !voters.contains(worker);
        let order = rendezvous(
            partition,
            count + copies.len(),
            self.problem.everyone().filter(up),
            self.problem.workers,
        );
        order.into_iter().filter(|read_replica| !copies.contains(read_replica)).take(count).collect()
    }
}

fn splits_max(reread: f32) -> u16 {
    (splits_paid_for(reread) as u16).clamp(1, SPLITS_MAX)
}

fn splits_paid_for(reread: f32) -> f32 {
    REREAD_OVER_WORK_MAX * (1.0 - reread) / reread
}

/// The first `count` of `workers` in an order that depends on `partition` alone. Every query of every
/// coordinator therefore asks the same read replicas, and finds the copy that the first one made.
///
/// Zones take turns, since a query that keeps to one can only use the copies that are in it.
pub fn rendezvous(
    partition: Partition,
    count: usize,
    workers: impl Iterator<Item = WorkerId>,
    views: &[WorkerView],
) -> Vec<WorkerId> {
    if count == 0 {
        return Vec::new();
    }
    let mut ranked: Vec<_> =
        workers.map(|worker| (mix(u64::from(partition) << 32 | u64::from(worker.0)), worker)).collect();
    ranked.sort_unstable();
    let mut turns = FxHashMap::<Zone, u64>::default();
    for (rank, worker) in &mut ranked {
        let turn = turns.entry(views[worker.index()].zone).or_default();
        (*rank, *turn) = (*turn, *turn + 1);
    }
    ranked.sort_by_key(|(turn, _)| *turn);
    ranked.into_iter().take(count).map(|(_, worker)| worker).collect()
}
