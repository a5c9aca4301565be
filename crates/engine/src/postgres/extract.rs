//! `extract` and `date_part`. DataFusion's drops the fraction of a second, and gives a whole duration in
//! the unit that is asked for, where PostgreSQL gives that one field.

use std::sync::Arc;

use arrow::array::{AsArray, Float64Array};
use arrow::datatypes::{
    DataType, Field, FieldRef, Int32Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
};
use arrow::temporal_conversions::SECONDS_IN_DAY;
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::functions::datetime::date_part;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use datafusion::scalar::ScalarValue;

use super::intervals::{DAYS_IN_MONTH, DURATION, IN_DAYS};

pub(super) fn function() -> Arc<ScalarUDF> {
    Arc::new(DatePart(date_part()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DatePart(Arc<ScalarUDF>);

fn name_of(part: &ScalarValue) -> String {
    part.try_as_str().flatten().unwrap_or_default().trim_matches(['\'', '"']).to_ascii_lowercase()
}

pub(super) fn has_fraction(part: &ScalarValue) -> bool {
    let part = name_of(part);
    part == "epoch" || microseconds_in(&part).is_some()
}

/// For the parts that have a fraction.
fn microseconds_in(part: &str) -> Option<f64> {
    match part {
        "s" | "sec" | "secs" | "second" | "seconds" => Some(1e6),
        "ms" | "msec" | "msecs" | "millisecond" | "milliseconds" => Some(1e3),
        _ => None,
    }
}

fn epoch(interval: IntervalMonthDayNano) -> f64 {
    let (years, months) = (f64::from(interval.months / 12), i64::from(interval.months % 12));
    let days = years * 365.25 + (months * DAYS_IN_MONTH) as f64 + f64::from(interval.days);
    (days * (SECONDS_IN_DAY * 1_000_000) as f64 + (interval.nanoseconds / 1000) as f64) / 1e6
}

impl ScalarUDFImpl for DatePart {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of date_part depends on the part")
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        match call.scalar_arguments {
            [Some(part), _] if microseconds_in(&name_of(part)).is_some() => {
                Ok(Arc::new(Field::new(self.name(), DataType::Float64, true)))
            }
            _ => self.0.return_field_from_args(call),
        }
    }

    fn preimage(
        &self,
        arguments: &[Expr],
        value: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        self.0.preimage(arguments, value, context)
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let ColumnarValue::Scalar(part) = &call.args[0] else { return self.0.invoke_with_args(call) };
        let (part, rows) = (name_of(part), call.number_rows);
        if matches!(call.args[1].data_type(), DataType::Duration(_)) {
            let durations = call.args[1].cast_to(&DURATION, None)?;
            call.args[1] = (IN_DAYS.compute)(&[durations.into_array(rows)?])?.into();
        }
        let is_interval = matches!(call.args[1].data_type(), DataType::Interval(_));
        let values: Float64Array = match microseconds_in(&part) {
            Some(us_each) if is_interval => {
                let in_minute =
                    |each: IntervalMonthDayNano| (each.nanoseconds / 1000 % 60_000_000) as f64 / us_each;
                call.args[1].to_array(rows)?.as_primitive::<IntervalMonthDayNanoType>().unary(in_minute)
            }
            Some(us_each) => {
                call.args[0] = ScalarValue::from("microsecond").into();
                let us = self.0.inner().invoke_with_args(call)?.into_array(rows)?;
                us.as_primitive::<Int32Type>().unary(|us| f64::from(us) / us_each)
            }
            None if part == "epoch" && is_interval => {
                call.args[1].to_array(rows)?.as_primitive::<IntervalMonthDayNanoType>().unary(epoch)
            }
            None => return self.0.invoke_with_args(call),
        };
        Ok(ColumnarValue::Array(Arc::new(values)))
    }
}
