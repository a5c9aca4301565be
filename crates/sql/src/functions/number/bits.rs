//! Shifts and `#`. A shift is made in its left operand's type, and not in the wider of the two.
//!
//! Upstream bug: `x # x` is simplified to 0, even for a NULL.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::{binary, cast};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::error::Result;

use crate::functions::scalar::{Scalar, is_untyped};

pub const FUNCTIONS: [Scalar; 3] = [SHIFT_LEFT, SHIFT_RIGHT, XOR];

pub const SHIFT_LEFT: Scalar = Scalar {
    name: "shift_left",
    takes: shift_types,
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| combine(arguments, |value, count, bits| value << (count & count_mask(bits))),
};

pub const SHIFT_RIGHT: Scalar = Scalar {
    name: "shift_right",
    takes: shift_types,
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| combine(arguments, |value, count, bits| value >> (count & count_mask(bits))),
};

pub const XOR: Scalar = Scalar {
    name: "exclusive_or",
    takes: |kinds| Some(vec![integers(kinds)?.into_iter().max_by_key(DataType::primitive_width)?; 2]),
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| combine(arguments, |left, right, _| left ^ right),
};

fn shift_types(kinds: &[DataType]) -> Option<Vec<DataType>> {
    integers(kinds).map(Vec::from)
}

fn integers(kinds: &[DataType]) -> Option<[DataType; 2]> {
    let integer = |kind: &DataType| match kind {
        _ if kind.is_signed_integer() => Some(kind.clone()),
        _ if kind.is_integer() => Some(DataType::Int64),
        _ => is_untyped(kind).then_some(DataType::Int32),
    };
    let [left, right] = kinds else { return None };
    Some([integer(left)?, integer(right)?])
}

/// As the processor does it for PostgreSQL, which shifts a smallint as an integer.
fn count_mask(bits: usize) -> i64 {
    if bits == 64 { 63 } else { 31 }
}

/// Computes in 64 bits, and keeps as many as the first argument has.
fn combine(arguments: &[ArrayRef], operation: impl Fn(i64, i64, usize) -> i64) -> Result<ArrayRef> {
    let kind = arguments[0].data_type();
    let bits = 8 * kind.primitive_width().expect("it is an integer");
    let (left, right) = (cast(&arguments[0], &DataType::Int64)?, cast(&arguments[1], &DataType::Int64)?);
    let kept = |left, right| operation(left, right, bits) << (64 - bits) >> (64 - bits);
    let results: Int64Array =
        binary(left.as_primitive::<Int64Type>(), right.as_primitive::<Int64Type>(), kept)?;
    Ok(cast(&(Arc::new(results) as ArrayRef), kind)?)
}
