//! Functions that take a time zone.
//!
//! The Arrow type of a `timestamptz` always says UTC. So whatever depends on another zone names it in an argument,
//! and a worker needs to know nothing of the session.
//!
//! Upstream difference: `AT TIME ZONE` of an instant gives the same instant, and not a local time.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, TimestampMicrosecondArray};
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, IntervalMonthDayNanoType, TimestampMicrosecondType};
use arrow::error::ArrowError;
use berth_types::ColumnType;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, lit};
use datafusion::scalar::ScalarValue;

use super::intervals::INTERVAL;
use super::long_times::unpacked;
use crate::error::wrap;
use crate::functions::items::{Items, lists};
use crate::functions::scalar::{Scalar, is_untyped};
use crate::literals::Zone;

/// `timezone(zone, time)`: an instant's local time, or a local time's instant.
pub const AT_ZONE: Scalar = Scalar {
    name: "timezone",
    takes: |kinds| {
        let [zone, time] = kinds else { return None };
        let zone = match zone {
            DataType::Interval(_) => INTERVAL,
            _ => is_untyped(zone).then_some(DataType::Utf8View)?,
        };
        let time = match time {
            DataType::Timestamp(_, None) => ColumnType::Timestamp,
            DataType::Timestamp(..) | DataType::Date32 => ColumnType::TimestampTz,
            _ => is_untyped(time).then_some(ColumnType::TimestampTz)?,
        };
        Some(vec![zone, time.arrow()])
    },
    gives: |kinds| {
        if is_instant(&kinds[1]) { ColumnType::Timestamp } else { ColumnType::TimestampTz }.arrow()
    },
    compute: |arguments| {
        let kind = (AT_ZONE.gives)(&[DataType::Null, arguments[1].data_type().clone()]);
        let shift = if is_instant(&kind) { Zone::instant } else { Zone::local };
        Ok(Arc::new(in_zones(&arguments[1], &arguments[0], shift)?.with_data_type(kind)))
    },
};

/// As [`AT_ZONE`] of each item of an array. The zone comes second.
pub const ITEMS_AT_ZONE: Scalar = Scalar {
    name: "items_at_zone",
    takes: |kinds| {
        let [DataType::List(item), zone] = kinds else { return None };
        let item = (AT_ZONE.takes)(&[zone.clone(), item.data_type().clone()])?.pop()?;
        Some(vec![DataType::new_list(item, true), DataType::Utf8View])
    },
    gives: |kinds| {
        let DataType::List(item) = &kinds[0] else { unreachable!("it takes an array") };
        DataType::new_list((AT_ZONE.gives)(&[DataType::Null, item.data_type().clone()]), true)
    },
    compute: |arguments| {
        let (Items { values, offsets }, zone) = (Items::of(&arguments[0]), constant(arguments.get(1))?);
        let kind = (AT_ZONE.gives)(&[DataType::Null, values.data_type().clone()]);
        let shift = if is_instant(&kind) { Zone::instant } else { Zone::local };
        let times = values.as_primitive::<TimestampMicrosecondType>();
        let shifted: TimestampMicrosecondArray = times.try_unary(|us| shift(&zone, us)).map_err(wrap)?;
        Ok(lists(offsets, Arc::new(shifted.with_data_type(kind)), &arguments[0]))
    },
};

/// `timestamptz + interval` by the calendar of a zone, which comes third.
pub const ADD: Scalar = Scalar {
    name: "add_in_zone",
    takes: |kinds| {
        (kinds.len() == 3).then(|| vec![ColumnType::TimestampTz.arrow(), INTERVAL, DataType::Utf8View])
    },
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| {
        let zone = constant(arguments.get(2))?;
        let sums: TimestampMicrosecondArray = try_binary(
            arguments[0].as_primitive::<TimestampMicrosecondType>(),
            arguments[1].as_primitive::<IntervalMonthDayNanoType>(),
            |us, step| zone.add(us, unpacked(step)).map_err(|error| ArrowError::ExternalError(error.into())),
        )?;
        Ok(Arc::new(sums.with_data_type(arguments[0].data_type().clone())))
    },
};

/// What a function of either kind of timestamp takes these for. A date alone is an instant.
pub fn timestamp_for(kinds: &[DataType]) -> DataType {
    let is_local = kinds.iter().any(|kind| matches!(kind, DataType::Timestamp(_, None)))
        && !kinds.iter().any(is_instant);
    if is_local { ColumnType::Timestamp } else { ColumnType::TimestampTz }.arrow()
}

pub fn is_instant(kind: &DataType) -> bool {
    matches!(kind, DataType::Timestamp(_, Some(_)))
}

/// Names a session's zone. The colon keeps `CET` from being taken for the abbreviation.
pub fn argument(session: &Zone) -> Expr {
    lit(ScalarValue::Utf8View(Some(spelling(session))))
}

/// The same, as a kernel is given it.
pub fn column(session: &Zone) -> ArrayRef {
    Arc::new(StringViewArray::from(vec![spelling(session)]))
}

fn spelling(session: &Zone) -> String {
    format!(":{}", session.name())
}

/// The zone of an [`argument`], which is UTC if there is none.
pub fn constant(argument: Option<&ArrayRef>) -> Result<Zone> {
    let name = argument.and_then(|names| names.as_string_view_opt()?.iter().next()?);
    name.map_or_else(|| Ok(Zone::default()), |name| Zone::named(name).map_err(wrap))
}

/// For a function that may be given an [`argument`] after its `count` own.
pub fn optional(kinds: &[DataType], count: usize) -> Option<(&[DataType], Option<DataType>)> {
    match kinds.split_at_checked(count)? {
        (own, []) => Some((own, None)),
        (own, [DataType::Utf8View]) => Some((own, Some(DataType::Utf8View))),
        _ => None,
    }
}

/// Maps each time with its row's zone, which is a name or an interval.
pub fn in_zones(
    times: &ArrayRef,
    zones: &ArrayRef,
    each: impl Fn(&Zone, i64) -> berth_types::Result<i64>,
) -> Result<TimestampMicrosecondArray> {
    fn by_row<Key: PartialEq + Copy>(
        rows: impl Iterator<Item = (Option<i64>, Option<Key>)>,
        look_up: fn(Key) -> berth_types::Result<Zone>,
        each: impl Fn(&Zone, i64) -> berth_types::Result<i64>,
    ) -> berth_types::Result<TimestampMicrosecondArray> {
        let mut last: Option<(Key, Zone)> = None;
        rows.map(|row| {
            let (Some(us), Some(key)) = row else { return Ok(None) };
            let (_, zone) = match &mut last {
                Some(same) if same.0 == key => same,
                other => other.insert((key, look_up(key)?)),
            };
            each(zone, us).map(Some)
        })
        .collect()
    }
    let times = times.as_primitive::<TimestampMicrosecondType>().iter();
    match zones.as_primitive_opt::<IntervalMonthDayNanoType>() {
        Some(offsets) => by_row(times.zip(offsets), |east| Zone::of_interval(unpacked(east)), each),
        None => by_row(times.zip(zones.as_string_view()), Zone::named, each),
    }
    .map_err(wrap)
}
