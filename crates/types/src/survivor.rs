//! What a replica has in the place of the head that a catalog has gone back to.

use serde::{Deserialize, Serialize};

use crate::{BucketState, ColumnType, CommitId, Head, Sealed};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Remains {
    /// The catalog's own head.
    Kept,
    Other(Survivor),
    Nothing,
}

/// The highest head that a replica can prove, and knows to have been committed: a watermark, or a published seal's base.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Survivor {
    pub state: BucketState,
    pub height: u64,
    /// Its last.
    pub commit: CommitId,
    /// The one that it stands on, with its base.
    pub seal: Option<(Head, Sealed)>,
    /// The widest that its rows are stored with.
    pub kinds: Vec<ColumnType>,
    /// The columns that have a NULL, among those that the catalog calls NOT NULL.
    pub with_nulls: Vec<usize>,
}
