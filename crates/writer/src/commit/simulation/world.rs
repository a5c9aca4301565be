//! The production state machines of the commit and of the catalog, with messages that are lost, late and repeated, and
//! buckets that move and workers that get new disks meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{
    Batch, CasOutcome, Change, Condition, Joiner, PendingMove, SessionId, Snapshot, WaiterId,
};
use berth_protocol::data::{Link, Linked};
use berth_types::{
    ClusterId, Code, CommitId, Error, GroupId, Head, Incarnation, ReplicaKey, Result, Version, WorkerId,
    WriterId,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::commit::{Action, CallId, CommitMachine, Event, Proposal};
use crate::definition::{Definition, TableSpec};

pub const WORKERS: u32 = 5;
pub const BUCKETS: u32 = 4;
const WRITERS: usize = 3;
const COMMITS_EACH: u64 = 20;
pub const GROUP: GroupId = GroupId(0);

/// What the commits carry, and what the workers make of it. Its checks panic.
pub trait Workload: Default {
    /// All of one group, with [`BUCKETS`] buckets.
    fn tables() -> Vec<TableSpec>;
    fn propose(&mut self, id: CommitId, catalog: &Arc<Snapshot>, random: &mut StdRng) -> Proposal;
    fn link(&mut self, worker: WorkerId, message: Link, random: &mut StdRng) -> Linked;
    /// Makes the worker hold the head.
    fn catch_up(&mut self, worker: WorkerId, key: ReplicaKey, head: Head);
    /// `catalog` is the version that `change` has just made.
    fn appended(&mut self, change: &Change, catalog: &Arc<Snapshot>);
    /// What goes on between commits. It may ask for a change to the catalog.
    fn upkeep(&mut self, catalog: &Arc<Snapshot>, random: &mut StdRng) -> Option<Change>;
    /// The worker starts on an empty disk, and fetches the heads of `catalog`.
    fn replace_disk(&mut self, worker: WorkerId, catalog: &Snapshot);
    fn answered(&mut self, _: CommitId, _: &Result<Version>) {}
}

/// Of all the tables, and then of the drafts.
pub fn heads(catalog: &Snapshot, bucket: u32) -> Vec<(ReplicaKey, Head)> {
    let tables = catalog.kept_in(GROUP);
    tables.map(|it| (ReplicaKey { table: it.table.id, bucket }, it.buckets[bucket as usize].head)).collect()
}

#[derive(Clone, Copy)]
pub struct Scenario {
    /// The chance of each kind of fault, for each message.
    pub faults: f64,
    pub moves: bool,
    pub new_disks: bool,
    pub zones: u32,
    pub dead: Option<WorkerId>,
    /// How many times slower than the others the first writer's links are.
    pub handicap: u32,
}

enum Happening {
    Begin(usize),
    Deliver(CommitId, Event),
    Link { worker: WorkerId, call: CallId, message: Link },
    Queue(Box<Append>),
    AppendQueued,
    Move,
    ReplaceDisk,
}

struct Append {
    change: Change,
    condition: Condition,
    awaited_by: Option<CommitId>,
}

pub struct World<W> {
    scenario: Scenario,
    random: StdRng,
    now: Duration,
    agenda: BTreeMap<(Duration, u64), Happening>,
    planned: u64,
    catalog: Arc<Snapshot>,
    queued: Vec<Append>,
    pub workload: W,
    running: BTreeMap<CommitId, (Duration, CommitMachine)>,
    begun: [u64; WRITERS],
    pub log: BTreeMap<CommitId, Version>,
    pub answers: BTreeMap<CommitId, (Result<Version>, Duration)>,
}

fn joiner(index: u32, scenario: Scenario) -> Joiner {
    Joiner {
        name: format!("w{index}"),
        zone: format!("z{}", index % scenario.zones),
        address: ([127, 0, 0, 1], index as u16).into(),
        cores: 1,
        is_new: true,
        build: String::new(),
        feature_version: 0,
        // The same for every run, as when a late heartbeat of the first is recorded after the others.
        incarnation: Some(Incarnation(0)),
    }
}

impl<W: Workload> World<W> {
    pub fn new(seed: u64, scenario: Scenario) -> Self {
        let joiner = |index| joiner(index, scenario);
        let mut catalog =
            Snapshot::empty(ClusterId(seed)).then(&Change::Join((0..WORKERS).map(joiner).collect())).unwrap();
        catalog = catalog.then(&Change::RaiseFeatureVersion(berth_types::FEATURE_VERSION)).unwrap();
        for spec in W::tables() {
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
            queued: Vec::new(),
            workload: W::default(),
            running: BTreeMap::new(),
            begun: [0; WRITERS],
            log: BTreeMap::new(),
            answers: BTreeMap::new(),
        }
    }

    pub fn run(mut self) -> Self {
        (0..WRITERS).for_each(|writer| self.after(Duration::ZERO, Happening::Begin(writer)));
        if self.scenario.moves {
            self.after(Duration::ZERO, Happening::Move);
        }
        if self.scenario.new_disks {
            self.after(Duration::ZERO, Happening::ReplaceDisk);
        }
        while let Some(((at, _), happening)) = self.agenda.pop_first() {
            self.now = at;
            match happening {
                Happening::Begin(writer) => self.begin(writer),
                Happening::Deliver(commit, event) => self.deliver(commit, event),
                Happening::Link { worker, call, message } => {
                    let commit = message.stage.commit;
                    let linked = self.workload.link(worker, message, &mut self.random);
                    self.soon(Happening::Deliver(commit, Event::Linked(call, Ok(linked))));
                }
                Happening::Queue(append) => {
                    self.queued.push(*append);
                    self.after(Duration::from_millis(1), Happening::AppendQueued);
                }
                Happening::AppendQueued => self.append_queued(),
                Happening::Move => self.move_a_bucket(),
                Happening::ReplaceDisk => self.replace_a_disk(),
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
        if let Some(change) = self.workload.upkeep(&self.catalog, &mut self.random) {
            self.append(&change);
        }
        self.begun[writer] += 1;
        let proposal = self.workload.propose(id, &self.catalog, &mut self.random);
        self.running.insert(id, (self.now, CommitMachine::new(proposal, self.catalog.clone())));
        self.deliver(id, Event::Tick);
    }

    /// A commit that no worker answers. With the calls that it has made.
    pub fn begin_apart(&mut self) -> (CommitMachine, Vec<Action>) {
        let id = CommitId { writer: WriterId(0), sequence: 0 };
        let proposal = self.workload.propose(id, &self.catalog, &mut self.random);
        let mut machine = CommitMachine::new(proposal, self.catalog.clone());
        let calls = machine.handle(Duration::ZERO, Event::Tick);
        (machine, calls)
    }

    /// The catalog, had another writer's commit come first.
    pub fn with_another_commit(&mut self) -> Arc<Snapshot> {
        let id = CommitId { writer: WriterId(1), sequence: 0 };
        let Proposal { commit, .. } = self.workload.propose(id, &self.catalog, &mut self.random);
        Arc::new(self.catalog.then(&Change::Commit(commit)).unwrap())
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
            Action::Append(change, condition) => {
                let is_awaited = !self.is_unlucky();
                if !is_awaited {
                    let unknown =
                        Event::Appended(Err(Code::OutcomeUnknown.error("no quorum")), self.catalog.clone());
                    self.soon(Happening::Deliver(commit, unknown));
                }
                self.soon(Happening::Queue(
                    Append { change, condition, awaited_by: is_awaited.then_some(commit) }.into(),
                ));
            }
            Action::Finish(answer) => {
                self.running.remove(&commit);
                self.workload.answered(commit, &answer);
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

    fn append(&mut self, change: &Change) {
        self.catalog = Arc::new(self.catalog.then(change).unwrap());
        self.workload.appended(change, &self.catalog);
    }

    fn append_queued(&mut self) {
        let (mut batch, mut outcomes) = (Batch::after(self.catalog.clone()), Vec::new());
        let version = Version(self.catalog.version.0 + 1);
        for Append { change, condition, awaited_by } in std::mem::take(&mut self.queued) {
            let outcome = match condition(batch.so_far()) {
                true => batch.add(change.clone()).map(|()| CasOutcome::Won(version)),
                false => Ok(CasOutcome::Lost),
            };
            outcomes.push((change, outcome, awaited_by));
        }
        if let Some((entry, next)) = batch.finish() {
            assert_eq!(self.catalog.then(&entry).unwrap(), next, "others replay a batch to the same version");
            self.catalog = Arc::new(next);
        }
        for (change, outcome, awaited_by) in outcomes {
            if outcome == Ok(CasOutcome::Won(version)) {
                if let Change::Commit(commit) = &change {
                    assert_eq!(self.log.insert(commit.id, version), None, "committed twice");
                }
                self.workload.appended(&change, &self.catalog);
            }
            if let Some(commit) = awaited_by {
                self.soon(Happening::Deliver(commit, Event::Appended(outcome, self.catalog.clone())));
            }
        }
    }

    fn move_a_bucket(&mut self) {
        let (group, version) = (self.catalog.groups[&GROUP].clone(), self.catalog.version);
        if let Some(&PendingMove { bucket, from, to, .. }) = group.incoming.first() {
            // As a promotion sees to it that the heads stay in two zones.
            let voters = group.map.voters(bucket).iter().copied();
            let stays_elsewhere =
                |it: &WorkerId| Some(*it) != from && self.catalog.zone(*it) != self.catalog.zone(to);
            let is_beside = |it: WorkerId| Some(it) != from && self.catalog.zone(it) == self.catalog.zone(to);
            let other = voters.clone().find(stays_elsewhere).filter(|_| voters.clone().any(is_beside));
            for (key, head) in heads(&self.catalog, bucket) {
                other.into_iter().chain([to]).for_each(|worker| self.workload.catch_up(worker, key, head));
            }
            self.append(&Change::FinishMoves { group: GROUP, buckets: vec![bucket], waiter_id: WaiterId(0) });
        } else {
            let (bucket, to) =
                (self.random.random_range(0..BUCKETS), WorkerId(self.random.random_range(0..WORKERS)));
            let from = Some(group.map.voters(bucket)[self.random.random_range(0..3)]);
            if !group.map.voters(bucket).contains(&to) {
                let incoming = vec![PendingMove { bucket, from, to, since: version }];
                self.append(&Change::PlanMoves { group: GROUP, incoming });
            }
        }
        if self.is_first_writer_busy() {
            let delay = Duration::from_millis(self.random.random_range(1..60));
            self.after(delay, Happening::Move);
        }
    }

    fn replace_a_disk(&mut self) {
        let index = self.random.random_range(0..WORKERS);
        self.workload.replace_disk(WorkerId(index), &self.catalog);
        self.append(&Change::Join(vec![joiner(index, self.scenario)]));
        if self.is_first_writer_busy() {
            let delay = Duration::from_millis(self.random.random_range(1..200));
            self.after(delay, Happening::ReplaceDisk);
        }
    }

    pub fn slowest(&self) -> Duration {
        self.answers.values().map(|(_, took)| *took).max().unwrap()
    }

    pub fn failures(&self) -> Vec<&Error> {
        self.answers.values().filter_map(|(answer, _)| answer.as_ref().err()).collect()
    }
}
