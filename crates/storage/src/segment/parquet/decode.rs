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

use berth_columns::{Width, lanes};
use berth_types::ColumnType;

use super::encodings;
use super::header::{DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY, Header, Kind, PLAIN, RLE_DICTIONARY};
use super::levels::Validity;
use crate::decoded::{Decoded, Offsets, Values, narrowest, view_of};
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
    valid: Validity,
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
    let pages = Pages::of(pieces, chunk.codec, rows.len())?;
    let nulls = pages.valid.nulls();
    let values = match kind {
        ColumnType::Text => pages.text()?,
        ColumnType::Boolean => pages.booleans()?,
        ColumnType::Decimal { precision: 19.., .. } => Values::of_decimals(
            &pages.wide_decimals()?,
            nulls.as_ref().map(|nulls| nulls.to_arrow(0..rows.len())).as_ref(),
        ),
        _ => {
            let (base, span) = chunk.zone.frame(kind)?;
            Values::Numbers { base, offsets: narrowest!(span, pages.numbers(base)?) }
        }
    };
    Some(Decoded { has_gaps: pages.has_gaps(), ..Decoded::new(kind, values, nulls, rows) })
}

/// As [`decode`], but only which rows are NULL. It needs no dictionary, and decompresses no value.
pub(crate) fn presence<'a>(
    pieces: impl Iterator<Item = Piece<'a>>,
    chunk: &Chunk,
    rows: Range<usize>,
) -> Option<Decoded> {
    let pages = Pages::of(pieces, chunk.codec, rows.len())?;
    Some(Decoded { has_gaps: pages.has_gaps(), ..Decoded::presence(pages.valid.nulls(), rows) })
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
    fn of(pieces: impl Iterator<Item = Piece<'a>>, codec: Codec, rows: usize) -> Option<Pages<'a>> {
        let mut pages = Pages { valid: Validity::for_rows(rows), dictionary: None, data: Vec::new() };
        for piece in pieces {
            pages.add(piece, codec)?;
        }
        (pages.valid.rows == rows).then_some(pages)
    }

    fn has_gaps(&self) -> bool {
        self.data.iter().any(|page| page.encoding.is_none())
    }

    fn add(&mut self, piece: Piece<'a>, codec: Codec) -> Option<()> {
        match piece {
            Piece::Pages(mut bytes) => {
                while !bytes.is_empty() {
                    let header = Header::take(&mut bytes)?;
                    self.add_page(bytes.split_off(..header.stored_bytes)?, header, codec)?;
                }
            }
            Piece::Skipped(count) => {
                self.valid.add_values(count)?;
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
                let (count, values) = (self.valid.add_levels(levels, count)?, values.to_vec());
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
                    0 => self.valid.add_values(count)?,
                    _ => page.count = self.valid.add_levels(levels, count)?,
                }
                page.stored = values.into();
                page.codec = if is_compressed { codec } else { Codec::None };
                page.uncompressed_bytes = uncompressed_bytes.checked_sub(level_bytes)?;
            }
        }
        self.data.push(page);
        Some(())
    }

    /// Has `decode` fill in each page's values, and `spread` move them to their rows. The other rows get zero.
    fn each_page<T: Copy + Default>(
        &self,
        spread: fn(&[T], &[u64], &mut [T]),
        mut decode: impl FnMut(u8, &Page, &mut [T]) -> Option<()>,
    ) -> Option<Box<[T]>> {
        let mut values = vec![T::default(); self.valid.values];
        let mut rest = &mut values[..];
        for page in &self.data {
            let own = rest.split_off_mut(..page.count)?;
            page.encoding.map_or(Some(()), |encoding| decode(encoding, page, own))?;
        }
        let Some(mask) = self.valid.mask() else { return Some(values.into()) };
        let mut rows = vec![T::default(); self.valid.rows];
        spread(&values, mask, &mut rows);
        Some(rows.into())
    }

    fn numbers<T: Width>(&self, base: i64) -> Option<Box<[T]>> {
        let mut entries = vec![T::default(); self.entries()];
        self.dictionary.iter().try_for_each(|dictionary| dictionary.plain_numbers(base, &mut entries))?;
        self.each_page(lanes::spread, |encoding, page, out| match encoding {
            DELTA_BINARY_PACKED => encodings::deltas(&mut &*page.bytes()?, base, out),
            // Entries differ, so their codes are no wider than they are.
            RLE_DICTIONARY => page.codes(out).map(|()| lanes::look_up(out, &entries)),
            PLAIN => page.plain_numbers(base, out),
            _ => None,
        })
    }

    fn booleans(&self) -> Option<Values> {
        let values = self.each_page(lanes::spread, |encoding, page, out| {
            let bits = page.bytes().filter(|bits| encoding == PLAIN && 8 * bits.len() >= page.count);
            bits.map(|bits| lanes::unpack(&bits, 1, out))
        });
        Some(Values::Numbers { base: 0, offsets: Offsets::U8(values?) })
    }

    /// Each has the same number of bytes, big-endian.
    fn wide_decimals(&self) -> Option<Box<[i128]>> {
        self.each_page(lanes::spread_any, |encoding, page, out| {
            let bytes = page.bytes().filter(|_| encoding == PLAIN)?;
            let Some(width) = bytes.len().checked_div(page.count) else { return Some(()) };
            for (out, bytes) in out.iter_mut().zip(bytes.chunks_exact(width.max(1))) {
                let sign = i128::from(bytes[0] as i8 >> 7);
                *out = bytes.iter().fold(sign, |value, byte| value << 8 | i128::from(*byte));
            }
            Some(())
        })
    }

    /// Long strings are not copied: their views point into the decompressed pages.
    fn text(&self) -> Option<Values> {
        let with_text =
            self.dictionary.iter().chain(&self.data).filter(|page| page.encoding != Some(RLE_DICTIONARY));
        let mut data = Vec::with_capacity(with_text.map(|page| page.uncompressed_bytes).sum());
        let mut entries = vec![0; self.entries()];
        self.dictionary
            .iter()
            .try_for_each(|dictionary| dictionary.plain_strings(&mut data, &mut entries))?;
        let is_all_codes = self.data.iter().all(|page| page.encoding.is_none_or(|it| it == RLE_DICTIONARY));
        if is_all_codes && !entries.is_empty() {
            let codes = narrowest!(entries.len() as u64 - 1, self.codes()?);
            return Some(Values::text(Some(codes), entries.into(), data));
        }
        let views = self.each_page(lanes::spread_any, |encoding, page, out| match encoding {
            RLE_DICTIONARY => {
                let mut codes = vec![0u32; out.len()];
                page.codes(&mut codes)?;
                out.iter_mut()
                    .zip(codes)
                    .try_for_each(|(out, code)| entries.get(code as usize).map(|it| *out = *it))
            }
            DELTA_LENGTH_BYTE_ARRAY => page.strings_after_lengths(&mut data, out),
            PLAIN => page.plain_strings(&mut data, out),
            _ => None,
        });
        Some(Values::text(None, views?, data))
    }

    fn codes<T: Width>(&self) -> Option<Box<[T]>> {
        self.each_page(lanes::spread, |_, page, out| page.codes(out))
    }

    fn entries(&self) -> usize {
        self.dictionary.as_ref().map_or(0, |dictionary| dictionary.count)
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

    fn codes<T: Width>(&self, out: &mut [T]) -> Option<()> {
        let bytes = self.bytes()?;
        let (&width, runs) = bytes.split_first()?;
        encodings::hybrid(runs, width, out)
    }

    /// Integers or floats of either size.
    fn plain_numbers<T: Width>(&self, base: i64, out: &mut [T]) -> Option<()> {
        let (bytes, offset) = (self.bytes()?, |value: i64| T::of(value.wrapping_sub(base) as u64));
        if bytes.len() == out.len() * size_of::<i32>() {
            let values = bytes.as_chunks().0.iter().map(|own| i32::from_le_bytes(*own));
            out.iter_mut().zip(values).for_each(|(out, value)| *out = offset(value.into()));
            return Some(());
        }
        let values = bytes.as_chunks().0.get(..out.len())?.iter().map(|own| i64::from_le_bytes(*own));
        out.iter_mut().zip(values).for_each(|(out, value)| *out = offset(value));
        Some(())
    }

    /// Each follows its length.
    fn plain_strings(&self, data: &mut Vec<u8>, views: &mut [u128]) -> Option<()> {
        let (mut at, data) = (self.append_bytes(data)?, &data[..]);
        for view in views {
            let length = u32::from_le_bytes(*data.get(at..)?.first_chunk()?) as usize;
            *view = view_of(data, at + size_of::<u32>(), length)?;
            at += size_of::<u32>() + length;
        }
        Some(())
    }

    fn strings_after_lengths(&self, data: &mut Vec<u8>, views: &mut [u128]) -> Option<()> {
        let (start, data) = (self.append_bytes(data)?, &data[..]);
        let (mut text, mut lengths) = (&data[start..], vec![0u32; views.len()]);
        encodings::deltas(&mut text, 0, &mut lengths)?;
        let mut at = data.len() - text.len();
        for (view, length) in views.iter_mut().zip(lengths) {
            *view = view_of(data, at, length as usize)?;
            at += length as usize;
        }
        Some(())
    }
}
