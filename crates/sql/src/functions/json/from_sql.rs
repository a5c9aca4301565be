//! A value of any type as the text of a JSON value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use arrow::datatypes::DataType;
use berth_types::{Code, JSON, JSONB, NUMERIC};
use datafusion::error::Result;

use crate::bounds::meter;
use crate::error::wrap;
use crate::functions::datetime::zone;
use crate::functions::items::{Items, lists};
use crate::functions::scalar::Scalar;
use crate::functions::text::print::printed;
use crate::literals::json::quoted;

/// NULL stays NULL. It may be given a zone.
pub const AS_JSON: Scalar = Scalar {
    name: "as_json",
    takes: |kinds| zone::optional(kinds, 1).map(|_| kinds.to_vec()),
    gives: |_| DataType::Utf8View,
    compute: as_json,
};

/// Takes what [`AS_JSON`] gives.
pub const AS_KEY: Scalar = Scalar {
    name: "as_json_key",
    takes: |kinds| matches!(kinds, [text] if text.is_string()).then(|| vec![DataType::Utf8View]),
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let key = |json: Option<&str>| match json {
            Some(text) if text.starts_with('"') => Ok(Some(text.to_owned())),
            Some(text) if !text.starts_with(['[', '{']) => Ok(Some(quoted(text))),
            _ => Err(wrap(Code::InvalidSetting.error("a JSON key must be a scalar, and not NULL"))),
        };
        Ok(Arc::new(arguments[0].as_string_view().iter().map(key).collect::<Result<StringViewArray>>()?))
    },
};

fn as_json(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let (column, kind) = (&arguments[0], arguments[0].data_type());
    if let DataType::List(_) = kind {
        let Items { values, offsets } = Items::of(column);
        let items = lists(offsets, as_json(&[&[values], &arguments[1..]].concat())?, column);
        let array = |items: ArrayRef| {
            format!(
                "[{}]",
                Vec::from_iter(items.as_string_view().iter().map(|item| item.unwrap_or("null"))).join(",")
            )
        };
        return Ok(Arc::new(
            items.as_list::<i32>().iter().map(|items| items.map(array)).collect::<StringViewArray>(),
        ));
    }
    if let Some(rows) = column.as_struct_opt() {
        let fields = rows
            .columns()
            .iter()
            .map(|field| as_json(&[std::slice::from_ref(field), &arguments[1..]].concat()));
        let (names, fields) = (
            Vec::from_iter(rows.column_names().into_iter().map(quoted)),
            fields.collect::<Result<Vec<_>>>()?,
        );
        meter::admit(3 * rows.len() * names.concat().len(), 0.0)?;
        let object = |row| {
            let members = names.iter().zip(&fields).map(|(name, values)| {
                format!(
                    "{name}:{}",
                    if values.is_null(row) { "null" } else { values.as_string_view().value(row) }
                )
            });
            rows.is_valid(row).then(|| format!("{{{}}}", Vec::from_iter(members).join(",")))
        };
        return Ok(Arc::new((0..rows.len()).map(object).collect::<StringViewArray>()));
    }
    let json = |text: &str| match kind {
        DataType::Boolean | &JSON | &JSONB => text.to_owned(),
        _ if (kind.is_numeric() || *kind == NUMERIC)
            && text.ends_with(|last: char| last.is_ascii_digit()) =>
        {
            text.to_owned()
        }
        DataType::Timestamp(_, zone) => {
            // ISO 8601 wants an offset's minutes.
            let has_only_hours =
                zone.is_some() && text.rfind(['+', '-']).is_some_and(|sign| sign + 3 == text.len());
            quoted(&(text.replacen(' ', "T", 1) + if has_only_hours { ":00" } else { "" }))
        }
        _ => quoted(text),
    };
    Ok(Arc::new(
        printed(arguments)?.as_string_view().iter().map(|text| text.map(json)).collect::<StringViewArray>(),
    ))
}
