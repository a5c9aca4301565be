//! Intervals. One that is written out is Arrow's months, days and nanoseconds, which Arrow compares field by
//! field. Its difference of two times is a duration, which SQL makes an interval at once. So durations are only the
//! lengths by which intervals are compared, and what a submitted plan may have.
//!
//! Upstream gap: arithmetic such as an interval times a fraction.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Date32Array, DurationMicrosecondArray, IntervalMonthDayNanoArray, PrimitiveArray,
};
use arrow::compute::try_binary;
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, DurationMicrosecondType, Float64Type, Int64Type,
    IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, Time64MicrosecondType, TimeUnit,
};
use arrow::error::ArrowError;
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use berth_types::{Code, Textual};
use datafusion::error::Result;
use datafusion::logical_expr::Expr;

pub use super::long_times::out_of_range;
use super::long_times::{fields, microseconds, packed};
use crate::error::wrap;
use crate::functions::scalar::{Scalar, is_untyped};
use crate::literals::is_date;

pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
pub const DURATION: DataType = DataType::Duration(TimeUnit::Microsecond);
/// Wherever a month has no date to start from.
pub const DAYS_IN_MONTH: i64 = 30;

pub fn is_interval(kind: &DataType) -> bool {
    matches!(kind, DataType::Interval(_) | DataType::Duration(_))
}

/// An interval as a duration, by which PostgreSQL compares it.
pub const SPAN: Scalar = Scalar {
    name: "interval_span",
    takes: |kinds| matches!(kinds, [kind] if is_interval(kind) || is_untyped(kind)).then(|| vec![INTERVAL]),
    gives: |_| DURATION,
    compute: |arguments| {
        let span = |interval: IntervalMonthDayNano| {
            let days = i64::from(interval.months) * DAYS_IN_MONTH + i64::from(interval.days);
            let us = days.checked_mul(MICROSECONDS_IN_DAY);
            us.and_then(|us| us.checked_add(microseconds(interval))).ok_or_else(out_of_range)
        };
        let intervals = arguments[0].as_primitive::<IntervalMonthDayNanoType>();
        Ok(Arc::new(intervals.try_unary::<_, DurationMicrosecondType, _>(span)?))
    },
};

/// A duration as days and a time of day. Arrow's cast would leave it all in hours.
pub const IN_DAYS: Scalar = Scalar {
    name: "duration_in_days",
    takes: |kinds| matches!(kinds, [DataType::Duration(_)]).then(|| vec![DURATION]),
    gives: |_| INTERVAL,
    compute: |arguments| {
        let in_days = |us: i64| {
            IntervalMonthDayNano::new(0, (us / MICROSECONDS_IN_DAY) as i32, us % MICROSECONDS_IN_DAY * 1000)
        };
        let durations = arguments[0].as_primitive::<DurationMicrosecondType>();
        Ok(Arc::new(durations.unary::<_, IntervalMonthDayNanoType>(in_days)))
    },
};

/// An interval that is written as a difference of timestamps would be, so that it equals only what has the same fields.
pub const AS_DIFFERENCE: Scalar = Scalar {
    name: "as_difference",
    takes: SPAN.takes,
    gives: |_| INTERVAL,
    compute: |arguments| {
        let is_difference = |value| {
            let [months, days, us] = fields(value);
            months == 0 && us.abs() < MICROSECONDS_IN_DAY.into() && days.signum() * us.signum() >= 0
        };
        if !arguments[0].as_primitive::<IntervalMonthDayNanoType>().iter().flatten().all(is_difference) {
            return Err(wrap(Code::Unsupported.error(
                "not supported: DISTINCT in a sum or an average of intervals with months or 24 hours; use SELECT \
                 DISTINCT in a subquery",
            )));
        }
        Ok(arguments[0].clone())
    },
};

/// The duration, if `value` is a difference of timestamps. Two of those are equal if their fields are.
pub fn difference(value: &Expr) -> Option<&Expr> {
    match value {
        Expr::Alias(alias) => difference(&alias.expr),
        Expr::ScalarFunction(call) if call.name() == "labelled" => difference(&call.args[0]),
        Expr::ScalarFunction(call) if call.name() == IN_DAYS.name => call.args.first(),
        _ => None,
    }
}

/// `time - time`, which has no days.
pub const TIME_BETWEEN: Scalar = Scalar {
    name: "time_mi_time",
    takes: |kinds| {
        let is_time = |kind| matches!(kind, &DataType::Time32(_) | &DataType::Time64(_)) || is_untyped(kind);
        (kinds.len() == 2 && kinds.iter().all(is_time)).then(|| vec![Textual::Time.arrow(); 2])
    },
    gives: |_| INTERVAL,
    compute: |arguments| {
        type Time = Time64MicrosecondType;
        let lengths: IntervalMonthDayNanoArray = pairwise::<Time, Time, _>(arguments, |to, from| {
            let ns = to.checked_sub(from).and_then(|us| us.checked_mul(1000));
            Ok(IntervalMonthDayNano::new(0, 0, ns.ok_or_else(out_of_range)?))
        })?;
        Ok(Arc::new(lengths))
    },
};

pub const MULTIPLY: Scalar = Scalar {
    name: "interval_mul",
    takes: interval_and_number,
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| scale(arguments, |part, factor| Ok(part * factor)),
};

pub const DIVIDE: Scalar = Scalar {
    name: "interval_div",
    compute: |arguments| {
        scale(arguments, |part, divisor| {
            (divisor != 0.0).then(|| part / divisor).ok_or(ArrowError::DivideByZero)
        })
    },
    ..MULTIPLY
};

/// `date + integer`. DataFusion goes through an interval and the calendar, at many times the cost.
pub const ADD_DAYS: Scalar = Scalar {
    name: "date_pli",
    takes: |kinds| {
        matches!(kinds, [DataType::Date32, days] if days.is_integer())
            .then(|| vec![DataType::Date32, DataType::Int64])
    },
    gives: |_| DataType::Date32,
    compute: |arguments| {
        let dates: Date32Array = pairwise::<Date32Type, Int64Type, _>(arguments, |date, days| {
            let sum = i32::try_from(days).ok().and_then(|days| date.checked_add(days));
            let too_far =
                || ArrowError::ExternalError(Code::DatetimeOverflow.error("date out of range").into());
            sum.filter(|sum| is_date((*sum).into())).ok_or_else(too_far)
        })?;
        Ok(Arc::new(dates))
    },
};

pub(super) fn pairwise<A: ArrowPrimitiveType, B: ArrowPrimitiveType, Out: ArrowPrimitiveType>(
    arguments: &[ArrayRef],
    each: impl Fn(A::Native, B::Native) -> Result<Out::Native, ArrowError>,
) -> Result<PrimitiveArray<Out>> {
    Ok(try_binary(arguments[0].as_primitive::<A>(), arguments[1].as_primitive::<B>(), each)?)
}

fn interval_and_number(kinds: &[DataType]) -> Option<Vec<DataType>> {
    let [interval, number] = kinds else { return None };
    let kind = if matches!(interval, DataType::Duration(_)) { DURATION } else { INTERVAL };
    (is_interval(interval) && (number.is_numeric() || is_untyped(number)))
        .then(|| vec![kind, DataType::Float64])
}

fn within(value: f64, most: f64) -> Result<f64, ArrowError> {
    (value.abs() < most).then_some(value).ok_or_else(out_of_range)
}

/// Of months, days and microseconds. What is left of a month becomes days, and what is left of a day becomes time.
pub fn scaled([months, days, us]: [f64; 3]) -> Result<IntervalMonthDayNano, ArrowError> {
    let months = within(months, i32::MAX.into())?;
    // To six places, so that a third of a month is ten whole days.
    let rounded = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let from_months = rounded(months.fract() * DAYS_IN_MONTH as f64);
    // The order of these steps decides the last microsecond.
    let seconds_in_day = MICROSECONDS_IN_DAY as f64 / 1e6;
    let seconds = rounded((days.fract() + from_months - from_months.trunc()) * seconds_in_day);
    let carried = (seconds / seconds_in_day).trunc();
    let days = within(days.trunc() + from_months.trunc() + carried, i32::MAX.into())?;
    let us = us + (seconds - carried * seconds_in_day) * 1e6;
    let us = within(us, f64::from(i32::MAX) * MICROSECONDS_IN_DAY as f64)?.round_ties_even();
    packed([months, days, us].map(|part| part as i128))
}

/// Its months, days and microseconds.
pub fn parts(interval: IntervalMonthDayNano) -> [f64; 3] {
    fields(interval).map(|part| part as f64)
}

fn scale(arguments: &[ArrayRef], by: fn(f64, f64) -> Result<f64, ArrowError>) -> Result<ArrayRef> {
    if *arguments[0].data_type() == DURATION {
        let each = |us, number| Ok(within(by(us as f64, number)?, i64::MAX as f64)?.round_ties_even() as i64);
        let scaled: DurationMicrosecondArray =
            pairwise::<DurationMicrosecondType, Float64Type, _>(arguments, each)?;
        return Ok(Arc::new(scaled));
    }
    let each = |interval: IntervalMonthDayNano, number| {
        let [months, days, us] = parts(interval).map(|part| by(part, number));
        scaled([months?, days?, us?])
    };
    let scaled: IntervalMonthDayNanoArray =
        pairwise::<IntervalMonthDayNanoType, Float64Type, _>(arguments, each)?;
    Ok(Arc::new(scaled))
}
