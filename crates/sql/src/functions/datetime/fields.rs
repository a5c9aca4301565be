//! Times and intervals, field by field.
//!
//! Upstream gap: there are none of these, but for a `make_time` of whole seconds.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, IntervalMonthDayNanoArray, Time64MicrosecondArray,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int32Type, Int64Type, IntervalMonthDayNanoType};
use berth_types::{Code, Textual};
use datafusion::common::not_impl_err;
use datafusion::error::Result;

use super::intervals::{DAYS_IN_MONTH, INTERVAL};
use super::long_times::{fields, packed};
use crate::error::wrap;
use crate::functions::scalar::Scalar;
use crate::literals::calendar::{DAY_US, HOUR_US, MINUTE_US};
use crate::literals::{Unit, excerpt};

/// Months, days and microseconds.
type Fields = [i128; 3];

pub const FUNCTIONS: [Scalar; 6] = [
    MAKE_TIME,
    OVERLAPS,
    TRUNCATE,
    JUSTIFY_DAYS,
    Scalar { name: "justify_hours", compute: |arguments| each(&arguments[0], hours_as_days), ..JUSTIFY_DAYS },
    Scalar { name: "justify_interval", compute: |arguments| each(&arguments[0], justified), ..JUSTIFY_DAYS },
];

const MAKE_TIME: Scalar = Scalar {
    name: "time_of_fields",
    takes: |kinds| (kinds.len() == 3).then(|| vec![DataType::Int32, DataType::Int32, DataType::Float64]),
    gives: |_| Textual::Time.arrow(),
    compute: |arguments| {
        let [hours, minutes] = [0, 1].map(|at| arguments[at].as_primitive::<Int32Type>());
        let rows = hours.iter().zip(minutes).zip(arguments[2].as_primitive::<Float64Type>());
        let times =
            rows.map(|((hour, minute), second)| Some(time(hour?, minute?, second?))).map(Option::transpose);
        Ok(Arc::new(times.collect::<Result<Time64MicrosecondArray>>()?))
    },
};

fn time(hour: i32, minute: i32, second: f64) -> Result<i64> {
    let rest = (second * 1e6).round_ties_even();
    let fits =
        (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=MINUTE_US as f64).contains(&rest);
    let us = fits.then(|| i64::from(hour) * HOUR_US + i64::from(minute) * MINUTE_US + rest as i64);
    us.filter(|us| *us <= DAY_US).ok_or_else(|| {
        wrap(
            Code::DatetimeOverflow
                .error(format!("time field value out of range: {hour}:{minute:02}:{second:02}")),
        )
    })
}

/// Takes the ends of two periods. A period holds its start and not its end, unless they are the same.
const OVERLAPS: Scalar = Scalar {
    name: "overlaps",
    takes: |kinds| {
        let is_time = matches!(kinds.first()?, DataType::Time64(_) | DataType::Timestamp(..));
        (is_time && kinds.len() == 4).then(|| vec![kinds[0].clone(); 4])
    },
    gives: |_| DataType::Boolean,
    compute: |arguments| {
        let ends =
            arguments.iter().map(|times| cast(times, &DataType::Int64)).collect::<Result<Vec<_>, _>>()?;
        let overlaps = |row| {
            let end =
                |at: usize| ends[at].is_valid(row).then(|| ends[at].as_primitive::<Int64Type>().value(row));
            // One that is known is the start.
            let period = |at| match (end(at), end(at + 1)) {
                (Some(a), Some(b)) => Some((a.min(b), Some(a.max(b)))),
                (a, b) => Some((a.or(b)?, None)),
            };
            let (a, b) = (period(0)?, period(2)?);
            let (first, second) = if a.0 <= b.0 { (a, b) } else { (b, a) };
            match first.0 == second.0 {
                true => first.1.and(second.1).map(|_| true),
                false if second.0 < first.1? => Some(true),
                false => second.1.map(|_| false),
            }
        };
        Ok(Arc::new((0..arguments[0].len()).map(overlaps).collect::<BooleanArray>()))
    },
};

/// `date_trunc` of an interval.
const TRUNCATE: Scalar = Scalar {
    name: "interval_trunc",
    takes: |kinds| (kinds.len() == 2).then(|| vec![DataType::Utf8View, INTERVAL]),
    gives: |_| INTERVAL,
    compute: |arguments| {
        let rows =
            arguments[0].as_string_view().iter().zip(arguments[1].as_primitive::<IntervalMonthDayNanoType>());
        let cut = |(unit, interval): (Option<_>, Option<_>)| {
            unit.zip(interval)
                .map(|(unit, interval)| Ok(packed(truncated(unit, fields(interval))?)?))
                .transpose()
        };
        Ok(Arc::new(rows.map(cut).collect::<Result<IntervalMonthDayNanoArray>>()?))
    },
};

fn truncated(name: &str, [months, days, us]: Fields) -> Result<Fields> {
    let unknown = || wrap(Code::InvalidSetting.error(format!("unit \"{}\" not recognized", excerpt(name))));
    let (unit, whole) =
        (Unit::named(name).ok_or_else(unknown)?, |count: i128, step: i64| count - count % i128::from(step));
    match (unit, unit.months(), unit.length_us()) {
        (Unit::Day, ..) => Ok([months, days, 0]),
        (_, Some(step), _) => Ok([whole(months, step), 0, 0]),
        (_, _, Some(step)) if unit < Unit::Day => Ok([months, days, whole(us, step)]),
        _ => not_impl_err!("the unit \"{name}\" of an interval, since a month has no whole number of weeks"),
    }
}

const JUSTIFY_DAYS: Scalar = Scalar {
    name: "justify_days",
    takes: |kinds| (kinds.len() == 1).then(|| vec![INTERVAL]),
    gives: |_| INTERVAL,
    compute: |arguments| {
        each(&arguments[0], |[months, days, us]| {
            let (months, days) = carried(months, days, DAYS_IN_MONTH);
            [months, days, us]
        })
    },
};

fn hours_as_days([months, days, us]: Fields) -> Fields {
    let (days, us) = carried(days, us, DAY_US);
    [months, days, us]
}

fn justified([months, days, us]: Fields) -> Fields {
    let (days, us) = carried(months * i128::from(DAYS_IN_MONTH) + days, us, DAY_US);
    let (months, days) = carried(0, days, DAYS_IN_MONTH);
    [months, days, us]
}

/// The same length, with the `small` units less than one `large` one, and of the same sign.
fn carried(large: i128, small: i128, ratio: i64) -> (i128, i128) {
    let all = large * i128::from(ratio) + small;
    (all / i128::from(ratio), all % i128::from(ratio))
}

fn each(intervals: &ArrayRef, change: fn(Fields) -> Fields) -> Result<ArrayRef> {
    let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
    let changed = intervals.try_unary::<_, IntervalMonthDayNanoType, _>(|it| packed(change(fields(it))));
    Ok(Arc::new(changed?))
}
