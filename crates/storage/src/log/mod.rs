//! The disk: a few append-only packs that all replicas share, so that one write and one sync serve any
//! number of buckets.

pub(crate) mod frame;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{Advice, fadvise};

use self::frame::Manifest;

/// A pack ends at a sixteenth of the store, within these bounds: few open files, and little to rewrite at once.
const PACK_BYTES_MIN: u64 = 4 << 20;
const PACK_BYTES_MAX: u64 = 2 << 30;

/// One file of the log: a sequence of frames.
pub(crate) struct Pack {
    pub number: u64,
    /// Stays readable after it is deleted, for the scans that still hold it.
    file: File,
    length: AtomicU64,
    synced_bytes: AtomicU64,
    /// A sync failed. The kernel may have dropped the pages, and a second sync would not say so.
    pub tainted: AtomicBool,
}

/// Where a segment's bytes begin.
#[derive(Clone)]
pub(crate) struct Place {
    pub pack: Arc<Pack>,
    pub offset: u64,
}

pub(crate) struct Log {
    directory: PathBuf,
    packs: Mutex<Vec<Arc<Pack>>>,
    tail: Mutex<Tail>,
    /// Held while syncing, so that those who wait share the next sync.
    syncing: Mutex<()>,
    /// Packs that get no more frames, and do not yet end with one that vouches for the rest.
    unsealed: Mutex<Vec<Arc<Pack>>>,
}

/// The right to append. It also orders every change to the replicas.
pub(crate) struct Tail {
    /// Never a pack from an earlier run, whose end may be torn.
    active: Option<Arc<Pack>>,
    next_number: u64,
}

impl Pack {
    fn new(number: u64, file: File, length: u64) -> Arc<Pack> {
        let (length, synced_bytes) = (AtomicU64::new(length), AtomicU64::new(length));
        Arc::new(Pack { number, file, length, synced_bytes, tainted: AtomicBool::new(false) })
    }

    pub fn length(&self) -> u64 {
        self.length.load(SeqCst)
    }

    pub fn is_tainted(&self) -> bool {
        self.tainted.load(SeqCst)
    }

    pub fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        if offset + length as u64 > self.length() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    /// Returns where the segments begin and where the frame ends.
    fn write(&self, manifest: &mut Manifest, segments: &[Bytes]) -> io::Result<(u64, u64)> {
        let offset = self.length();
        manifest.synced_bytes = self.synced_bytes.load(SeqCst);
        let (frame, payload_start) = frame::encode(self, offset, manifest, segments);
        self.file.write_all_at(&frame, offset).inspect_err(|_| {
            // Gives the space back. If this fails too, the next frame overwrites the remains.
            let _ = self.file.set_len(offset);
        })?;
        Ok((offset + payload_start as u64, offset + frame.len() as u64))
    }
}

impl Log {
    pub fn open(directory: &Path) -> io::Result<Log> {
        fs::create_dir_all(directory)?;
        let mut packs = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".pack"));
            let Some(number) = name.and_then(|name| name.parse().ok()) else { continue };
            let file = File::open(&path)?;
            // A killed process leaves pages that can be read, and would still be lost with the power.
            let tainted = file.sync_data().is_err();
            // So does a sync that failed before, and no later one writes them. Only the disk may be believed.
            fadvise(&file, 0, None, Advice::DontNeed)?;
            let length = file.metadata()?.len();
            let pack = Pack::new(number, file, length);
            pack.tainted.store(tainted, SeqCst);
            packs.push(pack);
        }
        // The entries of these packs, or else that of the directory, which may be new.
        File::open(directory.join(if packs.is_empty() { ".." } else { "." }))?.sync_all()?;
        packs.sort_by_key(|pack| pack.number);
        let tail = Tail { active: None, next_number: packs.last().map_or(0, |pack| pack.number + 1) };
        Ok(Log {
            directory: directory.into(),
            packs: Mutex::new(packs),
            tail: Mutex::new(tail),
            syncing: Mutex::default(),
            unsealed: Mutex::default(),
        })
    }

    /// Oldest first.
    pub fn packs(&self) -> Vec<Arc<Pack>> {
        self.packs.lock().clone()
    }

    pub fn bytes(&self) -> u64 {
        self.packs.lock().iter().map(|pack| pack.length()).sum()
    }

    pub fn tail(&self) -> MutexGuard<'_, Tail> {
        self.tail.lock()
    }

    /// Writes a frame, unsynced, and returns the place of its first segment.
    pub fn append(&self, tail: &mut Tail, manifest: &mut Manifest, segments: &[Bytes]) -> io::Result<Place> {
        let full_bytes = (self.bytes() / 16).clamp(PACK_BYTES_MIN, PACK_BYTES_MAX);
        if let Some(pack) =
            tail.active.clone().filter(|pack| pack.length() >= full_bytes || pack.is_tainted())
        {
            self.retire(tail, &pack);
        }
        let pack = match tail.active.clone() {
            Some(pack) => pack,
            None => self.create(tail)?,
        };
        let (offset, end) = pack.write(manifest, segments)?;
        pack.length.store(end, SeqCst);
        Ok(Place { pack, offset })
    }

    fn create(&self, tail: &mut Tail) -> io::Result<Arc<Pack>> {
        let number = tail.next_number;
        tail.next_number += 1;
        let file = File::options().read(true).write(true).create_new(true).open(self.path(number))?;
        let pack = Pack::new(number, file, 0);
        self.packs.lock().push(pack.clone());
        Ok(tail.active.insert(pack).clone())
    }

    /// Nothing more is appended to `pack`.
    pub fn retire(&self, tail: &mut Tail, pack: &Arc<Pack>) {
        self.unsealed.lock().extend(tail.active.take_if(|active| Arc::ptr_eq(active, pack)));
    }

    /// Makes every frame that was appended before the call durable, except those in packs tainted earlier.
    pub fn sync(&self) -> io::Result<()> {
        let goals: Vec<_> = self.packs().into_iter().map(|pack| (pack.length(), pack)).collect();
        let _syncing = self.syncing.lock();
        for (goal, pack) in goals {
            let (synced_bytes, length) = (pack.synced_bytes.load(SeqCst), pack.length());
            if synced_bytes >= goal || pack.is_tainted() {
                continue;
            }
            pack.file.sync_data().inspect_err(|_| pack.tainted.store(true, SeqCst))?;
            if synced_bytes == 0 {
                File::open(&self.directory)?.sync_all()?;
            }
            pack.synced_bytes.store(length, SeqCst);
        }
        let is_synced = |pack: &mut Arc<Pack>| pack.synced_bytes.load(SeqCst) == pack.length();
        let synced: Vec<_> = self.unsealed.lock().extract_if(.., is_synced).collect();
        for pack in synced {
            // Without it the next start only has more to check.
            let _ = pack.write(&mut Manifest::default(), &[]);
        }
        Ok(())
    }

    /// The directory is not synced: a pack that comes back holds only garbage and copies.
    pub fn delete(&self, pack: &Arc<Pack>) -> io::Result<()> {
        match fs::remove_file(self.path(pack.number)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        self.packs.lock().retain(|other| !Arc::ptr_eq(other, pack));
        self.unsealed.lock().retain(|other| !Arc::ptr_eq(other, pack));
        Ok(())
    }

    fn path(&self, number: u64) -> PathBuf {
        self.directory.join(format!("{number:010}.pack"))
    }
}
