//! Repair in a simulated cluster, by seed: the production failure detector, plans and catalog, with workers that die, fill
//! up, lose their peers, join and are drained, a load that stays open, buckets that nobody has, and two leaders at once.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use berth_catalog::{Change, MemberState, PendingMove, Snapshot, WaiterId};
use berth_types::{Bucket, Version, WorkerId, Zone};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::failure_detector::Probes;
use crate::fixture::{GROUP, cluster, join, joiner};
use crate::promotion::other_zones;
use crate::setbacks::{Failures, Setbacks};
use crate::{Config, dismissal, moves};

const SEEDS: u64 = 100;
const REPLACE_AFTER: Duration = Duration::from_secs(12);
/// Each of a second.
const ROUNDS_TO_RECOVER: u32 = 300;

#[derive(Default)]
struct Faults {
    dead: BTreeSet<WorkerId>,
    full: BTreeSet<WorkerId>,
    cut_from_peers: BTreeSet<WorkerId>,
    unobtainable: BTreeSet<Bucket>,
    open_load: Option<Version>,
}

struct World {
    seed: u64,
    random: StdRng,
    config: Config,
    now: Instant,
    snapshot: Snapshot,
    faults: Faults,
    leaders: Vec<(Probes, Setbacks)>,
}

impl World {
    fn new(seed: u64, workers: u16) -> World {
        let mut random = StdRng::seed_from_u64(seed);
        let config = Config {
            replace_after: REPLACE_AFTER,
            moving_buckets_max: random.random_range(4..40),
            moving_bytes_per_worker: random.random_range(1..5000),
            ..Config::default()
        };
        let leaders = (0..random.random_range(1..=2)).map(|_| World::leader()).collect();
        let (now, snapshot, faults) = (Instant::now(), cluster(workers), Faults::default());
        World { seed, random, config, now, snapshot, faults, leaders }
    }

    fn leader() -> (Probes, Setbacks) {
        (Probes::new(REPLACE_AFTER), Setbacks::default())
    }

    fn apply(&mut self, change: &Change) {
        self.snapshot = self.snapshot.then(change).unwrap();
    }

    fn any_worker(&mut self) -> WorkerId {
        WorkerId(self.random.random_range(0..self.snapshot.workers.len() as u32))
    }

    fn voters(&self) -> impl Iterator<Item = (Bucket, &[WorkerId])> {
        let map = &self.snapshot.groups[&GROUP].map;
        (0..map.buckets()).map(|bucket| (bucket, map.voters(bucket)))
    }

    fn zones(&self, voters: &[WorkerId]) -> usize {
        BTreeSet::<Zone>::from_iter(voters.iter().map(|voter| self.snapshot.zone(*voter))).len()
    }

    fn active_zones(&self) -> usize {
        self.zones(&Vec::from_iter(self.snapshot.active_members().map(|(worker, _)| worker)))
    }

    fn run(&mut self, rounds: u32) {
        for _ in 0..rounds {
            self.now += Duration::from_secs(1);
            let is_back = |worker, state, dismissed: bool| {
                state != MemberState::Active && !dismissed && !self.faults.dead.contains(&worker)
            };
            let back =
                self.snapshot.members().filter(|(worker, it)| is_back(*worker, it.state, it.dismissed));
            let joiners = Vec::from_iter(back.map(|(worker, _)| joiner(worker.0 as u16)));
            self.apply(&Change::Join(joiners));
            let mut leaders = std::mem::take(&mut self.leaders);
            leaders.iter_mut().for_each(|(probes, setbacks)| self.lead(probes, setbacks));
            self.leaders = leaders;
            assert!(
                self.voters().all(|(_, it)| self.zones(it) >= 2),
                "seed {}: a bucket in one zone",
                self.seed
            );
        }
    }

    fn lead(&mut self, probes: &mut Probes, setbacks: &mut Setbacks) {
        probes.note(&self.snapshot, self.faults.dead.iter().copied().collect());
        self.apply(&Change::Drain { workers: probes.lost(&self.snapshot, &[]), dismissed: false });
        setbacks.tick(probes.away(), self.now);
        let incoming = moves::wanted(&self.snapshot, GROUP, &self.config, setbacks);
        self.apply(&Change::PlanMoves { group: GROUP, incoming });
        let oldest_load = self.faults.open_load.unwrap_or(self.snapshot.version);
        let (mut failures, mut buckets) = (Failures::default(), Vec::new());
        for incoming in moves::promotable(&self.snapshot, GROUP, setbacks, oldest_load) {
            // Fetching takes a while, and so does finding that it fails.
            if self.random.random_bool(0.4) && self.catch_up(&incoming, &mut failures) {
                buckets.push(incoming.bucket);
            }
        }
        setbacks.note(GROUP, &failures, self.now);
        self.apply(&Change::FinishMoves { group: GROUP, buckets, waiter_id: WaiterId(0) });
    }

    fn catch_up(
        &self,
        incoming @ &PendingMove { bucket, to, .. }: &PendingMove,
        failures: &mut Failures,
    ) -> bool {
        let Faults { dead, full, cut_from_peers, unobtainable, .. } = &self.faults;
        let others = other_zones(&self.snapshot, GROUP, incoming);
        if dead.contains(&to) {
            failures.unreachable.push(to);
        } else if full.contains(&to) {
            failures.full.push(to);
        } else if cut_from_peers.contains(&to)
            || unobtainable.contains(&bucket)
            || !others.is_empty() && others.iter().all(|it| dead.contains(it))
        {
            failures.stalled.push((bucket, to));
        } else {
            return true;
        }
        false
    }

    fn drain(&mut self, worker: WorkerId) {
        let others =
            self.snapshot.active_members().filter(|(it, _)| *it != worker && !self.faults.dead.contains(it));
        if self.zones(&Vec::from_iter(others.map(|(it, _)| it))) >= 2
            && let Ok(Some(change)) = dismissal(&self.snapshot, &format!("w{}", worker.0))
        {
            self.apply(&change);
        }
    }

    /// Anything but a death.
    fn hinder(&mut self) {
        let worker = self.any_worker();
        match self.random.random_range(0..6) {
            0 => _ = self.faults.full.insert(worker),
            1 => _ = self.faults.cut_from_peers.insert(worker),
            2 => self.faults.unobtainable.extend(0..self.random.random_range(1..20)),
            3 => self.faults.open_load = self.faults.open_load.or(Some(self.snapshot.version)),
            4 => self.snapshot = join(&self.snapshot, self.snapshot.workers.len() as u16 + 1),
            _ => self.drain(worker),
        }
    }
}

#[test]
fn whatever_makes_no_progress_holds_up_no_repair() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed, 12);
        for _ in 0..5 {
            world.hinder();
            world.run(2);
        }
        let lost = world.any_worker();
        world.faults.dead.insert(lost);
        if world.random.random() {
            world.drain(lost);
        }
        world.run(ROUNDS_TO_RECOVER);
        for (bucket, voters) in world.voters().filter(|(it, _)| !world.faults.unobtainable.contains(it)) {
            assert!(!voters.contains(&lost), "seed {seed}: bucket {bucket} is still on {lost}");
        }
    }
}

#[test]
fn once_faults_end_every_bucket_gets_back_its_replicas() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed, 4 + (seed % 9) as u16);
        for _ in 0..20 {
            let worker = world.any_worker();
            match world.random.random_range(0..8) {
                0 | 1 => _ = world.faults.dead.insert(worker),
                2 => _ = world.faults.dead.pop_first(),
                3 => world.leaders[0] = World::leader(),
                _ => world.hinder(),
            }
            let rounds = world.random.random_range(1..20);
            world.run(rounds);
        }
        // Those that were given up or drained stay dead, if the others are enough.
        let mut dead = std::mem::take(&mut world.faults).dead;
        let has_enough = world.snapshot.active_members().count() >= 3;
        dead.retain(|it| has_enough && world.snapshot.workers[it.index()].state != MemberState::Active);
        world.faults.dead = dead;
        world.run(ROUNDS_TO_RECOVER);
        assert_eq!(world.snapshot.groups[&GROUP].incoming, [], "seed {seed}");
        for (bucket, voters) in world.voters() {
            let is_active = |it: &WorkerId| world.snapshot.workers[it.index()].state == MemberState::Active;
            assert!(voters.iter().all(is_active), "seed {seed}: bucket {bucket} is on {voters:?}");
            assert_eq!(world.zones(voters), world.active_zones(), "seed {seed}: bucket {bucket}");
        }
    }
}
