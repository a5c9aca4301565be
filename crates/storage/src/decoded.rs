//! A column of a row group as the cache holds it: a few times smaller than Arrow, and as quick to copy from.

use std::ops::Range;

use arrow::array::{Array, AsArray, MAX_INLINE_VIEW_LEN, StringViewArray, make_view};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::*;
use arrow::util::bit_chunk_iterator::{BitChunks, UnalignedBitChunk};
use arrow::util::bit_util::get_bit;
use berth_columns::Ahead;
use berth_types::{ColumnType, fingerprint, text_hash};

use crate::dictionary::Dictionary;
use crate::prefetch::{prefetch, prefetch_rows};
use crate::select::{Rows, Selection};

/// Far above any position in a table.
const PRESENCE: usize = 1 << 31;

pub(crate) struct Decoded {
    pub values: Values,
    pub nulls: Option<Nulls>,
    /// Those of the row group that it holds. In the cache, that is all.
    pub rows: Range<usize>,
    /// Some of those were skipped, and have any value.
    pub has_gaps: bool,
    /// Its numbers are the bits of REALs, which a column that has since been widened must convert.
    pub is_real: bool,
    /// Only in the cache.
    pub days: Option<Box<Days>>,
}

/// Where each [day ends](crate::days).
pub(crate) struct Days {
    /// Since 1970.
    pub first: i64,
    /// One for each day from that on.
    pub ends: Box<[u32]>,
}

pub(crate) struct Nulls {
    /// A bit for each row, as in Arrow.
    pub valid: Box<[u8]>,
    pub count: usize,
}

pub(crate) enum Values {
    /// Integers, booleans, instants, decimals and the bits of floats, as offsets from the least.
    Numbers { base: i64, offsets: Offsets },
    /// Decimals that do not fit 64 bits.
    Wide(Box<[i128]>),
    /// Arrow's views into `data`: one for each row, or with `codes` one for each distinct string. Each view has
    /// a fingerprint, so that a search for some strings reads a tenth of the memory. Outside the cache, the
    /// fingerprints are left out until they are needed. In it, a large dictionary has one for each row instead.
    Text { codes: Option<Offsets>, views: Box<[u128]>, fingerprints: Box<[u32]>, data: Box<[u8]> },
}

pub(crate) enum Offsets {
    U8(Box<[u8]>),
    U16(Box<[u16]>),
    U32(Box<[u32]>),
    U64(Box<[u64]>),
}

/// Compiles `$body` once for each width.
macro_rules! each_width {
    ($offsets:expr, $slice:ident => $body:expr) => {
        match $offsets {
            $crate::decoded::Offsets::U8($slice) => $body,
            $crate::decoded::Offsets::U16($slice) => $body,
            $crate::decoded::Offsets::U32($slice) => $body,
            $crate::decoded::Offsets::U64($slice) => $body,
        }
    };
}
pub(crate) use each_width;

/// The narrowest offsets that hold `$greatest`. `$body` makes them, and is compiled once for each width.
macro_rules! narrowest {
    ($greatest:expr, $body:expr) => {
        match $greatest {
            ..0x100_u64 => $crate::decoded::Offsets::U8($body),
            0x100..0x1_0000 => $crate::decoded::Offsets::U16($body),
            0x1_0000..0x1_0000_0000 => $crate::decoded::Offsets::U32($body),
            _ => $crate::decoded::Offsets::U64($body),
        }
    };
}
pub(crate) use narrowest;

/// A column's *presence* is which of its rows are NULL. It is read, decoded and cached like a column of its own, at
/// this position. It has no values.
pub(crate) fn presence_of(column: usize) -> usize {
    column | PRESENCE
}

pub(crate) fn is_presence(position: usize) -> bool {
    position >= PRESENCE
}

/// The position of a column, from that or from the position of its presence.
pub(crate) fn in_table(position: usize) -> usize {
    position % PRESENCE
}

/// The position in a dictionary that a code names.
#[inline(always)]
pub(crate) fn entry(code: impl Into<u64>) -> usize {
    code.into() as usize
}

pub(crate) fn number(base: i64, offset: impl Into<u64>) -> i64 {
    base.wrapping_add_unsigned(offset.into())
}

/// From the bits of one to the bits of the other.
pub(crate) fn real_as_double(bits: i64) -> i64 {
    f64::from(f32::from_bits(bits as u32)).to_bits() as i64
}

impl Nulls {
    pub fn of(nulls: &NullBuffer) -> Nulls {
        Nulls { valid: nulls.inner().sliced()[..nulls.len().div_ceil(8)].into(), count: nulls.null_count() }
    }

    /// `count` of the `rows` are NULL.
    pub fn of_mask(valid: &[u64], rows: usize, count: usize) -> Nulls {
        let words = Vec::from_iter(valid[..rows.div_ceil(64)].iter().map(|word| word.to_le_bytes()));
        Nulls { valid: words.into_flattened().into(), count }
    }

    #[inline(always)]
    pub fn is_valid(&self, row: usize) -> bool {
        get_bit(&self.valid, row)
    }

    /// Of those of `rows` that are valid.
    pub fn mask(&self, rows: Range<usize>) -> impl Iterator<Item = u64> {
        let words = BitChunks::new(&self.valid, rows.start, rows.len());
        words.iter().chain([words.remainder_bits()])
    }

    pub fn to_arrow(&self, rows: Range<usize>) -> NullBuffer {
        let bytes = self.valid[rows.start / 8..rows.end.div_ceil(8)].to_vec();
        BooleanBuffer::new(bytes.into(), rows.start % 8, rows.len()).into()
    }

    /// None if every one of the `rows` is valid.
    pub fn of_bitmap(valid: &[u8], rows: usize) -> Option<Nulls> {
        let count = rows - UnalignedBitChunk::new(valid, 0, rows).count_ones();
        (count > 0).then(|| Nulls { valid: valid.into(), count })
    }
}

impl Offsets {
    fn of(values: impl Iterator<Item = u64>, greatest: u64) -> Offsets {
        narrowest!(greatest, values.map(|value| value as _).collect())
    }

    fn bytes(&self) -> usize {
        each_width!(self, slice => size_of_val(&**slice))
    }

    fn prefetch(&self, rows: &Rows) {
        each_width!(self, slice => prefetch_rows(slice, slice.first().map_or(0, size_of_val), rows))
    }
}

impl Values {
    pub fn of_decimals(values: &[i128], nulls: Option<&NullBuffer>) -> Values {
        match values.iter().all(|&value| i64::try_from(value).is_ok()) {
            true => numbers(values.iter().map(|&value| value as i64).collect(), nulls),
            false => Values::Wide(values.into()),
        }
    }

    /// `data` may have anything between the long strings.
    pub fn text(codes: Option<Offsets>, views: Box<[u128]>, data: Vec<u8>) -> Values {
        let has_long = views.iter().any(|view| *view as u32 > MAX_INLINE_VIEW_LEN);
        Values::Text {
            codes,
            views,
            fingerprints: Box::default(),
            data: if has_long { data.into() } else { Box::default() },
        }
    }
}

impl Decoded {
    pub fn new(kind: ColumnType, values: Values, nulls: Option<Nulls>, rows: Range<usize>) -> Decoded {
        Decoded { values, nulls, rows, has_gaps: false, is_real: kind == ColumnType::Real, days: None }
    }

    /// See [`presence_of`].
    pub fn presence(nulls: Option<Nulls>, rows: Range<usize>) -> Decoded {
        let none = Values::Numbers { base: 0, offsets: Offsets::U8(Box::default()) };
        Decoded::new(ColumnType::Boolean, none, nulls, rows)
    }

    pub fn of(kind: ColumnType, array: &dyn Array) -> Decoded {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        let values = match kind {
            ColumnType::Decimal { .. } => {
                Values::of_decimals(array.as_primitive::<Decimal128Type>().values(), nulls)
            }
            ColumnType::Text => {
                let (text, mut data) = (array.as_string_view(), Vec::new());
                let views = views_of(text, 0..text.len()).into_iter();
                Values::text(None, views.map(|view| own_view(view, long_in(text), &mut data)).collect(), data)
            }
            _ => numbers(as_numbers(kind, array), nulls),
        };
        Decoded::new(kind, values, nulls.map(Nulls::of), 0..array.len())
    }

    /// Every one of `rows` has it, and it is held once.
    pub fn of_one_text(text: &str, rows: Range<usize>) -> Decoded {
        let (codes, view) = (Offsets::U8(vec![0; rows.len()].into()), make_view(text.as_bytes(), 0, 0));
        Decoded::new(ColumnType::Text, Values::text(Some(codes), [view].into(), text.into()), None, rows)
    }

    /// Whether it has the value of every row of a row group of `rows`.
    pub fn is_whole(&self, rows: usize) -> bool {
        self.rows == (0..rows) && !self.has_gaps
    }

    /// Keeps each distinct string once, if that halves them.
    pub fn compact(&mut self) {
        let Values::Text { codes: None, views, data, .. } = &self.values else { return };
        let long = |view| long_string(view, data);
        let Some(Dictionary { firsts, codes }) = Dictionary::of_text(views, long, views.len() / 2) else {
            return;
        };
        let codes = Offsets::of(codes.into_iter().map(u64::from), firsts.len() as u64 - 1);
        let mut own_data = Vec::new();
        let entries =
            firsts.iter().map(|first| own_view(views[*first as usize], long, &mut own_data)).collect();
        self.values = Values::text(Some(codes), entries, own_data);
    }

    pub fn add_fingerprints(&mut self) {
        if let Values::Text { views, fingerprints, data, .. } = &mut self.values
            && fingerprints.len() < views.len()
        {
            *fingerprints =
                views.iter().map(|&view| fingerprint(text_hash(view, || long_string(view, data)))).collect();
        }
    }

    /// For the cache. Each of a few rows would miss the processor's cache in the fingerprints of a large dictionary.
    pub fn spread_fingerprints(&mut self) {
        if let Values::Text { codes: Some(Offsets::U16(codes)), views, fingerprints, .. } = &mut self.values
            && fingerprints.len() == views.len()
            && codes.len() > views.len()
        {
            *fingerprints = codes.iter().map(|code| fingerprints[entry(*code)]).collect();
        }
    }

    /// Of text: its fingerprints, and their codes unless there is one for each row.
    #[inline]
    pub fn fingerprints(&self) -> Option<(Option<&Offsets>, &[u32])> {
        let Values::Text { codes, views, fingerprints, .. } = &self.values else { return None };
        Some((codes.as_ref().filter(|_| fingerprints.len() <= views.len()), fingerprints))
    }

    pub fn bytes(&self) -> usize {
        let values = match &self.values {
            Values::Numbers { offsets, .. } => offsets.bytes(),
            Values::Wide(values) => size_of_val(&**values),
            Values::Text { codes, views, fingerprints, data } => {
                let each_string = size_of_val(&**views) + size_of_val(&**fingerprints) + data.len();
                codes.as_ref().map_or(0, Offsets::bytes) + each_string
            }
        };
        values
            + self.days.as_deref().map_or(0, Days::bytes)
            + self.nulls.as_ref().map_or(0, |nulls| nulls.valid.len())
    }

    pub fn prefetch(&self, rows: &Rows) {
        match &self.values {
            Values::Text { codes: None, views, data, .. } => {
                prefetch_rows(views, size_of::<u128>(), rows);
                // Where their text would be if all strings were as long.
                prefetch_rows(data, data.len() / views.len(), rows);
                self.prefetch_nulls(rows);
            }
            Values::Text { codes: Some(codes), views, data, .. } => {
                codes.prefetch(rows);
                prefetch(&**views);
                prefetch(&**data);
                self.prefetch_nulls(rows);
            }
            _ => self.prefetch_keys(rows),
        }
    }

    /// Its numbers or codes, if a loop will go through all of the run of `rows`. It is a whole column.
    #[inline]
    pub fn ahead(&self, rows: &Selection) -> Ahead {
        match &self.values {
            Values::Numbers { offsets, .. } | Values::Text { codes: Some(offsets), .. }
                if rows.is_dense() =>
            {
                each_width!(offsets, all => all.get(rows.run()).map_or(Ahead::NONE, Ahead::of))
            }
            _ => Ahead::NONE,
        }
    }

    /// Of text, only the fingerprints.
    pub fn prefetch_keys(&self, rows: &Rows) {
        match &self.values {
            Values::Numbers { offsets, .. } => offsets.prefetch(rows),
            Values::Wide(values) => prefetch_rows(values, size_of::<i128>(), rows),
            Values::Text { .. } => match self.fingerprints().expect("it is text") {
                (None, fingerprints) => prefetch_rows(fingerprints, size_of::<u32>(), rows),
                (Some(codes), fingerprints) => {
                    codes.prefetch(rows);
                    prefetch(fingerprints);
                }
            },
        }
        self.prefetch_nulls(rows);
    }

    pub fn prefetch_nulls(&self, rows: &Rows) {
        match (&self.nulls, rows) {
            (None, _) => {}
            (Some(nulls), Rows::Run(run)) => prefetch(&nulls.valid[run.start / 8..run.end.div_ceil(8)]),
            (Some(nulls), Rows::Picked(picked)) => {
                prefetch(&nulls.valid[picked.first().map_or(0, |row| *row as usize / 8)..][..1])
            }
        }
    }
}

pub(crate) fn string<'a>(view: &'a u128, data: &'a [u8]) -> &'a [u8] {
    match *view as u32 {
        length @ ..=MAX_INLINE_VIEW_LEN => &view.to_byte_slice()[4..][..length as usize],
        _ => long_string(*view, data),
    }
}

pub(crate) fn long_string(view: u128, data: &[u8]) -> &[u8] {
    &data[(view >> 96) as usize..][..view as u32 as usize]
}

/// Appends a string that is too long for its view to `data`, and points the view there.
pub(crate) fn moved(view: u128, string: &[u8], data: &mut Vec<u8>) -> u128 {
    let offset = u32::try_from(data.len()).expect("a row group's text is under 4 GiB");
    data.extend_from_slice(string);
    u128::from(view as u64) | u128::from(offset) << 96
}

/// The view of `length` bytes at `start` of `data`.
#[inline]
pub(crate) fn view_of(data: &[u8], start: usize, length: usize) -> Option<u128> {
    let string = data.get(start..)?.get(..length)?;
    let length = u32::try_from(length).ok()?;
    let offset = u32::try_from(start).ok()?;
    let Some(bytes) = data[start..].first_chunk() else { return Some(make_view(string, 0, offset)) };
    // Short and long strings come in any order, so a branch would be mispredicted.
    let inline = (u128::from_le_bytes(*bytes) & !(u128::MAX << (8 * length.min(MAX_INLINE_VIEW_LEN)))) << 32;
    let upper = std::hint::select_unpredictable(
        length > MAX_INLINE_VIEW_LEN,
        u64::from(offset) << 32,
        (inline >> 64) as u64,
    );
    Some(u128::from(upper) << 64 | u128::from(inline as u64 | u64::from(length)))
}

/// With the empty string for a NULL.
pub(crate) fn views_of(text: &StringViewArray, rows: Range<usize>) -> Vec<u128> {
    match text.nulls() {
        Some(nulls) => rows.map(|row| if nulls.is_valid(row) { text.views()[row] } else { 0 }).collect(),
        None => text.views()[rows].to_vec(),
    }
}

/// Gives the bytes of a string of `text` that its view does not hold.
pub(crate) fn long_in<'a>(text: &'a StringViewArray) -> impl Fn(u128) -> &'a [u8] + Copy {
    |view| long_string(view, &text.data_buffers()[(view >> 64) as u32 as usize])
}

pub(crate) fn string_in<'a>(text: &'a StringViewArray, view: &'a u128) -> &'a [u8] {
    if *view as u32 <= MAX_INLINE_VIEW_LEN { string(view, &[]) } else { long_in(text)(*view) }
}

/// Of any column but text. A float gives its bits, and a decimal its low ones. A NULL gives the value before it, so
/// that it neither widens a range nor makes equal columns differ.
pub(crate) fn as_numbers(kind: ColumnType, array: &dyn Array) -> Vec<i64> {
    macro_rules! numbers {
        ($kind:ty, $widen:expr) => {
            array.as_primitive::<$kind>().values().iter().copied().map($widen).collect()
        };
    }
    let mut values: Vec<i64> = match kind {
        ColumnType::Boolean => array.as_boolean().values().iter().map(i64::from).collect(),
        ColumnType::SmallInt => numbers!(Int16Type, i64::from),
        ColumnType::Integer => numbers!(Int32Type, i64::from),
        ColumnType::BigInt => numbers!(Int64Type, i64::from),
        ColumnType::Date => numbers!(Date32Type, i64::from),
        ColumnType::Timestamp | ColumnType::TimestampTz => numbers!(TimestampMicrosecondType, i64::from),
        ColumnType::Real => numbers!(Float32Type, |value| i64::from(value.to_bits())),
        ColumnType::Double => numbers!(Float64Type, |value| value.to_bits() as i64),
        ColumnType::Decimal { .. } => numbers!(Decimal128Type, |value| value as i64),
        ColumnType::Text => unreachable!("text is not numbers"),
    };
    fill_nulls(&mut values, array.nulls());
    values
}

fn fill_nulls(values: &mut [i64], nulls: Option<&NullBuffer>) {
    let Some(nulls) = nulls.filter(|nulls| nulls.null_count() > 0) else { return };
    let mut last = nulls.valid_indices().next().map_or(0, |row| values[row]);
    for (value, is_valid) in values.iter_mut().zip(nulls) {
        last = if is_valid { *value } else { last };
        *value = last;
    }
}

fn numbers(mut values: Vec<i64>, nulls: Option<&NullBuffer>) -> Values {
    fill_nulls(&mut values, nulls);
    let (base, top) =
        values.iter().fold((i64::MAX, i64::MIN), |(low, high), &value| (low.min(value), high.max(value)));
    let offsets = values.iter().map(|value| value.wrapping_sub(base) as u64);
    Values::Numbers { base, offsets: Offsets::of(offsets, top.abs_diff(base)) }
}

/// Copies a long string to `data`.
pub(crate) fn own_view<'a>(view: u128, long: impl Fn(u128) -> &'a [u8], data: &mut Vec<u8>) -> u128 {
    if view as u32 <= MAX_INLINE_VIEW_LEN { view } else { moved(view, long(view), data) }
}
