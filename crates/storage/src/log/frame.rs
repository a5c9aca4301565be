//! The unit of appending to a pack: a header, a manifest, and the segments that the manifest lists.

use std::io;

use berth_plan::{CommitId, Link, ReplicaKey, SegmentId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Pack;

/// Its last byte is the format's version.
const MAGIC: [u8; 8] = *b"\xbe\x72berth\x01";
/// The magic number, and the manifest's length and checksum.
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
pub(crate) struct Manifest {
    /// How much of the pack was known to be synced when this was written. Only what lies past it can be torn.
    pub synced_bytes: u64,
    pub segments: Vec<Label>,
    pub links: Vec<(ReplicaKey, Link)>,
}

/// A frame that was found in a pack.
pub(crate) struct Frame {
    pub manifest: Manifest,
    pub payload_offset: u64,
}

/// It covers the frame's position too, so that a frame in a user's data or in a misdirected write fails it.
fn checksum(pack: &Pack, offset: u64, manifest: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&pack.number.to_le_bytes());
    hasher.update(&offset.to_le_bytes());
    hasher.update(manifest);
    hasher.finalize().to_le_bytes()
}

/// The frame to write at `offset`, and where in it the segments begin.
pub(crate) fn encode(pack: &Pack, offset: u64, manifest: &Manifest, segments: &[Bytes]) -> (Vec<u8>, usize) {
    let manifest = postcard::to_stdvec(manifest).expect("a manifest is plain data");
    let (length, checksum) = ((manifest.len() as u32).to_le_bytes(), checksum(pack, offset, &manifest));
    let mut parts = vec![&MAGIC[..], &length, &checksum, &manifest];
    parts.extend(segments.iter().map(|segment| &segment[..]));
    (parts.concat(), HEADER_BYTES + manifest.len())
}

/// Every intact frame, in order. Damage costs the frames that it touches and no later one.
pub(crate) fn read_all(pack: &Pack) -> Vec<Frame> {
    let (mut frames, mut offset) = (Vec::new(), 0);
    while offset < pack.length() {
        offset = match read_at(pack, offset) {
            Some(frame) => {
                let payload: u64 = frame.manifest.segments.iter().map(|label| u64::from(label.length)).sum();
                let end = frame.payload_offset + payload;
                frames.push(frame);
                end
            }
            None => {
                tracing::warn!(pack = pack.number, offset, "skipping a torn or damaged part of a pack");
                next_magic(pack, offset + 1).unwrap_or(offset + SEARCH_BYTES as u64)
            }
        }
    }
    frames
}

fn read_at(pack: &Pack, offset: u64) -> Option<Frame> {
    let header = pack.read(offset, HEADER_BYTES).ok()?;
    let length = u32::from_le_bytes(*header.strip_prefix(&MAGIC)?.first_chunk()?);
    let start = offset + HEADER_BYTES as u64;
    let manifest = pack.read(start, length as usize).ok()?;
    if header[12..] != checksum(pack, offset, &manifest) {
        return None;
    }
    Some(Frame { manifest: postcard::from_bytes(&manifest).ok()?, payload_offset: start + u64::from(length) })
}

fn next_magic(pack: &Pack, mut offset: u64) -> io::Result<u64> {
    while offset + MAGIC.len() as u64 <= pack.length() {
        let window = pack.read(offset, SEARCH_BYTES.min((pack.length() - offset) as usize))?;
        if let Some(found) = window.windows(MAGIC.len()).position(|bytes| bytes == MAGIC) {
            return Ok(offset + found as u64);
        }
        offset += (window.len() - MAGIC.len() + 1) as u64;
    }
    Ok(pack.length())
}
