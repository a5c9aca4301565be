//! Work whose input comes over exchanges, to as many workers as it pays for.

use berth_plan::{Share, WorkerId};

use crate::cutting::Knife;
use crate::tally::{Seat, Tally, largest_first};
use crate::width::{self, Pool};
use crate::{Choice, Health, Instance, Problem, Reason, Solution, Unplaceable, Width};

pub fn place(problem: &Problem, prefer: &[WorkerId]) -> Result<Solution, Unplaceable> {
    let candidates = candidates(problem, prefer).ok_or(Unplaceable { unit: None })?;
    let mut tally = Tally::new(problem, 0.0);
    if problem.work.is_empty() {
        let seat = tally.best(candidates.iter().map(|worker| (*worker, 0.0)), 0.0, 0).expect("a candidate");
        let (worker, cost_us) = (tally.accounts()[seat].worker, problem.fixed_cost_us as u64);
        let instances = vec![Instance { worker, share: Share::default(), cost_us }];
        return Ok(Solution { instances, reason: Reason::Once });
    }
    let cost_us = problem.total_cost_us();
    let width = width::instances(problem, Pool::of(problem, candidates.iter().copied()), cost_us);
    let chosen = soonest(problem, &mut tally, &candidates, width, cost_us / width as f32);

    let pool = Pool::of(problem, chosen.iter().copied());
    let cores = chosen.iter().map(|worker| problem.workers[worker.index()].cores).sum();
    let knife = Knife::new(problem, pool.run_us(cost_us));
    let mut positions = (0..problem.work.len()).collect();
    let large = largest_first(problem, &mut positions, knife.spares_us().min(cost_us / width as f32 / 4.0));
    let everyone = || chosen.iter().map(|worker| (*worker, 0.0));
    for (rank, &position) in positions[..large].iter().enumerate() {
        let work = &problem.work[position];
        let salt = u64::from(work.unit);
        if let Some(pieces) = knife.cut(work, rank, cores, pool.wait_us()) {
            for piece in pieces.iter() {
                let seat = tally.best(everyone(), pieces.each_us, u64::from(piece.index) << 32 | salt);
                tally.give_piece(piece, pieces.each_us, seat.expect("a candidate"));
            }
        } else {
            let seat = tally.best(everyone(), work.cost_us, salt);
            tally.give(position, seat.expect("a candidate"));
        }
    }
    deal_runs(problem, &mut tally, &chosen, &positions[large..]);

    let chose = problem.policy.width == Width::Auto;
    let reason = if chose { Reason::ByCost { of: candidates.len() } } else { Reason::Policy };
    Ok(Solution { instances: tally.instances(), reason })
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
    tally: &mut Tally,
    candidates: &[WorkerId],
    count: usize,
    cost_us: f32,
) -> Vec<WorkerId> {
    let mut rank = |worker: WorkerId| {
        let seat = tally.seat(worker);
        let account = &tally.accounts()[seat];
        match problem.policy.choice {
            Choice::Random => (berth_plan::hash::mix(problem.seed ^ u64::from(worker.0)) >> 40) as f32,
            Choice::Ledger | Choice::LeastLoaded => account.finish_us() + cost_us * account.pace,
        }
    };
    let mut ranked: Vec<_> = candidates.iter().map(|worker| (rank(*worker), *worker)).collect();
    ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
    ranked.into_iter().take(count).map(|(_, worker)| worker).collect()
}

/// Gives each worker one run of neighbouring units, which a producer can send as one slice, so long that
/// all finish together.
fn deal_runs(problem: &Problem, tally: &mut Tally, workers: &[WorkerId], positions: &[usize]) {
    let mut seats: Vec<Seat> = workers.iter().map(|worker| tally.seat(*worker)).collect();
    let accounts = tally.accounts();
    // The widest policy uses every worker, however far behind some are.
    let levelled = problem.policy.choice == Choice::Ledger && problem.policy.width != Width::Widest;
    let finish_us = |seat: Seat| if levelled { f64::from(accounts[seat].finish_us()) } else { 0.0 };
    let speed = |seat: Seat| 1.0 / f64::from(accounts[seat].pace);
    // Units that cost nothing still take their turn.
    let weight = |position: usize| f64::from(problem.work[position].cost_us).max(1e-3);
    seats.sort_by(|a, b| finish_us(*a).total_cmp(&finish_us(*b)));

    // Pour the work over the workers' finishing times, as water over uneven ground.
    let mut volume_us: f64 = positions.iter().map(|position| weight(*position)).sum();
    let (mut area, mut wet) = (0.0, 0);
    while wet < seats.len() && (wet == 0 || volume_us / area > finish_us(seats[wet])) {
        volume_us += finish_us(seats[wet]) * speed(seats[wet]);
        area += speed(seats[wet]);
        wet += 1;
    }
    let quota_us = |seat: &Seat| (volume_us / area - finish_us(*seat)) * speed(*seat);
    let quotas_us: Vec<f64> = seats[..wet].iter().map(quota_us).collect();

    let (mut turn, mut room_us) = (0, quotas_us[0]);
    for &position in positions {
        while room_us < weight(position) / 2.0 && turn + 1 < wet {
            turn += 1;
            room_us += quotas_us[turn];
        }
        room_us -= weight(position);
        tally.give(position, seats[turn]);
    }
}
