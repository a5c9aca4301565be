//! Encodes one column of one row group as Parquet pages, in whichever way is smaller.
//!
//! | Column | With few distinct values | Otherwise |
//! |---|---|---|
//! | whole numbers, dates, times, decimals | a dictionary | bit-packed deltas |
//! | floats | a dictionary | plain, with zstd |
//! | text | a dictionary, with zstd | lengths and then bytes, with zstd |
//!
//! Pages are small, so that a few rows are read and decoded without the rest.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::Decimal128Type;
use berth_types::ColumnType;

use super::encodings::{put_deltas, put_hybrid, put_repeated};
use super::header::{DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY, Header, Kind, PLAIN, RLE_DICTIONARY};
use crate::decoded::{as_numbers, long_in, string_in, views_of};
use crate::dictionary::Dictionary;
use crate::segment::bits::{pack, put_varint, width_of};
use crate::segment::codec::{Codec, compress, compress_onto};

pub(crate) const PAGE_ROWS: usize = 4096;
/// Before compression. Smaller pages compress worse, and larger ones make one row dearer to read.
const TEXT_PAGE_BYTES: usize = 64 << 10;
/// A commit reads a page of a key's column for one row. So from this size on, such a page ends at the next fence.
const KEY_PAGE_BYTES: usize = 16 << 10;
pub(super) const FENCE_ROWS: usize = 512;
/// A longer page is not copied on its way.
const COPIED_PAGE_BYTES_MAX: usize = 1 << 20;
/// All of it is decompressed to read any row.
const DICTIONARY_BYTES_MAX: usize = 512 << 10;
/// No dictionary is tried against deltas as small as this.
const SMALL_DELTA_BITS: usize = 2;

pub(super) struct Encoded<'a> {
    nulls: Option<&'a NullBuffer>,
    pub rows: usize,
    pub bytes: Vec<u8>,
    /// Where each page ends, in bytes and in rows.
    pub ends: Vec<(usize, usize)>,
    pub codec: Codec,
    pub encoding: u8,
    pub uncompressed_bytes: usize,
}

/// `value_bytes` is the size of the column's physical type.
pub(super) fn encode(
    kind: ColumnType,
    value_bytes: usize,
    column: &ArrayRef,
    is_in_sort_key: bool,
) -> Encoded<'_> {
    let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
    let (bytes, ends, codec) = (Vec::new(), Vec::new(), Codec::None);
    let empty =
        Encoded { nulls, rows: column.len(), bytes, ends, codec, encoding: PLAIN, uncompressed_bytes: 0 };
    match kind {
        ColumnType::Text => empty.text(column.as_string_view(), is_in_sort_key),
        ColumnType::Boolean => {
            let values = empty.without_nulls(as_numbers(kind, column));
            let put = |own: Range<usize>, out: &mut Vec<u8>| {
                pack(values[own.clone()].iter().map(|value| *value as u64), own.len(), 1, out)
            };
            empty.even_pages(PLAIN, false, put)
        }
        ColumnType::Decimal { precision: 19.., .. } => {
            let values = empty.without_nulls(column.as_primitive::<Decimal128Type>().values().to_vec());
            empty.even_pages(PLAIN, true, |own, out| {
                values[own].iter().for_each(|value| out.extend(&value.to_be_bytes()[16 - value_bytes..]))
            })
        }
        _ => {
            let values = empty.without_nulls(as_numbers(kind, column));
            empty.numbers(&values, value_bytes, matches!(kind, ColumnType::Real | ColumnType::Double))
        }
    }
}

impl Encoded<'_> {
    fn numbers(self, values: &[i64], value_bytes: usize, are_floats: bool) -> Self {
        let put_plain = |value: i64, out: &mut Vec<u8>| match value_bytes {
            4 => out.extend((value as u32).to_le_bytes()),
            _ => out.extend(value.to_le_bytes()),
        };
        let other = Encoded { bytes: Vec::new(), ends: Vec::new(), ..self };
        let direct = match are_floats {
            true => other
                .even_pages(PLAIN, true, |own, out| values[own].iter().for_each(|it| put_plain(*it, out))),
            false => other.even_pages(DELTA_BINARY_PACKED, false, |own, out| {
                put_deltas(&values[own], 8 * value_bytes as u32, out)
            }),
        };
        if 8 * direct.bytes.len() <= SMALL_DELTA_BITS * values.len() {
            return direct;
        }
        // With indexes of `width` bits, so many entries would fit in what is left.
        let entries_at = |width: usize| {
            (direct.bytes.len().saturating_sub(values.len() * width / 8) / value_bytes).min(1 << width)
        };
        let entries_max = (1..16).map(entries_at).max().unwrap_or(0).min(values.len() / 4);
        let Some(dictionary) = Dictionary::of_numbers(values, entries_max) else { return direct };
        let coded = self.coded(&dictionary, false, |first, out| put_plain(values[first], out));
        if coded.bytes.len() < direct.bytes.len() { coded } else { direct }
    }

    fn text(mut self, text: &StringViewArray, is_in_sort_key: bool) -> Self {
        let views = self.without_nulls(views_of(text, 0..self.rows));
        let length = |at: usize| views[at] as u32 as usize;
        let is_small = |dictionary: &Dictionary| {
            dictionary.firsts.iter().map(|first| length(*first as usize)).sum::<usize>()
                <= DICTIONARY_BYTES_MAX
        };
        if let Some(dictionary) = Dictionary::of_text(&views, long_in(text), views.len() / 2).filter(is_small)
        {
            return self.coded(&dictionary, true, |first, out| {
                out.extend((length(first) as u32).to_le_bytes());
                out.extend_from_slice(string_in(text, &views[first]));
            });
        }
        self.encoding = DELTA_LENGTH_BYTE_ARRAY;
        let (mut rows, mut own, mut bytes, mut page) = (0..0, 0..0, 0, Vec::new());
        while rows.end < self.rows {
            if self.nulls.is_none_or(|nulls| nulls.is_valid(rows.end)) {
                bytes += length(own.end);
                own.end += 1;
            }
            rows.end += 1;
            let is_at_fence = is_in_sort_key && rows.end.is_multiple_of(FENCE_ROWS);
            let bytes_max = if is_at_fence { KEY_PAGE_BYTES } else { TEXT_PAGE_BYTES };
            if bytes >= bytes_max || rows.len() == PAGE_ROWS || rows.end == self.rows {
                page.clear();
                put_deltas(&Vec::from_iter(own.clone().map(|at| length(at) as i64)), u32::BITS, &mut page);
                let strings = views[own.clone()].iter().map(|view| string_in(text, view));
                if bytes <= COPIED_PAGE_BYTES_MAX {
                    strings.for_each(|string| page.extend_from_slice(string));
                    self.data_page(rows.clone(), &page, true);
                } else {
                    self.long_data_page(
                        rows.clone(),
                        &Vec::from_iter([&page[..]].into_iter().chain(strings)),
                    );
                }
                (rows, own, bytes) = (rows.end..rows.end, own.end..own.end, 0);
            }
        }
        self
    }

    /// `put_entry` is given the position of an entry's first value.
    fn coded(
        mut self,
        dictionary: &Dictionary,
        compresses: bool,
        put_entry: impl Fn(usize, &mut Vec<u8>),
    ) -> Self {
        let (Dictionary { firsts, codes }, mut entries) = (dictionary, Vec::new());
        firsts.iter().for_each(|first| put_entry(*first as usize, &mut entries));
        let compressed = compresses.then(|| compress(&entries)).flatten();
        self.page((Kind::Dictionary, PLAIN), firsts.len(), &[], &entries, compressed);
        self.ends.push((self.bytes.len(), 0));
        let width = width_of(firsts.len() as u64 - 1).max(1);
        self.even_pages(RLE_DICTIONARY, false, |own, out| {
            out.push(width);
            put_hybrid(&codes[own], width, out);
        })
    }

    /// `put` is given the positions of a page's values among those that are not NULL.
    fn even_pages(
        mut self,
        encoding: u8,
        compresses: bool,
        put: impl Fn(Range<usize>, &mut Vec<u8>),
    ) -> Self {
        self.encoding = encoding;
        let (mut first, mut page) = (0, Vec::new());
        for start in (0..self.rows).step_by(PAGE_ROWS) {
            let rows = start..self.rows.min(start + PAGE_ROWS);
            let count =
                rows.len() - self.nulls.map_or(0, |nulls| nulls.slice(start, rows.len()).null_count());
            page.clear();
            put(first..first + count, &mut page);
            self.data_page(rows, &page, compresses);
            first += count;
        }
        self
    }

    fn data_page(&mut self, rows: Range<usize>, values: &[u8], compresses: bool) {
        let (nulls, levels) = self.levels(&rows);
        let compressed = compresses.then(|| compress(values)).flatten();
        let kind = Kind::Data { nulls, level_bytes: levels.len(), is_compressed: compressed.is_some() };
        self.page((kind, self.encoding), rows.len(), &levels, values, compressed);
        self.ends.push((self.bytes.len(), rows.end));
    }

    /// Its values are `pieces`, which go straight to their place. The header has their size, and so is put in last.
    fn long_data_page(&mut self, rows: Range<usize>, pieces: &[&[u8]]) {
        let ((nulls, levels), start) = (self.levels(&rows), self.bytes.len());
        let uncompressed_bytes = levels.len() + pieces.iter().map(|piece| piece.len()).sum::<usize>();
        self.bytes.reserve(uncompressed_bytes + TEXT_PAGE_BYTES);
        self.bytes.extend_from_slice(&levels);
        let is_compressed = compress_onto(pieces, &mut self.bytes);
        if is_compressed {
            self.codec = Codec::Zstd;
        }
        let (kind, mut header) = (Kind::Data { nulls, level_bytes: levels.len(), is_compressed }, Vec::new());
        let (count, encoding, stored_bytes) = (rows.len(), self.encoding, self.bytes.len() - start);
        Header { kind, count, encoding, uncompressed_bytes, stored_bytes }.write(&mut header);
        self.uncompressed_bytes += header.len() + uncompressed_bytes;
        self.bytes.splice(start..start, header);
        self.ends.push((self.bytes.len(), rows.end));
    }

    /// How many of the rows are NULL, and their definition levels.
    fn levels(&self, rows: &Range<usize>) -> (usize, Vec<u8>) {
        let (own, mut levels) = (self.nulls.map(|nulls| nulls.slice(rows.start, rows.len())), Vec::new());
        let nulls = own.as_ref().map_or(0, NullBuffer::null_count);
        match own.filter(|_| 0 < nulls && nulls < rows.len()) {
            Some(own) => {
                let bytes = rows.len().div_ceil(8);
                put_varint((bytes << 1 | 1) as u64, &mut levels);
                let end = levels.len() + bytes;
                levels.extend(own.inner().bit_chunks().iter_padded().flat_map(u64::to_le_bytes));
                levels.truncate(end);
            }
            None => put_repeated((nulls == 0).into(), rows.len(), 1, &mut levels),
        }
        (nulls, levels)
    }

    /// The chunk has a codec if any of its pages is compressed. A dictionary page cannot opt out of that, so either it
    /// is compressed or none of its data pages is.
    fn page(
        &mut self,
        (kind, encoding): (Kind, u8),
        count: usize,
        levels: &[u8],
        values: &[u8],
        compressed: Option<Vec<u8>>,
    ) {
        if compressed.is_some() {
            self.codec = Codec::Zstd;
        }
        let (start, stored) = (self.bytes.len(), compressed.as_deref().unwrap_or(values));
        let (uncompressed_bytes, stored_bytes) = (levels.len() + values.len(), levels.len() + stored.len());
        Header { kind, count, encoding, uncompressed_bytes, stored_bytes }.write(&mut self.bytes);
        self.uncompressed_bytes += self.bytes.len() - start + uncompressed_bytes;
        self.bytes.extend_from_slice(levels);
        self.bytes.extend_from_slice(stored);
    }

    fn without_nulls<T: Copy>(&self, values: Vec<T>) -> Vec<T> {
        match self.nulls {
            Some(nulls) => nulls.valid_indices().map(|row| values[row]).collect(),
            None => values,
        }
    }
}
