//! A *readout*: a coordinator reads one bucket's markers, page by page, to write them to another table. They are the keys
//! and versions of a feed's deletes.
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

/// The reply is the first page. A worker that cannot prove the head refuses.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BeginReadout {
    pub to: Addressee,
    pub id: ReadoutId,
    pub key: ReplicaKey,
    pub head: Head,
    /// Those of the key and the version, as they are by now.
    pub columns: Vec<Column>,
}
call!(110, Bulk, BeginReadout => Result<Page>);

/// A page is sent once. If its reply is lost, so is the readout.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NextPage(pub ReadoutId);
call!(111, Bulk, NextPage => Result<Page>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RenewReadout(pub ReadoutId);
call!(112, Bulk, RenewReadout => ());

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Page {
    /// Each has so many rows: one column after another, as `berth_packing` writes them.
    pub batches: Vec<(u32, Bytes)>,
    /// How many rows the readout has after these.
    pub rows_left: u64,
}
