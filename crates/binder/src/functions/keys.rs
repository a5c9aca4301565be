//! What a value is compared, grouped, joined and sorted by, where only its SQL type can tell.
//!
//! `berth_sql::rules` does the same by forms, for floats, numerics, intervals, `jsonb`, arrays and rows.

use datafusion::common::Result;

use super::casts::{as_stored_texts, in_common_form, trimmed};
use super::{Value, numbers};
use crate::types::{Base, Type};

/// Whether its [`key`] is another value, so that equal values may be written differently.
pub fn has_key(value: &Value) -> bool {
    value.of.base == Base::Bpchar && value.of.modifier.is_none()
}

/// Keys of values that have one type and form are equal, and in order, as SQL has the values.
pub fn key(value: Value) -> Result<Value> {
    if has_key(&value) { trimmed(value) } else { Ok(value) }
}

/// An expression over an aggregate, which gives one of a group's values whose keys are equal.
pub fn one_of_group(value: Value) -> Result<Value> {
    let of = value.of;
    Value::aggregate("min", vec![value], of)
}

/// What values of one type are compared with each other by. A column stays as it is stored wherever it can.
pub fn compared(values: Vec<Value>) -> Result<Vec<Value>> {
    match values.first() {
        Some(first) if first.of.is(Type::NUMERIC) => numbers::compared(values),
        _ => as_stored_texts(in_common_form(values)?).into_iter().map(key).collect(),
    }
}
