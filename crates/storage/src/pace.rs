//! When a replica under a steady feed is compacted: once scans have paid as much for its loose segments as a merge costs.
//!
//! A feed brings most buckets a few rows each second. One that dashboards keep reading is merged at once, and one that
//! nothing reads lets a few commits gather. journal/fed-tables.md has the costs.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use berth_types::Head;
use parking_lot::Mutex;

/// Each commit looks its keys up in the segments of all of them.
const LINKS_MAX: usize = 8;
/// Links times scans. A merge costs as much as 60 visits to a segment, and a scan has seen half of the links on average.
const VISITS_MAX: usize = 120;

#[derive(Default)]
pub(crate) struct Pace {
    /// Since it was last compacted.
    scans: AtomicUsize,
    /// When it was last asked.
    head: Mutex<Option<Head>>,
}

impl Pace {
    /// Many queries read one replica at once, so it stops writing when it knows enough.
    pub fn count_scan(&self) {
        let scans = self.scans.load(Relaxed);
        if scans < VISITS_MAX {
            self.scans.store(scans + 1, Relaxed);
        }
    }

    /// Whether to leave the `links` of this head's tail as they are. It never says so twice for one head.
    pub fn puts_off(&self, head: Head, links: usize) -> bool {
        let is_fed = self.head.lock().replace(head).is_some_and(|last| last != head);
        let puts_off =
            is_fed && (1..LINKS_MAX).contains(&links) && links * self.scans.load(Relaxed) < VISITS_MAX;
        if !puts_off {
            self.scans.store(0, Relaxed);
        }
        puts_off
    }
}
