//! Saved versions, which SQL calls snapshots, as the catalog stores them.
//!
//! Saving a version copies nothing. When a table first changes after that, its state until then becomes an *image*, whose
//! heads the workers keep. A table that does not change has none.
//!
//! ```text
//! saved versions     3        8        9        12
//! table a         ─ image ─┤─── image ────┤── as it is ──
//! table b         ────────────── as it is ───────────────
//! table c                               ├──── as it is ──      created after 9
//! ```
//!
//! Invariant: a saved version has each table exactly as it was, or says that its image was *erased*.

pub(crate) mod past_rights;

use std::ops::Range;
use std::sync::Arc;

use berth_types::{Error, RelationKind, TableId, TableState, Version};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use self::past_rights::PastRights;

pub const SNAPSHOTS_SINCE_FEATURE_VERSION: u32 = 6;
/// Before it, applying a purge or a drop erased more images than it had to, those of named snapshots too.
pub(crate) const SPARING_SINCE_FEATURE_VERSION: u32 = 7;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedVersion {
    /// Higher than that of any before it, even of one that the catalog has lost.
    pub number: u64,
    pub name: String,
    pub cause: Cause,
    pub unix_us: i64,
    pub version: Version,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Named,
    Periodic,
    /// Before a commit that shortens a table's retention.
    Retention,
    /// Before a commit that puts old rows in the place of a table's.
    Restore,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SavedChange {
    /// Without a name, it is periodic.
    Save { name: Option<String>, unix_us: i64 },
    /// By their numbers.
    Drop(Vec<u64>),
    /// Each image is named by the start of its numbers.
    Erase(Vec<(TableId, u64)>),
    /// Begins a purge, and erases the automatic snapshots' images that may have a row which the table has lost.
    Vacuum(TableId),
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Saved {
    /// Oldest first.
    pub versions: Arc<Vec<SavedVersion>>,
    pub next_number: u64,
    /// Of the tables and views that some saved version has otherwise than they are.
    pub pasts: OrdMap<TableId, Arc<Past>>,
    #[serde(default, skip_serializing_if = "PastRights::is_empty")]
    pub rights: PastRights,
    /// The number of the one that this version is [read as of](crate::Catalog::pin_as_of).
    #[serde(skip)]
    pub read_as_of: Option<u64>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Past {
    /// The saved versions from this number on have the table as it is.
    pub unchanged_from: u64,
    /// Its newest id, after TRUNCATE or a change of layout.
    pub successor: Option<TableId>,
    /// Only changes of layout lead to that, and they have lost no row.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_only_relaid: bool,
    /// Oldest first.
    pub images: Vec<Image>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Image {
    /// Of the saved versions that have it.
    pub numbers: Range<u64>,
    /// It has no buckets once it is erased.
    pub state: Arc<TableState>,
    /// By bucket: the last seal that was published. An earlier one may have rows that were purged.
    pub generations: Arc<Vec<u32>>,
    /// When the first was deleted of the rows that its files may have, in seconds since 1970.
    pub deleted_since_s: Option<u64>,
    /// What it takes of the catalog.
    pub bytes: u64,
}

/// Of a version that is [read as of](crate::Catalog::pin_as_of) a saved one: why some of its tables cannot be read.
pub(crate) type Refusals = OrdMap<TableId, Error>;

impl SavedVersion {
    /// The last whose commits it has. One that a commit has asked for lacks that commit.
    pub fn last_version(&self) -> Version {
        match self.cause {
            Cause::Named | Cause::Periodic => self.version,
            Cause::Retention | Cause::Restore => Version(self.version.0 - 1),
        }
    }
}

impl Saved {
    pub fn is_unused(&self) -> bool {
        self.next_number == 0
    }

    pub fn among(&self, numbers: &Range<u64>) -> &[SavedVersion] {
        let [start, end] =
            [numbers.start, numbers.end].map(|bound| self.versions.partition_point(|it| it.number < bound));
        &self.versions[start..end]
    }
}

impl Image {
    /// For [`SavedChange::Erase`].
    pub fn name(&self) -> (TableId, u64) {
        (self.state.table.id, self.numbers.start)
    }

    pub fn is_erased(&self) -> bool {
        self.state.buckets.is_empty()
    }

    /// Whether workers keep anything for it.
    pub fn has_rows(&self) -> bool {
        !self.is_erased() && self.state.table.kind() == RelationKind::Table
    }
}
