//! Identifiers. Each is a type of its own, so that one cannot be passed for another.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Code, Error};

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

identifier!(
    /// Drawn when a catalog is first written, so that nodes of two clusters never mix.
    ClusterId(u64), "{:016x}"
);
identifier!(
    /// Given by the catalog in order from zero and never reused, so it can index a vector.
    WorkerId(u32), "worker {}"
);
identifier!(
    /// Workers that may fail together. Given by the catalog in order from zero.
    Zone(u16), "zone {}"
);
identifier!(
    /// Never reused: a table that is dropped and created again is another table.
    TableId(u32), "table {}"
);
identifier!(
    /// Tables that share one bucket map.
    GroupId(u32), "group {}"
);
identifier!(
    /// A position in the catalog's log. Every change to the cluster makes the next one.
    Version(u64), "{}"
);
identifier!(
    /// One run of one node's process.
    Incarnation(u64), "{:016x}"
);
identifier!(
    /// A coordinator's registered right to commit, which the catalog can take away.
    WriterId(u64), "{:016x}"
);
identifier!(
    /// A fragment's position in its graph.
    FragmentId(u16), "fragment {}"
);
identifier!(
    /// One run of one fragment over one assignment. Unique within its query and never reused.
    AttemptId(u32), "attempt {}"
);
identifier!(
    /// Names a bucket's contents by a digest of every commit to it, in order. A replica that can follow
    /// a head back to [`Head::EMPTY`] has proved that it holds those commits and no others.
    Head(u64), "{:016x}"
);
identifier!(
    /// A digest of a bucket's sealed files.
    ManifestId(u64), "{:016x}"
);

/// A bucket's number within its table, from zero.
pub type Bucket = u32;

impl WorkerId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl WriterId {
    /// It rises when a catalog goes on without changes that it has lost. No commit follows one of a later era.
    pub fn era(self) -> u64 {
        self.0 >> 32
    }

    pub fn first_of_next_era(self) -> WriterId {
        WriterId((self.era() + 1) << 32)
    }
}

impl FragmentId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Head {
    /// A bucket that nothing was ever committed to.
    pub const EMPTY: Head = Head(0);
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitId {
    pub writer: WriterId,
    pub sequence: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueryId {
    pub coordinator: Incarnation,
    pub sequence: u64,
}

/// One bucket of one table. A replicated table has the single bucket 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaKey {
    pub table: TableId,
    pub bucket: Bucket,
}

impl fmt::Display for CommitId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.writer, self.sequence)
    }
}

impl fmt::Display for QueryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.coordinator, self.sequence)
    }
}

impl std::str::FromStr for QueryId {
    type Err = Error;

    fn from_str(text: &str) -> Result<QueryId, Error> {
        let parse = |(coordinator, sequence): (&str, &str)| {
            let coordinator = Incarnation(u64::from_str_radix(coordinator, 16).ok()?);
            Some(QueryId { coordinator, sequence: sequence.parse().ok()? })
        };
        let malformed = || Code::InvalidData.error(format!("'{text}' is no query id: see system.queries"));
        text.split_once('-').and_then(parse).ok_or_else(malformed)
    }
}

impl fmt::Display for ReplicaKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "bucket {} of {}", self.bucket, self.table)
    }
}
