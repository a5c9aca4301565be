//! Casts with PostgreSQL's meaning.
//!
//! Upstream difference: Arrow truncates to an integer where PostgreSQL rounds, and reads and prints text in its own
//! way.

use crate::functions::json;
use crate::functions::scalar::{is_tagged, is_untyped};
use crate::values::{pg_type, sql_name};
use arrow::datatypes::{DataType, FieldRef};
use berth_types::{JSON, JSONB, NUMERIC};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, lit};
use datafusion::scalar::ScalarValue;

use crate::functions::datetime::intervals::{DURATION, IN_DAYS};
use crate::functions::number::arithmetic::Arithmetic;
use crate::functions::number::casts::{self, CAST_OR_NULL, is_between_numbers, is_needed};
use crate::functions::number::digits::TO_DECIMAL;
use crate::functions::text::bytea;
use crate::functions::text::print::{AS_TEXT, ITEMS_AS_TEXT};
use crate::functions::text::reading;
use crate::literals::Zone;

/// `TRY_CAST`, which gives NULL where [`checked`] would fail on a value.
pub(super) fn tried(value: Expr, field: FieldRef, schema: &DFSchema) -> Result<Expr> {
    let (from, to) = (value.get_type(schema)?, field.data_type());
    if from == JSONB && is_number(to) {
        let text = AS_TEXT.call(vec![value]);
        return tried(reading::read_or_null(text, &NUMERIC, None, schema)?, field, schema);
    }
    if is_between_numbers(&from, to) {
        return Ok(CAST_OR_NULL.call(vec![value, lit(ScalarValue::try_from(to)?)]));
    }
    let value = reading::read_or_null(value, to, None, schema)?;
    Ok(Expr::TryCast(TryCast { expr: Box::new(prepared(value, to, None, schema)?), field }))
}

pub fn checked(value: Expr, field: FieldRef, schema: &DFSchema) -> Result<Expr> {
    let to = field.data_type();
    if matches!(to, DataType::Decimal128(..)) && value.get_type(schema)?.is_floating() {
        return Ok(TO_DECIMAL.call(vec![value, lit(ScalarValue::try_from(to)?)]));
    }
    match prepared(value, to, None, schema)? {
        Expr::Literal(read, _) if read.data_type() == *to && field.metadata().is_empty() => Ok(lit(read)),
        // No cast is left round a call that the planner looks for.
        value if *to == NUMERIC && value.get_type(schema)? == NUMERIC => Ok(value),
        value => Ok(Expr::Cast(Cast { expr: Box::new(value), field })),
    }
}

/// A value that Arrow casts to what PostgreSQL would make of `value`. Text is read in the `session`'s zone, or in UTC.
pub fn prepared(value: Expr, to: &DataType, session: Option<&Zone>, schema: &DFSchema) -> Result<Expr> {
    let value = reading::relative(&value, to).unwrap_or(value);
    let from = value.get_type(schema)?;
    Ok(match (&from, to) {
        (DataType::Decimal128(_, 1..), _) if to.is_integer() => rounded(value, 0),
        _ if from.is_floating() && to.is_integer() => {
            Arithmetic::RoundToEven.call(vec![value.cast_to(&DataType::Float64, schema)?])
        }
        _ if is_needed(&from, to) => casts::call(value, &from, to)?,
        // `string_agg` gives this form too. A call would reserve many times the text's length.
        (&JSON, DataType::Utf8View) => value,
        _ if to.is_string()
            && *to != JSON
            && let Some(taken) = (AS_TEXT.takes)(std::slice::from_ref(&from)) =>
        {
            AS_TEXT.call(vec![value.cast_to(&taken[0], schema)?])
        }
        // Arrow would print each row as one item.
        (DataType::List(from), DataType::List(to))
            if from.data_type().is_list() && to.data_type().is_string() =>
        {
            return not_impl_err!("an array of two dimensions as a text[]");
        }
        (DataType::List(from), DataType::List(to))
            if to.data_type().is_string() && (AS_TEXT.takes)(&[from.data_type().clone()]).is_some() =>
        {
            ITEMS_AS_TEXT.call(vec![value])
        }
        (DataType::Duration(_), DataType::Interval(_)) => {
            IN_DAYS.call(vec![value.cast_to(&DURATION, schema)?])
        }
        (&JSON, &JSONB) | (&JSONB, &JSON) => reading::read(AS_TEXT.call(vec![value]), to, session, schema)?,
        (&JSONB, DataType::Boolean) => {
            reading::read(json::SCALAR.call(vec![value, lit("boolean")]), to, None, schema)?
        }
        (&JSONB, _) if is_number(to) => {
            let text = json::SCALAR.call(vec![value, lit("number")]);
            prepared(reading::read(text, &NUMERIC, None, schema)?, to, None, schema)?
        }
        _ if (is_tagged(&from) || is_tagged(to)) && from != *to && !is_untyped(&from) => {
            let [from, to] = [&from, to].map(|kind| sql_name(&pg_type(kind)));
            return not_impl_err!("a cast from {from} to {to}");
        }
        (_, DataType::Binary) if from.is_string() => {
            bytea::FROM_TEXT.call(vec![value.cast_to(&DataType::Utf8View, schema)?])
        }
        // Arrow would give a number's bytes in memory, and those of an item's text.
        _ if is_number(&from) && to.is_binary() && from != *to => {
            return not_impl_err!("a cast of a number to bytea");
        }
        (_, DataType::List(item)) if from.is_string() && *item.data_type() == DataType::Binary => {
            return not_impl_err!("text as an array of bytea");
        }
        (_, DataType::List(item)) if from.is_string() && item.data_type().is_list() => {
            return not_impl_err!("text as an array of two dimensions");
        }
        _ => reading::read(value, to, session, schema)?,
    })
}

fn is_number(kind: &DataType) -> bool {
    kind.is_numeric() || *kind == NUMERIC
}

/// A cast would round too, but DataFusion takes it out of a comparison with a constant.
fn rounded(decimal: Expr, places: i8) -> Expr {
    round(vec![decimal, lit(i32::from(places))])
}
