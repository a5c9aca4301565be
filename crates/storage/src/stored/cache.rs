//! Decoded columns and directories, bounded in bytes. They hang off their row groups, so a hit looks nothing up; the cache
//! itself is only the CLOCK hand that evicts them, and the policy that admits them.
//!
//! A full cache admits only one miss in so many (bimodal insertion). A column that dashboards keep reading is in
//! after a few of them, while a scan of five years displaces a small part of what it reads.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use berth_types::hash::mix;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::Segment;
use crate::bloom::Bloom;
use crate::decoded::Decoded;
use crate::disk::Disk;
use crate::prefetch::prefetch;
use crate::segment::Form;
use crate::segment::directory::Directory;

/// journal/cache-misses.md compares other rates.
const ADMITS_ONE_IN: u64 = 32;

pub(crate) struct Cache {
    pub capacity_bytes: usize,
    pub used_bytes: AtomicUsize,
    pub misses: AtomicU64,
    /// Where a miss goes.
    pub disk: Arc<Disk>,
    draws: AtomicU64,
    /// Every row group that has anything cached, once.
    ring: Mutex<VecDeque<(Weak<Segment>, usize)>>,
}

/// What is cached of one row group.
#[derive(Default)]
pub(crate) struct Slots {
    cached: RwLock<Cached>,
    /// The columns that were read since the hand last passed, and whether a Bloom filter or the directory was.
    recent: AtomicU64,
    is_bloom_recent: AtomicBool,
    is_directory_recent: AtomicBool,
}

/// Empty exactly while its row group is not in the ring.
#[derive(Default)]
struct Cached {
    /// By position in the table, or none at all.
    columns: Box<[Option<Decoded>]>,
    blooms: Option<Box<Blooms>>,
    /// Unless it is resident.
    directory: Option<Arc<Directory>>,
}

/// Each with its column.
#[derive(Default)]
struct Blooms(Vec<(usize, Bloom)>);

/// One row group's columns, for one reader: those in the cache, which this keeps there, and those that the
/// reader has decoded for itself.
pub(crate) struct Columns<'a> {
    cached: RwLockReadGuard<'a, Cached>,
    own: Vec<(usize, Decoded)>,
}

/// The columns that a scan may read.
pub(crate) struct Wanted {
    ascending: Vec<usize>,
    mask: u64,
}

fn bit(column: usize) -> u64 {
    1 << (column % 64)
}

impl Cached {
    fn column(&self, column: usize) -> Option<&Decoded> {
        self.columns.get(column)?.as_ref()
    }

    fn blooms(&self) -> &[(usize, Bloom)] {
        self.blooms.as_ref().map_or(&[], |blooms| &blooms.0)
    }

    fn bytes(&self) -> usize {
        let blooms = self.blooms().iter().map(|(_, bloom)| bloom.bytes());
        size_of_val(&*self.columns)
            + self.directory.as_deref().map_or(0, Directory::memory_bytes)
            + self.columns.iter().flatten().map(Decoded::bytes).chain(blooms).sum::<usize>()
    }

    fn is_empty(&self) -> bool {
        self.columns.is_empty() && self.blooms.is_none() && self.directory.is_none()
    }
}

impl Columns<'_> {
    #[inline]
    pub fn get(&self, column: usize) -> &Decoded {
        self.find(column).expect("a column is decoded before it is read")
    }

    #[inline]
    pub fn find(&self, column: usize) -> Option<&Decoded> {
        self.cached
            .column(column)
            .or_else(|| self.own.iter().find(|(own, _)| *own == column).map(|(_, own)| own))
    }

    pub fn is_cached(&self, column: usize) -> bool {
        self.cached.column(column).is_some()
    }

    pub fn bloom(&self, column: usize) -> Option<&Bloom> {
        self.cached.blooms().iter().find(|(own, _)| *own == column).map(|(_, bloom)| bloom)
    }

    pub fn directory(&self) -> Option<&Directory> {
        self.cached.directory.as_deref()
    }

    pub fn shared_directory(&self) -> Option<Arc<Directory>> {
        self.cached.directory.clone()
    }

    pub fn add(&mut self, column: usize, decoded: Decoded) {
        self.own.push((column, decoded));
    }

    /// Cached columns have them already.
    pub fn add_fingerprints(&mut self, column: usize) {
        self.own.iter_mut().filter(|(own, _)| *own == column).for_each(|(_, own)| own.add_fingerprints());
    }

    pub fn own_bytes(&self) -> usize {
        self.own.iter().map(|(_, own)| own.bytes()).sum()
    }

    /// Lets go of the cached ones.
    pub fn into_own(self) -> Vec<(usize, Decoded)> {
        self.own
    }
}

impl Slots {
    /// Never waits, so that a scan may hold many. The wanted columns may or may not be there.
    pub fn try_lock(&self, wanted: &Wanted) -> Option<Columns<'_>> {
        let cached = self.cached.try_read()?;
        wanted.ascending.iter().filter_map(|&column| cached.columns.get(column)).for_each(prefetch);
        Some(Columns { cached, own: Vec::new() })
    }

    /// Hold no others meanwhile.
    pub fn lock(&self) -> Columns<'_> {
        Columns { cached: self.cached.read(), own: Vec::new() }
    }

    pub fn touch_all(&self, wanted: &Wanted) {
        self.touch_mask(wanted.mask);
    }

    pub fn touch(&self, column: usize) {
        self.touch_mask(bit(column));
    }

    pub fn touch_blooms(&self) {
        if !self.is_bloom_recent.load(Relaxed) {
            self.is_bloom_recent.store(true, Relaxed);
        }
    }

    pub fn touch_directory(&self) {
        if !self.is_directory_recent.load(Relaxed) {
            self.is_directory_recent.store(true, Relaxed);
        }
    }

    /// It reads first, because a write would take the cache line from every other core.
    fn touch_mask(&self, mask: u64) {
        if self.recent.load(Relaxed) & mask != mask {
            self.recent.fetch_or(mask, Relaxed);
        }
    }
}

impl Wanted {
    pub fn new(columns: impl Iterator<Item = usize>) -> Wanted {
        let mut ascending: Vec<usize> = columns.collect();
        ascending.sort_unstable();
        ascending.dedup();
        Wanted { mask: ascending.iter().fold(0, |mask, &column| mask | bit(column)), ascending }
    }

    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.ascending.iter().copied()
    }

    pub fn are_in(&self, columns: &Columns) -> bool {
        self.ascending.iter().all(|&column| columns.is_cached(column))
    }
}

impl Cache {
    pub fn new(capacity_bytes: usize) -> Cache {
        let (used_bytes, misses, disk, draws, ring) = Default::default();
        Cache { capacity_bytes, used_bytes, misses, disk, draws, ring }
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        self.used_bytes.load(Relaxed) + bytes <= self.capacity_bytes
    }

    /// Whether to keep a row group's columns although they would evict others. The fewer of its rows are wanted, the
    /// less a hit would save, and the more it costs to decode them all.
    pub fn admits_when_full(&self, rows_wanted: usize, rows: usize) -> bool {
        // Mixed, or a scan that repeats could admit the same row groups every time.
        mix(self.draws.fetch_add(1, Relaxed)) % (ADMITS_ONE_IN * rows as u64) < rows_wanted as u64
    }

    /// Hold no row group's columns meanwhile. Those that another reader has put in first are dropped.
    pub fn insert(&self, segment: &Arc<Segment>, group: usize, mut columns: Vec<(usize, Decoded)>) {
        if columns.is_empty() {
            return;
        }
        for (_, decoded) in &mut columns {
            assert!(decoded.is_whole(segment.group(group).rows), "only whole columns are cached");
            // In Parquet, the writer has made a dictionary if one was worth it.
            if segment.form != Form::Parquet {
                decoded.compact();
            }
            decoded.add_fingerprints();
        }
        self.change(segment, group, |cached| {
            if cached.columns.is_empty() {
                cached.columns = segment.shape.kinds.iter().map(|_| None).collect();
            }
            for (column, decoded) in columns {
                cached.columns[column].get_or_insert(decoded);
            }
        });
    }

    /// Likewise. A Bloom filter is always admitted: it is small, and spares a whole column.
    pub fn insert_bloom(&self, segment: &Arc<Segment>, group: usize, column: usize, bloom: Bloom) {
        segment.group(group).slots.touch_blooms();
        self.change(segment, group, |cached| {
            if cached.blooms().iter().all(|(own, _)| *own != column) {
                cached.blooms.get_or_insert_default().0.push((column, bloom));
            }
        });
    }

    /// Likewise, and it too is always admitted.
    pub fn insert_directory(&self, segment: &Arc<Segment>, group: usize, directory: Arc<Directory>) {
        segment.group(group).slots.touch_directory();
        self.change(segment, group, |cached| _ = cached.directory.get_or_insert(directory));
    }

    fn change(&self, segment: &Arc<Segment>, group: usize, add: impl FnOnce(&mut Cached)) {
        let mut cached = segment.group(group).slots.cached.write();
        if cached.is_empty() {
            self.ring.lock().push_back((Arc::downgrade(segment), group));
        }
        let before = cached.bytes();
        add(&mut cached);
        assert!(!cached.is_empty(), "a row group in the ring has something cached");
        self.used_bytes.fetch_add(cached.bytes() - before, Relaxed);
        drop(cached);
        self.evict();
    }

    fn evict(&self) {
        // Two turns of the hand clear everything that is not being read right now.
        for _ in 0..2 * self.ring_length() {
            if self.used_bytes.load(Relaxed) <= self.capacity_bytes {
                return;
            }
            let Some((weak, group)) = self.ring.lock().pop_front() else { return };
            let Some(segment) = weak.upgrade() else { continue };
            if self.pass(&segment.group(group).slots) {
                self.ring.lock().push_back((weak, group));
            }
        }
    }

    fn ring_length(&self) -> usize {
        self.ring.lock().len()
    }

    /// Evicts what was not read lately, and says whether anything remains.
    fn pass(&self, slots: &Slots) -> bool {
        let Some(mut cached) = slots.cached.try_write() else { return true };
        let (before, recent) = (cached.bytes(), slots.recent.swap(0, Relaxed));
        for (column, slot) in cached.columns.iter_mut().enumerate() {
            slot.take_if(|_| recent & bit(column) == 0);
        }
        if cached.columns.iter().all(Option::is_none) {
            cached.columns = Box::default();
        }
        if !slots.is_bloom_recent.swap(false, Relaxed) {
            cached.blooms = None;
        }
        if !slots.is_directory_recent.swap(false, Relaxed) && cached.columns.is_empty() {
            cached.directory = None;
        }
        self.uncharge(before - cached.bytes());
        !cached.is_empty()
    }

    pub fn release(&self, slots: &mut Slots) {
        self.uncharge(slots.cached.get_mut().bytes());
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
