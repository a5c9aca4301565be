//! The bytes of a Parquet file for its decoder, which asks for one page at a time.
//!
//! Each column chunk is read through a *window*, so a request has many pages, and a row group of any size takes little memory.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use berth_types::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};

use crate::file::Opened;

/// For all the windows on a file in S3.
pub const WINDOWS_BYTES: u64 = 12 << 20;
const REMOTE_WINDOW_BYTES_MIN: u64 = 256 << 10;
/// A page's header, and little of the page.
const LOCAL_WINDOW_BYTES: u64 = 16 << 10;

#[derive(Clone)]
pub struct Chunks {
    file: Opened,
    /// Ascending.
    windows: Arc<[Window]>,
}

struct Window {
    chunk: Range<u64>,
    length: u64,
    /// With where they begin.
    bytes: Mutex<(u64, Bytes)>,
}

pub struct Cursor(Chunks, u64);

impl Chunks {
    pub fn new(file: &Opened, mut chunks: Vec<Range<u64>>) -> Chunks {
        chunks.sort_by_key(|chunk| chunk.start);
        let all_bytes: f64 = chunks.iter().map(|chunk| (chunk.end - chunk.start) as f64).sum();
        let window = |chunk: Range<u64>| {
            let bytes = chunk.end - chunk.start;
            let share = (WINDOWS_BYTES as f64 / all_bytes * bytes as f64) as u64;
            let length =
                if file.is_remote() { share.max(REMOTE_WINDOW_BYTES_MIN) } else { LOCAL_WINDOW_BYTES };
            Window { length: length.min(bytes), chunk, bytes: Mutex::default() }
        };
        Chunks { file: file.clone(), windows: chunks.into_iter().map(window).collect() }
    }

    pub fn bytes(&self) -> usize {
        self.windows.iter().map(|window| window.length as usize).sum()
    }

    /// Fetches the start of every chunk, side by side.
    pub fn fill(&self) -> Result<()> {
        let starts = Vec::from_iter(self.windows.iter().map(|it| it.chunk.start..it.chunk.start + it.length));
        for (window, bytes) in self.windows.iter().zip(self.file.ranges(&starts)?) {
            *window.bytes.lock() = (window.chunk.start, bytes);
        }
        Ok(())
    }

    /// At least `least` bytes.
    fn from(&self, start: u64, least: u64) -> Result<Bytes> {
        let end = start.saturating_add(least);
        let Some(window) = self.windows[..self.windows.partition_point(|it| it.chunk.start <= start)].last()
        else {
            return self.file.range(start..end);
        };
        let (held_from, held) = &mut *window.bytes.lock();
        let skipped = start.checked_sub(*held_from).filter(|skipped| *skipped <= held.len() as u64);
        let mut bytes = skipped.map(|skipped| held.slice(skipped as usize..)).unwrap_or_default();
        if (bytes.len() as u64) < least {
            let end = end.max(window.chunk.end.min(start.saturating_add(window.length)));
            bytes = match self.file.is_remote() && !bytes.is_empty() {
                true => [&bytes[..], &self.file.range(start + bytes.len() as u64..end)?].concat().into(),
                false => self.file.range(start..end)?,
            };
            (*held_from, *held) = (start, bytes.clone());
        }
        Ok(bytes)
    }
}

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.file.file().bytes
    }
}

impl ChunkReader for Chunks {
    type T = Cursor;

    fn get_read(&self, start: u64) -> Result<Cursor, ParquetError> {
        Ok(Cursor(self.clone(), start))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let bytes = self.from(start, length as u64).map_err(|error| ParquetError::External(error.into()))?;
        Ok(bytes.slice(..length))
    }
}

impl Read for Cursor {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Cursor(chunks, start) = self;
        let length = (into.len() as u64).min(chunks.len().saturating_sub(*start));
        let bytes = chunks.from(*start, length).map_err(io::Error::other)?;
        *start += length;
        (&bytes[..length as usize]).read(into)
    }
}
