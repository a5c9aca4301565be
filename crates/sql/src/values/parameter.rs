//! A bound parameter's bytes to a value.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, StringViewArray};
use arrow::datatypes::DataType;
use berth_types::{Code, Error, JSON, JSONB, NUMERIC, Result, UTC};
use bytes::Buf;
use datafusion::scalar::ScalarValue;
use postgres_types::{Kind, Type};

use super::types::{arrow_type, item_type};
use super::{DAY_US, EPOCH_DAYS, EPOCH_US, Form, JSONB_VERSION, numeric, utf8};
use crate::functions::datetime::long_times::exactly;
use crate::functions::number::casts::convert;
use crate::functions::text::array_text::{self, ITEMS_MAX};
use crate::functions::text::bytea;
use crate::literals::{self, Interval, Qualifier, Zone};
use crate::numeric::forms;

/// A `timestamptz` in text without an offset is in `zone`.
pub fn parameter(pg: &Type, bytes: Option<&[u8]>, form: Form, zone: &Zone) -> Result<ScalarValue> {
    let unsupported = || Code::Unsupported.error(format!("a parameter of type {pg} is not supported"));
    let data_type = arrow_type(pg).ok_or_else(unsupported)?;
    let Some(bytes) = bytes else {
        return ScalarValue::try_new_null(&data_type).map_err(crate::error);
    };
    if let Some(item) = item_type(pg) {
        return array(&item, bytes, form, zone);
    }
    match (form, data_type) {
        (Form::Binary, JSONB) => {
            from_text(pg, utf8(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(|| malformed(pg))?)?, zone)
        }
        (Form::Text, _) | (Form::Binary, DataType::Utf8View | JSON) => from_text(pg, utf8(bytes)?, zone),
        (Form::Binary, NUMERIC) => {
            from_text(pg, &numeric::to_text(bytes).ok_or_else(|| malformed(pg))?, zone)
        }
        (Form::Binary, _) => fixed_width(pg, bytes).ok_or_else(|| malformed(pg)),
    }
}

/// About the most memory that it takes to read these bytes as a value, and to print that. Charge it first: the items of
/// an array or of `jsonb` take many times their text.
pub fn reading_bytes(pg: &Type, bytes: &[u8], form: Form) -> usize {
    const COPIES: usize = 3;
    const ITEM_BYTES: usize = 192;
    let jsonb = |is_quoted| {
        let (text_bytes, parts_bytes) = literals::json::sizes_to_normalise(bytes, is_quoted);
        COPIES * text_bytes + parts_bytes
    };
    match pg.kind() {
        Kind::Array(item) => {
            let items = match form {
                Form::Text => bytes.iter().filter(|byte| **byte == b',').count() + 1,
                Form::Binary => {
                    bytes.get(12..).and_then(|mut rest| rest.try_get_u32().ok()).unwrap_or(0) as usize
                }
            };
            let texts = if *item == Type::JSONB { jsonb(true) } else { COPIES * bytes.len() };
            let digits = if *item == Type::NUMERIC { implied_digits_of_items(bytes, form) } else { 0 };
            texts + COPIES * digits + ITEM_BYTES * items.min(ITEMS_MAX).min(bytes.len())
        }
        _ if *pg == Type::JSONB => jsonb(false),
        _ if *pg == Type::BYTEA || *pg == Type::JSON => COPIES * bytes.len(),
        _ if *pg == Type::NUMERIC => bytes.len() + COPIES * implied_digits(bytes, form),
        _ => bytes.len(),
    }
}

/// At most how many digits a numeric has beyond those that are sent: `1e100000` is written out in full.
fn implied_digits(bytes: &[u8], form: Form) -> usize {
    /// A numeric with more is refused before it is made.
    const DIGITS_MAX: usize = 1 << 17;
    match (form, bytes) {
        (Form::Binary, [_, _, w1, w2, _, _, s1, s2, ..]) => {
            4 * i16::from_be_bytes([*w1, *w2]).max(0) as usize + usize::from(u16::from_be_bytes([*s1, *s2]))
        }
        (Form::Binary, _) => 0,
        (Form::Text, _) => {
            let exponent = |rest: &[u8]| {
                let digits = rest
                    .iter()
                    .skip_while(|byte| b"+-".contains(byte))
                    .take_while(|byte| byte.is_ascii_digit());
                digits.fold(0, |number, digit| DIGITS_MAX.min(10 * number + usize::from(digit - b'0')))
            };
            bytes.split(|byte| matches!(byte, b'e' | b'E')).skip(1).map(exponent).sum()
        }
    }
}

fn implied_digits_of_items(bytes: &[u8], form: Form) -> usize {
    const HEADER_BYTES: usize = 20;
    if form == Form::Text {
        return implied_digits(&Vec::from_iter(bytes.iter().copied().filter(|byte| *byte != b'\\')), form);
    }
    let mut rest = bytes.get(HEADER_BYTES..).unwrap_or_default();
    let next = || rest.try_get_i32().ok().and_then(|length| rest.split_off(..length.max(0) as usize));
    std::iter::from_fn(next).map(|item| implied_digits(item, form)).sum()
}

/// A column of values in binary form. Numerics come as text, since each has its own scale. An error has its row.
pub fn from_binary(pg: &Type, values: &BinaryArray) -> Result<ArrayRef, (usize, Error)> {
    let rows = values.iter().enumerate();
    if [Type::TEXT, Type::NUMERIC].contains(pg) {
        let text = |bytes| match *pg {
            Type::TEXT => utf8(bytes).map(Cow::from),
            _ => numeric::to_text(bytes).map(Cow::from).ok_or_else(|| malformed(pg)),
        };
        let texts = rows.map(|(row, bytes)| bytes.map(text).transpose().map_err(|error| (row, error)));
        return Ok(Arc::new(texts.collect::<Result<StringViewArray, _>>()?));
    }
    let kind = arrow_type(pg).ok_or_else(|| (0, malformed(pg)))?;
    let value = |bytes| match parameter(pg, bytes, Form::Binary, &Zone::default())? {
        value if value.data_type() == kind => Ok(value),
        fixed => fixed
            .to_array()
            .and_then(|it| ScalarValue::try_from_array(&convert(&it, &kind)?, 0))
            .map_err(crate::error),
    };
    let values =
        rows.map(|(row, bytes)| value(bytes).map_err(|error| (row, error))).collect::<Result<Vec<_>, _>>()?;
    ScalarValue::iter_to_array(values).map_err(|cause| (0, crate::error(cause)))
}

fn malformed(pg: &Type) -> Error {
    Code::InvalidData.error(format!("malformed or out-of-range value of type {pg}"))
}

fn from_text(pg: &Type, value: &str, zone: &Zone) -> Result<ScalarValue> {
    Ok(match *pg {
        Type::BOOL => literals::boolean(value)?.into(),
        Type::INT2 => literals::integer::<i16>("smallint", value)?.into(),
        Type::INT4 => literals::integer::<i32>("integer", value)?.into(),
        Type::INT8 | Type::OID => literals::integer::<i64>("bigint", value)?.into(),
        Type::FLOAT4 => literals::float::<f32>("real", value)?.into(),
        Type::FLOAT8 => literals::float::<f64>("double precision", value)?.into(),
        Type::NUMERIC => literals::exact(value)?,
        Type::BYTEA => ScalarValue::Binary(Some(bytea::read(value)?)),
        Type::UUID => ScalarValue::FixedSizeBinary(16, Some(literals::uuid(value)?.into())),
        Type::JSON => ScalarValue::LargeUtf8(Some(literals::json::checked(value).map(|_| value.into())?)),
        Type::JSONB => ScalarValue::LargeBinary(Some(literals::json::normalised(value, false)?.into())),
        Type::DATE => ScalarValue::Date32(Some(literals::date(value)?)),
        Type::TIME => ScalarValue::Time64Microsecond(Some(literals::time(value)?)),
        Type::TIMESTAMP => timestamp(pg, literals::timestamp(value)?),
        Type::TIMESTAMPTZ => timestamp(pg, literals::timestamptz(value, zone)?),
        Type::INTERVAL => {
            ScalarValue::IntervalMonthDayNano(Some(exactly(literals::interval(value, Qualifier::NONE)?)?))
        }
        _ => ScalarValue::Utf8View(Some(value.to_owned())),
    })
}

fn fixed_width(pg: &Type, bytes: &[u8]) -> Option<ScalarValue> {
    let int4 = || bytes.try_into().ok().map(i32::from_be_bytes);
    let int8 = || bytes.try_into().ok().map(i64::from_be_bytes);
    Some(match *pg {
        Type::BOOL => (u8::from_be_bytes(bytes.try_into().ok()?) != 0).into(),
        Type::INT2 => i16::from_be_bytes(bytes.try_into().ok()?).into(),
        Type::INT4 => int4()?.into(),
        Type::INT8 => int8()?.into(),
        Type::OID => i64::from(int4()? as u32).into(),
        Type::FLOAT4 => f32::from_bits(int4()? as u32).into(),
        Type::FLOAT8 => f64::from_bits(int8()? as u64).into(),
        Type::BYTEA => ScalarValue::Binary(Some(bytes.to_vec())),
        Type::UUID if bytes.len() == 16 => ScalarValue::FixedSizeBinary(16, Some(bytes.to_vec())),
        Type::DATE => ScalarValue::Date32(Some(
            int4()?.checked_add(EPOCH_DAYS).filter(|days| literals::is_date((*days).into()))?,
        )),
        Type::TIME => ScalarValue::Time64Microsecond(Some(int8().filter(|us| (0..=DAY_US).contains(us))?)),
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let is_valid = |us: &i64| literals::is_timestamp(*us, *pg == Type::TIMESTAMPTZ);
            timestamp(pg, int8()?.checked_add(EPOCH_US).filter(is_valid)?)
        }
        Type::INTERVAL if bytes.len() == 16 => {
            let mut fields = bytes;
            let (us, days, months) = (fields.get_i64(), fields.get_i32(), fields.get_i32());
            ScalarValue::IntervalMonthDayNano(Some(exactly(Interval { months, days, us }).ok()?))
        }
        _ => return None,
    })
}

fn timestamp(pg: &Type, micros: i64) -> ScalarValue {
    ScalarValue::TimestampMicrosecond(Some(micros), (*pg == Type::TIMESTAMPTZ).then(|| UTC.into()))
}

fn array(item: &Type, bytes: &[u8], form: Form, zone: &Zone) -> Result<ScalarValue> {
    let items = match form {
        Form::Text => array_text::items(utf8(bytes)?),
        Form::Binary => binary_items(bytes),
    };
    let items = items.ok_or_else(|| {
        Code::InvalidData
            .error(format!("malformed array: it must have one dimension, of {ITEMS_MAX} items at most"))
    })?;
    if form == Form::Binary && items.iter().any(Option::is_some) {
        check_item_type(item, bytes)?;
    }
    let values = items
        .iter()
        .map(|bytes| parameter(item, bytes.as_deref(), form, zone))
        .collect::<Result<Vec<_>>>()?;
    if *item != Type::NUMERIC {
        let kind = parameter(item, None, form, zone)?.data_type();
        return Ok(ScalarValue::List(ScalarValue::new_list_nullable(&values, &kind)));
    }
    list_of_numerics(&values)
}

/// Of values of one type, and at least one.
pub fn list(values: Vec<ScalarValue>) -> Result<ScalarValue> {
    let kind = values[0].data_type();
    match values.iter().all(|value| value.data_type() == kind) {
        true => Ok(ScalarValue::List(ScalarValue::new_list_nullable(&values, &kind))),
        false => list_of_numerics(&values),
    }
}

fn list_of_numerics(values: &[ScalarValue]) -> Result<ScalarValue> {
    let forms = Vec::from_iter(values.iter().filter(|value| !value.is_null()).map(ScalarValue::data_type));
    let kind = forms::common(&forms);
    let values = values.iter().map(|value| forms::constant_in(value, &kind)).collect::<Option<Vec<_>>>();
    let values = values.ok_or_else(|| Code::DatatypeMismatch.error("the items of a list differ in type"))?;
    Ok(ScalarValue::List(ScalarValue::new_list_nullable(&values, &kind)))
}

/// A binary array names the type of its items, whose bytes would be nonsense in another. All kinds of text are alike.
fn check_item_type(expected: &Type, array: &[u8]) -> Result<()> {
    let named = array.get(8..).and_then(|mut rest| Type::from_oid(rest.try_get_u32().ok()?));
    match named.filter(|named| *named != Type::UNKNOWN && arrow_type(named) != arrow_type(expected)) {
        Some(named) => Err(Code::DatatypeMismatch
            .error(format!("binary data has array element type {named} instead of expected {expected}"))),
        None => Ok(()),
    }
}

fn binary_items(mut bytes: &[u8]) -> Option<Vec<Option<Vec<u8>>>> {
    let dimensions = bytes.try_get_i32().ok()?;
    let _flags_and_type = bytes.try_get_u64().ok()?;
    if dimensions != 1 {
        return (dimensions == 0).then(Vec::new);
    }
    let count = bytes.try_get_u32().ok().filter(|count| *count as usize <= ITEMS_MAX)?;
    let _lower_bound = bytes.try_get_i32().ok()?;
    let mut item = || match usize::try_from(bytes.try_get_i32().ok()?) {
        Ok(len) => bytes.split_off(..len).map(|item| Some(item.to_vec())),
        Err(_) => Some(None),
    };
    (0..count).map(|_| item()).collect()
}
