//! Builds one Arrow column out of slices of many cached ones.

use std::mem::take;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, MAX_INLINE_VIEW_LEN, PrimitiveArray, StringViewArray};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use berth_types::ColumnType;

use crate::decoded::{
    Decoded, Offsets, Values, each_width, entry, long_string, moved, number, real_as_double,
};
use crate::select::Rows;
use crate::taken::{Taken, Validity};

const FEW_STRINGS: usize = 16;

pub(crate) struct Gather {
    kind: ColumnType,
    values: Gathered,
    valid: Validity,
}

enum Gathered {
    I8(Vec<i8>),
    I16(Vec<i16>),
    I32(Vec<i32>),
    I64(Vec<i64>),
    I128(Vec<i128>),
    /// Long strings are copied, so that a batch never pins, or is charged for, rows that it lacks.
    Text {
        views: Vec<u128>,
        data: Vec<u8>,
    },
}

impl Gather {
    pub fn new(kind: ColumnType, rows: usize) -> Gather {
        let values = match kind {
            ColumnType::Boolean => Gathered::I8(Vec::with_capacity(rows)),
            ColumnType::SmallInt => Gathered::I16(Vec::with_capacity(rows)),
            ColumnType::Integer | ColumnType::Date | ColumnType::Real => {
                Gathered::I32(Vec::with_capacity(rows))
            }
            ColumnType::BigInt | ColumnType::Double | ColumnType::Timestamp | ColumnType::TimestampTz => {
                Gathered::I64(Vec::with_capacity(rows))
            }
            ColumnType::Decimal { .. } => Gathered::I128(Vec::with_capacity(rows)),
            ColumnType::Text => Gathered::Text { views: Vec::with_capacity(rows), data: Vec::new() },
        };
        Gather { kind, values, valid: Validity::new() }
    }

    pub fn text_bytes(&self) -> usize {
        if let Gathered::Text { data, .. } = &self.values { data.len() } else { 0 }
    }

    /// `rows` are counted from the first that `column` holds. Its type must widen to the one that is gathered.
    pub fn push(&mut self, column: &Decoded, rows: &Rows, rows_before: usize) {
        self.valid.push(column.nulls.as_ref(), &Taken::Rows(rows.clone()), rows_before);
        macro_rules! widen {
            ($out:ident, $base:ident, $offsets:ident) => {
                each_width!($offsets, slice => {
                    let base = *$base;
                    widen($out, slice, rows, move |offset| number(base, offset) as _)
                })
            };
        }
        match (&mut self.values, &column.values) {
            (Gathered::I8(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I16(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I32(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I64(out), Values::Numbers { base, offsets }) if column.is_real => {
                each_width!(offsets, slice => widen(out, slice, rows, |bits| real_as_double(number(*base, bits))))
            }
            (Gathered::I64(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I128(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I128(out), Values::Wide(values)) => widen(out, values, rows, |value| value),
            (Gathered::Text { views: out, data: out_data }, Values::Text { codes, views, data, .. }) => {
                push_text((codes.as_ref(), views, data), rows, out, out_data)
            }
            _ => unreachable!("a column is only ever widened"),
        }
    }

    pub fn finish(mut self, rows: usize) -> ArrayRef {
        let nulls = self.valid.finish(rows);
        let values = match &mut self.values {
            Gathered::I8(values) => {
                let bits = BooleanBuffer::collect_bool(values.len(), |row| values[row] != 0);
                return Arc::new(BooleanArray::new(bits, nulls));
            }
            Gathered::I16(values) => buffer(values),
            Gathered::I32(values) => buffer(values),
            Gathered::I64(values) => buffer(values),
            Gathered::I128(values) => buffer(values),
            Gathered::Text { views, data } => return text(buffer(views), buffer(data), nulls),
        };
        let build = match self.kind {
            ColumnType::SmallInt => primitive::<Int16Type>,
            ColumnType::Integer => primitive::<Int32Type>,
            ColumnType::BigInt => primitive::<Int64Type>,
            ColumnType::Real => primitive::<Float32Type>,
            ColumnType::Double => primitive::<Float64Type>,
            ColumnType::Decimal { .. } => primitive::<Decimal128Type>,
            ColumnType::Date => primitive::<Date32Type>,
            ColumnType::Timestamp | ColumnType::TimestampTz => primitive::<TimestampMicrosecondType>,
            ColumnType::Boolean | ColumnType::Text => unreachable!("returned above"),
        };
        build(self.kind, values, nulls)
    }
}

impl Decoded {
    /// `rows` are counted from the start of the row group. If they are all of some text, that is not copied.
    pub fn into_arrow(self, kind: ColumnType, rows: &Rows) -> ArrayRef {
        match self.values {
            Values::Text { codes: None, views, data, .. } if rows.len() == views.len() => {
                let valid = |valid: Box<[u8]>| BooleanBuffer::new(valid.into_vec().into(), 0, rows.len());
                let nulls = self.nulls.map(|nulls| NullBuffer::new(valid(nulls.valid)));
                text(Buffer::from_vec(views.into_vec()), Buffer::from_vec(data.into_vec()), nulls)
            }
            _ => {
                let mut gather = Gather::new(kind, rows.len());
                gather.push(&self, &rows.counted_from(self.rows.start, &mut Vec::new()), 0);
                gather.finish(rows.len())
            }
        }
    }
}

pub(crate) fn widen<T: Copy, U>(
    out: &mut Vec<U>,
    values: &[T],
    rows: &Rows,
    mut convert: impl FnMut(T) -> U,
) {
    match rows {
        Rows::Run(run) => out.extend(values[run.clone()].iter().map(move |&value| convert(value))),
        Rows::Picked(picked) => out.extend(picked.iter().map(move |&row| convert(values[row as usize]))),
    }
}

/// Appends a view for each of `rows` to `out`, and their long strings to `out_data`.
pub(crate) fn push_text(
    (codes, views, data): (Option<&Offsets>, &[u128], &[u8]),
    rows: &Rows,
    out: &mut Vec<u128>,
    out_data: &mut Vec<u8>,
) {
    let start = out.len();
    match codes {
        // A few strings are copied once, whether these rows have them all or not.
        Some(codes) if !data.is_empty() && views.len() <= FEW_STRINGS.min(rows.len() / 2) => {
            let mut few = [0; FEW_STRINGS];
            few[..views.len()].copy_from_slice(views);
            copy_strings(&mut few[..views.len()], data, out_data);
            return each_width!(codes, codes => widen(out, codes, rows, |code| few[entry(code) % FEW_STRINGS]));
        }
        Some(codes) => each_width!(codes, codes => widen(out, codes, rows, move |code| views[entry(code)])),
        None => widen(out, views, rows, |view| view),
    }
    copy_strings(&mut out[start..], data, out_data);
}

/// Copies the long strings of `views` from `data` to `out`, and points the views there.
pub(crate) fn copy_strings(views: &mut [u128], data: &[u8], out: &mut Vec<u8>) {
    if data.is_empty() {
        return;
    }
    let is_long = |view: u128| view as u32 > MAX_INLINE_VIEW_LEN;
    let (mut start, mut end, mut bytes) = (data.len(), 0, 0);
    for &view in views.iter().filter(|view| is_long(**view)) {
        let (offset, length) = ((view >> 96) as usize, view as u32 as usize);
        (start, end, bytes) = (start.min(offset), end.max(offset + length), bytes + length);
    }
    let long_views = views.iter_mut().filter(|view| is_long(**view));
    // A run of rows has its strings side by side, and a dictionary has few: one copy does for all.
    if start < end && end - start <= 2 * bytes {
        let shift = u128::from((out.len() as u32).wrapping_sub(start as u32)) << 96;
        out.extend_from_slice(&data[start..end]);
        assert!(u32::try_from(out.len()).is_ok(), "a row group's text is under 4 GiB");
        long_views.for_each(|view| *view = view.wrapping_add(shift));
    } else {
        long_views.for_each(|view| *view = moved(*view, long_string(*view, data), out));
    }
}

/// Operators are charged for a buffer's capacity, so a mostly empty one gives the rest back.
fn buffer<T: ArrowNativeType>(values: &mut Vec<T>) -> Buffer {
    if values.len() < values.capacity() / 2 {
        values.shrink_to_fit();
    }
    Buffer::from_vec(take(values))
}

fn primitive<T: ArrowPrimitiveType>(kind: ColumnType, values: Buffer, nulls: Option<NullBuffer>) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(ScalarBuffer::from(values), nulls).with_data_type(kind.arrow()))
}

/// Unchecked, because checking the UTF-8 again takes longer than all the rest of a scan.
#[allow(unsafe_code)]
pub(crate) fn text(views: Buffer, data: Buffer, nulls: Option<NullBuffer>) -> ArrayRef {
    let buffers = if data.is_empty() { Vec::new() } else { vec![data] };
    // SAFETY: each view is zero, or is of a string that was valid when it was stored and has passed its
    // checksum since. Decoding or `copy_strings` has pointed every long one at its own string in `data`.
    Arc::new(unsafe { StringViewArray::new_unchecked(views.into(), buffers, nulls) })
}
