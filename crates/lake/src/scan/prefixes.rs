//! How much the texts of a column chunk grow as they are read, in the encoding `DELTA_BYTE_ARRAY`.
//!
//! There a text takes its start, or *prefix*, from the one before it. No statistic counts those bytes. But each page begins
//! with their lengths, as a page of integers would, and so the library decodes them when it is told that it has one.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Encoding, Repetition, Type as Physical};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::Int32Type;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::{ColumnDescPtr, ColumnDescriptor, ColumnPath, Type};

use super::chunks::Chunks;

/// More than any node has, and far from overflowing a sum.
const BYTES_MAX: u64 = 1 << 40;

pub struct Prefixes {
    /// At N: the most that a run of 2^N values has, of those that begin at a multiple of that.
    heaviest: [u64; 64],
    values_per_row: u64,
}

/// A chunk's pages, each as one of its prefixes' lengths.
struct Lengths {
    pages: SerializedPageReader<Chunks>,
    column: ColumnDescPtr,
}

impl Prefixes {
    pub fn are_in(chunk: &ColumnChunkMetaData) -> bool {
        chunk.encodings().any(|encoding| encoding == Encoding::DELTA_BYTE_ARRAY)
    }

    pub fn of(chunks: &Chunks, chunk: &ColumnChunkMetaData, rows: usize) -> Result<Prefixes> {
        let pages = SerializedPageReader::new(Arc::new(chunks.clone()), chunk, rows, None)?;
        let length = Type::primitive_type_builder("", Physical::INT32).with_repetition(Repetition::REQUIRED);
        let column = ColumnDescriptor::new(Arc::new(length.build()?), 0, 0, ColumnPath::from(""));
        let lengths = Box::new(Lengths { pages, column: chunk.column_descr_ptr() });
        let mut reader = ColumnReaderImpl::<Int32Type>::new(Arc::new(column), lengths);
        // A run that is complete waits for its other half, as the bits of the count do.
        let (mut heaviest, mut waiting, mut count, mut some) = ([0; 64], [0; 64], 0u64, Vec::new());
        while reader.read_records(4096, None, None, &mut some)?.0 > 0 {
            for length in some.drain(..) {
                let (mut run, last) = (length.max(0) as u64, count.trailing_ones() as usize);
                for level in 0..=last {
                    heaviest[level] = run.max(heaviest[level]);
                    let first_half =
                        std::mem::replace(&mut waiting[level], if level == last { run } else { 0 });
                    run = (run + first_half).min(BYTES_MAX);
                }
                count += 1;
            }
        }
        let mut rest = 0;
        for (most, run) in heaviest.iter_mut().zip(waiting) {
            *most = rest.max(*most);
            rest = (rest + run).min(BYTES_MAX);
        }
        Ok(Prefixes { heaviest, values_per_row: count.div_ceil(rows as u64).max(1) })
    }

    /// About the most that so many rows in succession have.
    pub fn bytes_in(&self, rows: usize) -> usize {
        let level =
            self.values_per_row.saturating_mul(rows as u64).min(BYTES_MAX).next_power_of_two().ilog2();
        self.heaviest[level as usize] as usize
    }
}

impl Lengths {
    /// What follows a page's levels, unless it has another encoding.
    fn values_of(&self, page: &Page) -> Option<Bytes> {
        let mut start = 0;
        match *page {
            _ if page.encoding() != Encoding::DELTA_BYTE_ARRAY => return None,
            Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, .. } => {
                start = def_levels_byte_len as usize + rep_levels_byte_len as usize
            }
            Page::DataPage { ref buf, num_values, def_level_encoding, rep_level_encoding, .. } => {
                let levels = [
                    (self.column.max_rep_level(), rep_level_encoding),
                    (self.column.max_def_level(), def_level_encoding),
                ];
                for (highest, encoding) in levels.into_iter().filter(|(highest, _)| *highest > 0) {
                    start += match encoding {
                        Encoding::RLE => 4 + u32::from_le_bytes(*buf.get(start..)?.first_chunk()?) as usize,
                        _ => (num_values as usize * (highest.ilog2() as usize + 1)).div_ceil(8),
                    };
                }
            }
            Page::DictionaryPage { .. } => return None,
        }
        (start < page.buffer().len()).then(|| page.buffer().slice(start..))
    }
}

/// Of packed integers. It is the third varint of their header.
fn count_of(packed: &[u8]) -> Option<u32> {
    let varint = packed.split_inclusive(|byte| *byte < 0x80).nth(2).filter(|it| it.len() <= 5)?;
    u32::try_from(varint.iter().rfold(0, |count, byte| count << 7 | u64::from(byte & 0x7f))).ok()
}

impl PageReader for Lengths {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        while let Some(page) = self.pages.get_next_page()? {
            let Some(buf) = self.values_of(&page) else { continue };
            if let Some(num_values @ 1..) = count_of(&buf).map(|count| count.min(page.num_values())) {
                return Ok(Some(Page::DataPage {
                    buf,
                    num_values,
                    encoding: Encoding::DELTA_BINARY_PACKED,
                    def_level_encoding: Encoding::RLE,
                    rep_level_encoding: Encoding::RLE,
                    statistics: None,
                }));
            }
        }
        Ok(None)
    }

    /// Only a reader that skips asks.
    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        Err(ParquetError::NYI("peeking at prefixes".into()))
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        Ok(true)
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }
}

impl Iterator for Lengths {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}
