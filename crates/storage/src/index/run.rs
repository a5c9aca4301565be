//! A run: one file of an index, which says for some segments where in them a key may be.
//!
//! ```text
//! | page 0 | page 1 | ... | header | its length | its checksum |        page = | entries, sorted | checksum |
//! ```
//!
//! A key's hash chooses its page, so one read of 4 KiB answers for millions of rows. An entry is 16 more bits of the
//! hash, and the *ordinal* of a *stripe*, which is 1,024 rows of a segment: its place among those of all the run's
//! segments. One absent key in about 80 finds an entry, and costs the scan one stripe.
//!
//! Invariant: for every key of every stripe, its page has an entry with that ordinal, or with [`ANY_STRIPE`].

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::array::StringViewArray;
use berth_types::hash::mix;
use berth_types::{Bucket, Result, SegmentId, text_hashes};
use serde::{Deserialize, Serialize};

use crate::decoded::{Decoded, Values, each_width, entry, number};
use crate::log::Place;
use crate::log::disk_error;
use crate::log::files::OwnFile;
use crate::segment::Extent;
use crate::stored::Segment;

pub(crate) const STRIPE_ROWS: u64 = 1024;
const PAGE_BYTES: u64 = 4096;
const PAGE_ENTRIES: usize = PAGE_BYTES as usize / size_of::<u32>() - 1;
/// On average. Chance alone then overfills a page far less than once in a million.
const PAGE_KEYS: u64 = 850;
/// A key that is in too many stripes to list.
const ANY_STRIPE: u16 = u16::MAX - 1;
/// Fills the rest of a page.
const NO_ENTRY: u32 = u32::MAX;
/// The one entry of a page that has too many keys to list.
const OVERFULL: u32 = u16::MAX as u32;
pub(super) const STRIPES_MAX: u64 = ANY_STRIPE as u64;
/// At 5 bytes each. The column of a larger segment is read once for each so many.
pub(super) const KEYS_IN_MEMORY_MAX: u64 = 8 << 20;
const VERSION: u8 = 1;

/// Replicas may give one id to the same rows in another order, and a repair may bring another's. The digest
/// tells those apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SegmentName {
    bucket: Bucket,
    id: SegmentId,
    digest: u32,
}

pub(crate) struct Run {
    pub header: Header,
    pub place: Place,
    /// A page failed its checksum. The run is then of no use, and is built again.
    pub is_damaged: AtomicBool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    /// Runs of another version, or of a build that hashes text otherwise, are built again.
    version: (u8, u64),
    /// Each page's checksum covers it, so that no page of another file passes.
    salt: u32,
    pages: u64,
    pub rows: u64,
    /// Each with the ordinal of its first stripe.
    pub segments: Vec<(SegmentName, u16)>,
}

impl SegmentName {
    pub fn of(segment: &Segment) -> SegmentName {
        SegmentName { bucket: segment.label.key.bucket, id: segment.label.id, digest: segment.digest }
    }
}

impl Run {
    pub fn bytes_for(rows: u64) -> u64 {
        rows.div_ceil(PAGE_KEYS) * PAGE_BYTES
    }

    /// `failed` is told of a segment that cannot be read.
    pub fn build(
        path: PathBuf,
        segments: &[Arc<Segment>],
        column: usize,
        failed: impl Fn(&Segment, &berth_types::Error),
    ) -> Result<Run> {
        let (mut stripes, mut names) = (0, Vec::new());
        for segment in segments {
            names.push((SegmentName::of(segment), stripes as u16));
            stripes += segment.rows.div_ceil(STRIPE_ROWS);
        }
        assert!(stripes <= STRIPES_MAX, "a run's ordinals fit 16 bits");
        let rows: u64 = segments.iter().map(|segment| segment.rows).sum();
        let salt = crc32fast::hash(&postcard::to_stdvec(&(column, &names)).expect("names are plain data"));
        let header =
            Header { version: version(), salt, pages: rows.div_ceil(PAGE_KEYS), rows, segments: names };

        let mut out = BufWriter::with_capacity(1 << 20, File::create(&path).map_err(disk_error)?);
        let pages_at_once = KEYS_IN_MEMORY_MAX.div_ceil(PAGE_KEYS);
        for first in (0..header.pages).step_by(pages_at_once as usize) {
            let pages = first..header.pages.min(first + pages_at_once);
            let mut entries = Vec::from_iter(pages.clone().map(|_| Vec::with_capacity(PAGE_ENTRIES)));
            for (segment, (_, first_ordinal)) in segments.iter().zip(&header.segments) {
                for group in 0..segment.group_count as usize {
                    let mut keys =
                        segment.decode_columns(group, &[column]).inspect_err(|it| failed(segment, it))?;
                    let first_row =
                        u64::from(*first_ordinal) * STRIPE_ROWS + segment.group(group).first_row as u64;
                    header.enter(keys.remove(0), first_row, &pages, &mut entries);
                }
            }
            for (page, entries) in pages.zip(entries) {
                out.write_all(&header.page(page, entries)).map_err(disk_error)?;
            }
        }
        let bytes = postcard::to_stdvec(&header).expect("a header is plain data");
        let Extent { length, checksum, .. } = Extent::of(0, &bytes);
        let written = out.write_all(&[&bytes[..], &length.to_le_bytes(), &checksum.to_le_bytes()].concat());
        written.and_then(|()| out.into_inner()?.sync_data()).map_err(disk_error)?;
        Ok(Run::at(path, header))
    }

    /// None if it is torn, or of another version.
    pub fn open(path: PathBuf) -> Option<Run> {
        let (end, place) = (fs::metadata(&path).ok()?.len().checked_sub(8)?, place_of(path.clone()));
        let stamp = u64::from_le_bytes(*place.read(end, 8).ok()?.first_chunk()?);
        let (length, checksum) = (stamp as u32, (stamp >> 32) as u32);
        let extent = Extent { start: end.checked_sub(length.into())?, length, checksum };
        let header: Header = extent.parse(&place.read(extent.start, length as usize).ok()?)?;
        (header.version == version()).then(|| Run::at(path, header))
    }

    fn at(path: PathBuf, header: Header) -> Run {
        Run { header, place: place_of(path), is_damaged: AtomicBool::new(false) }
    }

    /// The bytes of the page that answers for `key`.
    pub fn page_for(&self, key: i64) -> Range<u64> {
        let start = self.header.place(key).0 * PAGE_BYTES;
        start..start + PAGE_BYTES
    }

    /// The ordinals of the stripes that may have `key`, or None if any may. `page` is what the disk gave for it.
    pub fn stripes_with(&self, key: i64, page: &[u8]) -> io::Result<Option<Vec<u16>>> {
        let (number, tag) = self.header.place(key);
        let (entries, checksum) = page.split_last_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
        if self.header.checksum(number, entries) != u32::from_le_bytes(*checksum) {
            return Err(io::Error::other("a checksum does not match"));
        }
        let entries = entries.as_chunks().0;
        if entries.first() == Some(&OVERFULL.to_le_bytes()) {
            return Ok(None);
        }
        let from = entries.partition_point(|entry| u32::from_le_bytes(*entry) < tag);
        let own = entries[from..].iter().map(|entry| u32::from_le_bytes(*entry));
        let own = own.take_while(|entry| *entry != NO_ENTRY && entry >> 16 == tag >> 16);
        Ok(own.map(|entry| Some(entry as u16).filter(|ordinal| *ordinal != ANY_STRIPE)).collect())
    }
}

impl Header {
    /// A key's page, and the upper half of its entries.
    fn place(&self, key: i64) -> (u64, u32) {
        let hash = mix(key as u64);
        (((hash >> 32) * self.pages) >> 32, (hash as u32) << 16)
    }

    /// Adds those keys of a row group that belong in `pages`. They are numbers, or the fingerprints of strings, as in a
    /// [`KeySet`](berth_types::KeySet). `row` counts from the run's first stripe.
    fn enter(&self, mut keys: Decoded, mut row: u64, pages: &Range<u64>, entries: &mut [Vec<u32>]) {
        let mut enter = |key: i64| {
            let ((page, tag), ordinal) = (self.place(key), (row / STRIPE_ROWS) as u32);
            row += 1;
            // A key that many rows have would otherwise be here once for each.
            if let Some(page) = entries.get_mut(page.wrapping_sub(pages.start) as usize)
                && page.last() != Some(&(tag | ordinal))
            {
                page.push(tag | ordinal);
            }
        };
        keys.add_fingerprints();
        match &keys.values {
            Values::Numbers { base, offsets } => {
                each_width!(offsets, offsets => offsets.iter().for_each(|offset| enter(number(*base, *offset))))
            }
            Values::Wide(values) => values.iter().for_each(|value| enter(*value as i64)),
            Values::Text { .. } => match keys.fingerprints().expect("it is text") {
                (None, fingerprints) => fingerprints.iter().for_each(|each| enter((*each).into())),
                (Some(codes), fingerprints) => {
                    each_width!(codes, codes => codes.iter().for_each(|code| enter(fingerprints[entry(*code)].into())))
                }
            },
        }
    }

    fn page(&self, number: u64, mut entries: Vec<u32>) -> Vec<u8> {
        entries.sort_unstable();
        entries.dedup();
        while entries.len() > PAGE_ENTRIES {
            let commonest = entries.chunk_by(|a, b| a >> 16 == b >> 16).max_by_key(|same| same.len());
            // Only keys that were chosen for it can fill a page with so many tags. It then rules nothing out.
            let Some(commonest) = commonest.filter(|same| same.len() > 1) else {
                entries = vec![OVERFULL];
                break;
            };
            let (start, count) = (entries.partition_point(|entry| *entry < commonest[0]), commonest.len());
            entries[start] = entries[start] >> 16 << 16 | u32::from(ANY_STRIPE);
            entries.drain(start + 1..start + count);
        }
        entries.resize(PAGE_ENTRIES, NO_ENTRY);
        let mut bytes = Vec::from_iter(entries.into_iter().flat_map(u32::to_le_bytes));
        bytes.extend(self.checksum(number, &bytes).to_le_bytes());
        bytes
    }

    fn checksum(&self, number: u64, entries: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt ^ number as u32);
        hasher.update(entries);
        hasher.finalize()
    }
}

fn version() -> (u8, u64) {
    let samples = StringViewArray::from_iter_values(["short", "too long for its view to hold it"]);
    (
        VERSION,
        text_hashes(&samples).map(berth_types::fingerprint).fold(0, |all, each| all << 32 | u64::from(each)),
    )
}

fn place_of(path: PathBuf) -> Place {
    Place::File(Arc::new(OwnFile::at(path)))
}
