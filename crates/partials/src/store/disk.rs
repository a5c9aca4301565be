//! The store's folder: reading records, appending them, and rewriting packs to keep within a budget or to erase.

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use berth_types::Purges;
use parking_lot::Mutex;

use super::index::Index;
use super::pack::{self, Placed, Record};
use crate::key::Key;

/// A pack takes one part in so many of the budget, and as much is left free for rewriting one.
const PACKS_IN_BUDGET: u64 = 16;
const PACK_BYTES: RangeInclusive<u64> = 16 << 10..=64 << 20;
/// Live records take at most this much of a full budget, so that rewriting a pack frees a quarter of it on average.
const LIVE_PERCENT: u64 = 70;
/// Pinned packs stay open, so they grow with the folder.
const PINNED_PACKS: u64 = 32;
const PINNED_PACK_BYTES_MIN: u64 = 4 << 20;
const FRAME_BYTES: usize = 1 << 20;

pub struct Disk {
    folder: PathBuf,
    build: String,
    pub index: Mutex<Index>,
    /// Also the right to change any file.
    writer: Mutex<Writer>,
}

struct Writer {
    /// Never one of an earlier run, whose end may be torn.
    open_pack: Option<u64>,
    next_pack: u64,
    pack_bytes_max: u64,
}

/// What the records on disk may take.
#[derive(Debug, Clone, Copy)]
pub struct Budget {
    pub disk_bytes: u64,
    pub memory_bytes: usize,
}

impl Disk {
    /// Reads only labels. A pack that cannot be read counts as dead, and goes at the first upkeep.
    pub fn open(folder: PathBuf, build: &str) -> Disk {
        let number = |entry: fs::DirEntry| entry.file_name().to_str()?.strip_suffix(".pack")?.parse().ok();
        let mut numbers: Vec<u64> =
            fs::read_dir(&folder).into_iter().flatten().flatten().filter_map(number).collect();
        numbers.sort_unstable();
        let next_pack = numbers.last().map_or(0, |last| last.wrapping_add(1));
        let writer = Mutex::new(Writer { open_pack: None, next_pack, pack_bytes_max: PINNED_PACK_BYTES_MIN });
        let (disk, mut index) =
            (Disk { folder, build: build.into(), index: Mutex::default(), writer }, Index::default());
        for number in numbers {
            let file = File::open(disk.path(number)).ok();
            let labels = file.as_ref().map(|file| pack::labels(file, build)).unwrap_or_default();
            let pack = index.packs.entry(number).or_default();
            pack.bytes = labels.last().map_or(0, |(label, offset)| offset + u64::from(label.length));
            // Nobody knows whose values lie past that, and so when they must be erased.
            _ = File::options().write(true).open(disk.path(number)).and_then(|file| file.set_len(pack.bytes));
            labels.into_iter().for_each(|placed| index.insert(number, placed));
        }
        Disk { index: index.into(), ..disk }
    }

    /// Blocks. A record that is lost or damaged is forgotten.
    pub fn read(&self, key: Key) -> Option<Record> {
        loop {
            let (number, placed) =
                self.index.lock().get(key).map(|entry| (entry.pack, entry.placed.clone()))?;
            if let Some(record) =
                File::open(self.path(number)).ok().and_then(|file| pack::read(&file, &placed))
            {
                return Some(record);
            }
            // It may just have moved.
            let mut index = self.index.lock();
            if is_at(&index, number, &placed) {
                index.remove(key);
            }
        }
    }

    /// Blocks. Erases the records that have a table which `is_purged` since, and writes `new` ones as far as they fit.
    pub fn update(
        &self,
        new: Vec<(Key, Record)>,
        budget: Budget,
        is_purged: &dyn Fn(&Purges) -> bool,
    ) -> io::Result<()> {
        self.compact(99, is_purged)?;
        let writer = &mut *self.writer.lock();
        writer.pack_bytes_max =
            (budget.disk_bytes / PACKS_IN_BUDGET).clamp(*PACK_BYTES.start(), *PACK_BYTES.end());
        let fits = |(_, record): &(Key, Record)| (record.bytes.len() as u64) < budget.disk_bytes / 2;
        let written = frames(new.into_iter().filter(fits)).try_for_each(|frame| {
            self.append(writer, &frame)?;
            self.shrink(writer, budget, is_purged)
        });
        self.shrink(writer, budget, is_purged).and(written)
    }

    /// Blocks. For a folder from which nothing is evicted.
    pub fn pin(&self, key: Key, record: Record) -> io::Result<()> {
        let writer = &mut *self.writer.lock();
        writer.pack_bytes_max = PINNED_PACK_BYTES_MIN.max(self.index.lock().disk_bytes() / PINNED_PACKS);
        self.append(writer, &[(key, record)])
    }

    /// Blocks. Rewrites the packs that are lost or more than so much dead, or that have any record of a purged table.
    pub fn compact(&self, dead_percent_max: u64, is_purged: &dyn Fn(&Purges) -> bool) -> io::Result<()> {
        let writer = &mut *self.writer.lock();
        let packs = Vec::from_iter(self.index.lock().packs.iter().map(|(number, pack)| {
            let mut purges = pack.purges.iter().map(|(&table, &count)| Purges { table, count });
            let is_dead = pack.records == 0 || pack.dead_bytes * 100 > pack.bytes * dead_percent_max;
            (*number, is_dead || purges.any(|purges| is_purged(&purges)))
        }));
        let mut due = packs.into_iter().filter(|(number, is_due)| *is_due || !self.path(*number).exists());
        due.try_for_each(|(number, _)| self.rewrite(writer, number, is_purged))
    }

    fn shrink(
        &self,
        writer: &mut Writer,
        budget: Budget,
        is_purged: &dyn Fn(&Purges) -> bool,
    ) -> io::Result<()> {
        let mut index = self.index.lock();
        while index.memory_bytes() > budget.memory_bytes && index.evict().is_some() {}
        let bytes_max = budget.disk_bytes - budget.disk_bytes / PACKS_IN_BUDGET;
        if index.disk_bytes() <= bytes_max {
            return Ok(());
        }
        let mut live_bytes: u64 = index.packs.values().map(|pack| pack.bytes - pack.dead_bytes).sum();
        while live_bytes >= budget.disk_bytes / 100 * LIVE_PERCENT
            && let Some(evicted) = index.evict()
        {
            live_bytes = live_bytes.saturating_sub(Index::LABEL_BYTES + u64::from(evicted.placed.0.length));
        }
        let mut packs = Vec::from_iter(
            index.packs.iter().map(|(number, it)| (it.dead_bytes * 1000 / it.bytes.max(1), *number)),
        );
        drop(index);
        packs.sort_unstable();
        while self.index.lock().disk_bytes() > bytes_max {
            let Some((_, deadest)) = packs.pop() else { break };
            self.rewrite(writer, deadest, is_purged)?;
        }
        Ok(())
    }

    /// Deletes a pack, even if there is no room to move its live records.
    fn rewrite(
        &self,
        writer: &mut Writer,
        number: u64,
        is_purged: &dyn Fn(&Purges) -> bool,
    ) -> io::Result<()> {
        writer.open_pack.take_if(|open| *open == number);
        if let Ok(file) = File::open(self.path(number)) {
            let mut live = pack::labels(&file, &self.build);
            live.retain(|placed| is_at(&self.index.lock(), number, placed));
            let kept = live.iter().filter(|(label, _)| !label.origin.tables.iter().any(is_purged));
            let kept = kept.filter_map(|placed| Some((placed.0.key, pack::read(&file, placed)?)));
            _ = frames(kept).try_for_each(|frame| self.append(writer, &frame));
            let mut index = self.index.lock();
            live.retain(|placed| is_at(&index, number, placed));
            live.iter().for_each(|(label, _)| drop(index.remove(label.key)));
        }
        remove(&self.path(number))?;
        self.index.lock().forget_pack(number);
        Ok(())
    }

    fn append(&self, writer: &mut Writer, records: &[(Key, Record)]) -> io::Result<()> {
        // After an error it stays taken, since the pack may end in half a frame.
        let open = writer.open_pack.take().and_then(|number| {
            let end =
                Some(self.index.lock().packs[&number].bytes).filter(|end| *end < writer.pack_bytes_max)?;
            Some((number, end, File::options().write(true).open(self.path(number)).ok()?))
        });
        let (number, mut end, file) = match open {
            Some(open) => open,
            None => {
                let number = writer.next_pack;
                writer.next_pack = number.wrapping_add(1);
                // Not its parent too: a worker notices that its data folder is gone.
                _ = fs::create_dir(&self.folder);
                (number, 0, File::create(self.path(number))?)
            }
        };
        let placed =
            pack::append(&file, &mut end, &self.build, records).inspect_err(|_| _ = file.set_len(end));
        let mut index = self.index.lock();
        index.packs.entry(number).or_default().bytes = end;
        placed?.into_iter().for_each(|placed| index.insert(number, placed));
        writer.open_pack = Some(number);
        Ok(())
    }

    pub fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("{number}.pack"))
    }
}

pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn is_at(index: &Index, pack: u64, (label, offset): &Placed) -> bool {
    index.get(label.key).is_some_and(|entry| (entry.pack, entry.placed.1) == (pack, *offset))
}

fn frames(mut records: impl Iterator<Item = (Key, Record)>) -> impl Iterator<Item = Vec<(Key, Record)>> {
    std::iter::from_fn(move || {
        let (mut frame, mut bytes) = (Vec::new(), 0);
        while bytes < FRAME_BYTES
            && let Some(record) = records.next()
        {
            bytes += record.1.bytes.len() + Index::LABEL_BYTES as usize;
            frame.push(record);
        }
        (!frame.is_empty()).then_some(frame)
    })
}
