//! The rollups of materialized views: for a view and a part, or a section of a large one, one derived segment.
//!
//! They are records like any other, but *pinned*: they have packs of their own, from which nothing is evicted, and scans
//! read them there in place.
//!
//! ```text
//! rollups/N.pack
//! rollups/ROLLUP.building      while one is built. Its length counts the runs in a row that have ended meanwhile
//! ```
//!
//! Invariant: a rollup is read only in place of the very part that it was made from. Its key names that part's deleted rows.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_storage::{Contents, DerivedFile, Part, PartName, Span, Store, disk_error, segment};
use berth_types::{Code, Purges, ReplicaKey, Result, RollupId, Scan, Table};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::key::Key;
use crate::store::{Disk, Origin, Record, remove};

/// A part with fewer rows is read about as fast as its rollup would be.
const PART_ROWS_MIN: u64 = 256;
/// Smaller sections would spare more work after a delete, but their rollups would have many of the same groups.
const SECTION_ROWS_MIN: u64 = 65_536;
/// A pack is rewritten once this much of it is dead.
const DEAD_PERCENT_MAX: u64 = 33;
const BUILDING: &str = ".building";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub struct RollupKey {
    rollup: RollupId,
    pub replica: ReplicaKey,
    pub part: PartName,
}

pub struct Rollups {
    store: Arc<Store>,
    directory: PathBuf,
    disk: Disk,
    /// By the number of the pack. Also held while rollups are opened or moved.
    files: Mutex<FxHashMap<u64, DerivedFile>>,
    /// Each with the pack that it is read from.
    opened: RwLock<FxHashMap<RollupKey, (Part, u64)>>,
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
        let is_ready = |part: &&Part| part.section_count(SECTION_ROWS_MIN) == 1 || part.list();
        let sections = bucket.parts().filter(is_ready).flat_map(|part| part.sections(SECTION_ROWS_MIN));
        sections.filter_map(move |part| Some((RollupKey::of(rollup, &part)?, part)))
    }

    /// None if the part is too small to have one.
    fn of(rollup: RollupId, part: &Part) -> Option<RollupKey> {
        (part.stored_rows() >= PART_ROWS_MIN).then(|| RollupKey {
            rollup,
            replica: part.replica(),
            part: part.name(),
        })
    }

    /// It follows the segment in its record. That is never read whole, so no checksum shows whose rollup it is.
    fn stamp(&self) -> [u8; 8] {
        Key::of(self).short().to_le_bytes()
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
        let disk = Disk::open(directory.clone(), build);
        Rollups { store, directory, disk, files: Mutex::default(), opened: RwLock::default(), interruptions }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk.index.lock().disk_bytes()
    }

    /// For each bucket, the rollups of those of its parts that have one, and its other parts. Together they stand for
    /// all the rows that `scan` wants. Never waits for the disk.
    pub fn divide(&self, rollup: RollupId, buckets: &[Contents], scan: &Scan) -> [Arc<[Contents]>; 2] {
        let times =
            || scan.ranges.iter().filter(|range| scan.definitions[&range.column].kind.arrow().is_temporal());
        let is_wanted = |part: &Part| {
            times().all(|range| part.known_span(Some(range.column)).overlaps(&Span::around(range)))
        };
        let divide = |contents: &Contents| {
            let (mut stored, mut others) = (Vec::new(), Vec::new());
            let sections = contents.for_scans().parts().filter(|part| is_wanted(part));
            for part in sections.flat_map(|part| part.sections(SECTION_ROWS_MIN)).filter(is_wanted) {
                match RollupKey::of(rollup, &part).and_then(|key| self.sound(&key)) {
                    Some(found) => stored.extend((found.stored_rows() > 0).then_some(found)),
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
        self.sound(key).map(|part| RollupSize { rows: part.stored_rows(), bytes: part.stored_bytes() })
    }

    /// Takes up what an earlier run left, if it is there. Damage in it is found when it is read.
    pub fn reopen(&self, key: &RollupKey) -> bool {
        let is_open = self.opened.read().contains_key(key);
        !is_open && self.open(key, &mut self.files.lock()).is_some()
    }

    /// `rows` have the columns of `table`.
    pub fn write(&self, key: &RollupKey, table: &Table, rows: &RecordBatch) -> Result<()> {
        let bytes = [&segment::encode(table, rows)?[..], &key.stamp()].concat();
        self.store.check_room_for_file(bytes.len() as u64)?;
        // A purge outdates the rollups that it bears on, and leaves the others.
        let origin =
            Origin { summary: 0, tables: vec![Purges { table: key.replica.table, count: u32::MAX }] };
        self.disk
            .pin(Key::of(key), Record { bytes: bytes.into(), cost_us: 0, origin: origin.into() })
            .map_err(disk_error)?;
        self.open(key, &mut self.files.lock())
            .ok_or_else(|| Code::Unavailable.error("a rollup was lost as it was written"))
    }

    /// Gives up all that are open and not `wanted`. With `erases`, no byte of any that was given up stays on the disk.
    pub fn keep_only(
        &self,
        wanted: &FxHashSet<RollupKey>,
        erases: bool,
        is_purged: &dyn Fn(&Purges) -> bool,
    ) -> io::Result<()> {
        let files = &mut *self.files.lock();
        let unwanted = Vec::from_iter(self.opened.read().keys().filter(|key| !wanted.contains(key)).copied());
        for key in unwanted {
            self.opened.write().remove(&key);
            self.disk.index.lock().remove(Key::of(&key));
        }
        let outcome = self.disk.compact(if erases { 0 } else { DEAD_PERCENT_MAX }, is_purged);
        let count = files.len();
        files.retain(|pack, _| self.disk.index.lock().packs.contains_key(pack));
        if files.len() < count {
            let has_moved =
                |(key, (_, pack)): (&RollupKey, &(Part, u64))| (!files.contains_key(pack)).then_some(*key);
            let moved = Vec::from_iter(self.opened.read().iter().filter_map(has_moved));
            for key in moved.iter().filter(|key| self.open(key, files).is_none()) {
                self.opened.write().remove(key);
            }
        }
        outcome
    }

    /// Gives up what an earlier run left and nothing has taken up, and deletes any file that is neither a pack nor a mark.
    pub fn sweep(
        &self,
        views: impl Iterator<Item = RollupId>,
        wanted: &FxHashSet<RollupKey>,
    ) -> io::Result<()> {
        let (wanted, mut index) = (FxHashSet::from_iter(wanted.iter().map(Key::of)), self.disk.index.lock());
        let keys = Vec::from_iter(index.entries().map(|entry| entry.placed.0.key));
        keys.into_iter().filter(|key| !wanted.contains(key)).for_each(|key| drop(index.remove(key)));
        drop(index);
        let marks = FxHashSet::from_iter(views.map(mark_name));
        for entry in fs::read_dir(&self.directory).into_iter().flatten() {
            let entry = entry?;
            if entry.file_name().to_str().is_none_or(|name| !name.ends_with(".pack") && !marks.contains(name))
            {
                remove(&entry.path())?;
            }
        }
        Ok(())
    }

    fn sound(&self, key: &RollupKey) -> Option<Part> {
        self.opened.read().get(key).map(|(part, _)| part).filter(|part| part.is_sound()).cloned()
    }

    fn open(&self, key: &RollupKey, files: &mut FxHashMap<u64, DerivedFile>) -> Option<()> {
        let (pack, (label, offset)) =
            self.disk.index.lock().get(Key::of(key)).map(|it| (it.pack, it.placed.clone()))?;
        let (file, mut stamp) = (File::open(self.disk.path(pack)).ok()?, [0; 8]);
        let length = label.length.checked_sub(stamp.len() as u32)?;
        file.read_exact_at(&mut stamp, offset + u64::from(length)).ok().filter(|()| stamp == key.stamp())?;
        let file = files.entry(pack).or_insert_with(|| file.into());
        let part = self.store.open_derived(file, offset, length, (key.replica.bucket, key.part.stored))?;
        self.opened.write().insert(*key, (part, pack));
        Some(())
    }
}

fn mark_name(rollup: RollupId) -> String {
    format!("{:032x}{BUILDING}", rollup.0)
}
