//! Where a fragment that leaves summaries reads each bucket.
//!
//! A summary is of all the buckets that a worker was given, and is of no use without one of them. So the choice goes by
//! nothing that differs between runs or coordinators, and a worker that is far behind is spared all its buckets or none.
//! A [giant](super::homes) goes to another of its voters for each fragment, or in skew splits to all of them.

use berth_types::{BucketMap, SkewSplit, WorkerId};

use crate::placement::homes::Homes;
use crate::placement::{Affinity, Health, Problem, width};
use crate::tuning::placement::{PAYBACK, SICK_SLOWDOWN, SUMMARY_QUEUE, SUMMARY_WAIT_US_MIN};
use crate::tuning::skew::{SPLIT_AIM, SPLIT_FROM, VOTERS_OVERLOAD_MAX};

/// The queues of so many buckets' voters stand for all.
const SAMPLED_BUCKETS: usize = 32;

pub struct Preference<'a> {
    problem: &'a Problem<'a>,
    map: &'a BucketMap,
    affinity: Affinity,
    homes: Homes,
    /// Whether buckets go to their homes, in all zones. Otherwise the fragment has one zone.
    is_wide: bool,
    is_busy: bool,
    wait_us_max: f32,
}

impl<'a> Preference<'a> {
    pub fn new(
        problem: &'a Problem<'a>,
        map: &'a BucketMap,
        affinity: Affinity,
        is_few: bool,
    ) -> Preference<'a> {
        let Problem { work, workers, fixed_cost_us, .. } = *problem;
        let miss_us = affinity.miss_factor * problem.total_cost_us();
        let sampled = work.iter().step_by(work.len().div_ceil(SAMPLED_BUCKETS).max(1));
        let voters = sampled.flat_map(|work| map.voters(work.partition)).copied();
        let usual_us =
            width::Pool::of(problem, voters.filter(|voter| problem.health(*voter) == Health::Up)).wait_us();
        let each_us = miss_us / work.len().min(workers.len()).max(1) as f32;
        Preference {
            problem,
            map,
            affinity,
            homes: Homes::new(problem, map),
            is_wide: !is_few && !width::suits_one_zone(problem, miss_us, map.replicas()),
            is_busy: usual_us > PAYBACK * fixed_cost_us,
            wait_us_max: (SUMMARY_QUEUE * usual_us).max(SUMMARY_WAIT_US_MIN)
                + PAYBACK * (each_us + fixed_cost_us),
        }
    }

    /// For the work at `position`. `None` if all its voters are away or far behind.
    pub fn of(&self, position: usize) -> Option<WorkerId> {
        let (bucket, mut fit) = (self.problem.work[position].partition, self.fit_voters(position, 0));
        let zone = |voter: WorkerId| self.problem.workers[voter.index()].zone;
        match self.is_wide {
            true => fit.next(),
            false => fit.max_by_key(|voter| self.affinity.of_voter(bucket, *voter, zone(*voter))),
        }
    }

    /// Likewise, for one of its skew splits.
    pub fn of_skew_split(&self, position: usize, index: u16) -> Option<WorkerId> {
        self.fit_voters(position, index.into()).next()
    }

    /// How many skew splits its voters share it in. `None` if it is too much for them.
    pub fn skew_splits(&self, position: usize) -> Option<u16> {
        let voters = self.map.voters(self.problem.work[position].partition).iter();
        let cores: u32 =
            voters.filter_map(|it| self.problem.workers.get(it.index())).map(|it| it.cores).sum();
        let wanted = self.homes.cores_for(position);
        let count =
            if wanted > SPLIT_FROM { (wanted / SPLIT_AIM).ceil().min(cores as f32) as u16 } else { 1 };
        let with_summaries = match self.affinity.splits_keep_summaries && self.is_wide {
            true => count.min(SkewSplit::WITH_SUMMARIES_MAX),
            false => 1,
        };
        let suits_voters = wanted <= VOTERS_OVERLOAD_MAX * cores as f32;
        // Other splits add work that a busy cluster cannot afford.
        if !self.affinity.may_split || self.is_busy && suits_voters {
            return Some(with_summaries);
        }
        (self.is_wide && suits_voters).then_some(count)
    }

    /// Among some `copies` of a bucket that has read replicas.
    pub fn of_copies(&self, position: usize, copies: impl Iterator<Item = WorkerId>) -> Option<WorkerId> {
        let bucket = self.problem.work[position].partition;
        let fit = copies.filter(|copy| self.is_fit(*copy));
        fit.max_by_key(|copy| self.affinity.of_copy(bucket, *copy))
    }

    fn is_fit(&self, worker: WorkerId) -> bool {
        let view = || &self.problem.workers[worker.index()];
        self.problem.health(worker) == Health::Up
            && view().slowdown < SICK_SLOWDOWN
            && view().wait_us() <= self.wait_us_max
    }

    /// From `skipped` after its home.
    fn fit_voters(&self, position: usize, skipped: usize) -> impl Iterator<Item = WorkerId> {
        let bucket = self.problem.work[position].partition;
        let voters = self.map.voters(bucket);
        let home = self.homes.of(position).unwrap_or(self.affinity.seed as usize % voters.len());
        // Half of the buckets go round the other way, or one worker would get all those of another that is away.
        let step = if (bucket as usize / voters.len()).is_multiple_of(2) { 1 } else { voters.len() - 1 };
        (0..voters.len())
            .map(move |turn| voters[(home + skipped + turn * step) % voters.len()])
            .filter(|voter| self.is_fit(*voter))
    }
}
