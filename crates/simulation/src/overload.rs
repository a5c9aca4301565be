//! Pages past capacity: real admission on several coordinators, whose tiles are spread over them all.
//!
//! A tile is planned on its coordinator's one core, and is then an equal part of its cost on every worker. The workers are
//! alike, so one stands for all. It lets short queries pass long ones, as a real one does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use berth_scheduler::admission::{
    AdmissionLimits, AdmissionQueue, Cohort, End, Estimate, Priority, Ticket, Verdict,
};
use berth_scheduler::giving_way::postponed_us;
use berth_scheduler::tuning::FOREGROUND_US_FOR_EACH_THREAD;
use berth_types::{Incarnation, Share};
use rand::prelude::*;

const WORKERS: u64 = 3;
const STEP_US: u64 = 1000;
const STEPS_A_TICK: u64 = 100;
const TILES: std::ops::RangeInclusive<usize> = 5..=15;
/// The means. One page in seven is a trend's.
const TILE_US: [f64; 2] = [6_000.0, 48_000.0];
const TREND_ONE_IN: u32 = 7;
/// Pages a second.
pub const CAPACITY: f64 = 25.0;
/// As on a worker.
const BACKGROUND_ONE_IN: u64 = 5;

#[derive(Debug, Clone)]
pub struct Load {
    /// For so many seconds each, so many times the capacity.
    pub phases: Vec<(u64, f64)>,
    /// Beside that, each of these opens its next page when its last has ended.
    pub clients: usize,
    /// A page's tiles arrive within this.
    pub spread: Duration,
    pub are_pages_named: bool,
    /// Its estimates, over its real costs.
    pub estimated: f64,
    pub planning: Duration,
    /// The workers do nothing in these seconds.
    pub stall: std::ops::Range<u64>,
    /// In these seconds, so many queries a second are answered a millisecond after they have passed the gate.
    pub cheap: (std::ops::Range<u64>, u64),
    /// What each of those was estimated to cost. None for a kept result, which goes no further than the gate.
    pub cheap_estimate_us: Option<u64>,
    pub has_gate: bool,
}

#[derive(Debug, Clone, Default)]
pub struct Page {
    pub due: Duration,
    pub is_trend: bool,
    pub tiles: usize,
    pub refused: usize,
    /// Until its last tile was answered or refused.
    pub took: Duration,
    left: usize,
    is_clients: bool,
}

struct Tile {
    page: usize,
    coordinator: usize,
    cost_us: u64,
    /// On the worker.
    used_us: u64,
    /// None until it has been planned.
    priority: Option<Priority>,
}

struct World<'a> {
    load: &'a Load,
    now: Duration,
    random: StdRng,
    coordinators: Vec<AdmissionQueue>,
    /// For each coordinator, with the time that each tile still needs.
    planning: Vec<VecDeque<(Ticket, u64)>>,
    /// The foreground and the background, by deadline.
    worker: [BTreeSet<(i64, Ticket)>; 2],
    coming: BTreeSet<(Duration, Ticket)>,
    tiles: BTreeMap<Ticket, Tile>,
    /// With their coordinators.
    cheap: BTreeMap<Ticket, usize>,
    last_ticket: Ticket,
    verdicts: Vec<Verdict>,
    pages: Vec<Page>,
}

impl Default for Load {
    fn default() -> Load {
        Load {
            phases: Vec::new(),
            clients: 0,
            spread: Duration::from_millis(30),
            are_pages_named: false,
            estimated: 1.0,
            planning: Duration::from_micros(300),
            stall: 0..0,
            cheap: (0..0, 0),
            cheap_estimate_us: None,
            has_gate: true,
        }
    }
}

impl Load {
    fn rate_at(&self, now: Duration) -> Option<f64> {
        let mut ends = self.phases.iter().scan(0, |end_s, (seconds, times)| {
            *end_s += seconds;
            Some((*end_s, times * CAPACITY))
        });
        ends.find(|(end_s, _)| now.as_secs() < *end_s).map(|(_, rate)| rate)
    }
}

/// The seed draws the number of coordinators, how their clocks differ, and every arrival and cost.
pub fn run(seed: u64, load: &Load) -> Vec<Page> {
    let mut random = StdRng::seed_from_u64(seed);
    let count = random.random_range(1..=3);
    let phases = Vec::from_iter((0..count).map(|_| random.random_range(0..STEPS_A_TICK)));
    let skews = Vec::from_iter((0..count).map(|_| Duration::from_micros(random.random_range(0..5000))));
    let coordinator = |at| AdmissionQueue::new(AdmissionLimits::default(), Incarnation(at as u64));
    let mut world = World {
        load,
        now: Duration::ZERO,
        random,
        coordinators: (0..count).map(coordinator).collect(),
        planning: vec![VecDeque::new(); count],
        worker: Default::default(),
        coming: BTreeSet::new(),
        tiles: BTreeMap::new(),
        cheap: BTreeMap::new(),
        last_ticket: 0,
        verdicts: Vec::new(),
        pages: Vec::new(),
    };
    (0..load.clients).for_each(|_| world.open_page(true));
    for step in 0.. {
        (0..count).filter(|at| step == 0 || step % STEPS_A_TICK == phases[*at]).for_each(|at| world.tick(at));
        match load.rate_at(world.now) {
            Some(rate) if world.random.random_bool(rate * STEP_US as f64 / 1e6) => world.open_page(false),
            None if world.tiles.is_empty() && world.cheap.is_empty() => break,
            _ => {}
        }
        world.send(&skews);
        (0..count).for_each(|at| world.plan(at));
        world.obey();
        world.send_cheap(step, &skews);
        world.now += Duration::from_micros(STEP_US);
        if !load.stall.contains(&world.now.as_secs()) {
            world.work(step);
        }
    }
    assert!(world.coordinators.iter().all(|it| it.occupancy().waiting + it.occupancy().running == 0));
    world.pages
}

fn share() -> Share {
    Share::of_role("pages")
}

impl World<'_> {
    fn tick(&mut self, at: usize) {
        self.verdicts.extend(self.coordinators[at].tick(self.now, WORKERS as f64, WORKERS as usize));
        let report = self.coordinators[at].report(Incarnation(at as u64));
        for (_, other) in self.coordinators.iter_mut().enumerate().filter(|(other, _)| *other != at) {
            self.verdicts.extend(other.observe(self.now, report.clone()));
        }
    }

    fn open_page(&mut self, is_clients: bool) {
        let (is_trend, tiles) = (self.random.random_ratio(1, TREND_ONE_IN), self.random.random_range(TILES));
        for _ in 0..tiles {
            // One tile in ten takes half of the time.
            let times = if self.random.random_ratio(1, 10) { 5.0 } else { 5.0 / 9.0 };
            let cost_us =
                (TILE_US[usize::from(is_trend)] * times * self.random.random_range(0.5..1.5)) as u64;
            self.last_ticket += 1;
            let coordinator = self.last_ticket as usize % self.coordinators.len();
            let tile = Tile { page: self.pages.len(), coordinator, cost_us, used_us: 0, priority: None };
            self.tiles.insert(self.last_ticket, tile);
            self.coming.insert((self.now + self.load.spread.mul_f64(self.random.random()), self.last_ticket));
        }
        self.pages.push(Page { due: self.now, is_trend, tiles, left: tiles, is_clients, ..Page::default() });
    }

    fn send(&mut self, skews: &[Duration]) {
        while let Some((_, ticket)) = self.coming.first().copied().filter(|(at, _)| *at <= self.now) {
            self.coming.pop_first();
            let Tile { page, coordinator, .. } = self.tiles[&ticket];
            let cohort = match self.load.are_pages_named {
                true => Cohort::named(&page.to_string()),
                false => Cohort::at(self.now + skews[coordinator]),
            };
            self.verdicts.extend(match self.load.has_gate {
                true => self.coordinators[coordinator].approach(self.now, ticket, share(), cohort),
                false => vec![(ticket, Ok(()))],
            });
        }
    }

    fn send_cheap(&mut self, step: u64, skews: &[Duration]) {
        let (seconds, a_second) = &self.load.cheap;
        let sent_by = |step| step * STEP_US * a_second / 1_000_000;
        for _ in (sent_by(step)..sent_by(step + 1)).filter(|_| seconds.contains(&self.now.as_secs())) {
            self.last_ticket += 1;
            let (ticket, at) = (self.last_ticket, self.random.random_range(0..skews.len()));
            self.cheap.insert(ticket, at);
            let cohort = Cohort::at(self.now + skews[at]);
            self.verdicts.extend(self.coordinators[at].approach(self.now, ticket, share(), cohort));
        }
    }

    fn end_cheap(&mut self, ticket: Ticket, at: usize, has_passed: bool) {
        let admission = &mut self.coordinators[at];
        if let Some(likely_us) = self.load.cheap_estimate_us.filter(|_| has_passed) {
            let estimate = Estimate { least_us: 0, likely_us, scans: true, writes: false };
            let (_, mut verdicts) = admission.arrive(self.now, ticket, share(), estimate);
            verdicts.extend(admission.leave(self.now, ticket));
            self.verdicts.extend(verdicts.into_iter().filter(|(other, _)| *other != ticket));
        }
        let end = if has_passed { End::Answered } else { End::Refused };
        self.verdicts.extend(admission.depart(self.now, ticket, share().id, end));
    }

    fn estimated_us(&self, ticket: Ticket) -> u64 {
        (self.tiles[&ticket].cost_us as f64 * self.load.estimated) as u64
    }

    fn plan(&mut self, at: usize) {
        let mut free_us = STEP_US;
        while let Some((ticket, needed_us)) = self.planning[at].pop_front() {
            if needed_us > free_us {
                return self.planning[at].push_front((ticket, needed_us - free_us));
            }
            free_us -= needed_us;
            let cost_us = self.estimated_us(ticket);
            let least_us = cost_us.min(self.tiles[&ticket].cost_us);
            let estimate = Estimate { least_us, likely_us: cost_us, scans: true, writes: false };
            let (priority, verdicts) = self.coordinators[at].arrive(self.now, ticket, share(), estimate);
            self.tiles.get_mut(&ticket).expect("it has not ended").priority = Some(priority);
            self.verdicts.extend(verdicts);
        }
    }

    fn obey(&mut self) {
        for (ticket, verdict) in std::mem::take(&mut self.verdicts) {
            if let Some(at) = self.cheap.remove(&ticket) {
                self.end_cheap(ticket, at, verdict.is_ok());
                continue;
            }
            let Tile { coordinator, priority, .. } = self.tiles[&ticket];
            match (verdict, priority) {
                (Err(_), _) => self.end(ticket, false),
                (Ok(()), None) => {
                    self.planning[coordinator].push_back((ticket, self.load.planning.as_micros() as u64))
                }
                (Ok(()), Some(_)) => self.queue(ticket),
            }
        }
    }

    fn queue(&mut self, ticket: Ticket) {
        let Tile { used_us, priority, .. } = self.tiles[&ticket];
        let urgency = priority.expect("it was planned").urgency(Duration::ZERO);
        let is_background = urgency.is_background || used_us > FOREGROUND_US_FOR_EACH_THREAD;
        let overdue_us = self.now.as_micros() as i64 - urgency.deadline_in_us;
        let deadline_us =
            urgency.deadline_in_us + postponed_us(used_us, overdue_us, !urgency.is_batch_if_long);
        self.worker[usize::from(is_background)].insert((deadline_us, ticket));
    }

    fn work(&mut self, step: u64) {
        let (first, mut free_us) = (usize::from(step.is_multiple_of(BACKGROUND_ONE_IN)), STEP_US);
        while free_us > 0
            && let Some((_, ticket)) =
                self.worker[first].pop_first().or_else(|| self.worker[1 - first].pop_first())
        {
            let tile = self.tiles.get_mut(&ticket).expect("it runs");
            let needed_us = tile.cost_us / WORKERS - tile.used_us;
            tile.used_us += needed_us.min(free_us);
            if needed_us > free_us {
                self.queue(ticket)
            } else {
                self.end(ticket, true)
            }
            free_us = free_us.saturating_sub(needed_us);
        }
    }

    fn end(&mut self, ticket: Ticket, is_answered: bool) {
        let tile = self.tiles.remove(&ticket).expect("it ends once");
        let admission = &mut self.coordinators[tile.coordinator];
        self.verdicts.extend(admission.leave(self.now, ticket));
        self.verdicts.extend(admission.depart(
            self.now,
            ticket,
            share().id,
            if is_answered { End::Answered } else { End::Refused },
        ));
        let page = &mut self.pages[tile.page];
        (page.left, page.took) = (page.left - 1, self.now - page.due);
        page.refused += usize::from(!is_answered);
        if page.left == 0 && page.is_clients && self.load.rate_at(self.now).is_some() {
            self.open_page(true);
        }
    }
}
