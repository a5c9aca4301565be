//! Values as codes into a dictionary: a row group's own, the results of a function of one, or a join's build side.

use arrow::array::{Array, ArrayRef, PrimitiveArray, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::take;
use arrow::datatypes::DataType;

use crate::offsets::{Offsets, Width};
use crate::{bits, each_width};

#[derive(Debug, Clone)]
pub struct Coded {
    /// Each is a position in `entries`, even a NULL's.
    pub codes: Offsets,
    /// Of a type that it [holds](Coded::holds). They may repeat, be NULL, or belong to no row. What is derived from
    /// them is kept for as long as chunks come with the same `Arc`.
    pub entries: ArrayRef,
    /// The rows that are NULL whatever their entry is.
    pub nulls: Option<NullBuffer>,
}

impl Coded {
    /// Only types whose values take a fixed room when they are repeated.
    pub fn holds(kind: &DataType) -> bool {
        kind.is_primitive() || matches!(kind, DataType::Boolean | DataType::Utf8View | DataType::BinaryView)
    }

    /// Every row has the first of `entries`.
    pub fn constant(entries: ArrayRef, rows: usize) -> Coded {
        Coded { codes: Offsets::zeros(rows), entries, nulls: None }
    }

    /// Also those whose entry is NULL.
    pub fn all_nulls(&self) -> Option<NullBuffer> {
        let of_entries = self.entries.nulls().filter(|nulls| nulls.null_count() > 0).map(|nulls| {
            each_width!(&self.codes, codes => bits::test(codes, |code| nulls.is_valid(code.wide() as usize))).into()
        });
        NullBuffer::union(self.nulls.as_ref(), of_entries.as_ref())
    }

    /// Text is shared with the entries, and not copied.
    pub fn to_arrow(&self) -> ArrayRef {
        let codes: UInt32Array = match &self.codes {
            Offsets::U32(codes) => PrimitiveArray::new(codes.clone(), self.nulls.clone()),
            codes => PrimitiveArray::new(codes.map(|code| code as u32).into(), self.nulls.clone()),
        };
        take(&self.entries, &codes, None).expect("each code has an entry, of a fixed size")
    }
}
