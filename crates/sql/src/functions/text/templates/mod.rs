//! `to_char` and `to_timestamp`, with PostgreSQL's templates.
//!
//! Upstream difference: they take `strftime` formats, and print 'YYYY-MM' as it stands.

mod interval;
mod number;
mod time;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringViewBuilder, TimestampMicrosecondArray};
use arrow::datatypes::{
    DataType, Float64Type, IntervalMonthDayNanoType, IntervalUnit, TimestampMicrosecondType,
};
use berth_types::{Code, ColumnType, NUMERIC};
use datafusion::error::Result;

use super::print;
use crate::error::wrap;
use crate::functions::datetime::{long_times, zone};
use crate::functions::number::arithmetic::decimal;
use crate::functions::scalar::{Scalar, is_untyped};
use crate::literals::Unit;

/// It bounds a result too, which no memory pool sees.
const TEMPLATE_BYTES_MAX: usize = 1000;

pub const TO_CHAR: Scalar = Scalar {
    name: "to_char",
    takes: |kinds| {
        let (kinds, zone) = zone::optional(kinds, 2)?;
        let value = match kinds {
            [DataType::Timestamp(_, None) | DataType::Null, _] => ColumnType::Timestamp.arrow(),
            [DataType::Timestamp(..) | DataType::Date32, _] => ColumnType::TimestampTz.arrow(),
            [
                kind @ (DataType::Float32
                | DataType::Float64
                | DataType::Interval(IntervalUnit::MonthDayNano)),
                _,
            ] => kind.clone(),
            [DataType::Decimal256(..) | NUMERIC, _] => NUMERIC,
            [kind, _] => decimal::holding(kind)?,
            _ => return None,
        };
        is_untyped(&kinds[1]).then(|| [value, DataType::Utf8View].into_iter().chain(zone).collect())
    },
    gives: |_| DataType::Utf8View,
    compute: to_char,
};

/// The local time for `to_timestamp` and `to_date` with a template.
pub const PARSE: Scalar = Scalar {
    name: "parse_timestamp",
    takes: |kinds| (kinds.len() == 2 && kinds.iter().all(is_untyped)).then(|| vec![DataType::Utf8View; 2]),
    gives: |_| ColumnType::Timestamp.arrow(),
    compute: |arguments| Ok(Arc::new(parse(arguments, |local_us, _| Some(local_us))?)),
};

/// The instant, or NULL if the text has no offset.
pub const PARSE_INSTANT: Scalar = Scalar {
    name: "parse_instant",
    gives: |_| ColumnType::TimestampTz.arrow(),
    compute: |arguments| {
        let instants = parse(arguments, |local_us, east_s| Some(local_us - east_s? * 1_000_000))?;
        Ok(Arc::new(instants.with_data_type(ColumnType::TimestampTz.arrow())))
    },
    ..PARSE
};

fn parse(
    arguments: &[ArrayRef],
    result: fn(i64, Option<i64>) -> Option<i64>,
) -> Result<TimestampMicrosecondArray> {
    let mut templates = Templates::new(time::Template::new);
    let parse = |row| match row {
        (Some(text), Some(template)) => {
            templates.get(template)?.parse(text).map(|(local_us, east_s)| result(local_us, east_s))
        }
        _ => Ok(None),
    };
    arguments[0].as_string_view().iter().zip(arguments[1].as_string_view()).map(parse).collect()
}

/// A period within which `to_char` of a timestamp never changes, if it shows no time of day.
pub fn period_of_template(text: &str) -> Option<Unit> {
    Templates::new(time::Template::new).get(text).ok()?.period()
}

/// Keeps the last template that it has read, since all rows nearly always have the same.
struct Templates<'a, T> {
    read: fn(&str) -> Result<T>,
    last: Option<(&'a str, T)>,
}

impl<'a, T> Templates<'a, T> {
    fn new(read: fn(&str) -> Result<T>) -> Self {
        Templates { read, last: None }
    }

    fn get(&mut self, text: &'a str) -> Result<&T> {
        if text.len() > TEMPLATE_BYTES_MAX {
            return Err(wrap(
                Code::TooComplex.error(format!("a template may have {TEMPLATE_BYTES_MAX} bytes")),
            ));
        }
        self.last.take_if(|(last, _)| *last != text);
        Ok(match &mut self.last {
            Some((_, template)) => template,
            none => &none.insert((text, (self.read)(text)?)).1,
        })
    }
}

fn to_char(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let (values, templates) = (&arguments[0], &arguments[1]);
    match *values.data_type() {
        DataType::Timestamp(_, ref label) => {
            let zone = label.as_ref().map(|_| zone::constant(arguments.get(2))).transpose()?;
            let instants = values.as_primitive::<TimestampMicrosecondType>().iter();
            format(instants, &without_empty(templates)?, time::Template::new, |us, template, out| {
                template.format(us, zone.as_ref(), out)
            })
        }
        DataType::Interval(_) => {
            let intervals = values.as_primitive::<IntervalMonthDayNanoType>().iter();
            let intervals = intervals.map(|value| value.map(long_times::unpacked));
            format(intervals, &without_empty(templates)?, time::Template::new, interval::format)
        }
        DataType::Decimal128(..) | NUMERIC => {
            let numbers = print::printed(&arguments[..1])?;
            format(
                numbers.as_string_view().iter(),
                templates,
                number::Template::new,
                |digits, template, out| template.format(digits, out),
            )
        }
        _ => {
            let sure = if *values.data_type() == DataType::Float32 { f32::DIGITS } else { f64::DIGITS };
            let doubles = arrow::compute::cast(values, &DataType::Float64)?;
            format(
                doubles.as_primitive::<Float64Type>().iter(),
                templates,
                number::Template::new,
                |value, template, out| template.format_float(value, sure as usize, out),
            )
        }
    }
}

/// A time in an empty template is NULL, though a number is empty.
fn without_empty(templates: &ArrayRef) -> Result<ArrayRef> {
    let is_empty = arrow::array::BooleanArray::from_unary(templates.as_string_view(), str::is_empty);
    Ok(if is_empty.has_true() { arrow::compute::nullif(templates, &is_empty)? } else { templates.clone() })
}

fn format<Value: Copy + PartialEq, T>(
    values: impl ExactSizeIterator<Item = Option<Value>>,
    texts: &ArrayRef,
    read: fn(&str) -> Result<T>,
    write: impl Fn(Value, &T, &mut String) -> Result<()>,
) -> Result<ArrayRef> {
    let (mut templates, mut results) = (Templates::new(read), StringViewBuilder::with_capacity(values.len()));
    let (mut last, mut result) = (None, String::new());
    for (value, text) in values.zip(texts.as_string_view()) {
        let Some(row @ (value, text)) = value.zip(text) else {
            results.append_null();
            continue;
        };
        // Rows are often sorted by the date that they are grouped by.
        if last.replace(row) != Some(row) {
            result.clear();
            write(value, templates.get(text)?, &mut result)?;
        }
        results.append_value(&result);
    }
    Ok(Arc::new(results.finish()))
}
