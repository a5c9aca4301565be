//! A worker: production leases around attempts that fetch, compute and hold model rows.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use berth_protocol::query::{Failure, OutputStats, WorkerLoad};
use berth_scheduler::lease::Leases;
use berth_scheduler::supervisor::{Order, Role};
use berth_types::{AttemptId, Code, Input, QueryId, SplitBy, WorkerId, hash};
use rand::prelude::*;

use crate::Bug;
use crate::network::{Message, Network, Read};
use crate::queries::arithmetic;
use crate::rows::{self, Row};
use crate::scenario::{FaultKind, Node};

const TICK: Duration = Duration::from_millis(250);
pub const FETCH_TIMEOUT: Duration = Duration::from_millis(1200);
const ROW_BYTES: u64 = 1000;
/// The one that coordinators name. Now and then a replica stands on the next.
const QUERIES_SEAL: u64 = 1;

pub struct Worker {
    id: WorkerId,
    leases: Leases<Holdings>,
}

#[derive(Default)]
struct Holdings {
    running: BTreeMap<AttemptId, Attempt>,
    materialized: BTreeMap<AttemptId, Rc<[Row]>>,
}

struct Attempt {
    query: QueryId,
    coordinator: Node,
    order: Order,
    began: Duration,
    /// For each input, its pages.
    inputs: Vec<Vec<Rc<[Row]>>>,
    awaited: BTreeMap<Read, WorkerId>,
}

impl Worker {
    pub fn new(id: WorkerId) -> Worker {
        Worker { id, leases: Leases::default() }
    }

    pub fn queries(&self) -> impl Iterator<Item = QueryId> {
        self.leases.iter().map(|(query, _)| query)
    }

    pub fn handle(&mut self, from: Node, message: Message, network: &mut Network) {
        let now = network.now;
        match message {
            Message::Run { query, order, inline } => {
                let attempt = Attempt {
                    query,
                    coordinator: from,
                    order,
                    began: now,
                    inputs: vec![],
                    awaited: BTreeMap::new(),
                };
                self.start(attempt, &inline, network);
            }
            Message::Fetch { read, part } => {
                let materialized =
                    self.leases.get(read.query).and_then(|holdings| holdings.materialized.get(&read.source));
                let part = part.as_deref().map(|(assignment, split_by)| (assignment, split_by));
                let rows = materialized.map(|rows| rows::page(rows, part));
                network.send(self.node(), from, Message::Page { read, rows });
            }
            Message::Page { read, rows } => self.receive(read, rows, network),
            Message::Computed { query, attempt } => self.finish(query, attempt, network),
            Message::Abort { query, attempt } => {
                self.leases.get(query).map(|holdings| holdings.materialized.remove(&attempt));
                self.fail(query, attempt, refusal("aborted"), network);
            }
            Message::Release(query) => {
                let ended = self.leases.release(now, query);
                self.stop(ended, network);
            }
            Message::Renew(renew) => {
                let ended = self.leases.renew(now, renew);
                self.stop(ended, network);
                network.send(self.node(), from, Message::Renewed(self.id, Some(self.load(from, network))));
            }
            Message::Tick => self.tick(network),
            Message::FaultKind(FaultKind::Kill | FaultKind::PowerLoss) => self.leases = Leases::default(),
            Message::FaultKind(FaultKind::LoseOutputs) => {
                for query in self.queries().collect::<Vec<_>>() {
                    self.leases.get(query).expect("it is listed").materialized.clear();
                }
            }
            Message::FaultKind(_) => {}
            Message::Report { .. }
            | Message::Renewed(..)
            | Message::InFlight(_)
            | Message::Arrive(_)
            | Message::Read(..)
            | Message::Cancel(_) => {
                unreachable!("for coordinators")
            }
        }
    }

    fn node(&self) -> Node {
        Node::Worker(self.id)
    }

    fn slowdown(&self, network: &Network) -> f32 {
        if network.has(self.node(), |harm| harm == FaultKind::Slow) { 10.0 } else { 1.0 }
    }

    fn load(&self, asker: Node, network: &Network) -> WorkerLoad {
        let running = self.leases.iter().flat_map(|(_, holdings)| holdings.running.values());
        let others = running.filter(|attempt| attempt.coordinator != asker);
        WorkerLoad {
            others_us: others.map(|attempt| attempt.order.task.cost_us).sum(),
            others_background_us: 0,
            slowdown: self.slowdown(network),
            is_draining: false,
            has_failed_disk: false,
            has_stalled_disk: false,
            is_out_of_touch: false,
            is_refilling: false,
        }
    }

    fn tick(&mut self, network: &mut Network) {
        network.after(TICK, self.node(), Message::Tick);
        if network.bug != Some(Bug::EndlessLease) {
            let ended = self.leases.expire(network.now);
            ended.iter().for_each(|_| network.counts.note("leases expired"));
            self.stop(ended, network);
        }
        let mut failed = Vec::new();
        for attempt in self.leases.iter().flat_map(|(_, holdings)| holdings.running.values()) {
            let has_failed =
                |peer| network.has_failed(self.node(), Node::Worker(peer), attempt.began, FETCH_TIMEOUT);
            failed.extend(attempt.awaited.iter().find(|(_, peer)| has_failed(**peer)).map(|(read, _)| *read));
        }
        failed.into_iter().for_each(|read| self.receive(read, None, network));
    }

    fn start(&mut self, mut attempt: Attempt, inline: &[Rc<[Row]>], network: &mut Network) {
        let (query, id, task) = (attempt.query, attempt.order.attempt, attempt.order.task.clone());
        if self.leases.enter(network.now, query, Holdings::default).is_none() {
            return self.report(&attempt, Err(refusal("the query has ended")), network);
        }
        let scenario = network.scenario.clone();
        let program = attempt.order.program.clone();
        let (mut lacks_version, mut lacks_seal) = (false, false);
        for (input, input_source) in task.input_sources.iter().enumerate() {
            let split_by = match task.role {
                Role::Relay { partitioned, .. } => partitioned.then_some(&SplitBy::Repeat),
                Role::Fragment => program.inputs[input].is_partitioned().then(|| program.split_by(input)),
            };
            let part = split_by.map(|split_by| (&task.assignment, split_by));
            let Some(sources) = input_source else {
                let Input::Scan(scan) = &program.inputs[input] else {
                    unreachable!("an exchange has an input source")
                };
                let (table, partitions) =
                    (&scenario.data.tables[scan.table.0 as usize], task.assignment.partitions());
                let is_stale = !partitions.iter().all(|bucket| self.can_read(*bucket, network));
                lacks_version |= is_stale && network.bug != Some(Bug::StaleReplica);
                let is_positional = task.splits_by_position
                    && matches!(split_by, Some(SplitBy::Rows(_)))
                    && !task.assignment.skew_splits.is_empty();
                let seal = if is_positional { Worker::draw_seal(network) } else { 0 };
                lacks_seal |= is_positional && seal != QUERIES_SEAL && network.bug != Some(Bug::AnySeal);
                // Another seal has the rows at other positions.
                let stored = partitions.iter().flat_map(|bucket| &table[*bucket as usize]);
                let stored = Vec::from_iter(stored.map(|row| Row { key: hash::mix(row.key ^ seal), ..*row }));
                attempt.inputs.push(vec![rows::select(&stored, part).skip(usize::from(is_stale)).collect()]);
                continue;
            };
            attempt.inputs.push(vec![rows::page(&inline[input], part)]);
            let part = part.map(|(assignment, split_by)| Rc::new((assignment.clone(), split_by.clone())));
            for &(worker, source) in &sources.materialized {
                let read = Read { query, reader: Some(id), input, source };
                attempt.awaited.insert(read, worker);
                network.send(self.node(), Node::Worker(worker), Message::Fetch { read, part: part.clone() });
            }
        }
        self.leases.get(query).expect("it has entered").running.insert(id, attempt);
        match lacks_version {
            true => self.fail(query, id, refusal("it lacks the version"), network),
            false if lacks_seal => {
                network.counts.note("replicas on another seal");
                self.fail(query, id, Failure::OtherSeal, network)
            }
            false => self.compute_if_ready(query, id, network),
        }
    }

    fn draw_seal(network: &mut Network) -> u64 {
        QUERIES_SEAL + u64::from(network.random.random_bool(0.05))
    }

    /// A read replica needs a voter to copy from.
    fn can_read(&self, bucket: u32, network: &Network) -> bool {
        let is_fresh = |worker: WorkerId| !network.has(Node::Worker(worker), |harm| harm == FaultKind::Stale);
        let serves = |voter: &WorkerId| {
            is_fresh(*voter) && network.silence(self.node(), Node::Worker(*voter)).is_zero()
        };
        is_fresh(self.id) && network.scenario.data.map.voters(bucket).iter().any(serves)
    }

    fn receive(&mut self, read: Read, rows: Option<Rc<[Row]>>, network: &mut Network) {
        let id = read.reader.expect("a worker reads for an attempt");
        let Some(attempt) = self.leases.get(read.query).and_then(|holdings| holdings.running.get_mut(&id))
        else {
            return;
        };
        if attempt.awaited.remove(&read).is_none() {
            return;
        }
        match rows {
            Some(rows) if rows.is_empty() => {}
            Some(rows) => attempt.inputs[read.input].push(rows),
            None if network.bug == Some(Bug::GoneIsEmpty) => {}
            None => return self.fail(read.query, id, Failure::Source(read.source), network),
        }
        self.compute_if_ready(read.query, id, network);
    }

    fn compute_if_ready(&mut self, query: QueryId, id: AttemptId, network: &mut Network) {
        let attempt = &self.leases.get(query).expect("it is running").running[&id];
        if !attempt.awaited.is_empty() || network.scenario.queries[network.positions[&query]].is_endless {
            return;
        }
        let (fragment, cost) =
            (attempt.order.task.fragment, Duration::from_micros(attempt.order.task.cost_us));
        let slowdown = f64::from(self.slowdown(network));
        let luck = network.random.random_range(0.5..2.0);
        network.computing[network.positions[&query]].note(fragment, cost.mul_f64(luck));
        let takes = cost.mul_f64(slowdown * luck);
        network.after(takes, self.node(), Message::Computed { query, attempt: id });
    }

    fn finish(&mut self, query: QueryId, id: AttemptId, network: &mut Network) {
        let Some(attempt) = self.leases.get(query).and_then(|holdings| holdings.running.remove(&id)) else {
            return;
        };
        let (task, scenario) = (&attempt.order.task, network.scenario.clone());
        let inputs: Vec<Vec<Row>> = attempt.inputs.iter().map(|pages| pages.concat()).collect();
        let mut output = match task.role {
            Role::Relay { .. } => inputs[0].clone(),
            Role::Fragment => {
                let model = &scenario.queries[network.positions[&query]];
                arithmetic::run(model, task.fragment, &inputs, &mut network.random)
            }
        };
        if network.bug == Some(Bug::DroppedRow) && network.random.random_bool(0.002) {
            output.pop();
        }
        let (rows, bytes) = (output.len() as u64, output.len() as u64 * ROW_BYTES);
        let mut by_partition: BTreeMap<u32, u64> = BTreeMap::new();
        output.iter().for_each(|row| *by_partition.entry(row.partition).or_default() += 1);
        let received = |(input_source, rows): (&Option<_>, &Vec<Row>)| {
            if input_source.is_some() { rows.len() as u64 } else { 0 }
        };
        let output_stats = OutputStats {
            rows,
            bytes,
            is_materialized: rows > 0 && bytes >= u64::from(attempt.order.inline_bytes_max),
            heavy: by_partition.into_iter().filter(|(_, rows)| *rows > 1).collect(),
            received: task.input_sources.iter().zip(&inputs).map(received).collect(),
            divisions: Vec::new(),
        };
        if output_stats.is_materialized {
            self.leases
                .get(query)
                .expect("it was running")
                .materialized
                .insert(id, std::mem::take(&mut output).into());
        }
        self.report(&attempt, Ok((output_stats, output)), network);
        self.vacate_if_empty(query);
    }

    fn fail(&mut self, query: QueryId, id: AttemptId, failure: Failure, network: &mut Network) {
        if let Some(attempt) = self.leases.get(query).and_then(|holdings| holdings.running.remove(&id)) {
            self.report(&attempt, Err(failure), network);
        }
        self.vacate_if_empty(query);
    }

    fn vacate_if_empty(&mut self, query: QueryId) {
        if self
            .leases
            .get(query)
            .is_some_and(|holdings| holdings.running.is_empty() && holdings.materialized.is_empty())
        {
            self.leases.vacate(query);
        }
    }

    fn stop(&self, ended: impl IntoIterator<Item = Holdings>, network: &mut Network) {
        for attempt in ended.into_iter().flat_map(|holdings| holdings.running.into_values()) {
            self.report(&attempt, Err(refusal("its lease ended")), network);
        }
    }

    fn report(
        &self,
        attempt: &Attempt,
        outcome: Result<(OutputStats, Vec<Row>), Failure>,
        network: &mut Network,
    ) {
        let load = Some(self.load(attempt.coordinator, network));
        let report = Message::Report { query: attempt.query, attempt: attempt.order.attempt, outcome, load };
        network.send(self.node(), attempt.coordinator, report);
    }
}

pub fn refusal(why: &str) -> Failure {
    Failure::Worker(Code::Unavailable.error(why))
}
