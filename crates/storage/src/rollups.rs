//! The rollups of materialized views: for a view and a part, or a section of a large one, one derived segment in a file of its own.
//!
//! ```text
//! rollups/ROLLUP-TABLE-BUCKET-SEGMENT-CHECKSUM-SECTION-DELETED
//! rollups/ROLLUP.building      while one is built. Its length counts the runs in a row that have ended meanwhile
//! ```
//!
//! A file's name says all that its rows follow from, so it is never out of date: a part that has changed has another
//! name, and no rollup yet. Any file may be lost, and none is copied between workers.
//!
//! The segment is followed by a *stamp*: a digest of the file's name and of the build that made it, since another may
//! compute a function differently. A file without the right one is made again.
//!
//! Invariant: a rollup is read only in place of the very part that it was made from.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_types::{Bucket, CommitId, ReplicaKey, Result, RollupId, Scan, Table, TableId, WriterId};
use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::contents::Section;
use crate::log::Place;
use crate::log::disk_error;
use crate::log::files::OwnFile;
use crate::log::frame::Label;
use crate::segment::{self, Summary};
use crate::{Contents, Overlap, Part, PartName, Store, StoredName};

/// A part with fewer rows is read about as fast as its rollup would be.
const PART_ROWS_MIN: u64 = 256;
/// Smaller sections would spare more work after a delete, but their rollups would have many of the same groups.
const SECTION_ROWS_MIN: u64 = 65_536;
/// About what is in memory for each open rollup, and for each of its columns. It counts toward the size of the cache.
const RESIDENT_BYTES: usize = 1024;
const RESIDENT_COLUMN_BYTES: usize = 64;
/// What a rollup's segment is labelled with, so that damage to it is put down to no replica.
const NO_TABLE: TableId = TableId(u32::MAX);
const BUILDING: &str = ".building";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RollupKey {
    rollup: RollupId,
    pub replica: ReplicaKey,
    pub part: PartName,
}

pub struct Rollups {
    store: Arc<Store>,
    directory: PathBuf,
    build: String,
    /// Shared while a file is written, so that none is deleted meanwhile.
    writing: RwLock<()>,
    opened: RwLock<FxHashMap<RollupKey, Part>>,
    /// As earlier runs left them.
    interruptions: RwLock<FxHashMap<RollupId, u64>>,
}

/// What one rollup takes.
#[derive(Debug, Clone, Copy)]
pub struct RollupSize {
    pub rows: u64,
    pub bytes: u64,
}

impl RollupKey {
    /// The rollups that a bucket should have, each with what it is made from. Blocks.
    pub fn all(rollup: RollupId, bucket: &Contents) -> impl Iterator<Item = (RollupKey, Part)> {
        let is_ready =
            |part: &&Part| part.section_count(SECTION_ROWS_MIN) == 1 || part.segment.groups().is_ok();
        let sections = bucket.parts().filter(is_ready).flat_map(|part| part.sections(SECTION_ROWS_MIN));
        sections.filter_map(move |part| Some((RollupKey::of(rollup, &part)?, part)))
    }

    /// None if the part is too small to have one.
    fn of(rollup: RollupId, part: &Part) -> Option<RollupKey> {
        (part.stored_rows() >= PART_ROWS_MIN).then(|| RollupKey {
            rollup,
            replica: part.segment.label.key,
            part: part.name(),
        })
    }

    fn file_name(&self) -> String {
        let (ReplicaKey { table, bucket }, PartName { stored, deleted }) = (self.replica, self.part);
        let StoredName { segment, checksum, section: Section { index, count } } = stored;
        let (rollup, table, segment) = (self.rollup.0, table.0, segment.0);
        format!("{rollup:032x}-{table}-{bucket}-{segment:x}-{checksum:x}-{index}of{count}-{deleted:x}")
    }
}

impl Rollups {
    pub fn new(store: Arc<Store>, directory: PathBuf, build: &str) -> Rollups {
        let mark = |entry: fs::DirEntry| {
            let rollup =
                u128::from_str_radix(entry.file_name().to_str()?.strip_suffix(BUILDING)?, 16).ok()?;
            Some((RollupId(rollup), entry.metadata().ok()?.len()))
        };
        let interruptions =
            RwLock::new(fs::read_dir(&directory).into_iter().flatten().flatten().filter_map(mark).collect());
        let (build, writing, opened) = (build.to_owned(), RwLock::default(), RwLock::default());
        Rollups { store, directory, build, writing, opened, interruptions }
    }

    /// For each bucket, the rollups of those of its parts that have one, and its other parts. Together they stand for
    /// all the rows that `scan` wants. Never waits for the disk.
    pub fn divide(&self, rollup: RollupId, buckets: &[Contents], scan: &Scan) -> [Arc<[Contents]>; 2] {
        let times =
            || scan.ranges.iter().filter(|range| scan.definitions[&range.column].kind.arrow().is_temporal());
        let is_wanted = |part: &Part| times().all(|range| part.overlap(range) != Overlap::None);
        let divide = |contents: &Contents| {
            let (mut stored, mut others) = (Vec::new(), Vec::new());
            let sections = contents.for_scans().parts().filter(|part| is_wanted(part));
            for part in sections.flat_map(|part| part.sections(SECTION_ROWS_MIN)).filter(is_wanted) {
                let found =
                    RollupKey::of(rollup, &part).and_then(|key| self.opened.read().get(&key).cloned());
                match found.filter(|found| found.segment.is_sound()) {
                    Some(found) => stored.extend((found.rows > 0).then_some(found)),
                    None => others.push(part),
                }
            }
            (Contents::of(stored), Contents::of(others))
        };
        let (stored, others): (Vec<_>, Vec<_>) = buckets.iter().map(divide).unzip();
        [stored.into(), others.into()]
    }

    /// How many runs of the worker in a row have ended while they built such a rollup.
    pub fn interruptions(&self, rollup: RollupId) -> u64 {
        self.interruptions.read().get(&rollup).copied().unwrap_or(0)
    }

    /// Runs `build` so that the next run knows if this one ends meanwhile. A disk that cannot note that stops nothing.
    pub fn while_building<T>(&self, rollup: RollupId, build: impl FnOnce() -> T) -> T {
        let mark = self.directory.join(mark_name(rollup));
        let marked = fs::create_dir_all(&self.directory).and_then(|()| File::create(&mark));
        _ = marked.and_then(|file| file.set_len(self.interruptions(rollup) + 1));
        let built = build();
        self.interruptions.write().remove(&rollup);
        _ = remove(&mark);
        built
    }

    /// None unless it is open and sound.
    pub fn size(&self, key: &RollupKey) -> Option<RollupSize> {
        let opened = self.opened.read();
        let part = opened.get(key).filter(|part| part.segment.is_sound())?;
        Some(RollupSize { rows: part.stored_rows(), bytes: part.segment.label.length.into() })
    }

    /// Takes up the file that an earlier run left, if it is there. Damage in it is found when it is read.
    pub fn reopen(&self, key: &RollupKey) -> bool {
        !self.opened.read().contains_key(key) && self.open(key).is_ok()
    }

    /// `rows` have the columns of `table`.
    pub fn write(&self, key: &RollupKey, table: &Table, rows: &RecordBatch) -> Result<()> {
        let (bytes, path) = (segment::encode(table, rows)?, self.directory.join(key.file_name()));
        self.store.check_room(crate::Purpose::Growth, bytes.len() as u64)?;
        let write = || {
            let _writing = self.writing.read();
            fs::create_dir_all(&self.directory)?;
            let temporary = path.with_extension("tmp");
            let mut file = File::create(&temporary)?;
            file.write_all(&bytes)?;
            file.write_all(&self.stamp(key))?;
            file.sync_data()?;
            fs::rename(temporary, &path)?;
            self.open(key)
        };
        write().map_err(disk_error)
    }

    fn stamp(&self, key: &RollupKey) -> [u8; blake3::OUT_LEN] {
        blake3::hash(format!("{} {}", self.build, key.file_name()).as_bytes()).into()
    }

    fn open(&self, key: &RollupKey) -> io::Result<()> {
        let path = self.directory.join(key.file_name());
        let (file, mut stamp) = (File::open(&path)?, [0; blake3::OUT_LEN]);
        let length = file.metadata()?.len().saturating_sub(stamp.len() as u64);
        file.read_exact_at(&mut stamp, length)?;
        if stamp != self.stamp(key) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let length = u32::try_from(length).map_err(io::Error::other)?;
        let place = Place::File(Arc::new(OwnFile::at(path)));
        let read = |range: Range<u64>| place.read(range.start, (range.end - range.start) as usize).ok();
        let summary = Summary::read(length.into(), read).ok_or(io::ErrorKind::InvalidData)?;
        let (replica, commit) =
            (ReplicaKey { table: NO_TABLE, ..key.replica }, CommitId { writer: WriterId(0), sequence: 0 });
        let resident_bytes = RESIDENT_BYTES + RESIDENT_COLUMN_BYTES * summary.shape.kinds.len();
        let segment = self.store.segment(
            Label { key: replica, id: key.part.stored.segment, commit, length },
            &place,
            summary,
        );
        segment.charge(resident_bytes);
        let contents = Contents::default().with([segment].into_iter());
        self.opened.write().extend(contents.parts().map(|part| (*key, part.clone())));
        Ok(())
    }

    /// Deletes all but those that are `wanted` or being read.
    pub fn keep_only(&self, wanted: &FxHashSet<RollupKey>) -> io::Result<()> {
        let _alone = self.writing.write();
        self.forget_lost();
        let mut unwanted: Vec<RollupKey> =
            self.opened.read().keys().filter(|key| !wanted.contains(key)).copied().collect();
        let mut opened = self.opened.write();
        unwanted.retain(|key| Arc::strong_count(&opened[key].segment) == 1 && opened.remove(key).is_some());
        drop(opened);
        unwanted.iter().try_for_each(|key| remove(&self.directory.join(key.file_name())))
    }

    /// Where a query has missed one file, others may be gone too.
    fn forget_lost(&self) {
        let is_lost = |key: &RollupKey| !self.directory.join(key.file_name()).exists();
        let damaged = Vec::from_iter(
            self.opened.read().iter().filter(|(_, part)| !part.segment.is_sound()).map(|(key, _)| *key),
        );
        if damaged.iter().any(is_lost) {
            let all = Vec::from_iter(self.opened.read().keys().copied());
            all.into_iter().filter(is_lost).for_each(|key| drop(self.opened.write().remove(&key)));
        }
    }

    /// Deletes the files that are not open: those of an earlier run that nothing has taken up, and half-written ones.
    pub fn sweep(&self, wanted: impl Iterator<Item = RollupId>) -> io::Result<()> {
        let _alone = self.writing.write();
        let known: FxHashSet<String> =
            self.opened.read().keys().map(RollupKey::file_name).chain(wanted.map(mark_name)).collect();
        for entry in fs::read_dir(&self.directory).into_iter().flatten() {
            let entry = entry?;
            if entry.file_name().to_str().is_none_or(|name| !known.contains(name)) {
                remove(&entry.path())?;
            }
        }
        Ok(())
    }
}

impl Store {
    /// The newest rows that it has of each bucket of a table.
    pub fn newest(&self, table: TableId) -> Vec<(Bucket, Contents)> {
        let replicas = self.replicas.read();
        let own = replicas.iter().filter(|(key, _)| key.table == table);
        own.filter_map(|(key, replica)| {
            Some((key.bucket, replica.entries.iter().rev().find_map(|entry| entry.contents.clone())?))
        })
        .collect()
    }
}

fn mark_name(rollup: RollupId) -> String {
    format!("{:032x}{BUILDING}", rollup.0)
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
