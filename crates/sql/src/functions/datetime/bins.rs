//! `date_bin`, with PostgreSQL's types.
//!
//! Upstream difference: it takes a date or a quoted constant for nanoseconds without a zone, whatever stands beside it.
//!
//! Upstream bug: it gives NULL past the year 2262, where nanoseconds end.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Field, IntervalMonthDayNanoType, TimeUnit, TimestampMicrosecondType};
use berth_types::Code;
use datafusion::error::{DataFusionError, Result};
use datafusion::functions::datetime::date_bin;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::intervals::{INTERVAL, is_interval};
use super::zone::timestamp_for;
use crate::error::wrap;
use crate::functions::scalar::is_untyped;
use crate::literals::calendar::DAY_US;

pub fn function() -> Arc<ScalarUDF> {
    Arc::new(DateBin(date_bin()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DateBin(Arc<ScalarUDF>);

impl ScalarUDFImpl for DateBin {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        let is_dated =
            |kind: &DataType| matches!(kind, DataType::Date32 | DataType::Timestamp(..)) || is_untyped(kind);
        if let [stride, times @ ..] = kinds
            && matches!(times.len(), 1 | 2)
            && (is_interval(stride) || is_untyped(stride))
            && times.iter().all(is_dated)
        {
            return Ok([vec![INTERVAL], vec![timestamp_for(times); times.len()]].concat());
        }
        let fields = Vec::from_iter(kinds.iter().map(|kind| Arc::new(Field::new("", kind.clone(), true))));
        Ok(fields_with_udf(&fields, self.0.as_ref())?.iter().map(|field| field.data_type().clone()).collect())
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        Ok(self.coerce_types(kinds)?.swap_remove(1))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays = call.args.iter().map(|value| value.to_array(call.number_rows));
        let arrays = arrays.collect::<Result<Vec<_>>>()?;
        if let Some(bins) = of_fixed_length(&arrays)? {
            return Ok(ColumnarValue::Array(bins));
        }
        if let Some(origin) = call.args.get_mut(2)
            && let DataType::Timestamp(_, zone) = origin.data_type()
        {
            *origin = origin.cast_to(&DataType::Timestamp(TimeUnit::Nanosecond, zone), None)?;
        }
        let bins = self.0.inner().invoke_with_args(call)?.into_array(arrays[1].len())?;
        let is_given = |row| arrays.iter().all(|values| values.is_valid(row));
        if (0..bins.len()).any(|row| bins.is_null(row) && is_given(row)) {
            return Err(out_of_range("timestamp out of range"));
        }
        Ok(ColumnarValue::Array(bins))
    }
}

/// `None` for what PostgreSQL lacks: strides of months, and times of day.
fn of_fixed_length(arguments: &[ArrayRef]) -> Result<Option<ArrayRef>> {
    let times = |at: usize| arguments.get(at)?.as_primitive_opt::<TimestampMicrosecondType>();
    let strides = arguments[0].as_primitive_opt::<IntervalMonthDayNanoType>();
    let strides = strides.filter(|strides| strides.iter().flatten().all(|stride| stride.months == 0));
    let (Some(strides), Some(sources), origins) = (strides, times(1), times(2)) else { return Ok(None) };
    let bin = |row| {
        if arguments.iter().any(|values| values.is_null(row)) {
            return Ok(None);
        }
        let stride = strides.value(row);
        let length = i128::from(stride.days) * i128::from(DAY_US)
            + i128::from(super::long_times::microseconds(stride));
        if length <= 0 {
            return Err(out_of_range("stride must be greater than zero"));
        }
        let [source, origin] = [sources.value(row), origins.map_or(0, |all| all.value(row))].map(i128::from);
        let start = i64::try_from(source - (source - origin).rem_euclid(length));
        start.map(Some).map_err(|_| out_of_range("timestamp out of range"))
    };
    let bins = (0..sources.len()).map(bin).collect::<Result<TimestampMicrosecondArray>>()?;
    Ok(Some(Arc::new(bins.with_data_type(sources.data_type().clone()))))
}

fn out_of_range(message: &str) -> DataFusionError {
    wrap(Code::DatetimeOverflow.error(message))
}
