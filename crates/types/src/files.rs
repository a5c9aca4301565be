//! Files in a folder or in S3, as a leaf of a query. The planner knows only their columns. The coordinator has their list.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Assignment, Column, Partition};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileFormat {
    Parquet,
    Csv,
    Json,
    Iceberg,
}

/// Such as `read_csv('/lake/ports', delimiter => ';')`.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileCall {
    pub format: FileFormat,
    pub place: String,
    pub options: BTreeMap<String, String>,
}

/// What a coordinator has found for a call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileTable {
    pub call: FileCall,
    /// After those that are `shown` comes a boolean for each that has a default: whether the row has a value of its own.
    pub columns: Vec<Column>,
    pub shown: usize,
    /// They are a labelled load's.
    pub is_digested: bool,
    pub files: u64,
    /// An estimate.
    pub rows: u64,
}

/// A scan's files, by partition. Only `berth_lake` decodes the bytes.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct DealtFiles {
    pub reading: Bytes,
    pub files: u64,
    pub partitions: BTreeMap<Partition, FileShare>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct FileShare {
    /// An estimate, which is never zero.
    pub rows: u64,
    pub pieces: Bytes,
}

impl FileFormat {
    const NAMES: [(FileFormat, &str); 4] = [
        (FileFormat::Parquet, "parquet"),
        (FileFormat::Csv, "csv"),
        (FileFormat::Json, "json"),
        (FileFormat::Iceberg, "iceberg"),
    ];

    pub fn named(name: &str) -> Option<FileFormat> {
        Self::NAMES.iter().find(|(_, own)| own.eq_ignore_ascii_case(name)).map(|(format, _)| *format)
    }

    /// That of a function such as `read_parquet`.
    pub fn read_by(function: &str) -> Option<FileFormat> {
        function
            .split_at_checked(5)
            .filter(|(verb, _)| verb.eq_ignore_ascii_case("read_"))
            .and_then(|(_, name)| Self::named(name))
    }

    pub fn is_text(self) -> bool {
        matches!(self, FileFormat::Csv | FileFormat::Json)
    }
}

impl DealtFiles {
    pub fn only(&self, assignment: &Assignment) -> DealtFiles {
        let own = assignment
            .partitions()
            .into_iter()
            .filter_map(|partition| Some((partition, self.partitions.get(&partition)?.clone())));
        DealtFiles { reading: self.reading.clone(), files: self.files, partitions: own.collect() }
    }

    pub fn rows(&self) -> u64 {
        self.partitions.values().map(|share| share.rows).sum()
    }

    pub fn rows_of(&self, partition: Partition) -> u64 {
        self.partitions.get(&partition).map_or(0, |share| share.rows)
    }
}

/// As SQL, without its options, which may hold keys.
impl fmt::Display for FileCall {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "read_{}('{}')",
            FileFormat::NAMES[self.format as usize].1,
            self.place.replace('\'', "''")
        )
    }
}

impl fmt::Debug for FileCall {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

/// Its bytes may hold keys too.
impl fmt::Debug for DealtFiles {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} files", self.files)
    }
}

impl Hash for FileTable {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.call.hash(hasher);
    }
}
