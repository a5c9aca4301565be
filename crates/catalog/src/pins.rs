//! The versions that this coordinator is using, which hold back garbage collection.
//!
//! A query reads an MVCC snapshot, and *pins* its version. At each lease renewal the coordinator publishes its oldest
//! pin, and the *gaps* between its pins. The controller keeps the GC watermark at or below every live session's oldest
//! pin.
//!
//! ```text
//! version   10  11  12  13  14  15  16 (cached)
//! pins       ●               ●              oldest: 10    gaps: 11..14 and 15..16
//! ```
//!
//! A table that was created at 11 and dropped at 13 lies within a gap, so it can be deleted while the watermark is
//! still at 10. So can the heads of 11 to 13. Bulk loads are counted in a second set of the same kind, for which moves wait.
//!
//! Invariant: no pin is taken below an oldest pin, or within a gap, that was already published. A pin is always of the
//! cached version, which is read under the lock and only rises.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use berth_types::Version;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::Snapshot;
use crate::log::Log;

const GAPS_MAX: usize = 32;

/// How many users each version has.
#[derive(Clone, Default)]
pub(crate) struct Pins(Arc<Mutex<BTreeMap<Version, usize>>>);

/// Keeps a version in use until it is dropped.
pub struct VersionGuard {
    pins: Pins,
    version: Version,
}

impl Pins {
    pub fn take(&self, log: &Log) -> (Arc<Snapshot>, VersionGuard) {
        let mut counts = self.0.lock();
        let snapshot = log.cached();
        *counts.entry(snapshot.version).or_default() += 1;
        let guard = VersionGuard { pins: self.clone(), version: snapshot.version };
        (snapshot, guard)
    }

    pub fn oldest(&self, log: &Log) -> Version {
        self.0.lock().keys().next().copied().unwrap_or_else(|| log.cached().version)
    }

    /// The longest runs of versions after the oldest pin that are not in use, and never will be.
    pub fn gaps(&self, log: &Log) -> Vec<Range<Version>> {
        let counts = self.0.lock();
        let in_use = counts.keys().copied().chain([log.cached().version]);
        let gaps = in_use.tuple_windows().map(|(pinned, next)| Version(pinned.0 + 1)..next);
        let gaps = gaps.filter(|gap| !gap.is_empty());
        gaps.k_smallest_by_key(GAPS_MAX, |gap| Reverse(gap.end.0 - gap.start.0)).collect()
    }
}

impl Drop for VersionGuard {
    fn drop(&mut self) {
        let mut counts = self.pins.0.lock();
        let count = counts.get_mut(&self.version).expect("a pin is counted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.version);
        }
    }
}
