//! Decoded columns, bounded in bytes. They hang off their row groups, so a hit looks nothing up; the cache
//! itself is only the clock hand that evicts them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use berth_types::Result;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockUpgradableReadGuard, RwLockWriteGuard};

use super::Segment;
use crate::decoded::Decoded;
use crate::prefetch::prefetch;

pub(crate) struct Cache {
    pub capacity_bytes: usize,
    pub used_bytes: AtomicUsize,
    pub misses: AtomicU64,
    /// Every row group that has a column decoded, once.
    ring: Mutex<VecDeque<(Weak<Segment>, usize)>>,
}

/// One row group's decoded columns, by position in the table. Empty while it is not in the ring.
#[derive(Default)]
pub(crate) struct Slots {
    columns: RwLock<Box<[Option<Decoded>]>>,
    /// The columns that were read since the hand last passed.
    recent: AtomicU64,
}

/// Keeps one row group's columns in the cache.
pub(crate) struct Columns<'a>(RwLockReadGuard<'a, Box<[Option<Decoded>]>>);

/// Columns to have decoded together.
#[derive(Clone)]
pub(crate) struct Wanted {
    ascending: Vec<usize>,
    mask: u64,
}

fn bit(column: usize) -> u64 {
    1 << (column % 64)
}

fn bytes(columns: &[Option<Decoded>]) -> usize {
    size_of_val(columns) + columns.iter().flatten().map(Decoded::bytes).sum::<usize>()
}

impl Columns<'_> {
    pub fn get(&self, column: usize) -> &Decoded {
        self.0[column].as_ref().expect("the cache decodes every wanted column")
    }
}

impl Slots {
    /// Never waits, so that a scan may hold many. The wanted columns may or may not be there.
    pub fn try_lock(&self, wanted: &Wanted) -> Option<Columns<'_>> {
        if self.recent.load(Relaxed) & wanted.mask != wanted.mask {
            self.recent.fetch_or(wanted.mask, Relaxed);
        }
        let columns = self.columns.try_read()?;
        wanted.columns().filter_map(|column| columns.get(column)).for_each(prefetch);
        Some(Columns(columns))
    }
}

impl Wanted {
    pub fn new(columns: impl Iterator<Item = usize>) -> Wanted {
        let mut ascending: Vec<usize> = columns.collect();
        ascending.sort_unstable();
        ascending.dedup();
        Wanted { mask: ascending.iter().fold(0, |mask, &column| mask | bit(column)), ascending }
    }

    /// Loaded on a guess, and so the first to be evicted.
    pub fn ahead_of_use(columns: usize) -> Wanted {
        Wanted { ascending: (0..columns).collect(), mask: 0 }
    }

    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.ascending.iter().copied()
    }

    pub fn are_in(&self, columns: &Columns) -> bool {
        self.missing(&columns.0).next().is_none()
    }

    fn missing(&self, columns: &[Option<Decoded>]) -> impl Iterator<Item = usize> {
        self.columns().filter(|&column| !matches!(columns.get(column), Some(Some(_))))
    }
}

impl Cache {
    pub fn new(capacity_bytes: usize) -> Cache {
        Cache {
            capacity_bytes,
            used_bytes: AtomicUsize::new(0),
            misses: AtomicU64::new(0),
            ring: Mutex::default(),
        }
    }

    /// Calls `read` with a row group's columns, once the wanted ones are decoded. Hold no others meanwhile.
    pub fn load<'a>(
        &self,
        segment: &'a Arc<Segment>,
        group: usize,
        wanted: &Wanted,
        read: impl FnOnce(Columns<'a>),
    ) -> Result<()> {
        read(Columns(self.decode(segment, group, wanted)?));
        self.evict();
        Ok(())
    }

    fn decode<'a>(
        &self,
        segment: &'a Arc<Segment>,
        group: usize,
        wanted: &Wanted,
    ) -> Result<RwLockReadGuard<'a, Box<[Option<Decoded>]>>> {
        // Lets readers of other columns through, and makes others who want these wait for this decode.
        let columns = segment.groups[group].slots.columns.upgradable_read();
        let missing: Vec<usize> = wanted.missing(&columns).collect();
        if missing.is_empty() {
            return Ok(RwLockUpgradableReadGuard::downgrade(columns));
        }
        self.misses.fetch_add(missing.len() as u64, Relaxed);
        let kinds = &segment.shape.kinds;
        let arrays = segment.decode(group, &missing)?;
        let decoded: Vec<_> = missing
            .iter()
            .zip(arrays)
            .map(|(&column, array)| (column, Decoded::of(kinds[column], &array)))
            .collect();

        let mut columns = RwLockUpgradableReadGuard::upgrade(columns);
        let before = bytes(&columns);
        if columns.is_empty() {
            *columns = kinds.iter().map(|_| None).collect();
            self.ring.lock().push_back((Arc::downgrade(segment), group));
        }
        decoded.into_iter().for_each(|(column, decoded)| columns[column] = Some(decoded));
        self.used_bytes.fetch_add(bytes(&columns) - before, Relaxed);
        Ok(RwLockWriteGuard::downgrade(columns))
    }

    fn evict(&self) {
        // Two turns of the hand clear everything that is not being read right now.
        for _ in 0..2 * self.ring_length() {
            if self.used_bytes.load(Relaxed) <= self.capacity_bytes {
                return;
            }
            let Some((weak, group)) = self.ring.lock().pop_front() else { return };
            let Some(segment) = weak.upgrade() else { continue };
            if self.pass(&segment.groups[group].slots) {
                self.ring.lock().push_back((weak, group));
            }
        }
    }

    fn ring_length(&self) -> usize {
        self.ring.lock().len()
    }

    /// Evicts the columns that were not read lately, and says whether any remain.
    fn pass(&self, slots: &Slots) -> bool {
        let Some(mut columns) = slots.columns.try_write() else { return true };
        let (before, recent) = (bytes(&columns), slots.recent.swap(0, Relaxed));
        for (column, slot) in columns.iter_mut().enumerate() {
            slot.take_if(|_| recent & bit(column) == 0);
        }
        if columns.iter().all(Option::is_none) {
            *columns = Box::default();
        }
        self.uncharge(before - bytes(&columns));
        !columns.is_empty()
    }

    pub fn release(&self, slots: &mut Slots) {
        self.uncharge(bytes(slots.columns.get_mut()));
    }

    fn uncharge(&self, bytes: usize) {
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
