//! `xxh3(value, seed)`: a quick hash of 64 bits, whose sums tell sets of values apart.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType::{Int64, Utf8View};
use arrow::datatypes::Int64Type;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::scalar::Scalar;

/// An integer is hashed as its eight bytes, the lowest first.
pub const XXH3: Scalar = Scalar {
    name: "xxh3",
    takes: |kinds| match kinds {
        [value, _] if value.is_integer() => Some(vec![Int64, Int64]),
        [_, _] => Some(vec![Utf8View, Int64]),
        _ => None,
    },
    gives: |_| Int64,
    compute: |arguments| {
        let (values, seeds) = (&arguments[0], arguments[1].as_primitive::<Int64Type>().values());
        let hash = |bytes: &[u8], seed: &i64| xxh3_64_with_seed(bytes, seed.cast_unsigned()).cast_signed();
        let hashes = match values.as_primitive_opt::<Int64Type>() {
            Some(integers) => {
                integers.values().iter().zip(seeds).map(|(it, seed)| hash(&it.to_le_bytes(), seed)).collect()
            }
            None => {
                values.as_string_view().bytes_iter().zip(seeds).map(|(it, seed)| hash(it, seed)).collect()
            }
        };
        Ok(Arc::new(Int64Array::new(hashes, NullBuffer::union(values.nulls(), arguments[1].nulls())))
            as ArrayRef)
    },
};
