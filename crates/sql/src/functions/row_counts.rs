//! The counts of LIMIT and OFFSET. Each gives its argument, or fails if that is negative.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Int64Type};
use berth_types::Code;
use datafusion::error::Result;

use super::scalar::Scalar;
use crate::error::wrap;

pub const LIMIT_COUNT: Scalar = Scalar {
    name: "limit_count",
    takes: |kinds| matches!(kinds, [kind] if kind.is_integer()).then(|| vec![DataType::Int64]),
    gives: |_| DataType::Int64,
    compute: |arguments| checked(&arguments[0], Code::InvalidLimit, "LIMIT"),
};

pub const OFFSET_COUNT: Scalar = Scalar {
    name: "offset_count",
    compute: |arguments| checked(&arguments[0], Code::InvalidOffset, "OFFSET"),
    ..LIMIT_COUNT
};

fn checked(counts: &ArrayRef, code: Code, clause: &str) -> Result<ArrayRef> {
    if counts.as_primitive::<Int64Type>().iter().flatten().any(|count| count < 0) {
        return Err(wrap(code.error(format!("{clause} must not be negative"))));
    }
    Ok(counts.clone())
}
