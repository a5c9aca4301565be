//! Writes a column's values in PostgreSQL's text or binary form.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StringViewArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::*;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use berth_types::{Code, Error, JSON, JSONB, NUMERIC, Result, UUID};
use bytes::BufMut;
use postgres_types::{Kind, Type};

use super::types::{canonical, pg_type};
use super::{DAY_US, EPOCH_DAYS, EPOCH_US, Form, JSONB_VERSION, numeric};
use crate::functions::datetime::long_times::unpacked;
use crate::functions::number::column::Numerics;
use crate::functions::text::array_text;
use crate::functions::text::print::{
    clock, date, decimal, decimal128, double, duration, integer, interval, printed, real, show, timestamp,
    timestamptz,
};
use crate::literals::{Interval, Zone};

type WriteValue = Box<dyn Fn(usize, &mut Vec<u8>) + Send + Sync>;

/// The type is looked at once for each batch, not for each value.
pub struct Encoder {
    column: ArrayRef,
    write: WriteValue,
}

impl Encoder {
    /// A `timestamptz` in text is shown in `zone`.
    pub fn new(column: &ArrayRef, form: Form, zone: &Zone) -> Result<Encoder> {
        Encoder::of_type(column, &pg_type(column.data_type()), form, zone)
    }

    /// For one of the types that share an Arrow type, as `oid` and `bigint` do.
    pub fn of_type(column: &ArrayRef, pg: &Type, form: Form, zone: &Zone) -> Result<Encoder> {
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        let column = super::unpacked_texts(column).map_err(unsendable)?;
        let column =
            cast_with_options(&column, &canonical(column.data_type()), &strict).map_err(unsendable)?;
        let write = match form {
            Form::Text => text_form(&column, zone)?,
            Form::Binary if *pg == Type::OID => each::<Int64Type>(&column, |id, out| out.put_u32(id as u32)),
            Form::Binary if let Kind::Array(item) = pg.kind() => binary_array(&column, item, zone)?,
            Form::Binary => binary_form(&column, zone)?,
        };
        Ok(Encoder { column, write })
    }

    /// The value, written to `buffer`, or None for NULL.
    pub fn value<'a>(&self, row: usize, buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        if self.column.is_null(row) {
            return None;
        }
        buffer.clear();
        (self.write)(row, buffer);
        Some(buffer)
    }

    /// The value after its length, which is -1 for NULL.
    pub fn write_field(&self, row: usize, out: &mut Vec<u8>) {
        let start = out.len();
        out.put_i32(-1);
        if !self.column.is_null(row) {
            (self.write)(row, out);
            let len = (out.len() - start - 4) as u32;
            out[start..start + 4].copy_from_slice(&len.to_be_bytes());
        }
    }
}

fn unsendable(error: ArrowError) -> Error {
    Code::OutOfRange.error(format!("a value does not fit its PostgreSQL type: {error}"))
}

fn each<T: ArrowPrimitiveType>(
    column: &ArrayRef,
    write: impl Fn(T::Native, &mut Vec<u8>) + Send + Sync + 'static,
) -> WriteValue {
    let values = column.as_primitive::<T>().values().clone();
    Box::new(move |row, out| write(values[row], out))
}

fn text_form(column: &ArrayRef, zone: &Zone) -> Result<WriteValue> {
    Ok(match column.data_type().clone() {
        DataType::Boolean => {
            let values = column.as_boolean().clone();
            Box::new(move |row, out| out.push(if values.value(row) { b't' } else { b'f' }))
        }
        DataType::Int16 => each::<Int16Type>(column, integer),
        DataType::Int32 => each::<Int32Type>(column, integer),
        DataType::Int64 => each::<Int64Type>(column, integer),
        DataType::Float32 => each::<Float32Type>(column, real),
        DataType::Float64 => each::<Float64Type>(column, double),
        DataType::Decimal128(_, scale) => {
            each::<Decimal128Type>(column, move |value, out| decimal128(value, scale, out))
        }
        NUMERIC => {
            let values = column.as_binary_view().clone();
            Box::new(move |row, out| {
                Numerics::Variable(&values).get(row).iter().for_each(|value| value.write(out))
            })
        }
        DataType::Decimal256(_, scale) => {
            each::<Decimal256Type>(column, move |value, out| decimal(value, scale, out))
        }
        UUID | JSON | JSONB => {
            text_form(&printed(std::slice::from_ref(column)).map_err(crate::error)?, zone)?
        }
        DataType::Binary => {
            let values = column.as_binary::<i32>().clone();
            Box::new(move |row, out| {
                out.extend(b"\\x");
                values.value(row).iter().for_each(|byte| show(format_args!("{byte:02x}"), out));
            })
        }
        DataType::Date32 => each::<Date32Type>(column, date),
        DataType::Time64(_) => each::<Time64MicrosecondType>(column, |us, out| clock(us.unsigned_abs(), out)),
        DataType::Timestamp(_, None) => each::<TimestampMicrosecondType>(column, timestamp),
        DataType::Timestamp(..) => {
            let zone = zone.clone();
            each::<TimestampMicrosecondType>(column, move |us, out| timestamptz(us, &zone, out))
        }
        DataType::Interval(_) => each::<IntervalMonthDayNanoType>(column, interval),
        DataType::Duration(_) => each::<DurationMicrosecondType>(column, duration),
        DataType::List(_) => text_array(column, zone)?,
        DataType::Struct(_) => {
            let arguments = [column.clone(), crate::functions::datetime::zone::column(zone)];
            text_form(&printed(&arguments).map_err(crate::error)?, zone)?
        }
        _ => {
            let values = strings(column)?;
            Box::new(move |row, out| out.extend(values.value(row).as_bytes()))
        }
    })
}

fn binary_form(column: &ArrayRef, zone: &Zone) -> Result<WriteValue> {
    let put_interval = |months: i32, days: i32, us: i64, out: &mut Vec<u8>| {
        out.put_i64(us);
        out.put_i32(days);
        out.put_i32(months);
    };
    Ok(match column.data_type() {
        DataType::Boolean => {
            let values = column.as_boolean().clone();
            Box::new(move |row, out| out.push(values.value(row).into()))
        }
        DataType::Int16 => each::<Int16Type>(column, |value, out| out.put_i16(value)),
        DataType::Int32 => each::<Int32Type>(column, |value, out| out.put_i32(value)),
        DataType::Int64 => each::<Int64Type>(column, |value, out| out.put_i64(value)),
        DataType::Float32 => each::<Float32Type>(column, |value, out| out.put_f32(value)),
        DataType::Float64 => each::<Float64Type>(column, |value, out| out.put_f64(value)),
        DataType::Decimal128(..) | DataType::Decimal256(..) | &NUMERIC => {
            let text = text_form(column, zone)?;
            Box::new(move |row, out| {
                let mut digits = Vec::new();
                text(row, &mut digits);
                numeric::to_binary(&String::from_utf8_lossy(&digits), out);
            })
        }
        DataType::Binary => {
            let values = column.as_binary::<i32>().clone();
            Box::new(move |row, out| out.extend(values.value(row)))
        }
        &UUID => {
            let values = column.as_fixed_size_binary().clone();
            Box::new(move |row, out| out.extend(values.value(row)))
        }
        &JSONB => {
            let text = text_form(column, zone)?;
            Box::new(move |row, out| {
                out.push(JSONB_VERSION);
                text(row, out)
            })
        }
        // What is too early for PostgreSQL's range becomes its -infinity.
        DataType::Date32 => {
            each::<Date32Type>(column, |days, out| out.put_i32(days.saturating_sub(EPOCH_DAYS)))
        }
        DataType::Time64(_) => each::<Time64MicrosecondType>(column, |us, out| out.put_i64(us)),
        DataType::Timestamp(..) => {
            each::<TimestampMicrosecondType>(column, |us, out| out.put_i64(us.saturating_sub(EPOCH_US)))
        }
        DataType::Interval(_) => each::<IntervalMonthDayNanoType>(column, move |value, out| {
            let Interval { months, days, us } = unpacked(value);
            put_interval(months, days, us, out)
        }),
        DataType::Duration(_) => each::<DurationMicrosecondType>(column, move |us, out| {
            put_interval(0, (us / DAY_US) as i32, us % DAY_US, out)
        }),
        _ => text_form(column, zone)?,
    })
}

fn strings(column: &ArrayRef) -> Result<StringViewArray> {
    if let Some(strings) = column.as_string_view_opt() {
        return Ok(strings.clone());
    }
    let formatter = ArrayFormatter::try_new(column, &FormatOptions::default()).map_err(unsendable)?;
    (0..column.len()).map(|row| formatter.value(row).try_to_string().map(Some).map_err(unsendable)).collect()
}

/// A column of arrays of any number of dimensions.
struct Arrays {
    /// From the outermost in.
    levels: Vec<ListArray>,
    elements: Encoder,
}

impl Arrays {
    fn new(column: &ArrayRef, item: &Type, form: Form, zone: &Zone) -> Result<Arrays> {
        let inner = |lists: &ListArray| lists.values().as_list_opt().cloned();
        let levels: Vec<ListArray> = std::iter::successors(Some(column.as_list().clone()), inner).collect();
        let elements = Encoder::of_type(levels[levels.len() - 1].values(), item, form, zone)?;
        let arrays = Arrays { levels, elements };
        let is_ragged = |row| column.is_valid(row) && arrays.shape(row).is_none();
        if arrays.levels.len() > 1 && (0..column.len()).any(is_ragged) {
            return Err(Code::Unsupported.error(
                "not supported: an array of arrays that differ in length, or are NULL; cast those to text",
            ));
        }
        Ok(arrays)
    }

    /// The length of each dimension, and the places of the elements. `None` if its rows are not all alike.
    fn shape(&self, row: usize) -> Option<(Vec<usize>, Range<usize>)> {
        let (mut lengths, mut places) = (Vec::new(), row..row + 1);
        for lists in &self.levels {
            let length = lists.value_length(places.start);
            if places.clone().any(|at| lists.is_null(at) || lists.value_length(at) != length) {
                return None;
            }
            places = lists.offsets()[places.start] as usize..lists.offsets()[places.end] as usize;
            if places.is_empty() {
                return Some((Vec::new(), places));
            }
            lengths.push(length as usize);
        }
        Some((lengths, places))
    }

    fn write_text(
        &self,
        lengths: &[usize],
        places: &mut Range<usize>,
        buffer: &mut Vec<u8>,
        out: &mut Vec<u8>,
    ) {
        out.push(b'{');
        for position in 0..lengths.first().copied().unwrap_or(0) {
            out.extend((position > 0).then_some(b','));
            if lengths.len() > 1 {
                self.write_text(&lengths[1..], places, buffer, out);
                continue;
            }
            match places.next().and_then(|place| self.elements.value(place, buffer)) {
                Some(value) => array_text::write_item(value, out),
                None => out.extend(b"NULL"),
            }
        }
        out.push(b'}');
    }
}

fn text_array(column: &ArrayRef, zone: &Zone) -> Result<WriteValue> {
    let arrays = Arrays::new(column, &Type::TEXT, Form::Text, zone)?;
    Ok(Box::new(move |row, out| {
        let (lengths, mut places) = arrays.shape(row).expect("all shapes were checked");
        arrays.write_text(&lengths, &mut places, &mut Vec::new(), out);
    }))
}

fn binary_array(column: &ArrayRef, item: &Type, zone: &Zone) -> Result<WriteValue> {
    let (arrays, element_type) = (Arrays::new(column, item, Form::Binary, zone)?, item.clone());
    Ok(Box::new(move |row, out| {
        let (lengths, places) = arrays.shape(row).expect("all shapes were checked");
        let has_nulls = places.clone().any(|place| arrays.elements.column.is_null(place));
        out.put_i32(lengths.len() as i32);
        out.put_i32(has_nulls.into());
        out.put_u32(element_type.oid());
        for length in lengths {
            let lower_bound = 1;
            out.put_i32(length as i32);
            out.put_i32(lower_bound);
        }
        places.for_each(|place| arrays.elements.write_field(place, out));
    }))
}

#[cfg(test)]
mod tests {
    use datafusion::scalar::ScalarValue;
    use postgres_types::Type;

    use super::*;
    use crate::values::parameter;

    fn encoded(value: &ScalarValue, form: Form) -> Vec<u8> {
        Encoder::new(&value.to_array().unwrap(), form, &Zone::default())
            .unwrap()
            .value(0, &mut Vec::new())
            .unwrap()
            .to_vec()
    }

    /// Each text is as PostgreSQL prints it.
    #[test]
    fn values_come_back_as_they_were_sent_in_both_formats() {
        let cases = [
            (Type::BOOL, &["t", "f"][..]),
            (Type::INT8, &["-9223372036854775808"]),
            (Type::FLOAT4, &["0.1", "1e+06", "-Infinity"]),
            (Type::FLOAT8, &["0", "0.0001", "1.5e-05", "123456789012345", "1e+100", "NaN"]),
            (Type::NUMERIC, &["0", "-0.05", "12.300", "99999999999999999999999999999999999999"]),
            (Type::NUMERIC, &["NaN", "-Infinity", "0.0000000000000000000000000000000000000000120"]),
            (Type::NUMERIC_ARRAY, &["{1.0,NULL,2.50}", "{1.5,10.0}"]),
            (Type::BYTEA, &["\\x00ff"]),
            (Type::DATE, &["0001-01-01", "2026-02-28", "12026-01-01"]),
            (Type::TIME, &["23:59:59.5"]),
            (Type::TIMESTAMP, &["1969-12-31 23:59:59.999999"]),
            (Type::TIMESTAMPTZ, &["2026-01-01 00:00:10+00"]),
            (Type::INTERVAL, &["00:00:00", "1 year 2 mons", "-1 days +02:03:04.5", "1 day -100:00:00"]),
            (Type::INT4_ARRAY, &["{}", "{1,NULL}"]),
            (Type::TEXT_ARRAY, &[r#"{a,"","null",NULL,"b \"c\\",é}"#]),
        ];
        for (pg, texts) in cases {
            for text in texts {
                let value = parameter(&pg, Some(text.as_bytes()), Form::Text, &Zone::default()).unwrap();
                assert_eq!(pg_type(&value.data_type()), pg);
                let value =
                    parameter(&pg, Some(&encoded(&value, Form::Binary)), Form::Binary, &Zone::default())
                        .unwrap();
                assert_eq!(String::from_utf8(encoded(&value, Form::Text)).unwrap(), *text);
            }
        }
    }

    #[test]
    fn an_unsigned_value_past_bigint_is_an_error() {
        assert!(
            Encoder::new(&ScalarValue::from(u64::MAX).to_array().unwrap(), Form::Text, &Zone::default())
                .is_err()
        );
    }
}
