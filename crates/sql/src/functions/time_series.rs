//! `generate_series` of timestamps.
//!
//! Upstream difference: it counts nanoseconds, and so ends in 2262. It knows only the zone of its argument's type,
//! and takes a step such as `1 month -1 day` for one that goes back.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListBuilder, TimestampMicrosecondBuilder};
use arrow::datatypes::{DataType, IntervalMonthDayNanoType, TimestampMicrosecondType};
use berth_types::{Code, ColumnType};
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use datafusion::functions_nested::range::gen_series_udf;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};

use super::checked;
use super::datetime::intervals::{DAYS_IN_MONTH, INTERVAL};
use super::datetime::long_times::unpacked;
use super::datetime::zone;
use crate::error::wrap;
use crate::literals::calendar::DAY_US;

/// For one batch, since no memory pool sees a function's result.
const ITEMS_MAX: usize = 1 << 23;

pub fn function() -> Arc<ScalarUDF> {
    Arc::new(Series(checked::checked(gen_series_udf())).into())
}

/// Wraps DataFusion's `generate_series`, which is used for integers.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Series(Arc<ScalarUDF>);

impl ScalarUDFImpl for Series {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        let (own, zone) = zone::optional(kinds, 3).unwrap_or((kinds, None));
        let time = match self.0.coerce_types(own)?.as_slice() {
            [DataType::Timestamp(_, None), ..] => ColumnType::Timestamp.arrow(),
            [DataType::Timestamp(..), ..] => ColumnType::TimestampTz.arrow(),
            _ => return self.0.coerce_types(kinds),
        };
        Ok([time.clone(), time, INTERVAL].into_iter().chain(zone).collect())
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(self.coerce_types(kinds)?.swap_remove(0), true))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if !call.args[0].data_type().is_temporal() {
            return self.0.invoke_with_args(call);
        }
        series(&ColumnarValue::values_to_arrays(&call.args)?).map(ColumnarValue::Array)
    }
}

fn series(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let [starts, stops] = [0, 1].map(|at| arguments[at].as_primitive::<TimestampMicrosecondType>());
    let (steps, zone) =
        (arguments[2].as_primitive::<IntervalMonthDayNanoType>(), zone::constant(arguments.get(3))?);
    let mut lists =
        ListBuilder::new(TimestampMicrosecondBuilder::new().with_data_type(arguments[0].data_type().clone()));
    let mut count = 0;
    for ((start, stop), step) in starts.iter().zip(stops).zip(steps) {
        let Some(((mut time, stop), step)) = start.zip(stop).zip(step.map(unpacked)) else {
            lists.append_null();
            continue;
        };
        let days = i64::from(step.months) * DAYS_IN_MONTH + i64::from(step.days);
        let direction = (i128::from(days) * i128::from(DAY_US) + i128::from(step.us)).cmp(&0);
        if direction.is_eq() {
            return Err(wrap(Code::InvalidSetting.error("the step of a series cannot be zero")));
        }
        while time.cmp(&stop) != direction {
            count += 1;
            if count > ITEMS_MAX {
                return Err(wrap(
                    Code::OutOfMemory.error("the result of generate_series is too large to hold in memory"),
                ));
            }
            lists.values().append_value(time);
            let next = zone.add(time, step).map_err(wrap)?;
            // PostgreSQL may go round in circles for ever.
            if next.cmp(&time) != direction {
                return not_impl_err!("a series whose step does not always go the same way");
            }
            time = next;
        }
        lists.append(true);
    }
    Ok(Arc::new(lists.finish()))
}
