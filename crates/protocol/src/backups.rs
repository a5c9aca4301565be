//! Backups: a coordinator says which buckets to copy, and the workers talk to the backup's storage themselves.
//!
//! A worker stops at the first end of a file after a few seconds. What it has copied stays, so the coordinator asks
//! again for the buckets that are not done, and a call is never much longer than one file takes.

use std::collections::BTreeMap;
use std::fmt;

use berth_types::{Bucket, CommitId, Head, Result, Table};
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::Addressee;

/// A folder that every node has under the same path, or `s3://BUCKET/PREFIX`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub address: String,
    /// For S3, by `object_store`'s names. They may hold a secret.
    pub options: BTreeMap<String, String>,
}

/// What a call is about.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Job {
    pub to: Addressee,
    pub location: Location,
    /// The backup's name. A worker that cannot find it does not share the location with the coordinator.
    pub backup: String,
    pub table: Table,
    /// Where the table's files are, within the location.
    pub folder: String,
}

/// Asks a voter to make sure that the location has these heads. The reply has the listing's name for each that it has.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BackUp {
    pub job: Job,
    pub heads: Vec<(Bucket, Head)>,
    /// Also reads the files that an earlier backup has verified. Earlier builds always do.
    #[serde(default)]
    pub verifies: bool,
    /// How many the table has had. They make no new head, and yet no listing from before one will do.
    #[serde(default)]
    pub purges: u32,
    /// If there was one, by bucket: the last seal that was published.
    #[serde(default)]
    pub generations: std::collections::BTreeMap<Bucket, u32>,
}
call!(74, Bulk, BackUp => Result<Vec<Progress<BackedUp>>>);

/// Asks a voter to stage the rows of these listings under `commit`. Those that the reply calls done are synced.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Restore {
    pub job: Job,
    pub commit: CommitId,
    pub listings: Vec<(Bucket, String)>,
}
call!(75, Bulk, Restore => Result<Vec<Progress<Restored>>>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Progress<T> {
    /// To or from the location, in this call.
    pub copied_bytes: u64,
    /// Of files that were there already, and were read to compare them with their names.
    #[serde(default)]
    pub checked_bytes: u64,
    pub done: Option<T>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BackedUp {
    pub listing: String,
    pub rows: u64,
    pub file_bytes: u64,
    #[serde(default)]
    pub markers: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Restored {
    pub segments: u32,
    pub rows: u64,
    pub arrow_bytes: u64,
}

impl fmt::Debug for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.address)
    }
}
