//! The reading of one query's result: delivery by delivery, and at a client's pace.

use std::collections::{BTreeMap, BTreeSet};
use std::num::Wrapping;
use std::rc::Rc;
use std::time::Duration;

use berth_scheduler::supervisor::{Event, Order, Outputs, Sequel};
use berth_types::{AttemptId, Partition, QueryId, WorkerId};
use rand::prelude::*;

use crate::Bug;
use crate::checks::Outcome;
use crate::network::{Message, Network, Read};
use crate::rows::{self, Number, Row};
use crate::scenario::{FaultKind, Node};

const WITHHELD_DELIVERIES_MAX: u64 = 4;

pub struct Client {
    query: QueryId,
    node: Node,
    is_sorted: bool,
    /// Of each attempt's assignment.
    partitions: BTreeMap<AttemptId, Vec<Partition>>,
    /// The last of a sorted result that has been read.
    last_partition: Option<Partition>,
    sum: Number,
    /// Those that `sum` has rows of.
    finished: BTreeSet<Partition>,
    /// Those of a delivery that has begun and not ended, of which the client may have some rows.
    begun: BTreeSet<Partition>,
    /// From a rewind until the next delivery that is no replay, what the replays have given.
    replayed: Option<Number>,
    reading: Option<Reading>,
    /// A delivery that has been fetched, and that the client is still taking.
    going_out: Option<Number>,
    pub deliveries: u64,
    /// How often the result was begun anew.
    pub making: u32,
    /// None of the deliveries has been passed on.
    pub is_withholding: bool,
}

struct Reading {
    outputs: Outputs,
    sum: Number,
    awaited: BTreeMap<Read, WorkerId>,
    began: Duration,
}

pub enum Progress {
    Reading,
    Tell(Event),
    Ended(Outcome),
}

impl Client {
    pub fn new(query: QueryId, node: Node, is_sorted: bool) -> Client {
        let partitions = BTreeMap::new();
        Client {
            query,
            node,
            is_sorted,
            partitions,
            last_partition: None,
            sum: Wrapping(0),
            finished: BTreeSet::new(),
            begun: BTreeSet::new(),
            replayed: None,
            reading: None,
            going_out: None,
            deliveries: 0,
            making: 0,
            is_withholding: false,
        }
    }

    /// The client keeps the rows that it has.
    pub fn rewind(&mut self, network: &mut Network) {
        let is_too_large = self.deliveries >= WITHHELD_DELIVERIES_MAX;
        assert!(!network.scenario.withholds || is_too_large, "a result that might differ was not withheld");
        (self.replayed, self.last_partition, self.reading) = (Some(Wrapping(0)), None, None);
        self.going_out = None;
        self.making += 1;
        network.counts.note("replays");
    }

    /// The client has had no rows.
    pub fn restart(&mut self, network: &mut Network) {
        assert!(self.is_withholding, "a result starts again after its first rows");
        let (partitions, making) = (std::mem::take(&mut self.partitions), self.making + 1);
        *self = Client { partitions, making, ..Client::new(self.query, self.node, self.is_sorted) };
        network.counts.note("results started again");
    }

    pub fn finish_delivery(&mut self) {
        self.is_withholding &= self.deliveries < WITHHELD_DELIVERIES_MAX;
        match (self.going_out.take(), &mut self.replayed) {
            (Some(sum), Some(replayed)) => *replayed += sum,
            (Some(sum), None) => {
                self.sum += sum;
                self.finished.append(&mut self.begun);
            }
            (None, _) => {}
        }
    }

    pub fn note(&mut self, order: &Order) {
        self.partitions.insert(order.attempt, order.task.assignment.partitions());
    }

    /// Each read that has had no answer, with its worker and the time at which it was sent.
    pub fn awaited(&self) -> impl Iterator<Item = (Read, WorkerId, Duration)> {
        let awaited = self
            .reading
            .iter()
            .flat_map(|reading| reading.awaited.iter().map(move |read| (read, reading.began)));
        awaited.map(|((read, worker), began)| (*read, *worker, began))
    }

    pub fn begin(
        &mut self,
        mut outputs: Outputs,
        inline: &BTreeMap<AttemptId, Vec<Row>>,
        network: &mut Network,
    ) -> Progress {
        assert!(self.reading.is_none(), "one delivery is read at a time");
        outputs.is_replay &= network.bug != Some(Bug::ReplayIsSent);
        self.check_place(&outputs, network);
        let (mut sum, mut awaited) = (Wrapping(0), BTreeMap::new());
        for output in &outputs.outputs {
            let Some(worker) = output.holder else {
                sum += rows::sum(&inline[&output.attempt]);
                continue;
            };
            let read = Read { query: self.query, reader: None, input: 0, source: output.attempt };
            awaited.insert(read, worker);
            network.send(self.node, Node::Worker(worker), Message::Fetch { read, part: None });
        }
        self.reading = Some(Reading { outputs, sum, awaited, began: network.now });
        self.finish_if_read(network)
    }

    /// A replay's rows are only compared, and any other delivery's go out. So a replay must end just where the client is.
    fn check_place(&mut self, outputs: &Outputs, network: &mut Network) {
        let partitions = outputs.outputs.iter().flat_map(|output| &self.partitions[&output.attempt]);
        let partitions = BTreeSet::from_iter(partitions.copied());
        if outputs.is_replay {
            assert!(
                self.replayed.is_some() && outputs.sequel == Sequel::OtherRows,
                "a replay is out of place"
            );
            return assert!(partitions.is_disjoint(&self.begun), "a replay has rows that the client lacks");
        }
        assert!(partitions.is_disjoint(&self.finished), "the client gets a partition twice");
        if outputs.sequel != Sequel::Superset {
            self.begun.extend(partitions);
        }
        match self.replayed.take() {
            Some(replayed) if replayed == self.sum => network.counts.note("replays that agree"),
            // A real coordinator fails the query here. Going on holds the rest of the new making to the answer too.
            Some(replayed) => {
                assert!(self.deliveries > 0, "a replay has rows, and the client has had none");
                network.counts.note("replays that differ");
                self.sum = replayed;
            }
            None => {}
        }
    }

    pub fn receive(&mut self, read: Read, rows: Option<Rc<[Row]>>, network: &mut Network) -> Progress {
        let Some(reading) = self.reading.as_mut().filter(|reading| reading.awaited.contains_key(&read))
        else {
            return Progress::Reading;
        };
        let Some(rows) = rows else {
            let is_partly_read = reading.outputs.is_large;
            self.reading = None;
            network.counts.note("deliveries lost");
            return Progress::Tell(Event::Undelivered { attempt: read.source, is_partly_read });
        };
        reading.awaited.remove(&read);
        reading.sum += rows::sum(&rows);
        self.finish_if_read(network)
    }

    fn finish_if_read(&mut self, network: &mut Network) -> Progress {
        let Some(Reading { outputs, sum, .. }) = self.reading.take_if(|reading| reading.awaited.is_empty())
        else {
            return Progress::Reading;
        };
        for output in outputs.outputs.iter().filter(|_| self.is_sorted) {
            for partition in &self.partitions[&output.attempt] {
                assert!(
                    self.last_partition.replace(*partition) < Some(*partition),
                    "a sorted result is out of order"
                );
            }
        }
        self.deliveries += 1;
        match outputs.sequel {
            Sequel::Nothing => return Progress::Ended(Outcome::Answer((self.sum + sum).0)),
            Sequel::OtherRows => self.going_out = Some(sum),
            Sequel::Superset => network.counts.note("previews"),
        }
        network.counts.note("deliveries before the last");
        if network.scenario.aims_at_results && self.deliveries <= 3 {
            let victim = network.scenario.members.choose(&mut network.random).expect("a worker").id;
            network.after(Duration::ZERO, Node::Worker(victim), Message::FaultKind(FaultKind::LoseOutputs));
        }
        // Mostly at once, and now and then so slowly that the workers have to wait.
        let pause_ms = if network.random.random_bool(network.scenario.pause_chance) { 300 } else { 1 };
        network.after(Duration::from_millis(pause_ms), self.node, Message::Read(self.query, self.making));
        Progress::Reading
    }
}
