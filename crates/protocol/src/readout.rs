//! A *readout*: a coordinator reads the difference between two heads of a bucket, page by page, to write it to another
//! table.
//!
//! Replicas keep the same rows in different orders, so all pages of a readout come from one worker.

use std::time::Duration;

use berth_types::{Column, Head, ReplicaKey, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::Addressee;

/// A worker forgets a readout that no call has named for this long.
pub const LEASE: Duration = Duration::from_secs(8);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadoutId(pub u64);

/// The reply is the first page. A worker that cannot prove both heads refuses.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BeginReadout {
    pub to: Addressee,
    pub id: ReadoutId,
    pub key: ReplicaKey,
    pub since: Head,
    pub head: Head,
    /// Each with its position in the table, and as it is by now. Without any, only markers are read.
    pub row_columns: Vec<(usize, Column)>,
    /// Those of the key and the version, with their positions in a marker.
    pub marker_columns: Vec<(usize, Column)>,
}
call!(110, Bulk, BeginReadout => Result<Page>);

/// A page is sent once. If its reply is lost, so is the readout.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NextPage(pub ReadoutId);
call!(111, Bulk, NextPage => Result<Page>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RenewReadout(pub ReadoutId);
call!(112, Bulk, RenewReadout => ());

/// In the order in which a readout has them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Removed,
    /// The key and the version of a feed's delete.
    Marker,
    Added,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Page {
    /// Each has so many rows: one column after another, as `berth_packing` writes them.
    pub batches: Vec<(Kind, u32, Bytes)>,
    /// How many rows the readout has after these. None while the worker is still comparing the heads.
    pub rows_left: Option<u64>,
}
