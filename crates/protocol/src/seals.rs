//! Sealing: a coordinator has one voter build a bucket's files, and the others copy them.

use berth_types::{
    ClusterId, Link, ManifestId, Ranges, ReplicaKey, Result, Samples, Sealed, SealedFile, Seals, SegmentId,
    Table,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::Addressee;

/// Asks a voter to hold the next seal of each of these buckets. It is asked again until it does.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PrepareSeals {
    pub to: Addressee,
    /// Those of the orders.
    pub tables: Vec<Table>,
    pub orders: Vec<SealOrder>,
    /// The cluster's, which decides the formats that a seal may use.
    #[serde(default)]
    pub feature_version: u32,
}
call!(40, Bulk, PrepareSeals => Result<Vec<SealProgress>>);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SealOrder {
    pub key: ReplicaKey,
    pub seals: Seals,
    /// Whether to rewrite every file that has a deleted row.
    pub purges: bool,
    /// What another voter has built, and this one is to copy. Without it, this one builds.
    pub built: Option<ManifestId>,
    /// Whether to answer [`SealProgress::Measured`] once it holds the seal.
    #[serde(default)]
    pub measures: bool,
    /// Whether that answer is to be [`SealProgress::Sampled`] instead.
    #[serde(default)]
    pub samples: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum SealProgress {
    Working,
    /// Its link and all of its files are synced.
    Held(Sealed),
    /// The worker tries again if it is asked again.
    Failed,
    /// It is held, and these are the ranges of its rows.
    Measured(Sealed, Ranges),
    /// The samples leave out rows that those of other buckets crowd out.
    Sampled(Sealed, Ranges, Samples),
}

/// The reply has the link of each manifest whose files the peer has.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DescribeSeals {
    pub cluster: ClusterId,
    pub manifests: Vec<(ReplicaKey, ManifestId)>,
    /// As [`Describe::may_abridge`](crate::data::Describe::may_abridge).
    #[serde(default)]
    pub may_abridge: bool,
}
call!(41, Bulk, DescribeSeals => Result<Vec<Option<Link>>>);

/// One page of what a seal's link lists, if the peer has that link.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListSeal {
    pub cluster: ClusterId,
    pub key: ReplicaKey,
    pub manifest: ManifestId,
    /// A position among its segments.
    pub first: usize,
}
call!(47, Bulk, ListSeal => Result<Option<SealPage>>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SealPage {
    pub segments: Vec<SegmentId>,
    /// Those of them that the manifest has.
    pub files: Vec<SealedFile>,
    pub is_last: bool,
}

/// Part of a sealed file. Every replica that has the file gives the same bytes.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FetchRange {
    pub cluster: ClusterId,
    pub key: ReplicaKey,
    pub id: SegmentId,
    pub offset: u32,
    pub length: u32,
    /// No query or commit waits for it, so it gives way to them.
    #[serde(default)]
    pub is_paced: bool,
}
call!(42, Bulk, FetchRange => Result<Option<Bytes>>);
