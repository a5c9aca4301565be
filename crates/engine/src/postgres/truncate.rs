//! `date_trunc`. DataFusion's counts nanoseconds, and so fails on dates such as 9999-12-31.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, FieldRef, TimeUnit, TimestampMicrosecondType};
use arrow::error::ArrowError;
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use berth_plan::{ColumnType, UTC};
use chrono::{Datelike, NaiveDate};
use datafusion::common::{internal_err, plan_err};
use datafusion::error::Result;
use datafusion::functions::datetime::date_trunc;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::scalar::is_untyped;

pub(super) fn function() -> Arc<ScalarUDF> {
    Arc::new(DateTrunc(date_trunc(), Signature::user_defined(Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DateTrunc(Arc<ScalarUDF>, Signature);

/// From the first day of the common era to 1970.
const EPOCH_DAY: i32 = 719_163;

/// For a unit that is longer than a day, how many of its days come before a date.
fn days_into(unit: &str) -> Option<fn(NaiveDate) -> Option<u32>> {
    fn since(day: NaiveDate, year: i32, month: u32) -> Option<u32> {
        Some(day.num_days_from_ce().abs_diff(NaiveDate::from_ymd_opt(year, month, 1)?.num_days_from_ce()))
    }
    Some(match unit {
        "week" => |day| Some(day.weekday().num_days_from_monday()),
        "month" => |day| Some(day.day0()),
        "quarter" => |day| since(day, day.year(), day.month0() / 3 * 3 + 1),
        "year" => |day| Some(day.ordinal0()),
        "decade" => |day| since(day, day.year().div_euclid(10) * 10, 1),
        "century" => |day| since(day, (day.year() - 1).div_euclid(100) * 100 + 1, 1),
        _ => return None,
    })
}

fn microseconds_in(unit: &str) -> Option<i64> {
    Some(match unit {
        "microsecond" => 1,
        "millisecond" => 1000,
        "second" => 1_000_000,
        "minute" => 60_000_000,
        "hour" => 3_600_000_000,
        "day" => MICROSECONDS_IN_DAY,
        _ => return None,
    })
}

impl ScalarUDFImpl for DateTrunc {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        let time = match kinds {
            [_, time @ (DataType::Timestamp(..) | DataType::Time32(_) | DataType::Time64(_))] => time.clone(),
            [_, time] if *time == DataType::Date32 || is_untyped(time) => ColumnType::Timestamp.arrow(),
            _ => return plan_err!("date_trunc takes a unit and a timestamp"),
        };
        Ok(vec![DataType::Utf8, time])
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of date_trunc comes with its field")
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(call)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (
            ColumnarValue::Scalar(ScalarValue::Utf8(Some(unit))),
            DataType::Timestamp(TimeUnit::Microsecond, zone),
        ) = (&call.args[0], call.args[1].data_type())
        else {
            return self.0.inner().invoke_with_args(call);
        };
        let unit = unit.to_ascii_lowercase();
        let unit = unit.strip_suffix('s').unwrap_or(&unit);
        let times = call.args[1].to_array(call.number_rows)?;
        let times = times.as_primitive::<TimestampMicrosecondType>();
        let starts = match (microseconds_in(unit), days_into(unit)) {
            _ if zone.as_deref().is_some_and(|zone| zone != UTC) => {
                return self.0.inner().invoke_with_args(call);
            }
            (Some(length), _) => {
                times.unary::<_, TimestampMicrosecondType>(|us| us.saturating_sub(us.rem_euclid(length)))
            }
            (_, Some(days_into)) => times.try_unary(|us| {
                let day = us.div_euclid(MICROSECONDS_IN_DAY);
                let passed = NaiveDate::from_num_days_from_ce_opt(day as i32 + EPOCH_DAY).and_then(days_into);
                let start = passed.map(|passed| (day - i64::from(passed)) * MICROSECONDS_IN_DAY);
                start.ok_or_else(|| ArrowError::ArithmeticOverflow("timestamp".into()))
            })?,
            _ => return self.0.inner().invoke_with_args(call),
        };
        Ok(ColumnarValue::Array(Arc::new(starts.with_timezone_opt(zone))))
    }
}
