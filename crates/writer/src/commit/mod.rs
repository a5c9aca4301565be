//! The commit protocol, as a state machine without I/O: events and time in, actions out.
//!
//! A commit first *links*: it asks every replica of each bucket that it writes to record, durably, that a new head is
//! the *parent* head plus the commit's segments. No query names that head yet. When every bucket has a quorum, the
//! commit is appended to the catalog by a compare-and-swap (CAS). That is the commit point.
//!
//! ```text
//!           ┌── again, for the buckets whose head or voters changed ──┐
//!           ▼                                                         │
//! start ─► link ─► a quorum for every bucket ─► CAS ─► lost ──────────┤
//!           │ ▲                                  │                    └─► repeatedly: join the lock queue
//!           └─┘ refused: refresh, ask again      └─► won
//! ```
//!
//! Invariant: what the commit follows has the very heads, voters and workers' starts that the quorums were counted for.
//! So the head that a commit makes, and all before it, is synced on a quorum of the bucket's voters at that version.
//!
//! A replica checks a commit's keys as it links, against that same parent. So a duplicate key or a lost update is found
//! whichever commits came in between, and a blind change that loses the CAS just links again.
//!
//! The outcome is in doubt only if the result of the CAS cannot be read back. After any other failure here, nothing
//! was committed.

mod basis;
mod quorums;
#[cfg(test)]
mod simulation;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{CasOutcome, Change, Commit, Condition, LockWaiter, Premise, Snapshot};
use berth_protocol::data::{Link, Linked, StagedSegment};
use berth_types::{Code, CommitId, Error, Head, ReplicaKey, Result, TableId, Version, Violation, WorkerId};

use crate::destinations::dropped;
use crate::ids::nothing_committed;
use basis::Basis;
pub(crate) use quorums::CallId;
use quorums::Quorums;

/// How long a worker may be silent before a call to it fails. Nothing waits for it while the other replicas answer.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(3);
/// How long a bucket may be without a possible quorum: time for a worker to restart or catch up.
pub(crate) const STUCK_MAX: Duration = Duration::from_secs(8);
/// For workers that are alive but never answer. It begins anew whenever one has got further with its checks.
pub(crate) const DURATION_MAX: Duration = Duration::from_secs(120);
/// A commit gets a second more for each so many bytes of its rows, which the replicas read again before they vote.
const VERIFIED_BYTES_PER_S: u64 = 20 << 20;
const RELINKS_BEFORE_QUEUEING: u32 = 2;
const LONG_RELINKS_MAX: u32 = 8;

/// The entry for the catalog's log, and what the workers must hold before it is appended.
pub(crate) struct Proposal {
    pub commit: Arc<Commit>,
    pub writes: Vec<BucketWrite>,
}

/// What a commit asks of the version that it follows.
#[derive(Default)]
pub(crate) struct Conditions {
    /// These drafts are published only if their names are free.
    pub optional_drafts: BTreeSet<TableId>,
    pub premises: Vec<Premise>,
}

/// What a commit adds to one bucket.
pub(crate) struct BucketWrite {
    pub key: ReplicaKey,
    /// In the order in which they take effect.
    pub segments: Vec<OrderedSegment>,
    /// Some of them do more than add rows, or their ordinals have gaps.
    pub needs_steps: bool,
    pub unstaged: Vec<StagedSegment>,
    /// If it is linked only for its own transaction to read.
    pub private: Option<PrivateLink>,
}

#[derive(Clone, Copy)]
pub(crate) struct OrderedSegment {
    pub ordinal: u64,
    /// The head that its statement read. No later commit may have written any of its keys.
    pub read: Option<Head>,
}

#[derive(Clone, Copy)]
pub(crate) struct PrivateLink {
    /// The committed head that `parent` is, or stands on.
    pub base: Head,
    pub parent: Head,
    pub head: Head,
}

#[derive(Clone)]
pub(crate) enum Event {
    /// At the start, and at [`CommitMachine::wake_at`].
    Tick,
    Linked(CallId, Result<Linked>),
    /// This worker has got further with its checks.
    Progressed(WorkerId),
    Refreshed(Result<Arc<Snapshot>>),
    /// With the newest snapshot known afterwards.
    Appended(Result<CasOutcome>, Arc<Snapshot>),
}

#[allow(clippy::large_enum_variant, reason = "it is taken apart at once")]
pub(crate) enum Action {
    Link { call: CallId, worker: WorkerId, address: SocketAddr, message: Link },
    Refresh,
    Append(Change, Condition),
    Finish(Result<Version>),
}

/// The one request that is with the catalog.
#[derive(Clone, Copy, PartialEq)]
enum Awaiting {
    Snapshot,
    Queueing,
    Cas,
}

pub(crate) struct CommitMachine {
    commit: Arc<Commit>,
    conditions: Arc<Conditions>,
    /// It ends when its links have their quorums, and appends nothing.
    is_private: bool,
    /// It has ended with the version of an earlier commit that had its label.
    pub is_repeat: bool,
    pub duration_max: Duration,
    progressed_at: Duration,
    snapshot: Arc<Snapshot>,
    /// Whether the quorums are yet to be brought up to `snapshot`.
    is_new_snapshot: bool,
    quorums: Quorums,
    waiter: LockWaiter,
    awaiting: Option<Awaiting>,
    refresh_at: Option<Duration>,
    relinks: u32,
    linked_at: Duration,
    /// How long the last links took to reach their quorums.
    round: Duration,
    stuck_since: Option<Duration>,
    /// It ends the commit, unless a CAS that is in flight wins: the check may have been against an earlier parent.
    violation: Option<(ReplicaKey, Violation)>,
}

impl CommitMachine {
    /// Time starts at zero.
    pub fn new(Proposal { commit, writes }: Proposal, snapshot: Arc<Snapshot>) -> CommitMachine {
        let bytes: u64 = commit.tables.iter().flat_map(|table| &table.buckets).map(|it| it.bytes).sum();
        CommitMachine {
            is_repeat: false,
            duration_max: DURATION_MAX + Duration::from_secs(bytes / VERIFIED_BYTES_PER_S),
            progressed_at: Duration::ZERO,
            is_private: writes.iter().any(|write| write.private.is_some()),
            quorums: Quorums::new(commit.id, writes),
            waiter: LockWaiter::new(
                commit.id.into(),
                commit.tables.iter().map(|delta| delta.table).collect(),
            ),
            commit,
            conditions: Arc::default(),
            snapshot,
            is_new_snapshot: true,
            awaiting: None,
            refresh_at: None,
            relinks: 0,
            linked_at: Duration::ZERO,
            round: Duration::ZERO,
            stuck_since: None,
            violation: None,
        }
    }

    pub fn on(self, conditions: Conditions) -> CommitMachine {
        CommitMachine { conditions: Arc::new(conditions), ..self }
    }

    pub fn id(&self) -> CommitId {
        self.commit.id
    }

    /// None while the catalog's answer, which comes in bounded time, is all that matters.
    pub fn wake_at(&self) -> Option<Duration> {
        self.awaiting.is_none().then(|| self.refresh_at.unwrap_or(self.deadline()))
    }

    fn deadline(&self) -> Duration {
        self.duration_max.max(self.progressed_at + DURATION_MAX)
    }

    /// While the CAS is in flight, the commit may have happened. At any other time, abandoning the machine aborts it.
    pub fn is_cas_in_flight(&self) -> bool {
        self.awaiting == Some(Awaiting::Cas)
    }

    /// Nothing may be handed to it after [`Action::Finish`].
    pub fn handle(&mut self, now: Duration, event: Event) -> Vec<Action> {
        match event {
            Event::Tick => {}
            Event::Linked(_, Ok(Linked { violation: Some(violation), .. })) => {
                self.violation.get_or_insert(violation);
            }
            Event::Linked(call, reply) => self.count(now, call, reply),
            // Checks that are made again and again get no further.
            Event::Progressed(worker)
                if self.quorums.has_refused(worker) || self.relinks > LONG_RELINKS_MAX => {}
            Event::Progressed(_) => self.progressed_at = now,
            Event::Refreshed(Ok(snapshot)) => self.adopt(snapshot),
            Event::Refreshed(Err(error)) => return vec![Action::Finish(Err(error))],
            Event::Appended(outcome, snapshot) => match (self.is_cas_in_flight(), outcome) {
                (true, Ok(CasOutcome::Won(version))) => return vec![Action::Finish(Ok(version))],
                (true, Err(error)) => return vec![Action::Finish(Err(error))],
                (false, Err(error)) => return vec![Action::Finish(Err(nothing_committed(error)))],
                (_, Ok(_)) => self.adopt(snapshot),
            },
        }
        if self.awaiting.is_some() {
            return Vec::new();
        }
        self.advance(now).unwrap_or_else(|error| vec![Action::Finish(Err(error))])
    }

    fn count(&mut self, now: Duration, call: CallId, reply: Result<Linked>) {
        if reply.as_ref().is_ok_and(|linked| linked.is_progressing) {
            self.stuck_since = self.stuck_since.map(|_| now);
        }
        let was_reached = self.quorums.are_reached();
        let is_refused = self.quorums.count(call, reply);
        if self.quorums.are_reached() && !was_reached {
            self.round = now - self.linked_at;
        } else if is_refused {
            self.refresh_at.get_or_insert(now + ASK_AGAIN_AFTER);
        }
    }

    fn adopt(&mut self, snapshot: Arc<Snapshot>) {
        self.snapshot = snapshot;
        self.is_new_snapshot = true;
        self.awaiting = None;
    }

    fn advance(&mut self, now: Duration) -> Result<Vec<Action>> {
        if now >= self.deadline() {
            return Err(too_slow(self.duration_max));
        }
        if let Some(version) = self.commit.label.and_then(|label| self.snapshot.committed_as(label)) {
            self.is_repeat = true;
            return Ok(vec![Action::Finish(Ok(version))]);
        }
        if let Some((key, violation)) = self.violation.take() {
            return Err(violated(&self.snapshot, key.table, violation));
        }
        if self.is_private {
            return self.advance_private(now);
        }
        let is_queued = self.waiter.is_queued(&self.snapshot);
        let must_wait = self.waiter.must_wait(&self.snapshot, now);
        if is_queued && must_wait {
            self.refresh_at.get_or_insert(now + LOCK_POLL_INTERVAL);
            return Ok(Vec::from_iter(self.refresh_if_due(now)));
        }
        let mut actions = self.link(now)?;
        let is_reached = self.quorums.are_reached();
        let should_queue = if is_reached { must_wait } else { self.relinks >= RELINKS_BEFORE_QUEUEING };
        if should_queue && !is_queued && self.stuck_since.is_none() {
            actions.push(self.append(
                Awaiting::Queueing,
                self.waiter.request(self.round),
                Box::new(|_| true),
            ));
        } else if is_reached {
            self.quorums.assert_reached_at(&self.snapshot);
            let basis = Basis {
                checked: self.snapshot.clone(),
                commit: self.commit.clone(),
                conditions: self.conditions.clone(),
            };
            actions.push(self.append(
                Awaiting::Cas,
                basis.change(),
                Box::new(move |now| basis.holds_at(now)),
            ));
        } else {
            actions.extend(self.refresh_if_due(now));
        }
        Ok(actions)
    }

    fn advance_private(&mut self, now: Duration) -> Result<Vec<Action>> {
        let mut actions = self.link(now)?;
        match self.quorums.are_reached() {
            true => actions.push(Action::Finish(Ok(self.snapshot.version))),
            false => actions.extend(self.refresh_if_due(now)),
        }
        Ok(actions)
    }

    fn link(&mut self, now: Duration) -> Result<Vec<Action>> {
        if !self.is_new_snapshot {
            return Ok(self.quorums.ask_relieved(&self.snapshot));
        }
        // Private links start from the version that a statement reads, which may be older than the writer.
        let predates_writer = self.is_private && self.commit.id.writer >= self.snapshot.next_writer;
        if !predates_writer && !self.snapshot.may_still_win(self.commit.id) {
            return Err(fenced());
        }
        self.conditions.premises.iter().try_for_each(|premise| premise.check(&self.snapshot))?;
        self.is_new_snapshot = false;
        // Under a feed every rebase finds a new parent, and asks those again who have abstained.
        let uncheckable = self.quorums.uncheckable();
        if self.quorums.rebase(&self.snapshot)? {
            self.relinks += 1;
            self.linked_at = now;
        }
        let edits = self.snapshot.without_taken_names(&self.commit.edits, &self.conditions.optional_drafts);
        self.snapshot.check_views(&edits)?;
        if let Some(key) = uncheckable {
            return Err(violated(&self.snapshot, key.table, Violation::Conflict));
        }
        match self.quorums.unreachable(&self.snapshot) {
            Some(error) if now >= *self.stuck_since.get_or_insert(now) + STUCK_MAX => return Err(error),
            Some(_) => self.refresh_at = Some(now + ASK_AGAIN_AFTER),
            None => self.stuck_since = None,
        }
        Ok(self.quorums.ask(&self.snapshot))
    }

    fn refresh_if_due(&mut self, now: Duration) -> Option<Action> {
        self.refresh_at.take_if(|at| *at <= now)?;
        self.awaiting = Some(Awaiting::Snapshot);
        Some(Action::Refresh)
    }

    fn append(&mut self, awaiting: Awaiting, change: Change, condition: Condition) -> Action {
        assert!(self.awaiting.is_none(), "a commit has one request with the catalog at a time");
        self.awaiting = Some(awaiting);
        self.refresh_at = None;
        Action::Append(change, condition)
    }
}

fn violated(snapshot: &Snapshot, table: TableId, violation: Violation) -> Error {
    let Some(table) = snapshot.table(table).map(|state| &state.table) else {
        return dropped(snapshot, table);
    };
    match violation {
        Violation::Duplicate(values) => {
            let names = Vec::from_iter(table.primary_key.iter().map(|&at| table.columns[at].name.as_str()));
            Code::UniqueViolation.error(format!(
                "duplicate key value violates unique constraint \"{}\": key ({})=({values}) already exists",
                table.key_name(),
                names.join(", ")
            ))
        }
        Violation::Conflict => Code::Conflict.error(format!(
            "could not serialize access due to concurrent update of table \"{}\"; nothing was committed, so try \
             again",
            table.name
        )),
    }
}

pub(crate) fn fenced() -> Error {
    Code::Conflict.error("this coordinator was away for so long that its commits were aborted; try again")
}

pub(crate) fn too_slow(limit: Duration) -> Error {
    Code::Unavailable
        .error(format!("the workers did not store the rows within {limit:?}; nothing was committed"))
}
