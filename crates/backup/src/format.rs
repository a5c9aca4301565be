//! A backup's JSON files. Other programs read them, so a field may be added, with a default, but never renamed.

use std::collections::BTreeMap;

use berth_catalog::{Acl, ColumnSummary, Label, Role};
use berth_types::{Bucket, Head, Key, Name, Table, Version};
use serde::{Deserialize, Serialize};

/// A backup's name begins with its time.
pub(crate) const TIME_IN_NAMES: &str = "%Y%m%dT%H%M%S%.3fZ";
/// Format 1 had neither labels nor markers.
pub(crate) const FORMAT: u32 = 2;
/// For a manifest that an earlier build must refuse: it would restore the grants without what limits them, or take
/// some tables for all.
pub(crate) const FORMAT_WITH_LIMITS: u32 = 3;
/// For one with `loads`. An earlier build would restore their rows without them, and a repeat would double those.
pub(crate) const FORMAT_MAX: u32 = 4;
/// In the name of a backup that is limited to some tables.
pub(crate) const PARTIAL: &str = "-part";
/// Of a BLAKE3 hash, in a name.
const HASH_BYTES: usize = 14;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub format: u32,
    pub cluster: String,
    pub version: Version,
    /// Views too.
    pub tables: Vec<SavedTable>,
    /// It has only the tables that were named, and their schemas.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
    /// If it is partial: the other tables that its views and policies read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<Table>,
    /// `public` too.
    #[serde(default)]
    pub schemas: Vec<SavedSchema>,
    #[serde(default)]
    pub roles: BTreeMap<String, Role>,
    #[serde(default)]
    pub resource_groups: BTreeMap<String, berth_types::ShareLimits>,
    #[serde(default)]
    pub role_settings: berth_catalog::RoleSettings,
    #[serde(default)]
    pub database_acl: Acl,
    #[serde(default)]
    pub places: BTreeMap<String, berth_catalog::Grants>,
    /// From before feature version 8, oldest first. If it is partial, only those of the parts that RESUME has loaded into its tables.
    #[serde(default)]
    pub labels: Vec<Label>,
    /// The later ones. If it is partial, only those that wrote its tables.
    #[serde(default, skip_serializing_if = "berth_catalog::Loads::is_empty")]
    pub loads: berth_catalog::Loads,
    #[serde(default)]
    pub label_mark: Option<berth_catalog::LabelMark>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedSchema {
    pub name: String,
    pub comment: Option<String>,
    pub acl: Acl,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedTable {
    /// Its column at position N is `cN` in the files.
    pub definition: Table,
    pub colocate_with: Option<String>,
    pub replicas: u32,
    #[serde(default)]
    pub acl: Acl,
    /// What its columns were once called, each with its position.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_names: Vec<(usize, String)>,
    /// Which of the manifest's `loads` it has.
    #[serde(default, skip_serializing_if = "berth_catalog::Holdings::is_empty")]
    pub holdings: berth_catalog::Holdings,
    /// The manifest's `labels` whose loads it may lack, since it had been restored.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<berth_catalog::Gap>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cuts: Vec<berth_catalog::Cut>,
    pub folder: String,
    /// For each bucket that has ever had a row.
    pub listings: Vec<(Bucket, String)>,
    pub rows: u64,
    /// How many rows its listings' markers have.
    #[serde(default)]
    pub markers: u64,
    pub bytes: u64,
    /// For the planner.
    pub summaries: Vec<ColumnSummary>,
}

/// One bucket at one head. Its files are in its own folder.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub files: Vec<DataFile>,
    /// Has the columns `file` and `position`, in the order of `files` and then ascending.
    pub deletes: Option<File>,
    /// The keys and versions of a feed's deletes, which keep late upserts out. They have only those columns.
    #[serde(default)]
    pub markers: Vec<DataFile>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct File {
    pub name: String,
    pub bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DataFile {
    #[serde(flatten)]
    pub file: File,
    /// It has this many of the table's first columns. The others were added later.
    pub columns: usize,
    pub rows: u64,
    pub deleted_rows: u64,
    pub arrow_bytes: u64,
}

/// What a [`DataFile`] has.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Content {
    Rows,
    Markers,
}

impl Content {
    /// Of its columns, in the table.
    pub fn positions(self, table: &Table) -> Vec<usize> {
        match self {
            Content::Rows => (0..table.columns.len()).collect(),
            Content::Markers => Key::versioned(table).positions().collect(),
        }
    }
}

impl Manifest {
    /// Their names, if it is limited to some tables.
    pub fn only_tables(&self) -> Option<Vec<String>> {
        self.is_partial.then(|| self.tables.iter().map(|table| table.definition.name.clone()).collect())
    }

    /// Each bucket's folder, with the name of its listing.
    pub fn listings(&self) -> impl Iterator<Item = (String, &String)> {
        self.tables.iter().flat_map(|table| {
            table.listings.iter().map(|(bucket, name)| (format!("{}/{bucket}", table.folder), name))
        })
    }

    pub fn has(&self, full_name: &Name) -> bool {
        self.tables.iter().any(|it| it.definition.full_name() == *full_name)
    }
}

impl Listing {
    pub fn all_files(&self) -> impl Iterator<Item = &File> {
        self.files.iter().chain(&self.markers).map(|data| &data.file).chain(&self.deletes)
    }

    pub fn live_rows(&self) -> u64 {
        self.files.iter().map(DataFile::live_rows).sum()
    }
}

impl DataFile {
    pub fn live_rows(&self) -> u64 {
        self.rows - self.deleted_rows
    }
}

pub(crate) fn hex(hash: &[u8]) -> String {
    hash[..HASH_BYTES].iter().map(|byte| format!("{byte:02x}")).collect()
}

pub(crate) fn hash_of(bytes: &[u8]) -> String {
    hex(blake3::hash(bytes).as_bytes())
}

/// `twin` tells apart the files of one listing that have the same bytes.
pub(crate) fn parquet_name(hash: &str, twin: usize) -> String {
    format!("{hash}-{twin}.parquet")
}

/// How the name of a listing begins. It depends on all of the columns that shapes the files, since a change to those makes no
/// new head, and a cluster that was put back may make another. And on the format, so that no listing lacks something.
/// And on its `purges`, which also sets it apart from those of 0.2.0: they may have rows that were deleted.
pub(crate) fn listing_prefix(table: &Table, head: Head, purges: u32) -> String {
    let columns =
        Vec::from_iter(table.columns.iter().map(|it| (it.kind, it.textual, &it.missing, it.is_dropped)));
    format!("{head}{}-", &hash_of(&json(&(FORMAT, columns, purges)))[..16])
}

/// Whether a backup may have written a file of this name.
pub(crate) fn is_hashed_name(name: &str) -> bool {
    let is_hash = |word: &str| word.len() == 2 * HASH_BYTES && word.bytes().all(|it| it.is_ascii_hexdigit());
    (name.ends_with(".parquet") || name.ends_with(".json")) && name.split(['-', '.']).any(is_hash)
}

pub(crate) fn is_named_by(name: &str, hash: &str) -> bool {
    name.split(['-', '.']).any(|word| word == hash)
}

pub(crate) fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a backup's metadata is plain data")
}
