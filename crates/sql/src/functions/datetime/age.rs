//! `age(to, from)`: the years, months, days and time between two timestamps.

use std::sync::Arc;

use arrow::array::IntervalMonthDayNanoArray;
use arrow::datatypes::{DataType, IntervalMonthDayNano, TimestampMicrosecondType};
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, timestamp_us_to_datetime};
use chrono::{Datelike, NaiveDateTime};

use super::intervals::{INTERVAL, out_of_range, pairwise};
use super::zone;
use crate::functions::scalar::{Scalar, is_untyped};

/// Of instants, it goes by the calendar of a zone, which may come third.
pub const AGE: Scalar = Scalar {
    name: "age",
    takes: |kinds| {
        let is_time = |kind| matches!(kind, &DataType::Date32 | &DataType::Timestamp(..)) || is_untyped(kind);
        let (times, zone) = zone::optional(kinds, 2).filter(|(times, _)| times.iter().all(is_time))?;
        Some(vec![zone::timestamp_for(times); 2].into_iter().chain(zone).collect())
    },
    gives: |_| INTERVAL,
    compute: |arguments| {
        type Time = TimestampMicrosecondType;
        let zone = zone::constant(arguments.get(2))?;
        let local = |us| zone.local(us).ok().and_then(timestamp_us_to_datetime).ok_or_else(out_of_range);
        let ages: IntervalMonthDayNanoArray = pairwise::<Time, Time, _>(arguments, |to, from| {
            // In an hour that is repeated, the later instant may have the earlier local time.
            let (later, earlier) = (local(to.max(from))?, local(to.min(from))?);
            Ok(if to < from { age(later, earlier).wrapping_neg() } else { age(later, earlier) })
        })?;
        Ok(Arc::new(ages))
    },
};

/// Field by field, borrowing the days of the earlier one's month.
fn age(later: NaiveDateTime, earlier: NaiveDateTime) -> IntervalMonthDayNano {
    let mut months = (later.year() - earlier.year()) * 12 + later.month() as i32 - earlier.month() as i32;
    let mut days = later.day() as i32 - earlier.day() as i32;
    let mut us = (later.time() - earlier.time()).num_microseconds().unwrap_or(0);
    if us < 0 {
        (days, us) = (days - 1, us + MICROSECONDS_IN_DAY);
    }
    if days < 0 {
        (months, days) = (months - 1, days + i32::from(earlier.num_days_in_month()));
    }
    IntervalMonthDayNano::new(months, days, us * 1000)
}
