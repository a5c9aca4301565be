//! The entries, which of them are admitted, and the memory that they take.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use berth_exec::Reservation;
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter};

use crate::key::Key;

/// What an entry takes beside its states: its place in the table, its links and its allocations.
const ENTRY_BYTES: usize = 192;
/// A guess, for sizing the record of what was lately evicted.
const USUAL_ENTRY_BYTES: usize = 4 << 10;
/// A driver holds an entry outside any reservation while it computes it.
const ENTRY_BYTES_MAX: usize = 4 << 20;
/// So that one large entry cannot flush many dashboards.
const ENTRIES_MIN: usize = 32;
const SHARDS: usize = 4;

/// Evicts by S3-FIFO, so entries that are never hit again leave first.
pub struct Cache {
    entries: quick_cache::sync::Cache<Key, Arc<Entry>, ByBytes>,
    /// Of the worker's memory for queries. It grows with the entries, so a cache that is not used costs none.
    reservation: Mutex<Reservation>,
    entry_bytes_max: usize,
}

/// Batches of states, encoded as for an exchange.
pub(crate) type Pages = Arc<[Bytes]>;

pub(crate) enum Entry {
    /// Under a sub-plan's key, once any of its partials has been wanted.
    SubPlan {
        unit_rows: u64,
    },
    /// Under a slot: this version was computed once, and not kept.
    Seen {
        version: Key,
    },
    Partial {
        version: Key,
        pages: Pages,
        was_hit: AtomicBool,
    },
    /// Under a slot: its partial was nearly as large as its rows, or too large to keep.
    Oversized,
    /// The partials of these versions, in this order, merged.
    Merged {
        versions: Vec<Key>,
        pages: Pages,
    },
    /// Under the names of a table's parts: the key of the rows that a scan reads from them.
    Rows(Key),
}

/// What to do about one unit.
pub(crate) enum Verdict {
    Hit(Pages),
    /// Compute its partial, and keep that.
    Admit,
    /// Read its rows with the tail's.
    Decline,
}

#[derive(Clone)]
struct ByBytes;

impl Cache {
    pub fn new(capacity_bytes: usize, reservation: Reservation) -> Cache {
        let options = OptionsBuilder::new()
            .weight_capacity(capacity_bytes as u64)
            .estimated_items_capacity((capacity_bytes / USUAL_ENTRY_BYTES).max(1))
            .shards(SHARDS)
            .build()
            .expect("it has a capacity");
        Cache {
            entries: quick_cache::sync::Cache::with_options(
                options,
                ByBytes,
                Default::default(),
                Default::default(),
            ),
            reservation: Mutex::new(reservation),
            entry_bytes_max: (capacity_bytes / ENTRIES_MIN).min(ENTRY_BYTES_MAX),
        }
    }

    pub fn bytes(&self) -> usize {
        self.reservation.lock().bytes()
    }

    pub(crate) fn entry_bytes_max(&self) -> usize {
        self.entry_bytes_max
    }

    pub(crate) fn get(&self, key: Key) -> Option<Arc<Entry>> {
        self.entries.get(&key)
    }

    /// Does nothing while queries have all the memory.
    pub(crate) fn insert(&self, key: Key, entry: Entry) {
        let mut reservation = self.reservation.lock();
        if reservation.try_grow(entry.bytes()).is_ok() {
            self.entries.insert(key, Arc::new(entry));
            let evicted_bytes = reservation.bytes() - self.entries.weight() as usize;
            reservation.shrink(evicted_bytes);
        }
    }

    /// A partial is admitted at once if it `is_expected_again`, and otherwise when the same version is seen a second
    /// time. So is one whose last version was outdated before any hit, as under a feed of updates.
    pub(crate) fn judge(&self, slot: Key, version: Key, is_expected_again: bool) -> Verdict {
        let is_admitted = match self.get(slot).as_deref() {
            Some(Entry::Partial { version: held, pages, was_hit }) if *held == version => {
                was_hit.store(true, Relaxed);
                return Verdict::Hit(pages.clone());
            }
            Some(Entry::Partial { was_hit, .. }) => was_hit.load(Relaxed),
            Some(Entry::Seen { version: seen }) => *seen == version,
            Some(_) => return Verdict::Decline,
            None => is_expected_again,
        };
        if is_admitted {
            return Verdict::Admit;
        }
        self.insert(slot, Entry::Seen { version });
        Verdict::Decline
    }
}

impl Entry {
    fn bytes(&self) -> usize {
        let of = |pages: &Pages| pages.iter().map(|page| size_of::<Bytes>() + page.len()).sum::<usize>();
        ENTRY_BYTES
            + match self {
                Entry::Partial { pages, .. } => of(pages),
                Entry::Merged { versions, pages } => size_of_val(&versions[..]) + of(pages),
                Entry::SubPlan { .. } | Entry::Seen { .. } | Entry::Oversized | Entry::Rows(_) => 0,
            }
    }
}

impl Weighter<Key, Arc<Entry>> for ByBytes {
    fn weight(&self, _: &Key, entry: &Arc<Entry>) -> u64 {
        entry.bytes() as u64
    }
}

#[cfg(test)]
mod tests {
    use berth_exec::Memory;

    use super::*;

    fn cache(capacity_bytes: usize, memory: &Memory) -> Cache {
        Cache::new(capacity_bytes, memory.query(usize::MAX).reserve())
    }

    fn partial(version: Key) -> Entry {
        Entry::Partial { version, pages: [Bytes::from(vec![0; 1000])].into(), was_hit: false.into() }
    }

    #[test]
    fn a_unit_that_changes_faster_than_it_is_read_is_admitted_only_once_it_stands_still() {
        let cache = cache(1 << 20, &Memory::without_disk(1 << 20));
        let slot = Key::of(&"slot");
        let ask = |version: u8| match cache.judge(slot, Key::of(&version), true) {
            Verdict::Hit(_) => 'h',
            Verdict::Decline => 'd',
            Verdict::Admit => {
                cache.insert(slot, partial(Key::of(&version)));
                'a'
            }
        };
        assert_eq!(String::from_iter([1, 1, 2, 3, 4, 4, 4].map(ask)), "ahaddah");
    }

    #[test]
    fn entries_count_against_the_workers_memory_and_stay_within_both_limits() {
        for (capacity_bytes, memory_bytes) in [(100_000, 1 << 20), (1 << 20, 100_000)] {
            let memory = Memory::without_disk(memory_bytes);
            let cache = cache(capacity_bytes, &memory);
            (0..1000).map(|n| Key::of(&n)).for_each(|key| cache.insert(key, partial(key)));
            assert_eq!(cache.bytes(), memory.used_bytes());
            assert!((50_000..=100_000).contains(&cache.bytes()));
        }
    }
}
