//! A coordinator: the real scheduler, driven by simulated calls.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::{Failure, Renew};
use berth_scheduler::admission::{AdmissionLimits, AdmissionQueue, Estimate, Occupancy, Verdict};
use berth_scheduler::load::Burden;
use berth_scheduler::supervisor::{
    Action, Activity, Cause, Delivery, Event, InputSources, Order, Role, Sizes, Sources, Step, Supervisor,
};
use berth_types::{AttemptId, FragmentId, Incarnation, Output, QueryId, Share, ShareLimits, WorkerId};
use rand::prelude::*;

use crate::Bug;
use crate::checks::{Ending, Outcome};
use crate::client::{Client, Progress};
use crate::fleet::{Fleet, Workers};
use crate::network::{CONNECTION_TIMEOUT, Message, Network};
use crate::queries::arithmetic;
use crate::rows::{self, Row};
use crate::scenario::{FaultKind, Node};
use crate::worker::{FETCH_TIMEOUT, refusal};

const TICK: Duration = Duration::from_millis(50);

pub struct Coordinator {
    node: Node,
    incarnation: Incarnation,
    next_sequence: u64,
    admission: AdmissionQueue,
    fleet: Fleet,
    queries: BTreeMap<QueryId, Query>,
}

struct Query {
    position: usize,
    supervisor: Supervisor,
    /// None until it is admitted.
    activity: Option<Activity>,
    attempts: u64,
    calls: BTreeMap<AttemptId, Call>,
    inline: BTreeMap<AttemptId, Vec<Row>>,
    /// The forwarded rows that some call or attempt still has.
    shared: Vec<(Arc<Sources>, Weak<[Row]>)>,
    touched: BTreeSet<WorkerId>,
    client: Client,
}

struct Call {
    worker: WorkerId,
    burden: Burden,
    sent: Duration,
}

impl Coordinator {
    pub fn new(node: Node, network: &mut Network) -> Coordinator {
        let limits = AdmissionLimits {
            running_max: network.scenario.running_max,
            work_in_flight: network.scenario.work_in_flight,
            waiting_max: 3,
            wait_max: Duration::from_secs(2),
            ..AdmissionLimits::default()
        };
        let incarnation = Incarnation(network.random.random());
        Coordinator {
            node,
            incarnation,
            next_sequence: 0,
            admission: AdmissionQueue::new(limits, incarnation),
            fleet: Fleet::new(node, network),
            queries: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.admission.occupancy() == Occupancy { running: 0, waiting: 0, in_flight_us: 0 }
            && self.fleet.tracker.intended_us() == 0
    }

    pub fn handle(&mut self, message: Message, network: &mut Network) {
        match message {
            Message::Arrive(position) => self.arrive(position, network),
            Message::Cancel(id) => self.end(id, Outcome::Abandoned, network),
            Message::Tick => self.tick(network),
            Message::Renewed(worker, load) => self.fleet.renewed(worker, load, network),
            Message::InFlight(report) => {
                assert!(self.admission.observe(network.now, report).is_empty(), "no query waits at a gate")
            }
            // A report after its call has failed goes to the supervisor all the same.
            Message::Report { query: id, attempt, outcome, load } => {
                let Some(query) = self.queries.get_mut(&id) else { return };
                let is_kept = outcome.is_err() && network.bug == Some(Bug::UnreleasedCharge);
                let death =
                    query.calls.get(&attempt).and_then(|call| network.death_since(call.worker, call.sent));
                let mut verdicts = Vec::new();
                if let Some(call) = query.calls.remove(&attempt).filter(|_| !is_kept) {
                    self.fleet.tracker.observe(call.worker, load);
                    self.fleet.tracker.release(call.worker, call.burden);
                    verdicts = self.admission.progress(network.now, id.sequence, call.burden.cost_us);
                }
                let event = match outcome {
                    Ok((output_stats, rows)) => {
                        query.inline.insert(attempt, rows);
                        Event::Done(attempt, output_stats)
                    }
                    Err(Failure::Worker(_)) if let Some(zone) = death => Event::Died(attempt, zone),
                    Err(failure) => Event::Failed(attempt, failure),
                };
                self.supervise(id, event, network);
                self.obey(verdicts, network);
            }
            Message::Page { read, rows } => {
                let Some(query) = self.queries.get_mut(&read.query) else { return };
                match (query.client.receive(read, rows, network), read.query) {
                    (Progress::Reading, _) => {}
                    (Progress::Ended(outcome), id) => self.end(id, outcome, network),
                    (Progress::Tell(event), id) => self.supervise(id, event, network),
                }
            }
            Message::Read(id, making) => {
                if let Some(query) = self.queries.get_mut(&id).filter(|query| query.client.making == making) {
                    query.client.finish_delivery();
                    self.supervise(id, Event::Delivered, network);
                }
            }
            Message::FaultKind(FaultKind::Kill | FaultKind::PowerLoss) => {
                for query in
                    std::mem::replace(self, Coordinator::new(self.node, network)).queries.into_values()
                {
                    query.record(Outcome::Abandoned, network);
                }
            }
            Message::FaultKind(_) => {}
            other => unreachable!("{other:?} is for workers"),
        }
    }

    fn arrive(&mut self, position: usize, network: &mut Network) {
        let scenario = network.scenario.clone();
        let model = &scenario.queries[position];
        let id = QueryId { coordinator: self.incarnation, sequence: self.next_sequence };
        self.next_sequence += 1;
        network.positions.insert(id, position);
        let ns_per_row = model.graph.fragments.iter().map(|fragment| fragment.cost_ns_per_row).collect();
        let sizes = Sizes { tables: scenario.data.states.clone(), ns_per_row, ..Sizes::default() };
        let supervisor = Supervisor::new(model.graph.clone(), sizes, model.options);
        let (calls, inline, touched) = Default::default();
        let query = Query {
            position,
            supervisor,
            activity: None,
            attempts: 0,
            calls,
            inline,
            touched,
            shared: Vec::new(),
            client: Client::new(id, self.node, model.graph.assembly.is_sorted),
        };
        self.queries.insert(id, query);
        if let Some(delay) = model.cancelled_after {
            network.after(delay, self.node, Message::Cancel(id));
        }
        // Light, normal or heavy, and with no regard to the query's real cost: nothing may depend on an estimate.
        let least_us = [10_000, 500_000, 100_000_000][position % 3];
        let estimate = Estimate {
            least_us,
            likely_us: network.random.random_range(0..1_000_000),
            scans: true,
            writes: false,
        };
        let dashboards = Share::of_group("dashboards", ShareLimits { weight: 2, ..ShareLimits::DEFAULT });
        let share = [Share::of_role("analyst"), dashboards][position % 2];
        let (_, verdicts) = self.admission.arrive(network.now, id.sequence, share, estimate);
        self.obey(verdicts, network);
    }

    fn obey(&mut self, verdicts: Vec<Verdict>, network: &mut Network) {
        for (sequence, verdict) in verdicts {
            let id = QueryId { coordinator: self.incarnation, sequence };
            let query = self.queries.get_mut(&id).expect("only a query that waits gets a verdict");
            let event = match (verdict, &mut query.activity) {
                (Ok(()), Some(activity)) => activity.resume(network.now),
                (Ok(()), activity) => {
                    *activity = Some(Activity::working(network.now));
                    Event::Tick
                }
                (Err(busy), activity) => {
                    assert!(activity.is_none(), "a query that has begun is not refused");
                    self.end(id, Outcome::Error(busy), network);
                    continue;
                }
            };
            self.supervise(id, event, network);
        }
    }

    fn tick(&mut self, network: &mut Network) {
        network.after(TICK, self.node, Message::Tick);
        let live = self.queries.keys().map(|id| id.sequence).collect();
        let renew = Renew { coordinator: self.incarnation, next_sequence: self.next_sequence, live };
        self.fleet.tick(TICK, &renew, network);
        for other in
            (0..network.scenario.coordinators).map(Node::Coordinator).filter(|other| *other != self.node)
        {
            network.send(self.node, other, Message::InFlight(self.admission.report(self.incarnation)));
        }
        let (cores, workers) = (self.fleet.tracker.effective_cores(), network.scenario.members.len());
        let verdicts = self.admission.tick(network.now, cores, workers);
        self.obey(verdicts, network);
        for message in self.failed_calls(network) {
            self.handle(message, network);
        }
        let admitted = self.queries.iter().filter(|(_, query)| query.activity.is_some());
        for id in admitted.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.supervise(id, Event::Tick, network);
        }
    }

    fn failed_calls(&self, network: &Network) -> Vec<Message> {
        let has_failed = |worker, sent, timeout| {
            network.bug != Some(Bug::EndlessWait)
                && network.has_failed(self.node, Node::Worker(worker), sent, timeout)
        };
        let mut failed = Vec::new();
        for (&id, query) in &self.queries {
            let calls =
                query.calls.iter().filter(|(_, call)| has_failed(call.worker, call.sent, CONNECTION_TIMEOUT));
            failed.extend(calls.map(|(&attempt, _)| Message::Report {
                query: id,
                attempt,
                outcome: Err(refusal("no answer")),
                load: None,
            }));
            let reading =
                query.client.awaited().filter(|(_, worker, sent)| has_failed(*worker, *sent, FETCH_TIMEOUT));
            failed.extend(reading.map(|(read, ..)| Message::Page { read, rows: None }));
        }
        failed
    }

    fn supervise(&mut self, id: QueryId, event: Event, network: &mut Network) {
        let Some(query) = self.queries.get_mut(&id) else { return };
        let activity = query.activity.as_mut().expect("it is admitted");
        let verdicts = match activity.hear(network.now, event, &query.supervisor) {
            Step::Supervise(event) => return self.act(id, event, network),
            Step::Rest => self.admission.rest(id.sequence),
            Step::Resume => {
                network.counts.note("rests");
                self.admission.resume(id.sequence)
            }
            Step::Nothing => return,
        };
        self.obey(verdicts, network);
    }

    fn act(&mut self, id: QueryId, event: Event, network: &mut Network) {
        let query = self.queries.get_mut(&id).expect("it has had an event");
        if matches!(event, Event::Delivered) && query.supervisor.room_to_grow().is_some() {
            query.supervisor.grow();
        }
        let (now, policy) = (network.now, network.scenario.queries[query.position].policy);
        let mut workers = Workers { fleet: &mut self.fleet, policy, network };
        let mut outcome = None;
        query.supervisor.set_withheld(query.client.is_withholding);
        let actions = query.supervisor.handle(now, event, &mut workers);
        check_orders(&actions, network);
        for action in actions {
            assert!(outcome.is_none(), "{action:?} after the query's end");
            match action {
                Action::Run(order) => {
                    self.fleet.tracker.reserve(order.worker, burden(&order), order.cause);
                    network.send(self.node, Node::Worker(order.worker), query.call(id, order, now));
                }
                Action::Abort { attempt, worker } | Action::Free { attempt, worker } => {
                    network.send(self.node, Node::Worker(worker), Message::Abort { query: id, attempt });
                }
                Action::Deliver(delivery) => {
                    query.client.is_withholding |=
                        network.scenario.withholds && query.supervisor.should_withhold();
                    if let Progress::Ended(ended) = query.deliver(delivery, network) {
                        outcome = Some(ended);
                    }
                }
                Action::Rewind => query.client.rewind(network),
                Action::Restart => query.client.restart(network),
                Action::Fail(error) => outcome = Some(Outcome::Error(error)),
            }
        }
        if let Some(outcome) = outcome {
            self.end(id, outcome, network);
        }
    }

    fn end(&mut self, id: QueryId, outcome: Outcome, network: &mut Network) {
        let Some(query) = self.queries.remove(&id) else { return };
        query.calls.values().for_each(|call| self.fleet.tracker.release(call.worker, call.burden));
        query
            .touched
            .iter()
            .for_each(|worker| network.send(self.node, Node::Worker(*worker), Message::Release(id)));
        query.record(outcome, network);
        let verdicts = self.admission.leave(network.now, id.sequence);
        self.obey(verdicts, network);
    }
}

impl Query {
    fn call(&mut self, id: QueryId, order: Order, now: Duration) -> Message {
        self.attempts += 1;
        self.touched.insert(order.worker);
        self.client.note(&order);
        self.calls.insert(order.attempt, Call { worker: order.worker, burden: burden(&order), sent: now });
        let share =
            |sources: &Option<_>| sources.as_ref().map_or(Rc::default(), |sources| self.share(sources));
        Message::Run { query: id, inline: order.task.input_sources.iter().map(share).collect(), order }
    }

    fn share(&mut self, sources: &Arc<Sources>) -> Rc<[Row]> {
        self.shared.retain(|(_, rows)| rows.strong_count() > 0);
        let known = self.shared.iter().find(|(other, _)| Arc::ptr_eq(other, sources));
        known.and_then(|(_, rows)| rows.upgrade()).unwrap_or_else(|| {
            let rows = self.rows(sources).into();
            self.shared.push((sources.clone(), Rc::downgrade(&rows)));
            rows
        })
    }

    fn forwarded(&self, input_sources: &InputSources) -> Vec<Vec<Row>> {
        input_sources
            .iter()
            .map(|sources| sources.as_deref().map_or(Vec::new(), |sources| self.rows(sources)))
            .collect()
    }

    fn rows(&self, sources: &Sources) -> Vec<Row> {
        sources.inline.iter().flat_map(|attempt| &self.inline[attempt]).copied().collect()
    }

    fn deliver(&mut self, delivery: Delivery, network: &mut Network) -> Progress {
        match delivery {
            Delivery::Merge(input_sources) => {
                let model = &network.scenario.queries[self.position];
                let last = FragmentId(model.graph.fragments.len() as u16 - 1);
                let rows = arithmetic::run(model, last, &self.forwarded(&input_sources), &mut network.random);
                Progress::Ended(Outcome::Answer(rows::sum(&rows).0))
            }
            Delivery::Read(outputs) => self.client.begin(outputs, &self.inline, network),
        }
    }

    fn record(self, outcome: Outcome, network: &mut Network) {
        network.endings.insert(
            self.position,
            Ending { at: network.now, outcome, attempts: self.attempts, deliveries: self.client.deliveries },
        );
    }
}

/// The name under which an attempt is counted.
pub fn kind_of(order: &Order) -> &'static str {
    match (order.cause, order.task.role) {
        (Cause::Retry { .. }, _) => "redos",
        (Cause::Hedge { .. }, _) => "hedges",
        (Cause::First, Role::Relay { .. }) => "relays",
        (Cause::First, Role::Fragment) if order.program.output == (Output::Hash { by: vec![1] }) => {
            "instances on demand"
        }
        (Cause::First, Role::Fragment) if order.task.assignment.skew_splits.is_empty() => "instances",
        (Cause::First, Role::Fragment) => "instances with skew splits",
    }
}

/// One event can start a stage and lose its input, so an order must bring all that is needed to send it.
fn check_orders(actions: &[Action], network: &mut Network) {
    let mut first = None;
    for action in actions {
        match action {
            Action::Run(Order { attempt, task, .. }) if task.role == Role::Fragment => {
                first = first.or(Some(*attempt));
                let has_rows = task.input_sources.iter().flatten().any(|sources| sources.rows > 0);
                assert!(!has_rows || task.stage_input_bytes > 0, "{task:?} does not know its input's size");
            }
            Action::Abort { attempt, .. } if first.is_some_and(|first| first <= *attempt) => {
                network.counts.note("orders given up at once")
            }
            _ => {}
        }
    }
}

/// A simulated worker has no background.
fn burden(order: &Order) -> Burden {
    Burden { cost_us: order.task.cost_us, background_us: 0 }
}
