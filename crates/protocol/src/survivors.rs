//! After an accepted loss, a coordinator asks what is left of the buckets that lag.

use std::collections::BTreeSet;

use berth_types::{Bucket, Head, Remains, ReplicaKey, Result, Survivor, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::Addressee;

/// The reply has one for each of `heads`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListRemains {
    pub to: Addressee,
    pub table: Table,
    pub heads: Vec<(Bucket, Head)>,
    /// The catalog may adopt the survivors, so they must stay even if the heads turn up.
    pub is_binding: bool,
}
call!(140, Bulk, ListRemains => Result<Vec<Remains>>);

/// Refused until the worker has a desired state of this era.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TakeStock {
    pub to: Addressee,
    pub era: u64,
}
call!(141, Bulk, TakeStock => Result<Stock>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Stock {
    pub orphans: Vec<Orphan>,
    /// The tables of which it lacks a head that it should have.
    pub lagging: BTreeSet<TableId>,
}

/// A replica of a table that the lost changes created.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Orphan {
    pub key: ReplicaKey,
    pub survivor: Survivor,
    /// Whether its last commit is known to have been published.
    pub has_won: bool,
}
