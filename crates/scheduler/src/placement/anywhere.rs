//! Places a fragment whose input comes over exchanges, and which can therefore run on any worker.
//!
//! It takes as many workers as the cost pays for (`width`), and divides the partitions by *water-filling*: each
//! worker gets as much as brings it to one common finishing time. With backlogs of 0, 10 and 50 ms, 30 ms of work
//! is dealt as 20, 10 and none.

use berth_types::{Assignment, WorkerId};

use crate::placement::schedule::{Schedule, Slot, largest_first};
use crate::placement::score::Penalty;
use crate::placement::skew::SkewSplitter;
use crate::placement::width::{self, Pool};
use crate::placement::{Choice, Health, Instance, Problem, Reason, Solution, Unplaceable, Width};

pub fn place(problem: &Problem, prefer: &[WorkerId]) -> Result<Solution, Unplaceable> {
    let candidates = candidates(problem, prefer).ok_or(Unplaceable { partition: None })?;
    let mut schedule = Schedule::new(problem, 0.0);
    if problem.work.is_empty() {
        let slot = schedule
            .best(candidates.iter().map(|worker| (*worker, Penalty::default())), 0.0, 0)
            .expect("a candidate");
        let (worker, cost_us) = (schedule.planned()[slot].worker, problem.fixed_cost_us as u64);
        let instances = vec![Instance { worker, assignment: Assignment::default(), cost_us }];
        return Ok(Solution { instances, reason: Reason::Once });
    }
    let cost_us = problem.total_cost_us();
    let width = width::instances(problem, Pool::of(problem, candidates.iter().copied()), cost_us);
    let chosen = soonest(problem, &mut schedule, &candidates, width, cost_us / width as f32);

    let pool = Pool::of(problem, chosen.iter().copied());
    let cores = chosen.iter().map(|worker| problem.workers[worker.index()].cores).sum();
    let splitter = SkewSplitter::new(problem, pool.run_us(cost_us));
    let mut positions = (0..problem.work.len()).collect();
    let large =
        largest_first(problem, &mut positions, splitter.threshold_us().min(cost_us / width as f32 / 4.0));
    let everyone = || chosen.iter().map(|worker| (*worker, Penalty::default()));
    for (rank, &position) in positions[..large].iter().enumerate() {
        let work = &problem.work[position];
        let salt = u64::from(work.partition);
        if let Some(skew_splits) = splitter.split(work, rank, cores, pool.wait_us()) {
            for skew_split in skew_splits.iter() {
                let slot =
                    schedule.best(everyone(), skew_splits.each_us, u64::from(skew_split.index) << 32 | salt);
                schedule.give_skew_split(skew_split, skew_splits.each_us, slot.expect("a candidate"));
            }
        } else {
            let slot = schedule.best(everyone(), work.cost_us, salt);
            schedule.give(position, slot.expect("a candidate"));
        }
    }
    deal_runs(problem, &mut schedule, &chosen, &positions[large..]);

    let chose = problem.policy.width == Width::Auto;
    let reason = if chose { Reason::ByCost { of: candidates.len() } } else { Reason::Policy };
    Ok(Solution { instances: schedule.instances(), reason })
}

/// The preferred workers that are up, or else the best that there are.
fn candidates(problem: &Problem, prefer: &[WorkerId]) -> Option<Vec<WorkerId>> {
    let mut preferred: Vec<_> = prefer.iter().copied().filter(|w| problem.health(*w) == Health::Up).collect();
    if !preferred.is_empty() {
        preferred.sort_unstable();
        preferred.dedup();
        return Some(preferred);
    }
    [Health::Up, Health::Suspect]
        .into_iter()
        .map(|health| {
            problem.everyone().filter(|worker| problem.health(*worker) == health).collect::<Vec<_>>()
        })
        .find(|workers| !workers.is_empty())
}

/// The `count` candidates that would be first to finish `cost_us`, in that order.
fn soonest(
    problem: &Problem,
    schedule: &mut Schedule,
    candidates: &[WorkerId],
    count: usize,
    cost_us: f32,
) -> Vec<WorkerId> {
    let mut rank = |worker: WorkerId| {
        let slot = schedule.slot(worker);
        let planned = &schedule.planned()[slot];
        match problem.policy.choice {
            Choice::Random => (berth_types::hash::mix(problem.seed ^ u64::from(worker.0)) >> 40) as f32,
            Choice::Tracked | Choice::LeastLoaded => planned.finish_us() + cost_us * planned.time_per_cost,
        }
    };
    let mut ranked: Vec<_> = candidates.iter().map(|worker| (rank(*worker), *worker)).collect();
    ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
    ranked.into_iter().take(count).map(|(_, worker)| worker).collect()
}

/// Gives each worker one run of neighbouring partitions, which a producer can send as one slice, so long that
/// all finish together.
fn deal_runs(problem: &Problem, schedule: &mut Schedule, workers: &[WorkerId], positions: &[usize]) {
    let mut slots: Vec<Slot> = workers.iter().map(|worker| schedule.slot(*worker)).collect();
    let planned = schedule.planned();
    // The widest policy uses every worker, however far behind some are.
    let levelled = problem.policy.choice == Choice::Tracked && problem.policy.width != Width::Widest;
    let finish_us = |slot: Slot| if levelled { f64::from(planned[slot].finish_us()) } else { 0.0 };
    let speed = |slot: Slot| 1.0 / f64::from(planned[slot].time_per_cost);
    // Partitions that cost nothing must still be dealt out.
    let weight = |position: usize| f64::from(problem.work[position].cost_us).max(1e-3);
    slots.sort_by(|a, b| finish_us(*a).total_cmp(&finish_us(*b)));

    // Pour the work over the workers' finishing times, as water over uneven ground.
    let mut volume_us: f64 = positions.iter().map(|position| weight(*position)).sum();
    let (mut area, mut wet) = (0.0, 0);
    while wet < slots.len() && (wet == 0 || volume_us / area > finish_us(slots[wet])) {
        volume_us += finish_us(slots[wet]) * speed(slots[wet]);
        area += speed(slots[wet]);
        wet += 1;
    }
    let quota_us = |slot: &Slot| (volume_us / area - finish_us(*slot)) * speed(*slot);
    let quotas_us: Vec<f64> = slots[..wet].iter().map(quota_us).collect();

    let (mut turn, mut room_us) = (0, quotas_us[0]);
    for &position in positions {
        while room_us < weight(position) / 2.0 && turn + 1 < wet {
            turn += 1;
            room_us += quotas_us[turn];
        }
        room_us -= weight(position);
        schedule.give(position, slots[turn]);
    }
}
