//! Results as Arrow for clients and for files. Many cannot read string views, and a view would carry its whole buffer.

use std::sync::Arc;

use crate::functions::datetime::long_times::unpacked;
use crate::functions::items::{Items, lists};
use crate::functions::keys::holds;
use crate::functions::number::column::rows;
use crate::functions::text::print::printed;
use crate::functions::with_blocks_as_days;
use crate::literals::excerpt;
use crate::numeric::{Numeric, Rounding};
use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, RecordBatch, RecordBatchOptions, StructArray};
use arrow::compute::{cast, filter, is_not_null};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, IntervalMonthDayNanoType, SchemaRef,
    Time64MicrosecondType,
};
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use berth_types::{Code, Error, JSON, JSONB, NUMERIC, Result};

/// `places` are those that a numeric is known to keep to.
pub fn portable_type(data_type: &DataType, places: Option<i8>) -> DataType {
    match data_type {
        DataType::Utf8View | &JSON | &JSONB => DataType::Utf8,
        &NUMERIC => {
            places.map_or(DataType::Utf8, |places| DataType::Decimal128(DECIMAL128_MAX_PRECISION, places))
        }
        DataType::Dictionary(_, values) => portable_type(values, places),
        DataType::List(item) => DataType::new_list(portable_type(item.data_type(), places), true),
        DataType::Struct(fields) if holds(data_type, |kind| *kind == NUMERIC) => {
            let field =
                |field: &FieldRef| Field::new(field.name(), portable_type(field.data_type(), None), true);
            DataType::Struct(fields.iter().map(field).collect())
        }
        other => other.clone(),
    }
}

pub fn portable(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch
        .columns()
        .iter()
        .zip(schema.fields())
        .map(|(column, field)| check_times(column).and_then(|()| converted(column, field.data_type())));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_>>()?, &options)
        .map_err(Error::internal)
}

/// Fails if a client would take a time or an interval for another.
fn check_times(column: &ArrayRef) -> Result<()> {
    if !holds(column.data_type(), |kind| matches!(kind, DataType::Interval(_) | DataType::Time64(_))) {
        return Ok(());
    }
    let lacks = |what: &str| {
        Err(Code::DatetimeOverflow.error(format!("Arrow has no {what}: cast its column to TEXT")))
    };
    // What lies under a NULL is no value.
    let values = is_not_null(column).and_then(|valid| filter(column, &valid)).map_err(Error::internal)?;
    if let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>()
        && intervals.values().iter().any(|value| unpacked(*value).days != value.days)
    {
        return lacks("interval with over 292 years of hours");
    }
    if let Some(times) = values.as_primitive_opt::<Time64MicrosecondType>()
        && times.values().contains(&MICROSECONDS_IN_DAY)
    {
        return lacks("time 24:00:00");
    }
    match values.data_type() {
        DataType::List(_) => check_times(&Items::of(&values).values),
        DataType::Struct(_) => values.as_struct().columns().iter().try_for_each(check_times),
        _ => Ok(()),
    }
}

fn converted(column: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let has_numerics = holds(column.data_type(), |kind| *kind == NUMERIC);
    let plain = match (column.data_type(), to) {
        (&NUMERIC, &DataType::Decimal128(precision, scale)) => return decimals(column, precision, scale),
        (&NUMERIC, _) => printed(std::slice::from_ref(column)).map_err(crate::error)?,
        (_, DataType::List(item)) if has_numerics => {
            let Items { values, offsets } = Items::of(column);
            lists(offsets, converted(&values, item.data_type())?, column)
        }
        (_, DataType::Struct(fields)) if has_numerics => {
            let parts = column.as_struct().columns().iter().zip(fields);
            let parts =
                parts.map(|(part, field)| converted(part, field.data_type())).collect::<Result<_>>()?;
            Arc::new(
                StructArray::try_new(fields.clone(), parts, column.nulls().cloned())
                    .map_err(Error::internal)?,
            )
        }
        (&JSONB, _) => cast(column, &DataType::LargeUtf8).map_err(Error::internal)?,
        _ => with_blocks_as_days(column),
    };
    cast(&plain, to).map_err(Error::internal)
}

/// Only a quotient or the like has more places, and it is never rounded to zero.
fn decimals(numerics: &ArrayRef, precision: u8, scale: i8) -> Result<ArrayRef> {
    let units = |value: Numeric| {
        let units = value.fixed(precision, scale, Rounding::Nearest);
        units.filter(|units| *units != 0 || value.exactly_fixed(precision, scale).is_some()).ok_or_else(|| {
            Code::OutOfRange.error(format!(
                "{} does not fit Arrow's decimal128({precision}, {scale}): cast its column to TEXT or DOUBLE PRECISION",
                excerpt(&value.number().to_string())
            ))
        })
    };
    let decimals =
        rows(numerics).map(|value| value.map(units).transpose()).collect::<Result<Decimal128Array>>()?;
    Ok(Arc::new(decimals.with_data_type(DataType::Decimal128(precision, scale))))
}
