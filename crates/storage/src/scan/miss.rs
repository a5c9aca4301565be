//! Reads a row group that lacks some wanted column in the cache, by late materialisation.
//!
//! A *miss* is one such visit. It goes through these steps, and each reads only the pages that hold the rows which are
//! still wanted:
//!
//! ```text
//! directory ─► zones, fences ─► the sort column ─► one check's column, then the next ─► the other columns
//! ```
//!
//! A step whose pages are not in the kernel's cache asks the disk for them, and the miss *waits*, while the scan goes on
//! with other row groups. It holds no lock meanwhile, and takes up the same step again.
//!
//! Invariant: a miss's rows only become fewer, so whatever it has decoded holds all the rows that it still wants.

use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use berth_types::Result;
use smallvec::SmallVec;

use super::filter::{Filter, Visit};
use crate::Part;
use crate::batches::{Batches, Selected};
use crate::bloom::Bloom;
use crate::decoded::{Decoded, in_table, is_presence};
use crate::disk::{DiskAccount, Reply};
use crate::log::{LastOpened, Place};
use crate::segment::directory::Directory;
use crate::segment::{Form, Located};
use crate::select::{Rows, Selection, overlap};
use crate::stored::Segment;
use crate::stored::cache::{Admission, Cache, Draws};
use crate::stored::pages::Pages;
use crate::stored::reads::{DIRECTORY, counter_of};
use crate::tally::Tally;

/// Buffers are kept from one miss to the next up to this much.
const SPARE_BYTES_MAX: usize = 256 << 10;

type OwnColumns = Vec<(usize, Decoded)>;

/// What a scan reads with.
pub(super) struct Reader {
    pub cache: Arc<Cache>,
    pub account: Arc<DiskAccount>,
    pub tally: Tally,
    last_opened: LastOpened,
    draws: Draws,
    /// These two spare each miss its allocations, and the zeroing of what it reads into.
    spare_columns: OwnColumns,
    spare_buffers: Vec<Vec<u8>>,
    /// These two are added to the store's counts now and then, since all cores share those.
    read_bytes: u64,
    decoded_columns: u64,
}

#[derive(Default)]
pub(super) struct Miss {
    /// Its pages, those that it has asked for, and its columns.
    pub held_bytes: usize,
    pub group: usize,
    /// Those of its rows that indexes leave.
    indexed_rows: Range<usize>,
    /// Unless it is resident.
    directory: Option<Arc<Directory>>,
    pages: Pages,
    /// Each with the pages that it brings, or with none if it brings the directory.
    replies: Vec<(Option<Range<usize>>, Reply)>,
    /// Of the columns that it has needed.
    counters: u64,
    /// None until the directory has been seen.
    progress: Option<Progress>,
    /// While it waits: what it has decoded, and the picks of its rows.
    paused: Option<(OwnColumns, Vec<u32>)>,
}

struct Progress {
    rows: Selection,
    is_exact: bool,
    admission: Admission,
    is_narrowed: bool,
    /// By their numbers.
    checks_made: SmallVec<[usize; 4]>,
}

/// A miss, while it runs.
struct Step<'a> {
    reader: &'a mut Reader,
    segment: &'a Segment,
    directory: &'a Directory,
    pages: &'a mut Pages,
    replies: &'a mut Vec<(Option<Range<usize>>, Reply)>,
    counters: &'a mut u64,
    admission: Admission,
}

impl Reader {
    pub fn new(cache: Arc<Cache>) -> Reader {
        Reader {
            draws: cache.draws(),
            spare_columns: Vec::new(),
            spare_buffers: Vec::new(),
            cache,
            account: Arc::default(),
            tally: Tally::default(),
            last_opened: LastOpened::default(),
            read_bytes: 0,
            decoded_columns: 0,
        }
    }

    /// Whenever the scan gives its thread back. Thousands of paused ones must not each keep a file open.
    pub fn pause(&mut self) {
        self.last_opened = LastOpened::default();
        if self.read_bytes > 0 || self.decoded_columns > 0 {
            self.cache.disk.read_bytes.fetch_add(take(&mut self.read_bytes), Relaxed);
            self.cache.misses.fetch_add(take(&mut self.decoded_columns), Relaxed);
        }
    }

    pub fn spare_bytes(&self) -> usize {
        self.spare_buffers.iter().map(Vec::capacity).sum()
    }

    /// The bytes, or else the promise of them.
    pub fn read(&mut self, place: &Place, range: Range<u64>) -> Result<Vec<u8>, Reply> {
        self.read_bytes += range.end - range.start;
        let mut bytes = self.buffer((range.end - range.start) as usize);
        match self.cache.disk.read((place, &mut self.last_opened), range, &self.account, &mut bytes) {
            Ok(()) => Ok(bytes),
            Err(reply) => {
                self.keep([bytes]);
                Err(reply)
            }
        }
    }

    /// As [`Disk::poll`](crate::disk::Disk::poll).
    pub fn poll(&mut self, reply: &mut Reply, context: Option<&mut Context>) -> Poll<io::Result<Vec<u8>>> {
        let mut bytes = self.buffer(reply.buffer_bytes());
        match self.cache.disk.poll((reply, &mut self.last_opened), &self.account, &mut bytes, context) {
            Poll::Ready(read) => Poll::Ready(read.map(|()| bytes)),
            Poll::Pending => {
                self.keep([bytes]);
                Poll::Pending
            }
        }
    }

    fn buffer(&mut self, length: usize) -> Vec<u8> {
        let fitting =
            self.spare_buffers.iter().position(|spare| (length..=2 * length).contains(&spare.capacity()));
        // The same column of the next row group may be a little longer.
        let new = || Vec::with_capacity(length + length.min(SPARE_BYTES_MAX) / 4);
        fitting.map_or_else(new, |at| self.spare_buffers.swap_remove(at))
    }

    fn keep(&mut self, buffers: impl IntoIterator<Item = Vec<u8>>) {
        self.spare_buffers.splice(..0, buffers.into_iter().filter(|buffer| buffer.capacity() > 0));
        let mut bytes = 0;
        self.spare_buffers.retain(|spare| {
            bytes += spare.capacity().max(SPARE_BYTES_MAX / 32);
            bytes <= SPARE_BYTES_MAX
        });
    }
}

impl Miss {
    pub fn new(group: usize, indexed_rows: Range<usize>) -> Miss {
        Miss { group, indexed_rows, ..Miss::default() }
    }

    /// Takes in what the disk has answered, and is ready once that is all. It waits only with a `context`.
    pub fn poll_replies(
        &mut self,
        segment: &Arc<Segment>,
        reader: &mut Reader,
        mut context: Option<&mut Context>,
    ) -> Poll<Result<()>> {
        while let Some((_, reply)) = self.replies.last_mut() {
            let bytes = ready!(reader.poll(reply, context.as_deref_mut()));
            let (run, _) = self.replies.pop().expect("it was just polled");
            match (run, &segment.group(self.group).directory) {
                (None, Located::At(extent)) => {
                    let bytes = bytes.map_err(|error| segment.unread(extent.range(), error))?;
                    self.directory = Some(segment.add_directory(self.group, extent, &bytes)?);
                }
                (run, _) => {
                    let resident = segment.group(self.group).resident_directory();
                    let (directory, run) =
                        resident.or(self.directory.as_deref()).zip(run).expect("it names pages");
                    let bytes =
                        bytes.map_err(|error| segment.unread(directory.bytes_of(run.clone()), error))?;
                    self.pages.add(segment, directory, run, bytes)?;
                }
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Goes as far as it can, and is pending if it must wait for [`Miss::poll_replies`]. Hold no row group's columns
    /// meanwhile.
    pub fn run(
        &mut self,
        part: &Part,
        filter: &mut Filter,
        batches: &mut Batches,
        reader: &mut Reader,
    ) -> Poll<Result<()>> {
        let (segment, group) = (&part.segment, part.segment.group(self.group));
        let mut columns = group.slots.lock();
        if self.progress.is_none() && filter.is_ruled_out_by_bloom(group, &columns) {
            return Poll::Ready(Ok(()));
        }
        if let (Located::At(extent), None) = (&group.directory, &self.directory) {
            self.directory =
                columns.shared_directory().inspect(|_| group.slots.reads.count(DIRECTORY, filter.epoch));
            if self.directory.is_none() {
                drop(columns);
                let read = reader.read(&segment.place.lock(), extent.range());
                let Ok(bytes) = read.map_err(|reply| self.replies.push((None, reply))) else {
                    return Poll::Pending;
                };
                self.directory = Some(segment.add_directory(self.group, extent, &bytes)?);
                columns = group.slots.lock();
            }
        }
        let directory = group.resident_directory().or(self.directory.as_deref()).expect("it has been read");
        let mut progress = match self.progress.take() {
            Some(progress) => progress,
            None if !filter.may_match(directory, true) => return Poll::Ready(Ok(())),
            None => {
                filter.prefetch_pages(directory);
                let rows = overlap(filter.fenced(part, group, directory), self.indexed_rows.clone());
                filter.begin_window();
                let bytes = filter.share_of(segment, segment.arrow_bytes) as usize;
                let admission = reader.cache.admits(
                    (segment, group, directory),
                    (&filter.wanted, rows.len(), bytes),
                    (&mut reader.draws, filter.epoch),
                );
                Progress {
                    rows: Selection::of(rows),
                    is_exact: true,
                    admission,
                    is_narrowed: false,
                    checks_made: SmallVec::new(),
                }
            }
        };
        let own = match self.paused.take() {
            Some((decoded, picks)) => {
                filter.picks = picks;
                decoded
            }
            None => take(&mut reader.spare_columns),
        };

        let mut visit = Visit::new(part, group, columns.with_own(own), progress.rows.clone());
        let (pages, replies, counters, admission) =
            (&mut self.pages, &mut self.replies, &mut self.counters, progress.admission);
        let mut step = Step { reader, segment, directory, pages, replies, counters, admission };
        let Poll::Ready(lacked_keys) = step.select_and_copy(&mut visit, &mut progress, filter, batches)?
        else {
            self.progress = Some(Progress { rows: visit.selected.rows, ..progress });
            self.paused = Some((visit.selected.columns.into_own(), take(&mut filter.picks)));
            return Poll::Pending;
        };

        if admission.is_counted {
            group.slots.reads.count(self.counters, filter.epoch);
        }
        let Reader { cache, spare_columns, .. } = reader;
        // While the cache has room, the column itself is better: it also serves the lookups that find something.
        let wants_bloom = || !admission.has_room || !cache.has_room(visit.selected.columns.own_bytes());
        let bloom = lacked_keys.filter(|_| wants_bloom()).and_then(|column| new_bloom(&visit, column));
        let mut decoded = visit.selected.columns.into_own();
        // What an added column has in older rows depends on a definition that may yet be rolled back.
        decoded.retain(|(column, own)| {
            admission.counters & counter_of(*column) != 0
                && in_table(*column) < directory.chunks.len()
                && own.is_whole(group.rows)
        });
        match bloom {
            Some((column, bloom)) => cache.insert_bloom(segment, self.group, column, bloom),
            None if decoded.is_empty() => {}
            None => cache.insert(segment, self.group, take(&mut decoded)),
        }
        decoded.clear();
        *spare_columns = decoded;
        reader.keep(take(&mut self.pages).into_buffers());
        Poll::Ready(Ok(()))
    }
}

impl Step<'_> {
    /// If a search for a few keys left no rows, returns its column.
    fn select_and_copy(
        &mut self,
        visit: &mut Visit,
        progress: &mut Progress,
        filter: &mut Filter,
        batches: &mut Batches,
    ) -> Poll<Result<Option<usize>>> {
        // Unless its column is wanted in the cache, a test that every row passes needs none.
        let skips = !self.admission.has_room;
        if !progress.is_narrowed && visit.rows() > 0 {
            let searched = filter
                .searched_column()
                .filter(|_| !(skips && filter.search_keeps_all(visit.part, self.directory)));
            let first: SmallVec<[usize; 4]> =
                searched.into_iter().chain(filter.dealt_by(visit.part)).collect();
            ready!(self.load(visit, filter, first.iter().copied()))?;
            filter.narrow(visit, searched.map(|_| visit.selected.rows.run()));
            // A condition may fail for a deleted row.
            if filter.has_conditions() {
                visit.drop_deleted(&filter.bitmaps, &mut filter.picks);
            }
            progress.is_narrowed = true;
        }
        for turn in 0..filter.checks.len() {
            let (check, column) = (&filter.checks[turn], filter.checks[turn].column);
            let chunk = self.directory.chunks.get(column);
            if visit.rows() == 0
                || progress.checks_made.contains(&check.number)
                || skips && chunk.is_some_and(|chunk| check.keeps_all(chunk))
            {
                continue;
            }
            let spares_reads = self.segment.form == Form::Parquet;
            if check.is_left_out(visit.rows(), visit.rows() * batches.wanted().len(), spares_reads) {
                progress.is_exact = false;
                continue;
            }
            ready!(self.load(visit, filter, check.columns()))?;
            let (check, Selected { columns, rows, .. }) = (&mut filter.checks[turn], &mut visit.selected);
            if check.reads_fingerprints() {
                columns.add_fingerprints(column);
            }
            let decoded = check.columns().map(|column| columns.get(column));
            check.row_bytes = decoded.map(|own| own.bytes().div_ceil(own.rows.len())).sum();
            // A condition is given a copy of its rows.
            self.reader.tally.add(if check.is_condition() { check.row_bytes * rows.len() } else { 0 })?;
            progress.is_exact &=
                check.apply(columns, (|| visit.part.bucket(), chunk), rows, &mut filter.picks);
            progress.checks_made.push(check.number);
            if rows.len() == 0 && check.few_keys().is_some() {
                return Poll::Ready(Ok(Some(column)));
            }
        }
        if !filter.has_conditions() {
            visit.drop_deleted(&filter.bitmaps, &mut filter.picks);
        }
        if visit.rows() > 0 {
            let wanted: SmallVec<[usize; 16]> = match skips {
                true => batches.wanted_in(self.directory).collect(),
                false => batches.wanted().collect(),
            };
            ready!(self.load(visit, filter, wanted.iter().copied()))?;
            visit.selected.is_exact = progress.is_exact;
            batches.push(
                (&mut visit.selected, None),
                Some(self.directory),
                &mut filter.picks,
                &mut self.reader.tally,
            )?;
        }
        Poll::Ready(Ok(None))
    }

    /// Makes the visit's rows of these columns readable.
    fn load(
        &mut self,
        visit: &mut Visit,
        filter: &Filter,
        columns: impl Iterator<Item = usize> + Clone,
    ) -> Poll<Result<()>> {
        let Step { segment, directory, .. } = *self;
        let is_stored = |column: usize| in_table(column) < directory.chunks.len();
        let lacking = columns
            .clone()
            .filter(|column| is_stored(*column) && visit.selected.columns.find(*column).is_none());
        let rows = match lacking.clone().any(|column| self.admission.counters & counter_of(column) != 0) {
            true => Rows::Run(0..visit.group.rows),
            false => visit.selected.rows.hull(&filter.picks),
        };
        for run in self.pages.lacking(segment.form, directory, lacking, &rows) {
            let range = directory.bytes_of(run.clone());
            self.reader.tally.add((range.end - range.start) as usize)?;
            let read = self.reader.read(&segment.place.lock(), range);
            match read {
                Ok(bytes) => self.pages.add(segment, directory, run, bytes)?,
                Err(reply) => self.replies.push((Some(run), reply)),
            }
        }
        if !self.replies.is_empty() {
            return Poll::Pending;
        }
        for column in columns {
            if visit.selected.columns.find(column).is_none() {
                self.reader.decoded_columns += u64::from(is_stored(column));
                let text_bytes = if is_stored(column) {
                    self.pages.text_bytes(segment, directory, column, &rows)
                } else {
                    0
                };
                self.reader.tally.add(text_bytes)?;
                let decoded = match is_stored(column) {
                    true => self.pages.decode(segment, directory, column, &rows)?,
                    false => filter.definitions.missing(in_table(column), rows.span())?,
                };
                self.reader.tally.add(decoded.bytes().saturating_sub(text_bytes))?;
                visit.selected.columns.add(column, decoded);
            }
            // Where a zone stands in for a column, only its presence is loaded.
            if !is_presence(column) || filter.wanted.columns().any(|own| own == column) {
                *self.counters |= counter_of(column);
            }
        }
        Poll::Ready(Ok(()))
    }
}

fn new_bloom(Visit { part, group, selected }: &Visit, column: usize) -> Option<(usize, Bloom)> {
    let columns = &selected.columns;
    let is_stored = column < part.segment.shape.kinds.len();
    let values = Some(columns.get(column)).filter(|values| is_stored && values.is_whole(group.rows));
    values.filter(|_| columns.bloom(column).is_none()).and_then(Bloom::of).map(|bloom| (column, bloom))
}
