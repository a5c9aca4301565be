//! Keeps what is in the row groups' [slots](super::slots) within a number of bytes: the hand that evicts, and the policy
//! that admits.
//!
//! A column's *worth* is how often it was [read lately](super::reads), by what it costs to read again. The hand evicts what
//! is worth no more than the *bar*, which rises while it finds nothing and falls when it does. A full cache admits only
//! what is well above that. So a column that dashboards keep reading is in after a few of them, and a scan of five years
//! displaces nothing (journal/cache-misses.md).

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use berth_types::hash::mix;
use berth_types::{Code, ReplicaKey, Result};
use parking_lot::Mutex;

use super::reads::{BLOOMS, COUNT_MAX, DIRECTORY, Epoch, counter_of};
use super::slots::{Cached, Slots, Wanted};
use super::{Group, Segment};
use crate::bloom::Bloom;
use crate::decoded::{Days, Decoded, in_table};
use crate::disk::Disk;
use crate::segment::Form;
use crate::segment::directory::{Chunk, Directory};
use crate::segment::parquet::PAGE_ROWS;

/// An epoch lasts until so many times the cache's size has been read from files.
const EPOCH_CAPACITIES: u64 = 4;
/// Of one read of a column of bit-packed numbers.
const READ_WORTH: u32 = 16;
/// Of one that spares decompression, or a system call for a few bytes.
const DEAR_READ_WORTH: u32 = 3 * READ_WORTH;
const WORTH_MAX: u32 = COUNT_MAX * DEAR_READ_WORTH + READ_WORTH;
/// With few misses an epoch lasts long, and full counts may be stale. So now and then one displaces another.
const ADMITS_ONE_FULL_COUNT_IN: u64 = 32;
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
    /// As it was in that epoch.
    bar: (AtomicU32, AtomicU64),
    /// Exactly the row groups that have anything cached, each once.
    ring: Mutex<VecDeque<(Weak<Segment>, usize)>>,
}

/// One reader's random numbers. No two have the same, or a scan that repeats could admit the same row groups every time.
pub(crate) struct Draws(u64);

/// What a miss is to do for the cache.
#[derive(Clone, Copy, Default)]
pub(crate) struct Admission {
    /// All its columns go in, even those that it could do without.
    pub has_room: bool,
    /// The counters of the columns that it is to decode whole, and insert.
    pub counters: u64,
    pub is_counted: bool,
}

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
            bar: Default::default(),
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

    pub fn epoch(&self) -> Epoch {
        Epoch(self.disk.read_bytes.load(Relaxed) / (EPOCH_CAPACITIES * self.capacity_bytes as u64).max(1))
    }

    fn bar(&self, Epoch(now): Epoch) -> u32 {
        let halvings = now.saturating_sub(self.bar.1.load(Relaxed));
        self.bar.0.load(Relaxed) >> halvings.min(31)
    }

    /// For a miss that wants so many `rows` of a row group, in columns that would take about `bytes`.
    pub fn admits(
        &self,
        (segment, group, directory): (&Segment, &Group, &Directory),
        (wanted, rows, bytes): (&Wanted, usize, usize),
        (draws, now): (&mut Draws, Epoch),
    ) -> Admission {
        if segment.arrow_bytes <= ALWAYS_ADMITTED_BYTES.min(self.capacity_bytes as u64)
            || self.has_room(bytes)
        {
            return Admission { has_room: true, counters: u64::MAX, is_counted: true };
        }
        draws.0 += 1;
        let rows = match segment.form {
            Form::Parquet if rows > 0 => rows.max(PAGE_ROWS),
            _ => rows,
        };
        // The fewer rows are decoded, the less a hit would save, and the more it costs to decode them all.
        let draw = mix(draws.0) % (ADMITS_ONE_FULL_COUNT_IN * group.rows as u64);
        if bytes > self.capacity_bytes || draw % group.rows as u64 >= rows as u64 {
            return Admission::default();
        }
        let (counts, bar) = (group.slots.reads.counts(now), self.bar(now));
        let is_worth_it = |column: &usize| match counts.of(counter_of(*column)) {
            COUNT_MAX if draw < group.rows as u64 => true,
            count => count * read_worth(segment, Some(*column), Some(directory)) > bar + bar / 4,
        };
        let counters = wanted.columns().filter(is_worth_it).fold(0, |all, column| all | counter_of(column));
        Admission { has_room: false, counters, is_counted: true }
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
        segment.group(group).slots.reads.count(BLOOMS, self.epoch());
        self.change(segment, group, |cached| cached.add_bloom(column, bloom));
        self.evict();
    }

    /// So is a directory, which spares a wait for the disk.
    pub fn insert_directory(&self, segment: &Arc<Segment>, group: usize, directory: Arc<Directory>) {
        segment.group(group).slots.reads.count(DIRECTORY, self.epoch());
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
        // Enough for the bar to rise all the way, and to clear everything that is not being read right now.
        let (steps, now) = (16 * self.ring.lock().len() + 256, self.epoch());
        for _ in (0..steps).take_while(|_| !self.has_room(0)) {
            let Some((weak, index)) = self.ring.lock().pop_front() else { return };
            let Some(segment) = weak.upgrade() else { continue };
            let group = segment.group(index);
            let (counts, bar) = (group.slots.reads.counts(now), self.bar(now));
            let (freed_bytes, has_more) = group.slots.sweep(|counter, column, directory| {
                let each = read_worth(&segment, column, group.resident_directory().or(directory));
                counts.of(counter) * each + READ_WORTH > bar
            });
            self.uncharge(freed_bytes);
            // It settles where one step in five evicts.
            let next = if freed_bytes > 0 { bar - bar / 16 } else { WORTH_MAX.min(bar + bar / 64 + 1) };
            self.bar.0.store(next, Relaxed);
            self.bar.1.store(now.0, Relaxed);
            if has_more {
                self.ring.lock().push_back((weak, index));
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

/// Of a column, or else of a directory or of Bloom filters.
fn read_worth(segment: &Segment, column: Option<usize>, directory: Option<&Directory>) -> u32 {
    let is_compressed =
        |column| directory.and_then(|it| it.chunks.get(in_table(column))).is_some_and(Chunk::is_compressed);
    match segment.arrow_bytes <= ALWAYS_ADMITTED_BYTES || column.is_none_or(is_compressed) {
        true => DEAR_READ_WORTH,
        false => READ_WORTH,
    }
}
