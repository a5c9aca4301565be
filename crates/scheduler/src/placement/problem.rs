//! What the solver is asked, and what it answers.

use std::collections::BTreeMap;
use std::fmt;

use berth_types::hash::mix;
use berth_types::{Assignment, Bucket, BucketMap, Partition, SkewSplit, WorkerId, Zone};

use crate::placement::Policy;
use crate::tuning::placement::RECENT_WEIGHT;

/// One fragment's work, or the part of it that must be done again.
#[derive(Debug, Clone, Copy)]
pub struct Problem<'a> {
    /// Ascending. If it is empty, the solution is one instance with the empty assignment.
    pub work: &'a [Work],
    pub home: Home<'a>,
    /// By [`WorkerId`]. A worker beyond its end counts as down.
    pub workers: &'a [WorkerView],
    /// Workers that must not be used, since they have already failed this work.
    pub avoid: &'a [WorkerId],
    /// The part of a partition's cost that each of its skew splits repeats. None if no partition may be split.
    pub reread: Option<f32>,
    /// Whether a skew split reads only its own row groups, and need not hash the others'.
    pub splits_by_position: bool,
    pub affinity: Option<Affinity>,
    /// The CPU time that one more instance costs, whatever its assignment.
    pub fixed_cost_us: f32,
    /// What it costs besides to send it the fragment's broadcasts.
    pub broadcast_us: f32,
    pub policy: Policy,
    pub seed: u64,
}

/// For work that leaves a summary on its worker, and so had better return there with the same buckets. It ranks zones and
/// workers alike on every coordinator, and differently for each fragment, so that dashboards spread over a bucket's replicas.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Affinity {
    pub seed: u64,
    /// How many times its estimate the work costs where it has no summary. That product is the same in every run.
    pub miss_factor: f32,
    /// Most skew splits leave no summary, so only a first run has those.
    pub may_split: bool,
    /// See [`berth_types::Program::splits_keep_summaries`].
    pub splits_keep_summaries: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Work {
    pub partition: Partition,
    /// Set if an earlier placement split the partition. A skew split is never split again.
    pub skew_split: Option<SkewSplit>,
    /// CPU time on a worker of normal speed.
    pub cost_us: f32,
    /// False for a bucket that is too large for a query to wait for its copy.
    pub may_be_copied: bool,
}

/// Where the work's input is.
#[derive(Debug, Clone, Copy)]
pub enum Home<'a> {
    /// Partitions are buckets. Popular ones also have `read_replicas`.
    Replicas { map: &'a BucketMap, read_replicas: &'a BTreeMap<Bucket, Vec<WorkerId>> },
    /// The input comes over exchanges. `prefer` holds the workers of the widest child.
    Anywhere { prefer: &'a [WorkerId] },
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct WorkerView {
    pub zone: Zone,
    pub cores: u32,
    pub health: Health,
    /// Work in flight from all coordinators, as CPU time on a worker of normal speed.
    pub backlog_us: u64,
    /// Work that it was given in the last few seconds, done or not.
    pub recent_us: f32,
    /// How many times longer than normal its work takes.
    pub slowdown: f32,
}

/// Ordered from best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Up,
    /// Used only for work that no worker that is up can do.
    Suspect,
    Down,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Solution {
    /// At most one for each worker.
    pub instances: Vec<Instance>,
    pub reason: Reason,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Instance {
    pub worker: WorkerId,
    pub assignment: Assignment,
    /// What to charge the worker, the fixed cost included.
    pub cost_us: u64,
}

/// Why a solution has as many instances as it has.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Reason {
    Once,
    FewBuckets,
    Summaries,
    /// `busy` if an idle cluster would have used every zone.
    OneZone {
        busy: bool,
        outsiders: usize,
    },
    AllZones,
    ByCost {
        of: usize,
    },
    Policy,
    /// The supervisor's, for a result in ranges.
    Sorted,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{}", match .partition {
    Some(partition) => format!("no worker that holds bucket {partition} can be reached"),
    None => "no worker can be reached".to_owned(),
})]
pub struct Unplaceable {
    pub partition: Option<Partition>,
}

impl Problem<'_> {
    pub(crate) fn health(&self, worker: WorkerId) -> Health {
        match self.workers.get(worker.index()) {
            Some(view) if !self.avoid.contains(&worker) => view.health,
            _ => Health::Down,
        }
    }

    pub(crate) fn everyone(&self) -> impl Iterator<Item = WorkerId> + Clone + use<> {
        (0..self.workers.len() as u32).map(WorkerId)
    }

    pub(crate) fn instance_us(&self) -> f32 {
        self.fixed_cost_us + self.broadcast_us
    }

    pub(crate) fn total_cost_us(&self) -> f32 {
        self.work.iter().map(|work| work.cost_us).sum()
    }
}

impl Affinity {
    /// The greatest is preferred.
    pub(crate) fn of_zone(&self, zone: Zone) -> u64 {
        mix(self.seed ^ u64::from(zone.0))
    }

    /// Likewise, among the voters of `bucket`.
    pub(crate) fn of_voter(&self, bucket: Bucket, voter: WorkerId, zone: Zone) -> (u64, u64) {
        (self.of_zone(zone), self.of_copy(bucket, voter))
    }

    /// Likewise, in any zone.
    pub(crate) fn of_copy(&self, bucket: Bucket, worker: WorkerId) -> u64 {
        mix(self.seed ^ u64::from(bucket) << 32 ^ u64::from(worker.0))
    }
}

impl WorkerView {
    pub fn idle(zone: Zone, cores: u32) -> WorkerView {
        WorkerView { zone, cores, health: Health::Up, backlog_us: 0, recent_us: 0.0, slowdown: 1.0 }
    }

    /// How many normal cores it is worth.
    pub(crate) fn speed(&self) -> f32 {
        self.cores.max(1) as f32 / self.slowdown.max(0.01)
    }

    /// Backlogs say nothing while queues are short or reports are stale. So that work still evens out over time, a
    /// worker that has had much of it is treated as being this much later.
    pub(crate) fn recent_load_us(&self) -> f32 {
        RECENT_WEIGHT * self.recent_us / self.cores.max(1) as f32
    }

    /// How long its backlog will take.
    pub(crate) fn wait_us(&self) -> f32 {
        self.backlog_us as f32 / self.speed()
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Reason::Once => f.write_str("it has no partitioned input to divide"),
            Reason::FewBuckets => f.write_str("each bucket is read from its least loaded replica"),
            Reason::Summaries => f.write_str("each bucket is read where its summary is kept"),
            Reason::OneZone { busy, outsiders } => {
                let why = if busy { "the cluster is busy" } else { "the work is light" };
                write!(f, "{why}, so one zone reads it")?;
                if outsiders > 0 {
                    write!(f, ", with {outsiders} from other zones for those that are away or overloaded")?;
                }
                Ok(())
            }
            Reason::AllZones => f.write_str("the work is heavy enough to pay for every zone"),
            Reason::ByCost { of } => write!(f, "as many of its input's {of} workers as its cost pays for"),
            Reason::Sorted => f.write_str("each sorts some ranges, as the client reads"),
            Reason::Policy => f.write_str("a placement setting overrides the choice of width"),
        }
    }
}
