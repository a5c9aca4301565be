//! Builds a seal: the files of the seal before, and the tail up to the new base, as one list of files.
//!
//! The tail is sorted a chunk at a time. Each chunk's rows are dealt to new files by partition, and those are merged
//! on the way with the old files that [`plan`](super::plan) picks. So memory does not depend on the size of the bucket.
//! Nor on its values: rows are read in [slices](crate::slices), and all the files of a merge share one chunk's worth.
//! A row that is longer than a row group is not read at all: its pages become a file of their own. Nor is a segment
//! that can be [adopted](super::adopt). A long tail is divided among the threads of a [crew](super::crew).
//!
//! Rows that came together may compress far worse among others. So a disk that could not bear that keeps large segments
//! and files apart.
//!
//! Invariant: the files have exactly the base's live rows. They are counted, since the tail will be deleted for them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Write};
use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use berth_types::{
    Bucket, Code, ColumnType, Error, Head, Link, Manifest, ManifestId, ReplicaKey, Result, SealedFile, Seals,
    SegmentId, Table,
};
use bytes::Bytes;
use parking_lot::Mutex;

use super::bitmaps::{self, Flushed, with_bitmaps};
use super::crew::Crew;
use super::layout::{Layout, Times};
use super::merge::{BATCH_ROWS, Run, merge};
use super::output::{Output, Written};
use super::plan::{SealLimits, Span};
use crate::deleted::Bitmaps;
use crate::log::disk_error;
use crate::log::files::{id_of, twins};
use crate::proof::Proof;
use crate::replica::Replica;
use crate::segment::{GROUP_BYTES_MAX, Outline, Summary, Writer, arrow_bytes, row_bytes};
use crate::select::Rows;
use crate::stored::Segment;
use crate::stored::cache::Loan;
use crate::{Arrival, Contents, Part, Purpose, Store};

/// A file is rewritten once one row in so many is deleted, so a deleted row costs the writing of four others at most.
const PURGE_ONE_DELETED_IN: u64 = 5;
/// A voter copies two seals for each that it builds, and has yet to free the tails of those before.
const FREE_BYTES_PER_CANDIDATE_BYTE: u64 = 4;
/// As Arrow. Smaller segments are always sorted together.
const APART_BYTES_MIN: u64 = 256 << 10;

/// A seal that is not recorded yet.
pub struct Built {
    key: ReplicaKey,
    link: Link,
    small: Vec<Arrival>,
    /// Of their own, and on disk already.
    large: Vec<Arc<Segment>>,
}

struct Builder<'a> {
    store: &'a Store,
    key: ReplicaKey,
    /// The link that the seal will replace.
    base: Link,
    layout: &'a Layout,
    limits: SealLimits,
    /// Not those that a thread has taken to rewrite.
    files: Mutex<Vec<File>>,
    /// Of all the files that it has carried or written.
    ids: Mutex<BTreeSet<SegmentId>>,
    crew: Crew<'a>,
    loan: Loan,
}

struct File {
    described: SealedFile,
    /// Each with its bytes, if it is new.
    bitmap_files: Vec<(SealedFile, Option<Body>)>,
    /// Its size is that of its live rows, as they would be written now.
    span: Span,
    /// As they are stored.
    live_bytes: u64,
    live_rows: u64,
    /// As it would be written now. None until it has been measured.
    longest_row_bytes: Option<u64>,
    body: Body,
}

enum Body {
    Old(Part),
    Large(Arc<Segment>),
    Small(Bytes),
}

impl Built {
    /// Of its new files. It holds the small ones in memory.
    pub fn bytes(&self) -> u64 {
        let small = self.small.iter().map(|small| small.bytes.len() as u64);
        small.chain(self.large.iter().map(|large| large.length())).sum()
    }
}

impl Store {
    /// The seal of `seals.next_base`. With `purges`, no file of it has a deleted row.
    pub fn build_seal(
        &self,
        table: &Table,
        bucket: Bucket,
        seals: &Seals,
        purges: bool,
        limits: SealLimits,
    ) -> Result<Built> {
        self.build_seal_with(table, bucket, seals, purges, limits, Crew::new(&|| true, &|| false))
    }

    /// The same, on the threads of `crew`. Each of them keeps to `limits`.
    pub fn build_seal_with(
        &self,
        table: &Table,
        bucket: Bucket,
        seals: &Seals,
        purges: bool,
        limits: SealLimits,
        crew: Crew,
    ) -> Result<Built> {
        let key = ReplicaKey { table: table.id, bucket };
        let lacking = || Code::Unavailable.error(format!("this replica of {key} lacks the head to seal"));
        self.check_room_to_build()?;
        self.derive([key]);
        let (base, contents, before) = self.base(key, seals).ok_or_else(lacking)?;
        let layout = Layout::new(table, contents.parts().map(|part| &*part.segment.shape))?;
        let (files, ids, loan) = (Mutex::default(), Mutex::default(), self.lend_cache());
        let builder = Builder { store: self, key, base, layout: &layout, limits, files, ids, crew, loan };

        let markers = self.seal_markers(&contents, before.as_ref().map_or(&[], |link| &link.segments))?;
        let before = before.iter().flat_map(|link| &link.manifest).flat_map(|it| with_bitmaps(&it.files));
        let before: BTreeMap<_, _> = before.map(|files| (files[0].id, files)).collect();
        let mut tail = Vec::new();
        for part in contents.parts() {
            match before.get(&part.segment.label.id) {
                Some(files) if part.segment.shape.sort_by == layout.shape.sort_by => {
                    builder.carry(part, files)?
                }
                _ => tail.push(part),
            }
        }
        tail.reverse();
        if layout.is_sorted_by_time() {
            tail.sort_by_key(|part| part.sort_zone.least);
        }
        let tail = builder.adopt(&tail)?;
        builder.add_tail(&tail)?;
        builder.purge(purges)?;
        builder.add_bitmaps()?;
        builder.finish(seals.generation + 1, contents.rows(), markers)
    }

    /// A candidate frees nothing until it is copied. If every voter filled its disk with its own, none could be.
    fn check_room_to_build(&self) -> Result<()> {
        let allowed = self.log.free_bytes().saturating_sub(self.pack_room(0)) / FREE_BYTES_PER_CANDIDATE_BYTE;
        let candidates = || self.replicas.read().values().map(Replica::candidate_bytes).sum::<u64>();
        // They come from the tails, which are quicker to count.
        if self.log.bytes() > allowed && candidates() > allowed {
            return Err(disk_error(ErrorKind::StorageFull.into()));
        }
        Ok(())
    }

    /// The base's link, its contents, and the seal that those stand on.
    fn base(&self, key: ReplicaKey, seals: &Seals) -> Option<(Link, Contents, Option<Link>)> {
        let head = seals.next_base?;
        let (contents, (link, before)) = self.contents_if(key, head, |replica, entry| {
            // Other contents have the right rows, but perhaps not in the files of that manifest.
            let entry = entry.filter(|entry| entry.proof == Proof::Current)?;
            let before = Some(&replica.chain(head).last()?.link).filter(|link| link.manifest.is_some());
            Some((entry.link.clone(), before.cloned()))
        })?;
        Some((link, contents, before))
    }

    /// Records them as candidates, unsynced.
    pub fn keep_built(&self, built: Vec<Built>) -> Result<()> {
        let small = built.iter().flat_map(|built| &built.small);
        let lengths = Vec::from_iter(small.map(|file| (file.key, file.bytes.len() as u64)));
        if !lengths.is_empty() {
            self.check_room_in_packs(Purpose::Replace, &lengths)?;
        }
        let links = built.iter().map(|built| (built.key, built.link.clone())).collect();
        self.add_candidates(links, built.iter().flat_map(|built| built.large.clone()).collect())?;
        self.add(Purpose::Replace, built.into_iter().flat_map(|built| built.small).collect(), Vec::new())
    }
}

impl<'a> Builder<'a> {
    /// Takes over a file of the seal before, which is `listed` with its bitmap files.
    fn carry(&self, part: &Part, listed: &[SealedFile]) -> Result<()> {
        let described = listed[0].clone();
        let outline = postcard::from_bytes(&described.outline).map_err(Error::internal)?;
        let (live_rows, rows) = (part.live_rows(), part.stored_rows());
        let live_bytes = part.segment.arrow_bytes * live_rows / rows;
        let bytes = live_bytes + live_rows * part.added_bytes(&self.layout.columns);
        let span = Span { partitions: self.layout.partitions_of(&outline), bytes };
        self.ids.lock().extend(listed.iter().map(|file| file.id));
        let bitmap_files = listed[1..].iter().map(|file| (file.clone(), None)).collect();
        let body = Body::Old(part.clone());
        self.files.lock().push(File {
            described,
            bitmap_files,
            span,
            live_bytes,
            live_rows,
            longest_row_bytes: None,
            body,
        });
        Ok(())
    }

    /// The tombstones go with the tail, so the seal gets the bitmaps of the old files that stay.
    fn add_bitmaps(&self) -> Result<()> {
        let with_deleted = |(at, file): (usize, &File)| match &file.body {
            Body::Old(part) => Some((at, part.clone(), part.deleted.clone()?)),
            _ => None,
        };
        let mut files = self.files.lock();
        let old = Vec::from_iter(files.iter().enumerate().filter_map(with_deleted));
        old.iter().for_each(|(at, _, deleted)| files[*at].described.deleted = bitmaps::encode(deleted));
        let recent = old.iter().map(|(.., deleted)| Some(deleted.recent()).filter(|rows| !rows.is_empty()));
        let sizes = Vec::from_iter(recent.map(|rows| rows.map_or(0, |rows| rows.serialized_size())));
        for (at, part, deleted) in self.limits.flushed(&sizes).into_iter().map(|index| &old[index]) {
            self.crew.check_wanted()?;
            let Flushed { output, outline, kept, deleted } = self.store.flush_bitmap(part, deleted)?;
            let (described, body) = self.keep(output, &outline)?;
            let file = &mut files[*at];
            file.described.deleted = deleted;
            file.bitmap_files.truncate(kept);
            file.bitmap_files.push((SealedFile { deleted: SealedFile::BITMAP, ..described }, Some(body)));
        }
        Ok(())
    }

    /// Rewrites the old files that have many deleted rows, or with `is_thorough` any.
    fn purge(&self, is_thorough: bool) -> Result<()> {
        let is_due = |file: &mut File| match &file.body {
            Body::Old(part) if file.live_rows < part.stored_rows() => {
                is_thorough
                    || (part.stored_rows() - file.live_rows) * PURGE_ONE_DELETED_IN >= part.stored_rows()
            }
            _ => false,
        };
        let (mut divided, mut whole) = (Vec::new(), Vec::new());
        let due = Vec::from_iter(self.files.lock().extract_if(.., is_due));
        for file in due {
            match file.body {
                // The defaults of newer columns make it too large for one file, or a row needs its own.
                Body::Old(part)
                    if file.span.bytes > self.limits.file_bytes_max || self.has_overlong_row(&part)? =>
                {
                    divided.push(part)
                }
                _ => whole.push(file),
            }
        }
        let rewrite = |files: Vec<File>| files.into_iter().try_for_each(|file| self.write(vec![file], None));
        self.crew.share(whole, |file| file.span.bytes, self.limits.chunk_bytes, rewrite)?;
        self.add_tail(&Vec::from_iter(&divided))
    }

    fn has_overlong_row(&self, Part { segment, .. }: &Part) -> Result<bool> {
        Ok(!self.store.checked(segment, segment.overlong_rows())?.is_empty())
    }

    /// Gives each its own file, and returns the other rows.
    fn copy_overlong_rows(&self, part: &Part) -> Result<Part> {
        let (store, segment, mut rest) = (self.store, &part.segment, part.clone());
        for row in store.checked(segment, segment.overlong_rows())? {
            let position = segment.group(row.group).first_row as u32;
            if !store.is_live(part, position, &mut Bitmaps::default())? {
                continue;
            }
            let directory = store.checked(segment, segment.directory(row.group))?;
            let read = |range| self.crew.check_wanted().and_then(|()| store.read_file(part, range));
            let damage = |range| {
                let error = segment.damage(range, "a checksum does not match");
                store.quarantine(segment, &error);
                error
            };
            let (output, outline) = row.copy(&segment.shape, &directory, read, damage, Output::new(store))?;
            let bytes = outline.arrow_bytes;
            self.add_file(output, outline, self.layout.times_of(&directory), Some(bytes))?;
            Arc::make_mut(rest.deleted.get_or_insert_default()).insert(position);
        }
        Ok(rest)
    }

    /// Returns the parts that must be read after all.
    fn adopt<'p>(&self, tail: &[&'p Part]) -> Result<Vec<&'p Part>> {
        let (store, mut rest) = (self.store, Vec::new());
        for &part in tail {
            self.crew.check_wanted()?;
            let adoptable = store.adoptable(part, tail, self.layout, &self.limits)?;
            let stays_apart = |(span, _): &(Span, _)| {
                self.limits.merged(&spans(&self.files.lock()), span, |_| false).is_empty()
            };
            let Some((_, times)) = adoptable.filter(stays_apart) else {
                rest.push(part);
                continue;
            };
            let bytes = store.checked(&part.segment, part.segment.checked_bytes())?;
            let mut output = Output::new(store);
            let outline = Summary::copy_without_effect(&bytes, &mut output).map_err(disk_error)?;
            self.add_file(output, outline, times, None)?;
        }
        Ok(rest)
    }

    fn add_tail(&self, parts: &[&Part]) -> Result<()> {
        let bytes = |part: &&Part| part.segment.arrow_bytes;
        let is_tight = !self.store.has_room_to_swell(parts.iter().map(bytes).sum());
        let (apart, together): (Vec<_>, _) =
            parts.iter().partition(|it| is_tight && bytes(it) >= APART_BYTES_MIN);
        apart.into_iter().try_for_each(|part| self.add_parts(&[part], true))?;
        self.crew.share(together, bytes, self.limits.chunk_bytes, |parts| self.add_parts(&parts, false))
    }

    fn add_parts(&self, parts: &[&Part], is_apart: bool) -> Result<()> {
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        let add = |chunk: Vec<_>| match is_apart && !chunk.is_empty() {
            true => self.deal(chunk),
            false => self.add_chunk(chunk),
        };
        for part in parts {
            let rest = self.copy_overlong_rows(part)?;
            for batch in self.read(rest, GROUP_BYTES_MAX) {
                let batch = self.crew.check_wanted().and(batch)?;
                bytes += batch.columns().iter().map(arrow_bytes).sum::<u64>();
                chunk.push(batch);
                if bytes >= self.limits.chunk_bytes {
                    add(std::mem::take(&mut chunk))?;
                    bytes = 0;
                }
            }
        }
        add(chunk)
    }

    fn add_chunk(&self, mut chunk: Vec<RecordBatch>) -> Result<()> {
        if chunk.is_empty() {
            return Ok(());
        }
        let (new, mut files) = (self.spans_of(&chunk)?, self.files.lock());
        let absorbed = self.limits.absorbed(&spans(&files), new);
        let mut absorbed = take(&mut files, absorbed);
        drop(files);
        absorbed.sort_by_key(|file| *file.span.partitions.start());
        // Rows of many partitions absorb many files, so they go a range of partitions at a time.
        loop {
            let count = self.limits.absorbed_at_once(absorbed.iter().map(|file| &file.span));
            let mut rows = match absorbed.get(count) {
                Some(next) => self.layout.take_before(&mut chunk, *next.span.partitions.start())?,
                None => std::mem::take(&mut chunk),
            };
            for file in absorbed.drain(..count) {
                rows.extend(self.open(file, GROUP_BYTES_MAX)?.collect::<Result<Vec<_>>>()?);
            }
            self.deal(rows)?;
            if absorbed.is_empty() {
                return Ok(());
            }
        }
    }

    /// Sorts the rows into new files.
    fn deal(&self, chunk: Vec<RecordBatch>) -> Result<()> {
        let new = self.spans_of(&chunk)?;
        let rows = concat_batches(&self.layout.schema, &chunk).map_err(Error::internal)?;
        drop(chunk);
        self.borrow_room(new.iter().map(|span| span.bytes).sum::<u64>());
        let row_bytes = row_bytes(rows.columns(), rows.num_rows());
        let is_long = Vec::from_iter(row_bytes.into_iter().map(|it| it > self.limits.merged_row_bytes_max()));

        let (files, file_of) = self.limits.deal(&new);
        let (partitions, mut picks) = (self.layout.partitions(&rows)?, vec![Vec::new(); files.len()]);
        for row in self.layout.sort(&rows)? {
            let partition = new.partition_point(|span| *span.partitions.start() < partitions[row as usize]);
            picks[file_of[partition]].push(row);
        }
        for (span, picks) in files.iter().zip(picks) {
            let take = |picks: &[u32]| {
                take_record_batch(&rows, &UInt32Array::from(picks.to_vec())).map_err(Error::internal)
            };
            let has_long_row = picks.iter().any(|row| is_long[*row as usize]);
            let merged = if has_long_row { Vec::new() } else { self.take_merged(span)? };
            self.write(merged, Some((Box::new(picks.chunks(BATCH_ROWS).map(take)), picks.len() as u64)))?;
        }
        Ok(())
    }

    /// The files to merge with `new`. Only those that would be are measured.
    fn take_merged(&self, new: &Span) -> Result<Vec<File>> {
        let mut files = self.files.lock();
        let (spans, bytes_max) = (spans(&files), self.limits.merged_row_bytes_max());
        loop {
            let is_barred = |at: usize| files[at].longest_row_bytes.is_some_and(|it| it > bytes_max);
            let merged = self.limits.merged(&spans, new, is_barred);
            if merged.is_empty()
                || !self
                    .store
                    .has_room_to_swell(new.bytes + merged.iter().map(|at| spans[*at].bytes).sum::<u64>())
            {
                return Ok(Vec::new());
            }
            let Some(&at) = merged.iter().find(|at| files[**at].longest_row_bytes.is_none()) else {
                return Ok(take(&mut files, merged));
            };
            let part = &match &files[at].body {
                Body::Old(part) => part.clone(),
                Body::Large(adopted) => Part::new(adopted.clone(), None),
                Body::Small(_) => unreachable!("a small file was measured as it was written"),
            };
            let bytes = self.longest_row_bytes(part)? + part.added_bytes(&self.layout.columns);
            files[at].longest_row_bytes = Some(bytes);
        }
    }

    /// It reads the text of all rows, once in a run of the worker.
    fn longest_row_bytes(&self, part @ Part { segment, .. }: &Part) -> Result<u64> {
        if let Some(bytes) = segment.longest_row_bytes.get() {
            return Ok(*bytes);
        }
        if self.has_overlong_row(part)? {
            return Ok(*segment.longest_row_bytes.get_or_init(|| GROUP_BYTES_MAX));
        }
        let kinds = &segment.shape.kinds;
        let texts = Vec::from_iter((0..kinds.len()).filter(|column| kinds[*column] == ColumnType::Text));
        let mut longest = 0;
        for (index, group) in self.store.checked(segment, segment.groups())?.iter().enumerate() {
            self.crew.check_wanted()?;
            let columns = self
                .store
                .checked(segment, segment.read_columns(index, &texts, &Rows::Run(0..group.rows)))?;
            longest = row_bytes(&columns, group.rows).into_iter().fold(longest, u64::max);
            if longest >= GROUP_BYTES_MAX {
                break;
            }
        }
        Ok(*segment.longest_row_bytes.get_or_init(|| longest))
    }

    /// For rows that each thread may hold.
    fn borrow_room(&self, bytes: u64) {
        self.loan.raise_to(SealLimits::COPIES * self.crew.threads() * bytes);
    }

    /// One for each partition, ascending.
    fn spans_of(&self, batches: &[RecordBatch]) -> Result<Vec<Span>> {
        let mut counts = BTreeMap::new();
        batches.iter().try_for_each(|batch| self.layout.count(batch, &mut counts))?;
        let bytes: u64 = batches.iter().flat_map(RecordBatch::columns).map(arrow_bytes).sum();
        let rows: u64 = counts.values().sum();
        let span = |(partition, count): (i64, u64)| Span {
            partitions: partition..=partition,
            bytes: bytes * count / rows,
        };
        Ok(counts.into_iter().map(span).collect())
    }

    fn open(&self, File { described, body, .. }: File, bytes_max: u64) -> Result<Run<'a>> {
        let segment = match body {
            Body::Old(part) => return Ok(self.read(part, bytes_max)),
            Body::Large(segment) => segment,
            // Of an earlier chunk. No manifest will list it, so it goes with the next collection.
            Body::Small(bytes) => {
                let mut temporary = self.store.create_temporary(Purpose::Replace).map_err(disk_error)?;
                temporary.write_all(&bytes).map_err(disk_error)?;
                self.store.keep_file(self.key, self.base.commit, &described, &temporary)?
            }
        };
        Ok(self.read(Part::new(segment, None), bytes_max))
    }

    /// Its live rows, in the layout's columns, and in batches of `bytes_max` or one row.
    fn read(&self, part: Part, bytes_max: u64) -> Run<'a> {
        let (store, layout) = (self.store, self.layout);
        Box::new(part.slices(store, &layout.columns, bytes_max).map(|batch| layout.conform(&batch?)))
    }

    /// Makes one file of `old` ones and of a `new` run, which comes with its number of rows.
    fn write(&self, old: Vec<File>, new: Option<(Run, u64)>) -> Result<()> {
        let Layout { shape, schema, order, .. } = self.layout;
        let expected_rows =
            old.iter().map(|file| file.live_rows).chain(new.as_ref().map(|new| new.1)).sum::<u64>();
        let chunk_bytes = self.limits.chunk_bytes;
        self.borrow_room(chunk_bytes.min(old.iter().map(|file| file.span.bytes).sum()));
        let slice_bytes = GROUP_BYTES_MAX.min(chunk_bytes / old.len().max(1) as u64);
        let mut runs: Vec<Run> =
            old.into_iter().map(|file| self.open(file, slice_bytes)).collect::<Result<_>>()?;
        runs.extend(new.map(|(run, _)| run));

        let mut writer = Writer::new(shape, expected_rows, Output::new(self.store));
        let mut times = Times::NONE;
        merge(runs, schema, order, |batch| {
            self.crew.check_wanted()?;
            self.layout.add_times(&mut times, &batch);
            writer.write(batch.columns())
        })?;
        let longest_row_bytes = writer.longest_row_bytes;
        let (output, outline) = writer.finish()?;
        self.add_file(output, outline, times, Some(longest_row_bytes))
    }

    fn add_file(
        &self,
        output: Output,
        mut outline: Outline,
        times: Times,
        longest_row_bytes: Option<u64>,
    ) -> Result<()> {
        self.layout.note_times(&mut outline, times);
        let (described, body) = self.keep(output, &outline)?;
        if let (Body::Large(segment), Some(bytes)) = (&body, longest_row_bytes) {
            _ = segment.longest_row_bytes.set(bytes);
        }
        let span = Span { partitions: self.layout.partitions_of(&outline), bytes: outline.arrow_bytes };
        let (live_bytes, live_rows, bitmap_files) = (span.bytes, outline.rows, Vec::new());
        self.files.lock().push(File {
            described,
            bitmap_files,
            span,
            live_bytes,
            live_rows,
            longest_row_bytes,
            body,
        });
        Ok(())
    }

    /// Names a new file.
    fn keep(&self, output: Output, outline: &Outline) -> Result<(SealedFile, Body)> {
        let (written, hash, length) = output.finish().map_err(disk_error)?;
        let id = twins(hash).find(|id| self.ids.lock().insert(*id));
        let id = id.ok_or_else(|| Error::internal("too many files have the same bytes"))?;
        let outline = postcard::to_stdvec(outline).map_err(Error::internal)?.into();
        let described = SealedFile { id, length, outline, deleted: Bytes::new() };
        let body = match written {
            Written::Small(bytes) => Body::Small(bytes),
            Written::Large(file) => {
                Body::Large(self.store.keep_file(self.key, self.base.commit, &described, &file)?)
            }
        };
        Ok((described, body))
    }

    fn finish(self, generation: u32, rows: u64, markers: Vec<(SegmentId, Option<Bytes>)>) -> Result<Built> {
        let (key, base, mut files) = (self.key, self.base, self.files.into_inner());
        if files.iter().map(|file| file.live_rows).sum::<u64>() != rows {
            return Err(Error::internal("a seal would not keep its bucket's rows"));
        }
        files.sort_by_key(|file| (*file.span.partitions.start(), file.described.id));
        let bytes = files.iter().map(|file| file.live_bytes).sum();
        let (mut described, mut small, mut large) = (Vec::new(), Vec::new(), Vec::new());
        let listed = |file: File| [(file.described, Some(file.body))].into_iter().chain(file.bitmap_files);
        for (file, body) in files.into_iter().flat_map(listed) {
            match body {
                None | Some(Body::Old(_)) => {}
                Some(Body::Large(segment)) => large.push(segment),
                Some(Body::Small(bytes)) => {
                    small.push(Arrival { key, id: file.id, commit: base.commit, bytes })
                }
            }
            described.push(file);
        }
        let segments =
            described.iter().map(|file| file.id).chain(markers.iter().map(|(id, _)| *id)).collect();
        let arrival =
            |(id, bytes): (_, Option<_>)| Some(Arrival { key, id, commit: base.commit, bytes: bytes? });
        small.extend(markers.into_iter().filter_map(arrival));
        let digest =
            postcard::to_stdvec(&(base.head, generation, &described, &segments)).map_err(Error::internal)?;
        let id = ManifestId((id_of(blake3::hash(&digest)).0 >> 64) as u64);
        let manifest = Some(Arc::new(Manifest { id, generation, rows, bytes, files: described }));
        let link = Link { parent: Head::EMPTY, compacted: false, segments, manifest, ..base };
        Ok(Built { key, link, small, large })
    }
}

fn spans(files: &[File]) -> Vec<Span> {
    files.iter().map(|file| file.span.clone()).collect()
}

fn take(files: &mut Vec<File>, mut positions: Vec<usize>) -> Vec<File> {
    positions.sort_unstable();
    positions.into_iter().rev().map(|position| files.remove(position)).collect()
}
