//! What coordinators tell each other, so that each can show, cancel and make room for all queries.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_types::{
    AttemptId, Error, FragmentId, Incarnation, OperatorStats, QueryId, ReplicaKey, ShareId, Version, WorkerId,
};
use serde::{Deserialize, Serialize};

use crate::call;
use crate::query::Usage;

/// The estimated cost of the queries that the sender has admitted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct InFlight {
    pub coordinator: Incarnation,
    pub cost_us: u64,
    /// Running or waiting.
    pub queries: usize,
    /// The shares that have had queries lately. The release before names none, and passes over these.
    #[serde(default)]
    pub shares: Vec<ShareInFlight>,
}
call!(10, Control, InFlight => ());

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShareInFlight {
    pub id: ShareId,
    pub weight: u32,
    pub running: usize,
    pub waiting: usize,
    /// If it limits its concurrency, the places in its line of the first few that wait, and of the last.
    pub turns: Vec<u64>,
    #[serde(default)]
    pub gate: GateReport,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct GateReport {
    /// Held or inside.
    pub queue: usize,
    pub answers_a_second: f64,
    /// Those that it has just let in, if it is holding any back.
    pub cohorts: Vec<u64>,
    /// Those that it has just refused, which need not be begun elsewhere.
    pub shed: Vec<u64>,
    pub is_refusing: bool,
}

/// The reply has the coordinator's build, and the highest feature version that this knows.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DescribeBuild;
call!(72, Control, DescribeBuild => (String, u32));

/// Asks for running and recent queries.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListQueries {
    /// Only this user's, if given.
    pub user: Option<String>,
    pub detail: Detail,
}
call!(11, Bulk, ListQueries => Vec<QueryRecord>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    /// Running queries and all that are remembered, without their fragments and attempts.
    None,
    /// Running queries and the last few, with them.
    Latest,
    Of(QueryId),
}

/// The reply says whether it was running, and was this user's if one is given.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Cancel {
    pub query: QueryId,
    pub user: Option<String>,
}
call!(12, Control, Cancel => bool);

/// Cancels whatever a client's session is running. The reply says whether the session is the receiver's.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CancelSession(pub CancelRequest);
call!(16, Control, CancelSession => bool);

/// An [aim](CancelStep::Aim) that the client no longer waits for. The reply says how long ago the session's last request began, if the
/// session is the receiver's. Earlier builds decline it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct AimLate(pub SessionKey, pub Nonce);
call!(29, Control, AimLate => Option<Duration>);

/// Has a worker send a [`RelayedCancel`] to every coordinator that it knows of. The reply says whether one had the session.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RelayCancel(pub CancelRequest);
call!(57, Control, RelayCancel => bool);

/// A [`CancelSession`] from a worker. An earlier build declines it, but would hang up on a worker that sent the other.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RelayedCancel(pub CancelRequest);
call!(58, Control, RelayedCancel => bool);

/// Has a worker pass a question on to a coordinator that the caller cannot reach.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RelayQuestion {
    pub to: std::net::SocketAddr,
    pub question: SealedQuestion,
}
call!(59, Bulk, RelayQuestion => Option<bytes::Bytes>);

/// A worker can neither read nor forge it, or its reply.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SealedQuestion(pub bytes::Bytes);
call!(60, Bulk, SealedQuestion => Option<bytes::Bytes>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListSessions {
    /// Only this user's, if given.
    pub user: Option<String>,
}
call!(17, Control, ListSessions => Vec<Activity>);

/// What `pg_stat_activity` shows of a session.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Activity {
    pub pid: i32,
    pub user: String,
    /// The id of the user's role, if it is one of the catalog's.
    #[serde(default)]
    pub role: Option<u32>,
    pub application: String,
    pub client: String,
    pub connected_unix_us: i64,
    pub state: SessionState,
    /// The start of the last statement's text.
    pub statement: String,
    pub statement_unix_us: Option<i64>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionState {
    #[default]
    Idle,
    Active,
    InTransaction,
    InFailedTransaction,
}

/// Cancels a session's statement, and may end the session. Whoever asks has checked that the user may.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SignalSession {
    pub pid: i32,
    pub terminates: bool,
    #[serde(default)]
    pub nonce: Nonce,
}
call!(18, Control, SignalSession => bool);

/// The same in all copies of one signal, which may come by several ways and at different times. The release before sends none.
pub type Nonce = Option<u64>;

/// A driver's cancel, with its [`SessionKey`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CancelRequest {
    pub id: i32,
    pub secret: i32,
    #[serde(default)]
    pub nonce: Nonce,
    #[serde(default)]
    pub step: CancelStep,
}

/// A call may arrive long after its sender has given up. So a cancel that is passed on takes two, with one nonce. Earlier builds
/// cancel at the first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CancelStep {
    #[default]
    Whole,
    /// Only notes which request the session is at.
    Aim,
    /// Sent once that has been answered. It stops that request, and no later one.
    Fire,
}

/// Drawn at random, and told to the session's client alone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionKey {
    pub id: i32,
    pub secret: i32,
}

/// Asks for the newest queries that match, of all that are remembered, without fragments and attempts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FindQueries {
    /// Only this user's, if given.
    pub user: Option<String>,
    pub kind: QueryKind,
    /// A part of the query's text, or its user's name.
    pub containing: String,
    pub most: usize,
}
call!(13, Bulk, FindQueries => Vec<QueryRecord>);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum QueryKind {
    #[default]
    Any,
    Running,
    /// It has taken a second or more.
    Slow,
    /// Some of its work was retried or hedged.
    Recovered,
    Failed,
}

/// Asks for the costliest dashboards that a coordinator has run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListDashboards {
    /// Only this user's, if given.
    pub user: Option<String>,
}
call!(19, Bulk, ListDashboards => Vec<Dashboard>);

/// All of one user's queries, in one time zone and search path, that differ only in their constants.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Dashboard {
    /// The same on every coordinator of one build.
    pub id: u64,
    pub user: String,
    /// The id of the user's role, if it is one of the catalog's.
    #[serde(default)]
    pub role: Option<u32>,
    pub time_zone: String,
    pub search_path: berth_types::SearchPath,
    /// Of the costliest run.
    pub sql: std::sync::Arc<str>,
    pub parameters: Vec<bytes::Bytes>,
    /// Whether any run had other constants.
    pub has_varied: bool,
    /// Those that failed too.
    pub runs: u64,
    /// The further times that it took the rows of an identical query.
    #[serde(default)]
    pub reused: u64,
    /// On workers, for all runs together.
    pub cpu_us: u64,
    /// By summaries, likewise.
    #[serde(default)]
    pub saved_us: u64,
    /// Why an aggregate of the costliest run could have none.
    #[serde(default)]
    pub unsummarised: Option<String>,
}

/// Asks how the statements of the last half hour have fared. One may be listed twice.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListStatements {
    /// Only this user's, if given.
    pub user: Option<String>,
}
call!(73, Bulk, ListStatements => Vec<StatementCounts>);

/// The runs of one [shape](QueryRecord::shape), by one user and application.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct StatementCounts {
    pub user: String,
    /// The id of the user's role, if it is one of the catalog's.
    #[serde(default)]
    pub role: Option<u32>,
    pub application: String,
    pub shape: u64,
    /// As [`Second::times`].
    pub times: Vec<(u8, u32)>,
    pub failed: u32,
    pub total_us: u64,
    pub cpu_us: u64,
    pub slowest_id: String,
    pub slowest_us: u64,
    pub slowest_text: String,
    /// The time queued, by its reason.
    #[serde(default)]
    pub waits_us: BTreeMap<Wait, u64>,
    #[serde(default)]
    pub served_by: BTreeMap<ServedBy, u32>,
    /// Of the last run that had a reason.
    #[serde(default)]
    pub why_no_summary: Option<String>,
}

/// Asks for the last few minutes, oldest first.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListSeconds;
call!(14, Bulk, ListSeconds => (Incarnation, Vec<Second>));

/// What one coordinator did in one second.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Second {
    pub unix_s: u64,
    /// The queries that ended, counted by bins of their time, because percentiles cannot be added up.
    pub times: Vec<(u8, u32)>,
    pub failed: u32,
    /// The most in any one sample of that second.
    pub running: u32,
    pub waiting: u32,
}

/// Asks what the workers that send heartbeats to a coordinator cannot serve yet.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListLagging;
call!(15, Bulk, ListLagging => Vec<(WorkerId, ReplicaKey)>);

/// Asks whether a coordinator is ready, and has heard etcd for all of this time. Only one of the same build answers.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct HasServedFor(pub std::time::Duration);
call!(217, Control, HasServedFor => bool, false);

/// Only a coordinator of the same build answers.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ReachesMostWorkers;
call!(218, Control, ReachesMostWorkers => bool, false);

/// Asks whether the catalog is up to date there, and has most of its keepers. Only a coordinator of the same build answers.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct NeedsNoHelp;
call!(219, Control, NeedsNoHelp => bool, false);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct QueryRecord {
    pub id: QueryId,
    pub coordinator: String,
    pub user: String,
    /// The id of the user's role, if it is one of the catalog's.
    #[serde(default)]
    pub role: Option<u32>,
    #[serde(default)]
    pub application: String,
    #[serde(default)]
    pub resource_group: String,
    pub text: String,
    /// A digest of its text without the constants. Zero until it is planned.
    #[serde(default)]
    pub shape: u64,
    pub state: QueryState,
    pub started_unix_us: i64,
    pub elapsed_us: u64,
    pub planned_us: u64,
    pub queued_us: u64,
    #[serde(default)]
    pub waited_for: Option<Wait>,
    /// None until it has ended, and if it has read no table.
    #[serde(default)]
    pub served_by: Option<ServedBy>,
    #[serde(default)]
    pub why_no_summary: Option<String>,
    pub version: Option<Version>,
    pub totals: Totals,
    pub fragments: Vec<FragmentRecord>,
    /// By attempt id.
    pub attempts: Vec<AttemptRecord>,
}

/// What kept a query from starting.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Wait {
    /// Its share's gate held it.
    Overload,
    /// The workers had enough work queueing.
    BusyWorkers,
    WorkInFlight,
    RunningMax,
    GroupConcurrency,
    /// It was to take that one's rows.
    IdenticalQuery,
}

/// Where a query's answer came from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ServedBy {
    /// That of an identical query, which was kept or was under way.
    Result,
    Summary,
    SummaryAndRows,
    Rows,
}

impl Wait {
    pub fn name(self) -> &'static str {
        match self {
            Wait::Overload => "overload",
            Wait::BusyWorkers => "busy-workers",
            Wait::WorkInFlight => "work-in-flight",
            Wait::RunningMax => "running-max",
            Wait::GroupConcurrency => "group-concurrency",
            Wait::IdenticalQuery => "identical-query",
        }
    }
}

impl ServedBy {
    pub fn name(self) -> &'static str {
        match self {
            ServedBy::Result => "result",
            ServedBy::Summary => "summary",
            ServedBy::SummaryAndRows => "summary-and-rows",
            ServedBy::Rows => "rows",
        }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum QueryState {
    Planning,
    Queued,
    Running,
    Finished,
    Failed(Error),
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Totals {
    pub rows: u64,
    pub cpu_us: u64,
    pub instances: u32,
    pub retries: u32,
    pub hedges: u32,
    /// Partial aggregates that its attempts found cached.
    #[serde(default)]
    pub partial_hits: u64,
    /// About what computing those had taken.
    #[serde(default)]
    pub saved_us: u64,
    /// It took the rows of an identical query.
    pub is_coalesced: bool,
    #[serde(default)]
    pub scanned_rows: u64,
    #[serde(default)]
    pub scanned_bytes: u64,
    /// The most that it has held on one worker.
    #[serde(default)]
    pub memory_bytes: u64,
    /// The part of `cpu_us` that is of attempts that are running, or were stopped or lost.
    #[serde(default)]
    pub unfinished_us: u64,
    /// Policies or views hide rows from its user, and what it read, held and cost would tell of them.
    #[serde(default)]
    pub is_concealed: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FragmentRecord {
    pub name: String,
    pub outline: String,
    /// Its lines without their details. Only the query's own coordinator has them.
    #[serde(skip)]
    pub bare_outline: berth_types::Operators,
    pub reads: Vec<FragmentId>,
    /// How many instances it has, and why. Empty until it is placed.
    pub placement: String,
    pub streams: u64,
    /// By the lines of `outline`, over the attempts that are done. Empty unless the query is profiled.
    pub operators: Vec<OperatorStats>,
}

impl FragmentRecord {
    pub fn add_operators(&mut self, operators: &[OperatorStats]) {
        self.operators.resize(self.operators.len().max(operators.len()), OperatorStats::default());
        self.operators.iter_mut().zip(operators).for_each(|(total, stats)| total.add(stats));
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AttemptRecord {
    pub fragment: FragmentId,
    pub worker: WorkerId,
    pub is_relay: bool,
    pub cause: AttemptCause,
    /// The attempt whose work it retries or hedges, and why.
    pub replaces: Option<(AttemptId, ReplacementReason)>,
    pub partitions: u32,
    pub skew_splits: u32,
    pub cost_us: u64,
    /// What the worker had in flight when it was chosen.
    pub backlog_us: u64,
    /// Since the query began.
    pub started_us: u64,
    pub ended_us: Option<u64>,
    pub state: AttemptState,
    pub rows: u64,
    pub bytes: u64,
    pub usage: Usage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptCause {
    First,
    Retry,
    Hedge,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplacementReason {
    /// It failed, or its output was lost.
    Lost,
    Suspected,
    Straggler,
    /// Nothing was wrong: a setting hedges every attempt.
    Forced,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptState {
    Running,
    Done,
    Failed,
    Aborted,
}
