//! A segment's summary: its list of row groups, and the root of its checksums.
//!
//! ```text
//! Parquet  | PAR1 | row groups ... | their directories | summary | stamp | Parquet's footer | its length | PAR1 |
//! packed   | BRTH | stamp | summary, with the one directory | pages ... |
//! ```
//!
//! The *stamp* is the summary's length and checksum. The summary has the checksums of the directories and of the
//! footer, and a directory has those of its pages. So every byte is checked, and damage is known by its range.

use std::io::{self, Write};
use std::ops::Range;

use berth_types::Effect;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::directory::Directory;
use super::{Shape, first};
use crate::zone::Zone;

pub(super) const PARQUET_MAGIC: &[u8; 4] = b"PAR1";
/// As the length that begins a segment of the first format, either magic would be far too large.
pub(super) const PACKED_MAGIC: &[u8; 4] = b"BRTH";
const MAGIC_BYTES: u64 = 4;
const STAMP_BYTES: u64 = 8;
/// Enough for most summaries, so that one read finds them.
const GUESS_BYTES: u64 = 1024;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub shape: Shape,
    pub form: Form,
    pub arrow_bytes: u64,
    pub groups: Vec<GroupSummary>,
    /// Parquet's, which no query reads.
    pub footer: Option<Extent>,
    /// The zones of its first few columns of dates and times, each with its column, if its directories are paged.
    pub dates: Box<[(usize, Zone)]>,
    /// A sealed file has none.
    pub effect: Option<Effect>,
}

/// All that must be known of a segment until it is read. Its size does not depend on the segment's.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub shape: Shape,
    pub form: Form,
    pub rows: u64,
    pub groups: u32,
    pub arrow_bytes: u64,
    pub sort_zone: Zone,
    pub dates: Box<[(usize, Zone)]>,
    pub digest: u32,
    /// Of a sealed file: its partition column, unless that has a NULL.
    pub never_null: Option<usize>,
}

/// How the pages are encoded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Form {
    Parquet,
    Packed,
    /// By `berth_packing`, with a page for each column.
    FirstPacked,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct GroupSummary {
    pub rows: u32,
    /// Of the first column that it is sorted by.
    pub sort_zone: Zone,
    pub directory: Located,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Located {
    Here(Directory),
    /// It is read when it is needed, and kept in the cache.
    At(Extent),
}

/// A checksummed part of a segment.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub start: u64,
    pub length: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl Summary {
    /// Of a segment of `length` bytes, of which `read` gives a range. It checks nothing but the summary.
    pub fn read<B: AsRef<[u8]>>(length: u64, read: impl Fn(Range<u64>) -> Option<B>) -> Option<Summary> {
        let read = |range: Range<u64>| (range.end <= length).then(|| read(range)).flatten();
        let head = read(0..length.min(GUESS_BYTES))?;
        let head = head.as_ref();
        if head.starts_with(PARQUET_MAGIC) {
            return Summary::before_footer(length, read);
        }
        let stamp_at = if head.starts_with(PACKED_MAGIC) { MAGIC_BYTES } else { 0 };
        let extent = Extent::stamped(head.get(stamp_at as usize..)?, |_| Some(stamp_at + STAMP_BYTES))?;
        let parse = |bytes: &[u8]| match stamp_at {
            0 => first::summary(extent.parse(bytes)?),
            _ => extent.parse(bytes),
        };
        let mut summary = match slice(head, extent.range()) {
            Some(bytes) => parse(bytes),
            None => parse(read(extent.range())?.as_ref()),
        }?;
        // Its offsets are from its own end, which was not known when they were written.
        summary.footer.iter_mut().for_each(|footer| footer.start += extent.range().end);
        for group in &mut summary.groups {
            let Located::Here(directory) = &mut group.directory else { return None };
            directory.start += extent.range().end;
        }
        Some(summary)
    }

    fn before_footer<B: AsRef<[u8]>>(length: u64, read: impl Fn(Range<u64>) -> Option<B>) -> Option<Summary> {
        let footer_end = length.checked_sub(size_of::<u32>() as u64 + MAGIC_BYTES)?;
        let footer_bytes = u32::from_le_bytes(*read(footer_end..length)?.as_ref().first_chunk()?);
        let end = footer_end.checked_sub(u64::from(footer_bytes) + STAMP_BYTES)?;
        let start = end.saturating_sub(GUESS_BYTES);
        let window = read(start..end + STAMP_BYTES)?;
        let (window, stamp) = window.as_ref().split_at_checked((end - start) as usize)?;
        let extent = Extent::stamped(stamp, |length| end.checked_sub(length))?;
        let mut summary: Summary = match extent.start.checked_sub(start) {
            Some(offset) => extent.parse(&window[offset as usize..]),
            None => extent.parse(read(extent.range())?.as_ref()),
        }?;
        summary.footer.as_mut()?.start = end + STAMP_BYTES;
        Some(summary)
    }

    /// Parses a whole segment, if every checksum in it holds.
    pub fn verify(segment: &[u8]) -> Option<Summary> {
        let read = |range| slice(segment, range);
        Summary::read(segment.len() as u64, read).filter(|summary| summary.damaged_ranges(read).is_empty())
    }

    /// Reads all the rest of the segment, a row group at a time. If a directory is damaged, its pages are not checked.
    pub fn damaged_ranges<B: AsRef<[u8]>>(&self, read: impl Fn(Range<u64>) -> Option<B>) -> Vec<Range<u64>> {
        let is_sound =
            |extent: &Extent| read(extent.range()).is_some_and(|bytes| extent.matches(bytes.as_ref()));
        let mut damaged = Vec::from_iter(self.footer.filter(|footer| !is_sound(footer)).map(|it| it.range()));
        for group in &self.groups {
            let paged;
            let directory = match &group.directory {
                Located::Here(directory) => directory,
                Located::At(extent) => {
                    paged = read(extent.range()).and_then(|bytes| extent.parse(bytes.as_ref()));
                    damaged.extend(paged.is_none().then(|| extent.range()));
                    let Some(directory) = &paged else { continue };
                    directory
                }
            };
            let all = 0..directory.pages.len();
            let pages = all.clone().map(|page| directory.extent(page));
            match read(directory.bytes_of(all)) {
                Some(bytes) => {
                    let is_damaged = |page: &Extent| !page.matches_in(bytes.as_ref(), directory.start);
                    damaged.extend(pages.filter(is_damaged).map(|page| page.range()))
                }
                None => damaged.extend(pages.filter(|page| !is_sound(page)).map(|page| page.range())),
            }
        }
        damaged
    }

    pub fn outline(&self) -> Outline {
        Outline {
            shape: self.shape.clone(),
            form: self.form,
            rows: self.groups.iter().map(|group| u64::from(group.rows)).sum(),
            groups: self.groups.len() as u32,
            arrow_bytes: self.arrow_bytes,
            sort_zone: self.groups.iter().fold(Zone::NONE, |zone, group| zone.join(group.sort_zone)),
            dates: self.dates.clone(),
            digest: self.digest(),
            never_null: None,
        }
    }

    /// Tells segments of the same rows apart if their bytes differ.
    pub fn digest(&self) -> u32 {
        let mut digest = crc32fast::Hasher::new();
        for group in &self.groups {
            match &group.directory {
                Located::Here(own) => {
                    own.pages.iter().for_each(|page| digest.update(&page.checksum.to_le_bytes()))
                }
                Located::At(extent) => digest.update(&extent.checksum.to_le_bytes()),
            }
        }
        digest.finalize()
    }

    /// Copies a sound Parquet segment as one that only adds its rows.
    pub fn copy_without_effect(segment: &[u8], out: &mut impl Write) -> io::Result<Outline> {
        let summary = Summary::read(segment.len() as u64, |range| slice(segment, range));
        let footer = summary.as_ref().and_then(|summary| summary.footer);
        let (summary, footer) = summary.zip(footer).ok_or(io::ErrorKind::InvalidData)?;
        let (front, footer) = segment.split_at(footer.start as usize);
        let (front, stamp) = front.split_at(front.len() - STAMP_BYTES as usize);
        let old = Extent::stamped(stamp, |length| (front.len() as u64).checked_sub(length));
        let pages = &front[..old.ok_or(io::ErrorKind::InvalidData)?.start as usize];
        // As it is first written, the footer's extent has no start.
        let summary = Summary { effect: None, footer: Some(Extent::of(0, footer)), ..summary };
        let (bytes, stamp) = summary.stamped();
        [pages, &bytes, &stamp, footer].into_iter().try_for_each(|piece| out.write_all(piece))?;
        Ok(summary.outline())
    }

    /// Its bytes, and their stamp.
    pub(super) fn stamped(&self) -> (Vec<u8>, [u8; STAMP_BYTES as usize]) {
        let bytes = postcard::to_stdvec(self).expect("a summary is plain data");
        let Extent { length, checksum, .. } = Extent::of(0, &bytes);
        (bytes, (u64::from(checksum) << 32 | u64::from(length)).to_le_bytes())
    }
}

/// The parts of a segment of `length` bytes that fail their checksums: all of it if its summary does.
pub fn damaged_ranges<B: AsRef<[u8]>>(
    length: u64,
    read: impl Fn(Range<u64>) -> Option<B>,
) -> Vec<Range<u64>> {
    match Summary::read(length, &read) {
        Some(summary) => summary.damaged_ranges(read),
        None => Vec::from_iter(Some(0..length)),
    }
}

impl Extent {
    pub fn of(start: u64, bytes: &[u8]) -> Extent {
        let length = u32::try_from(bytes.len()).expect("no part of a segment has 4 GiB");
        Extent { start, length, checksum: crc32fast::hash(bytes) }
    }

    pub fn range(&self) -> Range<u64> {
        self.start..self.start + u64::from(self.length)
    }

    pub fn matches(&self, bytes: &[u8]) -> bool {
        crc32fast::hash(bytes) == self.checksum
    }

    /// `bytes` are the segment's from `start` on.
    pub fn matches_in(&self, bytes: &[u8], start: u64) -> bool {
        slice(bytes, self.start - start..self.range().end - start).is_some_and(|own| self.matches(own))
    }

    /// None unless `bytes` match, and are exactly one `T`.
    pub fn parse<T: DeserializeOwned>(&self, bytes: &[u8]) -> Option<T> {
        match postcard::take_from_bytes(Some(bytes).filter(|bytes| self.matches(bytes))?) {
            Ok((parsed, [])) => Some(parsed),
            _ => None,
        }
    }

    /// Of the summary whose stamp begins `bytes`. `start` is given its length.
    fn stamped(bytes: &[u8], start: impl FnOnce(u64) -> Option<u64>) -> Option<Extent> {
        let stamp = u64::from_le_bytes(*bytes.first_chunk()?);
        Some(Extent {
            start: start(u64::from(stamp as u32))?,
            length: stamp as u32,
            checksum: (stamp >> 32) as u32,
        })
    }
}

fn slice(bytes: &[u8], range: Range<u64>) -> Option<&[u8]> {
    bytes.get(range.start as usize..range.end as usize)
}
