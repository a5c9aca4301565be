//! `AT TIME ZONE`, between an instant and what a zone's clocks show. DataFusion only relabels the instant.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{AsArray, TimestampMicrosecondArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use berth_plan::{Code, ColumnType};
use chrono::{DateTime, Offset, TimeDelta, TimeZone};
use datafusion::common::plan_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use crate::error::wrap;

/// `timezone(zone, time)`, as in PostgreSQL.
pub(super) fn function() -> Arc<ScalarUDF> {
    Arc::new(AtZone(Signature::user_defined(Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct AtZone(Signature);

fn is_local(time: &DataType) -> bool {
    matches!(time, DataType::Timestamp(_, None))
}

impl ScalarUDFImpl for AtZone {
    fn name(&self) -> &str {
        "timezone"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        let [_, time] = kinds else { return plan_err!("timezone takes a zone and a time") };
        let time = if is_local(time) { ColumnType::Timestamp } else { ColumnType::TimestampTz };
        Ok(vec![DataType::Utf8View, time.arrow()])
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        Ok(if kinds.get(1).is_some_and(is_local) { ColumnType::TimestampTz } else { ColumnType::Timestamp }
            .arrow())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = ColumnarValue::values_to_arrays(&call.args)?;
        let (zones, to_instant) =
            (cast(&arguments[0], &DataType::Utf8View)?, is_local(arguments[1].data_type()));
        let times = arguments[1].as_primitive::<TimestampMicrosecondType>();
        let mut known: Option<(&str, Tz)> = None;
        let moved = zones.as_string_view().iter().zip(times).map(|row| {
            let (Some(zone), Some(micros)) = row else { return Ok(None) };
            let out_of_range = || wrap(Code::OutOfRange.error("timestamp out of range"));
            let (_, zone) = *match known {
                Some(ref same) if same.0 == zone => same,
                _ => known.insert((zone, named(zone)?)),
            };
            shift(micros, zone, to_instant).map(Some).ok_or_else(out_of_range)
        });
        let moved = moved.collect::<Result<TimestampMicrosecondArray>>()?;
        Ok(ColumnarValue::Array(Arc::new(moved.with_data_type(call.return_type().clone()))))
    }
}

/// PostgreSQL reads offsets with the opposite sign, and abbreviations from a table of its own.
fn named(zone: &str) -> Result<Tz> {
    let is_utc = ["utc", "gmt"].iter().any(|name| zone.eq_ignore_ascii_case(name));
    let known = if is_utc { "UTC".parse().ok() } else { zone.parse().ok().filter(|_| zone.contains('/')) };
    let message =
        || format!("the time zone '{zone}' is not supported: use 'UTC' or a name such as 'Europe/Oslo'");
    known.ok_or_else(|| wrap(Code::Unsupported.error(message())))
}

/// A time that the clocks show twice is the later. One that they skip is read as before the change.
fn shift(micros: i64, zone: Tz, to_instant: bool) -> Option<i64> {
    let time = DateTime::from_timestamp_micros(micros)?.naive_utc();
    let seconds = if to_instant {
        let before = zone.offset_from_utc_datetime(&time.checked_sub_signed(TimeDelta::days(1))?);
        zone.offset_from_local_datetime(&time).latest().unwrap_or(before).fix().utc_minus_local()
    } else {
        zone.offset_from_utc_datetime(&time).fix().local_minus_utc()
    };
    Some(micros + i64::from(seconds) * 1_000_000)
}
