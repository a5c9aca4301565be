//! Keeps what is in the row groups' [slots](super::slots) within a number of bytes: the CLOCK hand that evicts, and the
//! policy that admits.
//!
//! A full cache admits only one miss in so many (bimodal insertion). A column that dashboards keep reading is in
//! after a few of them, while a scan of five years displaces a small part of what it reads.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use berth_types::hash::mix;
use berth_types::{Code, ReplicaKey, Result};
use parking_lot::Mutex;

use super::Segment;
use super::slots::{Cached, Slots};
use crate::bloom::Bloom;
use crate::decoded::{Days, Decoded};
use crate::disk::Disk;
use crate::segment::Form;
use crate::segment::directory::Directory;

/// journal/cache-misses.md compares other rates.
const ADMITS_ONE_IN: u64 = 32;
/// As Arrow. Commits make such small segments, and dashboards want the newest rows most.
const ALWAYS_ADMITTED_BYTES: u64 = 16 << 10;

pub(crate) struct Cache {
    pub capacity_bytes: usize,
    pub used_bytes: AtomicUsize,
    /// The part of that which replicas themselves take.
    pub replicas_bytes: AtomicUsize,
    /// And that which the worker's other state does.
    pub state_bytes: AtomicUsize,
    pub misses: AtomicU64,
    /// The most that upkeep may take to read one row.
    pub row_bytes_max: AtomicU64,
    /// Where a miss goes.
    pub disk: Arc<Disk>,
    readers: AtomicU64,
    /// Exactly the row groups that have anything cached, each once.
    ring: Mutex<VecDeque<(Weak<Segment>, usize)>>,
}

/// One reader's random numbers. No two have the same, or a scan that repeats could admit the same row groups every time.
pub(crate) struct Draws(u64);

/// Room that the cache gives up to a seal or a backup, until this is dropped.
pub struct Loan {
    cache: Arc<Cache>,
    bytes: Mutex<usize>,
}

impl Loan {
    pub(crate) fn of(cache: Arc<Cache>) -> Loan {
        Loan { cache, bytes: Mutex::new(0) }
    }

    /// The most that it can be.
    pub fn bytes_max(&self) -> u64 {
        self.cache.capacity_bytes as u64 / 4
    }

    pub fn raise_to(&self, bytes: u64) {
        let mut lent = self.bytes.lock();
        let more = (bytes.min(self.bytes_max()) as usize).saturating_sub(*lent);
        *lent += more;
        self.cache.used_bytes.fetch_add(more, Relaxed);
        self.cache.evict();
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.cache.uncharge(*self.bytes.get_mut());
    }
}

impl Cache {
    pub fn new(capacity_bytes: usize) -> Cache {
        let (used_bytes, replicas_bytes, state_bytes, misses, disk, readers, ring) = Default::default();
        Cache {
            capacity_bytes,
            used_bytes,
            replicas_bytes,
            state_bytes,
            misses,
            row_bytes_max: u64::MAX.into(),
            disk,
            readers,
            ring,
        }
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        self.used_bytes.load(Relaxed) + bytes <= self.capacity_bytes
    }

    pub fn check_row_fits(&self, key: ReplicaKey, bytes: u64) -> Result<()> {
        match bytes <= self.row_bytes_max.load(Relaxed) {
            true => Ok(()),
            false => {
                Err(Code::OutOfMemory.error(format!("a row of {key} is too long for this worker's memory")))
            }
        }
    }

    pub fn draws(&self) -> Draws {
        Draws(self.readers.fetch_add(1, Relaxed) << 32)
    }

    /// Whether a miss is to decode its columns whole, and insert them. It wants `rows_wanted` of a row group's `rows`, in
    /// columns that would take about `bytes`.
    pub fn admits(
        &self,
        segment: &Segment,
        (rows_wanted, rows): (usize, usize),
        bytes: usize,
        draws: &mut Draws,
    ) -> bool {
        draws.0 += 1;
        // The fewer rows are wanted, the less a hit would save, and the more it costs to decode them all.
        segment.arrow_bytes <= ALWAYS_ADMITTED_BYTES.min(self.capacity_bytes as u64)
            || self.has_room(bytes)
            || bytes <= self.capacity_bytes
                && mix(draws.0) % (ADMITS_ONE_IN * rows as u64) < rows_wanted as u64
    }

    /// Hold no row group's columns meanwhile, nor for any other insertion.
    pub fn insert(&self, segment: &Arc<Segment>, group: usize, mut columns: Vec<(usize, Decoded)>) {
        for (column, decoded) in &mut columns {
            assert!(decoded.is_whole(segment.group(group).rows), "only whole columns are cached");
            // In Parquet, the writer has made a dictionary if one was worth it.
            if segment.form != Form::Parquet {
                decoded.compact();
            }
            decoded.add_fingerprints();
            decoded.spread_fingerprints();
            decoded.days =
                segment.shape.kinds.get(*column).and_then(|kind| Days::of(*kind, decoded)).map(Box::new);
        }
        self.change(segment, group, |cached| cached.add_columns(columns));
        self.evict();
    }

    /// A Bloom filter is always admitted: it is small, and spares a whole column.
    pub fn insert_bloom(&self, segment: &Arc<Segment>, group: usize, column: usize, bloom: Bloom) {
        segment.group(group).slots.touch_blooms();
        self.change(segment, group, |cached| cached.add_bloom(column, bloom));
        self.evict();
    }

    /// So is a directory, which spares a wait for the disk.
    pub fn insert_directory(&self, segment: &Arc<Segment>, group: usize, directory: Arc<Directory>) {
        segment.group(group).slots.touch_directory();
        self.change(segment, group, |cached| cached.add_directory(directory));
        self.evict();
    }

    fn change(&self, segment: &Arc<Segment>, group: usize, add: impl FnOnce(&mut Cached)) {
        let mut cached = segment.group(group).slots.lock_to_change();
        let (was_empty, before) = (cached.is_empty(), cached.bytes());
        add(&mut cached);
        if was_empty && !cached.is_empty() {
            self.ring.lock().push_back((Arc::downgrade(segment), group));
        }
        self.used_bytes.fetch_add(cached.bytes() - before, Relaxed);
    }

    pub fn evict(&self) {
        if self.has_room(0) {
            return;
        }
        // Two turns of the hand clear everything that is not being read right now.
        let steps = 2 * self.ring.lock().len();
        for _ in (0..steps).take_while(|_| !self.has_room(0)) {
            let Some((weak, group)) = self.ring.lock().pop_front() else { return };
            let Some(segment) = weak.upgrade() else { continue };
            let (freed_bytes, has_more) = segment.group(group).slots.sweep();
            self.uncharge(freed_bytes);
            if has_more {
                self.ring.lock().push_back((weak, group));
            }
        }
    }

    pub fn release(&self, slots: &mut Slots) {
        self.uncharge(slots.lock_to_change().bytes());
    }

    pub fn uncharge(&self, bytes: usize) {
        assert!(
            self.used_bytes.fetch_sub(bytes, Relaxed) >= bytes,
            "the cache frees only what it has charged"
        );
    }

    /// While the cache has room the hand stands still, and would never meet the segments that are gone.
    pub fn forget_dropped(&self) {
        self.ring.lock().retain(|(segment, _)| segment.strong_count() > 0);
    }
}
