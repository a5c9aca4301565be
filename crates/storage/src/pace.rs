//! What a replica has waited through since it was last compacted, by which the [agenda](crate::agenda) goes.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use berth_types::Head;
use parking_lot::Mutex;

/// Links times scans. A merge costs as much as 60 visits to a segment, and a scan has seen half of the links on average.
pub(crate) const VISITS_MAX: usize = 120;

#[derive(Default)]
pub(crate) struct Pace {
    /// Since it was last compacted.
    pub scans: AtomicUsize,
    pub wait: Mutex<Wait>,
}

/// Since a replica was last compacted.
#[derive(Default)]
pub(crate) struct Wait {
    /// Of its head then.
    pub height: u64,
    pub rounds: u32,
    /// It was scanned in the wait before.
    pub was_read: bool,
    /// In the last round.
    pub tail: Option<Tail>,
}

#[derive(Clone, Copy)]
pub(crate) struct Tail {
    pub head: Head,
    /// The replica's.
    pub clock: u64,
    /// The commits that are not merged.
    pub links: u64,
    pub is_large: bool,
    pub chore: Chore,
    /// That stays so until the replica or its head changes.
    pub is_settled: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Chore {
    None,
    Collect,
    PassSeal,
    Compact,
}

impl Pace {
    /// Many queries read one replica at once, so it stops writing when it knows enough.
    pub fn count_scan(&self) {
        let scans = self.scans.load(Relaxed);
        if scans < VISITS_MAX {
            self.scans.store(scans + 1, Relaxed);
        }
    }

    /// The head of this height is being compacted.
    pub fn restart(&self, height: u64) {
        *self.wait.lock() = Wait { height, was_read: self.scans.swap(0, Relaxed) > 0, ..Wait::default() };
    }
}
