//! Records by key: on disk, with those in use in memory too.
//!
//! ```text
//! put ─► memory ◄─ load ── packs on disk
//!   └──► unwritten ─ upkeep ──┘
//! ```
//!
//! Invariant: any record may be lost, or be an older one of its key. So each says itself what it was made of.

mod disk;
mod index;
mod pack;
#[cfg(test)]
mod tests;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use berth_exec::Reservation;
use berth_types::{Bucket, Error, PartialCounts, Purges, Result, SummaryStatus, TableId};
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use self::disk::Budget;
pub(crate) use self::disk::{Disk, remove};
pub(crate) use self::pack::{Origin, Record};
use crate::file::{By, Shelf, Shelves};
use crate::key::Key;

/// What a record in memory takes beside its bytes: its place in the table, its links and its allocations.
const RECORD_BYTES: usize = 192;
/// A guess, for sizing the list of what was lately evicted from memory.
const USUAL_RECORD_BYTES: usize = 4 << 10;
const RECORD_BYTES_MAX: usize = 4 << 20;
/// So that one large record cannot flush many dashboards.
const RECORDS_MIN: usize = 16;
/// A record with more for each microsecond that it saves leaves the last of the room for unwritten ones to the others. A query's
/// pieces of dimensions would otherwise crowd out its own partials.
const BULKY_BYTES_A_US: usize = 4;
const SHARDS: usize = 4;
/// The summaries whose use is counted.
const LISTED_MAX: usize = 16_384;

pub struct Store {
    /// Evicts by S3-FIFO, so records that are never used again leave first.
    memory: Cache<Key, Record, ByBytes>,
    /// What those were made of.
    tables_in_memory: Mutex<FxHashSet<Purges>>,
    unwritten: Mutex<Unwritten>,
    filling: Notify,
    /// Under a feed they are soon outdated, so none outlasts the next upkeep.
    shelves: Mutex<Shelves>,
    disk: Disk,
    listed: Cache<u64, Arc<Mutex<SummaryStatus>>>,
    /// Of the worker's memory for queries. It grows with the records, so a store that is not used costs none.
    reservation: Mutex<Reservation>,
    /// Half is for records in memory, and a quarter for the index of those on disk, and a quarter for unwritten ones and shelves.
    memory_bytes_max: usize,
    /// For digests of rows, so that no client can aim two sets of them at one. It is a record too.
    seed: u64,
    runtime: Handle,
}

#[derive(Default)]
struct Unwritten {
    records: FxHashMap<Key, Record>,
    bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

impl Store {
    /// Blocks while it lists what an earlier run of this `build` has left. Call it within the runtime that does the I/O.
    pub fn open(folder: PathBuf, build: &str, memory_bytes_max: usize, reservation: Reservation) -> Store {
        let options = OptionsBuilder::new()
            .weight_capacity(memory_bytes_max as u64 / 2)
            .estimated_items_capacity((memory_bytes_max / 2 / USUAL_RECORD_BYTES).max(1))
            .shards(SHARDS)
            .build()
            .expect("it has a capacity");
        let disk = Disk::open(folder, build);
        let seed = disk.read(Key::default()).and_then(|record| record.bytes.first_chunk().copied());
        Store {
            seed: seed.map_or_else(rand::random, u64::from_le_bytes),
            memory: Cache::with_options(options, ByBytes, Default::default(), Default::default()),
            tables_in_memory: Mutex::default(),
            unwritten: Mutex::default(),
            filling: Notify::new(),
            shelves: Mutex::default(),
            disk,
            listed: Cache::new(LISTED_MAX),
            reservation: Mutex::new(reservation),
            memory_bytes_max,
            runtime: Handle::current(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.reservation.lock().bytes()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk.index.lock().disk_bytes()
    }

    /// Returns once so much is unwritten that the next upkeep should not wait for its time.
    pub async fn filling(&self) {
        self.filling.notified().await
    }

    /// Blocks. Writes what is new, keeps within `disk_bytes`, and erases all that was made of a table which
    /// `is_purged` since.
    pub fn upkeep(&self, disk_bytes: u64, is_purged: &dyn Fn(&Purges) -> bool) -> io::Result<()> {
        drop(std::mem::take(&mut *self.shelves.lock()));
        if self.tables_in_memory.lock().extract_if(is_purged).count() > 0 {
            self.memory.retain(|_, record| !record.origin.tables.iter().any(is_purged));
        }
        let mut new = Vec::from_iter(std::mem::take(&mut *self.unwritten.lock()).records);
        new.retain(|(_, record)| !record.origin.tables.iter().any(is_purged));
        // A summary's records are read together.
        new.sort_unstable_by_key(|(_, record)| record.origin.summary);
        let outcome =
            self.disk.update(new, Budget { disk_bytes, memory_bytes: self.memory_bytes_max / 4 }, is_purged);
        self.reserve(0);
        outcome
    }

    /// Of the summaries that are on disk, or that have been used since the worker started.
    pub fn statuses(&self) -> Vec<SummaryStatus> {
        let mut all =
            FxHashMap::from_iter(self.listed.iter().map(|(id, status)| (id, status.lock().clone())));
        for (label, _) in self.disk.index.lock().entries().map(|entry| &entry.placed) {
            if let Origin { summary: id @ 1.., tables } = &*label.origin {
                let status = all.entry(*id).or_insert_with(|| SummaryStatus::unused(*id, tables[0].table));
                status.bytes += u64::from(label.length);
            }
        }
        all.into_values().collect()
    }

    pub(crate) fn count(&self, id: u64, table: TableId, counts: PartialCounts) {
        let new = || Ok::<_, std::convert::Infallible>(Arc::new(SummaryStatus::unused(id, table).into()));
        let Ok(status) = self.listed.get_or_insert_with(&id, new);
        status.lock().add(counts);
    }

    pub(crate) fn seed(&self) -> u64 {
        if !self.touch(Key::default()) {
            let (bytes, origin) =
                (self.seed.to_le_bytes().to_vec().into(), Origin { summary: 0, tables: Vec::new() });
            self.put(Key::default(), Record { bytes, cost_us: u32::MAX, origin: origin.into() });
        }
        self.seed
    }

    pub(crate) fn record_bytes_max(&self) -> usize {
        (self.memory_bytes_max / RECORDS_MIN).min(RECORD_BYTES_MAX)
    }

    pub(crate) fn in_memory(&self, key: Key) -> Option<Bytes> {
        self.memory.get(&key).map(|record| record.bytes)
    }

    /// Counts a use of it, and says whether it is there.
    pub(crate) fn touch(&self, key: Key) -> bool {
        let is_on_disk = self.disk.index.lock().count_use(key);
        // One that there was no room for, or that was evicted, has now shown its worth.
        is_on_disk || self.memory.get(&key).map(|record| self.write_behind(key, record)).is_some()
    }

    pub(crate) async fn load(self: &Arc<Self>, keys: &[Key]) -> Result<Vec<Option<Bytes>>> {
        let (mut found, mut on_disk) = (Vec::with_capacity(keys.len()), Vec::new());
        for (position, &key) in keys.iter().enumerate() {
            found.push(self.in_memory(key));
            if self.touch(key) && found[position].is_none() {
                on_disk.push((position, key));
            }
        }
        if on_disk.is_empty() {
            return Ok(found);
        }
        self.blocking(move |store| {
            for (position, key) in on_disk {
                let Some(record) = store.disk.read(key) else { continue };
                found[position] = Some(record.bytes.clone());
                if !store.memory.contains_key(&key) {
                    store.remember(key, record);
                }
            }
            found
        })
        .await
    }

    pub(crate) fn put(&self, key: Key, record: Record) {
        if self.remember(key, record.clone()) {
            self.write_behind(key, record);
        }
    }

    /// In memory alone. It fails while queries have all the memory.
    pub(crate) fn remember(&self, key: Key, record: Record) -> bool {
        let fits = record.bytes.len() <= self.record_bytes_max() && self.reserve(weight(&record));
        if fits {
            let origin = record.origin.clone();
            self.memory.insert(key, record);
            self.tables_in_memory.lock().extend(&origin.tables);
        }
        fits
    }

    pub(crate) fn shelf(&self, place: &(TableId, Bucket, By, bool), serial: u64) -> Option<Arc<Shelf>> {
        self.shelves.lock().get(place, serial)
    }

    pub(crate) fn shelve(&self, place: (TableId, Bucket, By, bool), shelf: Arc<Shelf>) {
        let bytes = self.shelves.lock().bytes() + shelf.bytes();
        if bytes <= self.memory_bytes_max / 8 && self.reserve(shelf.bytes()) {
            self.shelves.lock().insert(place, shelf);
        }
    }

    /// Runs `work` off the threads that queries run on.
    pub(crate) async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T> {
        let store = self.clone();
        self.runtime.spawn_blocking(move || work(&store)).await.map_err(Error::internal)
    }

    fn write_behind(&self, key: Key, record: Record) {
        let room = (self.memory_bytes_max / 4).saturating_sub(self.shelves.lock().bytes());
        let is_bulky = record.bytes.len() > BULKY_BYTES_A_US * record.cost_us as usize;
        let unwritten = &mut *self.unwritten.lock();
        let (before, after) = (unwritten.bytes, unwritten.bytes + weight(&record));
        if after <= if is_bulky { room / 4 * 3 } else { room } {
            unwritten.bytes = after - unwritten.records.insert(key, record).as_ref().map_or(0, weight);
            if (before..unwritten.bytes).contains(&(room / 4)) {
                self.filling.notify_one();
            }
        }
    }

    /// Makes the reservation what it holds, and `more`.
    fn reserve(&self, more: usize) -> bool {
        let (unwritten_bytes, index_bytes) =
            ({ self.unwritten.lock().bytes }, { self.disk.index.lock().memory_bytes() });
        let shelved_bytes = self.shelves.lock().bytes();
        let wanted = self.memory.weight() as usize + unwritten_bytes + index_bytes + shelved_bytes + more;
        let mut reservation = self.reservation.lock();
        let held = reservation.bytes();
        reservation.shrink(held.saturating_sub(wanted));
        wanted <= held || reservation.try_grow(wanted - held).is_ok()
    }
}

fn weight(record: &Record) -> usize {
    RECORD_BYTES + record.bytes.len()
}

impl Weighter<Key, Record> for ByBytes {
    fn weight(&self, _: &Key, record: &Record) -> u64 {
        weight(record) as u64
    }
}
