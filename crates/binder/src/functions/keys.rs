//! What a value is compared, grouped, joined and sorted by, where only its SQL type can tell.
//!
//! `berth_sql::rules` does the same by forms, for floats, numerics, intervals, `jsonb`, arrays and rows.

use berth_sql::functions::modifiers::{CUT_CHAR, LENGTH_MAX};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Expr, lit};

use super::casts::{as_stored_texts, in_common_form, padded, trimmed};
use super::{Value, numbers};
use crate::types::{Base, Type};

const ROW: &str = "named_struct";
const PAD: &str = "pad_chars";

/// A row of these fields. Each `bpchar` has its spaces there, under a call by which [`key`] finds it.
pub fn row(fields: Vec<(&str, Value)>) -> Result<Value> {
    let mut arguments = Vec::new();
    for (name, field) in fields {
        let of = field.of;
        let field = match (of.base, of.modifier) {
            (Base::Bpchar, None) => Value::kernel(PAD, vec![field, Value::integer(0)], of)?,
            _ => padded(field)?,
        };
        arguments.extend([Value::constant(name, Type::TEXT), field]);
    }
    Value::kernel(ROW, arguments, Type::RECORD)
}

/// Whether its [`key`] is another value, so that equal values may be written differently.
pub fn has_key(value: &Value) -> bool {
    match value.of.base {
        Base::Bpchar => value.of.modifier.is_none(),
        Base::Record => has_spaces(&value.expr),
        _ => false,
    }
}

fn has_spaces(part: &Expr) -> bool {
    matches!(part, Expr::ScalarFunction(call) if call.name() == PAD || call.name() == ROW && call.args.iter().any(has_spaces))
}

/// Keys of values that have one type and form are equal, and in order, as SQL has the values.
pub fn key(value: Value) -> Result<Value> {
    match value.of.base {
        _ if !has_key(&value) => Ok(value),
        Base::Record => Ok(Value { expr: without_spaces(value.expr), ..value }),
        _ => trimmed(value),
    }
}

fn without_spaces(part: Expr) -> Expr {
    match part {
        Expr::ScalarFunction(mut call) if call.name() == PAD => {
            CUT_CHAR.call(vec![call.args.swap_remove(0), lit(LENGTH_MAX as i64)])
        }
        Expr::ScalarFunction(call) if call.name() == ROW => {
            call.func.call(call.args.into_iter().map(without_spaces).collect())
        }
        other => other,
    }
}

/// An expression over an aggregate, which gives one of a group's values whose keys are equal.
pub fn one_of_group(value: Value) -> Result<Value> {
    let of = value.of;
    Value::aggregate(if of.base == Base::Record { "first_value" } else { "min" }, vec![value], of)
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
        _ => as_stored_texts(in_common_form(values)?).into_iter().map(key).collect(),
    }
}
