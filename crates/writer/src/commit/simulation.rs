//! Competing commits in a simulated cluster, replayable by seed: the production state machines of the commit and
//! of the catalog, with messages that are lost, late and repeated, and buckets that move meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use berth_catalog::{BucketDelta, Joiner, PendingMove, SessionId, TableDelta, WaiterId};
use berth_types::{ClusterId, Column, ColumnType, CommitId, GroupId, Head, TableId, WriterId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::definition::{Definition, TableSpec};

const WORKERS: u32 = 5;
const BUCKETS: u32 = 4;
const WRITERS: usize = 3;
const COMMITS_EACH: u64 = 20;
const WATERMARK_LAG: u64 = 50;
const GROUP: GroupId = GroupId(0);

#[derive(Clone, Copy)]
struct Scenario {
    /// The chance of each kind of fault, for each message.
    faults: f64,
    moves: bool,
    dead: Option<WorkerId>,
    /// How many times slower than the others the first writer's links are.
    handicap: u32,
}

enum Happening {
    Begin(usize),
    Deliver(CommitId, Event),
    Link { worker: WorkerId, call: CallId, message: Link },
    Append { commit: CommitId, version: Version, change: Box<Change>, is_awaited: bool },
    Move,
}

struct World {
    scenario: Scenario,
    random: StdRng,
    now: Duration,
    agenda: BTreeMap<(Duration, u64), Happening>,
    planned: u64,
    catalog: Arc<Snapshot>,
    /// Every head that a worker can prove.
    disks: BTreeSet<(WorkerId, ReplicaKey, Head)>,
    running: BTreeMap<CommitId, (Duration, CommitMachine)>,
    begun: [u64; WRITERS],
    log: BTreeMap<CommitId, Version>,
    answers: BTreeMap<CommitId, (Result<Version>, Duration)>,
}

impl World {
    fn new(seed: u64, scenario: Scenario) -> World {
        let joiner = |index: u32| Joiner {
            name: format!("w{index}"),
            zone: format!("z{}", index % 3),
            address: ([127, 0, 0, 1], index as u16).into(),
            cores: 1,
            is_new: true,
            build: String::new(),
            feature_version: 0,
        };
        let mut catalog =
            Snapshot::empty(ClusterId(seed)).then(&Change::Join((0..WORKERS).map(joiner).collect())).unwrap();
        for name in ["left", "right"] {
            let spec = TableSpec {
                name: name.into(),
                columns: vec![Column::new("id", ColumnType::BigInt)],
                buckets: Some(BUCKETS),
                colocate_with: Some("both".into()),
                ..TableSpec::default()
            };
            let Definition { table, group, .. } = spec.define(&catalog).unwrap();
            catalog = catalog.then(&Change::CreateTable { table, group }).unwrap();
        }
        for session in 0..WRITERS as u64 {
            catalog = catalog.then(&Change::RegisterWriter(SessionId(session))).unwrap();
        }
        World {
            scenario,
            random: StdRng::seed_from_u64(seed),
            now: Duration::ZERO,
            agenda: BTreeMap::new(),
            planned: 0,
            catalog: Arc::new(catalog),
            disks: BTreeSet::new(),
            running: BTreeMap::new(),
            begun: [0; WRITERS],
            log: BTreeMap::new(),
            answers: BTreeMap::new(),
        }
    }

    fn run(mut self) -> World {
        (0..WRITERS).for_each(|writer| self.after(Duration::ZERO, Happening::Begin(writer)));
        if self.scenario.moves {
            self.after(Duration::ZERO, Happening::Move);
        }
        while let Some(((at, _), happening)) = self.agenda.pop_first() {
            self.now = at;
            match happening {
                Happening::Begin(writer) => self.begin(writer),
                Happening::Deliver(commit, event) => self.deliver(commit, event),
                Happening::Link { worker, call, message } => self.link(worker, call, message),
                Happening::Append { commit, version, change, is_awaited } => {
                    let outcome = self.append(version, &change);
                    if is_awaited {
                        self.soon(Happening::Deliver(commit, Event::Appended(outcome, self.catalog.clone())));
                    }
                }
                Happening::Move => self.move_a_bucket(),
            }
        }
        assert!(self.running.is_empty(), "a commit hangs");
        for (commit, (answer, _)) in &self.answers {
            match answer {
                Ok(version) => assert_eq!(self.log.get(commit), Some(version)),
                Err(error) if error.code == Code::OutcomeUnknown => {}
                Err(error) => assert!(!self.log.contains_key(commit), "committed in spite of: {error}"),
            }
        }
        self
    }

    fn after(&mut self, delay: Duration, happening: Happening) {
        self.planned += 1;
        self.agenda.insert((self.now + delay, self.planned), happening);
    }

    fn soon(&mut self, happening: Happening) {
        let delay = self.delay();
        self.after(delay, happening);
    }

    fn delay(&mut self) -> Duration {
        let most_us = if self.is_unlucky() { 2_000_000 } else { 2_000 };
        Duration::from_micros(self.random.random_range(500..most_us))
    }

    fn is_unlucky(&mut self) -> bool {
        self.random.random_bool(self.scenario.faults)
    }

    fn begin(&mut self, writer: usize) {
        let id = CommitId { writer: WriterId(writer as u64), sequence: self.begun[writer] };
        let version = self.catalog.version;
        if version.0 > self.catalog.watermark.0 + 2 * WATERMARK_LAG {
            self.append(version, &Change::Watermark(Version(version.0 - WATERMARK_LAG))).unwrap();
        }
        self.begun[writer] += 1;
        let (mut tables, mut writes) = (Vec::new(), Vec::new());
        for table in [TableId(0), TableId(1)] {
            // All of them share one bucket.
            let is_touched = |&bucket: &u32| (table.0, bucket) == (0, 0) || self.random.random_bool(0.5);
            let buckets: Vec<u32> = (0..BUCKETS).filter(is_touched).collect();
            let write = |&bucket: &u32| BucketWrite {
                key: ReplicaKey { table, bucket },
                segments: vec![OrderedSegment { ordinal: 0, read: None }],
                has_effects: false,
                unstaged: Vec::new(),
                private: None,
            };
            writes.extend(buckets.iter().map(write));
            let buckets =
                buckets.into_iter().map(|bucket| BucketDelta { bucket, rows: 1, bytes: 8 }).collect();
            tables.push(TableDelta { table, buckets, columns: Vec::new(), deletes_at_s: None });
        }
        let commit =
            Arc::new(Commit { id, lowest_open: id.sequence + 1, tables, edits: Vec::new(), label: None });
        self.running
            .insert(id, (self.now, CommitMachine::new(Proposal { commit, writes }, self.catalog.clone())));
        self.deliver(id, Event::Tick);
    }

    fn deliver(&mut self, commit: CommitId, event: Event) {
        let Some((began, machine)) = self.running.get_mut(&commit) else { return };
        let (elapsed, was_to_wake) = (self.now - *began, machine.wake_at());
        let actions = machine.handle(elapsed, event);
        if let Some(at) = machine.wake_at().filter(|at| Some(*at) != was_to_wake) {
            self.after(at.saturating_sub(elapsed), Happening::Deliver(commit, Event::Tick));
        }
        for action in actions {
            self.perform(commit, action, elapsed);
        }
    }

    fn perform(&mut self, commit: CommitId, action: Action, elapsed: Duration) {
        match action {
            Action::Link { call, worker, message, .. } => {
                let (is_dead, is_lost) = (self.scenario.dead == Some(worker), self.is_unlucky());
                if is_dead || is_lost {
                    let silence = Event::Linked(call, Err(Code::Unavailable.error("silent")));
                    self.after(Duration::from_secs(3), Happening::Deliver(commit, silence));
                }
                // A call that is given up may still arrive, and any may arrive twice.
                let copies = usize::from(!is_lost || self.random.random()) + usize::from(self.is_unlucky());
                for _ in 0..if is_dead { 0 } else { copies } {
                    let delay =
                        self.delay() * 4 * if commit.writer.0 == 0 { self.scenario.handicap } else { 1 };
                    self.after(delay, Happening::Link { worker, call, message: message.clone() });
                }
            }
            Action::Refresh => {
                self.soon(Happening::Deliver(commit, Event::Refreshed(Ok(self.catalog.clone()))))
            }
            Action::Append(version, change) => {
                let is_awaited = !self.is_unlucky();
                if !is_awaited {
                    let unknown =
                        Event::Appended(Err(Code::OutcomeUnknown.error("no quorum")), self.catalog.clone());
                    self.soon(Happening::Deliver(commit, unknown));
                }
                self.soon(Happening::Append { commit, version, change: change.into(), is_awaited });
            }
            Action::Finish(answer) => {
                self.running.remove(&commit);
                self.answers.insert(commit, (answer, elapsed));
                let writer = commit.writer.0 as usize;
                // The quick ones keep the pressure on for as long as the first writer needs.
                if self.begun[writer] < COMMITS_EACH || (writer > 0 && self.is_first_writer_busy()) {
                    self.after(Duration::ZERO, Happening::Begin(writer));
                }
            }
        }
    }

    fn is_first_writer_busy(&self) -> bool {
        !self.answers.contains_key(&CommitId { writer: WriterId(0), sequence: COMMITS_EACH - 1 })
    }

    fn holds(&self, worker: WorkerId, key: ReplicaKey, head: Head) -> bool {
        head == Head::EMPTY || self.disks.contains(&(worker, key, head))
    }

    fn link(&mut self, worker: WorkerId, call: CallId, message: Link) {
        let commit = message.stage.commit;
        let mut refused = Vec::new();
        for link in message.links {
            let can_fetch = (0..WORKERS).any(|peer| self.holds(WorkerId(peer), link.key, link.parent));
            assert!(can_fetch, "a link names a parent that was never committed");
            if self.holds(worker, link.key, link.parent) || self.random.random_bool(0.7) {
                self.disks.insert((worker, link.key, link.parent));
                self.disks.insert((worker, link.key, link.parent.then(commit)));
            } else {
                refused.push(link.key);
            }
        }
        self.soon(Happening::Deliver(
            commit,
            Event::Linked(call, Ok(Linked { refused, ..Linked::default() })),
        ));
    }

    fn append(&mut self, version: Version, change: &Change) -> Result<CasOutcome> {
        if version != self.catalog.version {
            return Ok(CasOutcome::Lost);
        }
        self.catalog = Arc::new(self.catalog.then(change)?);
        if let Change::Commit(commit) = change {
            assert_eq!(self.log.insert(commit.id, self.catalog.version), None, "committed twice");
        }
        let map = &self.catalog.groups[&GROUP].map;
        for (key, head) in (0..BUCKETS).flat_map(|bucket| self.heads(bucket)) {
            let holding = map.voters(key.bucket).iter().filter(|worker| self.holds(**worker, key, head));
            assert!(holding.count() >= map.majority(), "no majority holds {key}");
        }
        Ok(CasOutcome::Won(self.catalog.version))
    }

    fn heads(&self, bucket: u32) -> Vec<(ReplicaKey, Head)> {
        let tables = self.catalog.tables_in(GROUP);
        tables
            .map(|it| (ReplicaKey { table: it.table.id, bucket }, it.buckets[bucket as usize].head))
            .collect()
    }

    fn move_a_bucket(&mut self) {
        let (group, version) = (self.catalog.groups[&GROUP].clone(), self.catalog.version);
        if let Some(&PendingMove { bucket, to, .. }) = group.incoming.first() {
            self.disks.extend(self.heads(bucket).into_iter().map(|(key, head)| (to, key, head)));
            self.append(
                version,
                &Change::FinishMoves { group: GROUP, buckets: vec![bucket], waiter_id: WaiterId(0) },
            )
            .unwrap();
        } else {
            let (bucket, to) =
                (self.random.random_range(0..BUCKETS), WorkerId(self.random.random_range(0..WORKERS)));
            let from = Some(group.map.voters(bucket)[self.random.random_range(0..3)]);
            if !group.map.voters(bucket).contains(&to) {
                let incoming = vec![PendingMove { bucket, from, to, since: version }];
                self.append(version, &Change::PlanMoves { group: GROUP, incoming }).unwrap();
            }
        }
        if self.is_first_writer_busy() {
            let delay = Duration::from_millis(self.random.random_range(1..60));
            self.after(delay, Happening::Move);
        }
    }

    fn slowest(&self) -> Duration {
        self.answers.values().map(|(_, took)| *took).max().unwrap()
    }

    fn failures(&self) -> Vec<&Error> {
        self.answers.values().filter_map(|(answer, _)| answer.as_ref().err()).collect()
    }
}

/// `BERTH_SEEDS=10000` runs more.
fn worlds(scenario: Scenario) -> impl Iterator<Item = World> {
    let seeds = std::env::var("BERTH_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    (0..seeds).map(move |seed| {
        println!("seed {seed}");
        World::new(seed, scenario).run()
    })
}

const CALM: Scenario = Scenario { faults: 0.0, moves: false, dead: None, handicap: 1 };

#[test]
fn every_answer_is_true_and_every_head_has_a_majority_in_a_storm() {
    for world in worlds(Scenario { faults: 0.03, moves: true, ..CALM }) {
        assert!(world.log.len() > world.answers.len() / 2, "{:?}", world.failures());
    }
}

#[test]
fn nothing_fails_while_buckets_move() {
    for world in worlds(Scenario { moves: true, ..CALM }) {
        assert_eq!(world.failures(), [] as [&Error; 0]);
    }
}

#[test]
fn nothing_waits_for_a_dead_replica() {
    for world in worlds(Scenario { dead: Some(WorkerId(1)), ..CALM }) {
        assert!(
            world.failures().is_empty() && world.slowest() < Duration::from_secs(1),
            "{:?}",
            world.slowest()
        );
    }
}

#[test]
fn a_slow_writer_is_not_starved_by_quick_ones() {
    for world in worlds(Scenario { handicap: 10, ..CALM }) {
        assert!(
            world.failures().is_empty() && world.slowest() < Duration::from_secs(2),
            "{:?}",
            world.slowest()
        );
    }
}
