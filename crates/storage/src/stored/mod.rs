//! A segment that this worker holds: where its bytes are, and how they become columns again.
//!
//! Little of a large one is in memory. Its [`Outline`] always is, its list of row groups from the first read on, and
//! their directories and columns only while they are in the [cache]. For a sealed file, all of that counts toward the
//! size of the cache.
//!
//! The reads here are for upkeep: they block, give way to queries, and leave no columns in the cache.

pub(crate) mod cache;
pub(crate) mod pages;
pub(crate) mod picking;
pub(crate) mod reads;
pub(crate) mod slots;

use std::cell::OnceCell;
use std::io;
use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, RecordBatch};
use berth_types::{Code, Effect, Error, Operation, ReadFailure, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;

use self::cache::Cache;
use self::pages::Pages;
use self::slots::Slots;
use crate::decoded::Decoded;
use crate::log::Place;
use crate::log::failure_of;
use crate::log::frame::Label;
use crate::prefetch::prefetch;
use crate::segment::directory::Directory;
use crate::segment::parquet::overlong::OverlongRow;
use crate::segment::{Extent, Form, GROUP_BYTES_MAX, GroupSummary, Located, Outline, Shape, Summary};
use crate::select::Rows;
use crate::zone::Zone;

static NEXT_SERIAL: AtomicU64 = AtomicU64::new(0);

pub(crate) struct Segment {
    groups: OnceLock<SmallVec<[Group; 1]>>,
    pub label: Label,
    pub shape: Arc<Shape>,
    pub form: Form,
    pub effect: Option<Box<Effect>>,
    /// No other segment has it, nor another copy of this one, while the process runs.
    pub serial: u64,
    pub rows: u64,
    pub arrow_bytes: u64,
    pub group_count: u32,
    /// See [`Summary::digest`].
    pub digest: u32,
    /// See [`Outline::never_null`].
    pub never_null: Option<usize>,
    /// Changes when its pack is rewritten.
    pub place: Mutex<Place>,
    /// It failed a check. It stays on disk until a good copy replaces it, but completes no link.
    pub damaged: AtomicBool,
    /// See [`Store::verify_staged`](crate::Store::verify_staged).
    pub verified: AtomicBool,
    pub warmed: AtomicBool,
    /// Some of its tombstones have found no row, and that has been reported.
    pub has_strays: AtomicBool,
    /// See [`Store::take_check_progress`](crate::Store::take_check_progress).
    pub was_sought: AtomicBool,
    /// Of an insert that was found to have no key twice: the zones of its key's columns, each with its column.
    pub key_zones: OnceLock<Box<[(usize, Zone)]>>,
    /// As Arrow, once a seal has written or measured it.
    pub longest_row_bytes: OnceLock<u64>,
    sort_zone: Zone,
    dates: Box<[(usize, Zone)]>,
    charged_bytes: AtomicUsize,
    cache: Arc<Cache>,
}

/// One of a segment's row groups.
pub(crate) struct Group {
    pub rows: usize,
    /// In the segment.
    pub first_row: usize,
    /// Of the first column that it is sorted by.
    pub sort_zone: Zone,
    pub slots: Slots,
    pub directory: Located,
}

/// A directory, for as long as a reader needs it.
#[derive(Clone)]
pub(crate) enum Held<'a> {
    Resident(&'a Directory),
    Paged(Arc<Directory>),
}

impl Deref for Held<'_> {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        match self {
            Held::Resident(directory) => directory,
            Held::Paged(directory) => directory,
        }
    }
}

impl Group {
    #[inline]
    pub fn resident_directory(&self) -> Option<&Directory> {
        if let Located::Here(directory) = &self.directory { Some(directory) } else { None }
    }

    fn all(summaries: Vec<GroupSummary>) -> SmallVec<[Group; 1]> {
        let mut rows_before = 0;
        let group = |GroupSummary { rows, sort_zone, directory }| {
            let (first_row, rows) = (rows_before, rows as usize);
            rows_before += rows;
            Group { rows, first_row, sort_zone, slots: Slots::default(), directory }
        };
        summaries.into_iter().map(group).collect()
    }
}

impl Segment {
    /// It reads nothing. `shape` is equal to the outline's, and shared.
    pub fn outlined(
        label: Label,
        place: Place,
        outline: Outline,
        shape: Arc<Shape>,
        cache: Arc<Cache>,
    ) -> Segment {
        place.count_segments(1);
        Segment {
            groups: OnceLock::new(),
            label,
            shape,
            form: outline.form,
            effect: None,
            serial: NEXT_SERIAL.fetch_add(1, Relaxed),
            rows: outline.rows,
            arrow_bytes: outline.arrow_bytes,
            group_count: outline.groups,
            digest: outline.digest,
            never_null: outline.never_null,
            place: Mutex::new(place),
            damaged: AtomicBool::new(false),
            verified: AtomicBool::new(false),
            warmed: AtomicBool::new(false),
            has_strays: AtomicBool::new(false),
            was_sought: AtomicBool::new(false),
            key_zones: OnceLock::new(),
            longest_row_bytes: OnceLock::new(),
            sort_zone: outline.sort_zone,
            dates: outline.dates,
            charged_bytes: AtomicUsize::new(0),
            cache,
        }
    }

    pub fn new(
        label: Label,
        place: Place,
        summary: Summary,
        shape: Arc<Shape>,
        cache: Arc<Cache>,
    ) -> Segment {
        let mut segment = Segment::outlined(label, place, summary.outline(), shape, cache);
        segment.effect = summary.effect.map(Box::new);
        segment.groups.get_or_init(|| Group::all(summary.groups));
        segment
    }

    pub fn is_sound(&self) -> bool {
        !self.damaged.load(Relaxed)
    }

    pub fn adds_rows(&self) -> bool {
        self.effect
            .as_ref()
            .is_none_or(|effect| matches!(effect.operation, Operation::Insert | Operation::Upsert))
    }

    /// Whether it deletes by time, as a retention or a drop of partitions does.
    pub fn is_expiry(&self) -> bool {
        self.effect
            .as_ref()
            .is_some_and(|effect| matches!(effect.operation, Operation::Expire | Operation::DropPartitions))
    }

    pub fn deletes_rows(&self) -> bool {
        self.effect.as_ref().is_some_and(|effect| effect.operation != Operation::Insert)
    }

    /// Whether it is tombstones of a table without a key.
    pub fn deletes_by_value(&self) -> bool {
        self.effect.as_ref().is_some_and(|it| it.operation == Operation::Delete && !it.key.is_unique)
    }

    /// Whether it is tombstones with versions.
    pub fn is_marker(&self) -> bool {
        !self.adds_rows() && self.effect.as_ref().is_some_and(|effect| effect.key.version.is_some())
    }

    pub fn sort_zone(&self) -> Zone {
        self.sort_zone
    }

    /// Holds all of a column's values. It reads nothing, and so may be far too wide.
    pub fn known_zone(&self, column: usize) -> Zone {
        let resident = |group: &Group| Some(group.resident_directory()?.chunks.get(column)?.zone);
        let joined =
            || self.groups.get()?.iter().try_fold(Zone::NONE, |all, own| Some(all.join(resident(own)?)));
        match self.date_zone(column) {
            _ if self.shape.sort_by.first() == Some(&column) => self.sort_zone,
            Some(zone) => zone,
            None => joined().unwrap_or(Zone::ALL),
        }
    }

    /// If its outline has one for the column.
    pub fn date_zone(&self, column: usize) -> Option<Zone> {
        self.dates.iter().find(|(own, _)| *own == column).map(|(_, zone)| *zone)
    }

    /// What names it and rules it out.
    pub fn prefetch_outline(&self) {
        prefetch(&self.serial);
        prefetch(&self.arrow_bytes);
        prefetch(&self.dates);
    }

    pub fn prefetch_dates(&self) {
        prefetch(&*self.dates);
    }

    pub fn prefetch_groups(&self) {
        prefetch(&self.groups);
    }

    /// Whether its list of row groups is in memory.
    #[inline]
    pub fn is_listed(&self) -> bool {
        self.groups.get().is_some()
    }

    /// The first call for an outlined segment waits for the disk.
    pub fn groups(&self) -> Result<&[Group]> {
        let list = || self.parse(Segment::read, |read| self.list_with(read));
        self.groups.get().map_or_else(list, |groups| Ok(groups))
    }

    /// For those who have had the index from [`Segment::groups`].
    #[inline]
    pub fn group(&self, index: usize) -> &Group {
        &self.groups.get().expect("a row group's index comes from the list of them")[index]
    }

    /// `read` gives a range of its bytes.
    pub fn list_with<B: AsRef<[u8]>>(&self, read: impl Fn(Range<u64>) -> Option<B>) -> Result<&[Group]> {
        let summary = self.summary(read)?;
        Ok(self.groups.get_or_init(|| {
            self.charge(summary.groups.len() * size_of::<Group>());
            Group::all(summary.groups)
        }))
    }

    /// Takes room in the cache for as long as the segment lives.
    pub fn charge(&self, bytes: usize) {
        self.charged_bytes.fetch_add(bytes, Relaxed);
        self.cache.used_bytes.fetch_add(bytes, Relaxed);
    }

    fn summary<B: AsRef<[u8]>>(&self, read: impl Fn(Range<u64>) -> Option<B>) -> Result<Summary> {
        let summary = Summary::read(self.length(), read).filter(|summary| summary.digest() == self.digest);
        summary.ok_or_else(|| self.damage(0..self.length(), "its summary cannot be read"))
    }

    pub fn length(&self) -> u64 {
        self.label.length.into()
    }

    /// All of it, in memory.
    pub fn checked_bytes(&self) -> Result<Bytes> {
        let bytes = self.read(0..self.length())?;
        self.check_with(|range| bytes.get(range.start as usize..range.end as usize))?;
        Ok(bytes.into())
    }

    pub fn check_with<B: AsRef<[u8]>>(&self, read: impl Fn(Range<u64>) -> Option<B>) -> Result<()> {
        match self.summary(&read)?.damaged_ranges(read).into_iter().next() {
            Some(range) => Err(self.damage(range, "a checksum does not match")),
            None => Ok(()),
        }
    }

    /// One that has to be read stays in the cache.
    pub fn directory(self: &Arc<Self>, group: usize) -> Result<Held<'_>> {
        self.directory_through(group, Segment::read)
    }

    fn directory_through(
        self: &Arc<Self>,
        group: usize,
        read: fn(&Segment, Range<u64>) -> Result<Vec<u8>>,
    ) -> Result<Held<'_>> {
        let own = &self.groups()?[group];
        let extent = match &own.directory {
            Located::Here(directory) => return Ok(Held::Resident(directory)),
            Located::At(extent) => extent,
        };
        let cached = own.slots.lock().shared_directory();
        cached
            .map_or_else(|| self.add_directory(group, extent, &read(self, extent.range())?), Ok)
            .map(Held::Paged)
    }

    /// `bytes` are what the disk gave for `extent`. Hold no row group's columns meanwhile.
    pub fn add_directory(
        self: &Arc<Self>,
        group: usize,
        extent: &Extent,
        bytes: &[u8],
    ) -> Result<Arc<Directory>> {
        let directory =
            extent.parse(bytes).ok_or_else(|| self.damage(extent.range(), "a checksum does not match"));
        let directory = Arc::new(directory?);
        self.cache.insert_directory(self, group, Arc::clone(&directory));
        Ok(directory)
    }

    /// Whether it may be one row that is longer than a row group should be.
    pub fn may_be_overlong(&self, group: &Group) -> bool {
        group.rows == 1 && self.arrow_bytes > GROUP_BYTES_MAX
    }

    /// It reads Parquet's footer, if there may be any.
    pub fn overlong_rows(&self) -> Result<Vec<OverlongRow>> {
        if !self.groups()?.iter().any(|group| self.may_be_overlong(group)) {
            return Ok(Vec::new());
        }
        let Some(extent) = self.parse(Segment::read, |read| self.summary(read))?.footer else {
            return Ok(Vec::new());
        };
        match self.read(extent.range())? {
            footer if extent.matches(&footer) => OverlongRow::all(&footer),
            _ => Err(self.damage(extent.range(), "a checksum does not match")),
        }
    }

    /// Of one row group, in the cache's form.
    pub fn decode_columns(self: &Arc<Self>, group: usize, columns: &[usize]) -> Result<Vec<Decoded>> {
        let all = Rows::Run(0..self.groups()?[group].rows);
        let (directory, pages) = self.fetch(group, columns, &all)?;
        columns.iter().map(|column| pages.decode(self, &directory, *column, &all)).collect()
    }

    /// Gives `take` every column of one row group in turn, whole.
    pub fn each_column(self: &Arc<Self>, group: usize, mut take: impl FnMut(usize, &Decoded)) -> Result<()> {
        let all = Rows::Run(0..self.groups()?[group].rows);
        let columns = SmallVec::<[usize; 32]>::from_iter(0..self.shape.kinds.len());
        let (directory, pages) = self.fetch(group, &columns, &all)?;
        columns
            .into_iter()
            .try_for_each(|column| pages.decode(self, &directory, column, &all).map(|it| take(column, &it)))
    }

    /// Of one row group, with the segment's own types.
    pub fn read_columns(
        self: &Arc<Self>,
        group: usize,
        columns: &[usize],
        rows: &Rows,
    ) -> Result<Vec<ArrayRef>> {
        let (directory, pages) = self.fetch(group, columns, rows)?;
        columns.iter().map(|column| pages.decode_to_arrow(self, &directory, *column, rows)).collect()
    }

    pub fn read_rows(self: &Arc<Self>, group: usize, rows: &Rows) -> Result<RecordBatch> {
        let columns = self.read_columns(group, &Vec::from_iter(0..self.shape.kinds.len()), rows)?;
        RecordBatch::try_new(self.shape.schema(), columns).map_err(Error::internal)
    }

    pub fn read_group(self: &Arc<Self>, group: usize) -> Result<RecordBatch> {
        self.read_rows(group, &Rows::Run(0..self.groups()?[group].rows))
    }

    /// All its rows in order, a row group at a time.
    pub fn batches(self: &Arc<Self>) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        let segment = self.clone();
        (0..self.group_count as usize).map(move |group| segment.read_group(group))
    }

    fn fetch(self: &Arc<Self>, group: usize, columns: &[usize], rows: &Rows) -> Result<(Held<'_>, Pages)> {
        let (directory, mut pages) = (self.directory(group)?, Pages::default());
        for run in pages.lacking(self.form, &directory, columns.iter().copied(), rows) {
            pages.add(self, &directory, run.clone(), self.read(directory.bytes_of(run))?)?;
        }
        if self.form == Form::Parquet && self.may_be_overlong(self.group(group)) {
            self.cache.check_row_fits(self.label.key, pages.bytes_while_decoded())?;
        }
        Ok((directory, pages))
    }

    /// Unchecked.
    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let place = self.place.lock().clone();
        self.cache.disk.read_in_background(&place, range.clone()).map_err(|error| self.unread(range, error))
    }

    pub fn read_at_once(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let (place, length) = (self.place.lock().clone(), range.end - range.start);
        self.cache.disk.read_bytes.fetch_add(length, Relaxed);
        place.read(range.start, length as usize).map_err(|error| self.unread(range, error))
    }

    /// Runs a parser that takes bytes which it does not get for damage. If a read has failed, that is the error.
    pub fn parse<T>(
        &self,
        read: fn(&Segment, Range<u64>) -> Result<Vec<u8>>,
        parse: impl FnOnce(&dyn Fn(Range<u64>) -> Option<Vec<u8>>) -> Result<T>,
    ) -> Result<T> {
        let failed = OnceCell::new();
        let parsed = parse(&|range| read(self, range).map_err(|error| failed.set(error)).ok());
        parsed.map_err(|error| failed.into_inner().unwrap_or(error))
    }

    /// For a read of `range` that has failed.
    pub fn unread(&self, range: Range<u64>, error: io::Error) -> Error {
        match failure_of(&error) {
            failure @ ReadFailure::Unreachable => {
                let key = self.label.key;
                Code::Unavailable
                    .error(format!("a replica of {key} cannot be read now: {error}"))
                    .of_read(failure)
            }
            failure @ (ReadFailure::Absent | ReadFailure::Damaged) => {
                self.damage(range, error).of_read(failure)
            }
        }
    }

    pub fn damage(&self, range: Range<u64>, cause: impl std::fmt::Display) -> Error {
        let (key, Range { start, end }) = (self.label.key, range);
        Code::Unavailable
            .error(format!("a replica of {key} is damaged, in bytes {start} to {end} of a segment: {cause}"))
            .of_read(ReadFailure::Damaged)
    }
}

/// Whether an error in reading a segment shows that it needs a good copy.
pub(crate) fn calls_for_repair(error: &Error) -> bool {
    match error.read_failure {
        Some(ReadFailure::Absent | ReadFailure::Damaged) => true,
        Some(ReadFailure::Unreachable) => false,
        // It was read, and then not decoded.
        None => error.code != Code::OutOfMemory,
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.place.get_mut().count_segments(-1);
        self.cache.uncharge(*self.charged_bytes.get_mut());
        self.groups.get_mut().into_iter().flatten().for_each(|group| self.cache.release(&mut group.slots));
    }
}
