//! Which of a segment's columns are those of a key, and reading them whole.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::compute::concat;
use berth_types::{Effect, Error, Key, Operation, Result};

use crate::Store;
use crate::digests::digest_columns;
use crate::key_cache::{Cached, Name};
use crate::select::Rows;
use crate::stored::Segment;
use crate::stored::picking::Picking;

/// Which of a segment's columns is the table's at `position`. None if the table gained that column later.
pub(super) fn column_of(segment: &Segment, position: usize) -> Option<usize> {
    match segment.effect.as_deref() {
        Some(Effect { operation: Operation::Delete, key }) => key.positions().position(|own| own == position),
        _ => (position < segment.shape.kinds.len()).then_some(position),
    }
}

/// The columns by which a change names its rows.
pub(super) fn key_columns(change: &Segment, key: &Key) -> Vec<usize> {
    let own = |position| column_of(change, position).expect("a change has its own key");
    key.positions().map(own).chain(digest_columns(change).into_iter().flatten()).collect()
}

impl Store {
    /// The [`key_columns`] of a change, which are still cached if it was looked up lately. `key` has no version.
    pub(super) fn keys_of(&self, change: &Arc<Segment>, key: &Key) -> Result<Vec<ArrayRef>> {
        let is_own = key.is_unique && change.effect.as_ref().is_some_and(|it| it.key.columns == key.columns);
        match self.key_cache.get(&Name::Probe { change: change.serial }) {
            Some(Cached::Probe(probe)) if is_own && key.version.is_none() => Ok(probe.keys.columns.clone()),
            _ => self.whole_columns(change, &key_columns(change, key)),
        }
    }

    pub(super) fn whole_columns(&self, segment: &Arc<Segment>, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let read = |group| {
            let (mut picking, rows) =
                (Picking::new(segment, group)?, Rows::Run(0..segment.group(group).rows));
            columns.iter().map(|column| picking.gather(*column, &rows)).collect::<Result<Vec<_>>>()
        };
        let groups = (0..segment.group_count as usize).map(read).collect::<Result<Vec<_>>>();
        let mut groups = self.checked(segment, groups)?;
        if groups.len() == 1 {
            return Ok(groups.remove(0));
        }
        let whole =
            |column: usize| concat(&Vec::from_iter(groups.iter().map(|group| &*group[column] as &dyn Array)));
        (0..columns.len()).map(|column: usize| whole(column).map_err(Error::internal)).collect()
    }

    /// A segment that could not be read is set aside for repair.
    pub(crate) fn checked<T>(&self, segment: &Segment, read: Result<T>) -> Result<T> {
        read.inspect_err(|error| self.quarantine(segment, error))
    }
}
