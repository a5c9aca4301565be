//! The types as format 2 stored them, by position. Their names are those that format 3 began with, so that
//! [`super::by_name`] can read each as today's type.
//!
//! A type that this takes from the rest of the crate has not changed since. Copy it here before it does.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use berth_types::{
    Bucket, ClusterId, ColumnType, CommitId, GroupId, Head, TableId, Version, WorkerId, WriterId, Zone,
};
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::{Group, LockRequest, MemberState, NewGroup, PendingMove, Registration, SessionId, WaiterId};

#[derive(Serialize, Deserialize)]
pub enum Change {
    CreateTable { table: Table, group: Option<NewGroup> },
    DropTable(TableId),
    Commit(Commit),
    Join(Vec<Joiner>),
    Drain { workers: Vec<WorkerId>, dismissed: bool },
    Remove(Vec<WorkerId>),
    PlanMoves { group: GroupId, incoming: Vec<PendingMove> },
    FinishMoves { group: GroupId, buckets: Vec<Bucket>, waiter_id: WaiterId },
    RegisterWriter(SessionId),
    Fence { writer: WriterId, lowest_open: u64 },
    RetireWriters(Vec<WriterId>),
    RequestLock(LockRequest),
    Watermark(Version),
    Draft { table: Table, group: Option<NewGroup>, owner: CommitId },
    Forget(Vec<TableId>),
}

#[derive(Serialize, Deserialize)]
pub struct Commit {
    id: CommitId,
    lowest_open: u64,
    tables: Vec<TableDelta>,
    edits: Vec<Edit>,
}

#[derive(Serialize, Deserialize)]
enum Edit {
    Publish(TableId),
    Drop(TableId),
}

#[derive(Serialize, Deserialize)]
pub struct TableDelta {
    pub table: TableId,
    pub buckets: Vec<BucketDelta>,
    columns: Vec<ColumnSummary>,
}

#[derive(Serialize, Deserialize)]
pub struct BucketDelta {
    pub bucket: Bucket,
    rows: u64,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub cluster: ClusterId,
    pub version: Version,
    pub watermark: Version,
    pub tables: BTreeMap<String, TableState>,
    pub groups: BTreeMap<GroupId, Group>,
    pub workers: Vec<Member>,
    pub writers: BTreeMap<WriterId, Registration>,
    pub next_table: TableId,
    pub next_group: GroupId,
    pub next_writer: WriterId,
    pub retained: BTreeMap<TableId, Retained>,
    pub drafts: BTreeMap<TableId, Draft>,
    pub lock_queue: Vec<(Version, LockRequest)>,
}

#[derive(Serialize, Deserialize)]
pub struct Draft {
    owner: CommitId,
    state: TableState,
}

#[derive(Serialize, Deserialize)]
pub struct Retained {
    pub name: String,
    pub since: Version,
    pub history: History,
    pub columns: Vec<ColumnSummary>,
    pub dropped: Option<(Version, TableState)>,
}

#[derive(Serialize, Deserialize)]
pub struct TableState {
    table: Table,
    buckets: Vec<BucketState>,
    rows: u64,
    bytes: u64,
    columns: Vec<ColumnStats>,
}

#[derive(Serialize, Deserialize)]
struct BucketState {
    head: Head,
    rows: u64,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ColumnSummary {
    range: Option<(f64, f64)>,
    nulls: u64,
    registers: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct ColumnStats {
    range: Option<(f64, f64)>,
    distinct: u64,
    nulls: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Table {
    id: TableId,
    name: String,
    columns: Vec<Column>,
    group: GroupId,
    layout: Layout,
    sort_by: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
enum Layout {
    Bucketed { key: Vec<usize>, buckets: u32 },
    Replicated,
}

#[derive(Serialize, Deserialize)]
struct Column {
    name: String,
    kind: ColumnType,
    nullable: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Joiner {
    name: String,
    zone: String,
    address: SocketAddr,
    cores: u32,
    is_new: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Member {
    name: String,
    zone: Zone,
    zone_name: String,
    address: SocketAddr,
    cores: u32,
    state: MemberState,
    dismissed: bool,
}
