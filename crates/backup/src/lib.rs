//! Backups: one version of the cluster as Parquet and JSON files, in a folder or on S3.
//!
//! ```text
//! backups/NAME/begun            the cluster's id, written first; a worker that cannot see it does not share the location
//! backups/NAME/manifest.json    the tables' definitions, and the name of each bucket's listing
//! backups/NAME/finished         written last: the manifest's hash
//! tables/CLUSTER-TABLE/BUCKET/HEAD-HASH.json       a *listing*: the files that hold the bucket at one head
//! tables/CLUSTER-TABLE/BUCKET/HASH-0.parquet       a sealed file as it is, other rows, markers, or deleted positions
//! ```
//!
//! All backups of a location share `tables`, where a file is named by its bytes. So a backup copies only what is
//! not there or is damaged, and one that was interrupted is resumed by taking the next.
//!
//! | Module | Idea |
//! |---|---|
//! | `format`, `repository` | what the files say, and reading, writing and listing them |
//! | `prefixes` | the two names that a location in S3 may have |
//! | `choice` | which backup a restore takes, and its manifest |
//! | `take`, `restore`, `dispatch` | a coordinator's side: which worker copies which bucket |
//! | `list`, `prune`, `under_way` | which backups there are, and removing some beside one that is being taken |
//! | `notes` | which files need not be read again, and which a prune is deleting |
//! | `agent`, `upload`, `download`, `cut` | a worker's side: the bytes, which pass through no coordinator |
//!
//! Invariant: a file is written only after all that it names has been written or checked, and is checked against
//! its name whenever it is read. So `finished` vouches for every byte of its backup.

mod agent;
mod allowance;
mod choice;
mod cut;
mod dispatch;
mod download;
mod format;
mod list;
mod notes;
mod prefixes;
mod prune;
mod repository;
mod restore;
mod soundness;
mod take;
mod under_way;
mod upload;

pub use agent::Agent;
pub use berth_protocol::backups::Location;
pub use list::{Listed, list};
pub use prune::{Pruned, Pruning, prune};
pub use restore::{Selection, restore};
pub use take::{Scope, take};

/// What a backup or a restore has done.
#[derive(Debug, Default)]
pub struct Report {
    pub backup: String,
    pub tables: usize,
    pub rows: u64,
    /// Of the tables' files, whichever backup wrote them.
    pub bytes: u64,
    /// To or from the location, by all workers together.
    pub copied_bytes: u64,
    pub notices: Vec<String>,
}

impl Report {
    fn add(&mut self, table: &format::SavedTable, copied_bytes: u64) {
        self.tables += 1;
        self.rows += table.rows;
        self.bytes += table.bytes;
        self.copied_bytes += copied_bytes;
    }
}
