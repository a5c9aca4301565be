//! `date_diff`, which counts the whole units from one time to another, as Trino's does.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Int64Array};
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use arrow::temporal_conversions::timestamp_us_to_datetime;
use berth_types::{Code, Result};
use chrono::{Datelike, Months};

use crate::error::wrap;
use crate::functions::scalar::{Scalar, is_untyped};
use crate::literals::calendar::DAY_US;
use crate::literals::{Unit, excerpt};

/// Takes a unit, the two local times, and the two instants: a day is of the calendar, but an hour is of the clock.
pub const UNITS_BETWEEN: Scalar = Scalar {
    name: "units_between",
    takes: |kinds| {
        let (unit, times) = kinds.split_first()?;
        let are_times =
            times.iter().all(|kind| matches!(kind, DataType::Timestamp(TimeUnit::Microsecond, _)));
        (is_untyped(unit) && times.len() == 4 && are_times).then(|| [&[DataType::Utf8View], times].concat())
    },
    gives: |_| DataType::Int64,
    compute: |arguments| {
        let times = [1, 2, 3, 4].map(|at| arguments[at].as_primitive::<TimestampMicrosecondType>());
        let counts = arguments[0].as_string_view().iter().enumerate().map(|(row, unit)| {
            let unit = unit.filter(|_| times.iter().all(|times| times.is_valid(row)));
            unit.map(|unit| count(unit, times.map(|times| times.value(row)))).transpose()
        });
        Ok(Arc::new(counts.collect::<Result<Int64Array>>().map_err(wrap)?))
    },
};

fn count(name: &str, [local_from, local_to, from, to]: [i64; 4]) -> Result<i64> {
    let unknown = || Code::InvalidSetting.error(format!("unit \"{}\" not recognized", excerpt(name)));
    let count = match Unit::named(name).ok_or_else(unknown)? {
        Unit::Day => local_to.checked_sub(local_from).map(|us| us / DAY_US),
        Unit::Week => local_to.checked_sub(local_from).map(|us| us / (7 * DAY_US)),
        unit if let Some(months) = unit.months() => {
            months_between(local_from, local_to).map(|all| all / months)
        }
        unit => to.checked_sub(from).zip(unit.length_us()).map(|(us, length)| us / length),
    };
    count.ok_or_else(|| Code::DatetimeOverflow.error("timestamp out of range"))
}

/// The most that can be added to the earlier time without passing the later. So 31 January is a month before 28 February.
fn months_between(from: i64, to: i64) -> Option<i64> {
    let (early, late) = (timestamp_us_to_datetime(from.min(to))?, timestamp_us_to_datetime(from.max(to))?);
    let begun = (late.year() - early.year()) * 12 + late.month() as i32 - early.month() as i32;
    let whole = i64::from(begun) - i64::from(early.checked_add_months(Months::new(begun as u32))? > late);
    Some(if from <= to { whole } else { -whole })
}
