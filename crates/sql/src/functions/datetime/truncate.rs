//! `date_trunc`, with all the spellings of its units, and a zone as the third argument.
//!
//! Upstream difference: it counts nanoseconds, and so fails on dates such as 9999-12-31.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, TimestampMicrosecondType};
use berth_types::{Code, ColumnType};
use datafusion::common::{not_impl_err, plan_err};
use datafusion::error::Result;
use datafusion::functions::datetime::date_trunc;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::zone::in_zones;
use crate::error::wrap;
use crate::functions::scalar::is_untyped;
use crate::literals::calendar::{DAY_US, Date, days_since_monday};
use crate::literals::{Unit, excerpt};

pub fn function() -> Arc<ScalarUDF> {
    Arc::new(DateTrunc(date_trunc(), Signature::user_defined(Volatility::Immutable)).into())
}

/// Wraps DataFusion's `date_trunc`, which is used for times of day.
#[derive(Debug, PartialEq, Eq, Hash)]
struct DateTrunc(Arc<ScalarUDF>, Signature);

/// The start of the period that holds a local time.
#[inline]
pub fn start(unit: Unit, us: i64) -> i64 {
    if let Some(length) = unit.length_us() {
        return us.saturating_sub(us.rem_euclid(length));
    }
    let day = us.div_euclid(DAY_US);
    let Some(months) = unit.months() else { return (day - days_since_monday(day)).saturating_mul(DAY_US) };
    let Date { year, month, .. } = Date::of(day);
    // Centuries and millennia begin with their year 1, and decades with their year 0.
    let first_year = i64::from(unit >= Unit::Century);
    let passed = ((year - first_year) * 12 + month - 1).rem_euclid(months);
    Date { year, month, day: 1 }.plus_months(-passed).days().saturating_mul(DAY_US)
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
        let is_dated =
            |kind: &DataType| matches!(kind, DataType::Date32 | DataType::Timestamp(..)) || is_untyped(kind);
        let time = match kinds {
            [_, time, zone] if is_dated(time) && is_untyped(zone) => {
                return Ok(vec![DataType::Utf8, ColumnType::TimestampTz.arrow(), DataType::Utf8View]);
            }
            [_, time @ (DataType::Time32(_) | DataType::Time64(_))] => time.clone(),
            [_, DataType::Timestamp(_, Some(_)) | DataType::Date32] => ColumnType::TimestampTz.arrow(),
            [_, time] if is_dated(time) => ColumnType::Timestamp.arrow(),
            [_, DataType::Interval(_) | DataType::Duration(_)] => {
                return not_impl_err!("date_trunc of an interval");
            }
            _ => return plan_err!("date_trunc takes a unit and a timestamp"),
        };
        Ok(vec![DataType::Utf8, time])
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        Ok(self.coerce_types(kinds)?.swap_remove(1))
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let kinds: Vec<_> = call.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        Ok(Arc::new(Field::new(self.name(), self.return_type(&kinds)?, true)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (DataType::Timestamp(..), rows) = (call.args[1].data_type(), call.number_rows) else {
            return self.0.inner().invoke_with_args(call);
        };
        let ColumnarValue::Scalar(name) = &call.args[0] else {
            return not_impl_err!("date_trunc with a unit that is not a constant");
        };
        let Some(name) = name.try_as_str().flatten() else {
            return Ok(ScalarValue::try_from(call.return_type())?.into());
        };
        let unknown =
            || wrap(Code::InvalidSetting.error(format!("unit \"{}\" not recognized", excerpt(name))));
        let (unit, times) = (Unit::named(name).ok_or_else(unknown)?, call.args[1].to_array(rows)?);
        let starts = match call.args.get(2) {
            None => times.as_primitive::<TimestampMicrosecondType>().unary(|us| start(unit, us)),
            Some(zones) => {
                in_zones(&times, &cast(&zones.to_array(rows)?, &DataType::Utf8View)?, |zone, us| {
                    let local = zone.local(us)?;
                    // Below a day the offset is kept, which tells apart the two hours that look the same.
                    if unit < Unit::Day {
                        Ok(us - (local - start(unit, local)))
                    } else {
                        zone.instant(start(unit, local))
                    }
                })?
            }
        };
        Ok(ColumnarValue::Array(Arc::new(starts.with_data_type(times.data_type().clone())) as ArrayRef))
    }
}
