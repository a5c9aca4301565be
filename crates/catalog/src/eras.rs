//! How the catalog goes on once an operator has accepted the loss of its last changes.
//!
//! Workers may remember those changes: their versions, their tables and their commits. So the log skips to the next *era*,
//! whose versions and ids are all later than any of the one before. To a worker it is as if it had missed many changes,
//! which aborted the commits that only it knows. It keeps their tables, [to be found](crate::lost_and_found).

use std::sync::Arc;

use berth_types::{Result, Version};

use crate::{Change, Loss, Snapshot};

/// Thirty years at a thousand a second.
const VERSIONS_PER_ERA: u64 = 1_000_000_000_000;
const TABLE_IDS_SKIPPED: u32 = 1 << 18;
/// A worker that claims to have seen more than these is not believed.
const ERAS_LOST_MAX: u64 = 16;

impl Snapshot {
    /// Goes on from this version, in a later era than that of `seen`.
    pub(crate) fn next_era(&self, seen: Version, unix_s: u64) -> Result<Snapshot> {
        let mut first = self.clone();
        for _ in 0..=(seen.0 / VERSIONS_PER_ERA)
            .saturating_sub(self.version.0 / VERSIONS_PER_ERA)
            .min(ERAS_LOST_MAX)
        {
            first.version.0 = (first.version.0 / VERSIONS_PER_ERA + 1) * VERSIONS_PER_ERA;
            first.next_table.0 += TABLE_IDS_SKIPPED;
            first.next_writer = first.next_writer.first_of_next_era();
        }
        first.losses.push(Loss {
            unix_s,
            kept: self.version,
            seen: seen.max(self.version),
            as_kept: Arc::new(self.as_kept()),
            table_ids: self.next_table..first.next_table,
            unsettled: Arc::new(self.retained.keys().copied().collect()),
            ..Loss::default()
        });
        // The lost changes may have let workers delete what they had acknowledged.
        Arc::make_mut(&mut first.workers).iter_mut().for_each(|member| member.start = None);
        first.into_next(&Change::RetireWriters(self.writers.keys().copied().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_era_is_later_than_those_that_were_lost() {
        let kept = Snapshot { version: Version(7), ..Snapshot::default() };
        let lost = kept.next_era(Version(9), 0).unwrap();
        let next = kept.next_era(lost.version, 0).unwrap();
        assert!(next.version > lost.version && next.next_table > lost.next_table);
        assert!(next.next_writer.era() > lost.next_writer.era());
        assert_eq!(
            next.losses,
            [Loss {
                unix_s: 0,
                kept: Version(7),
                seen: lost.version,
                table_ids: kept.next_table..next.next_table,
                ..Loss::default()
            }]
        );
    }
}
