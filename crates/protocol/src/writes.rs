//! Writes on workers: what an attempt is to do with its rows, and how it stages them on its peers.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use berth_types::{ClusterId, CommitId, ReplicaKey, Result, TableId, WorkerId, Zone};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::Stage;

/// Part of an attempt's orders, and so not portable. Its output is then in the form of `berth_writer::relayed`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WriteOrders {
    /// An encoded `berth_sql::storing::Target`.
    pub target: Bytes,
    /// Whether its changes are to conflict with those that others have made since its statement's version.
    pub is_checked: bool,
    pub step: WriteStep,
    /// Without these it relays all of its changes.
    pub staging: Option<StagingOrders>,
}

/// Likewise, for an attempt whose rows go to files. Its output is then their receipts.
#[derive(Clone, Serialize, Deserialize)]
pub struct ExportOrders {
    /// Of a `berth_lake::export::Export`. It may hold keys.
    pub destination: Bytes,
    #[serde(with = "berth_types::encoded_schema")]
    pub columns: arrow::datatypes::SchemaRef,
    /// As in [`berth_types::Assembly`].
    pub is_sorted: bool,
}

impl std::fmt::Debug for ExportOrders {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.debug_struct("ExportOrders").finish_non_exhaustive()
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum WriteStep {
    /// Its plan gives the query's rows.
    Convert,
    /// Its plan gives what the step before has relayed.
    Collect,
}

/// A driver stages the changes to its own buckets, and relays the others.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StagingOrders {
    pub commit: CommitId,
    /// The upper half of its segments' ordinals. No other attempt for this commit has it, and a coordinator's is zero.
    pub series: u32,
    /// The fragment's partitions are so many buckets. A driver's own are those of the table that share hashes with them.
    pub partitions: u32,
    /// It relays all, unless the attempt's changes come to more.
    pub relayed_bytes_max: u64,
    pub destinations: Destinations,
}

/// Where the segments of some buckets go.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Destinations {
    pub cluster: ClusterId,
    pub buckets: BTreeMap<ReplicaKey, Recipients>,
    pub workers: BTreeMap<WorkerId, Recipient>,
    /// For errors.
    pub table_names: BTreeMap<TableId, String>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Recipients {
    pub voters: Vec<WorkerId>,
    /// The worker that the bucket is moving to.
    pub learner: Option<WorkerId>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Recipient {
    pub name: String,
    pub address: SocketAddr,
    pub zone: Zone,
}

/// A [`Stage`] from a worker. It is refused if it has an ordinal of a coordinator's. Since feature version 6.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerStage {
    pub stage: Stage,
}
call!(27, Bulk, PeerStage => Result<()>);
