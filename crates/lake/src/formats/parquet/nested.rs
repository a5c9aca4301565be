//! Structs, maps, and lists of those, as JSON.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{Array, ArrayRef, AsArray, LargeStringBuilder, StringArray, make_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use berth_sql::functions::text::print::printed;
use serde_json::value::RawValue;

use crate::formats::BadRow;
use crate::formats::json_lines::unquoted;

/// A leaf of `LargeUtf8` is JSON already.
pub fn as_json(values: &ArrayRef) -> Result<ArrayRef> {
    let values = &with_keys_as_text(values)?;
    let field = Arc::new(Field::new("", values.data_type().clone(), true));
    let options =
        EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(Lossless));
    let mut encoder = make_encoder(&field, values, &options).map_err(|error| match error {
        ArrowError::CastError(_) => BadRow::of(error.into()),
        _ => error.into(),
    })?;
    let (mut texts, mut json) = (LargeStringBuilder::new(), Vec::new());
    for row in 0..values.len() {
        json.clear();
        if !encoder.is_null(row) {
            encoder.encode(row, &mut json);
        }
        texts.append_option(Some(str::from_utf8(&json)?).filter(|json| !json.is_empty()));
    }
    Ok(Arc::new(texts.finish()))
}

fn has_other_keys(kind: &DataType) -> bool {
    match kind {
        DataType::List(item) => has_other_keys(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|it| has_other_keys(it.data_type())),
        DataType::Map(entries, _) => {
            matches!(entries.data_type(), DataType::Struct(pair) if !pair[0].data_type().is_string())
                || has_other_keys(entries.data_type())
        }
        _ => false,
    }
}

/// An object has no other keys. Each is as JSON would write that value.
fn with_keys_as_text(values: &ArrayRef) -> Result<ArrayRef> {
    if !has_other_keys(values.data_type()) {
        return Ok(values.clone());
    }
    let values = map_parts(values, &mut with_keys_as_text)?;
    if values.as_map_opt().is_none_or(|map| map.key_type().is_string()) {
        return Ok(values);
    }
    let keys = as_json(values.as_map().keys())?;
    let keys = keys.as_string::<i64>().iter().map(|json| json.map(unquoted).transpose());
    let mut keys = Some(Arc::new(keys.collect::<Result<StringArray, _>>()?) as ArrayRef);
    map_parts(&values, &mut |entries| map_parts(entries, &mut |part| Ok(keys.take().unwrap_or(part.clone()))))
}

/// The same shape around what `change` makes of each plain part. Those come in the order of Parquet's leaves.
pub fn map_leaves(
    values: &ArrayRef,
    change: &mut dyn FnMut(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    if has_parts(values) { map_parts(values, &mut |part| map_leaves(part, change)) } else { change(values) }
}

fn has_parts(values: &ArrayRef) -> bool {
    matches!(values.data_type(), DataType::List(_) | DataType::Map(..) | DataType::Struct(_))
}

/// The same for only those that lie directly in it, if any.
fn map_parts(values: &ArrayRef, change: &mut dyn FnMut(&ArrayRef) -> Result<ArrayRef>) -> Result<ArrayRef> {
    if !has_parts(values) {
        return Ok(values.clone());
    }
    let data = values.to_data();
    let parts = data.child_data().iter().map(|part| Ok(change(&make_array(part.clone()))?.to_data()));
    let parts = parts.collect::<Result<Vec<_>>>()?;
    let retyped = |(at, field): (usize, &FieldRef)| {
        Arc::new(field.as_ref().clone().with_data_type(parts[at].data_type().clone()))
    };
    let kind = match values.data_type() {
        DataType::List(item) => DataType::List(retyped((0, item))),
        DataType::Map(entries, is_sorted) => DataType::Map(retyped((0, entries)), *is_sorted),
        _ => DataType::Struct(values.as_struct().fields().iter().enumerate().map(retyped).collect()),
    };
    Ok(make_array(data.into_builder().data_type(kind).child_data(parts).build()?))
}

/// For UUIDs and the labels of an enum, which JSON would have in hexadecimal as any other bytes.
pub fn bytes_as_text(values: &ArrayRef) -> Result<ArrayRef> {
    match values.data_type() {
        DataType::FixedSizeBinary(16) => Ok(printed(std::slice::from_ref(values))?),
        DataType::Binary => Ok(Arc::new(StringArray::try_from_binary(values.as_binary().clone())?)),
        _ => Ok(values.clone()),
    }
}

/// For the types of which the library would write some values as `null`, as the text of an error, or in quotes.
#[derive(Debug)]
struct Lossless;

/// The JSON of each value.
struct Printed(Vec<String>);

impl EncoderFactory for Lossless {
    fn make_default_encoder<'a>(
        &self,
        _: &'a FieldRef,
        values: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let kind = values.data_type();
        if let Some(documents) = values.as_string_opt::<i64>() {
            let json = |text: Option<&str>| {
                let json = serde_json::from_str::<&RawValue>(text.unwrap_or("null"));
                json.map(|it| it.get().into())
                    .map_err(|it| ArrowError::CastError(format!("invalid JSON: {it}")))
            };
            let printed = Printed(documents.iter().map(json).collect::<Result<_, _>>()?);
            return Ok(Some(NullableEncoder::new(Box::new(printed), values.nulls().cloned())));
        }
        if let DataType::Duration(_) = kind {
            let strictly = CastOptions { safe: false, ..CastOptions::default() };
            let too_long = || ArrowError::CastError("a duration is out of range".into());
            let us = cast_with_options(values, &DataType::Duration(TimeUnit::Microsecond), &strictly);
            let us = us.ok().filter(|it| it.null_count() == values.null_count()).ok_or_else(too_long)?;
            let texts = printed(&[us]).map_err(|_| too_long())?;
            let quoted = texts.as_string_view().iter().map(|it| format!("\"{}\"", it.unwrap_or_default()));
            return Ok(Some(NullableEncoder::new(
                Box::new(Printed(quoted.collect())),
                values.nulls().cloned(),
            )));
        }
        if !kind.is_floating() && !kind.is_temporal() {
            return Ok(None);
        }
        let formatter = ArrayFormatter::try_new(values, &FormatOptions::new())?;
        // As PostgreSQL's `to_jsonb` writes them.
        let json = |row| {
            formatter.value(row).try_to_string().map(|text| match text.as_str() {
                "inf" | "-inf" => format!("\"{}\"", text.replace("inf", "Infinity")),
                _ if kind.is_floating() && text != "NaN" => text,
                _ => format!("\"{text}\""),
            })
        };
        let printed = Printed((0..values.len()).map(json).collect::<Result<_, _>>()?);
        Ok(Some(NullableEncoder::new(Box::new(printed), values.nulls().cloned())))
    }
}

impl Encoder for Printed {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(self.0[row].as_bytes());
    }
}
