//! What a simulated coordinator tells a supervisor about the workers.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_placement::{Health, Home, Policy, Problem, Solution, Unplaceable, WorkerView, place};
use berth_plan::WorkerId;
use berth_supervisor::lease::TERM;
use berth_supervisor::{Cluster, Demand, Race};
use rand::prelude::*;

use crate::Bug;
use crate::network::{CONNECTION_PATIENCE, Network};
use crate::scenario::{Harm, Node};

pub const FIXED_COST_US: f32 = 500.0;
const SILENT_AFTER: Duration = Duration::from_millis(400);

pub struct Ledger<'a> {
    pub coordinator: Node,
    pub backlogs_us: &'a [u64],
    pub policy: Policy,
    pub network: &'a mut Network,
}

impl Ledger<'_> {
    fn health(&self, worker: WorkerId) -> Health {
        let node = Node::Worker(worker);
        match self.network.silence(self.coordinator, node) {
            _ if self.network.bug == Some(Bug::EndlessWait) => Health::Up,
            silence if silence >= CONNECTION_PATIENCE => Health::Down,
            silence if silence >= SILENT_AFTER => Health::Suspect,
            _ if self.network.has(node, |harm| harm == Harm::Slander) => Health::Suspect,
            _ => Health::Up,
        }
    }
}

impl Cluster for Ledger<'_> {
    fn workers(&self) -> usize {
        self.backlogs_us.len()
    }

    fn is_silent(&self, worker: WorkerId) -> bool {
        self.health(worker) != Health::Up
    }

    fn may_have_lapsed(&self, worker: WorkerId, within: Duration) -> bool {
        let (now, ends) = (self.network.now, [self.coordinator, Node::Worker(worker)]);
        self.network.scenario.faults.iter().any(|fault| {
            ends.contains(&fault.node)
                && matches!(
                    fault.harm,
                    Harm::Pause | Harm::Isolate | Harm::Mute | Harm::Kill | Harm::PowerLoss
                )
                && fault.from + TERM < fault.until.min(now)
                && now < fault.until + within
        })
    }

    fn place(&mut self, demand: &Demand) -> Result<Solution, Unplaceable> {
        let scenario = self.network.scenario.clone();
        let view = |(member, backlog_us): (&berth_placement::layout::Member, &u64)| WorkerView {
            health: self.health(member.id),
            backlog_us: *backlog_us,
            ..WorkerView::idle(member.zone, 1)
        };
        let workers: Vec<_> = scenario.members.iter().zip(self.backlogs_us).map(view).collect();
        let home = match demand.group {
            Some(_) => Home::Replicas { map: &scenario.data.map, extra: &BTreeMap::new() },
            None => Home::Anywhere { prefer: demand.prefer },
        };
        let Demand { work, avoid, reread, .. } = *demand;
        let (policy, seed) = (self.policy, self.network.random.random());
        let problem = Problem {
            work,
            home,
            workers: &workers,
            avoid,
            reread,
            fixed_cost_us: FIXED_COST_US,
            policy,
            seed,
        };
        let mut solution = place(&problem)?;
        if self.network.bug == Some(Bug::UnitReadTwice)
            && !avoid.is_empty()
            && let [first, second, ..] = solution.instances.as_mut_slice()
        {
            first.share.whole.extend(second.share.whole.first());
            first.share.whole.sort_unstable();
        }
        Ok(solution)
    }

    /// The real budget may say no at any time, so nothing may depend on a yes.
    fn may_race(&mut self, why: Race, _cost_us: u64) -> bool {
        why == Race::Forced || self.network.random.random_bool(0.3)
    }
}
