//! All that a seed decides before the run starts: the cluster, its data, the queries and the faults.

use std::time::Duration;

use berth_scheduler::admission::AdmissionLimits;
use berth_scheduler::placement::layout::Member;
use berth_types::*;
use rand::prelude::*;

use crate::data::Data;
use crate::queries::Query;

/// One seed in so many has the full 600 workers and 8,192 buckets.
const LARGE_ONE_IN: u64 = 50;

pub struct Scenario {
    pub fault_mode: FaultMode,
    pub members: Vec<Member>,
    pub coordinators: usize,
    pub data: Data,
    pub queries: Vec<Query>,
    pub faults: Vec<Fault>,
    /// Of each: that a message is lost, that it is late, and that it is repeated.
    pub mishap_chance: f64,
    pub running_max: usize,
    pub work_in_flight: Duration,
    /// That a client takes a break after a delivery.
    pub pause_chance: f64,
    /// Workers lose their outputs just as a result has begun to go out, which a fault at a random time seldom hits.
    pub aims_at_results: bool,
    pub withholds: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FaultMode {
    Calm,
    /// One worker fails, perhaps for good, and every query must still be answered.
    OneFault,
    /// Likewise for all the workers of one zone in three.
    OneZone,
    /// Anything goes, and a query may end in an error.
    Storm,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Coordinator(usize),
    Worker(WorkerId),
}

#[derive(Debug, Clone)]
pub struct Fault {
    pub node: Node,
    pub harm: FaultKind,
    pub from: Duration,
    pub until: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FaultKind {
    /// The process dies, and its kernel resets its connections.
    Kill,
    /// It dies without a word.
    PowerLoss,
    Pause,
    Isolate,
    /// It hears, but is not heard.
    Mute,
    /// Only its links to workers are cut.
    IsolateFromWorkers,
    /// A tenth of its speed.
    Slow,
    /// It lacks the query's version.
    Stale,
    /// Coordinators suspect it, though it is well.
    Slander,
    LoseOutputs,
}

impl Scenario {
    pub fn draw(seed: u64, random: &mut StdRng) -> Scenario {
        let is_large = seed % LARGE_ONE_IN == LARGE_ONE_IN - 1;
        let fault_mode = match random.random_range(0..10) {
            0 => FaultMode::Calm,
            1..5 => FaultMode::OneFault,
            _ => FaultMode::Storm,
        };
        let fewest = if fault_mode == FaultMode::OneFault { 3 } else { 1 };
        let workers = if is_large { 600 } else { random.random_range(fewest..=16) };
        let buckets = if is_large { 8192 } else { *[1, 8, 64, 200].choose(random).expect("a count") };
        let members: Vec<_> =
            (0..workers).map(|id| Member { id: WorkerId(id), zone: Zone(id as u16 % 3) }).collect();
        let coordinators = random.random_range(1..=3);
        let data = Data::draw(buckets, &members, random);
        let queries = random.random_range(2..if is_large { 5 } else { 16 });
        let faults = match fault_mode {
            FaultMode::Calm => 0,
            FaultMode::OneFault | FaultMode::OneZone => 1,
            FaultMode::Storm => random.random_range(0..if is_large { 30 } else { 12 }),
        };
        let mishap_chance = match fault_mode {
            FaultMode::Storm => 10f64.powf(random.random_range(-2.0..0.3)) / f64::from(workers.max(8)),
            _ => 0.0,
        };
        Scenario {
            queries: (0..queries).map(|_| Query::draw(&data, coordinators, is_large, random)).collect(),
            faults: (0..faults).map(|_| Fault::draw(fault_mode, workers, coordinators, random)).collect(),
            running_max: if random.random_bool(0.15) { 2 } else { 100 },
            work_in_flight: AdmissionLimits::default().work_in_flight,
            pause_chance: 0.01,
            aims_at_results: fault_mode == FaultMode::Storm && seed.is_multiple_of(2),
            withholds: false,
            fault_mode,
            members,
            coordinators,
            data,
            mishap_chance,
        }
    }

    pub fn overload(&mut self, random: &mut StdRng) {
        let is_large = self.members.len() > 100;
        for _ in 0..if is_large { 3 } else { 24 } {
            let query = Query::draw(&self.data, 1, is_large, random);
            self.queries.push(Query { arrives: query.arrives / 10, ..query });
        }
        self.running_max = *[2, 8, 100].choose(random).expect("a count");
        self.work_in_flight = Duration::from_millis(random.random_range(0..100));
        self.pause_chance *= if is_large { 1.0 } else { 5.0 };
    }

    pub fn lose_results(&mut self) {
        (self.fault_mode, self.mishap_chance, self.aims_at_results) = (FaultMode::Storm, 0.0, true);
        self.faults.clear();
        for query in &mut self.queries {
            (query.options.inline_bytes, query.options.wave_bytes) = (0, 4_000);
        }
    }

    pub fn fail_a_zone(&mut self, random: &mut StdRng) {
        use FaultKind::*;
        (self.fault_mode, self.mishap_chance, self.aims_at_results) = (FaultMode::OneZone, 0.0, false);
        let first = Fault::draw(self.fault_mode, self.members.len() as u32, self.coordinators, random);
        let harm = *[Kill, Kill, Kill, PowerLoss, Pause, Isolate].choose(random).expect("a harm");
        let (zone, spread) = (Zone(random.random_range(0..3)), 10f64.powf(random.random_range(-3.0..0.5)));
        let fault = |member: &Member| {
            let delay = Duration::from_secs_f64(random.random_range(0.0..spread));
            Fault {
                node: Node::Worker(member.id),
                harm,
                from: first.from + delay,
                until: first.until + delay,
            }
        };
        let victims = self.members.iter().filter(|member| member.zone == zone && self.members.len() >= 3);
        self.faults = victims.map(fault).collect();
    }
}

impl Fault {
    fn draw(fault_mode: FaultMode, workers: u32, coordinators: usize, random: &mut StdRng) -> Fault {
        use FaultKind::*;
        let all =
            [Kill, PowerLoss, Pause, Isolate, Mute, IsolateFromWorkers, Slow, Stale, Slander, LoseOutputs];
        let (node, harms) = match fault_mode == FaultMode::Storm && random.random_bool(0.12) {
            true => (Node::Coordinator(random.random_range(0..coordinators)), &all[..5]),
            false => (Node::Worker(WorkerId(random.random_range(0..workers))), &all[..]),
        };
        let from = Duration::from_millis(random.random_range(0..2000));
        let lasts = Duration::from_secs_f64(10f64.powf(random.random_range(-1.5..1.2)));
        // A coordinator that never comes back has no clients to answer.
        let is_for_good = matches!(node, Node::Worker(_)) && random.random_bool(0.25);
        let until = if is_for_good { Duration::from_secs(1_000_000) } else { from + lasts };
        Fault { node, harm: *harms.choose(random).expect("a harm"), from, until }
    }
}
