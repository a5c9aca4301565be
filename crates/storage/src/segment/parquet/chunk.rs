//! Decodes one column of one row group, a *chunk*, straight into the cache's form.
//!
//! The segment's summary says where the chunk is and what its least value is, so the file's footer is never read.
//! The `parquet` crate finds and decompresses the pages. A data page has only the values that are not NULL:
//!
//! ```text
//! | length | definition levels: 1 0 1 1 | values: 7 9 8 |   ─►   valid: 1 0 1 1,  base 7,  offsets: 0 0 2 1
//! ```
//!
//! It reads the encodings that [`super::write`] chooses, and no others. The bytes have passed their checksum, so
//! any flaw in them is our own bug.

use std::sync::{Arc, LazyLock};

use arrow::array::{BooleanBufferBuilder, MAX_INLINE_VIEW_LEN, make_view};
use arrow::buffer::NullBuffer;
use arrow::util::bit_chunk_iterator::UnalignedBitChunk;
use arrow::util::bit_util::get_bit;
use berth_types::{ColumnType, Error, Result};
use bytes::Bytes;
use parquet::basic::{Encoding, Type as PhysicalType};
use parquet::column::page::Page;
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::{ColumnDescPtr, ColumnDescriptor, Type};

use super::encodings::{self, Narrow, Run};
use crate::decoded::{Decoded, Nulls, Offsets, Values};
use crate::zone::Zone;

/// Finding pages needs a column's description, though nothing in it.
static ANY_COLUMN: LazyLock<ColumnDescPtr> = LazyLock::new(|| {
    let kind = Type::primitive_type_builder("", PhysicalType::INT32).build().expect("a plain type");
    Arc::new(ColumnDescriptor::new(Arc::new(kind), 1, 0, "".into()))
});

struct Chunk {
    rows: usize,
    nulls: Option<NullBuffer>,
    /// Its plain strings, and how many.
    dictionary: Option<(Bytes, usize)>,
    pages: Vec<DataPage>,
}

struct DataPage {
    encoding: Encoding,
    /// Of the values that are not NULL.
    count: usize,
    values: Bytes,
}

/// `zone` holds every value of the chunk, which has `rows`.
pub(crate) fn decode(bytes: Bytes, kind: ColumnType, rows: usize, zone: &Zone) -> Result<Decoded> {
    let pages = pages(bytes, kind, rows).map_err(Error::internal)?;
    let decode = || {
        let mut chunk = Chunk::of(pages, rows)?;
        let values = match kind {
            ColumnType::Text => chunk.text()?,
            ColumnType::Boolean => chunk.booleans()?,
            ColumnType::Real => {
                Values::Numbers { base: 0, offsets: Offsets::U32(chunk.plain(u32::from_le_bytes)?) }
            }
            ColumnType::Double => {
                Values::Numbers { base: 0, offsets: Offsets::U64(chunk.plain(u64::from_le_bytes)?) }
            }
            ColumnType::Decimal { precision: 19.., .. } => {
                Values::of_decimals(&chunk.wide_decimals()?, chunk.nulls.as_ref())
            }
            _ => chunk.integers(zone)?,
        };
        Some(Decoded { values, nulls: chunk.nulls.as_ref().map(Nulls::of) })
    };
    decode().ok_or_else(|| Error::internal("a column is not encoded as this build would have"))
}

fn pages(bytes: Bytes, kind: ColumnType, rows: usize) -> Result<Vec<Page>, ParquetError> {
    let metadata = ColumnChunkMetaData::builder(ANY_COLUMN.clone())
        .set_compression(super::compression(kind))
        .set_total_compressed_size(bytes.len() as i64)
        .build()?;
    SerializedPageReader::new(Arc::new(bytes), &metadata, rows, None)?.collect()
}

impl Chunk {
    fn of(pages: Vec<Page>, rows: usize) -> Option<Chunk> {
        let mut chunk = Chunk { rows, nulls: None, dictionary: None, pages: Vec::new() };
        let mut valid = BooleanBufferBuilder::new(rows);
        for page in pages {
            match page {
                Page::DictionaryPage { buf, num_values, .. } => {
                    chunk.dictionary = Some((buf, num_values as usize))
                }
                Page::DataPage { buf, num_values, encoding, .. } => {
                    let (length, rest) = buf.split_first_chunk()?;
                    let levels = rest.get(..u32::from_le_bytes(*length) as usize)?;
                    let count = append_validity(levels, num_values as usize, &mut valid)?;
                    chunk.pages.push(DataPage {
                        encoding,
                        count,
                        values: buf.slice(length.len() + levels.len()..),
                    });
                }
                Page::DataPageV2 { .. } => return None,
            }
        }
        if chunk.values() < rows {
            chunk.nulls = Some(NullBuffer::new(valid.finish_cloned()));
        }
        (valid.len() == rows).then_some(chunk)
    }

    /// How many rows are not NULL.
    fn values(&self) -> usize {
        self.pages.iter().map(|page| page.count).sum()
    }

    /// Has `decode` append each page's values, and then moves them to their rows. A NULL gets `filler`.
    fn each_page<T: Copy>(
        &self,
        filler: T,
        mut decode: impl FnMut(&DataPage, &mut Vec<T>) -> Option<()>,
    ) -> Option<Box<[T]>> {
        let mut values = Vec::with_capacity(self.rows);
        self.pages.iter().try_for_each(|page| decode(page, &mut values))?;
        if values.len() != self.values() {
            return None;
        }
        let Some(nulls) = &self.nulls else { return Some(values.into()) };
        let mut rows = vec![filler; self.rows];
        let mut rest = &values[..];
        for (rows, mut valid) in rows.chunks_mut(64).zip(nulls.inner().bit_chunks().iter_padded()) {
            for value in rest.split_off(..valid.count_ones() as usize)? {
                rows[valid.trailing_zeros() as usize] = *value;
                valid &= valid.wrapping_sub(1);
            }
        }
        Some(rows.into())
    }

    fn integers(&self, zone: &Zone) -> Option<Values> {
        // A chunk of NULLs has an empty zone.
        let (base, top) = if zone.least <= zone.greatest { (zone.least, zone.greatest) } else { (0, 0) };
        let (base, top) = (i64::try_from(base).ok()?, i64::try_from(top).ok()?);
        let offsets = match top.abs_diff(base) {
            ..0x100 => Offsets::U8(self.deltas(base)?),
            0x100..0x1_0000 => Offsets::U16(self.deltas(base)?),
            0x1_0000..0x1_0000_0000 => Offsets::U32(self.deltas(base)?),
            _ => Offsets::U64(self.deltas(base)?),
        };
        Some(Values::Numbers { base, offsets })
    }

    fn deltas<T: Narrow>(&self, base: i64) -> Option<Box<[T]>> {
        self.each_page(T::default(), |page, out| {
            encodings::deltas(page.encoded_as(Encoding::DELTA_BINARY_PACKED)?, base, out)
        })
    }

    fn plain<T: Narrow, const BYTES: usize>(&self, read: impl Fn([u8; BYTES]) -> T) -> Option<Box<[T]>> {
        self.each_page(T::default(), |page, out| {
            out.extend(page.encoded_as(Encoding::PLAIN)?.as_chunks().0.iter().map(|bytes| read(*bytes)));
            Some(())
        })
    }

    fn booleans(&self) -> Option<Values> {
        let values = self.each_page(0, |page, out| {
            let bits = page.encoded_as(Encoding::PLAIN)?.get(..page.count.div_ceil(8))?;
            out.extend((0..page.count).map(|row| u8::from(get_bit(bits, row))));
            Some(())
        });
        Some(Values::Numbers { base: 0, offsets: Offsets::U8(values?) })
    }

    /// Each has the same number of bytes, big-endian.
    fn wide_decimals(&self) -> Option<Box<[i128]>> {
        self.each_page(0, |page, out| {
            let bytes = page.encoded_as(Encoding::PLAIN)?;
            let Some(width) = bytes.len().checked_div(page.count) else { return Some(()) };
            let sign = |bytes: &[u8]| i128::from(bytes[0] as i8 >> 7);
            let value =
                |bytes: &[u8]| bytes.iter().fold(sign(bytes), |value, byte| value << 8 | i128::from(*byte));
            out.extend(bytes.chunks_exact(width.max(1)).map(value));
            Some(())
        })
    }

    /// Long strings are not copied: their views point into the decompressed pages.
    fn text(&mut self) -> Option<Values> {
        let (dictionary, entries) = self.dictionary.take().unwrap_or_default();
        let (mut data, mut views) = (Vec::from(dictionary), Vec::with_capacity(entries + 1));
        append_views(&data, 0, entries, &mut views)?;
        let is_all_indexes = self.pages.iter().all(|page| page.encoding == Encoding::RLE_DICTIONARY);
        if is_all_indexes && entries < self.rows / 2 && entries <= usize::from(u16::MAX) {
            // One more entry, the empty string, is for the NULLs.
            views.extend(self.nulls.is_some().then_some(0));
            let codes = match u8::try_from(entries) {
                Ok(null) => Offsets::U8(self.each_page(null, DataPage::indexes)?),
                Err(_) => Offsets::U16(self.each_page(entries as u16, DataPage::indexes)?),
            };
            return Some(Values::text(Some(codes), views.into(), data));
        }
        // The writer goes on with plain pages once a dictionary is too large.
        let views = self.each_page(0, |page, out| {
            if page.encoding == Encoding::RLE_DICTIONARY {
                let mut indexes = Vec::<u32>::with_capacity(page.count);
                page.indexes(&mut indexes)?;
                out.extend(indexes.iter().map(|index| views[*index as usize]));
                return Some(());
            }
            let start = data.len();
            data.extend_from_slice(page.encoded_as(Encoding::PLAIN)?);
            append_views(&data, start, page.count, out)
        });
        Some(Values::text(None, views?, data))
    }
}

impl DataPage {
    fn encoded_as(&self, encoding: Encoding) -> Option<&[u8]> {
        (self.encoding == encoding).then_some(&self.values)
    }

    fn indexes<T: Narrow>(&self, out: &mut Vec<T>) -> Option<()> {
        let (&width, runs) = self.values.split_first()?;
        encodings::hybrid(runs, width, self.count, out)
    }
}

/// Returns how many of the `rows` are not NULL. Their levels are one bit wide, so a packed run is a bitmap already.
fn append_validity(mut levels: &[u8], rows: usize, valid: &mut BooleanBufferBuilder) -> Option<usize> {
    // A run is often a byte or two, which Arrow's builder takes slowly.
    let mut bitmap = Vec::with_capacity(rows.div_ceil(8));
    let mut bits = 0;
    while bits < rows {
        let count = match encodings::run(&mut levels, 1)? {
            Run::Repeated { value, count } => {
                append_repeated(&mut bitmap, bits, value == 1, count.min(rows - bits))
            }
            Run::Packed { from, count } => append_packed(&mut bitmap, bits, &from[..count / 8]),
        };
        bits += count;
    }
    valid.append_packed_range(0..rows, &bitmap);
    Some(UnalignedBitChunk::new(&bitmap, 0, rows).count_ones())
}

/// `bitmap` has `bits`, and zeros after them. Both return how many they add.
fn append_repeated(bitmap: &mut Vec<u8>, bits: usize, is_set: bool, count: usize) -> usize {
    let (fill, end) = (if is_set { u8::MAX } else { 0 }, bits + count);
    if let Some(partial) = bitmap.get_mut(bits / 8) {
        *partial |= fill << (bits % 8);
    }
    bitmap.resize(end.div_ceil(8), fill);
    if let Some(partial) = bitmap.get_mut(end / 8) {
        *partial &= !(u8::MAX << (end % 8));
    }
    count
}

fn append_packed(bitmap: &mut Vec<u8>, bits: usize, packed: &[u8]) -> usize {
    match bits % 8 {
        0 => bitmap.extend_from_slice(packed),
        shift => {
            let mut carry = bitmap.pop().expect("it has a partial byte");
            bitmap.extend(
                packed.iter().map(|byte| std::mem::replace(&mut carry, byte >> (8 - shift)) | byte << shift),
            );
            bitmap.push(carry);
        }
    }
    8 * packed.len()
}

/// For `count` strings from `at` on, each of which follows its length.
fn append_views(data: &[u8], mut at: usize, count: usize, views: &mut Vec<u128>) -> Option<()> {
    for _ in 0..count {
        let (length, rest) = data.get(at..)?.split_first_chunk()?;
        let length = u32::from_le_bytes(*length);
        let string = rest.get(..length as usize)?;
        at += size_of::<u32>();
        views.push(match string.first_chunk() {
            Some(prefix) if length > MAX_INLINE_VIEW_LEN => {
                u128::from(length)
                    | u128::from(u32::from_le_bytes(*prefix)) << 32
                    | u128::from(u32::try_from(at).ok()?) << 96
            }
            _ => make_view(string, 0, 0),
        });
        at += string.len();
    }
    Some(())
}
