//! DataFusion's scalar functions, with a check before or after the call.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DataType, FieldRef, Float64Type, Int32Type, Int64Type,
    IntervalMonthDayNanoType, TimeUnit,
};
use berth_plan::Code;
use datafusion::common::{plan_datafusion_err, plan_err};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::floats;
use super::intervals::INTERVAL;
use super::scalar::is_untyped;
use crate::error::wrap;

/// For one batch. No memory pool sees a function's result, and a failed allocation ends the process.
const RESULT_BYTES_MAX: f64 = (256 << 20) as f64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Check {
    /// It has a domain, or can overflow.
    Finite,
    /// The second argument says how many times the first is repeated.
    Repeats,
    /// The second argument is the result's length.
    Pads,
    /// It lists the values from the first argument to the second.
    Counts,
    /// Each match of the second argument becomes the third.
    Replaces,
    /// The second argument stands between the items of the first.
    Joins,
    /// The result is all the arguments, end to end.
    Concatenates,
    /// The same, with the first between each two of the rest.
    Separates,
    /// The result may need a digit more than the argument has, as that of `ceil(9.5)` does.
    Carries,
    /// The first argument is a year, of which -1 comes just before 1.
    Dates,
}

/// Leaves out the function's own simplifications, such as `log(x, 1) = 0`, which ignore its domain.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked(Arc<ScalarUDF>, Check);

pub(super) fn checked(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    let check = match function.name() {
        "acos" | "acosh" | "asin" | "exp" | "ln" | "log" | "log2" | "log10" | "power" => Check::Finite,
        "repeat" | "array_repeat" => Check::Repeats,
        "lpad" | "rpad" | "array_resize" => Check::Pads,
        "replace" => Check::Replaces,
        "array_to_string" => Check::Joins,
        "concat" | "||" | "array_concat" => Check::Concatenates,
        "ceil" | "floor" => Check::Carries,
        "make_date" => Check::Dates,
        "concat_ws" => Check::Separates,
        "range" | "generate_series" => Check::Counts,
        _ => return function,
    };
    Arc::new(Checked(function, check).into())
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        self.0.schema_name(arguments)
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        if matches!(self.1, Check::Carries | Check::Counts) { &OWN } else { self.0.signature() }
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        match kinds {
            _ if self.1 == Check::Counts => series_types(kinds).ok_or_else(|| {
                plan_datafusion_err!("{} takes integers, or two instants and an interval", self.name())
            }),
            _ if self.1 != Check::Carries => self.0.coerce_types(kinds),
            [DataType::Decimal128(_, scale)] => {
                Ok(vec![DataType::Decimal128(DECIMAL128_MAX_PRECISION, *scale)])
            }
            [kind] if kind.is_numeric() || kind.is_null() => Ok(vec![DataType::Float64]),
            _ => plan_err!("{} takes one number", self.name()),
        }
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        self.0.return_type(kinds)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(call)
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        match (self.name(), &mut call.args[..]) {
            // DataFusion reserves room by a negative length before it takes that for none.
            ("lpad" | "rpad", [_, ColumnarValue::Array(lengths), ..]) => {
                *lengths = Arc::new(
                    lengths.as_primitive::<Int64Type>().unary::<_, Int64Type>(|length| length.max(0)),
                );
            }
            ("lpad" | "rpad", [_, ColumnarValue::Scalar(ScalarValue::Int64(Some(length))), ..]) => {
                *length = (*length).max(0);
            }
            ("make_date", [years, ..]) => *years = with_year_zero(&years.to_array(call.number_rows)?)?.into(),
            _ => {}
        }
        if self.1 == Check::Finite {
            let (operands, rows) = (call.args.clone(), call.number_rows);
            let result = self.0.invoke_with_args(call)?.into_array(rows)?;
            return Ok(ColumnarValue::Array(floats::check(result, &operands, self.name(), false)?));
        }
        if !matches!(self.1, Check::Carries | Check::Dates)
            && is_too_large(self.1, &call.args, call.number_rows)?
        {
            let message = format!("the result of {} is too large to hold in memory", self.name());
            return Err(wrap(Code::OutOfMemory.error(message)));
        }
        self.0.invoke_with_args(call)
    }
}

/// DataFusion counts years as astronomers do.
fn with_year_zero(years: &ArrayRef) -> Result<ArrayRef> {
    let counted = years.as_primitive::<Int32Type>().try_unary::<_, Int32Type, _>(|year| match year {
        0 => Err(wrap(Code::InvalidData.error("there is no year 0"))),
        _ => Ok(year + i32::from(year < 0)),
    });
    Ok(Arc::new(counted?))
}

/// Those that DataFusion's `generate_series` takes. A series of dates is one of timestamps, as in PostgreSQL.
pub fn series_types(kinds: &[DataType]) -> Option<Vec<DataType>> {
    if kinds.len() != 3 || !kinds.iter().any(DataType::is_temporal) {
        let are_whole = kinds.iter().all(|kind| kind.is_integer() || is_untyped(kind));
        return (are_whole && (1..=3).contains(&kinds.len())).then(|| vec![DataType::Int64; kinds.len()]);
    }
    let zone = kinds
        .iter()
        .find_map(|kind| if let DataType::Timestamp(_, zone) = kind { zone.clone() } else { None });
    let instant = DataType::Timestamp(TimeUnit::Nanosecond, zone);
    (!kinds.iter().any(DataType::is_numeric)).then(|| vec![instant.clone(), instant, INTERVAL])
}

fn is_too_large(check: Check, arguments: &[ColumnarValue], rows: usize) -> Result<bool> {
    // A constant is copied to every row, so it is measured before that.
    let (mut sizes, mut copied) = (Vec::with_capacity(arguments.len()), 0.0);
    for argument in arguments {
        sizes.push(match argument {
            ColumnarValue::Array(column) => array_bytes(column)?,
            ColumnarValue::Scalar(constant) => {
                let bytes = array_bytes(&constant.to_array()?)? * rows as f64;
                copied += bytes;
                bytes
            }
        });
    }
    let bytes = match (check, &sizes[..]) {
        _ if copied > RESULT_BYTES_MAX => copied,
        (Check::Concatenates, parts) => parts.iter().sum(),
        (Check::Separates, [separator, parts @ ..]) => parts.iter().map(|part| part + separator).sum(),
        _ => result_bytes(check, &ColumnarValue::values_to_arrays(arguments)?)?,
    };
    Ok(bytes > RESULT_BYTES_MAX)
}

/// Views can share their bytes, which a result would not.
fn array_bytes(array: &ArrayRef) -> Result<f64> {
    Ok(match array.data_type() {
        DataType::Utf8View => array.as_string_view().lengths().map(f64::from).sum(),
        DataType::BinaryView => array.as_binary_view().lengths().map(f64::from).sum(),
        _ => array.to_data().get_slice_memory_size()? as f64,
    })
}

/// Roughly, over all rows.
fn result_bytes(check: Check, arguments: &[ArrayRef]) -> Result<f64> {
    const ELEMENT_BYTES: f64 = 8.0;
    /// A guess that spares a search. Text that matches at every byte can exceed the limit this many times.
    const BYTES_PER_MATCH: f64 = 8.0;
    let total =
        |each: &dyn Fn(usize) -> f64| (0..arguments[0].len()).map(|row| each(row).max(0.0)).sum::<f64>();
    Ok(match (check, arguments) {
        (Check::Repeats, [text, times]) if text.data_type().is_string() => {
            let (text, times) = (cast(text, &DataType::Utf8View)?, numbers(times)?);
            total(&|row| text.as_string_view().value(row).len() as f64 * times[row])
        }
        (Check::Repeats, [value, times]) => {
            let (times, value_bytes) =
                (numbers(times)?, value.to_data().get_slice_memory_size()? / value.len().max(1));
            total(&|row| times[row]) * value_bytes as f64
        }
        (Check::Replaces, [text, _, replacement, ..]) => {
            let (text, replacement) = (lengths(text)?, lengths(replacement)?);
            total(&|row| text[row] * replacement[row]) / BYTES_PER_MATCH
        }
        (Check::Joins, [items, separator, ..]) if let Some(items) = items.as_list_opt::<i32>() => {
            let separator = lengths(separator)?;
            total(&|row| f64::from(items.value_length(row)) * separator[row])
        }
        (Check::Pads, [value, length, ..]) => {
            let length = numbers(length)?;
            total(&|row| length[row]) * if value.data_type().is_string() { 1.0 } else { ELEMENT_BYTES }
        }
        (Check::Counts, [stop]) => {
            let stop = numbers(stop)?;
            total(&|row| stop[row]) * ELEMENT_BYTES
        }
        (Check::Counts, [start, stop, step @ ..]) => {
            let (start, stop, step) =
                (numbers(start)?, numbers(stop)?, step.first().map(numbers).transpose()?);
            let step =
                |row: usize| step.as_ref().map(|step| step[row]).filter(|step| *step != 0.0).unwrap_or(1.0);
            total(&|row| (stop[row] - start[row]) / step(row)) * ELEMENT_BYTES
        }
        _ => 0.0,
    })
}

fn lengths(texts: &ArrayRef) -> Result<Vec<f64>> {
    Ok(cast(texts, &DataType::Utf8View)?.as_string_view().lengths().map(f64::from).collect())
}

/// Dates, timestamps and intervals are in microseconds. NULL is NaN, which counts for nothing.
fn numbers(array: &ArrayRef) -> Result<Vec<f64>> {
    if let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let micros =
            |months, days, nanos| (f64::from(months) * 30.0 + f64::from(days)) * 864e8 + nanos as f64 / 1e3;
        return Ok(intervals
            .iter()
            .map(|each| each.map_or(f64::NAN, |i| micros(i.months, i.days, i.nanoseconds)))
            .collect());
    }
    let array = match array.data_type().is_temporal() {
        true => cast(&cast(array, &DataType::Timestamp(TimeUnit::Microsecond, None))?, &DataType::Int64)?,
        false => array.clone(),
    };
    let doubles = cast(&array, &DataType::Float64)?;
    Ok(doubles.as_primitive::<Float64Type>().iter().map(|each| each.unwrap_or(f64::NAN)).collect())
}
