//! A supervisor's interface: the [`Event`]s that it is told, the [`Cluster`] that it may ask, and the [`Action`]s
//! that it returns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::{Failure, OutputStats};
use berth_types::{
    Assignment, AttemptId, BucketMap, Error, FragmentId, GroupId, Program, Version, WorkerId, Zone,
};

use crate::placement::{
    Affinity, Home, Policy, Problem, ReadReplicas, Solution, Unplaceable, Work, WorkerView, place,
};
use crate::tuning::FIXED_COST_US;
use crate::tuning::exchange::BYTE_US;

/// The workers as they are now, with every other query's load.
pub trait Cluster {
    fn workers(&self) -> usize;
    fn zone(&self, worker: WorkerId) -> Zone;
    /// Those that are not known to be down.
    fn reachable(&self) -> Vec<(WorkerId, Zone)>;
    /// It has not answered even a probe for a while. A worker that is only busy still does.
    fn is_suspected(&self, worker: WorkerId) -> bool;
    /// Its lease from this coordinator may have run out within this time, and its outputs with it.
    fn may_have_lapsed(&self, worker: WorkerId, within: Duration) -> bool;
    /// The version at which its present process joined, if that came after the query's.
    fn restarted_at(&self, worker: WorkerId) -> Option<Version>;
    fn place(&mut self, demand: &PlacementRequest) -> Result<Solution, Unplaceable>;
    /// Takes from a budget that all queries share, so that hedging never becomes a storm.
    fn may_hedge(&mut self, why: HedgeReason, of: WorkerId, cost_us: u64) -> bool;
}

/// Work that is to be placed on workers.
#[derive(Default)]
pub struct PlacementRequest<'a> {
    pub work: &'a [Work],
    /// The group whose buckets the partitions are. With none, any worker will do, and those in `prefer` come first.
    pub group: Option<GroupId>,
    pub prefer: &'a [WorkerId],
    pub avoid: &'a [WorkerId],
    /// As in [`crate::placement::Problem`].
    pub reread: Option<f32>,
    pub splits_by_position: bool,
    pub affinity: Option<Affinity>,
    /// What every instance is sent.
    pub broadcast_bytes: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Options {
    /// What one fragment's attempts together may send back in their replies.
    pub inline_bytes: u32,
    /// What one wave of a large result aims to make.
    pub wave_bytes: u32,
    pub routing: Routing,
    /// Hedges every first attempt from its start. For tests.
    pub always_hedge: bool,
    /// Takes some variant of every fragment that has any. For tests.
    pub always_vary: bool,
}

/// Whether readers fetch an exchange from its sources, or by way of relays.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Routing {
    Cheapest,
    Direct,
    Relayed,
}

#[derive(Debug, Clone)]
pub enum Event {
    /// The first event, and then one every few tens of milliseconds.
    Tick,
    Done(AttemptId, OutputStats),
    /// Also when its worker is out of reach.
    Failed(AttemptId, Failure),
    /// Its worker, in this zone, was alive when it was sent, and has ended without having been asked to stop.
    Died(AttemptId, Zone),
    /// The worker of an attempt that [died](Event::Died) answers again, and shows that the query did not end it.
    Acquitted(AttemptId, Acquittal),
    /// The last [`Delivery::Read`] has been read to its end, and the client has room for more.
    Delivered,
    /// It has been given up, because this attempt's output could not be read.
    Undelivered {
        attempt: AttemptId,
        /// Some of its rows have gone to the client. The coordinator will leave them out when they come again.
        is_partly_read: bool,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Acquittal {
    /// It is the same process, so only its connections were reset.
    Survived,
    /// It was killed, with no crash and no shortage of memory.
    KilledFromOutside,
}

#[derive(Debug, Clone)]
pub enum Action {
    Run(Order),
    /// Its output will never be named to a reader.
    Abort {
        attempt: AttemptId,
        worker: WorkerId,
    },
    /// Its output has served its purpose.
    Free {
        attempt: AttemptId,
        worker: WorkerId,
    },
    Deliver(Delivery),
    /// The result is being made anew, and may come out otherwise. The delivery that is being read is off. The next ones
    /// are [replays](Outputs::is_replay) of the partitions that have been read, and then comes that one again.
    Rewind,
    /// Likewise, but the client has had no row. So all that was read is thrown away, and the deliveries begin again.
    Restart,
    /// The last action.
    Fail(Error),
}

#[derive(Debug, Clone)]
pub struct Order {
    pub attempt: AttemptId,
    pub worker: WorkerId,
    pub task: Arc<Task>,
    /// That of the task's fragment, or of the variant that was taken for it.
    pub program: Arc<Program>,
    pub cause: Cause,
    pub inline_bytes_max: u32,
}

/// What an attempt is to do, wherever it runs.
#[derive(Debug)]
pub struct Task {
    /// For a relay, the fragment that will read it.
    pub fragment: FragmentId,
    /// Among the query's stages. The result fragment has one for each wave.
    pub stage: usize,
    pub role: Role,
    pub assignment: Assignment,
    pub input_sources: InputSources,
    /// Of the whole stage's exchanges. By the time that the task is sent, they may have been lost.
    pub stage_input_bytes: u64,
    pub cost_us: u64,
    /// It may end once it has made this many rows.
    pub rows_max: Option<u64>,
    /// Its skew splits divide the files of the query's seals by position. All of a stage's tasks say the same.
    pub splits_by_position: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Fragment,
    /// Collects part of this input of the fragment, for one column of its grid.
    Relay {
        input: usize,
        row: usize,
        column: usize,
        partitioned: bool,
    },
}

/// One for each input of a fragment, with none for a scan. A relay has one.
pub type InputSources = Arc<[Option<Arc<Sources>>]>;

/// The attempts that a reader must read, and no others. Attempts without rows are left out.
#[derive(Debug, Clone, Default)]
pub struct Sources {
    /// Those whose rows came back to the coordinator.
    pub inline: Vec<AttemptId>,
    pub materialized: Vec<(WorkerId, AttemptId)>,
    pub rows: u64,
    pub inline_bytes: u64,
    pub materialized_bytes: u64,
}

#[derive(Debug, Clone)]
pub enum Delivery {
    /// The coordinator runs the result fragment itself, over rows that it already has.
    Merge(InputSources),
    /// The next rows of the result. No more are offered until the supervisor hears how reading them went.
    Read(Outputs),
}

/// The outputs of one or more waves, in the order in which the client is to get them.
#[derive(Debug, Clone)]
pub struct Outputs {
    /// Those without rows are left out.
    pub outputs: Vec<ResultOutput>,
    /// They are too large to be held back until all have been read.
    pub is_large: bool,
    pub sequel: Sequel,
    /// The client has had these partitions from an earlier making. The query can go on only if their rows are the same.
    pub is_replay: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct ResultOutput {
    pub attempt: AttemptId,
    /// None if its rows came back to the coordinator.
    pub holder: Option<WorkerId>,
    pub rows: u64,
}

/// What follows a delivery.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sequel {
    Nothing,
    OtherRows,
    /// The next one has these rows again, in any order and among others.
    Superset,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    First,
    Retry { of: AttemptId },
    Hedge { of: AttemptId, why: HedgeReason },
}

/// Why an attempt is run again elsewhere while it is still running.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HedgeReason {
    /// Its worker has stopped answering.
    Suspected,
    /// Its siblings finished long ago.
    Straggler,
    Forced,
}

impl PlacementRequest<'_> {
    /// Solves it for these workers. `map` gives a group's bucket map at the query's version.
    pub fn place<'m>(
        &self,
        map: impl FnOnce(GroupId) -> &'m BucketMap,
        read_replicas: &ReadReplicas,
        workers: &[WorkerView],
        policy: Policy,
        seed: u64,
    ) -> Result<Solution, Unplaceable> {
        let PlacementRequest {
            work,
            group,
            prefer,
            avoid,
            reread,
            splits_by_position,
            affinity,
            broadcast_bytes,
        } = *self;
        let none = BTreeMap::new();
        let home = group.map_or(Home::Anywhere { prefer }, |group| Home::Replicas {
            map: map(group),
            read_replicas: if policy.uses_read_replicas { read_replicas.of(group) } else { &none },
        });
        let work = group.map_or(work.into(), |group| read_replicas.with_large_marked(group, work));
        place(&Problem {
            work: &work,
            home,
            workers,
            avoid,
            reread,
            splits_by_position,
            affinity,
            fixed_cost_us: FIXED_COST_US,
            broadcast_us: (broadcast_bytes as f64 * BYTE_US) as f32,
            policy,
            seed,
        })
    }
}

impl Default for Options {
    fn default() -> Options {
        Options {
            inline_bytes: 8 << 20,
            wave_bytes: 4 << 20,
            routing: Routing::Cheapest,
            always_hedge: false,
            always_vary: false,
        }
    }
}

impl Sources {
    pub(crate) fn add(&mut self, attempt: AttemptId, worker: WorkerId, output_stats: &OutputStats) {
        if output_stats.rows == 0 {
            return;
        }
        self.rows += output_stats.rows;
        if output_stats.is_materialized {
            self.materialized.push((worker, attempt));
            self.materialized_bytes += output_stats.bytes;
        } else {
            self.inline.push(attempt);
            self.inline_bytes += output_stats.bytes;
        }
    }
}
