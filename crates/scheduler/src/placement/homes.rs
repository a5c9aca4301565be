//! Each bucket's *home*: the one voter that usually reads it, and so has it cached and summarised.
//!
//! Voters take buckets in turn. Where some buckets are far larger than the rest, their workers pass small ones on. A
//! *giant*, which is more than one worker's part by itself, has no home: all its voters share its reads.
//!
//! Sizes are rounded coarsely, so that homes stay where they are while rows come and go.

use berth_types::{Bucket, BucketMap, WorkerId};

use crate::placement::Problem;

/// In mean buckets. All that are smaller count alike.
const LARGE_FROM: f32 = 3.0;
const SIZES_IN_A_DOUBLING: f32 = 2.0;
/// A worker that has taken buckets over may then have to pass on its own.
const PASSES: usize = 4;

/// A map gives runs of buckets to the same voters, so taking these in turn gives each worker equally many.
pub fn in_turn(map: &BucketMap, bucket: Bucket) -> usize {
    bucket as usize % map.replicas()
}

pub struct Homes {
    /// These two are by position in the problem's work. A size is in ordinary buckets.
    sizes: Vec<f32>,
    homes: Vec<Option<usize>>,
    size_for_a_core: f32,
}

impl Homes {
    pub fn new(problem: &Problem, map: &BucketMap) -> Homes {
        let Problem { work, workers, .. } = *problem;
        let cores = |worker: WorkerId| workers.get(worker.index()).map_or(1, |view| view.cores.max(1)) as f32;
        let sizes = rounded_sizes(problem);
        let all_voters = || work.iter().flat_map(|work| map.voters(work.partition));
        let mut loads = vec![0.0; all_voters().map(|voter| voter.index() + 1).max().unwrap_or(0)];
        let mut voting_cores = loads.clone();
        all_voters().for_each(|voter| voting_cores[voter.index()] = cores(*voter));
        let size_for_a_core = sizes.iter().sum::<f32>() / voting_cores.iter().sum::<f32>();

        let mut homes = Vec::with_capacity(work.len());
        for (work, &size) in work.iter().zip(&sizes) {
            let (voters, home) = (map.voters(work.partition), in_turn(map, work.partition));
            let is_giant = size > 1.0 && size > size_for_a_core * cores(voters[home]);
            let readers = if is_giant { voters } else { &voters[home..=home] };
            readers.iter().for_each(|it| loads[it.index()] += size / readers.len() as f32 / cores(*it));
            homes.push((!is_giant).then_some(home));
        }
        for _ in (0..PASSES).filter(|_| sizes.iter().any(|size| *size > 1.0)) {
            for ((work, size), home) in work.iter().zip(&sizes).zip(&mut homes) {
                let (voters, Some(home)) = (map.voters(work.partition), home) else { continue };
                loads[voters[*home].index()] -= size / cores(voters[*home]);
                let load_with = |at: usize| loads[voters[at].index()] + size / cores(voters[at]);
                let least = (0..voters.len()).min_by(|a, b| load_with(*a).total_cmp(&load_with(*b)));
                let margin = 0.25 / cores(voters[*home]);
                *home = least.filter(|at| load_with(*at) + margin < load_with(*home)).unwrap_or(*home);
                loads[voters[*home].index()] = load_with(*home);
            }
        }
        Homes { sizes, homes, size_for_a_core }
    }

    /// Its place among its bucket's voters. None for a giant.
    pub fn of(&self, position: usize) -> Option<usize> {
        self.homes[position]
    }

    /// How many it would have if all the work were spread evenly.
    pub fn cores_for(&self, position: usize) -> f32 {
        self.sizes[position] / self.size_for_a_core
    }
}

fn rounded_sizes(problem: &Problem) -> Vec<f32> {
    let costs_us = || problem.work.iter().map(|work| work.cost_us);
    let large_us = LARGE_FROM * problem.total_cost_us() / problem.work.len() as f32;
    let ordinary = || costs_us().filter(|cost_us| *cost_us <= large_us);
    let ordinary_us = (ordinary().sum::<f32>() / ordinary().count() as f32).max(large_us / 1000.0);
    let rounded = |size: f32| ((size.log2() * SIZES_IN_A_DOUBLING).round() / SIZES_IN_A_DOUBLING).exp2();
    costs_us().map(|cost_us| if cost_us <= large_us { 1.0 } else { rounded(cost_us / ordinary_us) }).collect()
}
