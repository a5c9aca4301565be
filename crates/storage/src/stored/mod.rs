//! A segment that this worker holds: where its bytes are, and how they become columns again.

pub(crate) mod cache;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::ArrayRef;
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;

use self::cache::{Cache, Slots};
use crate::log::Place;
use crate::log::frame::Label;
use crate::segment::{Extent, Shape, Summary, parquet};
use crate::zone::Zone;

/// Up to here, one read of the whole segment is cheaper than one for each column.
const READ_WHOLE_BYTES: u32 = 64 << 10;

pub(crate) struct Segment {
    pub groups: SmallVec<[Group; 1]>,
    pub label: Label,
    pub shape: Arc<Shape>,
    pub rows: u64,
    pub arrow_bytes: u64,
    /// Changes when its pack is rewritten.
    pub place: Mutex<Place>,
    /// It failed a check. It stays on disk until a good copy replaces it, but completes no link.
    pub damaged: AtomicBool,
    pub warmed: AtomicBool,
    body_start: u64,
    footer: Extent,
    cache: Arc<Cache>,
}

/// One of a segment's row groups.
pub(crate) struct Group {
    pub rows: usize,
    /// Of the first column that it is sorted by.
    pub sort_zone: Zone,
    pub slots: Slots,
    pub columns: Box<[(Zone, Extent)]>,
}

impl Segment {
    pub fn new(
        label: Label,
        place: Place,
        parsed: (Summary, usize),
        shape: Arc<Shape>,
        cache: Arc<Cache>,
    ) -> Segment {
        let (summary, body_start) = parsed;
        let groups = summary.groups.into_iter().map(|group| Group {
            rows: group.rows as usize,
            sort_zone: shape.sort_by.first().map_or(Zone::ALL, |&column| group.columns[column].0),
            slots: Slots::default(),
            columns: group.columns.into(),
        });
        let groups: SmallVec<_> = groups.collect();
        Segment {
            rows: groups.iter().map(|group: &Group| group.rows as u64).sum(),
            groups,
            label,
            shape,
            arrow_bytes: summary.arrow_bytes,
            place: Mutex::new(place),
            damaged: AtomicBool::new(false),
            warmed: AtomicBool::new(false),
            body_start: body_start as u64,
            footer: summary.footer,
            cache,
        }
    }

    pub fn is_sound(&self) -> bool {
        !self.damaged.load(Relaxed)
    }

    pub fn sort_zone(&self) -> Zone {
        self.groups.iter().fold(Zone::NONE, |zone, group| zone.join(group.sort_zone))
    }

    /// As they are on disk, unchecked.
    pub fn raw_bytes(&self) -> Result<Bytes> {
        self.read(0, self.label.length as usize)
    }

    pub fn checked_bytes(&self) -> Result<Bytes> {
        let bytes = self.raw_bytes()?;
        match Summary::verify(&bytes) {
            Some((summary, _)) if summary.footer.checksum == self.footer.checksum => Ok(bytes),
            _ => Err(self.damage("a checksum does not match")),
        }
    }

    /// Reads some columns of one row group from disk. `columns` ascend, and there is at least one.
    pub fn decode(&self, group: usize, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let whole = (self.label.length <= READ_WHOLE_BYTES).then(|| self.raw_bytes()).transpose()?;
        let fetch = |extent: &Extent| {
            let (start, length) = (self.body_start + u64::from(extent.start), extent.length as usize);
            let bytes = match &whole {
                Some(whole) => whole.slice(start as usize..start as usize + length),
                None => self.read(start, length)?,
            };
            match extent.matches(&bytes) {
                true => Ok((u64::from(extent.start), bytes)),
                false => Err(self.damage("a checksum does not match")),
            }
        };
        let (_, footer) = fetch(&self.footer)?;
        if self.footer.is_whole_body() {
            let Group { rows, columns: extents, .. } = &self.groups[group];
            let unpack = |&column: &usize| {
                berth_packing::read(
                    &mut &footer[extents[column].1.range()],
                    self.shape.kinds[column].arrow(),
                    *rows,
                )
            };
            return columns.iter().map(unpack).collect();
        }
        let chunks = columns.iter().map(|&column| fetch(&self.groups[group].columns[column].1));
        parquet::read(self.shape.schema(), &footer, group, columns, chunks.collect::<Result<_>>()?)
            .map_err(Error::internal)
    }

    fn read(&self, start: u64, length: usize) -> Result<Bytes> {
        let place = self.place.lock().clone();
        place.pack.read(place.offset + start, length).map(Bytes::from).map_err(|error| self.damage(error))
    }

    fn damage(&self, cause: impl std::fmt::Display) -> Error {
        Code::Unavailable.error(format!("a replica of {} is damaged: {cause}", self.label.key))
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.groups.iter_mut().for_each(|group| self.cache.release(&mut group.slots));
    }
}
