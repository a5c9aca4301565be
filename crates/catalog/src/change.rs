//! The entries of the log.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use berth_types::hash::mix;
use berth_types::{
    Bucket, BucketMap, Code, ColumnType, CommitId, Error, GroupId, Incarnation, Measures, Result, Sealed,
    Survivor, Table, TableId, TimePartitions, Version, WorkerId, WriterId,
};
use serde::{Deserialize, Serialize};

use crate::{ColumnSummary, Label, SessionId};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// A draft that is published at once. Only logs of format 1 have it.
    CreateTable {
        table: Table,
        group: Option<NewGroup>,
    },
    /// [`Edit::Drop`] by itself. Only logs of format 1 have it.
    DropTable(TableId),
    Commit(Arc<Commit>),
    /// Adds workers, or records known ones' starts and addresses, and takes back those that were given up for lost.
    Join(Vec<Joiner>),
    /// Their buckets are to move away. Workers that are `dismissed` do not come back by sending a heartbeat.
    Drain {
        workers: Vec<WorkerId>,
        dismissed: bool,
    },
    /// Draining workers that no query can need any more.
    Remove(Vec<WorkerId>),
    /// Replaces a group's pending moves, which tells the learners to fetch and keep those buckets.
    PlanMoves {
        group: GroupId,
        incoming: Vec<PendingMove>,
    },
    /// The learners of these buckets hold the latest commit of every table in the group, and now vote.
    FinishMoves {
        group: GroupId,
        buckets: Vec<Bucket>,
        waiter_id: WaiterId,
    },
    /// Takes the next writer id.
    RegisterWriter(SessionId),
    /// Aborts the writer's commits below this sequence number, unless they have already won.
    Fence {
        writer: WriterId,
        lowest_open: u64,
    },
    /// Aborts all that these writers have not yet committed.
    RetireWriters(Vec<WriterId>),
    /// Joins the lock queue.
    RequestLock(LockRequest),
    /// No query reads a version before this one, and none will.
    Watermark(Version),
    /// A table that has no name until a commit publishes it, and is dropped once `owner` can no longer win. It takes
    /// the next table id, and a new group the next group id.
    Draft {
        table: Table,
        group: Option<NewGroup>,
        owner: CommitId,
        /// The role whose room in the catalog it takes.
        #[serde(default)]
        creator: Option<String>,
    },
    /// Dropped tables that no query reads, though some read versions from before their creation.
    Forget(Vec<TableId>),
    /// Ends an upgrade. Refused while a worker's build does not know the version.
    RaiseFeatureVersion(u32),
    /// Recycled tables whose time is up.
    Purge(Vec<TableId>),
    /// Takes these buckets' heads for the bases of their next seals.
    BeginSeals {
        table: TableId,
        buckets: Vec<Bucket>,
    },
    /// A majority of each bucket's voters hold these files, which now take the place of all up to the base.
    PublishSeals {
        table: TableId,
        sealed: Vec<(Bucket, Sealed)>,
        /// Of the rows of those that a purge [awaits](crate::Snapshot::awaits_ranges). None unless all were measured.
        #[serde(default)]
        ranges: Option<Measures>,
    },
    /// The next seal of each of the table's buckets is due, and keeps no deleted row.
    BeginPurge(TableId),
    /// These buckets take heads that a loss gave up, since no replica has the kept ones any more.
    Adopt {
        table: TableId,
        survivors: Vec<(Bucket, Survivor)>,
    },
    /// Gives a name to a table that a loss had created, or adds to one what a late worker has of it.
    EnterFound {
        table: TableId,
        kinds: Vec<ColumnType>,
        finds: Vec<Find>,
    },
    /// Since the last loss, all voters of these tables have had their heads. Other copies may go.
    Settle(Vec<TableId>),
    /// Changes that make one version together. Each follows the one before it.
    Batch(Vec<Change>),
    Saved(crate::SavedChange),
    /// The worker is no longer `dismissed`. It is then as one that was given up: only its own heartbeat brings it back.
    Undrain(WorkerId),
}

/// One bucket of a table that a loss had created.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Find {
    pub bucket: Bucket,
    pub survivor: Survivor,
    pub holders: Vec<WorkerId>,
}

/// One step of a transaction's DDL.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Gives a draft its name, which must be free.
    Publish(TableId),
    /// By id, since its name may be another table's by now. One that is gone already is no error.
    Drop(TableId),
    /// Has the drop that follows put the table in the recycle bin. The time is that of its coordinator's clock.
    Recycle {
        table: TableId,
        unix_s: u64,
    },
    Access(crate::AccessEdit),
    /// Takes a table out of the recycle bin, for good.
    Purge(TableId),
    /// Makes a recycled table visible again, with this definition, which may have another name.
    Undrop(Arc<Table>),
    /// Gives a visible table another definition, which [holds](Table::holds) the rows that it has. Refused unless its
    /// present one is `before`.
    Alter {
        before: Arc<Table>,
        after: Arc<Table>,
    },
    /// Says that the draft `new` is what TRUNCATE or a change of layout makes of `old`, whose drop and replacement follow. Refused unless that
    /// is the table's present definition.
    Replace {
        old: Arc<Table>,
        new: TableId,
    },
    /// Changes nothing, but is refused if another commit has changed the table's rows after this version.
    Unchanged {
        table: TableId,
        since: Version,
    },
    Schema {
        name: String,
        edit: SchemaEdit,
    },
    /// Notes that the commit deletes the table's rows from before this time. Refused unless the table still has this
    /// retention.
    Expire {
        table: TableId,
        partitioning: TimePartitions,
        kept_from: i64,
    },
    /// From a backup. They count as this commit's.
    Labels(Vec<Label>),
    /// Saves the version before its commit.
    Save {
        cause: crate::Cause,
        unix_us: i64,
    },
    /// Says that a restore has filled this table from there.
    Rewind {
        table: TableId,
        origin: crate::Origin,
    },
    /// Says what the columns of a restored table were once called, each with its position.
    FormerNames {
        table: TableId,
        names: Vec<(usize, String)>,
    },
    /// Says that a statement has made rows of this table `from` those of others, which matters once any is restored.
    Fill {
        table: TableId,
        from: Vec<TableId>,
        /// It had none before.
        is_first: bool,
        /// They are all the rows of one table with the same columns, and were inserted.
        is_whole: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct NewGroup {
    pub name: Option<String>,
    pub replicas_wanted: usize,
    pub map: BucketMap,
}

/// All that a transaction does. It names no parents: they are the heads at the version that it is appended to.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub id: CommitId,
    /// Raises the writer's fence to this, which saves a [`Change::Fence`] of its own.
    pub lowest_open: u64,
    pub tables: Vec<TableDelta>,
    /// Made in order, after the rows are added. If one is refused, so is the commit.
    pub edits: Vec<Edit>,
    /// Its [verdict](crate::Premise::Verdict) is no matter of the log, since builds differ in which labels they remember.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<Label>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TableDelta {
    pub table: TableId,
    /// Ascending.
    pub buckets: Vec<BucketDelta>,
    pub columns: Vec<ColumnSummary>,
    /// If it may delete rows: when it was made, in seconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deletes_at_s: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketDelta {
    pub bucket: Bucket,
    pub rows: u64,
    pub bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joiner {
    pub name: String,
    pub zone: String,
    pub address: SocketAddr,
    pub cores: u32,
    /// Its disk is empty. That is how a dismissed worker's name is put to use again.
    pub is_new: bool,
    #[serde(default)]
    pub build: String,
    #[serde(default)]
    pub feature_version: u32,
    #[serde(default)]
    pub incarnation: Option<Incarnation>,
}

/// A bucket's move to a learner: a worker that stores the bucket and is sent its commits, but does not vote yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingMove {
    pub bucket: Bucket,
    /// The voter that it will replace. None if every bucket of the group is gaining a replica.
    pub from: Option<WorkerId>,
    pub to: WorkerId,
    /// The version that planned it.
    pub since: Version,
}

/// Names a commit, or one try at finishing moves, in the lock queue.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaiterId(pub u64);

impl From<CommitId> for WaiterId {
    fn from(commit: CommitId) -> WaiterId {
        WaiterId(mix(commit.writer.0) ^ commit.sequence)
    }
}

/// An entry of the lock queue: see [`LockWaiter`](crate::LockWaiter).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRequest {
    pub waiter_id: WaiterId,
    pub tables: Vec<TableId>,
    /// How long others wait for it once it is first.
    pub timeout: Duration,
}

impl LockRequest {
    pub(crate) fn touches(&self, tables: &[TableId]) -> bool {
        self.tables.iter().any(|table| tables.contains(table))
    }
}

pub(crate) fn require(holds: bool, otherwise: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(conflict(otherwise)) }
}

pub(crate) fn conflict(reason: &str) -> Error {
    Code::Conflict.error(format!("the catalog refused a change: {reason}"))
}

/// One step of a transaction on a schema.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaEdit {
    Create {
        if_not_exists: bool,
        temporary_of: Option<SessionId>,
    },
    /// A temporary one takes its tables along. Any other must be empty by the end of the commit.
    Drop,
    Comment(Option<String>),
}
