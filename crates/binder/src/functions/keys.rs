//! What a value is compared, grouped, joined and sorted by, where only its SQL type can tell.
//!
//! `berth_sql::rules` does the same by forms, for floats, numerics, intervals, `jsonb`, arrays and rows.

use datafusion::common::{Result, not_impl_err};

use super::casts::{as_stored_texts, by_position, form_of_all, in_common_form, padded, trimmed};
use super::{Value, numbers};
use crate::types::{Base, Type};

/// A row of these fields. Each `bpchar` has its spaces there, and a mark by which they are left out of the row's key.
pub fn row(fields: Vec<(String, Value)>) -> Result<Value> {
    let (mut arguments, mut chars) = (Vec::new(), Vec::new());
    for ((name, field), position) in fields.into_iter().zip(1..) {
        chars.extend((field.of.base == Base::Bpchar).then(|| Value::constant(position, Type::INT4)));
        arguments.extend([Value::constant(name, Type::TEXT), padded(field)?]);
    }
    let row = Value::kernel("named_struct", arguments, Type::RECORD)?;
    match chars.is_empty() {
        true => Ok(row),
        false => Value::kernel("row_with_chars", [vec![row], chars].concat(), Type::RECORD),
    }
}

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
    // Arrow's cast would make `{{1}}` of `{1}`.
    let mut dimensions = values.iter().filter(|value| !value.is_null()).map(|value| value.of.dimensions);
    if dimensions.next().is_some_and(|first| dimensions.any(|other| other != first)) {
        return not_impl_err!("comparing arrays with different numbers of dimensions");
    }
    match values.first() {
        Some(first) if first.of.is(Type::NUMERIC) => numbers::compared(values),
        Some(first) if first.of.base == Base::Record => {
            let form = form_of_all(&values);
            values.into_iter().map(|value| by_position(value, &form)).collect()
        }
        _ => as_stored_texts(in_common_form(values)?).into_iter().map(key).collect(),
    }
}
