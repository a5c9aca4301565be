//! What is appended to a pack: a header, a listing, and the segments that the listing names.
//!
//! ```text
//! | be 72 "berth" | version | listing's length | its checksum | listing: labels, links | segment | segment ...
//!        7            1              4                 4
//! ```
//!
//! The version is that of the listing and its links. A segment tells its own, since it may be copied from an older pack.
//! All frames of a pack have the one that its name gives, since a process appends only to its own packs.
//! A pack begins with an empty frame, so it names its version at least twice, and one damaged byte cannot pass
//! for another version. That frame may also name the pack's [owner](super::owner).

use std::io;
use std::ops::Range;

use berth_types::{CommitId, Link, ReadFailure, ReplicaKey, SegmentId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Pack, failure_of, first};

/// Of everything that a worker stores. Raise it with any change to the bytes of a [`Listing`], a [`Link`], a
/// segment or a file in the data folder.
pub const FORMAT_VERSION: u8 = 2;
const MAGIC: [u8; 8] = magic(FORMAT_VERSION);
/// The magic number, and the listing's length and checksum.
const HEADER_BYTES: usize = 16;
const SEARCH_BYTES: usize = 1 << 20;

/// What the log records about a segment, beside its bytes.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Label {
    pub key: ReplicaKey,
    pub id: SegmentId,
    /// While this commit may still win, the segment is kept even if no link lists it.
    pub commit: CommitId,
    pub length: u32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// How much of the pack was known to be synced when this was written. Only what lies past it can be torn.
    pub synced_bytes: u64,
    pub segments: Vec<Label>,
    pub links: Vec<(ReplicaKey, Link)>,
    /// Seals that may be published, and are not read until then.
    pub candidates: Vec<(ReplicaKey, Link)>,
}

impl From<first::Listing> for Listing {
    fn from(first::Listing { synced_bytes, segments, links }: first::Listing) -> Listing {
        let label = |first::Label { key, id, commit, length }| Label {
            key,
            id: SegmentId(id.into()),
            commit,
            length,
        };
        let link = |(key, first::Link { head, parent, height, commit, compacted, segments })| {
            let segments = segments.into_iter().map(|id| SegmentId(id.into())).collect();
            (key, Link { head, parent, height, commit, compacted, segments, manifest: None })
        };
        Listing {
            synced_bytes,
            segments: segments.into_iter().map(label).collect(),
            links: links.into_iter().map(link).collect(),
            candidates: Vec::new(),
        }
    }
}

/// A frame that was found in a pack.
pub(crate) struct Frame {
    pub listing: Listing,
    pub payload_offset: u64,
}

/// Upper bounds on what a listing spends on a segment or a link, so that a rewritten pack counts as live.
pub(crate) const RECORD_BYTES: u64 = 64;

/// An upper bound on what a listing spends on it.
pub(crate) fn record_bytes(link: &Link) -> u64 {
    let files = link.manifest.iter().flat_map(|manifest| &manifest.files);
    let described = files.map(|file| file.listed_bytes() as u64);
    RECORD_BYTES + 10 * link.segments.len() as u64 + described.sum::<u64>()
}

impl Frame {
    pub fn end(&self) -> u64 {
        self.payload_offset + self.listing.segments.iter().map(|label| u64::from(label.length)).sum::<u64>()
    }
}

/// What was found in a pack.
#[derive(Default)]
pub(crate) struct Reading {
    /// Every intact frame, in order. Damage costs the frames that it touches and no later one.
    pub frames: Vec<Frame>,
    /// The bytes that belong to no intact frame.
    pub gaps: Vec<Range<u64>>,
    pub foreign: Option<Foreign>,
}

/// A sign that a build with another format wrote the pack.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Foreign {
    /// No frame is intact, and the first and another name this version.
    Version(u8),
    /// A listing passes its checksum, and yet is not laid out as this build expects.
    Listing,
}

pub(crate) enum Flaw {
    Damaged,
    ForeignListing,
    /// The read has failed, and tells nothing of the pack.
    Unreachable(io::Error),
}

impl From<io::Error> for Flaw {
    fn from(error: io::Error) -> Flaw {
        match failure_of(&error) {
            ReadFailure::Unreachable => Flaw::Unreachable(error),
            ReadFailure::Absent | ReadFailure::Damaged => Flaw::Damaged,
        }
    }
}

/// None for a flaw of the pack itself.
pub(crate) fn if_intact<T>(read: Result<T, impl Into<Flaw>>) -> io::Result<Option<T>> {
    match read.map_err(Into::into) {
        Err(Flaw::Unreachable(error)) => Err(error),
        read => Ok(read.ok()),
    }
}

const fn magic(version: u8) -> [u8; 8] {
    [0xbe, 0x72, b'b', b'e', b'r', b't', b'h', version]
}

/// It covers the frame's position too, so that a frame in a user's data or in a misdirected write fails it.
fn checksum(pack: &Pack, offset: u64, listing: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&pack.number.to_le_bytes());
    hasher.update(&offset.to_le_bytes());
    hasher.update(listing);
    hasher.finalize().to_le_bytes()
}

/// The frame to write at `offset`, and where in it the segments begin.
pub(crate) fn encode(pack: &Pack, offset: u64, listing: &Listing, segments: &[Bytes]) -> (Vec<u8>, usize) {
    let labelled = listing.segments.iter().map(|label| label.length as usize);
    assert!(labelled.eq(segments.iter().map(Bytes::len)), "labels must give their segments' lengths");
    let listing = postcard::to_stdvec(listing).expect("a listing is plain data");
    let length = u32::try_from(listing.len()).expect("a listing is far below 4 GiB").to_le_bytes();
    let checksum = checksum(pack, offset, &listing);
    let mut parts = vec![&MAGIC[..], &length, &checksum, &listing];
    parts.extend(segments.iter().map(|segment| &segment[..]));
    (parts.concat(), HEADER_BYTES + listing.len())
}

pub(crate) fn read_all(pack: &Pack) -> io::Result<Reading> {
    let (mut reading, mut offset) = (Reading::default(), 0);
    if !(1..=FORMAT_VERSION).contains(&pack.version) {
        return Ok(Reading { foreign: Some(Foreign::Version(pack.version)), ..reading });
    }
    while offset < pack.length() {
        offset = match read_at(pack, offset) {
            Ok(frame) => {
                let end = frame.end();
                reading.frames.push(frame);
                end
            }
            Err(Flaw::Unreachable(error)) => return Err(error),
            Err(flaw) => {
                if let Flaw::ForeignListing = flaw {
                    reading.foreign = Some(Foreign::Listing);
                }
                let next = if_intact(find(pack, magic(pack.version), offset + 1))?
                    .unwrap_or(offset + SEARCH_BYTES as u64);
                reading.gaps.push(offset..next);
                next
            }
        }
    }
    if reading.frames.is_empty() && reading.foreign.is_none() {
        reading.foreign = if_intact(foreign_version(pack))?.flatten();
    }
    Ok(reading)
}

/// The frame that begins at `offset`, if it is intact.
pub(crate) fn read(pack: &Pack, offset: u64) -> io::Result<Option<Frame>> {
    if_intact(read_at(pack, offset))
}

fn read_at(pack: &Pack, offset: u64) -> Result<Frame, Flaw> {
    let start = offset + HEADER_BYTES as u64;
    let header = pack.read(offset, HEADER_BYTES)?;
    let length = header.strip_prefix(&magic(pack.version)).and_then(|rest| rest.first_chunk());
    let bytes = pack.read(start, u32::from_le_bytes(*length.ok_or(Flaw::Damaged)?) as usize)?;
    if header[12..] != checksum(pack, offset, &bytes) {
        return Err(Flaw::Damaged);
    }
    let parsed = match pack.version {
        1 => postcard::take_from_bytes::<first::Listing>(&bytes).map(|(old, rest)| (old.into(), rest)),
        _ => postcard::take_from_bytes(&bytes),
    };
    match parsed {
        Ok((listing, [])) => Ok(Frame { listing, payload_offset: start + bytes.len() as u64 }),
        _ => Err(Flaw::ForeignListing),
    }
}

fn foreign_version(pack: &Pack) -> io::Result<Option<Foreign>> {
    let first = pack.read(0, MAGIC.len())?;
    let version = first[MAGIC.len() - 1];
    let is_foreign =
        version != pack.version && first == magic(version) && find(pack, magic(version), 1)? < pack.length();
    Ok(is_foreign.then_some(Foreign::Version(version)))
}

/// The pack's length if there is no `magic` from `offset` on.
fn find(pack: &Pack, magic: [u8; 8], mut offset: u64) -> io::Result<u64> {
    while offset + magic.len() as u64 <= pack.length() {
        let window = pack.read(offset, SEARCH_BYTES.min((pack.length() - offset) as usize))?;
        if let Some(found) = window.windows(magic.len()).position(|bytes| bytes == magic) {
            return Ok(offset + found as u64);
        }
        offset += (window.len() - magic.len() + 1) as u64;
    }
    Ok(pack.length())
}
