//! The bytes of a Parquet file for its decoder, which asks for one page at a time.
//!
//! Each column chunk is read through a *window*, so a request has many pages, and a row group of any size takes little memory.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use berth_types::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use parquet::basic::Compression;
use parquet::column::page::PageReader;
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;

use crate::file::Opened;

/// For all the windows on a file in S3.
pub const WINDOWS_BYTES: u64 = 12 << 20;
const REMOTE_WINDOW_BYTES_MIN: u64 = 256 << 10;
/// A page's header, and little of the page.
const LOCAL_WINDOW_BYTES: u64 = 16 << 10;
/// A page's unpacked size ends within so many bytes of its header.
const SIZE_IN_HEADER_BYTES: u64 = 8;

#[derive(Clone)]
pub struct Chunks {
    file: Opened,
    /// Ascending.
    windows: Arc<[Window]>,
    /// The decoder gets an error for a page that is larger, once unpacked.
    pub page_bytes_max: u64,
}

struct Window {
    chunk: Range<u64>,
    length: u64,
    /// With where they begin.
    bytes: Mutex<(u64, Bytes)>,
    /// The unpacked sizes of the two largest pages that were seen, with where they begin. The largest first.
    largest_pages: Mutex<[(u64, u64); 2]>,
}

pub struct Cursor {
    chunks: Chunks,
    start: u64,
    /// In a chunk, the decoder reads only pages' headers this way.
    is_at_header: bool,
}

impl Chunks {
    pub fn new(file: &Opened, mut chunks: Vec<Range<u64>>) -> Chunks {
        chunks.sort_by_key(|chunk| chunk.start);
        let all_bytes: f64 = chunks.iter().map(|chunk| (chunk.end - chunk.start) as f64).sum();
        let window = |chunk: Range<u64>| {
            let bytes = chunk.end - chunk.start;
            let share = (WINDOWS_BYTES as f64 / all_bytes * bytes as f64) as u64;
            let length =
                if file.is_remote() { share.max(REMOTE_WINDOW_BYTES_MIN) } else { LOCAL_WINDOW_BYTES };
            Window {
                length: length.min(bytes),
                chunk,
                bytes: Mutex::default(),
                largest_pages: Mutex::default(),
            }
        };
        Chunks {
            file: file.clone(),
            windows: chunks.into_iter().map(window).collect(),
            page_bytes_max: u64::MAX,
        }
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

    pub fn has_refused_a_page(&self) -> bool {
        self.windows.iter().any(|window| window.largest_pages.lock()[0].0 > self.page_bytes_max)
    }

    /// The most that a decoder holds of this chunk at once. It reads the header of every page.
    pub fn measure(&self, chunk: &ColumnChunkMetaData, rows: usize) -> Result<usize, ParquetError> {
        let mut pages = SerializedPageReader::new(Arc::new(self.clone()), chunk, rows, None)?;
        while pages.peek_next_page()?.is_some() {
            pages.skip_next_page()?;
        }
        let largest = self.window_at(chunk.byte_range().0).map(|window| *window.largest_pages.lock());
        let [(first, _), (second, _)] = largest.unwrap_or_default();
        let is_packed = chunk.compression() != Compression::UNCOMPRESSED;
        Ok((first + second + if is_packed { first.min(chunk.byte_range().1) } else { 0 }) as usize)
    }

    fn window_at(&self, start: u64) -> Option<&Window> {
        self.windows[..self.windows.partition_point(|it| it.chunk.start <= start)].last()
    }

    fn check_page(&self, start: u64) -> io::Result<()> {
        let Some(window) = self.window_at(start) else { return Ok(()) };
        let header = self.from(start, SIZE_IN_HEADER_BYTES.min(self.len().saturating_sub(start)));
        let page = (unpacked_size(&header.map_err(io::Error::other)?), start);
        let largest = &mut *window.largest_pages.lock();
        if !largest.contains(&page) {
            *largest = [largest[0].max(page), largest[1].max(largest[0].min(page))];
        }
        if page.0 > self.page_bytes_max { Err(io::Error::other("a page is too large")) } else { Ok(()) }
    }

    /// At least `least` bytes.
    fn from(&self, start: u64, least: u64) -> Result<Bytes> {
        let end = start.saturating_add(least);
        let Some(window) = self.window_at(start) else {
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

/// The library does not tell it. In Thrift's compact form it follows the page's type, as a zigzag varint.
fn unpacked_size(header: &[u8]) -> u64 {
    let [0x15, _, 0x15, rest @ ..] = header else { return 0 };
    let length = rest.iter().take(5).position(|byte| *byte < 0x80).map_or(0, |last| last + 1);
    rest[..length].iter().rfold(0, |size, byte| size << 7 | u64::from(byte & 0x7f)) >> 1
}

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.file.file().bytes
    }
}

impl ChunkReader for Chunks {
    type T = Cursor;

    fn get_read(&self, start: u64) -> Result<Cursor, ParquetError> {
        Ok(Cursor { chunks: self.clone(), start, is_at_header: true })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let bytes = self.from(start, length as u64).map_err(|error| ParquetError::External(error.into()))?;
        Ok(bytes.slice(..length))
    }
}

impl Read for Cursor {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Cursor { chunks, start, is_at_header } = self;
        if std::mem::take(is_at_header) {
            chunks.check_page(*start)?;
        }
        let length = (into.len() as u64).min(chunks.len().saturating_sub(*start));
        let bytes = chunks.from(*start, length).map_err(io::Error::other)?;
        *start += length;
        (&bytes[..length as usize]).read(into)
    }
}
