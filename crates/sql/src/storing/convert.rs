//! Arrow columns to a table's column types, where that keeps their meaning.

use std::sync::Arc;

use crate::bounds::meter;
use crate::functions::text::print::printed;
use crate::literals::{PLAIN_NUMERIC, Zone, excerpt, is_date, is_timestamp, rounded_decimal};
use crate::values::{check_unrounded, fitted, foreign, pg_type, sql_name, stored_text, unpacked_texts};
use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, ListArray, MAX_INLINE_VIEW_LEN,
    Scalar, StringViewArray,
};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::kernels::numeric::add;
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, TimeUnit, TimestampMicrosecondType,
    TimestampNanosecondType,
};
use arrow::error::ArrowError;
use arrow::util::display::array_value_to_string;
use berth_types::{Code, Column, ColumnType, Error, NUMERIC};

use super::text_column::text_column;

/// Why a column does not fit, and the first row that does not.
#[derive(Debug)]
pub struct Misfit {
    pub row: usize,
    pub error: Error,
}

/// Strings are read as COPY reads text. Numbers round to a float or a decimal, but never to an integer.
pub fn convert(values: &ArrayRef, column: &Column, zone: &Zone) -> Result<ArrayRef, Misfit> {
    meter::storing(values.get_buffer_memory_size(), || converted(values, column, zone))
}

fn converted(values: &ArrayRef, column: &Column, zone: &Zone) -> Result<ArrayRef, Misfit> {
    check_unrounded(values, column).map_err(|error| {
        let row = (0..values.len()).position(|row| check_unrounded(&values.slice(row, 1), column).is_err());
        Misfit { row: row.unwrap_or(0), error }
    })?;
    let converted = match column.textual {
        None => to_type(values, column.kind, zone)?,
        Some(textual) => stored_text(values, textual, zone).map_err(|error| {
            let row =
                (0..values.len()).position(|row| stored_text(&values.slice(row, 1), textual, zone).is_err());
            Misfit { row: row.unwrap_or(0), error }
        })?,
    };
    let converted = fitted(converted.clone(), column).map_err(|error| {
        let row = (0..converted.len()).position(|row| fitted(converted.slice(row, 1), column).is_err());
        Misfit { row: row.unwrap_or(0), error }
    })?;
    let forbidden_nulls = converted.nulls().filter(|_| !column.nullable);
    match forbidden_nulls.and_then(|nulls| nulls.iter().position(|valid| !valid)) {
        Some(row) => Err(Misfit { row, error: null_refused() }),
        None => without_zero_bytes(converted),
    }
}

/// For what a client has sent, which may hold dates that no literal stands for, such as another system's infinity.
pub fn convert_foreign(values: &ArrayRef, column: &Column, zone: &Zone) -> Result<ArrayRef, Misfit> {
    let values = cast(values, &foreign(values.data_type())).map_err(whole_column)?;
    let converted = convert(&without_nanoseconds(values), column, zone)?;
    let row = match converted.data_type() {
        DataType::Date32 => {
            let mut dates = converted.as_primitive::<Date32Type>().iter();
            dates.position(|days| days.is_some_and(|days| !is_date(days.into())))
        }
        DataType::Timestamp(_, zone) => {
            let mut times = converted.as_primitive::<TimestampMicrosecondType>().iter();
            times.position(|us| us.is_some_and(|us| !is_timestamp(us, zone.is_some())))
        }
        _ => None,
    };
    let message = "not supported: a date or a timestamp that is infinite, before 4714 BC or after 262000";
    row.map_or(Ok(converted), |row| Err(Misfit { row, error: Code::Unsupported.error(message) }))
}

/// Arrow cuts them off towards 1970, which would move the end of an earlier day into the next.
fn without_nanoseconds(values: ArrayRef) -> ArrayRef {
    match values.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, zone) => {
            let times = values.as_primitive::<TimestampNanosecondType>();
            let times = times.unary::<_, TimestampMicrosecondType>(|ns| ns.div_euclid(1000));
            Arc::new(times.with_timezone_opt(zone.clone()))
        }
        DataType::List(item) if matches!(item.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _)) => {
            let (item, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let items = without_nanoseconds(items);
            let item = item.as_ref().clone().with_data_type(items.data_type().clone());
            Arc::new(ListArray::new(item.into(), offsets, items, nulls))
        }
        _ => values,
    }
}

pub fn null_refused() -> Error {
    Code::NotNullViolation.error("the value is NULL, and the column is NOT NULL")
}

/// No text has one in PostgreSQL, and so its clients would end the value there.
fn without_zero_bytes(values: ArrayRef) -> Result<ArrayRef, Misfit> {
    let has_one = |text: Option<&str>| text.is_some_and(|text| text.contains('\0'));
    match values
        .as_string_view_opt()
        .filter(|it| may_have_zero_byte(it))
        .and_then(|texts| texts.iter().position(has_one))
    {
        Some(row) => Err(Misfit { row, error: Code::InvalidData.error("a text cannot have a zero byte") }),
        None => Ok(values),
    }
}

/// Looks at whole buffers and views, which is far quicker than at one string after another.
fn may_have_zero_byte(texts: &StringViewArray) -> bool {
    const ONES: u128 = u128::MAX / 0xff;
    let (mut zeros, mut used_bytes) = (0, 0);
    for view in texts.views() {
        let length = *view as u32;
        let inline = if length <= MAX_INLINE_VIEW_LEN { length } else { 0 };
        let padded = view >> 32 | u128::MAX << (8 * inline);
        zeros |= padded.wrapping_sub(ONES) & !padded & ONES << 7;
        used_bytes += length as usize;
    }
    // A few rows may be a slice of very many.
    let buffers = texts.data_buffers();
    zeros != 0
        || buffers.iter().map(|buffer| buffer.len()).sum::<usize>() > 4 * used_bytes
        || buffers.iter().any(|buffer| buffer.contains(&0))
}

fn whole_column(error: ArrowError) -> Misfit {
    Misfit { row: 0, error: Code::InvalidData.error(error.to_string()) }
}

fn to_type(values: &ArrayRef, kind: ColumnType, zone: &Zone) -> Result<ArrayRef, Misfit> {
    use DataType::*;
    let to = kind.arrow();
    let strictly = |to: &DataType| {
        cast_with_options(values, to, &CastOptions { safe: false, ..CastOptions::default() })
            .map_err(whole_column)
    };
    match (values.data_type(), &to) {
        (Null, _) => strictly(&to),
        (&NUMERIC, &Decimal128(precision, scale)) => {
            let texts = printed(std::slice::from_ref(values))
                .map_err(|cause| Misfit { row: 0, error: crate::error(cause) })?;
            let each = |(row, text): (usize, Option<&str>)| {
                text.map(|text| rounded_decimal(text, precision, scale))
                    .transpose()
                    .map_err(|error| Misfit { row, error })
            };
            let decimals = texts
                .as_string_view()
                .iter()
                .enumerate()
                .map(each)
                .collect::<Result<Decimal128Array, _>>()?;
            Ok(Arc::new(decimals.with_data_type(to)))
        }
        (Dictionary(_, plain), _) if plain.is_string() => {
            to_type(&unpacked_texts(values).map_err(whole_column)?, kind, zone)
        }
        (Dictionary(_, plain), _) => to_type(&strictly(plain)?, kind, zone),
        (Utf8 | LargeUtf8 | Utf8View, Utf8View) => strictly(&to),
        // Through views, or Arrow would check the bytes of rows that a slice does not have.
        (Binary | LargeBinary | BinaryView, Utf8View) => {
            let bytes = strictly(&BinaryView)?.as_binary_view().clone();
            let texts = bytes.clone().to_string_view().map_err(|error| {
                let row = bytes.iter().position(|it| it.is_some_and(|it| str::from_utf8(it).is_err()));
                Misfit { row: row.unwrap_or(0), ..whole_column(error) }
            })?;
            Ok(Arc::new(texts))
        }
        (Utf8 | LargeUtf8 | Utf8View, _) => {
            let mut column = text_column(&Column::new("", kind), zone);
            for (row, value) in strictly(&Utf8View)?.as_string_view().iter().enumerate() {
                column.push(value).map_err(|error| Misfit { row, error })?;
            }
            Ok(column.finish())
        }
        (Timestamp(unit, Some(_)), Timestamp(_, Some(_))) => {
            in_microseconds(&relabel(values, Timestamp(*unit, None))?, to)
        }
        (Timestamp(unit, Some(_)), Timestamp(..) | Date32) => {
            let instants =
                in_microseconds(&relabel(values, Timestamp(*unit, None))?, ColumnType::Timestamp.arrow())?;
            to_type(&shift(instants, zone, Zone::local)?, kind, zone)
        }
        (Timestamp(..) | Date32 | Date64, Timestamp(_, Some(_))) => {
            shift(in_microseconds(values, to)?, zone, Zone::instant)
        }
        (Timestamp(..) | Date32 | Date64, Timestamp(..)) => in_microseconds(values, to),
        (Timestamp(..) | Date64, Date32) => cast_exactly(values, &to),
        // Through its digits, none of which may be dropped.
        (Decimal128(_, places), Decimal128(_, fewer)) if kind == PLAIN_NUMERIC && fewer < places => {
            to_type(&strictly(&Utf8View)?, kind, zone)
        }
        (Decimal256(..), Decimal128(..) | Float32 | Float64) => to_type(&strictly(&Utf8View)?, kind, zone),
        (Decimal128(..), Decimal128(precision, _)) => {
            // Nothing has checked that the sender's values keep to the precision it declared.
            let converted = cast_rounding(values, &to)?;
            let decimals = converted.as_primitive::<Decimal128Type>();
            decimals.validate_decimal_precision(*precision).map_err(whole_column)?;
            Ok(converted)
        }
        (Float32 | Float64, &Decimal128(precision, scale)) => {
            // By the digits that it prints as, and not by the binary fraction that is nearest to them.
            let texts = strictly(&Utf8View)?;
            let decimals =
                texts.as_string_view().iter().map(|text| rounded_decimal(text?, precision, scale).ok());
            let converted: ArrayRef = Arc::new(Decimal128Array::from_iter(decimals).with_data_type(to));
            refuse_new_nulls(values, &converted).map(|()| converted)
        }
        // Through its digits too: Arrow would divide them as a float, which rounds twice.
        (Decimal128(_, 1..), Float32 | Float64) => cast_rounding(&strictly(&Utf8View)?, &to),
        (from, _) if *from == to => Ok(values.clone()),
        // Arrow tells -0 from 0, and a sum does not.
        (from, _) if from.is_floating() && to.is_integer() => {
            let zero = cast(&Float64Array::from(vec![0.0]), from).map_err(whole_column)?;
            cast_exactly(&add(values, &Scalar::new(zero)).map_err(whole_column)?, &to)
        }
        (from, _) if from.is_numeric() && !from.is_integer() && to.is_integer() => cast_exactly(values, &to),
        (from, _) if from.is_numeric() && to.is_numeric() => cast_rounding(values, &to),
        (from, _) => {
            let message =
                format!("values of type {from} cannot go into a column of type {}", sql_name(&pg_type(&to)));
            Err(Misfit { row: 0, error: Code::InvalidData.error(message) })
        }
    }
}

/// `times` have no zone, and `to` only labels them.
fn in_microseconds(times: &ArrayRef, to: DataType) -> Result<ArrayRef, Misfit> {
    relabel(&cast_rounding(times, &DataType::Timestamp(TimeUnit::Microsecond, None))?, to)
}

/// Between instants and local times, under the same type.
fn shift(
    times: ArrayRef,
    zone: &Zone,
    each: fn(&Zone, i64) -> Result<i64, Error>,
) -> Result<ArrayRef, Misfit> {
    if zone.is_utc() {
        return Ok(times);
    }
    let shifted = times
        .as_primitive::<TimestampMicrosecondType>()
        .try_unary::<_, TimestampMicrosecondType, _>(|us| each(zone, us));
    Ok(Arc::new(shifted.map_err(|error| Misfit { row: 0, error })?.with_data_type(times.data_type().clone())))
}

/// The same numbers under another type.
fn relabel(values: &ArrayRef, to: DataType) -> Result<ArrayRef, Misfit> {
    cast(values, &DataType::Int64).and_then(|numbers| cast(&numbers, &to)).map_err(whole_column)
}

/// Refuses a value that the cast changes.
fn cast_exactly(values: &ArrayRef, to: &DataType) -> Result<ArrayRef, Misfit> {
    let converted = cast(values, to).map_err(whole_column)?;
    let back = cast(&converted, values.data_type()).map_err(whole_column)?;
    refuse_first(&distinct(values, &back).map_err(whole_column)?, values, to)?;
    Ok(converted)
}

/// Refuses a value that overflows, which Arrow turns into NULL or, for a float, into an infinity or zero.
fn cast_rounding(values: &ArrayRef, to: &DataType) -> Result<ArrayRef, Misfit> {
    let converted = cast(values, to).map_err(whole_column)?;
    if let (Some(wide), Some(narrow)) =
        (values.as_primitive_opt::<Float64Type>(), converted.as_primitive_opt::<Float32Type>())
    {
        let overflowed = BooleanArray::from_binary(wide, narrow, |wide, narrow| {
            wide.is_finite() && !narrow.is_finite() || wide != 0.0 && narrow == 0.0
        });
        refuse_first(&overflowed, values, to)?;
    }
    refuse_new_nulls(values, &converted).map(|()| converted)
}

fn refuse_new_nulls(values: &ArrayRef, converted: &ArrayRef) -> Result<(), Misfit> {
    if converted.null_count() == values.null_count() {
        return Ok(());
    }
    let lost = (0..values.len()).map(|row| Some(values.is_valid(row) && converted.is_null(row)));
    refuse_first(&lost.collect(), values, converted.data_type())
}

fn refuse_first(misfits: &BooleanArray, values: &ArrayRef, to: &DataType) -> Result<(), Misfit> {
    let Some(row) = misfits.iter().position(|misfit| misfit == Some(true)) else { return Ok(()) };
    let value = excerpt(&array_value_to_string(values, row).unwrap_or_default());
    let message = format!("value {value} does not fit a column of type {}", sql_name(&pg_type(to)));
    Err(Misfit { row, error: Code::OutOfRange.error(message) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zero_byte_is_found_at_every_place_of_every_length() {
        for length in 1..20 {
            let with =
                |text: String| Arc::new(StringViewArray::from(vec![None, Some("\u{1}é".into()), Some(text)]));
            assert!(!may_have_zero_byte(&with("\u{1}".repeat(length))));
            for at in 0..length {
                let texts = with("a".repeat(at) + "\0" + &"a".repeat(length - at - 1));
                assert_eq!(without_zero_bytes(texts).unwrap_err().row, 2);
            }
        }
    }
}
