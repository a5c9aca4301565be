//! Arrays. To DataFusion one of two dimensions is an array of arrays.

use datafusion::common::Result;
use datafusion::logical_expr::{lit, when};

use super::line::*;
use super::{Call, Function, Value, key};
use crate::types::{Base, Type};

pub const LINES: &[&[Function]] = &[&[
    scalar("@>", &[ARRAY, ARRAY], BOOL, |call| by_elements(call)?.kernel("arraycontains")),
    scalar("<@", &[ARRAY, ARRAY], BOOL, |call| by_elements(call.swapped())?.kernel("arraycontains")),
    scalar("&&", &[ARRAY, ARRAY], BOOL, |call| by_elements(call)?.kernel("arrayoverlap")),
    APPEND.or("||"),
    PREPEND.or("||"),
    CONCATENATE.or("||"),
    APPEND,
    CONCATENATE,
    scalar("array_length", &[ARRAY, INT4], INT4, length),
    scalar("array_lower", &[ARRAY, INT4], INT4, |call| {
        Ok(Value::new(when(length(call)?.expr.is_not_null(), lit(1)).end()?, Type::INT4))
    }),
    same("array_ndims", &[ARRAY], INT4),
    scalar("array_position", &[COMPATIBLE_ARRAY, COMPATIBLE], INT4, |call| {
        by_keys(call)?.kernel("array_position")
    }),
    scalar("array_position", &[COMPATIBLE_ARRAY, COMPATIBLE, INT4], INT4, |call| {
        by_keys(call)?.kernel("array_position")
    }),
    scalar("array_positions", &[COMPATIBLE_ARRAY, COMPATIBLE], INT4S, |call| {
        by_keys(call)?.kernel("array_positions")
    }),
    PREPEND,
    scalar("array_remove", &[COMPATIBLE_ARRAY, COMPATIBLE], COMPATIBLE_ARRAY, |call| {
        seeking(call, "array_remove")
    }),
    scalar("array_replace", &[COMPATIBLE_ARRAY, COMPATIBLE, COMPATIBLE], COMPATIBLE_ARRAY, |call| {
        seeking(call, "array_replace")
    }),
    scalar("array_to_string", &[ARRAY, TEXT], TEXT, |call| call.with(0, elements)?.kernel("array_to_string"))
        .stable(),
    scalar("array_to_string", &[ARRAY, TEXT, TEXT], TEXT, |call| {
        call.with(0, elements)?.kernel("array_to_string")
    })
    .stable(),
    scalar("array_upper", &[ARRAY, INT4], INT4, length),
    same("cardinality", &[ARRAY], INT4),
    set("generate_subscripts", &[ARRAY, INT4], INT4, |call| {
        let ends = vec![Value::integer(1), length(call)?];
        Ok(vec![Value::kernel("generate_series", ends, Type::INT4.array())?])
    }),
    missing("generate_subscripts", &[ARRAY, INT4, BOOL], INT4),
    missing("width_bucket", &[COMPATIBLE, COMPATIBLE_ARRAY], INT4),
    set("unnest", &[ARRAY], ELEMENT, |mut call| Ok(vec![elements(call.arguments.remove(0))?])),
]];

const APPEND: Function = same("array_append", &[COMPATIBLE_ARRAY, COMPATIBLE], COMPATIBLE_ARRAY);
const PREPEND: Function = same("array_prepend", &[COMPATIBLE, COMPATIBLE_ARRAY], COMPATIBLE_ARRAY);
const CONCATENATE: Function =
    kernel("array_cat", &[COMPATIBLE_ARRAY, COMPATIBLE_ARRAY], COMPATIBLE_ARRAY, "array_concat");

/// As an array of one dimension.
fn elements(array: Value) -> Result<Value> {
    let of = Type { dimensions: 1, ..array.of };
    if array.of.dimensions == 1 { Ok(array) } else { Value::kernel("array_elements", vec![array], of) }
}

fn by_keys(mut call: Call) -> Result<Call> {
    call.arguments = call.arguments.into_iter().map(key).collect::<Result<_>>()?;
    Ok(call)
}

fn by_elements(call: Call) -> Result<Call> {
    by_keys(call.with(0, elements)?.with(1, elements)?)
}

/// The kernel tells `bpchar`s apart by their spaces, so it is told to pass over those.
fn seeking(call: Call, kernel: &str) -> Result<Value> {
    match call.result.base {
        Base::Bpchar => call.kernel(&format!("{kernel}_chars")),
        _ => call.kernel(kernel),
    }
}

/// An empty array has no dimensions.
fn length(call: Call) -> Result<Value> {
    let length = Value::kernel("array_length", call.arguments, Type::INT4)?;
    Value::kernel("nullif", vec![length, Value::constant(0, Type::INT4)], Type::INT4)
}
