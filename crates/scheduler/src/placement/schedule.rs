//! The choices made so far for one problem, and when each worker would finish because of them.
//!
//! This is list scheduling: work is taken costliest first, and each goes to the candidate that would finish it soonest.
//! Every choice is charged before the next is made. Costs of 5, 4 and 3 on two idle workers end as 5 and 4 + 3.

use berth_types::hash::mix;
use berth_types::{Assignment, SkewSplit, WorkerId};

use crate::placement::score::{Penalty, Score};
use crate::placement::{Choice, Health, Instance, Problem};

/// A worker's position in the schedule. Only workers that are looked at get one, so that a small problem
/// stays cheap in a large cluster.
pub type Slot = usize;

const NOBODY: u32 = u32::MAX;

pub struct Schedule<'a> {
    problem: &'a Problem<'a>,
    /// As in [`Score`].
    new_instance_us: f32,
    slot_of: Vec<u32>,
    planned: Vec<WorkerPlan>,
    /// For each of the problem's work, the slot that has it whole.
    whole: Vec<u32>,
    skew_splits: Vec<(Slot, SkewSplit)>,
}

/// What one worker has been given so far.
pub struct WorkerPlan {
    pub worker: WorkerId,
    pub health: Health,
    /// When it would finish an instance with an empty assignment.
    start_us: f32,
    /// Time taken for each microsecond of cost.
    pub time_per_cost: f32,
    cost_us: f32,
    pub parts: u32,
}

impl WorkerPlan {
    pub fn finish_us(&self) -> f32 {
        self.start_us + self.cost_us * self.time_per_cost
    }
}

impl<'a> Schedule<'a> {
    pub fn new(problem: &'a Problem<'a>, new_instance_us: f32) -> Schedule<'a> {
        Schedule {
            problem,
            new_instance_us,
            slot_of: vec![NOBODY; problem.workers.len() + 1],
            planned: Vec::new(),
            whole: vec![NOBODY; problem.work.len()],
            skew_splits: Vec::new(),
        }
    }

    #[inline]
    pub fn slot(&mut self, worker: WorkerId) -> Slot {
        // All unknown workers share the last entry, which is down.
        let index = worker.index().min(self.problem.workers.len());
        if self.slot_of[index] == NOBODY {
            self.slot_of[index] = self.planned.len() as u32;
            self.open_slot(worker);
        }
        self.slot_of[index] as Slot
    }

    #[cold]
    fn open_slot(&mut self, worker: WorkerId) {
        let problem = self.problem;
        let (start_us, time_per_cost) = problem.workers.get(worker.index()).map_or((0.0, 1.0), |view| {
            // Coordinators that see the same loads must not break ties the same way.
            let tie_break = (mix(problem.seed ^ u64::from(worker.0)) >> 54) as f32 / 1024.0;
            let fixed_us = problem.fixed_cost_us * (view.slowdown + tie_break / 8.0);
            (view.wait_us() + fixed_us, 1.0 / view.speed())
        });
        let health = problem.health(worker);
        self.planned.push(WorkerPlan { worker, health, start_us, time_per_cost, cost_us: 0.0, parts: 0 });
    }

    pub fn planned(&self) -> &[WorkerPlan] {
        &self.planned
    }

    /// The candidate with the lowest [`Score`] for work of `cost_us`, unless all are down. `salt` tells this choice
    /// from the problem's others.
    #[inline]
    pub fn best(
        &mut self,
        candidates: impl Iterator<Item = (WorkerId, Penalty)>,
        cost_us: f32,
        salt: u64,
    ) -> Option<Slot> {
        let scored = candidates.map(|(worker, penalty)| {
            let slot = self.slot(worker);
            (slot, self.score(&self.planned[slot], penalty, cost_us, salt))
        });
        let (slot, score) = scored.min_by(|(_, one), (_, other)| one.compare(other))?;
        (score.health != Health::Down).then_some(slot)
    }

    #[inline]
    fn score(&self, planned: &WorkerPlan, penalty: Penalty, cost_us: f32, salt: u64) -> Score {
        let WorkerPlan { worker, health, .. } = *planned;
        let baseline =
            |finish_us| Score { health, finish_us, new_instance_us: 0.0, penalty: Penalty::default() };
        match self.problem.policy.choice {
            Choice::Tracked => Score {
                health,
                finish_us: planned.finish_us() + cost_us * planned.time_per_cost,
                new_instance_us: if planned.parts == 0 { self.new_instance_us } else { 0.0 },
                penalty,
            },
            Choice::Random => {
                baseline((mix(mix(self.problem.seed ^ salt) ^ u64::from(worker.0)) >> 40) as f32)
            }
            Choice::LeastLoaded => {
                let view = self.problem.workers.get(worker.index());
                baseline(view.map_or(0.0, |view| view.wait_us()) + worker.0 as f32 / 1024.0)
            }
        }
    }

    /// Gives the problem's work at `position` to `slot`, unsplit.
    #[inline]
    pub fn give(&mut self, position: usize, slot: Slot) {
        assert_eq!(self.whole[position], NOBODY, "work is given once");
        self.whole[position] = slot as u32;
        self.charge(slot, self.problem.work[position].cost_us);
    }

    pub fn give_skew_split(&mut self, skew_split: SkewSplit, cost_us: f32, slot: Slot) {
        self.skew_splits.push((slot, skew_split));
        self.charge(slot, cost_us);
    }

    #[inline]
    fn charge(&mut self, slot: Slot, cost_us: f32) {
        self.planned[slot].cost_us += cost_us;
        self.planned[slot].parts += 1;
    }

    /// Undoes [`Schedule::give`].
    #[inline]
    pub fn take(&mut self, position: usize) {
        let planned = &mut self.planned[std::mem::replace(&mut self.whole[position], NOBODY) as Slot];
        planned.cost_us -= self.problem.work[position].cost_us;
        planned.parts -= 1;
    }

    /// Undoes [`Schedule::give`] for all that `slots` have, and returns its positions.
    pub fn take_back(&mut self, slots: &[Slot]) -> Vec<usize> {
        let is_theirs = |position: &usize| slots.contains(&(self.whole[*position] as Slot));
        let positions: Vec<usize> = (0..self.whole.len()).filter(is_theirs).collect();
        positions.iter().for_each(|position| self.take(*position));
        positions
    }

    pub fn instances(self) -> Vec<Instance> {
        let assignment = |planned: &WorkerPlan| Assignment {
            whole: Vec::with_capacity(planned.parts as usize),
            skew_splits: Vec::new(),
        };
        let mut assignments: Vec<Assignment> = self.planned.iter().map(assignment).collect();
        for (work, slot) in self.problem.work.iter().zip(self.whole).filter(|(_, slot)| *slot != NOBODY) {
            match work.skew_split {
                Some(skew_split) => assignments[slot as Slot].skew_splits.push(skew_split),
                None => assignments[slot as Slot].whole.push(work.partition),
            }
        }
        for (slot, skew_split) in self.skew_splits {
            assignments[slot].skew_splits.push(skew_split);
        }
        let used = self.planned.iter().zip(assignments).filter(|(planned, _)| planned.parts > 0);
        used.map(|(planned, mut assignment)| {
            assignment.skew_splits.sort_unstable();
            let cost_us = (planned.cost_us + self.problem.fixed_cost_us) as u64;
            Instance { worker: planned.worker, assignment, cost_us }
        })
        .collect()
    }
}

/// Moves the positions of work that costs over `large_us` to the front, largest first, and counts them.
/// The order of the rest hardly changes the balance, and sorting it would double the solver's time.
pub fn largest_first(problem: &Problem, positions: &mut Vec<usize>, large_us: f32) -> usize {
    let cost_us = |position: &usize| problem.work[*position].cost_us;
    let mut large: Vec<usize> = positions.extract_if(.., |position| cost_us(position) > large_us).collect();
    large.sort_by(|a, b| cost_us(b).total_cmp(&cost_us(a)));
    let count = large.len();
    positions.splice(..0, large);
    count
}
