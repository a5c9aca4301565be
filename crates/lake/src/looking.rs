//! A look at the start of a file, before its statement runs. No quota is charged for it, so it is bounded here.

use std::hash::{BuildHasher, Hash, RandomState};
use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use berth_types::Result;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::{Mutex, MutexGuard};

use crate::file::{File, Opened, Reach};
use crate::formats::Readable;
use crate::threads::Io;

/// So much is looked at of all the files together, and at least so much of each.
const SAMPLE_BYTES: usize = 16 << 20;
const SAMPLE_BYTES_OF_FILE_MIN: usize = 64 << 10;
const KEPT_BYTES: u64 = 32 << 20;
pub const FILES_AT_ONCE: usize = 256;
/// A look that reads so much more than its sample may be in a row of 64 MiB, which takes several times that to parse.
const OVERRUN_BYTES: usize = 256 << 10;
/// So only one at a time goes on from there.
static OVERRUN: Mutex<()> = Mutex::const_new(());

/// What was seen, by a version of a file and a digest of how it was read. Drivers describe a statement before each run.
pub struct Looks<T> {
    kept: Cache<(File, u64), Arc<T>, ByBytes<T>>,
    digests: RandomState,
}

/// A file that is being looked at.
#[derive(Clone)]
pub struct Looked {
    pub file: Opened,
    io: Io,
    free_bytes: usize,
    turn: Arc<OnceLock<MutexGuard<'static, ()>>>,
}

struct Metered(Box<dyn Read + Send>, Looked);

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
            let free_bytes = sample_bytes.min(SAMPLE_BYTES) + OVERRUN_BYTES;
            let looked = Looked { file, io: reach.io.clone(), free_bytes, turn: Arc::default() };
            look(&looked).map(Arc::new).map_err(|error| looked.file.blame(error))
        };
        if reach.place.is_remote() && file.tag().is_none() {
            return look();
        }
        let key = (file.clone(), self.digest((digest, &reach.place.options, sample_bytes)));
        self.kept.get(&key).map_or_else(|| look().inspect(|seen| self.kept.insert(key, seen.clone())), Ok)
    }
}

impl Readable for Looked {
    fn stream(&self) -> anyhow::Result<Box<dyn Read + Send>> {
        Ok(Box::new(Metered(self.file.stream()?, self.clone())))
    }
}

impl Read for Metered {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Metered(stream, Looked { io, free_bytes, turn, .. }) = self;
        if *free_bytes == 0 && turn.get().is_none() {
            _ = turn.set(io.wait(OVERRUN.lock()).map_err(io::Error::other)?);
        }
        stream.read(into).inspect(|bytes| *free_bytes = free_bytes.saturating_sub(*bytes))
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
