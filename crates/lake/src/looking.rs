//! A look at the start of a file, before its statement runs. Only its long rows and large footers are charged to a quota.

use std::hash::{BuildHasher, Hash, RandomState};
use std::io::Read;
use std::sync::{Arc, OnceLock};

use berth_types::Result;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::{Mutex, MutexGuard, Semaphore, SemaphorePermit};

use crate::file::{File, Opened, Reach};
use crate::formats::{Gate, Readable};
use crate::threads::Io;

/// So much is looked at of all the files together, and at least so much of each.
const SAMPLE_BYTES: usize = 16 << 20;
const SAMPLE_BYTES_OF_FILE_MIN: usize = 64 << 10;
const KEPT_BYTES: u64 = 32 << 20;
pub const FILES_AT_ONCE: usize = 256;
/// A row may have 64 MiB, and takes several times that to parse. So only one look at a time goes on with a long one.
static LONG_ROWS: Mutex<()> = Mutex::const_new(());
/// As it is written, as it is parsed, and in a sample for each delimiter.
const COPIES_OF_ROW: usize = 6;
/// For the footers of all looks together. One that is larger is read alone, and charged for the rest.
const FOOTERS_BYTES: usize = 96 << 20;
static FOOTERS: Semaphore = Semaphore::const_new(FOOTERS_BYTES);

/// What was seen, by a version of a file and a digest of how it was read. Drivers describe a statement before each run.
pub struct Looks<T> {
    kept: Cache<(File, u64), Arc<T>, ByBytes<T>>,
    digests: RandomState,
}

/// A file that is being looked at.
pub struct Looked {
    pub file: Opened,
    io: Io,
    turn: Arc<OnceLock<Turn>>,
}

/// With long rows.
struct Turn {
    io: Io,
    _guard: MutexGuard<'static, ()>,
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.io.memory.iter().for_each(|memory| memory.lock().release());
    }
}

struct ByBytes<T>(fn(&T) -> usize);

/// Of each of so many files.
pub fn sample_bytes(files: usize) -> usize {
    (SAMPLE_BYTES / files.next_power_of_two()).max(SAMPLE_BYTES_OF_FILE_MIN)
}

impl<T> Looks<T> {
    /// `bytes` is what one takes to keep.
    pub fn new(bytes: fn(&T) -> usize) -> Looks<T> {
        Looks { kept: Cache::with_weighter(16_384, KEPT_BYTES, ByBytes(bytes)), digests: RandomState::new() }
    }

    /// Of all that a look depends on, beside its file.
    pub fn digest(&self, way: impl Hash) -> u64 {
        self.digests.hash_one(way)
    }

    /// `look` means to read `sample_bytes` from the start, or else `from_end`.
    pub fn at(
        &self,
        (reach, file): (&Reach, &File),
        digest: u64,
        (sample_bytes, from_end): (usize, bool),
        look: impl FnOnce(&Looked) -> anyhow::Result<T>,
    ) -> Result<Arc<T>> {
        let look = || {
            let file = reach.open_all([file.clone()], from_end)?.remove(0);
            let looked = Looked { file, io: reach.io.clone(), turn: Arc::default() };
            look(&looked).map(Arc::new).map_err(|error| looked.file.blame(error))
        };
        if reach.place.is_remote() && file.tag().is_none() {
            return look();
        }
        let key = (file.clone(), self.digest((digest, &reach.place.options, sample_bytes)));
        self.kept.get(&key).map_or_else(|| look().inspect(|seen| self.kept.insert(key, seen.clone())), Ok)
    }
}

impl Looked {
    pub fn room_for_footer(&self, bytes: usize) -> Result<SemaphorePermit<'static>> {
        if bytes > FOOTERS_BYTES {
            hold_in_turn(&self.io, &self.turn, bytes - FOOTERS_BYTES)
                .map_err(|error| error.at("its footer is very large"))?;
        }
        Ok(self.io.wait(FOOTERS.acquire_many(bytes.min(FOOTERS_BYTES) as u32))?.expect("it is never closed"))
    }
}

fn hold_in_turn(io: &Io, turn: &OnceLock<Turn>, bytes: usize) -> Result<()> {
    if turn.get().is_none() {
        _ = turn.set(Turn { _guard: io.wait(LONG_ROWS.lock())?, io: io.clone() });
    }
    io.memory.iter().try_for_each(|it| it.lock().grow_to(bytes))
}

impl Readable for Looked {
    fn stream(&self) -> anyhow::Result<Box<dyn Read + Send>> {
        self.file.stream()
    }

    fn long_row_gate(&self) -> Gate {
        let (io, turn) = (self.io.clone(), self.turn.clone());
        Box::new(move |row_bytes| {
            let held = hold_in_turn(&io, &turn, COPIES_OF_ROW * row_bytes);
            Ok(held.map_err(|error| error.at("a row is very long, or a quote in it is never closed"))?)
        })
    }
}

impl<T> Clone for ByBytes<T> {
    fn clone(&self) -> Self {
        ByBytes(self.0)
    }
}

impl<T> Weighter<(File, u64), Arc<T>> for ByBytes<T> {
    fn weight(&self, (file, _): &(File, u64), seen: &Arc<T>) -> u64 {
        (4 * size_of::<File>() + file.address.len() + self.0(seen)) as u64
    }
}
