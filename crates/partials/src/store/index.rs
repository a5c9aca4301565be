//! Where the records on disk are, and which to evict first.
//!
//! The order is GreedyDual-Size-Frequency. A record's *merit* is the CPU time that it has saved for each byte, on top of
//! the merit of the last record that had been evicted when it was last used. So what is no longer used is overtaken.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use berth_types::TableId;
use rustc_hash::FxHashMap;

use super::pack::Placed;
use crate::key::Key;

/// About the memory that a record on disk takes: here, in the queue, and for its origin.
const ENTRY_BYTES: usize = 192;
/// However small a record is, it takes memory and a read.
const CHARGED_BYTES_MIN: u64 = 1024;

#[derive(Default)]
pub struct Index {
    entries: FxHashMap<Key, Entry>,
    /// Has every key, with no more than its merit. So a use does not have to move it.
    queue: BinaryHeap<Reverse<(u64, Key)>>,
    last_evicted_merit: u64,
    pub packs: BTreeMap<u64, Pack>,
}

pub struct Entry {
    pub pack: u64,
    pub placed: Placed,
    uses: u32,
    merit: u64,
}

#[derive(Default)]
pub struct Pack {
    pub bytes: u64,
    /// The live ones.
    pub records: usize,
    /// Of the records that have been replaced or evicted.
    pub dead_bytes: u64,
    /// For each table, the fewest purges that any record had seen, dead or not.
    pub purges: FxHashMap<TableId, u32>,
}

impl Entry {
    fn count_use(&mut self, last_evicted_merit: u64) {
        let label = &self.placed.0;
        let saved = (u64::from(label.cost_us) << 16) / (CHARGED_BYTES_MIN + u64::from(label.length));
        self.uses = self.uses.saturating_add(1);
        self.merit = last_evicted_merit.saturating_add(saved.saturating_mul(self.uses.into()));
    }
}

impl Index {
    /// About what its label takes in a pack.
    pub const LABEL_BYTES: u64 = 48;

    pub fn get(&self, key: Key) -> Option<&Entry> {
        self.entries.get(&key)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.len() * ENTRY_BYTES
    }

    pub fn disk_bytes(&self) -> u64 {
        self.packs.values().map(|pack| pack.bytes).sum()
    }

    /// Says whether it is there.
    pub fn count_use(&mut self, key: Key) -> bool {
        self.entries.get_mut(&key).map(|entry| entry.count_use(self.last_evicted_merit)).is_some()
    }

    /// It inherits the merit of a record that it replaces.
    pub fn insert(&mut self, pack: u64, placed: Placed) {
        let (key, purges) = (placed.0.key, &mut self.packs.entry(pack).or_default().purges);
        for own in &placed.0.origin.tables {
            purges.entry(own.table).and_modify(|least| *least = own.count.min(*least)).or_insert(own.count);
        }
        let mut entry = Entry { pack, placed, uses: 0, merit: 0 };
        match self.remove(key) {
            Some(old) => (entry.uses, entry.merit) = (old.uses, old.merit),
            None => {
                entry.count_use(self.last_evicted_merit);
                self.queue.push(Reverse((entry.merit, key)));
            }
        }
        self.entries.insert(key, entry);
        self.packs.entry(pack).or_default().records += 1;
        if self.queue.len() > 2 * self.entries.len() {
            self.queue = self.entries.iter().map(|(key, entry)| Reverse((entry.merit, *key))).collect();
        }
    }

    pub fn remove(&mut self, key: Key) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        if let Some(pack) = self.packs.get_mut(&entry.pack) {
            let bytes = Index::LABEL_BYTES + u64::from(entry.placed.0.length);
            pack.dead_bytes = pack.bytes.min(pack.dead_bytes + bytes);
            pack.records -= 1;
        }
        Some(entry)
    }

    /// It has records left only if it was lost or damaged.
    pub fn forget_pack(&mut self, number: u64) {
        if self.packs.remove(&number).is_some_and(|pack| pack.records > 0) {
            self.entries.retain(|_, entry| entry.pack != number);
        }
    }

    /// Removes the record of least merit.
    pub fn evict(&mut self) -> Option<Entry> {
        loop {
            let Reverse((merit, key)) = self.queue.pop()?;
            match self.entries.get(&key) {
                Some(entry) if entry.merit > merit => self.queue.push(Reverse((entry.merit, key))),
                Some(_) => {
                    self.last_evicted_merit = merit;
                    return self.remove(key);
                }
                None => {}
            }
        }
    }
}
