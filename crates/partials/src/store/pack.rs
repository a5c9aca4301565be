//! The store's files. A *pack* is a run of frames, each of which is what was written at once.
//!
//! ```text
//! frame   length of the labels (u32) │ their checksum (u32) │ labels │ each label's record
//! ```
//!
//! The labels' checksum covers the name of the build too, since another may compute a function differently. Nothing is
//! synced: a pack ends at its first frame that does not check, and a record is checked whenever it is read.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use berth_types::Purges;
use bytes::Bytes;
use crc32c::{crc32c, crc32c_append};
use serde::{Deserialize, Serialize};

use crate::key::Key;

const HEADER_BYTES: u64 = 8;

#[derive(Clone)]
pub struct Record {
    pub bytes: Bytes,
    /// The CPU time that one use of it saves.
    pub cost_us: u32,
    pub origin: Arc<Origin>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// Zero for what summaries share.
    pub summary: u64,
    /// Those whose values it may hold.
    pub tables: Vec<Purges>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Label {
    pub key: Key,
    pub length: u32,
    checksum: u32,
    pub cost_us: u32,
    pub origin: Arc<Origin>,
}

/// A label, and where in its pack the record is.
pub type Placed = (Label, u64);

/// Writes a frame at `end`, and moves that past it.
pub fn append(file: &File, end: &mut u64, build: &str, records: &[(Key, Record)]) -> io::Result<Vec<Placed>> {
    let label = |(key, Record { bytes, cost_us, origin }): &(Key, Record)| Label {
        key: *key,
        length: bytes.len() as u32,
        checksum: crc32c(bytes),
        cost_us: *cost_us,
        origin: origin.clone(),
    };
    let labels = Vec::from_iter(records.iter().map(label));
    let encoded = postcard::to_stdvec(&labels).map_err(io::Error::other)?;
    let mut frame = [encoded.len() as u32, checksum(build, &encoded)].map(u32::to_le_bytes).concat();
    frame.extend(encoded);
    let first = *end + frame.len() as u64;
    records.iter().for_each(|(_, record)| frame.extend_from_slice(&record.bytes));
    file.write_all_at(&frame, *end)?;
    *end = first;
    Ok(place(labels, end))
}

/// The labels of its frames, up to the first that is torn, damaged or another build's.
pub fn labels(file: &File, build: &str) -> Vec<Placed> {
    let (mut end, size) = (0, file.metadata().map_or(0, |metadata| metadata.len()));
    let next_frame = || {
        let mut header = [[0; 4]; 2];
        file.read_exact_at(header.as_flattened_mut(), end).ok()?;
        let [length, expected] = header.map(u32::from_le_bytes);
        let encoded = (u64::from(length) < size).then(|| read_at(file, end + HEADER_BYTES, length))??;
        let labels = (checksum(build, &encoded) == expected).then(|| postcard::from_bytes(&encoded))?.ok()?;
        end += HEADER_BYTES + u64::from(length);
        Some(place(labels, &mut end)).filter(|_| end <= size)
    };
    std::iter::from_fn(next_frame).flatten().collect()
}

/// `None` if it is lost or damaged.
pub fn read(file: &File, (label, offset): &Placed) -> Option<Record> {
    let bytes = read_at(file, *offset, label.length).filter(|bytes| crc32c(bytes) == label.checksum)?;
    Some(Record { bytes: bytes.into(), cost_us: label.cost_us, origin: label.origin.clone() })
}

fn place(labels: Vec<Label>, end: &mut u64) -> Vec<Placed> {
    let mut placed = Vec::<Placed>::with_capacity(labels.len());
    for mut label in labels {
        // Neighbours mostly have one origin, which then takes memory once.
        if let Some((last, _)) = placed.last().filter(|(last, _)| last.origin == label.origin) {
            label.origin = last.origin.clone();
        }
        let offset = std::mem::replace(end, *end + u64::from(label.length));
        placed.push((label, offset));
    }
    placed
}

fn read_at(file: &File, offset: u64, length: u32) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
}

fn checksum(build: &str, labels: &[u8]) -> u32 {
    crc32c_append(crc32c(build.as_bytes()), labels)
}
