//! Casts with PostgreSQL's meaning.
//!
//! Upstream difference: Arrow truncates to an integer where PostgreSQL rounds, and reads and prints text in its own
//! way.

use crate::functions::json;
use crate::functions::scalar::{is_tagged, is_untyped};
use crate::values::{pg_type, sql_name};
use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::{JSON, JSONB, NUMERIC};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, cast, lit};
use datafusion::scalar::ScalarValue;

use crate::functions::datetime::intervals::{DURATION, IN_DAYS};
use crate::functions::number::arithmetic::Arithmetic;
use crate::functions::number::arithmetic::wide::is_wide;
use crate::functions::number::casts::{AS_NUMERIC, CAST, CAST_OR_NULL, is_between_numbers, is_needed};
use crate::functions::number::digits::TO_DECIMAL;
use crate::functions::plain_numeric::{READ_PLAIN, TO_PLAIN, item};
use crate::functions::text::bytea;
use crate::functions::text::print::{AS_TEXT, ITEMS_AS_TEXT, printed};
use crate::functions::text::reading::{self, WIDE_NUMBER};
use crate::literals::{PLAIN_NUMERIC, Zone};

pub fn checked(value: Expr, field: FieldRef, schema: &DFSchema) -> Result<Expr> {
    match *item(field.data_type()) == PLAIN_NUMERIC.arrow() {
        true => to_plain(value, field.data_type().clone(), schema),
        false => rounding(value, field, schema),
    }
}

/// A cast to a plain `numeric` or an array of them, which is of the type `to`.
pub(super) fn to_plain(value: Expr, to: DataType, schema: &DFSchema) -> Result<Expr> {
    if *item(&to) == NUMERIC {
        return rounding(value, Field::new("", to, true).into(), schema);
    }
    let (from, null) = (value.get_type(schema)?, lit(ScalarValue::try_from(&to)?));
    let may_round = is_between_numbers(&from, &to)
        && match (item(&from), item(&to)) {
            (DataType::Decimal128(_, places), DataType::Decimal128(_, fewer)) => fewer < places,
            (own, _) => own.is_floating() || is_wide(own),
        };
    match written(&value) {
        // Its digits are read, so that none is dropped.
        Some(constant) if may_round && item(&from).is_decimal() && item(&to) == &PLAIN_NUMERIC.arrow() => {
            let text = ScalarValue::try_from_array(&printed(&[constant.to_array()?])?, 0)?;
            rounding(lit(text), Field::new("", to, true).into(), schema)
        }
        _ if may_round => Ok(TO_PLAIN.call(vec![value, null])),
        None if from.is_string() && !to.is_list() => {
            Ok(READ_PLAIN.call(vec![value.cast_to(&DataType::Utf8View, schema)?, null]))
        }
        _ if from == JSONB && !to.is_list() => {
            to_plain(json::SCALAR.call(vec![value, lit("number")]), to, schema)
        }
        _ => rounding(value, Field::new("", to, true).into(), schema),
    }
}

/// The value of a constant, perhaps negated or already cast to a plain `numeric`.
fn written(value: &Expr) -> Option<ScalarValue> {
    match value {
        Expr::Literal(constant, _) => Some(constant.clone()),
        Expr::Negative(operand) => written(operand)?.arithmetic_negate().ok(),
        Expr::ScalarFunction(call) if call.name() == "labelled" => written(&call.args[0]),
        Expr::Cast(Cast { expr, field }) => {
            let constant = written(expr).filter(|constant| constant.data_type().is_decimal())?;
            constant.cast_to(field.data_type()).ok().filter(|cast| cast.data_type().is_decimal())
        }
        _ => None,
    }
}

/// `TRY_CAST`, which gives NULL where [`checked`] would fail on a value.
pub(super) fn tried(mut value: Expr, field: FieldRef, schema: &DFSchema) -> Result<Expr> {
    let (from, to) = (value.get_type(schema)?, field.data_type());
    if from == JSONB && to.is_numeric() {
        let exact = if to.is_integer() { &DataType::Decimal128(38, 18) } else { to };
        let text = AS_TEXT.call(vec![value]);
        return tried(reading::read_or_null(text, exact, None, schema)?, field, schema);
    }
    let wide = match &mut value {
        Expr::ScalarFunction(call) if call.name() == WIDE_NUMBER.name && to.is_numeric() => call.args.pop(),
        _ => None,
    };
    if wide.is_none() && is_between_numbers(&from, to) {
        return Ok(CAST_OR_NULL.call(vec![value, lit(ScalarValue::try_from(to)?)]));
    }
    let value = reading::read_or_null(wide.unwrap_or(value), to, None, schema)?;
    Ok(Expr::TryCast(TryCast { expr: Box::new(prepared(value, to, None, schema)?), field }))
}

fn rounding(value: Expr, field: FieldRef, schema: &DFSchema) -> Result<Expr> {
    let to = field.data_type();
    if matches!(to, DataType::Decimal128(..)) && value.get_type(schema)?.is_floating() {
        return Ok(TO_DECIMAL.call(vec![value, lit(ScalarValue::try_from(to)?)]));
    }
    match prepared(value, to, None, schema)? {
        Expr::Literal(read, None) if read.data_type() == *to && field.metadata().is_empty() => Ok(lit(read)),
        value => Ok(Expr::Cast(Cast { expr: Box::new(value), field })),
    }
}

/// A value that Arrow casts to what PostgreSQL would make of `value`. Text is read in the `session`'s zone, or in UTC.
pub fn prepared(value: Expr, to: &DataType, session: Option<&Zone>, schema: &DFSchema) -> Result<Expr> {
    let value = match value {
        Expr::ScalarFunction(mut call) if call.name() == WIDE_NUMBER.name && to.is_floating() => {
            call.args.swap_remove(0)
        }
        other => reading::relative(&other, to).unwrap_or(other),
    };
    let from = value.get_type(schema)?;
    Ok(match (&from, to) {
        (DataType::Decimal128(_, 1..), _) if to.is_integer() => rounded(value, 0),
        (DataType::Decimal128(_, places), DataType::Decimal128(_, fewer)) if fewer < places => {
            rounded(value, *fewer)
        }
        _ if from.is_floating() && to.is_integer() => {
            Arithmetic::RoundToEven.call(vec![value.cast_to(&DataType::Float64, schema)?])
        }
        _ if (to.is_floating() || to.is_list() || is_wide(&from) || is_wide(to)) && is_needed(&from, to) => {
            let null = ScalarValue::try_from(to)?;
            // An INSERT has thousands of constants, and a call would be folded for each.
            let fold = |constant: &ScalarValue| {
                ScalarValue::try_from_array(&(CAST.compute)(&[constant.to_array()?, null.to_array()?])?, 0)
            };
            match value.as_literal().map(fold) {
                Some(Ok(constant)) => lit(constant),
                _ => CAST.call(vec![value, lit(null)]),
            }
        }
        _ if to.is_string()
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
        (&JSONB, _) if to.is_numeric() || *to == DataType::Boolean => {
            let text =
                json::SCALAR.call(vec![value, lit(if to.is_numeric() { "number" } else { "boolean" })]);
            match to.is_integer() {
                true => rounded(reading::read(text, &DataType::Decimal128(38, 18), None, schema)?, 0),
                false => reading::read(text, to, None, schema)?,
            }
        }
        _ if (is_tagged(&from) || is_tagged(to)) && from != *to && !is_untyped(&from) => {
            let [from, to] = [&from, to].map(|kind| sql_name(&pg_type(kind)));
            return not_impl_err!("a cast from {from} to {to}");
        }
        (_, DataType::Binary) if from.is_string() => {
            bytea::FROM_TEXT.call(vec![value.cast_to(&DataType::Utf8View, schema)?])
        }
        // Arrow would give a number's bytes in memory, and those of an item's text.
        _ if from.is_numeric() && to.is_binary() => return not_impl_err!("a cast of a number to bytea"),
        (_, DataType::List(item)) if from.is_string() && *item.data_type() == DataType::Binary => {
            return not_impl_err!("text as an array of bytea");
        }
        (_, DataType::List(item)) if from.is_string() && item.data_type().is_list() => {
            return not_impl_err!("text as an array of two dimensions");
        }
        _ => reading::read(value, to, session, schema)?,
    })
}

/// The operand, if `value` is a cast to a plain `numeric`.
pub fn under_plain_cast(value: &Expr) -> Option<&Expr> {
    match value {
        Expr::ScalarFunction(call) if call.name() == "labelled" => under_plain_cast(&call.args[0]),
        Expr::ScalarFunction(call) if call.name() == AS_NUMERIC.name => call.args.first(),
        _ => None,
    }
}

/// Text does not show the zeros that a cast to a plain `numeric` has just added.
pub(super) fn without_added_zeros(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::Cast(Cast { expr: value, field }) = &expr else { return Ok(Transformed::no(expr)) };
    let Some(number) = under_plain_cast(value).filter(|_| field.data_type().is_string()) else {
        return Ok(Transformed::no(expr));
    };
    match number.get_type(schema)? {
        kind if kind.is_integer() || kind.is_decimal() => {
            Ok(Transformed::yes(cast(number.clone(), field.data_type().clone())))
        }
        _ => Ok(Transformed::no(expr)),
    }
}

/// A cast would round too, but DataFusion takes it out of a comparison with a constant.
fn rounded(decimal: Expr, places: i8) -> Expr {
    round(vec![decimal, lit(i32::from(places))])
}
