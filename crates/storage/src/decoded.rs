//! A column of a row group as the cache holds it: a few times smaller than Arrow, and as quick to copy from.

use arrow::array::{Array, AsArray, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::*;
use berth_types::{ColumnType, fingerprint, text_hash};
use rustc_hash::FxHashMap;

use crate::prefetch::{prefetch, prefetch_rows};
use crate::select::Rows;

pub(crate) struct Decoded {
    pub values: Values,
    pub nulls: Option<Nulls>,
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
    /// fingerprints are left out until they are needed.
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

/// The position in a dictionary that a code names.
#[inline(always)]
pub(crate) fn entry(code: impl Into<u64>) -> usize {
    code.into() as usize
}

pub(crate) fn number(base: i64, offset: impl Into<u64>) -> i64 {
    base.wrapping_add_unsigned(offset.into())
}

impl Nulls {
    pub fn of(nulls: &NullBuffer) -> Nulls {
        Nulls { valid: nulls.inner().sliced()[..nulls.len().div_ceil(8)].into(), count: nulls.null_count() }
    }
}

impl Offsets {
    fn bytes(&self) -> usize {
        each_width!(self, slice => size_of_val(&**slice))
    }

    fn prefetch(&self, rows: &Rows) {
        each_width!(self, slice => prefetch_rows(slice, size_of_val(&slice[0]), rows))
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
    pub fn of(kind: ColumnType, array: &dyn Array) -> Decoded {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        macro_rules! numbers {
            ($kind:ty, $widen:expr) => {
                numbers(array.as_primitive::<$kind>().values().iter().copied().map($widen).collect(), nulls)
            };
        }
        let values = match kind {
            ColumnType::Boolean => {
                numbers(array.as_boolean().values().iter().map(i64::from).collect(), nulls)
            }
            ColumnType::SmallInt => numbers!(Int16Type, i64::from),
            ColumnType::Integer => numbers!(Int32Type, i64::from),
            ColumnType::BigInt => numbers!(Int64Type, i64::from),
            ColumnType::Date => numbers!(Date32Type, i64::from),
            ColumnType::Timestamp | ColumnType::TimestampTz => numbers!(TimestampMicrosecondType, i64::from),
            ColumnType::Real => numbers!(Float32Type, |value| i64::from(value.to_bits())),
            ColumnType::Double => numbers!(Float64Type, |value| value.to_bits() as i64),
            ColumnType::Decimal { .. } => {
                Values::of_decimals(array.as_primitive::<Decimal128Type>().values(), nulls)
            }
            ColumnType::Text => {
                few_strings(array.as_string_view()).unwrap_or_else(|| strings(array.as_string_view()))
            }
        };
        Decoded { values, nulls: nulls.map(Nulls::of) }
    }

    pub fn add_fingerprints(&mut self) {
        if let Values::Text { views, fingerprints, data, .. } = &mut self.values
            && fingerprints.len() < views.len()
        {
            *fingerprints =
                views.iter().map(|&view| fingerprint(text_hash(view, || long_string(view, data)))).collect();
        }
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
        values + self.nulls.as_ref().map_or(0, |nulls| nulls.valid.len())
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

    /// Of text, only the fingerprints.
    pub fn prefetch_keys(&self, rows: &Rows) {
        match &self.values {
            Values::Numbers { offsets, .. } => offsets.prefetch(rows),
            Values::Wide(values) => prefetch_rows(values, size_of::<i128>(), rows),
            Values::Text { codes: None, fingerprints, .. } => {
                prefetch_rows(fingerprints, size_of::<u32>(), rows)
            }
            Values::Text { codes: Some(codes), fingerprints, .. } => {
                codes.prefetch(rows);
                prefetch(&**fingerprints);
            }
        }
        self.prefetch_nulls(rows);
    }

    fn prefetch_nulls(&self, rows: &Rows) {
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

fn numbers(mut values: Vec<i64>, nulls: Option<&NullBuffer>) -> Values {
    if let Some(nulls) = nulls {
        // Whatever lies under a NULL must not widen the offsets.
        let filler = nulls.valid_indices().next().map_or(0, |row| values[row]);
        values.iter_mut().zip(nulls).filter(|(_, valid)| !valid).for_each(|(value, _)| *value = filler);
    }
    let (base, top) =
        values.iter().fold((i64::MAX, i64::MIN), |(low, high), &value| (low.min(value), high.max(value)));
    let offsets = values.iter().map(|value| value.wrapping_sub(base) as u64);
    let offsets = match top.abs_diff(base) {
        ..0x100 => Offsets::U8(offsets.map(|offset| offset as u8).collect()),
        0x100..0x1_0000 => Offsets::U16(offsets.map(|offset| offset as u16).collect()),
        0x1_0000..0x1_0000_0000 => Offsets::U32(offsets.map(|offset| offset as u32).collect()),
        _ => Offsets::U64(offsets.collect()),
    };
    Values::Numbers { base, offsets }
}

fn own_view(array: &StringViewArray, row: usize, data: &mut Vec<u8>) -> u128 {
    match array.views()[row] {
        _ if array.is_null(row) => 0,
        view if view as u32 <= MAX_INLINE_VIEW_LEN => view,
        view => moved(view, array.value(row).as_bytes(), data),
    }
}

fn strings(array: &StringViewArray) -> Values {
    let mut data = Vec::new();
    let views = (0..array.len()).map(|row| own_view(array, row, &mut data)).collect();
    Values::text(None, views, data)
}

/// It compares views and no text, so it finds only the repeats of short strings.
fn few_strings(array: &StringViewArray) -> Option<Values> {
    let most = (array.len() / 2).min(256);
    let (mut seen, mut views, mut data) = (FxHashMap::default(), Vec::new(), Vec::new());
    let mut codes = Vec::with_capacity(array.len());
    for (row, &view) in array.views().iter().enumerate() {
        codes.push(*seen.entry(if array.is_null(row) { 0 } else { view }).or_insert_with(|| {
            views.push(own_view(array, row, &mut data));
            (views.len() - 1) as u8
        }));
        if views.len() > most {
            return None;
        }
    }
    Some(Values::text(Some(Offsets::U8(codes.into())), views.into(), data))
}
