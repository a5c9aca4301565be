//! The clock, the wires, and what the faults do to them.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use berth_protocol::coordinators::InFlight;
use berth_protocol::query::{Failure, OutputStats, Renew, WorkerLoad};
use berth_scheduler::supervisor::Order;
use berth_types::{Assignment, AttemptId, QueryId, SplitBy, WorkerId, Zone};
use rand::prelude::*;

use crate::Bug;
use crate::checks::{Computing, Counts, Ending};
use crate::rows::Row;
use crate::scenario::{Fault, FaultKind, Node, Scenario};

/// A connection outlives a partition this long, and then delivers what was sent meanwhile.
pub const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
const LATE_MAX_US: u64 = 1_500_000;

#[derive(Debug, Clone)]
pub enum Message {
    /// `inline` has the rows that the coordinator forwards, for each input source.
    Run {
        query: QueryId,
        order: Order,
        inline: Vec<Rc<[Row]>>,
    },
    Report {
        query: QueryId,
        attempt: AttemptId,
        outcome: Result<(OutputStats, Vec<Row>), Failure>,
        /// None if the call has failed.
        load: Option<WorkerLoad>,
    },
    Fetch {
        read: Read,
        part: Option<Rc<(Assignment, SplitBy)>>,
    },
    Page {
        read: Read,
        rows: Option<Rc<[Row]>>,
    },
    Abort {
        query: QueryId,
        attempt: AttemptId,
    },
    Release(QueryId),
    Renew(Renew),
    Renewed(WorkerId, Option<WorkerLoad>),
    InFlight(InFlight),
    // A node sends the rest to itself.
    Tick,
    Arrive(usize),
    Cancel(QueryId),
    /// The client has taken a delivery's rows.
    Read(QueryId, u32),
    Computed {
        query: QueryId,
        attempt: AttemptId,
    },
    FaultKind(FaultKind),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Read {
    pub query: QueryId,
    /// None for the coordinator.
    pub reader: Option<AttemptId>,
    pub input: usize,
    pub source: AttemptId,
}

#[derive(Debug, Clone)]
pub struct Envelope {
    pub from: Node,
    pub to: Node,
    pub sent: Duration,
    pub message: Message,
}

/// All that a node can touch outside itself.
pub struct Network {
    pub now: Duration,
    pub random: StdRng,
    pub scenario: Rc<Scenario>,
    pub bug: Option<Bug>,
    pub counts: Counts,
    /// By the query's position in the scenario.
    pub endings: BTreeMap<usize, Ending>,
    pub computing: Vec<Computing>,
    pub positions: BTreeMap<QueryId, usize>,
    queue: BTreeMap<(Duration, u64), Envelope>,
    sent: u64,
}

impl Network {
    pub fn new(scenario: Rc<Scenario>, random: StdRng, bug: Option<Bug>) -> Network {
        let (counts, endings, positions, queue) = Default::default();
        let computing = scenario.queries.iter().map(|_| Computing::default()).collect();
        Network {
            now: Duration::ZERO,
            random,
            scenario,
            bug,
            counts,
            endings,
            computing,
            positions,
            queue,
            sent: 0,
        }
    }

    pub fn after(&mut self, delay: Duration, node: Node, message: Message) {
        self.post(self.now + delay, Envelope { from: node, to: node, sent: self.now, message });
    }

    pub fn send(&mut self, from: Node, to: Node, message: Message) {
        let envelope = Envelope { from, to, sent: self.now, message };
        if from != to && self.mishap("messages lost") {
            return self.lose(Duration::ZERO, envelope);
        }
        // The RPC layer never sends a call twice. A second run under one attempt's name could give other
        // rows, and its readers could not tell.
        if !matches!(envelope.message, Message::Run { .. }) && self.mishap("messages repeated") {
            let delay = Duration::from_micros(self.random.random_range(0..LATE_MAX_US));
            self.post(self.now + delay, envelope.clone());
        }
        let delay_max_us = if self.mishap("messages late") { LATE_MAX_US } else { 5_000 };
        let delay = Duration::from_micros(self.random.random_range(50..delay_max_us));
        self.post(self.now + delay, envelope);
    }

    /// Advances the clock to the next message that reaches its node.
    pub fn next(&mut self) -> Envelope {
        loop {
            let ((due, _), envelope) = self.queue.pop_first().expect("nodes tick for ever");
            self.now = due;
            let Envelope { from, to, sent, message } = &envelope;
            let is_dead = |harm| matches!(harm, FaultKind::Kill | FaultKind::PowerLoss);
            let held_until = self
                .faults(*to)
                .filter(|fault| fault.harm == FaultKind::Pause)
                .map(|fault| fault.until)
                .max();
            match (message, self.cuts(*from, *to).map(|fault| fault.until).max()) {
                (Message::FaultKind(_), _) => return envelope,
                (Message::Tick | Message::Arrive(_) | Message::Cancel(_), _) if self.has(*to, is_dead) => {
                    let back =
                        self.faults(*to).filter(|fault| is_dead(fault.harm)).map(|fault| fault.until).max();
                    self.post(back.expect("it is dead"), envelope);
                }
                (_, Some(until)) if until < *sent + CONNECTION_TIMEOUT => self.post(until, envelope),
                (_, Some(_)) => self.lose(CONNECTION_TIMEOUT, envelope),
                _ if self.has(*to, |harm| harm == FaultKind::Kill) => self.lose(Duration::ZERO, envelope),
                _ if self.has(*to, is_dead) => {}
                _ => match held_until {
                    Some(until) => self.post(until, envelope),
                    None => return envelope,
                },
            }
        }
    }

    /// The faults that a node has now.
    pub fn faults(&self, node: Node) -> impl Iterator<Item = &Fault> {
        self.scenario
            .faults
            .iter()
            .filter(move |fault| fault.node == node && (fault.from..fault.until).contains(&self.now))
    }

    pub fn has(&self, node: Node, is_it: impl Fn(FaultKind) -> bool) -> bool {
        self.faults(node).any(|fault| is_it(fault.harm))
    }

    /// For how long `peer` would not have answered a probe of `node`'s.
    pub fn silence(&self, node: Node, peer: Node) -> Duration {
        let stopped = self
            .faults(peer)
            .filter(|fault| matches!(fault.harm, FaultKind::Kill | FaultKind::PowerLoss | FaultKind::Pause));
        let since =
            stopped.chain(self.cuts(node, peer)).chain(self.cuts(peer, node)).map(|fault| fault.from).min();
        since.map_or(Duration::ZERO, |since| self.now - since)
    }

    /// Whether the RPC layer has given up by now on a call that `node` made to `peer` at `sent`: after a
    /// reset, or a silence of `timeout`.
    pub fn has_failed(&self, node: Node, peer: Node, sent: Duration, timeout: Duration) -> bool {
        let involved = self.scenario.faults.iter().filter(|fault| fault.node == peer || fault.node == node);
        involved.filter(|fault| fault.from <= self.now && sent < fault.until).any(|fault| {
            let lasted = fault.until.min(self.now).saturating_sub(fault.from);
            match fault.harm {
                FaultKind::Kill => fault.node == peer,
                FaultKind::PowerLoss => fault.node == peer && (lasted >= timeout || fault.until <= self.now),
                FaultKind::Pause => fault.node == peer && lasted >= timeout,
                _ => (fault.cuts(node, peer) || fault.cuts(peer, node)) && lasted >= timeout,
            }
        })
    }

    /// The worker's zone, if it was killed after `sent`.
    pub fn death_since(&self, worker: WorkerId, sent: Duration) -> Option<Zone> {
        let was_killed =
            self.faults(Node::Worker(worker)).any(|fault| fault.harm == FaultKind::Kill && fault.from > sent);
        was_killed.then(|| self.scenario.members[worker.index()].zone)
    }

    fn cuts(&self, from: Node, to: Node) -> impl Iterator<Item = &Fault> {
        self.faults(from).chain(self.faults(to)).filter(move |fault| fault.cuts(from, to))
    }

    /// A message is lost only with its connection, so a caller that waits for it gets an error.
    fn lose(&mut self, delay: Duration, Envelope { from, to, message, .. }: Envelope) {
        let reset = Failure::Worker(berth_types::Code::Unavailable.error("the connection was reset"));
        let (caller, message) = match message {
            Message::Run { query, order, .. } => {
                (from, Message::Report { query, attempt: order.attempt, outcome: Err(reset), load: None })
            }
            Message::Report { query, attempt, .. } => {
                (to, Message::Report { query, attempt, outcome: Err(reset), load: None })
            }
            Message::Fetch { read, .. } => (from, Message::Page { read, rows: None }),
            Message::Page { read, .. } => (to, Message::Page { read, rows: None }),
            Message::Renew(_) => {
                let Node::Worker(worker) = to else { unreachable!("workers hold the leases") };
                (from, Message::Renewed(worker, None))
            }
            Message::Renewed(worker, _) => (to, Message::Renewed(worker, None)),
            _ => return,
        };
        if from != to {
            self.after(delay, caller, message);
        }
    }

    fn mishap(&mut self, what: &'static str) -> bool {
        let happens = self.random.random_bool(self.scenario.mishap_chance);
        if happens {
            self.counts.note(what);
        }
        happens
    }

    fn post(&mut self, due: Duration, envelope: Envelope) {
        self.sent += 1;
        self.queue.insert((due, self.sent), envelope);
    }
}

impl Fault {
    fn cuts(&self, from: Node, to: Node) -> bool {
        let is_between_workers = matches!((from, to), (Node::Worker(_), Node::Worker(_)));
        from != to
            && match self.harm {
                FaultKind::Isolate => true,
                FaultKind::Mute => self.node == from,
                FaultKind::IsolateFromWorkers => is_between_workers,
                _ => false,
            }
    }
}
