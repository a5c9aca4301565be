//! The lines, casts, forms and keys of the integers, the floats and `numeric`.

use arrow::datatypes::DataType;
use berth_sql::literals::Zone;
use datafusion::common::Result;

use super::{CastKind, Function, Value};
use crate::types::Type;

pub const LINES: &[&[Function]] = &[];

/// From or to a number, or an array of them.
pub fn cast(value: Value, to: Type, _kind: CastKind, _zone: &Zone) -> Result<Value> {
    Ok(value.typed(to))
}

/// Of numerics that are not arrays. There is at least one.
pub fn common_form(forms: &[DataType]) -> DataType {
    forms[0].clone()
}

/// Of a numeric, or an array of them.
pub fn in_form(value: Value, form: &DataType) -> Result<Value> {
    Ok(Value { of: value.of, form: form.clone(), expr: value.cast_to(form) })
}

pub fn has_key(_value: &Value) -> bool {
    false
}

pub fn key(value: Value) -> Result<Value> {
    Ok(value)
}

pub fn one_of_group(value: Value) -> Result<Value> {
    let of = value.of;
    Value::aggregate("min", vec![value], of)
}
