//! Dates, times and intervals. `berth_sql::rules` writes the session's zone into those that depend on it.

use arrow::datatypes::{DataType, IntervalMonthDayNano};
use berth_sql::functions::datetime::extract::{self, Part};
use berth_sql::functions::datetime::intervals::IN_DAYS;
use berth_sql::literals::Unit;
use berth_sql::literals::calendar::{HOUR_US, MINUTE_US, SECOND_US};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Expr, cast, lit};
use datafusion::scalar::ScalarValue;

use super::casts::since_midnight;
use super::line::*;
use super::{Call, Function, Slot, Value};
use crate::types::Type;

pub const LINES: &[&[Function]] = &[OPERATORS, CLOCKS, FUNCTIONS, OVERLAPS];

const OPERATORS: &[Function] = &[
    kernel("+", &[DATE, INT4], DATE, "date_pli"),
    scalar("+", &[INT4, DATE], DATE, |call| call.swapped().kernel("date_pli")),
    scalar("+", &[DATE, INTERVAL], TIMESTAMP, from_midnight),
    scalar("+", &[INTERVAL, DATE], TIMESTAMP, |call| from_midnight(call.swapped())),
    scalar("+", &[DATE, TIME], TIMESTAMP, |call| from_midnight(call.with(1, since_midnight)?)),
    scalar("+", &[TIME, DATE], TIMESTAMP, |call| from_midnight(call.swapped().with(1, since_midnight)?)),
    scalar("+", &[TIME, INTERVAL], TIME, |call| call.binary()),
    scalar("+", &[INTERVAL, TIME], TIME, |call| call.swapped().binary()),
    scalar("+", &[TIMESTAMP, INTERVAL], TIMESTAMP, |call| call.binary()),
    scalar("+", &[INTERVAL, TIMESTAMP], TIMESTAMP, |call| call.swapped().binary()),
    scalar("+", &[TIMESTAMPTZ, INTERVAL], TIMESTAMPTZ, |call| call.binary()).stable(),
    scalar("+", &[INTERVAL, TIMESTAMPTZ], TIMESTAMPTZ, |call| call.swapped().binary()).stable(),
    scalar("+", &[INTERVAL, INTERVAL], INTERVAL, |call| call.binary()),
    scalar("-", &[DATE, INT4], DATE, |call| {
        call.with(1, |days| negated(days.typed(Type::INT8)))?.kernel("date_pli")
    }),
    scalar("-", &[DATE, DATE], INT4, |call| {
        Ok(Value::new(cast(call.binary()?.expr, DataType::Int32), Type::INT4))
    }),
    scalar("-", &[DATE, INTERVAL], TIMESTAMP, from_midnight),
    kernel("-", &[TIME, TIME], INTERVAL, "time_mi_time"),
    scalar("-", &[TIME, INTERVAL], TIME, |call| call.binary()),
    scalar("-", &[TIMESTAMP, TIMESTAMP], INTERVAL, difference),
    scalar("-", &[TIMESTAMP, INTERVAL], TIMESTAMP, |call| call.binary()),
    scalar("-", &[TIMESTAMPTZ, TIMESTAMPTZ], INTERVAL, difference),
    scalar("-", &[TIMESTAMPTZ, INTERVAL], TIMESTAMPTZ, |call| call.binary()).stable(),
    scalar("-", &[INTERVAL, INTERVAL], INTERVAL, |call| call.binary()),
    scalar("-", &[INTERVAL], INTERVAL, |mut call| negated(call.arguments.remove(0))),
    kernel("*", &[INTERVAL, FLOAT8], INTERVAL, "interval_mul"),
    scalar("*", &[FLOAT8, INTERVAL], INTERVAL, |call| call.swapped().kernel("interval_mul")),
    kernel("/", &[INTERVAL, FLOAT8], INTERVAL, "interval_div"),
];

/// All are as of the transaction's start. An argument is a number of places.
const CLOCKS: &[Function] = &[
    scalar("now", &[], TIMESTAMPTZ, clock).stable(),
    scalar("transaction_timestamp", &[], TIMESTAMPTZ, clock).stable(),
    scalar("current_date", &[], DATE, clock).stable(),
    scalar("current_time", &[], TIME, clock).stable(),
    scalar("current_time", &[INT4], TIME, clock).stable(),
    scalar("current_timestamp", &[], TIMESTAMPTZ, clock).stable(),
    scalar("current_timestamp", &[INT4], TIMESTAMPTZ, clock).stable(),
    scalar("localtime", &[], TIME, clock).stable(),
    scalar("localtime", &[INT4], TIME, clock).stable(),
    scalar("localtimestamp", &[], TIMESTAMP, clock).stable(),
    scalar("localtimestamp", &[INT4], TIMESTAMP, clock).stable(),
];

const FUNCTIONS: &[Function] = &[
    same("age", &[TIMESTAMP, TIMESTAMP], INTERVAL),
    same("age", &[TIMESTAMPTZ, TIMESTAMPTZ], INTERVAL),
    scalar("age", &[TIMESTAMP], INTERVAL, age_today).stable(),
    scalar("age", &[TIMESTAMPTZ], INTERVAL, age_today).stable(),
    same("date_bin", &[INTERVAL, TIMESTAMP, TIMESTAMP], TIMESTAMP),
    same("date_bin", &[INTERVAL, TIMESTAMPTZ, TIMESTAMPTZ], TIMESTAMPTZ),
    same("date_part", &[TEXT, DATE], FLOAT8),
    same("date_part", &[TEXT, TIME], FLOAT8),
    same("date_part", &[TEXT, TIMESTAMP], FLOAT8),
    same("date_part", &[TEXT, TIMESTAMPTZ], FLOAT8).stable(),
    same("date_part", &[TEXT, INTERVAL], FLOAT8),
    same("date_trunc", &[TEXT, TIMESTAMP], TIMESTAMP),
    same("date_trunc", &[TEXT, TIMESTAMPTZ], TIMESTAMPTZ).stable(),
    same("date_trunc", &[TEXT, TIMESTAMPTZ, TEXT], TIMESTAMPTZ).stable(),
    kernel("date_trunc", &[TEXT, INTERVAL], INTERVAL, "interval_trunc"),
    scalar("extract", &[TEXT, DATE], NUMERIC, extract),
    scalar("extract", &[TEXT, TIME], NUMERIC, extract),
    scalar("extract", &[TEXT, TIMESTAMP], NUMERIC, extract),
    scalar("extract", &[TEXT, TIMESTAMPTZ], NUMERIC, extract).stable(),
    scalar("extract", &[TEXT, INTERVAL], NUMERIC, extract),
    set("generate_series", &[TIMESTAMP, TIMESTAMP, INTERVAL], TIMESTAMP, |call| call.rows("generate_series")),
    set("generate_series", &[TIMESTAMPTZ, TIMESTAMPTZ, INTERVAL], TIMESTAMPTZ, |call| {
        call.rows("generate_series")
    })
    .stable(),
    same("justify_days", &[INTERVAL], INTERVAL),
    same("justify_hours", &[INTERVAL], INTERVAL),
    same("justify_interval", &[INTERVAL], INTERVAL),
    same("make_date", &[INT4, INT4, INT4], DATE),
    scalar("make_interval", &[INT4, INT4, INT4, INT4, INT4, INT4, FLOAT8], INTERVAL, make_interval)
        .with_defaults(&[
            ("years", Some("0")),
            ("months", Some("0")),
            ("weeks", Some("0")),
            ("days", Some("0")),
            ("hours", Some("0")),
            ("mins", Some("0")),
            ("secs", Some("0")),
        ]),
    kernel("make_time", &[INT4, INT4, FLOAT8], TIME, "time_of_fields"),
    scalar("make_timestamp", &[INT4, INT4, INT4, INT4, INT4, FLOAT8], TIMESTAMP, make_timestamp),
    scalar("make_timestamptz", &[INT4, INT4, INT4, INT4, INT4, FLOAT8], TIMESTAMPTZ, make_timestamp).stable(),
    scalar("make_timestamptz", &[INT4, INT4, INT4, INT4, INT4, FLOAT8, TEXT], TIMESTAMPTZ, make_timestamp)
        .stable(),
    same("timezone", &[TEXT, TIMESTAMP], TIMESTAMPTZ),
    same("timezone", &[TEXT, TIMESTAMPTZ], TIMESTAMP),
    same("timezone", &[INTERVAL, TIMESTAMP], TIMESTAMPTZ),
    same("timezone", &[INTERVAL, TIMESTAMPTZ], TIMESTAMP),
    same("to_char", &[TIMESTAMP, TEXT], TEXT).stable(),
    same("to_char", &[TIMESTAMPTZ, TEXT], TEXT).stable(),
    same("to_char", &[INTERVAL, TEXT], TEXT).stable(),
    kernel("to_date", &[TEXT, TEXT], DATE, "parse_timestamp").stable(),
    same("to_timestamp", &[FLOAT8], TIMESTAMPTZ),
    scalar("to_timestamp", &[TEXT, TEXT], TIMESTAMPTZ, by_template).stable(),
];

/// A text without an offset is in the session's zone.
fn by_template(call: Call) -> Result<Value> {
    let read = |kernel| Value::kernel(kernel, call.arguments.clone(), call.result);
    match call.arguments[1].as_text() {
        Some(template) if !template.to_ascii_uppercase().contains("TZ") => read("parse_timestamp"),
        _ => Value::kernel("coalesce", vec![read("parse_instant")?, read("parse_timestamp")?], call.result),
    }
}

const OVERLAPS: &[Function] = &[
    overlaps(&[TIME, TIME, TIME, TIME]),
    overlaps(&[TIME, TIME, TIME, INTERVAL]),
    overlaps(&[TIME, INTERVAL, TIME, TIME]),
    overlaps(&[TIME, INTERVAL, TIME, INTERVAL]),
    overlaps(&[TIMESTAMP, TIMESTAMP, TIMESTAMP, TIMESTAMP]),
    overlaps(&[TIMESTAMP, TIMESTAMP, TIMESTAMP, INTERVAL]),
    overlaps(&[TIMESTAMP, INTERVAL, TIMESTAMP, TIMESTAMP]),
    overlaps(&[TIMESTAMP, INTERVAL, TIMESTAMP, INTERVAL]),
    overlaps(&[TIMESTAMPTZ, TIMESTAMPTZ, TIMESTAMPTZ, TIMESTAMPTZ]),
    overlaps(&[TIMESTAMPTZ, TIMESTAMPTZ, TIMESTAMPTZ, INTERVAL]).stable(),
    overlaps(&[TIMESTAMPTZ, INTERVAL, TIMESTAMPTZ, TIMESTAMPTZ]).stable(),
    overlaps(&[TIMESTAMPTZ, INTERVAL, TIMESTAMPTZ, INTERVAL]).stable(),
];

const fn overlaps(arguments: &'static [Slot]) -> Function {
    scalar("overlaps", arguments, BOOL, |mut call| {
        for period in call.arguments.chunks_mut(2).filter(|period| period[1].of.is(Type::INTERVAL)) {
            period[1] = Value::new(period[0].expr.clone() + period[1].expr.clone(), period[0].of);
        }
        call.kernel("overlaps")
    })
}

fn from_midnight(call: Call) -> Result<Value> {
    call.with(0, |date| Ok(date.typed(Type::TIMESTAMP)))?.binary()
}

fn negated(value: Value) -> Result<Value> {
    Ok(Value { expr: Expr::Negative(value.expr.into()), ..value })
}

fn difference(call: Call) -> Result<Value> {
    Ok(Value::new(IN_DAYS.call(vec![call.binary()?.expr]), Type::INTERVAL))
}

fn now(of: Type) -> Result<Value> {
    Value::kernel("now", Vec::new(), of)
}

pub(super) fn clock(mut call: Call) -> Result<Value> {
    match call.arguments.pop() {
        Some(places) => Value::kernel("round_timestamp", vec![now(call.result)?, places], call.result),
        None => now(call.result),
    }
}

fn age_today(call: Call) -> Result<Value> {
    let today = now(Type::DATE)?.typed(call.arguments[0].of);
    call.and(today).swapped().kernel("age")
}

fn extract(call: Call) -> Result<Value> {
    let (word, is_date) = (call.arguments[0].as_text(), call.arguments[1].of == Type::DATE);
    match word.and_then(Part::named) {
        Some(Part::Of(unit)) if is_date && unit < Unit::Day => {
            not_impl_err!("the unit \"{}\" of a date", word.unwrap_or_default())
        }
        // It is the call that scans and rollups know.
        Some(part) if !part.has_fraction() => {
            let whole = Value::kernel("date_part", call.arguments, Type::INT4)?;
            let form = DataType::Decimal128(10, 0);
            Ok(Value { expr: whole.cast_to(&form), of: call.result, form })
        }
        _ => call.kernel(extract::EXACT),
    }
}

fn make_interval(call: Call) -> Result<Value> {
    let units =
        [(12, 0, 0), (1, 0, 0), (0, 7, 0), (0, 1, 0), (0, 0, HOUR_US), (0, 0, MINUTE_US), (0, 0, SECOND_US)];
    let interval = |(months, days, us): (i32, i32, i64)| {
        ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano::new(months, days, us * 1000)))
    };
    let is_zero = |count: &Value| [lit(0i32), lit(0f64)].contains(&count.expr);
    let mut sum = None;
    for (count, unit) in call.arguments.into_iter().zip(units).filter(|(count, _)| !is_zero(count)) {
        let unit = Value::constant(interval(unit), Type::INTERVAL);
        let part = Value::kernel("interval_mul", vec![unit, count], Type::INTERVAL)?.expr;
        sum = Some(match sum {
            Some(sum) => sum + part,
            None => part,
        });
    }
    Ok(Value::new(sum.unwrap_or_else(|| lit(interval((0, 0, 0)))), Type::INTERVAL))
}

fn make_timestamp(mut call: Call) -> Result<Value> {
    let (zone, clock) = (call.arguments.split_off(6).pop(), call.arguments.split_off(3));
    let midnight = Value::kernel("make_date", call.arguments, Type::TIMESTAMP)?;
    let time = since_midnight(Value::kernel("time_of_fields", clock, Type::TIME)?)?;
    let local = Value::new(midnight.expr + time.expr, Type::TIMESTAMP);
    match zone {
        None => Ok(local.typed(call.result)),
        // Here, unlike after AT TIME ZONE, `+01` would be east of Greenwich.
        Some(zone) if zone.as_text().is_some_and(|name| name.starts_with(char::is_alphabetic)) => {
            Value::kernel("timezone", vec![zone, local], call.result)
        }
        Some(_) => not_impl_err!("make_timestamptz with a zone that is not a constant name"),
    }
}
