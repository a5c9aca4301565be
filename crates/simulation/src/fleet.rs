//! A simulated coordinator's side of the workers: the real load tracker and read replicas, fed by modelled lease
//! renewals and probes.

use std::time::Duration;

use berth_protocol::query::{Renew, WorkerLoad};
use berth_scheduler::load::{LoadTracker, Membership};
use berth_scheduler::placement::{Policy, ReadReplicas, Solution, Unplaceable};
use berth_scheduler::supervisor::{Cluster, HedgeReason, PlacementRequest};
use berth_scheduler::tuning::FIXED_COST_US;
use berth_scheduler::tuning::lease::{RENEW_EVERY, RENEWAL_TIMEOUT, RETRY_EVERY};
use berth_types::{Version, WorkerId, Zone};
use rand::prelude::*;

use crate::Bug;
use crate::network::{Message, Network};
use crate::scenario::{FaultKind, Node};

/// The RPC layer waits about this long for a reply before it probes.
const PROBE_AFTER: Duration = Duration::from_millis(100);
const SLANDERED_SILENCE: Duration = Duration::from_secs(2);
/// Small, so that popular buckets earn their read replicas within a run.
const BUCKET_BYTES: u64 = 100_000;

pub struct Fleet {
    coordinator: Node,
    pub tracker: LoadTracker,
    read_replicas: ReadReplicas,
    /// By worker.
    renewals: Vec<Renewal>,
}

#[derive(Clone, Copy)]
enum Renewal {
    DueAt(Duration),
    SentAt(Duration),
}

impl Fleet {
    pub fn new(coordinator: Node, network: &Network) -> Fleet {
        let mut tracker = LoadTracker::default();
        for member in &network.scenario.members {
            tracker.set_membership(
                network.now,
                member.id,
                Membership { zone: member.zone, cores: 1, is_removed: false },
            );
        }
        let renewals = vec![Renewal::DueAt(network.now); network.scenario.members.len()];
        Fleet { coordinator, tracker, read_replicas: ReadReplicas::default(), renewals }
    }

    pub fn tick(&mut self, elapsed: Duration, renew: &Renew, network: &mut Network) {
        let mut silences = vec![Duration::ZERO; self.renewals.len()];
        let notices_failures = network.bug != Some(Bug::EndlessWait);
        for (worker, silence) in (0..).map(WorkerId).zip(&mut silences) {
            let node = Node::Worker(worker);
            match self.renewals[worker.index()] {
                Renewal::DueAt(due) if due <= network.now => {
                    self.renewals[worker.index()] = Renewal::SentAt(network.now);
                    network.send(self.coordinator, node, Message::Renew(renew.clone()));
                }
                Renewal::SentAt(sent)
                    if network.has_failed(self.coordinator, node, sent, RENEWAL_TIMEOUT) =>
                {
                    self.renewed(worker, None, network)
                }
                _ => {}
            }
            if notices_failures {
                *silence = match network.has(node, |harm| harm == FaultKind::Slander) {
                    true => SLANDERED_SILENCE,
                    false => network.silence(self.coordinator, node).saturating_sub(PROBE_AFTER),
                };
            }
        }
        self.tracker.tick(elapsed, &silences);
        let map = &network.scenario.data.map;
        self.read_replicas.tick(elapsed, |_| Some(map), |_, _| BUCKET_BYTES, &self.tracker.absolute_views());
    }

    /// The outcome of a renewal. One that nobody waits for any more is dropped, as the RPC layer would.
    pub fn renewed(&mut self, worker: WorkerId, load: Option<WorkerLoad>, network: &Network) {
        let Renewal::SentAt(sent) = self.renewals[worker.index()] else { return };
        self.renewals[worker.index()] =
            Renewal::DueAt(sent + if load.is_some() { RENEW_EVERY } else { RETRY_EVERY });
        if load.is_some() || network.bug != Some(Bug::EndlessWait) {
            self.tracker.observe_renewal(network.now, worker, load);
        }
    }
}

/// The workers as one query's supervisor sees them.
pub struct Workers<'a> {
    pub fleet: &'a mut Fleet,
    pub policy: Policy,
    pub network: &'a mut Network,
}

impl Cluster for Workers<'_> {
    fn workers(&self) -> usize {
        self.fleet.renewals.len()
    }

    fn zone(&self, worker: WorkerId) -> Zone {
        self.fleet.tracker.views()[worker.index()].zone
    }

    fn reachable(&self) -> Vec<(WorkerId, Zone)> {
        self.fleet.tracker.reachable()
    }

    fn is_suspected(&self, worker: WorkerId) -> bool {
        self.fleet.tracker.is_suspected(worker)
    }

    fn may_have_lapsed(&self, worker: WorkerId, within: Duration) -> bool {
        self.fleet.tracker.may_have_lapsed(self.network.now, worker, within)
    }

    /// There is no catalog here to record one.
    fn restarted_at(&self, _: WorkerId) -> Option<Version> {
        None
    }

    fn place(&mut self, demand: &PlacementRequest) -> Result<Solution, Unplaceable> {
        let Fleet { tracker, read_replicas, .. } = self.fleet;
        let (workers, seed) = (tracker.views_for(demand.work, self.policy), self.network.random.random());
        let map = &self.network.scenario.data.map;
        let mut solution = demand.place(|_| map, read_replicas, &workers, self.policy, seed)?;
        if let Some(group) = demand.group {
            read_replicas.observe(group, demand.work, workers.len(), FIXED_COST_US);
        }
        if self.network.bug == Some(Bug::PartitionReadTwice)
            && !demand.avoid.is_empty()
            && let [first, second, ..] = solution.instances.as_mut_slice()
        {
            first.assignment.whole.extend(second.assignment.whole.first());
            first.assignment.whole.sort_unstable();
        }
        Ok(solution)
    }

    /// Other queries may empty the budget at any time, so nothing may depend on a yes.
    fn may_hedge(&mut self, why: HedgeReason, of: WorkerId, cost_us: u64) -> bool {
        (why == HedgeReason::Forced || self.network.random.random_bool(0.3))
            && self.fleet.tracker.try_hedge(why, of, cost_us)
    }
}
