//! The pages of a small segment. Each has 128 rows of all the columns, and any of its values is read in place.
//!
//! A dashboard wants a few dozen neighbouring rows from each of thousands of such segments, and a system call costs
//! more than decoding those. So one read brings all that it needs.
//!
//! ```text
//! page     = for each column | length | has NULLs | their bitmap | values |, and then padding
//! values   = numbers, or 16 bytes a row for decimals that need them, or | entries | codes: numbers | strings |
//! numbers  = | least | width | offsets from the least, bit-packed |
//! strings  = | lengths: numbers | bytes when compressed, or 0 | text |
//! ```
//!
//! A NULL has some value too, so that no row's place depends on the others. Text with no entries has no codes, and a
//! string for each row.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, StringViewArray};
use arrow::datatypes::Decimal128Type;
use berth_columns::Width;
use berth_types::{ColumnType, Effect};
use smallvec::SmallVec;

use super::bits::{pack, put_signed, put_varint, signed, varint, width_of};
use super::codec::{Codec, compress};
use super::directory::{Chunk, Directory, Fences, Page};
use super::summary::PACKED_MAGIC;
use super::{Form, GroupSummary, Located, Outline, Shape, Summary};
use crate::decoded::{
    Decoded, Nulls, Offsets, Values, as_numbers, long_in, long_string, narrowest, own_view, string, view_of,
    views_of,
};
use crate::dictionary::Dictionary;
use crate::zone::Zone;

const PAGE_ROWS: usize = 128;
/// A value is read as the word that begins in its first byte, so a wider one must begin on a whole byte.
const UNALIGNED_WIDTH_MAX: u8 = 57;
const PADDING: [u8; 8] = [0; 8];
const DICTIONARY_ROWS_MIN: usize = 8;
const FEW_STRINGS: usize = 16;

/// A column on its way into pages.
enum Unpacked<'a> {
    Numbers(Vec<i64>),
    Wide(&'a [i128]),
    Text(&'a StringViewArray),
}

/// A whole segment. It has no `columns` if it has no rows.
pub(super) fn write(
    shape: &Shape,
    columns: &[ArrayRef],
    arrow_bytes: u64,
    effect: Option<Effect>,
) -> (Vec<u8>, Outline) {
    let mut body = Vec::with_capacity(1024);
    let groups = columns.first().map(|_| write_group(shape, columns, &mut body)).into_iter().collect();
    let summary = Summary {
        shape: shape.clone(),
        form: Form::Packed,
        arrow_bytes,
        groups,
        footer: None,
        dates: Box::default(),
        effect,
    };
    let (bytes, stamp) = summary.stamped();
    ([&PACKED_MAGIC[..], &stamp, &bytes, &body].concat(), summary.outline())
}

fn write_group(shape: &Shape, columns: &[ArrayRef], body: &mut Vec<u8>) -> GroupSummary {
    let rows = columns[0].len();
    let chunk = |(column, kind): (&ArrayRef, &ColumnType)| Chunk {
        zone: Zone::of(*kind, column),
        pages: 0..rows.div_ceil(PAGE_ROWS) as u32,
        may_have_nulls: column.null_count() > 0,
        codec: Codec::None,
    };
    let chunks: Box<[Chunk]> = columns.iter().zip(&shape.kinds).map(chunk).collect();
    let unpacked = columns.iter().zip(&shape.kinds).zip(&chunks).map(|((column, &kind), chunk)| match kind {
        ColumnType::Text => Unpacked::Text(column.as_string_view()),
        _ if chunk.zone.frame(kind).is_none() => {
            Unpacked::Wide(column.as_primitive::<Decimal128Type>().values())
        }
        _ => Unpacked::Numbers(as_numbers(kind, column)),
    });
    let (unpacked, mut own) = (Vec::from_iter(unpacked), Vec::new());
    let page = |start: usize| {
        let (rows, start_byte) = (start..rows.min(start + PAGE_ROWS), body.len());
        for (column, values) in columns.iter().zip(&unpacked) {
            own.clear();
            write_column(column, values, rows.clone(), &mut own);
            put_varint(own.len() as u64, body);
            body.extend_from_slice(&own);
        }
        body.extend_from_slice(&PADDING);
        let checksum = crc32fast::hash(&body[start_byte..]);
        Page { end_byte: body.len() as u32, end_row: rows.end as u32, checksum }
    };
    let pages = (0..rows).step_by(PAGE_ROWS).map(page).collect();
    let directory = Directory { chunks, pages, fences: Fences::of(shape, columns, PAGE_ROWS), start: 0 };
    GroupSummary {
        rows: rows as u32,
        sort_zone: shape.sort_zone(&directory),
        directory: Located::Here(directory),
    }
}

fn write_column(column: &ArrayRef, values: &Unpacked, rows: Range<usize>, out: &mut Vec<u8>) {
    let nulls =
        column.nulls().map(|all| all.slice(rows.start, rows.len())).filter(|own| own.null_count() > 0);
    out.push(nulls.is_some().into());
    nulls.iter().for_each(|nulls| pack(nulls.iter().map(u64::from), rows.len(), 1, out));
    match values {
        Unpacked::Numbers(values) => write_numbers(values[rows].iter().copied(), out),
        Unpacked::Wide(values) => rows.for_each(|row| {
            out.extend_from_slice(&if column.is_valid(row) { values[row] } else { 0 }.to_le_bytes())
        }),
        Unpacked::Text(text) => {
            let entries_max = if rows.len() < DICTIONARY_ROWS_MIN { 0 } else { rows.len() / 2 };
            let string = |row: usize| if text.is_valid(row) { text.value(row) } else { "" };
            match Dictionary::of_text(&views_of(text, rows.clone()), long_in(text), entries_max) {
                Some(Dictionary { firsts, codes }) => {
                    put_varint(firsts.len() as u64, out);
                    write_numbers(codes.iter().map(|code| i64::from(*code)), out);
                    write_strings(firsts.iter().map(|first| string(rows.start + *first as usize)), out);
                }
                None => {
                    put_varint(0, out);
                    write_strings(rows.map(string), out);
                }
            }
        }
    }
}

fn write_numbers(values: impl ExactSizeIterator<Item = i64> + Clone, out: &mut Vec<u8>) {
    let (least, greatest) =
        values.clone().fold((i64::MAX, i64::MIN), |(low, high), value| (low.min(value), high.max(value)));
    let width =
        Some(width_of(greatest.abs_diff(least))).filter(|it| *it <= UNALIGNED_WIDTH_MAX).unwrap_or(64);
    put_signed(least, out);
    out.push(width);
    let count = values.len();
    pack(values.map(|value| value.wrapping_sub(least) as u64), count, width, out);
}

fn write_strings<'a>(strings: impl ExactSizeIterator<Item = &'a str> + Clone, out: &mut Vec<u8>) {
    write_numbers(strings.clone().map(|string| string.len() as i64), out);
    let start = out.len();
    put_varint(0, out);
    strings.for_each(|string| out.extend_from_slice(string.as_bytes()));
    if let Some(compressed) = compress(&out[start + 1..]) {
        out.truncate(start);
        put_varint(compressed.len() as u64, out);
        out.extend_from_slice(&compressed);
    }
}

/// One column of one page.
struct Piece<'a> {
    /// They go on to the end of the page.
    values: &'a [u8],
    valid: Option<&'a [u8]>,
    rows: usize,
    /// Counted from the page's first row.
    wanted: Range<usize>,
}

/// Bit-packed numbers, with at least a word after them.
struct Numbers<'a> {
    least: i64,
    width: usize,
    bytes: &'a [u8],
}

/// Exactly `rows` of a column. `pages` are those that hold them, each with its own rows.
pub(crate) fn decode<'a>(
    pages: impl Iterator<Item = (&'a [u8], Range<usize>)>,
    (column, kind): (usize, ColumnType),
    zone: &Zone,
    rows: Range<usize>,
) -> Option<Decoded> {
    let pieces = Piece::all(pages, column, &rows)?;
    let values = match (kind, zone.frame(kind)) {
        (ColumnType::Text, _) => few_strings(&pieces, rows.len()).or_else(|| text(&pieces, rows.len()))?,
        (_, Some((base, span))) => {
            Values::Numbers { base, offsets: narrowest!(span, offsets(&pieces, base, rows.len())?) }
        }
        (_, None) => {
            let wide = pieces.iter().flat_map(|piece| &piece.values.as_chunks().0[piece.wanted.clone()]);
            Values::Wide(wide.map(|bytes| i128::from_le_bytes(*bytes)).collect())
        }
    };
    Some(Decoded::new(kind, values, nulls(&pieces, rows.len()), rows))
}

/// As [`decode`], but only which rows are NULL.
pub(crate) fn presence<'a>(
    pages: impl Iterator<Item = (&'a [u8], Range<usize>)>,
    column: usize,
    rows: Range<usize>,
) -> Option<Decoded> {
    Some(Decoded::presence(nulls(&Piece::all(pages, column, &rows)?, rows.len()), rows))
}

impl<'a> Piece<'a> {
    #[inline(always)]
    fn all(
        pages: impl Iterator<Item = (&'a [u8], Range<usize>)>,
        column: usize,
        rows: &Range<usize>,
    ) -> Option<SmallVec<[Piece<'a>; 4]>> {
        let mut pieces = SmallVec::new();
        for (page, own) in pages {
            let wanted = rows.start.max(own.start) - own.start..rows.end.min(own.end) - own.start;
            pieces.push(Piece::of(page, column, own.len(), wanted)?);
        }
        Some(pieces)
    }

    fn of(mut page: &'a [u8], column: usize, rows: usize, wanted: Range<usize>) -> Option<Piece<'a>> {
        for _ in 0..column {
            let length = varint(&mut page)?;
            page.split_off(..length as usize)?;
        }
        varint(&mut page)?;
        let has_nulls = *page.split_off_first()? != 0;
        let valid = if has_nulls { Some(page.split_off(..rows.div_ceil(8))?) } else { None };
        Some(Piece { values: page, valid, rows, wanted })
    }
}

impl<'a> Numbers<'a> {
    /// Leaves `from` after them.
    #[inline]
    fn take(from: &mut &'a [u8], count: usize) -> Option<Numbers<'a>> {
        let (least, width) = (signed(from)?, usize::from(*from.split_off_first()?));
        let bytes = *from;
        from.split_off(..(count * width).div_ceil(8))?;
        (from.len() >= PADDING.len() && width <= 64).then_some(Numbers { least, width, bytes })
    }

    #[inline]
    fn get(&self, rows: Range<usize>) -> impl Iterator<Item = u64> + use<'a> {
        let Numbers { least, width, bytes } = *self;
        let mask = u64::MAX.unbounded_shr(64 - width as u32);
        rows.map(move |row| {
            let bit = row.wrapping_mul(width);
            let word = u64::from_le_bytes(*bytes[bit / 8..].first_chunk().expect("a page is padded"));
            (word >> (bit % 8) & mask).wrapping_add(least as u64)
        })
    }
}

fn offsets<T: Width>(pieces: &[Piece], base: i64, rows: usize) -> Option<Box<[T]>> {
    let mut offsets = Vec::with_capacity(rows);
    for piece in pieces {
        let values = Numbers::take(&mut &*piece.values, piece.rows)?.get(piece.wanted.clone());
        offsets.extend(values.map(|value| T::of(value.wrapping_sub(base as u64))));
    }
    Some(offsets.into())
}

/// With one dictionary, so that a check tests each string once. None unless every page has one, and they are small.
fn few_strings(pieces: &[Piece], rows: usize) -> Option<Values> {
    let (mut entries, mut codes, mut data) = (SmallVec::<[u128; FEW_STRINGS]>::new(), Vec::new(), Vec::new());
    for Piece { values, rows: page_rows, wanted, .. } in pieces {
        let from = &mut &**values;
        let count = Some(varint(from)? as usize).filter(|count| (1..=FEW_STRINGS).contains(count))?;
        let (own_codes, mut own) = (Numbers::take(from, *page_rows)?, SmallVec::<[u128; FEW_STRINGS]>::new());
        let (mut own_data, mut code_of) = (Vec::new(), [0; FEW_STRINGS]);
        strings(from, count, 0..count, &mut own_data, |view| own.push(view))?;
        for (view, code) in own.iter().zip(&mut code_of) {
            let is_same = |known: &u128| {
                *known as u64 == *view as u64 && string(known, &data) == string(view, &own_data)
            };
            let known = entries.iter().position(is_same);
            *code = u8::try_from(known.unwrap_or(entries.len())).ok()?;
            if known.is_none() {
                entries.push(own_view(*view, |view| long_string(view, &own_data), &mut data));
            }
        }
        codes.reserve_exact(rows - codes.len());
        codes.extend(own_codes.get(wanted.clone()).map(|code| code_of[code as usize % FEW_STRINGS]));
    }
    (!entries.is_empty()).then(|| Values::text(Some(Offsets::U8(codes.into())), entries[..].into(), data))
}

fn text(pieces: &[Piece], rows: usize) -> Option<Values> {
    let (mut views, mut data) = (Vec::with_capacity(rows), Vec::new());
    for Piece { values, rows, wanted, .. } in pieces {
        let from = &mut &**values;
        match varint(from)? as usize {
            0 => strings(from, *rows, wanted.clone(), &mut data, |view| views.push(view))?,
            count => {
                let (codes, mut entries) = (Numbers::take(from, *rows)?, SmallVec::<[u128; 16]>::new());
                strings(from, count, 0..count, &mut data, |view| entries.push(view))?;
                let entries = &entries[..];
                views.extend(codes.get(wanted.clone()).map(|code| entries[code as usize]));
            }
        }
    }
    Some(Values::text(None, views.into(), data))
}

/// Appends the text of the `wanted` ones to `data`, and gives their views.
fn strings(
    from: &mut &[u8],
    count: usize,
    wanted: Range<usize>,
    data: &mut Vec<u8>,
    mut give: impl FnMut(u128),
) -> Option<()> {
    let lengths = Numbers::take(from, count)?;
    let bytes = |rows| lengths.get(rows).sum::<u64>() as usize;
    let (skipped, mut at) = (bytes(0..wanted.start), data.len());
    match varint(from)? as usize {
        0 => data.extend_from_slice(from.get(skipped..skipped + bytes(wanted.clone()))?),
        compressed => {
            Codec::Zstd.decompress(from.get(..compressed)?, bytes(0..count), data)?;
            at += skipped;
        }
    }
    for length in lengths.get(wanted) {
        give(view_of(data, at, length as usize)?);
        at += length as usize;
    }
    Some(())
}

fn nulls(pieces: &[Piece], rows: usize) -> Option<Nulls> {
    pieces.iter().find(|piece| piece.valid.is_some())?;
    let mut all = BooleanBufferBuilder::new(rows);
    for Piece { valid, wanted, .. } in pieces {
        match valid {
            Some(valid) => all.append_packed_range(wanted.clone(), valid),
            None => all.append_n(wanted.len(), true),
        }
    }
    Nulls::of_bitmap(all.as_slice(), rows)
}
