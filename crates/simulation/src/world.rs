//! One run: deliver messages until every query has ended and all is freed, checking on the way.

use std::rc::Rc;
use std::time::Duration;

use berth_types::Code;
use rand::prelude::*;

use crate::checks::{self, Counts, ENDED_WITHIN, FOLLOWED_FOR, FREED_WITHIN, Outcome, Violation};
use crate::coordinator::{self, Coordinator};
use crate::network::{Envelope, Message, Network};
use crate::scenario::{FaultKind, FaultMode, Node, Scenario};
use crate::worker::Worker;
use crate::{Setup, Stress};

const CHECK_EVERY: Duration = Duration::from_millis(500);

pub struct World {
    scenario: Rc<Scenario>,
    network: Network,
    coordinators: Vec<Coordinator>,
    workers: Vec<Worker>,
    trace: bool,
}

impl World {
    pub fn new(Setup { seed, stress, bug, trace }: Setup) -> World {
        let mut random = StdRng::seed_from_u64(seed);
        let mut scenario = Scenario::draw(seed, &mut random);
        match stress {
            Some(Stress::Overload) => scenario.overload(&mut random),
            Some(Stress::Replay) => scenario.lose_results(),
            Some(Stress::Withheld) => {
                scenario.lose_results();
                scenario.withholds = true;
            }
            Some(Stress::Zone) => scenario.fail_a_zone(&mut random),
            None => {}
        }
        let scenario = Rc::new(scenario);
        let mut network = Network::new(scenario.clone(), random, bug);
        let coordinators: Vec<_> = (0..scenario.coordinators).map(Node::Coordinator).collect();
        for node in scenario.members.iter().map(|member| Node::Worker(member.id)).chain(coordinators.clone())
        {
            let phase = Duration::from_millis(network.random.random_range(0..50));
            network.after(phase, node, Message::Tick);
        }
        for (position, query) in scenario.queries.iter().enumerate() {
            network.after(query.arrives, coordinators[query.coordinator], Message::Arrive(position));
        }
        for fault in &scenario.faults {
            network.counts.note("faults");
            network.after(fault.from, fault.node, Message::FaultKind(fault.harm));
        }
        if trace {
            println!("{:?}, {} workers, {:#?}", scenario.fault_mode, scenario.members.len(), scenario.faults);
        }
        World {
            coordinators: coordinators.into_iter().map(|node| Coordinator::new(node, &mut network)).collect(),
            workers: scenario.members.iter().map(|member| Worker::new(member.id)).collect(),
            scenario,
            network,
            trace,
        }
    }

    pub fn run(mut self) -> Result<Counts, Violation> {
        let (mut checked, mut late) = (Duration::ZERO, None);
        loop {
            self.step();
            if self.network.now - checked >= CHECK_EVERY {
                checked = self.network.now;
                late = late.or(self.overdue_by(Duration::ZERO));
                if let Some(position) = self.overdue_by(FOLLOWED_FOR) {
                    return Err(Violation::Hang(position));
                }
                if self.all_is_freed()? && self.network.endings.len() == self.scenario.queries.len() {
                    let late = late.map(|query: usize| Violation::Late {
                        query,
                        took: self.network.endings[&query].at - self.scenario.queries[query].arrives,
                        is_answered: matches!(self.network.endings[&query].outcome, Outcome::Answer(_)),
                    });
                    return self.judge().and_then(|counts| late.map_or(Ok(counts), Err));
                }
            }
        }
    }

    fn step(&mut self) {
        let Envelope { from, to, message, .. } = self.network.next();
        self.network.counts.note("events");
        if let Message::Run { order, .. } = &message {
            self.network.counts.note(coordinator::kind_of(order));
        }
        if self.trace && !matches!(message, Message::Tick) {
            println!("{:>10.6} {from:?} to {to:?}: {message:?}", self.network.now.as_secs_f64());
        }
        match to {
            Node::Coordinator(index) => self.coordinators[index].handle(message, &mut self.network),
            Node::Worker(id) => self.workers[id.index()].handle(from, message, &mut self.network),
        }
    }

    fn overdue_by(&self, excess: Duration) -> Option<usize> {
        let Network { now, endings, computing, .. } = &self.network;
        let queries = &self.scenario.queries;
        let mut unended = (0..queries.len()).filter(|position| !endings.contains_key(position));
        unended.find(|&at| *now > queries[at].arrives + computing[at].must_end_within() + excess)
    }

    /// A paused worker can free nothing, so its time starts when it resumes.
    fn all_is_freed(&self) -> Result<bool, Violation> {
        let (now, mut is_freed) = (self.network.now, true);
        for (member, worker) in self.scenario.members.iter().zip(&self.workers) {
            let pauses = self
                .scenario
                .faults
                .iter()
                .filter(|f| f.node == Node::Worker(member.id) && f.harm == FaultKind::Pause);
            let resumed =
                pauses.filter(|pause| pause.from <= now).map(|pause| pause.until).max().unwrap_or_default();
            for position in worker.queries().map(|query| self.network.positions[&query]) {
                is_freed &= resumed > ENDED_WITHIN;
                if self
                    .network
                    .endings
                    .get(&position)
                    .is_some_and(|ending| now > ending.at.max(resumed) + FREED_WITHIN)
                {
                    return Err(Violation::Leak(format!("{} still holds query {position}", member.id)));
                }
            }
        }
        Ok(is_freed)
    }

    fn judge(self) -> Result<Counts, Violation> {
        let mut counts = self.network.counts;
        for (position, ending) in &self.network.endings {
            checks::ending(
                *position,
                &self.scenario.queries[*position],
                ending,
                self.scenario.fault_mode,
                self.workers.len(),
            )?;
            let took = ending.at - self.scenario.queries[*position].arrives;
            if self.scenario.fault_mode == FaultMode::OneFault && matches!(ending.outcome, Outcome::Answer(_))
            {
                counts.note(if took.as_secs() < 3 {
                    "answers within 3 s of one fault"
                } else {
                    "later answers"
                });
            }
            counts.note(match &ending.outcome {
                Outcome::Answer(_) => "queries answered",
                Outcome::Error(error) if error.code == Code::Busy => "queries refused as busy",
                Outcome::Error(_) => "queries failed",
                Outcome::Abandoned => "queries abandoned",
            });
        }
        if !self.coordinators.iter().all(Coordinator::is_empty) {
            return Err(Violation::Leak("a coordinator still counts work in flight".into()));
        }
        Ok(counts)
    }
}
