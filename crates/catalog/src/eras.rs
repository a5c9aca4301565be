//! How the catalog goes on once an operator has given up changes that etcd lost.
//!
//! Workers remember those changes: their versions, their tables and their commits. So the log skips to the next *era*,
//! whose versions and ids are all later than any of the one before. To a worker it is as if it had missed many changes,
//! which dropped the tables and aborted the commits that only it knows.

use std::sync::Arc;

use berth_types::Version;

use crate::{Change, Snapshot};

/// Thirty years at a thousand a second.
const VERSIONS_PER_ERA: u64 = 1_000_000_000_000;
const TABLE_IDS_SKIPPED: u32 = 1 << 18;

pub fn is_of_later_era(version: Version, than: Version) -> bool {
    version.0 / VERSIONS_PER_ERA > than.0 / VERSIONS_PER_ERA
}

impl Snapshot {
    /// The checkpoint that the next era begins with, and its first change.
    pub(crate) fn next_era(&self) -> (Snapshot, Change) {
        let mut first = self.clone();
        first.version.0 = (self.version.0 / VERSIONS_PER_ERA + 1) * VERSIONS_PER_ERA;
        first.next_table.0 += TABLE_IDS_SKIPPED;
        first.next_writer = self.next_writer.first_of_next_era();
        // The lost changes may have let workers delete what they had acknowledged.
        Arc::make_mut(&mut first.workers).iter_mut().for_each(|member| member.start = None);
        (first, Change::RetireWriters(self.writers.keys().copied().collect()))
    }
}
