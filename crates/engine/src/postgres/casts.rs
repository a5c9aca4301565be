//! Casts that Arrow would do otherwise: it truncates to an integer, and reads and prints text in its own way.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, lit};
use datafusion::scalar::ScalarValue;

use super::arithmetic::Arithmetic;
use super::digits::TO_DECIMAL;
use super::intervals::{DURATION, IN_DAYS};
use super::print::AS_TEXT;
use super::scalar::Scalar;
use super::{array_text, bytea};

/// [`readable`] for a column. Takes the text, and a NULL of the type that is wanted.
pub(super) const READABLE: Scalar = Scalar {
    name: "readable_as",
    takes: |kinds| {
        matches!(kinds, [text, _] if text.is_string()).then(|| vec![DataType::Utf8View, kinds[1].clone()])
    },
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let (texts, kind) = (arguments[0].as_string_view(), arguments[1].data_type());
        Ok(Arc::new(texts.iter().map(|text| Some(readable(text?, kind))).collect::<StringViewArray>()))
    },
};

pub(super) fn checked(value: Expr, field: FieldRef, schema: &DFSchema) -> Result<Expr> {
    let to = field.data_type();
    if matches!(to, DataType::Decimal128(..)) && value.get_type(schema)?.is_floating() {
        return Ok(TO_DECIMAL.call(vec![value, lit(ScalarValue::try_from(to)?)]));
    }
    Ok(Expr::Cast(Cast { expr: Box::new(prepared(value, to, schema)?), field }))
}

/// A value that Arrow casts to what PostgreSQL would make of `value`.
pub(super) fn prepared(value: Expr, to: &DataType, schema: &DFSchema) -> Result<Expr> {
    let from = value.get_type(schema)?;
    Ok(match (&from, to) {
        (DataType::Decimal128(_, 1..), _) if to.is_integer() => rounded(value, 0),
        (DataType::Decimal128(_, places), DataType::Decimal128(_, fewer)) if fewer < places => {
            rounded(value, *fewer)
        }
        _ if from.is_floating() && to.is_integer() => {
            Arithmetic::RoundToEven.call(vec![value.cast_to(&DataType::Float64, schema)?])
        }
        _ if to.is_string()
            && let Some(taken) = (AS_TEXT.takes)(std::slice::from_ref(&from)) =>
        {
            AS_TEXT.call(vec![value.cast_to(&taken[0], schema)?])
        }
        (DataType::Duration(_), DataType::Interval(_)) => {
            IN_DAYS.call(vec![value.cast_to(&DURATION, schema)?])
        }
        _ if from.is_string() && to.is_binary() => {
            bytea::FROM_TEXT.call(vec![value.cast_to(&DataType::Utf8View, schema)?])
        }
        (_, DataType::List(_)) if from.is_string() => array(&value)?,
        (_, DataType::Date32 | DataType::Timestamp(..) | DataType::Interval(_)) if from.is_string() => {
            match value.as_literal().and_then(ScalarValue::try_as_str) {
                // An INSERT has thousands, and a call would be folded for each.
                Some(text) => lit(ScalarValue::Utf8(text.map(|text| readable(text, to).into_owned()))),
                None => READABLE
                    .call(vec![value.cast_to(&DataType::Utf8View, schema)?, lit(ScalarValue::try_from(to)?)]),
            }
        }
        _ => value,
    })
}

/// A cast would round too, but DataFusion takes it out of a comparison with a constant.
fn rounded(decimal: Expr, places: i8) -> Expr {
    round(vec![decimal, lit(i32::from(places))])
}

/// The items of `'{a,b}'`, all of which Arrow would take for one.
fn array(text: &Expr) -> Result<Expr> {
    let items = match text.as_literal().and_then(ScalarValue::try_as_str) {
        Some(None) => return Ok(lit(ScalarValue::Null)),
        text => text.flatten().and_then(array_text::items),
    };
    let Some(items) = items else {
        return not_impl_err!("text as an array, but for a constant such as '{{a,b}}'; use string_to_array");
    };
    let item =
        |item: Option<Vec<u8>>| ScalarValue::Utf8(item.map(|item| String::from_utf8_lossy(&item).into()));
    let items: Vec<_> = items.into_iter().map(item).collect();
    Ok(lit(ScalarValue::List(ScalarValue::new_list_nullable(&items, &DataType::Utf8))))
}

/// The text that Arrow reads as PostgreSQL would read `text`.
pub fn readable<'a>(text: &'a str, kind: &DataType) -> Cow<'a, str> {
    let text = text.trim_ascii();
    match kind {
        DataType::Timestamp(_, zone) => instant(text, zone.is_some()),
        DataType::Interval(_) => interval(text),
        // Arrow would first take a time with an offset to UTC, where it may be another day.
        _ => match text.split_at_checked("2026-01-01".len()) {
            Some((day, time)) if time.starts_with([' ', 'T']) && !time.contains("BC") => day.into(),
            _ => text.into(),
        },
    }
}

/// Arrow cannot read '2026-01-01 10:00'. And it applies an offset that PostgreSQL ignores, unless `is_zoned`.
fn instant(text: &str, is_zoned: bool) -> Cow<'_, str> {
    let Some((start, mut rest)) = text.split_at_checked("2026-01-01 10:00".len()) else { return text.into() };
    if !matches!(start.as_bytes(), [.., b':', b'0'..=b'9', b'0'..=b'9']) {
        return text.into();
    }
    let offset = rest.trim_start_matches(|next| matches!(next, '0'..='9' | ':' | '.' | ' '));
    if !is_zoned && offset.starts_with(['+', '-']) {
        rest = rest[..rest.len() - offset.len()].trim_end();
    }
    match rest.as_bytes() {
        [] | [b' ' | b'+' | b'-' | b'Z', ..] => format!("{start}:00{rest}").into(),
        _ => text[..start.len() + rest.len()].into(),
    }
}

/// Arrow takes a number alone for months, and cannot read `[-]hours:minutes[:seconds]` at the end.
fn interval(text: &str) -> Cow<'_, str> {
    if text.parse::<f64>().is_ok() {
        return format!("{text} seconds").into();
    }
    with_clock_in_units(text).map_or(text.into(), Cow::from)
}

pub(super) fn with_clock_in_units(interval: &str) -> Option<String> {
    let (amounts, clock) = interval.trim().rsplit_once(' ').unwrap_or(("", interval.trim()));
    let (sign, clock) =
        clock.strip_prefix('-').map_or(("", clock.trim_start_matches('+')), |clock| ("-", clock));
    let parts: Vec<&str> = clock.split(':').collect();
    // With a fraction, two parts would be minutes and seconds.
    let is_plain = parts.len() == 3 || parts.len() == 2 && !clock.contains('.');
    let has_units = amounts.chars().last().is_none_or(char::is_alphabetic);
    let units = parts
        .iter()
        .zip(["hours", "minutes", "seconds"])
        .map(|(count, unit)| format!(" {sign}{count} {unit}"));
    (is_plain && has_units).then(|| format!("{amounts}{}", units.collect::<String>()).trim_start().into())
}
