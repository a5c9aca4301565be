//! Builds one Arrow column out of slices of many cached ones.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, NullBufferBuilder, PrimitiveArray, StringViewArray};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use berth_plan::ColumnType;

use crate::decoded::{Decoded, INLINE_BYTES, Values, each_width, long_string, moved, number};

pub(crate) struct Gather {
    kind: ColumnType,
    values: Gathered,
    nulls: NullBufferBuilder,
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
        Gather { kind, values, nulls: NullBufferBuilder::new(rows) }
    }

    pub fn text_bytes(&self) -> usize {
        if let Gathered::Text { data, .. } = &self.values { data.len() } else { 0 }
    }

    pub fn push(&mut self, column: &Decoded, rows: Range<usize>) {
        match &column.nulls {
            None => self.nulls.append_n_non_nulls(rows.len()),
            Some(nulls) => self.nulls.append_buffer(&nulls.slice(rows.start, rows.len())),
        }
        macro_rules! widen {
            ($out:ident, $base:ident, $offsets:ident) => {
                each_width!($offsets, slice => {
                    let base = *$base;
                    widen($out, &slice[rows], |offset| number(base, offset) as _)
                })
            };
        }
        match (&mut self.values, &column.values) {
            (Gathered::I8(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I16(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I32(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I64(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I128(out), Values::Numbers { base, offsets }) => widen!(out, base, offsets),
            (Gathered::I128(out), Values::Wide(values)) => out.extend_from_slice(&values[rows]),
            (Gathered::Text { views: out, data: out_data }, Values::Text { codes, views, data }) => {
                let start = out.len();
                match codes {
                    Some(codes) => widen(out, &codes[rows], |code| views[usize::from(code)]),
                    None => out.extend_from_slice(&views[rows]),
                }
                if !data.is_empty() {
                    for view in out[start..].iter_mut().filter(|view| **view as u32 as usize > INLINE_BYTES) {
                        *view = moved(*view, long_string(*view, data), out_data);
                    }
                }
            }
            _ => unreachable!("all segments of a table have the same column types"),
        }
    }

    pub fn finish(mut self) -> ArrayRef {
        let nulls = self.nulls.finish().filter(|nulls| nulls.null_count() > 0);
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

fn widen<T: Copy, U>(out: &mut Vec<U>, values: &[T], convert: impl Fn(T) -> U) {
    out.extend(values.iter().map(|&value| convert(value)));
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

fn text(views: Buffer, data: Buffer, nulls: Option<NullBuffer>) -> ArrayRef {
    let buffers = if data.is_empty() { Vec::new() } else { vec![data] };
    Arc::new(StringViewArray::new(views.into(), buffers, nulls))
}
