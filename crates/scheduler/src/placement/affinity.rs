//! Where a fragment that leaves summaries reads each bucket.
//!
//! A summary is of all the buckets that a worker was given, and is of no use without one of them. So the choice goes by
//! nothing that differs between runs or coordinators, and a worker that is far behind is spared all its buckets or none.

use berth_types::{Bucket, BucketMap, WorkerId};

use crate::placement::{Affinity, Health, Problem, width};
use crate::tuning::placement::{PAYBACK, SICK_SLOWDOWN, SUMMARY_QUEUE};

/// The queues of so many buckets' voters stand for all.
const SAMPLED_BUCKETS: usize = 32;

pub struct Preference<'a> {
    problem: &'a Problem<'a>,
    map: &'a BucketMap,
    affinity: Affinity,
    /// Whether buckets go to their homes, in all zones. Otherwise the fragment has one zone.
    is_wide: bool,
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
            is_wide: !is_few && !width::is_light(problem, miss_us, workers.len()),
            wait_us_max: SUMMARY_QUEUE * usual_us + PAYBACK * (each_us + fixed_cost_us),
        }
    }

    /// `None` if all its voters are away or far behind.
    pub fn of(&self, bucket: Bucket) -> Option<WorkerId> {
        let (voters, view) =
            (self.map.voters(bucket), |voter: WorkerId| &self.problem.workers[voter.index()]);
        let from_home = voters.iter().copied().cycle().skip(bucket as usize % self.map.replicas());
        let mut fit = from_home.take(voters.len()).filter(|voter| {
            self.problem.health(*voter) == Health::Up
                && view(*voter).slowdown < SICK_SLOWDOWN
                && view(*voter).wait_us() <= self.wait_us_max
        });
        match self.is_wide {
            true => fit.next(),
            false => fit.max_by_key(|voter| self.affinity.of_voter(bucket, *voter, view(*voter).zone)),
        }
    }
}
