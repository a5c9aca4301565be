//! The sealed files that are large enough to be files of their own, beside the packs.
//!
//! ```text
//! 7-4095-3f9c…e1.parquet     table 7, bucket 4095, and the hash of the bytes
//! 12.tmp                     being built or fetched; deleted at the next start
//! ```
//!
//! Invariant: a file gets its name only when it is whole and synced. It is deleted only when no segment refers to it,
//! so a scan that has begun can finish, although nobody keeps the file open.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use berth_types::{Link, ReplicaKey, Result, SealedFile, SegmentId, TableId};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::fstatvfs;

use super::disk_error;
pub(crate) use super::own_file::OwnFile;

/// A file is synced as it grows, or a commit's sync could have to wait for all of it.
const UNSYNCED_BYTES_MAX: u64 = 8 << 20;
const HASHED_AT_ONCE_BYTES: usize = 1 << 20;

/// A smaller sealed file lies in a pack, where thousands share one write and one sync.
pub(crate) const OWN_FILE_BYTES_MIN: u32 = 128 << 10;

pub(crate) type FileName = (ReplicaKey, SegmentId);

pub(crate) struct Files {
    directory: PathBuf,
    known: Mutex<FxHashMap<FileName, Known>>,
    reported: Mutex<FxHashSet<FileName>>,
    next_temporary: AtomicU64,
}

struct Known {
    file: Arc<OwnFile>,
    /// Zero until a manifest has listed it.
    length: u32,
    /// Nothing referred to it before the last sync of the log, and nothing has since.
    is_doomed: bool,
}

/// A file that has no name yet. It is deleted when dropped.
pub struct Temporary {
    file: File,
    path: PathBuf,
    unsynced_bytes: AtomicU64,
    /// Of the disk.
    kept_bytes: u64,
}

/// Those of a link's segments that are files of their own.
pub(crate) fn own_files(link: &Link) -> impl Iterator<Item = &SealedFile> {
    link.manifest.iter().flat_map(|manifest| &manifest.files).filter(|file| file.length >= OWN_FILE_BYTES_MIN)
}

/// An id's last bits are no part of the hash. They number the files of one manifest that have the same bytes, as those
/// of a load that was repeated may.
const TWIN_BITS: u128 = 0xffff;

pub(crate) fn id_of(hash: blake3::Hash) -> SegmentId {
    SegmentId(u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) & !TWIN_BITS)
}

/// The ids that a file with this hash may have.
pub(crate) fn twins(hash: SegmentId) -> impl Iterator<Item = SegmentId> {
    (0..=TWIN_BITS).map(move |twin| SegmentId(hash.0 | twin))
}

impl OwnFile {
    /// Reads all of it.
    pub fn hashes_to(&self, id: SegmentId) -> bool {
        self.open().and_then(|file| hashes_to(&file, id)).unwrap_or(false)
    }
}

impl Files {
    pub fn list(directory: &Path) -> io::Result<Files> {
        let files = Files {
            directory: directory.into(),
            known: Mutex::default(),
            reported: Mutex::default(),
            next_temporary: AtomicU64::new(0),
        };
        files.take_in().map(|()| files)
    }

    /// Learns of all that the directory has.
    pub fn take_in(&self) -> io::Result<()> {
        // Held throughout, or one that is deleted meanwhile would pass for present.
        let mut known = self.known.lock();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().and_then(parse_name) {
                known.entry(name).or_insert_with(|| Known::at(entry.path()));
            }
        }
        Ok(())
    }

    /// Those of an earlier run.
    pub fn delete_temporaries(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "tmp") {
                remove(&path)?;
            }
        }
        Ok(())
    }

    pub fn create(&self, kept_bytes: u64) -> io::Result<Temporary> {
        let path = self.directory.join(format!("{}.tmp", self.next_temporary.fetch_add(1, Relaxed)));
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        Ok(Temporary { file, path, unsynced_bytes: AtomicU64::new(0), kept_bytes })
    }

    /// Gives a file its name, durably. One that had the name is replaced: it is the same, or damaged.
    pub fn keep(&self, name: FileName, length: u32, temporary: &Temporary) -> io::Result<Arc<OwnFile>> {
        temporary.file.sync_all()?;
        let path = self.path(name);
        // Claimed first, so that it is not deleted as its namesake.
        let file = self.known.lock().entry(name).or_insert_with(|| Known::at(path.clone())).claim(length);
        fs::rename(&temporary.path, path)?;
        file.close();
        File::open(&self.directory)?.sync_all()?;
        Ok(file)
    }

    /// It stays on disk while the result lives.
    pub fn claim(&self, name: FileName, length: u32) -> Option<Arc<OwnFile>> {
        // An operator may have put it back since the start.
        let is_known = self.known.lock().contains_key(&name);
        if !is_known && self.path(name).exists() {
            self.known.lock().entry(name).or_insert_with(|| Known::at(self.path(name)));
        }
        Some(self.known.lock().get_mut(&name)?.claim(length))
    }

    /// Whether any manifest has listed it since the start.
    pub fn was_listed(&self, name: FileName) -> bool {
        self.known.lock().get(&name).is_some_and(|known| known.length > 0)
    }

    /// Tells the operator, once, which file to put back.
    pub fn report(&self, name: FileName) {
        if self.reported.lock().insert(name) {
            let file = self.path(name);
            tracing::warn!(file = %file.display(), "a file is missing or damaged, and no peer has given it");
        }
    }

    fn path(&self, (ReplicaKey { table, bucket }, id): FileName) -> PathBuf {
        self.directory.join(format!("{}-{bucket}-{:032x}.parquet", table.0, id.0))
    }

    /// How many there are, and their size.
    pub fn usage(&self) -> (u64, u64) {
        let known = self.known.lock();
        (known.len() as u64, known.values().map(|known| u64::from(known.length)).sum())
    }

    /// Those that nothing refers to.
    pub fn unclaimed(&self) -> Vec<FileName> {
        let known = self.known.lock();
        known.iter().filter(|(_, known)| Arc::strong_count(&known.file) == 1).map(|(name, _)| *name).collect()
    }

    /// Marks them for [`Files::delete`], unless they have been claimed again.
    pub fn doom(&self, names: impl Iterator<Item = FileName>) {
        for name in names {
            if let Some(known) = self.known.lock().get_mut(&name) {
                known.is_doomed = Arc::strong_count(&known.file) == 1;
            }
        }
    }

    pub fn doomed(&self) -> Vec<FileName> {
        self.known.lock().iter().filter(|(_, known)| known.is_doomed).map(|(name, _)| *name).collect()
    }

    /// The directory is not synced: a file that comes back is garbage, and is deleted again.
    pub fn delete(&self, name: FileName) -> io::Result<()> {
        let mut known = self.known.lock();
        if let Some(doomed) = known.get(&name).filter(|known| known.is_doomed) {
            remove(&doomed.file.path)?;
            known.remove(&name);
        }
        Ok(())
    }
}

impl Known {
    fn at(path: PathBuf) -> Known {
        Known { file: Arc::new(OwnFile::at(path)), length: 0, is_doomed: false }
    }

    fn claim(&mut self, length: u32) -> Arc<OwnFile> {
        (self.length, self.is_doomed) = (length, false);
        self.file.clone()
    }
}

impl Temporary {
    /// Ranges may come in any order, and from several threads.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.check_room(bytes.len()).map_err(disk_error)?;
        self.file.write_all_at(bytes, offset).and_then(|()| self.sync_if_due(bytes.len())).map_err(disk_error)
    }

    pub(crate) fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    }

    pub(crate) fn hashes_to(&self, id: SegmentId) -> io::Result<bool> {
        hashes_to(&self.file, id)
    }

    fn check_room(&self, bytes: usize) -> io::Result<()> {
        let has_room = free_bytes(&self.file) >= self.kept_bytes + bytes as u64;
        if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn sync_if_due(&self, written: usize) -> io::Result<()> {
        if self.unsynced_bytes.fetch_add(written as u64, Relaxed) >= UNSYNCED_BYTES_MAX {
            self.unsynced_bytes.store(0, Relaxed);
            self.file.sync_data()?;
        }
        Ok(())
    }
}

impl Write for Temporary {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.check_room(bytes.len())?;
        let written = self.file.write(bytes)?;
        self.sync_if_due(written).map(|()| written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Temporary {
    fn drop(&mut self) {
        // If this fails, the next start deletes it.
        let _ = fs::remove_file(&self.path);
    }
}

/// Of the disk that has `file`. One that does not say is taken to have plenty.
pub(super) fn free_bytes(file: &File) -> u64 {
    fstatvfs(file).map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// `read` gives a range of a file of `length` bytes.
pub(crate) fn pieces_hash_to(
    length: u64,
    read: impl Fn(Range<u64>) -> Option<Vec<u8>>,
    id: SegmentId,
) -> bool {
    let mut hasher = blake3::Hasher::new();
    let mut starts = (0..length).step_by(HASHED_AT_ONCE_BYTES);
    let add = |start| {
        read(start..length.min(start + HASHED_AT_ONCE_BYTES as u64)).map(|piece| _ = hasher.update(&piece))
    };
    starts.try_for_each(add).is_some() && id_of(hasher.finalize()).0 == id.0 & !TWIN_BITS
}

fn hashes_to(file: &File, id: SegmentId) -> io::Result<bool> {
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; HASHED_AT_ONCE_BYTES]);
    loop {
        match file.read_at(&mut buffer, hasher.count())? {
            0 => return Ok(id_of(hasher.finalize()).0 == id.0 & !TWIN_BITS),
            read => hasher.update(&buffer[..read]),
        };
    }
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

fn parse_name(name: &str) -> Option<FileName> {
    let mut words = name.strip_suffix(".parquet")?.splitn(3, '-');
    let key = ReplicaKey { table: TableId(words.next()?.parse().ok()?), bucket: words.next()?.parse().ok()? };
    Some((key, SegmentId(u128::from_str_radix(words.next()?, 16).ok()?)))
}
