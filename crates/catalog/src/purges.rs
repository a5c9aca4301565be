//! When a table's deleted rows must leave the disks.
//!
//! A delete only marks rows. A *purge* seals every bucket of the table without any of them, and then has the workers
//! rewrite whatever else may hold their bytes.
//!
//! ```text
//! a commit deletes ─► purge-after passes, or VACUUM ─► Change::BeginPurge: every bucket owes a seal
//!                  ─► the last of those is published: the table's count of purges rises, which the workers see
//! ```
//!
//! Invariant: when the count rises, no sealed file of the table has a row that was deleted before the purge began. The
//! ranges of its columns are then those of these files and of later commits, so they hold every live row, as expiry needs.
//! Their samples and sketches are of the same rows.

use std::sync::Arc;

use berth_types::{Head, RangedSample, Ranges, RelationKind, ReplicaKey, Result, Table, TableId};

use crate::change::conflict;
use crate::{SealState, Snapshot};

/// Before it, the catalog kept the least and greatest values of rows that were purged.
const MEASURING_SINCE_FEATURE_VERSION: u32 = 7;
/// Before it, a column's sample and sketch kept bits of the hashes of such values.
const SAMPLING_SINCE_FEATURE_VERSION: u32 = 8;

impl Snapshot {
    /// When the first commit was made that may have deleted rows since the last purge began, in seconds since 1970.
    pub fn deleted_since_s(&self, table: TableId) -> Option<u64> {
        self.retained.get(&table)?.deleted_since_s
    }

    /// The same for the rows that the purge under way takes. One that had no bucket to seal leaves its time behind.
    pub(crate) fn purging_since_s(&self, table: TableId) -> Option<u64> {
        let since_s = self.retained.get(&table)?.purging_since_s;
        since_s.filter(|_| !self.spares_images() || self.buckets_to_purge(table) > 0)
    }

    /// How many have ended.
    pub fn purges(&self, table: TableId) -> u32 {
        self.retained.get(&table).map_or(0, |retained| retained.purges)
    }

    /// Whether TRUNCATE took the table away before a purge of its last deletes had ended.
    pub fn is_truncated_unpurged(&self, table: TableId) -> bool {
        self.table(table).is_none()
            && (self.deleted_since_s(table).is_some() || self.buckets_to_purge(table) > 0)
            && self.retained.range(table..).any(|(_, later)| later.replaces.contains(&table))
    }

    /// Whether VACUUM must copy the table, to be rid of the values of columns that it has dropped.
    pub fn owes_copy(&self, table: &Table) -> bool {
        let views = || self.dependents(&table.name);
        let has_defaults = || {
            table.has_dropped_defaults(table)
                || table.columns.iter().any(|column| column.is_dropped)
                    && views().any(|view| view.without_dropped_defaults_of(table).is_some())
        };
        table.kind() == RelationKind::Table
            && !(table.is_temporary() || table.is_system() || self.was_found(table.id))
            && (self.has_dropped_values(table.id, table) || has_defaults())
    }

    /// Of the snapshots whose files may have such values.
    pub fn names_with_dropped_columns(&self, table: TableId) -> impl Iterator<Item = &str> {
        let now = self.visible_table(table).map(|state| &state.table);
        let images = self.all_images_of(table);
        let has_any = |then: &Table, now: &Table| {
            self.has_dropped_values(then.id, now) || then.has_dropped_defaults(now)
        };
        let images = images.filter(move |it| now.is_some_and(|now| has_any(&it.state.table, now)));
        images.flat_map(|image| self.saved_with(image)).map(|saved| saved.name.as_str())
    }

    /// `id` is one that the table has, or has had.
    fn has_dropped_values(&self, id: TableId, now: &Table) -> bool {
        now.columns
            .iter()
            .zip(self.summaries(id))
            .any(|(column, summary)| column.is_dropped && summary.has_values())
    }

    /// Those that the purge under way has yet to seal. It is zero if there is none.
    pub fn buckets_to_purge(&self, table: TableId) -> usize {
        let is_left = |seal: &&SealState| seal.owes_purge || seal.purges && seal.next.is_some();
        self.retained.get(&table).map_or(0, |retained| retained.seals.iter().filter(is_left).count())
    }

    pub(crate) fn begin_purge(&mut self, table: TableId) -> Result<()> {
        if self.was_found(table) {
            return Ok(());
        }
        let state = self.visible_table(table).ok_or_else(|| conflict("no such table"))?.clone();
        let under_way = self.purging_since_s(table);
        let retained = self.retained.get_mut(&table).map(Arc::make_mut).expect("a live table is retained");
        let since_s = retained.deleted_since_s.take();
        if self.feature_version >= crate::SNAPSHOTS_SINCE_FEATURE_VERSION {
            retained.purging_since_s = under_way.or(since_s);
        }
        let seals = Arc::make_mut(&mut retained.seals);
        seals.resize(state.buckets.len(), SealState::default());
        for (seal, bucket) in seals.iter_mut().zip(&state.buckets) {
            seal.owes_purge = bucket.head != Head::EMPTY;
        }
        retained.ranges_after_purge =
            (self.feature_version >= MEASURING_SINCE_FEATURE_VERSION).then(Ranges::default);
        // That takes a read of every row.
        retained.is_recounted &= since_s.is_none();
        if self.feature_version >= SAMPLING_SINCE_FEATURE_VERSION && !retained.is_recounted {
            let columns = Arc::make_mut(&mut retained.columns);
            columns.iter_mut().for_each(|summary| summary.redrawn = Some(RangedSample::default()));
        }
        if self.buckets_to_purge(table) == 0 {
            self.narrow_ranges(table);
        }
        Ok(())
    }

    /// Whether the bucket's seal under way is the one that a purge waits for, and so is to be measured.
    pub fn awaits_ranges(&self, ReplicaKey { table, bucket }: ReplicaKey) -> bool {
        let seal = self.seal_state(table, bucket);
        seal.purges && !seal.owes_purge && self.retained[&table].ranges_after_purge.is_some()
    }

    /// At the end of a purge.
    pub(crate) fn narrow_ranges(&mut self, table: TableId) {
        self.note_erasure();
        let retained = Arc::make_mut(&mut self.retained[&table]);
        let state = Arc::make_mut(self.tables.get_mut(&retained.name).expect("a purged table is visible"));
        let columns = Arc::make_mut(&mut retained.columns);
        let Some(ranges) = retained.ranges_after_purge.take() else {
            return columns.iter_mut().for_each(|summary| summary.redrawn = None);
        };
        retained.is_recounted |= columns.iter().any(|summary| summary.redrawn.is_some());
        columns.iter_mut().enumerate().for_each(|(at, summary)| summary.set_range(ranges.get(at)));
        state.columns = columns.iter().map(|column| column.stats(state.rows)).collect();
    }

    /// Has the log before this version trimmed soon.
    pub(crate) fn note_erasure(&mut self) {
        if self.feature_version >= MEASURING_SINCE_FEATURE_VERSION {
            self.erased_at = Some(self.version);
        }
    }
}
