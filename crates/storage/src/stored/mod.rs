//! A segment that this worker holds: where its bytes are, and how they become columns again.

pub(crate) mod cache;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::ArrayRef;
use berth_plan::{Code, Error, Result};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::reader::{ChunkReader, Length};
use smallvec::SmallVec;

use self::cache::{Cache, Slots};
use crate::log::Place;
use crate::log::frame::Label;
use crate::segment::{Extent, Shape, Summary};
use crate::zone::Zone;

/// Up to here, one read of the whole segment is cheaper than one for each column.
const READ_WHOLE_BYTES: u32 = 64 << 10;
/// What follows a Parquet file's metadata: its length and the magic number.
const PARQUET_TAIL_BYTES: usize = 8;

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
    parquet_start: u64,
    footer: Extent,
    cache: Arc<Cache>,
}

/// One of a segment's Parquet row groups.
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
        let (summary, parquet_start) = parsed;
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
            parquet_start: parquet_start as u64,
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
            let (start, length) = (self.parquet_start + u64::from(extent.start), extent.length as usize);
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
        let chunks = columns.iter().map(|&column| fetch(&self.groups[group].columns[column].1));
        let chunks = Chunks(chunks.collect::<Result<_>>()?);
        self.decode_checked(&footer, chunks, group, columns).map_err(Error::internal)
    }

    fn decode_checked(
        &self,
        footer: &[u8],
        chunks: Chunks,
        group: usize,
        columns: &[usize],
    ) -> Result<Vec<ArrayRef>, ParquetError> {
        let metadata = ParquetMetaDataReader::decode_metadata(&footer[..footer.len() - PARQUET_TAIL_BYTES])?;
        let options = ArrowReaderOptions::new().with_schema(self.shape.schema());
        let metadata = ArrowReaderMetadata::try_new(Arc::new(metadata), options)?;
        let mask = ProjectionMask::leaves(metadata.parquet_schema(), columns.iter().copied());
        let mut reader = ParquetRecordBatchReaderBuilder::new_with_metadata(chunks, metadata)
            .with_projection(mask)
            .with_row_groups(vec![group])
            .with_batch_size(self.groups[group].rows)
            .build()?;
        let batch = reader.next().ok_or_else(|| ParquetError::EOF("an empty row group".into()))??;
        Ok(batch.into_parts().1)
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

/// The parts of a Parquet file that passed their checksums, by where they start.
struct Chunks(Vec<(u64, Bytes)>);

impl Chunks {
    fn tail_from(&self, start: u64) -> Result<Bytes, ParquetError> {
        let chunk =
            self.0.iter().rfind(|(first, bytes)| (*first..=first + bytes.len() as u64).contains(&start));
        let (first, bytes) = chunk.ok_or_else(|| ParquetError::EOF(format!("byte {start} was not read")))?;
        Ok(bytes.slice((start - first) as usize..))
    }
}

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.0.last().map_or(0, |(start, bytes)| start + bytes.len() as u64)
    }
}

impl ChunkReader for Chunks {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(self.tail_from(start)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.tail_from(start)?.get_bytes(0, length)
    }
}
