//! What a worker asks of any coordinator: who it is, and what it should hold.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use berth_types::{
    Bucket, ClusterId, Head, Incarnation, ReplicaKey, Result, Seals, Table, Version, WorkerId, WriterId,
};
use serde::{Deserialize, Serialize};

use crate::call;

/// Sent at start-up and every few seconds after. The first one makes the worker a member.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The worker's identity, which survives an empty disk.
    pub name: String,
    pub zone: String,
    pub address: SocketAddr,
    pub cores: u32,
    /// The cluster and the highest version that its disk remembers.
    pub seen: Option<(ClusterId, Version)>,
    /// Drawn at each start, after which the disk may be any other. The catalog has it before there is a reply.
    #[serde(default)]
    pub incarnation: Option<Incarnation>,
    /// The [`DesiredState::stamp`] of the last desired state that it accepted.
    pub applied_stamp: Option<u64>,
    /// Its [`DesiredState::definitions`], so that what the worker has can be left out.
    #[serde(default)]
    pub definitions: Option<Definitions>,
    /// Asks for the [rest](DesiredState::rest) of a desired state.
    #[serde(default)]
    pub rest: Option<Rest>,
    /// Replicas of its last desired state that it cannot serve yet.
    pub lagging: Vec<ReplicaKey>,
    /// If so, this heartbeat does not make the worker an active member again.
    pub has_failed_disk: bool,
    pub build: String,
    /// The highest that its build knows.
    pub feature_version: u32,
}
call!(30, Bulk, Heartbeat => Result<HeartbeatReply>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub cluster: ClusterId,
    pub worker: WorkerId,
    /// Left out if nothing has changed since the one that it has applied.
    pub desired_state: Option<DesiredState>,
    /// Versions that no query reads, and none will. They become more without a new version.
    pub unpinned: Vec<Range<Version>>,
    /// Only so that it can say why it does not serve.
    #[serde(default)]
    pub drain: Option<Drain>,
}

/// How far a `DRAIN WORKER` has got.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Drain {
    UnderWay,
    Done,
}

/// The intended state of one worker's disk, as of one version.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DesiredState {
    pub version: Version,
    /// Equal for desired states that ask the same of the worker, whichever coordinator made them.
    pub stamp: u64,
    /// No query reads a version before this one, and none will.
    pub watermark: Version,
    /// Every table that exists at any version from `watermark` to `version`, even if the worker holds none of it.
    pub tables: Vec<Arc<DesiredTable>>,
    /// If set, `tables` has only those that have changed since the worker's last desired state, and these have left it.
    #[serde(default)]
    pub gone: Option<Vec<berth_types::TableId>>,
    /// If set, this is only a page of it, which must be [followed](DesiredState::followed_by) by the others.
    #[serde(default)]
    pub rest: Option<Rest>,
    /// Tables from this id up were made after `version`: this state says nothing of them.
    pub next_table: berth_types::TableId,
    pub fences: Fences,
    #[serde(default)]
    pub definitions: Option<Definitions>,
    #[serde(default)]
    pub losses: Losses,
}

/// Where a desired state goes on, by its coordinator's [numbers](Definitions).
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Rest {
    pub from: u64,
    /// As of the first page.
    pub began_at: Definitions,
    pub known_after: u64,
}

/// What a worker must keep because the catalog has lost changes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Losses {
    /// Those that the lost changes may have given. Such a table is not dropped before it has been `found`.
    pub table_ids: Vec<Range<berth_types::TableId>>,
    pub found: BTreeSet<berth_types::TableId>,
    /// What looks like a read replica of one of these, or of a found one, may be the only copy.
    pub unsettled: BTreeSet<berth_types::TableId>,
}

/// A coordinator numbers the changes to tables as it finds them. This stands for the tables as of one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definitions {
    pub coordinator: Incarnation,
    pub up_to: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DesiredTable {
    pub table: Table,
    /// Then `table` has only its id and `images` is empty. Both are as in the last desired state.
    #[serde(default)]
    pub is_left_out: bool,
    /// How many times all of its buckets have been sealed without their deleted rows.
    pub purges: u32,
    /// The buckets that it votes on at any version from the watermark on. Whatever else it holds is a read replica,
    /// which it may drop once that has been out of use for a while.
    pub replicas: Vec<DesiredReplica>,
    /// Oldest first. Their heads must stay readable.
    #[serde(default)]
    pub images: Arc<[crate::snapshots::DesiredImage]>,
    /// It has been dropped, and stays only for its images.
    #[serde(default)]
    pub is_only_saved: bool,
    /// How many times snapshots have let go of rows that were purged earlier.
    #[serde(default)]
    pub late_purges: u32,
}

impl DesiredTable {
    /// Whenever it rises, garbage of the table must leave the disk.
    pub fn sweeps(&self) -> u32 {
        self.purges + self.late_purges
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DesiredReplica {
    pub bucket: Bucket,
    pub head: Head,
    /// The head at the watermark. Commits up to it may be compacted; each later one must stay readable, unless
    /// its versions are [unpinned](HeartbeatReply::unpinned).
    pub watermark: Head,
    pub seals: Seals,
}

/// Which commits can still win a compare-and-swap after the desired state's version. The others are committed or
/// aborted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fences {
    /// Writers from this id up registered later: all of their commits may still win.
    pub next_writer: WriterId,
    /// The writers that remain, each with its lowest sequence number that may still win.
    pub open: Vec<(WriterId, u64)>,
}

// Calls 33 and 34 are retired.

/// Asks a worker for the time, before a coordinator lets rows expire.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ReadClock;
call!(43, Control, ReadClock => SystemTime);

/// Asks where buckets can be fetched from. The reply has the addresses for each key, in order.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Locate {
    pub keys: Vec<ReplicaKey>,
}
call!(31, Control, Locate => Result<Vec<Vec<SocketAddr>>>);

/// Asks a worker how far it has built each materialized view that it knows of.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListViews;
call!(39, Bulk, ListViews => Vec<ViewStatus>);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ViewStatus {
    pub view: berth_types::TableId,
    /// Those of its fact table that are in segments large enough to have a rollup.
    pub source_rows: u64,
    /// Of those, the ones whose segments have it.
    pub built_source_rows: u64,
    /// Of the rollups, on disk.
    pub rows: u64,
    pub bytes: u64,
    /// Why some segment's rollup could not be built.
    pub error: Option<String>,
    /// The table whose rows that error may quote. An earlier build does not say.
    #[serde(default)]
    pub fact_table: Option<berth_types::TableId>,
}

impl DesiredState {
    /// With its next page, which may be of a later version.
    pub fn followed_by(mut self, mut next: DesiredState) -> DesiredState {
        let gone = next.gone.unwrap_or_default();
        let changed =
            BTreeSet::from_iter(next.tables.iter().map(|it| it.table.id).chain(gone.iter().copied()));
        self.tables.retain(|it| !changed.contains(&it.table.id));
        self.tables.append(&mut next.tables);
        DesiredState { tables: self.tables, gone: self.gone.map(|earlier| [earlier, gone].concat()), ..next }
    }
}

impl Fences {
    pub fn may_still_win(&self, commit: berth_types::CommitId) -> bool {
        commit.writer >= self.next_writer
            || self.open.iter().any(|&(writer, lowest)| writer == commit.writer && commit.sequence >= lowest)
    }
}
