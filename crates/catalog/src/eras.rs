//! How the catalog goes on once an operator has given up changes that etcd lost.
//!
//! Workers remember those changes: their versions, their tables and their commits. So the log skips to the next *era*,
//! whose versions and ids are all later than any of the one before. To a worker it is as if it had missed many changes,
//! which dropped the tables and aborted the commits that only it knows.
//!
//! The workers may have merged away the version that etcd is left with. So a coordinator that knows a later one, from its
//! memory or its [spare](crate::spare), begins one more era from that. It may until the era is *settled*, by a change of
//! its own. Nobody reads it before then. So that the best spare wins, and not the first, that change waits until every
//! coordinator with a session has met the era, or has lost that session, and until the workers have been asked for theirs.
//!
//! What etcd is left with may have missed whole eras, so a new era's number says nothing about what it holds. Of two
//! snapshots the later is the one that has [reached](Snapshot::reached) the higher version, whatever their eras.

use std::sync::Arc;

use berth_types::Version;

use crate::{Change, SessionList, Snapshot};

/// Thirty years at a thousand a second.
const VERSIONS_PER_ERA: u64 = 1_000_000_000_000;
const TABLE_IDS_SKIPPED: u32 = 1 << 18;

pub fn is_of_later_era(version: Version, than: Version) -> bool {
    version.0 / VERSIONS_PER_ERA > than.0 / VERSIONS_PER_ERA
}

pub(crate) fn is_first_of_era(version: Version) -> bool {
    version.0 > VERSIONS_PER_ERA && version.0 % VERSIONS_PER_ERA == 1
}

impl Snapshot {
    /// The checkpoint and the first change of an era that goes on from this version, and is later than that of `tip`.
    pub(crate) fn next_era(&self, tip: &Snapshot) -> (Snapshot, Change) {
        let mut first = Snapshot { era_follows: Some(self.reached()), ..self.clone() };
        first.version.0 = (self.version.max(tip.version).0 / VERSIONS_PER_ERA + 1) * VERSIONS_PER_ERA;
        first.next_table.0 = self.next_table.max(tip.next_table).0 + TABLE_IDS_SKIPPED;
        first.next_writer = self.next_writer.max(tip.next_writer).first_of_next_era();
        // The lost changes may have let workers delete what they had acknowledged.
        Arc::make_mut(&mut first.workers).iter_mut().for_each(|member| member.start = None);
        (first, Change::RetireWriters(self.writers.keys().copied().collect()))
    }

    /// The fence keeps replies from coordinators, and not their writes from etcd. So the last change may be one that nobody
    /// was told of, in the place of one that was confirmed, and whoever knows a change of that version has the better one.
    /// An era that is not settled has no change of its own to doubt.
    pub(crate) fn era_after_override(&self) -> (Snapshot, Change) {
        let (first, change) = self.next_era(self);
        let kept = Version(self.reached().0.saturating_sub(self.is_era_settled().into()));
        (Snapshot { era_follows: Some(kept), ..first }, change)
    }

    /// Whether nothing has followed the first change of its era.
    pub(crate) fn begins_era(&self) -> bool {
        self.era_follows.is_some() && is_first_of_era(self.version)
    }

    /// False while some coordinator may yet bring back changes that this era has given up.
    pub(crate) fn is_era_settled(&self) -> bool {
        self.era_follows.is_none() || !self.has_only_skipped()
    }

    /// Whether it begins an era on which every coordinator has had its say.
    pub(crate) fn may_settle_era(&self, sessions: &SessionList) -> bool {
        // One that is further on has read a log that etcd has lost.
        self.begins_era()
            && sessions.version == self.version
            && sessions.all().all(|it| it.session.newest() == self.version)
    }

    /// Whether this has changes that the era of `tip` has given up, provided that it is not of that era itself.
    pub(crate) fn is_lost_to(&self, tip: &Snapshot) -> bool {
        self.cluster == tip.cluster && tip.era_follows.is_some_and(|kept| kept < self.reached())
    }

    /// Its version, unless that has only skipped ahead.
    pub(crate) fn reached(&self) -> Version {
        self.era_follows.filter(|_| self.has_only_skipped()).unwrap_or(self.version)
    }

    fn has_only_skipped(&self) -> bool {
        self.version.0 % VERSIONS_PER_ERA <= 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overrides_in_a_row_doubt_only_one_change() {
        let spare = |version| Snapshot { version: Version(version), ..Snapshot::default() };
        let mut tip = spare(11);
        for _ in 0..3 {
            tip = tip.era_after_override().0;
            tip.version.0 += 1;
            assert_eq!([10, 11, 12].map(|version| spare(version).is_lost_to(&tip)), [false, true, true]);
        }
    }
}
