//! Places a fragment that scans tables: each bucket goes to a worker that has a copy of it.
//!
//! A few buckets each go to their best copy. Many keep to one zone if `width` says so, which takes a third of the
//! instances: each goes to its voter there, unless it is unusually costly or that voter is away or *overloaded* (it
//! would finish long after the zone's others). Otherwise each goes to its *home*, the one voter that usually reads it and
//! so has it cached, unless another would finish clearly sooner. A bucket that is too large for one core is split (`skew`).
//! A fragment that leaves summaries returns to them (`affinity`).
//!
//! Invariant: every bucket goes whole to one worker, or as a complete set of skew splits. If none of its voters can be
//! used, the problem is [`Unplaceable`].

use std::collections::BTreeMap;

use berth_types::{Bucket, BucketMap, SkewSplit, WorkerId, Zone};
use smallvec::SmallVec;

use crate::placement::affinity::Preference;
use crate::placement::homes;
use crate::placement::schedule::{Schedule, Slot, largest_first};
use crate::placement::score::Penalty;
use crate::placement::skew::SkewSplitter;
use crate::placement::width::{self, Span};
use crate::placement::{
    Choice, Health, Problem, Reason, SkewSplitting, Solution, Unplaceable, Width, Work, WorkerView,
};
use crate::tuning::placement::{
    COPYSETS, HOME_LEAD, LARGE_FOR_A_READ_REPLICA, OUTLIER, OVERLOAD, PAYBACK, RELIEVED_ONE_IN, SICK_SLOWDOWN,
};
use crate::tuning::read_replicas::VOTERS_SPARED_FROM;
use crate::tuning::skew::LATE_COPY;

/// Whether there are so few buckets that keeping to one zone would save no instances.
fn is_few(buckets: usize, workers: usize) -> bool {
    buckets < (workers / 2).max(8)
}

/// The cost above which a bucket is worth a read replica's copy. A query that reads all buckets alike favours none.
pub fn notable_us(work: &[Work], workers: usize) -> f32 {
    let mean_us = || work.iter().map(|work| work.cost_us).sum::<f32>() / work.len() as f32;
    if is_few(work.len(), workers) { f32::NEG_INFINITY } else { OUTLIER * mean_us() }
}

pub fn place(
    problem: &Problem,
    map: &BucketMap,
    read_replicas: &BTreeMap<Bucket, Vec<WorkerId>>,
) -> Result<Solution, Unplaceable> {
    let cost_us = problem.total_cost_us();
    let new_instance_us =
        if problem.policy.width == Width::Widest { 0.0 } else { PAYBACK * problem.fixed_cost_us };
    let solver = |new_instance_us, fair_us| Solver {
        problem,
        map,
        read_replicas,
        schedule: Schedule::new(problem, new_instance_us),
        splitter: SkewSplitter::new(problem, fair_us),
        notable_us: notable_us(problem.work, problem.workers.len()),
        mean_us: cost_us / problem.work.len() as f32,
    };
    let everything = || (0..problem.work.len()).collect();
    // Exact only if the workers are alike, but it spares a small query a look at all of them.
    let cores = problem.workers.len() as f32 * problem.workers.first().map_or(1, |view| view.cores) as f32;
    let is_few = is_few(problem.work.len(), problem.workers.len());
    let is_auto = problem.policy.choice == Choice::Tracked && problem.policy.width == Width::Auto;
    let (solver, reason) = if let Some(affinity) = problem.affinity.filter(|_| is_auto) {
        let mut solver = solver(new_instance_us, cost_us / cores.max(1.0));
        solver.return_to(&Preference::new(problem, map, affinity, is_few))?;
        (solver, Reason::Summaries)
    } else if is_few {
        let mut solver = solver(new_instance_us, cost_us / cores.max(1.0));
        solver.choose_each(everything())?;
        (solver, Reason::FewBuckets)
    } else {
        match width::span(problem, cost_us) {
            Span::All(pool) => {
                let mut solver = solver(0.0, pool.run_us(cost_us));
                match problem.policy.choice {
                    Choice::Tracked => solver.keep_home(HOME_LEAD * pool.wait_us() + new_instance_us)?,
                    _ => solver.choose_each(everything())?,
                }
                (solver, if is_auto { Reason::AllZones } else { Reason::Policy })
            }
            Span::Zone { zone, pool, busy } => {
                let mut solver = solver(new_instance_us, pool.run_us(cost_us));
                let outsiders = solver.keep_to(zone)?;
                (solver, Reason::OneZone { busy, outsiders })
            }
        }
    };
    Ok(Solution { instances: solver.schedule.instances(), reason })
}

fn home(map: &BucketMap, bucket: Bucket) -> WorkerId {
    map.voters(bucket)[homes::in_turn(map, bucket)]
}

struct Solver<'a> {
    problem: &'a Problem<'a>,
    map: &'a BucketMap,
    read_replicas: &'a BTreeMap<Bucket, Vec<WorkerId>>,
    schedule: Schedule<'a>,
    splitter: SkewSplitter<'a>,
    mean_us: f32,
    notable_us: f32,
}

impl Solver<'_> {
    /// Gives each bucket to the voter that has its summary, and chooses only where that will not do.
    fn return_to(&mut self, preference: &Preference) -> Result<(), Unplaceable> {
        let all = 0..self.problem.work.len();
        let mut place = |position| match self.is_shared(&self.problem.work[position]) {
            true => self.share_large(Some(preference), position),
            false => self.return_one(preference, position),
        };
        let open = all.filter(|position| place(*position).is_none()).collect();
        self.choose_each(open)
    }

    /// Its voters are too few for it, so each fragment has another of its copies, or several. `None` if it has placed nothing.
    ///
    /// No copy's cache holds all of it. So split `i` of `n` goes to a copy whose place is `i` modulo `n`, which is its *stripe*.
    /// Since `n` is a power of two, a copy reads the same eighth of a year as of five years, or half of that.
    fn share_large(&mut self, preference: Option<&Preference>, position: usize) -> Option<()> {
        let (problem, work) = (self.problem, &self.problem.work[position]);
        let copies = self.copies(work);
        let up = || copies.iter().copied().filter(|worker| problem.health(*worker) == Health::Up);
        let cores = up().map(|worker| problem.workers[worker.index()].cores).sum();
        let Some(splits) = self.splitter.split_large(work, cores) else {
            let slot = self.schedule.slot(preference?.of_copies(position, up())?);
            self.schedule.give(position, slot);
            return Some(());
        };
        let keeps_summaries = problem.affinity.is_some_and(|it| it.splits_keep_summaries)
            && (problem.splits_by_position || splits.of <= SkewSplit::WITH_SUMMARIES_MAX);
        let stripes = copies.len().min(splits.of.into());
        let cold_cache_us = if problem.splits_by_position { splits.each_us } else { 0.0 };
        for split in splits.iter() {
            let stripe = usize::from(split.index) % stripes;
            let its_own = copies.iter().copied().skip(stripe).step_by(stripes);
            let with_penalty = |(place, worker): (usize, &WorkerId)| {
                let cold_cache_us = if place % stripes == stripe { 0.0 } else { cold_cache_us };
                (*worker, Penalty { cold_cache_us, recent_load_us: 0.0 })
            };
            let slot = match preference
                .filter(|_| keeps_summaries)
                .and_then(|it| it.of_copies(position, its_own))
            {
                Some(worker) => self.schedule.slot(worker),
                None => {
                    let candidates = copies.iter().enumerate().map(with_penalty);
                    self.schedule.best(candidates, splits.each_us, split.index.into()).expect("some are up")
                }
            };
            self.schedule.give_skew_split(split, splits.each_us, slot);
        }
        Some(())
    }

    fn is_shared(&self, work: &Work) -> bool {
        !work.may_be_copied && self.read_replicas.contains_key(&work.partition)
    }

    /// `None` if it has placed nothing.
    fn return_one(&mut self, preference: &Preference, position: usize) -> Option<()> {
        let (work, voter) = (&self.problem.work[position], preference.of(position)?);
        let (miss_us, threshold_us) =
            (self.problem.affinity?.miss_factor * work.cost_us, self.splitter.threshold_us());
        let wanted = match preference.skew_splits(position).filter(|_| threshold_us.is_finite()) {
            None if work.cost_us > threshold_us => return None,
            wanted => wanted.unwrap_or(1),
        };
        let Some(skew_splits) = self.splitter.split_evenly(work, wanted, miss_us) else {
            let slot = self.schedule.slot(voter);
            self.schedule.give(position, slot);
            return Some(());
        };
        for skew_split in skew_splits.iter() {
            let slot =
                self.schedule.slot(preference.of_skew_split(position, skew_split.index).unwrap_or(voter));
            self.schedule.give_skew_split(skew_split, skew_splits.each_us, slot);
        }
        Some(())
    }

    /// Gives each bucket to its voter in `zone`, and chooses only where that will not do. Returns how many
    /// workers of other zones it brought in.
    fn keep_to(&mut self, zone: Zone) -> Result<usize, Unplaceable> {
        let problem = self.problem;
        let inside = |worker: WorkerId| problem.workers[worker.index()].zone == zone;
        let slot = |worker| {
            (inside(worker) && problem.health(worker) == Health::Up).then(|| self.schedule.slot(worker))
        };
        let slots: Vec<Option<Slot>> = problem.everyone().map(slot).collect();
        let ordinary_us = self.splitter.threshold_us().min(self.notable_us);
        let mut open = Vec::new();
        for (position, work) in problem.work.iter().enumerate() {
            let mut voters =
                self.map.voters(work.partition).iter().filter_map(|voter| *slots.get(voter.index())?);
            match (voters.next(), voters.next()) {
                (Some(slot), None) if work.cost_us <= ordinary_us => self.schedule.give(position, slot),
                _ => open.push(position),
            }
        }
        let overloaded = self.overloaded();
        if !overloaded.is_empty() {
            open.extend(self.schedule.take_back(&overloaded));
        }
        self.choose_each(open)?;
        Ok(self
            .schedule
            .planned()
            .iter()
            .filter(|planned| planned.parts > 0 && !inside(planned.worker))
            .count())
    }

    /// Gives each bucket to its home, and then moves those for which another voter would finish `lead_us` sooner. It takes
    /// them in order, so a worker that is behind always sheds the same ones.
    fn keep_home(&mut self, lead_us: f32) -> Result<(), Unplaceable> {
        let (Problem { work, .. }, map) = (*self.problem, self.map);
        let ordinary_us = self.splitter.threshold_us().min(self.notable_us);
        let (ordinary, large): (Vec<usize>, _) =
            (0..work.len()).partition(|position| work[*position].cost_us <= ordinary_us);
        for &position in &ordinary {
            let slot = self.schedule.slot(home(map, work[position].partition));
            self.schedule.give(position, slot);
        }
        self.choose_each(large)?;
        // Twice, since a worker that has taken buckets over may then have to shed its own.
        for &position in ordinary.iter().chain(&ordinary) {
            let Work { partition, cost_us, .. } = work[position];
            let penalty = |voter: &WorkerId| {
                let cold_cache_us = if *voter == home(map, partition) { 0.0 } else { lead_us };
                (*voter, Penalty { cold_cache_us, recent_load_us: 0.0 })
            };
            self.schedule.take(position);
            let slot =
                self.schedule.best(map.voters(partition).iter().map(penalty), cost_us, partition.into());
            self.schedule.give(position, slot.ok_or(Unplaceable { partition: Some(partition) })?);
        }
        Ok(())
    }

    /// The few workers that would finish long after the others, because of their backlog, speed or assignment.
    fn overloaded(&self) -> Vec<Slot> {
        let used = self.schedule.planned().iter().enumerate().filter(|(_, planned)| planned.parts > 0);
        let mut finishes: Vec<(f32, Slot)> =
            used.map(|(slot, planned)| (planned.finish_us(), slot)).collect();
        finishes.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let Some(last) = finishes.len().checked_sub(1) else { return Vec::new() };
        let (middle_us, upper_us) = (finishes[last / 2].0, finishes[last * 3 / 4].0);
        // Where loads scatter widely, a late worker is not an outlier.
        let usual_us = (OVERLOAD * middle_us).max(middle_us + 4.0 * (upper_us - middle_us));
        // Its buckets go to their other voters. Each is one more instance, which matters as far as there are queues.
        let instance_us = PAYBACK * self.problem.fixed_cost_us;
        let instances_us = instance_us * COPYSETS.min(finishes.len()) as f32;
        let limit_us = usual_us + (PAYBACK * usual_us).clamp(instance_us, instances_us);
        // A sick worker is always among the latest, and must not use up the relief of those with a queue.
        let sick = self.schedule.planned().iter().filter(|planned| {
            planned.parts > 0 && self.problem.workers[planned.worker.index()].slowdown >= SICK_SLOWDOWN
        });
        let most = 1 + last / RELIEVED_ONE_IN;
        let latest = finishes.iter().rev().take(most + sick.take(most).count());
        latest.filter(|(finish_us, _)| *finish_us > limit_us).map(|(_, slot)| *slot).collect()
    }

    fn choose_each(&mut self, mut positions: Vec<usize>) -> Result<(), Unplaceable> {
        let large_us = self.splitter.threshold_us().min(1.5 * self.mean_us);
        let large = largest_first(self.problem, &mut positions, large_us);
        for (rank, position) in positions.into_iter().enumerate() {
            if rank >= large || !self.split(position, rank) {
                self.choose(position)?;
            }
        }
        Ok(())
    }

    fn choose(&mut self, position: usize) -> Result<(), Unplaceable> {
        let work = &self.problem.work[position];
        let voters = self.map.voters(work.partition);
        let salt = u64::from(work.partition);
        let slot = if work.cost_us <= self.notable_us {
            self.schedule.best(voters.iter().map(|voter| (*voter, Penalty::default())), work.cost_us, salt)
        } else {
            self.schedule.best(self.copies_with_penalties(work).into_iter(), work.cost_us, salt)
        };
        self.schedule.give(position, slot.ok_or(Unplaceable { partition: Some(work.partition) })?);
        Ok(())
    }

    /// The copies of a bucket that stands out, each with what speaks against it besides its queue.
    fn copies_with_penalties(&self, work: &Work) -> SmallVec<[(WorkerId, Penalty); 8]> {
        let Problem { workers, fixed_cost_us, .. } = *self.problem;
        let (voters, copies) = (self.map.voters(work.partition), self.copies(work));
        let home = home(self.map, work.partition);
        let cold_voter_us = if copies.len() > voters.len() { 0.0 } else { fixed_cost_us / 2.0 };
        // A read replica may first have to fetch or decode the bucket, which for a large one takes as long again.
        let cold_read_replica_us = (work.cost_us - LARGE_FOR_A_READ_REPLICA * fixed_cost_us).max(0.0);
        let recent_us =
            |worker: &WorkerId| workers.get(worker.index()).map_or(0.0, WorkerView::recent_load_us);
        let least_us = copies.iter().map(recent_us).fold(f32::INFINITY, f32::min);
        // Recent work never outweighs one more read of this bucket, or all queries would rush to the idlest copy.
        let cap_us = work.cost_us + fixed_cost_us;
        let penalty = |worker: &WorkerId| {
            let excess_us = recent_us(worker) - least_us;
            let cold_cache_us = match voters.contains(worker) {
                _ if *worker == home => 0.0,
                true => cold_voter_us,
                false => cold_read_replica_us,
            };
            Penalty { cold_cache_us, recent_load_us: cap_us * excess_us / (excess_us + cap_us) }
        };
        copies.iter().map(|worker| (*worker, penalty(worker))).collect()
    }

    /// Places the work in skew splits, if it is worth splitting.
    fn split(&mut self, position: usize, rank: usize) -> bool {
        let problem = self.problem;
        let work = &problem.work[position];
        if work.cost_us <= self.splitter.threshold_us() {
            return false;
        }
        if self.is_shared(work) && problem.policy.skew_splitting == SkewSplitting::Auto {
            return self.share_large(None, position).is_some();
        }
        let mut copies = self.copies(work);
        copies.retain(|worker| problem.health(*worker) == Health::Up);
        let views = copies.iter().map(|worker| &problem.workers[worker.index()]);
        let Some(wait_us) = views.clone().map(|view| view.wait_us()).reduce(f32::min) else { return false };
        let cores = views.map(|view| view.cores).sum();
        let Some(skew_splits) = self.splitter.split(work, rank, cores, wait_us) else { return false };
        // Skew splits keep to the first copies that have cores enough, whose caches are then warm. A later copy may
        // never have been fetched, and the later it is the likelier that is. But queues on the first copies mean
        // that the bucket is in demand, and needs all that it has.
        let first = copies.iter().take(skew_splits.of.into());
        let queued_us: f32 = first.map(|worker| problem.workers[worker.index()].wait_us()).sum();
        let late_copy = if queued_us < skew_splits.each_us { LATE_COPY } else { 0.0 };
        let cold = |cold_cache_us| Penalty { cold_cache_us, recent_load_us: 0.0 };
        let (mut candidates, mut cores_before) = (Vec::new(), 0u32);
        for &worker in &copies {
            let spare = cores_before.checked_sub(u32::from(skew_splits.of));
            let lateness =
                spare.map_or(0.0, |spare| 1.0 + spare as f32 / f32::from(skew_splits.of) * late_copy);
            candidates.push((worker, cold(lateness * skew_splits.each_us)));
            cores_before += problem.workers[worker.index()].cores;
        }
        let read_replicas = self.splitter.read_replicas(
            work.partition,
            skew_splits.read_replicas,
            self.map.voters(work.partition),
            &copies,
        );
        candidates.extend(
            read_replicas.into_iter().map(|read_replica| (read_replica, cold(skew_splits.each_us / 4.0))),
        );
        for skew_split in skew_splits.iter() {
            let salt = u64::from(skew_split.index) << 32 | u64::from(work.partition);
            let slot = self
                .schedule
                .best(candidates.iter().copied(), skew_splits.each_us, salt)
                .expect("a voter is up");
            self.schedule.give_skew_split(skew_split, skew_splits.each_us, slot);
        }
        true
    }

    /// The voters, and the bucket's read replicas for as long as a voter is there to bring them up to date.
    fn copies(&self, work: &Work) -> SmallVec<[WorkerId; 8]> {
        let (problem, voters) = (self.problem, self.map.voters(work.partition));
        let is_up = |worker: &WorkerId| problem.health(*worker) == Health::Up;
        let Some(read_replicas) =
            self.read_replicas.get(&work.partition).filter(|_| voters.iter().any(is_up))
        else {
            return voters.into();
        };
        if !work.may_be_copied {
            let is_well =
                |it: &&WorkerId| problem.workers.get(it.index()).is_some_and(|it| it.health == Health::Up);
            // What two of them have refused, such as an old version, all may. The tries must not run out among them.
            if problem.avoid.iter().filter(|it| read_replicas.contains(it)).filter(is_well).count() > 1 {
                return voters.into();
            }
            if read_replicas.iter().filter(|it| is_up(it)).count() >= VOTERS_SPARED_FROM * voters.len() {
                return read_replicas.as_slice().into();
            }
        }
        voters.iter().chain(read_replicas).copied().collect()
    }
}
