//! Running a query: attempts, the reading of their outputs, and the leases that they live under.

use std::net::SocketAddr;
use std::time::Duration;

use berth_types::{
    Assignment, AttemptId, Bucket, Caching, ClusterId, Error, FragmentId, Head, Incarnation, OperatorStats,
    PartialCounts, Partition, QueryId, ReplicaKey, Seals, Share, WorkerId,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::writes::{ExportOrders, WriteOrders};

/// A plan means the same only to one build, so none of these is portable.
macro_rules! call {
    ($number:literal, $channel:ident, $call:ty => a page) => {
        crate::call!($number, $channel, $call => Option<Page>, false, fn payload(page: &mut Option<Page>) -> Option<&mut Bytes> {
            page.as_mut()?.rows.as_mut()
        });
    };
    ($($call:tt)*) => { crate::call!($($call)*, false); };
}

/// Starts an attempt. The reply comes when it has ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Run {
    pub query: QueryId,
    pub fragment: FragmentId,
    pub attempt: AttemptId,
    /// Where to ask for the whereabouts of a bucket, or for a [`ProxyFetch`].
    pub coordinator: SocketAddr,
    pub job: Job,
    pub assignment: Assignment,
    /// One for each of the program's inputs.
    pub input_sources: Vec<InputSource>,
    /// The buckets whose skew splits divide sealed files by position, each with the seal that lists those.
    pub split_seals: Vec<SplitSeal>,
    pub cost_us: u64,
    pub caching: Caching,
    /// Unless that is off: of every table that the query reads, at its version.
    pub purges: Vec<berth_types::Purges>,
    /// The reply is to say what each operator did.
    pub is_profiled: bool,
    pub limits: AttemptLimits,
    /// If its rows are for a table.
    pub write: Option<Box<WriteOrders>>,
    /// If they are for files.
    pub export: Option<ExportOrders>,
}
call!(1, Control, Run => Report);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SplitSeal {
    pub input: usize,
    pub bucket: Bucket,
    pub seals: Seals,
    /// The splits take whole files in turn, so that each can have a summary. Otherwise they divide the row groups.
    pub by_files: bool,
}

/// What an attempt runs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Job {
    /// An encoded [`berth_types::Program`].
    Fragment(Bytes),
    /// Collects its one input and materializes it, so that many readers need not each call many sources.
    Relay { partitioned: bool },
}

/// The limits and the priority that an attempt runs under.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct AttemptLimits {
    /// An output up to this size goes back in the reply.
    pub inline_bytes_max: u32,
    /// The attempt may end once it has made this many rows, since no more are wanted.
    pub rows_max: Option<u64>,
    /// The plan must run once over the whole assignment, so that the output is in order.
    pub is_sorted: bool,
    /// For all of the query's attempts on this worker together.
    pub memory_bytes_max: Option<u64>,
    pub urgency: Urgency,
    /// The query's rows are written to a table, and not shown to anybody.
    pub is_write: bool,
    /// How long to wait for an input's producer that does not answer.
    pub timeout: Duration,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Urgency {
    /// The earliest deadline runs first. It is negative for a query that is overdue.
    pub deadline_in_us: i64,
    /// Known to be heavy, so it gives way to others from the start.
    pub is_background: bool,
    /// It is no dashboard's, so what it does in the background can sit out a peak.
    pub is_batch_if_long: bool,
    pub share: Share,
}

/// Where one input of an attempt comes from.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum InputSource {
    /// The buckets to scan, ascending. Those left out are pruned, or empty at the query's version.
    Heads(Vec<(Bucket, Head)>),
    /// Rows that the coordinator forwards, and the producers of the rest.
    Rows { inline: Vec<Bytes>, materialized: Vec<Source> },
    /// Those of the assignment.
    Files(berth_types::DealtFiles),
}

/// An attempt whose output is materialized on a worker.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Source {
    pub worker: WorkerId,
    pub address: SocketAddr,
    pub attempt: AttemptId,
}

/// The reply to [`Run`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    pub outcome: Result<Done, Failure>,
    pub load: WorkerLoad,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Done {
    pub output_stats: OutputStats,
    /// The output itself, unless it is materialized or has no rows.
    pub inline: Option<Bytes>,
    /// For a result that is materialized, the cursor of each of its pages.
    pub cursors: Vec<u32>,
    pub usage: Usage,
    /// By the lines of the fragment's outline, if it was profiled.
    pub operators: Vec<OperatorStats>,
}

/// What a finished attempt made, and from how much.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputStats {
    pub rows: u64,
    pub bytes: u64,
    pub is_materialized: bool,
    /// The partitions that got far more than their part of the rows.
    pub heavy: Vec<(Partition, u64)>,
    /// For each input that is an exchange, the rows received; zero for a scan.
    pub received: Vec<u64>,
    /// For each scan that its skew splits have divided by rows.
    pub divisions: Vec<Division>,
}

/// How an attempt has dealt a partition's rows to skew splits. They add up only if all have the same digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Division {
    pub partition: Partition,
    pub input: usize,
    pub digest: u64,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_us: u64,
    /// The part of that which went on streams as such, and not on their rows. It grows with an exchange's width.
    pub streams_us: u64,
    pub wall_us: u64,
    pub scanned_rows: u64,
    /// Of those rows' columns, in the forms that the scans gave.
    #[serde(default)]
    pub scanned_bytes: u64,
    /// The most that its query has held on this worker so far.
    #[serde(default)]
    pub memory_bytes: u64,
    pub drivers: u32,
    pub partials: PartialCounts,
}

/// Why an attempt failed, by what the supervisor should do about it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// It would fail anywhere.
    Query(Error),
    /// It may succeed on another worker.
    Worker(Error),
    /// This attempt's output could not be read. Either end, or the path between them, may be at fault.
    Source(AttemptId),
    /// The replica does not stand on one of [`Run::split_seals`]. Perhaps none does any longer.
    OtherSeal,
}

/// How busy a worker is. It rides on every reply, and brings in what one coordinator cannot see for itself.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct WorkerLoad {
    /// The estimated cost of what other coordinators have running here.
    pub others_us: u64,
    /// The part of that which runs in the background.
    #[serde(default)]
    pub others_background_us: u64,
    /// Time spent with work to do or waiting for the disk, over the CPU time that it got.
    pub slowdown: f32,
    pub is_draining: bool,
    pub has_failed_disk: bool,
    /// A write is stuck, so attempts that need newer commits would wait. The disk need not have failed.
    pub has_stalled_disk: bool,
    /// Its heartbeats have long had no answer, so it does not know what it lacks.
    pub is_out_of_touch: bool,
    /// It is fetching replicas that it lacks, and refuses to read those.
    pub is_refilling: bool,
}

/// Asks a worker to fetch a large bucket, or what is new in it, before queries are sent to read it there.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PrepareReadReplica {
    pub coordinator: SocketAddr,
    /// The bucket in each table of its group.
    pub replicas: Vec<FollowedReplica>,
    /// Otherwise it is refused unless the worker has most of it already.
    pub may_fetch: bool,
    /// Whether this coordinator sends queries to the bucket. If not, the heads and watermarks are the seals' bases.
    pub is_read: bool,
    /// Another read replica, which has its files or is fetching them. The voters are asked only for what that does not give.
    pub upstream: Option<SocketAddr>,
}
call!(7, Bulk, PrepareReadReplica => Preparation);

/// All as of one version.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct FollowedReplica {
    pub key: ReplicaKey,
    pub head: Head,
    pub watermark: Head,
    pub seals: Seals,
    /// As Arrow.
    pub bytes: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Preparation {
    Ready,
    Fetching,
    /// It has no room, or no voter gives the rows.
    Refused,
}

/// Reads one page of a materialized output. The reader pulls, so a slow one costs the producer nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fetch {
    pub query: QueryId,
    pub attempt: AttemptId,
    /// An encoded selection. All rows, if none.
    pub part: Option<Bytes>,
    pub cursor: u32,
    /// The reader has reserved this much. Of a larger page it is told only the size.
    pub room_bytes: u32,
}
// No page means that the output is gone, which is never the same as empty.
call!(2, Bulk, Fetch => a page);

/// Asks the query's coordinator to make a fetch, for a reader that gets no answer from the producer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProxyFetch {
    pub producer: WorkerId,
    pub fetch: Fetch,
    pub timeout: Duration,
}
call!(6, Bulk, ProxyFetch => a page);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Page {
    /// The next page's cursor, unless this is the last.
    pub next: Option<u32>,
    /// As its reader holds them. If the reader has no room for that, the rows are left out and the next cursor is this page's own.
    pub bytes: u32,
    pub rows: Option<Bytes>,
}

/// Stops one attempt and drops its output.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Abort {
    pub query: QueryId,
    pub attempt: AttemptId,
}
call!(3, Control, Abort => Life);

/// Of a worker's process.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Life {
    pub age: Duration,
    /// The process before it had not crashed, and was not short of memory.
    pub follows_a_calm_end: bool,
}

/// Frees all that a query has on a worker. If it is lost, the next renewal does the same.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Release {
    pub query: QueryId,
}
call!(4, Control, Release => ());

/// Extends a coordinator's lease. Its queries before `next_sequence` that are not `live` have ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Renew {
    pub coordinator: Incarnation,
    pub next_sequence: u64,
    /// Ascending.
    pub live: Vec<u64>,
}

/// Carries a [`Renew`]. The reply is None from any worker but the one that is meant: another may have its address.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Renewal {
    pub cluster: ClusterId,
    /// Its name, which it knows even before it has joined.
    pub worker: String,
    /// Where it may send heartbeats, whatever its settings name. None while the catalog may be a stray copy.
    pub coordinator: Option<SocketAddr>,
    pub from: SocketAddr,
    pub renew: Renew,
}
call!(5, Control, Renewal => Option<Renewed>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Renewed {
    pub load: WorkerLoad,
    pub progress: Vec<Progress>,
    /// The other coordinators that hold a lease there.
    pub others: Vec<SocketAddr>,
}

/// What one of the renewing coordinator's attempts has used so far.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Progress {
    pub query: QueryId,
    pub attempt: AttemptId,
    pub cpu_us: u64,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        use berth_types::Code::{Busy, DiskFull, Unavailable};
        match error.code {
            Busy | DiskFull | Unavailable => Failure::Worker(error),
            _ => Failure::Query(error),
        }
    }
}
