//! How one of the other inputs has changed since a partial met it.

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_storage::Part;
use berth_types::{JoinLink, KeySet};

use crate::file::File;
use crate::rows;

pub struct Changed {
    pub input: usize,
    /// Those that it has gained or lost.
    pub rows: Vec<RecordBatch>,
    /// Theirs, by the scan's columns.
    pub keys: Vec<(usize, Arc<KeySet>)>,
    /// Together, these two are the input as it was.
    pub old_pieces: Vec<RecordBatch>,
    pub old_files: Vec<(File, Part)>,
    /// Of a large input: the rows that it had beside those that its firm files still have.
    pub former: Option<RecordBatch>,
}

impl Changed {
    /// `None` if it cannot be told which of the scan's rows these `rows` bear on.
    pub fn new(
        input: usize,
        links: &[JoinLink],
        rows: Vec<RecordBatch>,
        old_pieces: Vec<RecordBatch>,
        old_files: Vec<(File, Part)>,
    ) -> Option<Changed> {
        let set = |link: &JoinLink| {
            let keys = match link.bitmap {
                Some(bitmap) => rows::flipped_keys(&rows::concat(&rows).ok()?, link.column, bitmap).ok()?,
                None => rows.iter().flat_map(|batch| rows::integers(batch.column(link.column))).collect(),
            };
            Some((link.scan_column, Arc::new(KeySet::exactly(keys)?)))
        };
        if links.is_empty() || rows::count(&rows) == 0 {
            return None;
        }
        let keys = links.iter().map(set).collect::<Option<_>>()?;
        Some(Changed { input, rows, keys, old_pieces, old_files, former: None })
    }
}
