//! Copies stretches of many blocks into one batch.
//!
//! A reader of a few partitions wants some dozens of rows from each of hundreds of blocks, none of which is in a cache of
//! the processor. So no array is made for a stretch of numbers, and all stretches are asked for before any is copied.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanBufferBuilder, PrimitiveArray, RecordBatch, downcast_primitive,
};
use arrow::compute::concat;
use arrow::datatypes::ArrowPrimitiveType;
use berth_types::{Error, Result, column_bytes};

use crate::rows::assemble;

const LINE_BYTES: usize = 64;
/// From there on the processor sees the pattern by itself.
const LINES_AHEAD_MAX: usize = 12;

pub(crate) struct Stretch<'a> {
    pub batch: Cow<'a, RecordBatch>,
    pub rows: Range<usize>,
}

impl Stretch<'_> {
    pub fn bytes(&self) -> usize {
        let bytes =
            |(at, field): (usize, &arrow::datatypes::FieldRef)| match field.data_type().primitive_width() {
                Some(width) => width * self.rows.len(),
                None => column_bytes(&self.column(at)),
            };
        self.batch.schema_ref().fields().iter().enumerate().map(bytes).sum()
    }

    fn column(&self, at: usize) -> ArrayRef {
        self.batch.column(at).slice(self.rows.start, self.rows.len())
    }
}

/// There is at least one.
pub(crate) fn gather(stretches: &[Stretch]) -> Result<RecordBatch> {
    if let [Stretch { batch, rows }] = stretches {
        return Ok(batch.slice(rows.start, rows.len()));
    }
    let schema = stretches[0].batch.schema();
    let column = |at: usize| {
        macro_rules! of_type {
            ($type:ty) => {
                Ok(numbers::<$type>(stretches, at))
            };
        }
        downcast_primitive! {
            schema.field(at).data_type() => (of_type),
            _ => {
                let parts = Vec::from_iter(stretches.iter().map(|stretch| stretch.column(at)));
                concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref))).map_err(Error::internal)
            }
        }
    };
    let columns = (0..schema.fields().len()).map(column).collect::<Result<_>>()?;
    assemble(schema, columns, stretches.iter().map(|stretch| stretch.rows.len()).sum())
}

fn numbers<T: ArrowPrimitiveType>(stretches: &[Stretch], at: usize) -> ArrayRef {
    let (mut parts, mut nulls) = (Vec::with_capacity(stretches.len()), BooleanBufferBuilder::new(0));
    let has_nulls = stretches.iter().any(|stretch| stretch.batch.column(at).null_count() > 0);
    for Stretch { batch, rows } in stretches {
        let column = batch.column(at).as_primitive::<T>();
        parts.push(&column.values()[rows.clone()]);
        match column.nulls() {
            Some(own) => {
                nulls.append_packed_range(own.offset() + rows.start..own.offset() + rows.end, own.validity())
            }
            None if has_nulls => nulls.append_n(rows.len(), true),
            None => {}
        }
    }
    // Nothing waits for these reads, so their cache misses overlap.
    for part in &parts {
        for value in part.iter().step_by(LINE_BYTES / size_of::<T::Native>()).take(LINES_AHEAD_MAX) {
            std::hint::black_box(*value);
        }
    }
    let kind = stretches[0].batch.column(at).data_type().clone();
    Arc::new(
        PrimitiveArray::<T>::new(parts.concat().into(), has_nulls.then(|| nulls.finish().into()))
            .with_data_type(kind),
    )
}
