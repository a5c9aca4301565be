//! Seals in a simulated cluster, by seed: the production policy and catalog, with a commit to every bucket in every round,
//! replies that are lost, disks that are wiped, leaders that die, and buckets that move.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_catalog::{BucketDelta, Change, Commit, PendingMove, TableDelta, WaiterId};
use berth_types::{CommitId, ManifestId, ReplicaKey, Sealed, TableId, WriterId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::Config;
use crate::fixture::{GROUP, cluster, restart};

const TABLE: TableId = TableId(0);
const WORKERS: u16 = 6;
const ROUNDS: u32 = 400;
/// The fixture's commits have as many bytes for each row.
const ROW_BYTES: u64 = 1000;

struct World {
    config: Config,
    random: StdRng,
    /// The chance of each kind of fault, each time.
    faults: f64,
    dead: Option<WorkerId>,
    now: Instant,
    snapshot: Snapshot,
    leader: (Tails, Progress),
    /// Of the commits so far.
    rows: u64,
    /// At the base of each bucket's newest seal.
    rows_at_base: BTreeMap<u32, u64>,
    disks: BTreeMap<(WorkerId, ReplicaKey), Vec<Sealed>>,
    calls: u32,
}

impl World {
    fn run(seed: u64, faults: f64, dead: Option<WorkerId>) -> World {
        let mut world =
            World::new(Config { seal_bytes: 20 * ROW_BYTES, ..Config::default() }, seed, faults, dead);
        (0..ROUNDS).for_each(|_| world.round());
        world
    }

    fn new(config: Config, seed: u64, faults: f64, dead: Option<WorkerId>) -> World {
        let (leader, rows_at_base, disks, calls) = Default::default();
        let (random, now, snapshot) = (StdRng::seed_from_u64(seed), Instant::now(), cluster(WORKERS));
        World { config, random, faults, dead, now, snapshot, leader, rows: 1, rows_at_base, disks, calls }
    }

    fn is_unlucky(&mut self) -> bool {
        self.random.random_bool(self.faults)
    }

    fn apply(&mut self, change: &Change) {
        self.snapshot = self.snapshot.then(change).unwrap();
    }

    fn round(&mut self) {
        self.now += ROUND_EVERY;
        let is_stalled = |key| self.leader.1.is_stalled(&self.snapshot, key);
        for (table, buckets) in self.leader.0.due(&self.snapshot, &self.config, is_stalled, self.now) {
            self.rows_at_base.extend(buckets.iter().map(|bucket| (*bucket, self.rows)));
            self.apply(&due::beginning(&self.snapshot, table, &buckets).unwrap());
        }
        for (worker, orders) in self.leader.1.orders(&self.snapshot, self.now) {
            self.calls += 1;
            let replies = (self.dead != Some(worker))
                .then(|| orders.iter().map(|it| self.prepare(worker, it)).collect());
            let replies = replies.filter(|_| !self.is_unlucky());
            self.leader.1.hear(&self.snapshot, worker, &orders, replies, self.now);
        }
        self.commit();
        self.disturb();
        let Some(change) = self.leader.1.publication(&self.snapshot, TABLE) else { return };
        let Change::PublishSeals { sealed, .. } = &change else { unreachable!() };
        for (bucket, sealed) in sealed {
            let key = ReplicaKey { table: TABLE, bucket: *bucket };
            let holds = |voter| self.disks.get(&(voter, key)).is_some_and(|disk| disk.contains(sealed));
            assert!(self.snapshot.is_quorum(self.snapshot.groups[&GROUP].map.voters(*bucket), holds));
        }
        self.apply(&change);
        assert!(self.snapshot.then(&change).is_err(), "a second leader publishes nothing twice");
        assert!(self.snapshot.table(TABLE).unwrap().buckets.iter().all(|bucket| bucket.rows == self.rows));
    }

    fn prepare(&mut self, worker: WorkerId, order: &SealOrder) -> SealProgress {
        let generation = order.seals.generation + 1;
        let is_wanted = |sealed: &&Sealed| {
            sealed.generation == generation && order.built.is_none_or(|built| built == sealed.manifest)
        };
        let held_by =
            |worker| self.disks.get(&(worker, order.key)).into_iter().flatten().find(is_wanted).copied();
        if let Some(sealed) = held_by(worker) {
            return SealProgress::Held(sealed);
        }
        let (manifest, rows) = (ManifestId(self.random.random()), self.rows_at_base[&order.key.bucket]);
        let made = match order.built {
            None => Some(Sealed { generation, manifest, rows, bytes: rows * ROW_BYTES }),
            Some(_) => (0..WORKERS).map(|peer| WorkerId(peer.into())).find_map(held_by),
        };
        let Some(sealed) = made.filter(|_| !self.is_unlucky()) else { return SealProgress::Failed };
        if self.random.random() {
            self.disks.entry((worker, order.key)).or_default().push(sealed);
        }
        SealProgress::Working
    }

    fn commit(&mut self) {
        let count = self.snapshot.groups[&GROUP].map.buckets();
        let buckets = (0..count).map(|bucket| BucketDelta { bucket, rows: 1, bytes: ROW_BYTES }).collect();
        self.apply(&Change::Commit(Arc::new(Commit {
            id: CommitId { writer: WriterId(0), sequence: self.rows },
            lowest_open: 0,
            tables: vec![TableDelta { table: TABLE, buckets, columns: Vec::new(), deletes_at_s: None }],
            edits: Vec::new(),
            label: None,
        })));
        self.rows += 1;
    }

    fn disturb(&mut self) {
        let to = WorkerId(self.random.random_range(0..WORKERS.into()));
        if self.is_unlucky() {
            self.leader = Default::default();
        }
        if self.is_unlucky() {
            self.disks.retain(|(worker, _), _| *worker != to);
            self.snapshot = restart(&self.snapshot, to);
        }
        let map = self.snapshot.groups[&GROUP].map.clone();
        let buckets =
            Vec::from_iter((0..map.buckets()).filter(|bucket| !map.voters(*bucket).contains(&to)).take(8));
        if self.is_unlucky() {
            let (turn, since) = (self.random.random_range(0..3), self.snapshot.version);
            let planned =
                |&bucket: &u32| PendingMove { bucket, from: Some(map.voters(bucket)[turn]), to, since };
            self.apply(&Change::PlanMoves { group: GROUP, incoming: buckets.iter().map(planned).collect() });
            self.apply(&Change::FinishMoves { group: GROUP, buckets, waiter_id: WaiterId(0) });
        }
    }

    /// Of the bucket with the fewest.
    fn seals(&self) -> u32 {
        let states = self.snapshot.seal_states(TABLE).take(self.rows_at_base.len());
        states.map(|state| state.seals().generation).min().unwrap()
    }
}

#[test]
fn every_bucket_is_sealed_again_and_again_without_one_worker() {
    for seed in 0..5 {
        let world = World::run(seed, 0.0, Some(WorkerId(1)));
        assert!(world.seals() >= ROUNDS / 25, "seed {seed}: {}", world.seals());
        assert!(world.calls <= ROUNDS * u32::from(WORKERS));
    }
}

#[test]
fn only_what_a_quorum_still_holds_is_published_in_a_storm() {
    for seed in 0..30 {
        let world = World::run(seed, 0.03, None);
        assert!(world.seals() >= ROUNDS / 50, "seed {seed}: {}", world.seals());
    }
}

#[test]
fn by_default_a_steady_feed_is_sealed_once_a_minute() {
    let (mut world, minute) = (World::new(Config::default(), 0, 0.0, None), 120);
    for _ in 0..20 * minute {
        world.round();
        let backlog = due::backlog(&world.snapshot, world.snapshot.table(TABLE).unwrap(), &world.config);
        assert!(backlog.tail_bytes / 60 < 2 * minute * ROW_BYTES);
    }
    assert!((19..=20).contains(&world.seals()), "{}", world.seals());
}

#[test]
fn a_new_leader_seals_a_feed_when_the_old_one_would_have() {
    // The rounds in which the fed table's seals began.
    let sealed_in = |dies_in: u32, has_followed: bool| {
        let mut world = World::new(Config::default(), 0, 0.0, None);
        let start = (world.now, SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_007));
        let started = |config: &Config, after| Tails::by_the_clock(config, start.0 + after, start.1 + after);
        world.leader.0 = started(&world.config, Duration::ZERO);
        let (mut standby, mut rounds) = (started(&world.config, Duration::from_secs(23)), Vec::new());
        for round in 0..600 {
            if round == dies_in {
                let restarted = started(&world.config, ROUND_EVERY * round);
                world.leader.0 = if has_followed { std::mem::take(&mut standby) } else { restarted };
            }
            let begun = world.rows_at_base.get(&0).copied();
            world.round();
            rounds.extend((world.rows_at_base.get(&0).copied() != begun).then_some(round));
            // Its view is coarse, and may skip a whole seal.
            if round % 7 == 0 && round < dies_in {
                standby.follow(&world.snapshot, &world.config, world.now);
            }
        }
        rounds
    };
    let undisturbed = sealed_in(u32::MAX, true);
    assert_eq!(undisturbed.len(), 5);
    for dies_in in (230..370).step_by(10) {
        assert_eq!(sealed_in(dies_in, true), undisturbed, "it died in round {dies_in}");
        // One that has just started must first see that the tails grow.
        if !undisturbed.iter().any(|round| (dies_in..dies_in + 8).contains(round)) {
            assert_eq!(sealed_in(dies_in, false), undisturbed, "it started in round {dies_in}");
        }
    }
}

#[test]
fn by_default_a_few_commits_wait_for_an_hour() {
    let mut world = World::new(Config::default(), 0, 0.0, None);
    for minutes in 0..=60 {
        if minutes < 5 {
            world.commit();
        }
        let due = world.leader.0.due(
            &world.snapshot,
            &world.config,
            |_| false,
            world.now + Duration::from_mins(minutes),
        );
        assert_eq!(due.is_empty(), minutes < 60);
    }
}
