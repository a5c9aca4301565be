//! What bounds the memory of the work that no query has reserved.

use std::sync::atomic::Ordering::Relaxed;

use berth_types::{ReplicaKey, Result};

use crate::{Loan, Store};

impl Store {
    pub fn lend_cache(&self) -> Loan {
        Loan::of(self.cache.clone())
    }

    /// The cache gives up to half of its room for what the replicas now take. Returns the rest of that.
    pub fn make_room_for_replicas(&self, bytes: usize) -> usize {
        let given = bytes.min(self.cache.capacity_bytes / 2);
        self.cache.uncharge(self.cache.replicas_bytes.swap(given, Relaxed));
        self.cache.used_bytes.fetch_add(given, Relaxed);
        self.cache.evict();
        bytes - given
    }

    /// Likewise for the rest of the worker's own state, up to three quarters with the replicas. Returns what it gives.
    pub fn make_room_for_state(&self, bytes: usize) -> usize {
        let given = bytes
            .min((self.cache.capacity_bytes / 4 * 3).saturating_sub(self.cache.replicas_bytes.load(Relaxed)));
        self.cache.used_bytes.fetch_add(given, Relaxed);
        self.cache.uncharge(self.cache.state_bytes.swap(given, Relaxed));
        self.cache.evict();
        given
    }

    /// From now on, upkeep fails with `OutOfMemory` where it would need more than this to read one row.
    pub fn limit_rows(&self, bytes: usize) {
        self.cache.row_bytes_max.store(bytes as u64, Relaxed);
    }

    pub fn check_row_fits(&self, key: ReplicaKey, bytes: u64) -> Result<()> {
        self.cache.check_row_fits(key, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_pays_for_the_workers_state_but_keeps_a_quarter() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), 1000).unwrap();
        store.make_room_for_replicas(100);
        assert_eq!([300, 5000].map(|bytes| store.make_room_for_state(bytes)), [300, 650]);
        assert!(store.cache.has_room(250) && !store.cache.has_room(251));
        store.make_room_for_state(0);
        assert!(store.cache.has_room(900));
    }
}
