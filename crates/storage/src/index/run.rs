//! A run: one file of an index, which says for some segments where in them a key may be.
//!
//! ```text
//! | page 0 | page 1 | ... | header | its length | its checksum |        entry = hash * stripes + ordinal
//! ```
//!
//! A *stripe* is 1,024 rows of a segment, and its *ordinal* is its place among those of all the run's segments. The
//! entries ascend, and the header has the first hash of each [page](super::page). So one read of 4 KiB answers for any
//! number of rows. All runs keep the same bits of a hash, and so can be merged without their rows.
//!
//! Invariant: for every key of every stripe there is an entry with its hash and that ordinal.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::StringViewArray;
use berth_types::hash::mix;
use berth_types::{Bucket, ReadFailure, SegmentId, TableId, fingerprint, text_hashes};
use serde::{Deserialize, Serialize};

use super::page::{LOW_BITS, PAGE_BYTES, Page, PageWriter};
use crate::disk::Disk;
use crate::log::Place;
use crate::log::failure_of;
use crate::log::files::OwnFile;
use crate::segment::Extent;
use crate::stored::Segment;

pub(crate) const STRIPE_ROWS: u32 = 1024;
/// An entry then takes 26 bits, and an absent key finds one for each 17 billion rows.
pub(super) const HASH_BITS: u32 = LOW_BITS + STRIPE_ROWS.ilog2();
const FENCE_SHIFT: u32 = HASH_BITS - u32::BITS;
/// A run does not answer for a key whose entries fill more.
const READ_PAGES_MAX: usize = 64;
/// A file is synced as it grows, or a commit's sync could have to wait for all of it.
const UNSYNCED_PAGES_MAX: usize = 2048;
const VERSION: u8 = 2;

/// What an index is of.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Subject {
    pub table: TableId,
    pub columns: Vec<usize>,
}

/// The hash of a key, a column at a time.
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyHash(u64);

/// Replicas may give one id to the same rows in another order, and a repair may bring another's. The digest
/// tells those apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct SegmentName {
    bucket: Bucket,
    id: SegmentId,
    digest: u32,
    pub rows: u32,
}

pub(crate) struct Run {
    pub(super) header: Header,
    pub(super) path: PathBuf,
    pub place: Place,
    /// A page could not be read, or failed its checksum. The run is then built again.
    pub(super) is_damaged: AtomicBool,
    pub(super) rows: u64,
    pub(super) stripes: u64,
    pub disk: Arc<Disk>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    /// Runs of another version, or of a build that hashes otherwise, are built again.
    version: (u8, u64),
    pub subject: Subject,
    /// It was made for a `CREATE INDEX`, and goes with that index.
    pub is_declared: bool,
    /// Each page's checksum covers it, so that no page of another file passes.
    salt: u32,
    segments: Vec<SegmentName>,
    /// The upper bits of each page's first hash.
    fences: Vec<u32>,
}

/// One read, which answers for some hashes.
pub(crate) struct Question {
    pages: Range<usize>,
    /// Their positions.
    hashes: Range<usize>,
}

pub(super) struct RunWriter {
    header: Header,
    pub stripes: u64,
    path: PathBuf,
    out: BufWriter<File>,
    page: PageWriter,
    last: u64,
}

impl KeyHash {
    /// `value` is a number's lowest 64 bits, or the fingerprint of a string, as in a [`KeySet`](berth_types::KeySet).
    #[inline]
    pub fn with(self, value: i64) -> KeyHash {
        KeyHash(mix(self.0 ^ value as u64))
    }

    #[inline]
    pub fn finish(self) -> u64 {
        self.0 >> (u64::BITS - HASH_BITS)
    }
}

impl SegmentName {
    pub fn of(segment: &Segment) -> SegmentName {
        let (bucket, id) = (segment.label.key.bucket, segment.label.id);
        SegmentName { bucket, id, digest: segment.digest, rows: segment.rows as u32 }
    }
}

impl Header {
    pub fn new(subject: Subject, is_declared: bool, segments: Vec<SegmentName>) -> Header {
        let salt =
            crc32fast::hash(&postcard::to_stdvec(&(&subject, &segments)).expect("names are plain data"));
        Header { version: version(), subject, is_declared, salt, segments, fences: Vec::new() }
    }

    /// Each with the ordinals of its stripes.
    pub fn segments(&self) -> impl Iterator<Item = (SegmentName, Range<u32>)> {
        self.segments.iter().scan(0..0, |ordinals, name| {
            *ordinals = ordinals.end..ordinals.end + name.rows.div_ceil(STRIPE_ROWS);
            Some((*name, ordinals.clone()))
        })
    }

    fn stripes(&self) -> u64 {
        self.segments().last().map_or(0, |(_, ordinals)| ordinals.end.into())
    }

    /// With what its index keeps for each segment.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.fences[..]) + 4 * size_of_val(&self.segments[..])
    }
}

impl Question {
    pub fn bytes(&self) -> Range<u64> {
        bytes_of(&self.pages)
    }
}

impl Run {
    /// None if it is torn, or of another version.
    pub(super) fn open(path: PathBuf, disk: &Arc<Disk>) -> Option<Run> {
        let (end, place) = (fs::metadata(&path).ok()?.len().checked_sub(8)?, place_of(path.clone()));
        let stamp = u64::from_le_bytes(*place.read(end, 8).ok()?.first_chunk()?);
        let (length, checksum) = (stamp as u32, (stamp >> 32) as u32);
        let start = end.checked_sub(length.into()).filter(|start| start % PAGE_BYTES as u64 == 0)?;
        let header: Header =
            Extent { start, length, checksum }.parse(&place.read(start, length as usize).ok()?)?;
        (header.version == version()).then(|| Run::at(path, header, disk))
    }

    fn at(path: PathBuf, mut header: Header, disk: &Arc<Disk>) -> Run {
        header.fences.shrink_to_fit();
        Run {
            place: place_of(path.clone()),
            is_damaged: AtomicBool::new(false),
            rows: header.segments.iter().map(|name| u64::from(name.rows)).sum(),
            stripes: header.stripes(),
            disk: disk.clone(),
            header,
            path,
        }
    }

    pub fn pages(&self) -> usize {
        self.header.fences.len()
    }

    pub(super) fn bytes(&self) -> u64 {
        (self.pages() * PAGE_BYTES) as u64
    }

    /// What to read for `hashes`, which ascend. None if one of them is in too many stripes.
    pub fn questions(&self, hashes: &[u64]) -> Option<Vec<Question>> {
        assert!(hashes.is_sorted(), "neighbouring hashes share a read");
        let (fences, mut questions) = (&self.header.fences, Vec::<Question>::new());
        for (at, hash) in hashes.iter().enumerate() {
            let fence = (hash >> FENCE_SHIFT) as u32;
            let before = fences.partition_point(|first| *first < fence);
            let alike = fences[before..].iter().take_while(|first| **first == fence).count();
            let pages =
                Some(before.saturating_sub(1)..before + alike).filter(|it| it.len() <= READ_PAGES_MAX)?;
            match questions.last_mut() {
                _ if pages.is_empty() => {}
                Some(last)
                    if pages.start <= last.pages.end && pages.end - last.pages.start <= READ_PAGES_MAX =>
                {
                    (last.pages.end, last.hashes.end) = (pages.end, at + 1)
                }
                _ => questions.push(Question { pages, hashes: at..at + 1 }),
            }
        }
        Some(questions)
    }

    /// Gives `hit` the position of a hash and an ordinal, for each stripe that may have it. `read` is what the disk gave
    /// for the question. None if that is damaged.
    pub fn answer(
        &self,
        question: &Question,
        hashes: &[u64],
        read: io::Result<Vec<u8>>,
        mut hit: impl FnMut(usize, u32),
    ) -> Option<()> {
        let (fences, hashes) = (&self.header.fences, &hashes[question.hashes.clone()]);
        self.each_page(question.pages.clone(), read, |number, page| {
            let first = hashes.partition_point(|hash| hash >> FENCE_SHIFT < fences[number].into());
            let next_fence = fences.get(number + 1).map_or(u64::MAX, |fence| (*fence).into());
            for (at, hash) in
                (first..).zip(&hashes[first..]).take_while(|it| it.1 >> FENCE_SHIFT <= next_fence)
            {
                let (least, at) = (hash * self.stripes, question.hashes.start + at);
                page.each_between(least, least + self.stripes - 1, |entry| hit(at, (entry - least) as u32));
            }
        })
    }

    /// Gives each hash of these pages with its ordinal. It blocks, and gives way to queries. None if they cannot be read.
    pub(super) fn read_entries(&self, pages: Range<usize>, mut give: impl FnMut(u64, u32)) -> Option<()> {
        let read = self.disk.read_in_background(&self.place, bytes_of(&pages));
        self.each_page(pages, read, |_, page| {
            page.each_between(0, u64::MAX, |entry| give(entry / self.stripes, (entry % self.stripes) as u32))
        })
    }

    fn each_page(
        &self,
        pages: Range<usize>,
        read: io::Result<Vec<u8>>,
        mut visit: impl FnMut(usize, Page),
    ) -> Option<()> {
        if read.as_ref().is_err_and(|error| failure_of(error) == ReadFailure::Unreachable) {
            return None;
        }
        let whole = read.ok().filter(|bytes| bytes.len() == pages.len() * PAGE_BYTES);
        let visited = whole.and_then(|bytes| {
            pages.zip(bytes.chunks(PAGE_BYTES)).try_for_each(|(number, bytes)| {
                Page::checked(bytes, self.header.salt ^ number as u32).map(|page| visit(number, page))
            })
        });
        if visited.is_none() {
            self.is_damaged.store(true, Relaxed);
        }
        visited
    }
}

impl RunWriter {
    pub fn new(path: PathBuf, header: Header) -> io::Result<RunWriter> {
        let out = BufWriter::with_capacity(READ_PAGES_MAX * PAGE_BYTES, File::create(&path)?);
        Ok(RunWriter { stripes: header.stripes(), header, path, out, page: PageWriter::default(), last: 0 })
    }

    pub fn write(&mut self, entries: &[u64]) -> io::Result<()> {
        for &entry in entries {
            assert!(std::mem::replace(&mut self.last, entry) <= entry, "a run's entries ascend");
            if self.page.is_empty() || !self.page.push(entry) {
                self.end_page()?;
                self.header.fences.push(((entry / self.stripes) >> FENCE_SHIFT) as u32);
                self.page.push(entry);
            }
        }
        Ok(())
    }

    fn end_page(&mut self) -> io::Result<()> {
        let Some(number) = self.header.fences.len().checked_sub(1) else { return Ok(()) };
        self.out.write_all(&self.page.take(self.header.salt ^ number as u32))?;
        if (number + 1).is_multiple_of(UNSYNCED_PAGES_MAX) { self.out.get_ref().sync_data() } else { Ok(()) }
    }

    pub fn finish(mut self, disk: &Arc<Disk>) -> io::Result<Run> {
        self.end_page()?;
        let bytes = postcard::to_stdvec(&self.header).expect("a header is plain data");
        let Extent { length, checksum, .. } = Extent::of(0, &bytes);
        self.out.write_all(&[&bytes[..], &length.to_le_bytes(), &checksum.to_le_bytes()].concat())?;
        self.out.into_inner()?.sync_data()?;
        Ok(Run::at(self.path, self.header, disk))
    }
}

fn version() -> (u8, u64) {
    let samples = StringViewArray::from_iter_values(["short", "too long for its view to hold it"]);
    (
        VERSION,
        text_hashes(&samples).map(|hash| fingerprint(hash).into()).fold(KeyHash::default(), KeyHash::with).0,
    )
}

fn bytes_of(pages: &Range<usize>) -> Range<u64> {
    (pages.start * PAGE_BYTES) as u64..(pages.end * PAGE_BYTES) as u64
}

fn place_of(path: PathBuf) -> Place {
    Place::File(Arc::new(OwnFile::at(path)))
}
