//! Decodes some pages of one column straight into the cache's form.
//!
//! The row group's directory says where they are and what their least value is, so the file's footer is never read.
//! A data page has only the values that are not NULL:
//!
//! ```text
//! | header | definition levels: 1 0 1 1 | values: 7 9 8 |   ─►   valid: 1 0 1 1,  base 7,  offsets: 0 0 2 1
//! ```
//!
//! It reads the encodings that [`super::encode`] and the first format choose, and no others. The bytes have passed
//! their checksums, so any flaw in them is our own bug.

use std::borrow::Cow;
use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::NullBuffer;
use arrow::util::bit_chunk_iterator::UnalignedBitChunk;
use arrow::util::bit_util::get_bit;
use berth_types::ColumnType;

use super::encodings::{self, Run};
use super::header::{DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY, Header, Kind, PLAIN, RLE_DICTIONARY};
use crate::decoded::{Decoded, Nulls, Offsets, Values, narrowest, view_of};
use crate::segment::bits::Narrow;
use crate::segment::codec::Codec;
use crate::segment::directory::Chunk;

/// The next part of a column.
pub(crate) enum Piece<'a> {
    /// One whole page, or several.
    Pages(&'a [u8]),
    /// So many rows that nobody will look at.
    Skipped(usize),
}

struct Pages<'a> {
    rows: usize,
    valid: BooleanBufferBuilder,
    dictionary: Option<Page<'a>>,
    data: Vec<Page<'a>>,
}

struct Page<'a> {
    /// None if the page is skipped.
    encoding: Option<u8>,
    /// Of the values that are not NULL.
    count: usize,
    stored: Cow<'a, [u8]>,
    codec: Codec,
    uncompressed_bytes: usize,
}

/// `pieces` have exactly `rows` of `chunk`, after its dictionary if it has one.
pub(crate) fn decode<'a>(
    pieces: impl Iterator<Item = Piece<'a>>,
    kind: ColumnType,
    chunk: &Chunk,
    rows: Range<usize>,
) -> Option<Decoded> {
    let valid = BooleanBufferBuilder::new(rows.len());
    let mut pages = Pages { rows: rows.len(), valid, dictionary: None, data: Vec::new() };
    for piece in pieces {
        pages.add(piece, chunk.codec)?;
    }
    if pages.valid.len() != rows.len() {
        return None;
    }
    let nulls = Nulls::of_bitmap(pages.valid.as_slice(), rows.len());
    let values = match kind {
        ColumnType::Text => pages.text()?,
        ColumnType::Boolean => pages.booleans()?,
        ColumnType::Decimal { precision: 19.., .. } => {
            let values = pages.wide_decimals()?;
            Values::of_decimals(&values, Some(&NullBuffer::new(pages.valid.finish())))
        }
        _ => {
            let (base, span) = chunk.zone.frame(kind)?;
            Values::Numbers { base, offsets: narrowest!(span, pages.numbers(base)?) }
        }
    };
    let has_gaps = pages.data.iter().any(|page| page.encoding.is_none());
    Some(Decoded { has_gaps, ..Decoded::new(kind, values, nulls, rows) })
}

/// About what these whole pages take once they are decoded.
pub(crate) fn uncompressed_bytes(mut pages: &[u8]) -> u64 {
    let next = || {
        let header = Header::take(&mut pages)?;
        pages.split_off(..header.stored_bytes).map(|_| header.uncompressed_bytes as u64)
    };
    std::iter::from_fn(next).sum()
}

impl<'a> Pages<'a> {
    fn add(&mut self, piece: Piece<'a>, codec: Codec) -> Option<()> {
        match piece {
            Piece::Pages(mut bytes) => {
                while !bytes.is_empty() {
                    let header = Header::take(&mut bytes)?;
                    self.add_page(bytes.split_off(..header.stored_bytes)?, header, codec)?;
                }
            }
            Piece::Skipped(count) => {
                self.valid.append_n(count, true);
                let stored = Cow::default();
                self.data.push(Page {
                    encoding: None,
                    count,
                    stored,
                    codec: Codec::None,
                    uncompressed_bytes: 0,
                });
            }
        }
        Some(())
    }

    fn add_page(&mut self, stored: &'a [u8], header: Header, codec: Codec) -> Option<()> {
        let Header { kind, count, encoding, uncompressed_bytes, .. } = header;
        let mut page =
            Page { encoding: Some(encoding), count, stored: stored.into(), codec, uncompressed_bytes };
        match kind {
            Kind::Dictionary => return self.dictionary.replace(page).is_none().then_some(()),
            Kind::DataV1 => {
                let whole = page.bytes()?;
                let (length, rest) = whole.split_first_chunk()?;
                let (levels, values) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
                let (count, values) = (append_validity(levels, count, &mut self.valid)?, values.to_vec());
                page = Page {
                    count,
                    uncompressed_bytes: values.len(),
                    stored: values.into(),
                    codec: Codec::None,
                    ..page
                };
            }
            Kind::Data { nulls, level_bytes, is_compressed } => {
                let (levels, values) = stored.split_at_checked(level_bytes)?;
                match nulls {
                    0 => self.valid.append_n(count, true),
                    _ => page.count = append_validity(levels, count, &mut self.valid)?,
                }
                page.stored = values.into();
                page.codec = if is_compressed { codec } else { Codec::None };
                page.uncompressed_bytes = uncompressed_bytes.checked_sub(level_bytes)?;
            }
        }
        self.data.push(page);
        Some(())
    }

    /// Has `decode` append each page's values, and then moves them to their rows. The other rows get `filler`.
    fn each_page<T: Copy>(
        &self,
        filler: T,
        mut decode: impl FnMut(u8, &Page, &mut Vec<T>) -> Option<()>,
    ) -> Option<Box<[T]>> {
        let mut values = Vec::with_capacity(self.rows);
        for page in &self.data {
            let end = values.len() + page.count;
            match page.encoding {
                Some(encoding) => decode(encoding, page, &mut values).filter(|()| values.len() == end)?,
                None => values.resize(end, filler),
            }
        }
        if values.len() == self.rows {
            return Some(values.into());
        }
        let (mut rows, mut rest) = (vec![filler; self.rows], &values[..]);
        for (rows, valid) in rows.chunks_mut(64).zip(self.valid.as_slice().chunks(8)) {
            let mut valid = valid.iter().rev().fold(0u64, |word, byte| word << 8 | u64::from(*byte));
            for value in rest.split_off(..valid.count_ones() as usize)? {
                rows[valid.trailing_zeros() as usize] = *value;
                valid &= valid.wrapping_sub(1);
            }
        }
        Some(rows.into())
    }

    fn numbers<T: Narrow>(&self, base: i64) -> Option<Box<[T]>> {
        let mut entries = Vec::new();
        self.dictionary.iter().try_for_each(|dictionary| dictionary.plain_numbers(base, &mut entries))?;
        let entries = &entries[..];
        self.each_page(T::default(), |encoding, page, out| match encoding {
            DELTA_BINARY_PACKED => encodings::deltas(&mut &*page.bytes()?, base, out),
            RLE_DICTIONARY => page.indexes(|index| entries[index as usize], out),
            PLAIN => page.plain_numbers(base, out),
            _ => None,
        })
    }

    fn booleans(&self) -> Option<Values> {
        let values = self.each_page(0, |encoding, page, out| {
            let bits = page.bytes().filter(|bits| encoding == PLAIN && 8 * bits.len() >= page.count)?;
            out.extend((0..page.count).map(|row| u8::from(get_bit(&bits, row))));
            Some(())
        });
        Some(Values::Numbers { base: 0, offsets: Offsets::U8(values?) })
    }

    /// Each has the same number of bytes, big-endian.
    fn wide_decimals(&self) -> Option<Box<[i128]>> {
        self.each_page(0, |encoding, page, out| {
            let bytes = page.bytes().filter(|_| encoding == PLAIN)?;
            let Some(width) = bytes.len().checked_div(page.count) else { return Some(()) };
            let sign = |bytes: &[u8]| i128::from(bytes[0] as i8 >> 7);
            let value =
                |bytes: &[u8]| bytes.iter().fold(sign(bytes), |value, byte| value << 8 | i128::from(*byte));
            out.extend(bytes.chunks_exact(width.max(1)).map(value));
            Some(())
        })
    }

    /// Long strings are not copied: their views point into the decompressed pages.
    fn text(&self) -> Option<Values> {
        let with_text =
            self.dictionary.iter().chain(&self.data).filter(|page| page.encoding != Some(RLE_DICTIONARY));
        let mut data = Vec::with_capacity(with_text.map(|page| page.uncompressed_bytes).sum());
        let mut entries = Vec::new();
        self.dictionary
            .iter()
            .try_for_each(|dictionary| dictionary.plain_strings(&mut data, &mut entries))?;
        let is_all_indexes = self.data.iter().all(|page| page.encoding.is_none_or(|it| it == RLE_DICTIONARY));
        if is_all_indexes && !entries.is_empty() && entries.len() <= self.rows / 2 {
            let codes = narrowest!(entries.len() as u64 - 1, self.codes()?);
            return Some(Values::text(Some(codes), entries.into(), data));
        }
        let views = self.each_page(0, |encoding, page, out| match encoding {
            RLE_DICTIONARY => page.indexes(|index| entries[index as usize], out),
            DELTA_LENGTH_BYTE_ARRAY => page.strings_after_lengths(&mut data, out),
            PLAIN => page.plain_strings(&mut data, out),
            _ => None,
        });
        Some(Values::text(None, views?, data))
    }

    fn codes<T: Narrow>(&self) -> Option<Box<[T]>> {
        self.each_page(T::default(), |_, page, out| page.indexes(T::truncate, out))
    }
}

impl Page<'_> {
    fn bytes(&self) -> Option<Cow<'_, [u8]>> {
        if self.codec == Codec::None {
            return Some(Cow::Borrowed(&self.stored));
        }
        let mut bytes = Vec::new();
        self.append_bytes(&mut bytes).map(|_| bytes.into())
    }

    /// Returns where they begin.
    fn append_bytes(&self, out: &mut Vec<u8>) -> Option<usize> {
        let start = out.len();
        self.codec.decompress(&self.stored, self.uncompressed_bytes, out).map(|()| start)
    }

    #[inline]
    fn indexes<T: Copy>(&self, convert: impl Fn(u64) -> T, out: &mut Vec<T>) -> Option<()> {
        let bytes = self.bytes()?;
        let (&width, runs) = bytes.split_first()?;
        encodings::hybrid(runs, width, self.count, convert, out)
    }

    /// Integers or floats of either size.
    fn plain_numbers<T: Narrow>(&self, base: i64, out: &mut Vec<T>) -> Option<()> {
        let (bytes, offset) = (self.bytes()?, |value: i64| T::truncate(value.wrapping_sub(base) as u64));
        match bytes.len() == self.count * size_of::<i32>() {
            true => out.extend(bytes.as_chunks().0.iter().map(|own| offset(i32::from_le_bytes(*own).into()))),
            false => out.extend(bytes.as_chunks().0.iter().map(|own| offset(i64::from_le_bytes(*own)))),
        }
        Some(())
    }

    /// Each follows its length.
    fn plain_strings(&self, data: &mut Vec<u8>, views: &mut Vec<u128>) -> Option<()> {
        let mut at = self.append_bytes(data)?;
        views.reserve(self.count);
        for _ in 0..self.count {
            let length = u32::from_le_bytes(*data.get(at..)?.first_chunk()?) as usize;
            views.push(view_of(data, at + size_of::<u32>(), length)?);
            at += size_of::<u32>() + length;
        }
        Some(())
    }

    fn strings_after_lengths(&self, data: &mut Vec<u8>, views: &mut Vec<u128>) -> Option<()> {
        let start = self.append_bytes(data)?;
        let (mut text, mut lengths) = (&data[start..], Vec::<u32>::with_capacity(self.count));
        encodings::deltas(&mut text, 0, &mut lengths)?;
        let mut at = data.len() - text.len();
        for length in lengths {
            views.push(view_of(data, at, length as usize)?);
            at += length as usize;
        }
        Some(())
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
