//! A fragment's *width*: how many workers its cost pays for.
//!
//! One more instance shortens the fragment, but adds a fixed cost for which every query queues. So it must save several
//! times that cost. A scan of 200 ms over 600 one-core workers takes 1 ms on the 200 of one zone, and keeps to
//! them. A scan of 60 s takes 300 ms there and 100 ms on all, and uses all.
//!
//! Every instance is also sent the fragment's broadcasts. With 4 MB of those, a scan of 10 s keeps to one zone, and saves 1.6 GB.

use berth_types::{WorkerId, Zone};

use crate::placement::{Choice, Health, Problem, Width};
use crate::tuning::placement::{PAYBACK, SERIAL_PART, WORK_FOR_ALL_MIN};

/// Some workers, added up.
#[derive(Debug, Clone, Copy, Default)]
pub struct Pool {
    pub workers: usize,
    pub speed: f32,
    backlog_us: f32,
    recent_load_us: f32,
}

pub enum Span {
    Zone { zone: Zone, pool: Pool, busy: bool },
    All(Pool),
}

impl Pool {
    pub fn of(problem: &Problem, workers: impl Iterator<Item = WorkerId>) -> Pool {
        let mut pool = Pool::default();
        workers.for_each(|worker| pool.add(problem, worker));
        pool
    }

    fn add(&mut self, problem: &Problem, worker: WorkerId) {
        let view = &problem.workers[worker.index()];
        self.workers += 1;
        self.speed += view.speed();
        self.backlog_us += view.backlog_us as f32;
        self.recent_load_us += view.recent_load_us();
    }

    pub fn wait_us(&self) -> f32 {
        self.run_us(self.backlog_us)
    }

    /// How long `cost_us` takes if it is spread evenly.
    pub fn run_us(&self, cost_us: f32) -> f32 {
        cost_us / self.speed.max(f32::MIN_POSITIVE)
    }
}

/// Any one zone covers a table with a fraction of the instances. But it has only one voter of each bucket, so its
/// slowest worker sets the pace. Only light scans keep to it, unless the others would save more than the time in queues,
/// and scans that it would finish before the others had been started.
pub fn span(problem: &Problem, cost_us: f32) -> Span {
    let (mut all, mut zones) = (Pool::default(), Vec::<Pool>::new());
    for worker in problem.everyone().filter(|worker| problem.health(*worker) == Health::Up) {
        let zone = usize::from(problem.workers[worker.index()].zone.0);
        if zones.len() <= zone {
            zones.resize(zone + 1, Pool::default());
        }
        zones[zone].add(problem, worker);
        all.add(problem, worker);
    }
    let usable = (0..zones.len()).filter(|zone| zones[*zone].workers > 0);
    let finish_us = |zone: usize| {
        let tie_break = (berth_types::hash::mix(!problem.seed ^ zone as u64) >> 54) as f32 / 1024.0;
        let pool = &zones[zone];
        let handicap_us = pool.recent_load_us / pool.workers as f32 + tie_break * problem.fixed_cost_us;
        pool.wait_us() + pool.run_us(cost_us) + handicap_us
    };
    let Some(zone) = usable.min_by(|a, b| finish_us(*a).total_cmp(&finish_us(*b))) else {
        return Span::All(all);
    };
    let pool = zones[zone];
    let saved_us = pool.run_us(cost_us) - all.run_us(cost_us);
    let price_us = PAYBACK * problem.fixed_cost_us + dispatch_us(problem, all.workers - pool.workers);
    let narrow = match (problem.policy.choice, problem.policy.width) {
        (Choice::Tracked, Width::Auto) => {
            is_narrow(problem, cost_us, [pool.workers, all.workers], saved_us, all.wait_us())
        }
        (Choice::Tracked, Width::Narrowest) => true,
        _ => false,
    };
    if narrow {
        Span::Zone { zone: Zone(zone as u16), pool, busy: saved_us > price_us }
    } else {
        Span::All(all)
    }
}

/// The same choice for an idle cluster of so many `zones`, which is alike for every run.
pub fn suits_one_zone(problem: &Problem, cost_us: f32, zones: usize) -> bool {
    let (workers, cores) =
        (problem.workers.len(), problem.workers.first().map_or(1, |view| view.cores.max(1)));
    let saved_us = cost_us * (zones - 1) as f32 / (workers as f32 * cores as f32);
    is_narrow(problem, cost_us, [workers / zones, workers], saved_us, 0.0)
}

/// `saved_us` is what running on `all` workers saves over running on `few`.
fn is_narrow(problem: &Problem, cost_us: f32, [few, all]: [usize; 2], saved_us: f32, wait_us: f32) -> bool {
    let is_light = cost_us < WORK_FOR_ALL_MIN * problem.instance_us() * all as f32;
    saved_us
        <= dispatch_us(problem, all - few)
            + if is_light { PAYBACK * problem.fixed_cost_us + wait_us } else { 0.0 }
}

fn dispatch_us(problem: &Problem, instances: usize) -> f32 {
    SERIAL_PART * problem.instance_us() * instances as f32
}

/// How many of `pool` should share work that can run anywhere.
pub fn instances(problem: &Problem, pool: Pool, cost_us: f32) -> usize {
    let least_run_us = (2.0 * PAYBACK * problem.fixed_cost_us).max(pool.wait_us() / 2.0);
    let alone_us = pool.run_us(cost_us) * pool.workers as f32;
    // Past this, dispatching one more takes longer than it saves.
    let fastest = (alone_us / (SERIAL_PART * problem.instance_us())).sqrt();
    match problem.policy.width {
        Width::Auto => ((alone_us / least_run_us).min(fastest).ceil() as usize).clamp(1, pool.workers),
        Width::Widest => pool.workers,
        Width::Narrowest => 1,
    }
}
