//! What a change of layout that goes on beside writers asks of the catalog, besides the edits of a TRUNCATE.

use std::sync::Arc;

use berth_types::TableId;

use crate::{Edit, Snapshot};

/// Earlier builds do neither of these, and must reach the same snapshots.
const SINCE_FEATURE_VERSION: u32 = 6;
const COPIES_SINCE_FEATURE_VERSION: u32 = 7;

impl Edit {
    /// The drafts that are copies of the tables which they replace. Unlike TRUNCATE, each says just before that it is unchanged.
    pub fn copies(edits: &[Edit]) -> impl Iterator<Item = TableId> {
        edits.windows(2).filter_map(|pair| match *pair {
            [Edit::Unchanged { table, .. }, Edit::Replace { new, .. }] if table == new => Some(new),
            _ => None,
        })
    }
}

impl Snapshot {
    pub(crate) fn note_copies(&mut self, edits: &[Edit]) {
        if self.feature_version >= COPIES_SINCE_FEATURE_VERSION {
            Edit::copies(edits).for_each(|id| Arc::make_mut(&mut self.retained[&id]).is_copy = true);
        }
    }

    /// Those who wait for a table that has been replaced can only fail. Each would hold up the next until its timeout.
    pub(crate) fn dismiss_waiters(&mut self, table: TableId) {
        if self.feature_version >= SINCE_FEATURE_VERSION {
            self.lock_queue.retain(|(_, request)| !request.touches(&[table]));
        }
    }

    /// A draft of the table's name may have copied the rows that its purge erases. Its own is due as soon as it is visible.
    pub(crate) fn pass_purge_to_drafts(&mut self, table: TableId) {
        let Some(state) = self.visible_table(table).filter(|_| self.feature_version >= SINCE_FEATURE_VERSION)
        else {
            return;
        };
        let copies = self.drafts().filter(|draft| draft.table.name == state.table.name);
        for id in Vec::from_iter(copies.map(|draft| draft.table.id)) {
            Arc::make_mut(&mut self.retained[&id]).deleted_since_s = Some(0);
        }
    }
}
