//! A segment that this worker holds: where its bytes are, and how they become columns again.

pub(crate) mod cache;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::RecordBatch;
use berth_types::{Code, ColumnType, Error, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;

use self::cache::{Cache, Slots};
use crate::decoded::Decoded;
use crate::log::Place;
use crate::log::frame::Label;
use crate::segment::{Extent, Shape, Summary, parquet};
use crate::zone::Zone;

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

    /// Whether its body is packed columns, and not Parquet.
    pub fn is_packed(&self) -> bool {
        self.footer.is_whole_body()
    }

    /// Reads one column of one row group from disk.
    fn decode(&self, group: usize, column: usize) -> Result<Decoded> {
        let (Group { rows, columns, .. }, kind) = (&self.groups[group], self.shape.kinds[column]);
        let (zone, extent) = &columns[column];
        let bytes = self.read(self.body_start + u64::from(extent.start), extent.length as usize)?;
        if !extent.matches(&bytes) {
            return Err(self.damage("a checksum does not match"));
        }
        match self.is_packed() {
            true => Ok(Decoded::of(kind, &berth_packing::read(&mut &bytes[..], kind.arrow(), *rows)?)),
            false => parquet::chunk::decode(bytes, kind, *rows, zone),
        }
    }

    /// All its rows, from disk.
    pub fn batches(&self) -> Result<Vec<RecordBatch>> {
        let body = self.checked_bytes()?.slice(self.body_start as usize..);
        if !self.is_packed() {
            return parquet::read_all(body, self.shape.schema()).map_err(Error::internal);
        }
        let batch = |group: &Group| {
            let unpack = |(kind, (_, extent)): (&ColumnType, &(Zone, Extent))| {
                berth_packing::read(&mut &body[extent.range()], kind.arrow(), group.rows)
            };
            let columns = self.shape.kinds.iter().zip(&group.columns).map(unpack).collect::<Result<_>>()?;
            RecordBatch::try_new(self.shape.schema(), columns).map_err(Error::internal)
        };
        self.groups.iter().map(batch).collect()
    }

    fn read(&self, start: u64, length: usize) -> Result<Bytes> {
        let place = self.place.lock().clone();
        place.read(start, length).map(Bytes::from).map_err(|error| self.damage(error))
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
