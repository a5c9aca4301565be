//! The disk: a few append-only packs that all replicas share, so that one write and one sync serve any
//! number of buckets. Only large sealed files are apart.

pub(crate) mod files;
mod first;
pub(crate) mod frame;
mod own_file;
pub(crate) mod owner;

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use berth_types::{Code, Error, ReadFailure, TableId};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use self::files::{Files, OwnFile, Temporary};
use self::frame::{FORMAT_VERSION, Label, Listing};
use self::owner::{Owner, first_frames};

/// A pack ends at a sixteenth of the store, within these bounds: few open files, and little to rewrite at once.
const PACK_BYTES_MIN: u64 = 4 << 20;
const PACK_BYTES_MAX: u64 = 2 << 30;
/// Small, so that rewriting packs hardly raises the room that it takes to rewrite one.
pub(crate) const REWRITTEN_FRAME_BYTES: u64 = 512 << 10;

/// One file of the log: a sequence of frames.
pub(crate) struct Pack {
    pub number: u64,
    /// Of its format.
    version: u8,
    /// Stays readable after it is deleted, for the scans that still hold it.
    file: File,
    length: AtomicU64,
    synced_bytes: AtomicU64,
    /// A sync failed. The kernel may have dropped the pages, and a second sync would not say so.
    pub tainted: AtomicBool,
    /// It is tainted, and nothing that can be read depends on it any more.
    pub drained: AtomicBool,
    /// It may hold the last copy of something that the index does not know of. See [`crate::salvage`].
    pub set_aside: AtomicBool,
    /// The bytes that belonged to no intact frame at start-up. The index has nothing from them.
    pub gaps: OnceLock<Vec<Range<u64>>>,
    /// A listing that was intact is so no longer. Only the index still has what it said.
    pub has_rotted: AtomicBool,
    pub names_owner: AtomicBool,
    /// Its garbage may have purged rows.
    pub is_swept: AtomicBool,
    /// How many segments lie in it, with those that only a query still holds.
    pub segments: AtomicIsize,
    /// How many segments and links of each table its frames list.
    records: Mutex<FxHashMap<TableId, u64>>,
}

/// Where a segment's bytes begin.
#[derive(Clone)]
pub(crate) enum Place {
    Pack { pack: Arc<Pack>, offset: u64 },
    File(Arc<OwnFile>),
    Memory(Bytes),
}

/// Spares a reader asking for one file again and again.
#[derive(Default)]
pub(crate) struct LastOpened(Option<(Arc<OwnFile>, Arc<File>)>);

pub(crate) struct Log {
    pub directory: PathBuf,
    pub files: Files,
    /// Whom new packs name.
    pub owner: OnceLock<Owner>,
    /// To packs and files, since start-up.
    pub written_bytes: AtomicU64,
    /// Open, so that no other directory gets its inode.
    opened: File,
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

pub fn disk_error(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge => {
            Code::DiskFull.error("a worker's disk is full: free some space, drop a table or add workers")
        }
        _ => Code::Unavailable.error(format!("a worker's disk failed: {error}")),
    }
}

/// A disk can fail with any error, and one that is not repaired is a copy less. So only those are spared that tell of
/// the process's limits, or of the way to the disk.
pub(crate) fn failure_of(error: &io::Error) -> ReadFailure {
    use io::ErrorKind::*;
    match (error.kind(), Errno::from_io_error(error)) {
        (NotFound, _) => ReadFailure::Absent,
        (_, Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::NOBUFS))
        | (Interrupted | WouldBlock | TimedOut | NotConnected, _)
        | (NetworkDown | NetworkUnreachable | HostUnreachable, _) => ReadFailure::Unreachable,
        _ => ReadFailure::Damaged,
    }
}

impl Pack {
    pub fn new(number: u64, version: u8, file: File, length: u64) -> Arc<Pack> {
        let (length, synced_bytes) = (AtomicU64::new(length), AtomicU64::new(length));
        let [tainted, drained, set_aside, has_rotted, names_owner, is_swept] = Default::default();
        let gaps = OnceLock::new();
        Arc::new(Pack {
            number,
            version,
            file,
            length,
            synced_bytes,
            tainted,
            drained,
            set_aside,
            gaps,
            has_rotted,
            names_owner,
            is_swept,
            segments: AtomicIsize::new(0),
            records: Mutex::default(),
        })
    }

    fn open(path: &Path, number: u64, version: u8) -> io::Result<Arc<Pack>> {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        Ok(Pack::new(number, version, file, length))
    }

    pub fn count_records(&self, listing: &Listing) {
        let links = listing.links.iter().chain(&listing.candidates).map(|(key, _)| key);
        let mut records = self.records.lock();
        for key in listing.segments.iter().map(|label| &label.key).chain(links) {
            *records.entry(key.table).or_default() += 1;
        }
    }

    pub fn tables(&self) -> Vec<TableId> {
        self.records.lock().keys().copied().collect()
    }

    pub fn records_of(&self, table: TableId) -> u64 {
        self.records.lock().get(&table).copied().unwrap_or(0)
    }

    pub fn length(&self) -> u64 {
        self.length.load(SeqCst)
    }

    pub fn is_tainted(&self) -> bool {
        self.tainted.load(SeqCst)
    }

    /// While any pack does, no sync can vouch for all that is readable.
    pub fn awaits_draining(&self) -> bool {
        self.is_tainted() && !self.drained.load(SeqCst)
    }

    pub fn is_set_aside(&self) -> bool {
        self.set_aside.load(SeqCst)
    }

    pub fn was_ever_synced(&self) -> bool {
        self.synced_bytes.load(SeqCst) > 0
    }

    /// Somebody else has deleted its file, so its bytes last only as long as this process.
    pub fn is_unlinked(&self) -> bool {
        self.file.metadata().is_ok_and(|file| file.nlink() == 0)
    }

    /// From now on the kernel reads no more of it than it is asked for. Scans know better what they will need next.
    pub fn stop_reading_ahead(&self) {
        // It is only advice.
        _ = fadvise(&self.file, 0, None, Advice::Random);
    }

    /// Makes the next reads come from the disk.
    pub fn drop_cached_pages(&self) -> io::Result<()> {
        Ok(fadvise(&self.file, 0, None, Advice::DontNeed)?)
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
    fn write(&self, listing: &mut Listing, segments: &[Bytes]) -> io::Result<(u64, u64)> {
        let offset = self.length();
        listing.synced_bytes = self.synced_bytes.load(SeqCst);
        let (frame, payload_start) = frame::encode(self, offset, listing, segments);
        self.write_at(offset, &frame)?;
        Ok((offset + payload_start as u64, offset + frame.len() as u64))
    }

    fn write_at(&self, end: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, end).inspect_err(|_| {
            // Gives the space back. If this fails too, the next frame overwrites the remains.
            let _ = self.file.set_len(end);
        })
    }
}

impl Place {
    /// Keeps [`Pack::segments`] true as a segment comes or goes.
    pub fn count_segments(&self, change: isize) {
        if let Place::Pack { pack, .. } = self {
            pack.segments.fetch_add(change, SeqCst);
        }
    }

    /// The file that holds the segment, and the segment's offset in it.
    pub fn file<'a>(&'a self, last: &'a mut LastOpened) -> io::Result<(&'a File, u64)> {
        match self {
            Place::Pack { pack, offset } => Ok((&pack.file, *offset)),
            Place::File(own) => {
                let kept = last.0.take().filter(|(opened, _)| Arc::ptr_eq(opened, own));
                let opened = kept.map_or_else(|| own.keep_open().map(|file| (own.clone(), file)), Ok)?;
                Ok((&last.0.insert(opened).1, 0))
            }
            Place::Memory(_) => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    /// `start` counts from the segment's first byte.
    pub fn read(&self, start: u64, length: usize) -> io::Result<Vec<u8>> {
        match self {
            Place::Pack { pack, offset } => pack.read(offset + start, length),
            Place::File(own) => {
                let mut bytes = vec![0; length];
                own.keep_open()?.read_exact_at(&mut bytes, start).map(|()| bytes)
            }
            Place::Memory(bytes) => {
                let bytes = bytes.get(start as usize..start as usize + length);
                bytes.map(<[u8]>::to_vec).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
            }
        }
    }

    /// The places of segments that follow each other in a pack.
    pub fn each<'a>(
        pack: &'a Arc<Pack>,
        mut offset: u64,
        labels: &'a [Label],
    ) -> impl Iterator<Item = Place> {
        labels.iter().map(move |label| {
            let place = Place::Pack { pack: pack.clone(), offset };
            offset += u64::from(label.length);
            place
        })
    }
}

impl Log {
    pub fn open(directory: &Path) -> io::Result<Log> {
        fs::create_dir_all(directory)?;
        let log = Log::view(directory)?;
        let packs = log.packs();
        for pack in &packs {
            // A killed process leaves pages that can be read, and would still be lost with the power.
            pack.tainted.store(pack.file.sync_data().is_err(), SeqCst);
            // So does a sync that failed before, and no later one writes them. Only the disk may be believed.
            pack.drop_cached_pages()?;
            pack.names_owner.store(Owner::of(pack)?.is_some(), SeqCst);
        }
        // The entries of these packs, or else that of the directory, which may be new.
        File::open(directory.join(if packs.is_empty() { ".." } else { "." }))?.sync_all()?;
        Ok(log)
    }

    /// The packs as they are now, for reading only: nothing in them is known to be durable.
    pub fn view(directory: &Path) -> io::Result<Log> {
        let mut packs = Vec::new();
        for (path, number, version) in packs_in(directory)? {
            packs.push(Pack::open(&path, number, version)?);
        }
        packs.sort_by_key(|pack| pack.number);
        let tail = Tail { active: None, next_number: packs.last().map_or(0, |pack| pack.number + 1) };
        Ok(Log {
            directory: directory.into(),
            files: Files::list(directory)?,
            owner: OnceLock::new(),
            written_bytes: AtomicU64::new(0),
            opened: File::open(directory)?,
            packs: Mutex::new(packs),
            tail: Mutex::new(tail),
            syncing: Mutex::default(),
            unsealed: Mutex::default(),
        })
    }

    /// Takes in the packs of its own that have been put back since the start. `prepare` sees each first. Nothing in them is read.
    pub fn take_in_packs(&self, prepare: impl Fn(&Pack)) -> io::Result<()> {
        self.check_directory()?;
        for (path, number, version) in packs_in(&self.directory)? {
            // So that no pack is being made. One that is being deleted loses its file first.
            let mut tail = self.tail();
            if version > FORMAT_VERSION || self.packs.lock().iter().any(|pack| pack.number == number) {
                continue;
            }
            let pack = match Pack::open(&path, number, version) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                pack => pack?,
            };
            if Owner::of(&pack)?.is_none_or(|owner| self.owner.get() == Some(&owner)) {
                prepare(&pack);
                tail.next_number = tail.next_number.max(number + 1);
                let mut packs = self.packs.lock();
                packs.push(pack);
                packs.sort_by_key(|pack| pack.number);
            }
        }
        Ok(())
    }

    /// Fails if the path no longer leads to the directory that was opened, as when a disk has been unmounted.
    /// The files that are there then are not this log's to touch.
    pub fn check_directory(&self) -> io::Result<()> {
        let identity = |directory: fs::Metadata| (directory.dev(), directory.ino());
        if identity(fs::metadata(&self.directory)?) != identity(self.opened.metadata()?) {
            return Err(io::Error::other(
                "another folder has taken its place: restart the worker to use that",
            ));
        }
        Ok(())
    }

    /// It never takes the last `kept_bytes` of the disk.
    pub fn create_temporary(&self, kept_bytes: u64) -> io::Result<Temporary> {
        self.check_directory()?;
        self.files.create(kept_bytes)
    }

    /// A pack ends with the frame that reaches this.
    pub fn full_pack_bytes(&self) -> u64 {
        (self.bytes() / 16).clamp(PACK_BYTES_MIN, PACK_BYTES_MAX)
    }

    /// At most, once a frame of that size is appended, and after packs have been rewritten.
    pub fn largest_pack_bytes(&self, frame_bytes: u64) -> u64 {
        let (full_bytes, packs) = (self.full_pack_bytes(), self.packs.lock());
        let active = packs.last().map(|pack| pack.length()).filter(|length| *length < full_bytes);
        let lengths = packs.iter().map(|pack| pack.length());
        let rewritten = lengths.clone().sum::<u64>().min(full_bytes + REWRITTEN_FRAME_BYTES);
        lengths.fold(rewritten.max(active.unwrap_or(0) + frame_bytes), u64::max)
    }

    pub fn free_bytes(&self) -> u64 {
        files::free_bytes(&self.opened)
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

    /// Writes a frame, unsynced, and returns its pack and the offset of its first segment.
    pub fn append(
        &self,
        tail: &mut Tail,
        listing: &mut Listing,
        segments: &[Bytes],
    ) -> io::Result<(Arc<Pack>, u64)> {
        let full_bytes = self.full_pack_bytes();
        if let Some(pack) =
            tail.active.clone().filter(|pack| pack.length() >= full_bytes || pack.is_tainted())
        {
            self.retire(tail, &pack);
        }
        let pack = match tail.active.clone() {
            Some(pack) => pack,
            None => self.create(tail)?,
        };
        assert!(!pack.is_set_aside(), "only a pack of this run is appended to");
        if pack.length() == 0 {
            let frames = first_frames(&pack, self.owner.get());
            pack.write_at(0, &frames)?;
            pack.length.store(frames.len() as u64, SeqCst);
            pack.names_owner.store(self.owner.get().is_some(), SeqCst);
        }
        let (offset, end) = pack.write(listing, segments)?;
        pack.count_records(listing);
        self.written_bytes.fetch_add(end - pack.length.swap(end, SeqCst), SeqCst);
        Ok((pack, offset))
    }

    fn create(&self, tail: &mut Tail) -> io::Result<Arc<Pack>> {
        self.check_directory()?;
        let number = unused_number(tail.next_number);
        tail.next_number = number + 1;
        let file = File::options()
            .read(true)
            .write(true)
            .create_new(true)
            .open(self.directory.join(name(number, FORMAT_VERSION)))?;
        let pack = Pack::new(number, FORMAT_VERSION, file, 0);
        pack.stop_reading_ahead();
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
            assert!(synced_bytes <= length && goal <= length, "a pack only grows");
            if synced_bytes >= goal || pack.is_tainted() {
                continue;
            }
            pack.file.sync_data().inspect_err(|_| pack.tainted.store(true, SeqCst))?;
            if synced_bytes == 0 {
                self.opened.sync_all()?;
            }
            pack.synced_bytes.store(length, SeqCst);
        }
        let is_synced = |pack: &mut Arc<Pack>| pack.synced_bytes.load(SeqCst) == pack.length();
        let synced: Vec<_> = self.unsealed.lock().extract_if(.., is_synced).collect();
        for pack in synced {
            // Without it the next start only has more to check.
            let _ = pack.write(&mut Listing::default(), &[]);
        }
        Ok(())
    }

    /// The directory is not synced: a pack that comes back holds only garbage and copies.
    pub fn delete(&self, pack: &Arc<Pack>) -> io::Result<()> {
        assert!(!pack.is_set_aside(), "a pack that is set aside must stay");
        self.check_directory()?;
        match fs::remove_file(self.path(pack)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        self.packs.lock().retain(|other| !Arc::ptr_eq(other, pack));
        self.unsealed.lock().retain(|other| !Arc::ptr_eq(other, pack));
        Ok(())
    }

    pub fn path(&self, pack: &Pack) -> PathBuf {
        self.directory.join(name(pack.number, pack.version))
    }

    pub fn path_of(&self, place: &Place) -> PathBuf {
        match place {
            Place::Pack { pack, .. } => self.path(pack),
            Place::File(own) => own.path.to_path_buf(),
            Place::Memory(_) => PathBuf::new(),
        }
    }
}

/// A pack that is missing may be put back, and only under its own number. So numbers come from the clock, and leave gaps
/// even if that has gone back.
fn unused_number(least: u64) -> u64 {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    (now.as_micros() as u64).max(least + u64::from(now.subsec_micros()))
}

/// Only packs of format 1 are named `NUMBER.pack`, because the earliest builds delete such a file if they cannot read it.
fn name(number: u64, version: u8) -> String {
    match version {
        1 => format!("{number:010}.pack"),
        _ => format!("{number:010}.v{version}.pack"),
    }
}

/// Each with its number and its format's version.
fn packs_in(directory: &Path) -> io::Result<Vec<(PathBuf, u64, u8)>> {
    let mut packs = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let parsed = path.file_name().and_then(|name| parse_name(name.to_str()?));
        packs.extend(parsed.map(|(number, version)| (path, number, version)));
    }
    Ok(packs)
}

fn parse_name(name: &str) -> Option<(u64, u8)> {
    let stem = name.strip_suffix(".pack")?;
    let (number, version) = stem.split_once(".v").unwrap_or((stem, "1"));
    Some((number.parse().ok()?, version.parse().ok()?))
}
