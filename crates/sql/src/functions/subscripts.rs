//! Subscripts of arrays. A negative one lies before the array's start, and gives NULL.
//!
//! Upstream difference: it counts from the end.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};

use super::scalar::{Scalar, is_untyped};

pub const SUBSCRIPT: Scalar = Scalar {
    name: "subscript",
    takes: |kinds| {
        matches!(kinds, [kind] if kind.is_numeric() || is_untyped(kind)).then(|| vec![DataType::Int64])
    },
    gives: |_| DataType::Int64,
    compute: |arguments| {
        Ok(Arc::new(arguments[0].as_primitive::<Int64Type>().unary::<_, Int64Type>(|index| index.max(0))))
    },
};
