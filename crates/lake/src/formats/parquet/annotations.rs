//! Which of Parquet's logical and converted types are read. The library gives any other as the bytes or the struct that
//! encode it, so only those that are listed here pass.

use parquet::basic::{ConvertedType, LogicalType, Repetition};
use parquet::schema::types::Type;
use serde_json::Value;

use super::footer::{Footer, is_interval};
use super::written::UNKNOWN_TYPE;

/// The name of a type that the column has at any depth, and that is not read.
pub fn unread_type(footer: &Footer, position: usize) -> Option<String> {
    let column = &footer.declared[position];
    if is_interval(column) && column.get_basic_info().repetition() != Repetition::REPEATED {
        return None;
    }
    // Spark 4.0 names a variant only in its own schema.
    let is_sparks_variant = || has_variant(&footer.sparks_type(position, "\"variant\""));
    let unknown_to_arrow =
        || footer.written.as_ref()?.fields().get(position)?.metadata().get(UNKNOWN_TYPE).cloned();
    unread_in(column).or_else(unknown_to_arrow).or_else(|| is_sparks_variant().then(|| "VARIANT".into()))
}

fn unread_in(part: &Type) -> Option<String> {
    use {ConvertedType as Old, LogicalType as New};
    let info = part.get_basic_info();
    let name = match (info.logical_type_ref(), info.converted_type()) {
        (Some(New::List | New::Map), _) | (None, Old::NONE | Old::LIST | Old::MAP | Old::MAP_KEY_VALUE)
            if part.is_group() =>
        {
            return part.get_fields().iter().find_map(|it| unread_in(it));
        }
        (Some(New::String | New::Enum | New::Json | New::Uuid | New::Unknown), _)
        | (Some(New::Integer(_) | New::Decimal(_) | New::Float16), _)
        | (Some(New::Date | New::Time(_) | New::Timestamp(_)), _)
        | (None, Old::NONE | Old::UTF8 | Old::ENUM | Old::JSON | Old::DECIMAL | Old::DATE)
        | (None, Old::INT_8 | Old::INT_16 | Old::INT_32 | Old::INT_64)
        | (None, Old::UINT_8 | Old::UINT_16 | Old::UINT_32 | Old::UINT_64)
        | (None, Old::TIME_MILLIS | Old::TIME_MICROS | Old::TIMESTAMP_MILLIS | Old::TIMESTAMP_MICROS)
            if part.is_primitive() =>
        {
            return None;
        }
        (Some(New::_Unknown { field_id }), _) => format!("number {field_id}"),
        (Some(logical), _) => format!("{logical:?}").split('(').next().unwrap_or_default().to_uppercase(),
        (None, Old::INTERVAL) => "INTERVAL inside another value".into(),
        (None, converted) => converted.to_string(),
    };
    Some(name)
}

/// Of a type in Spark's schema.
fn has_variant(kind: &Value) -> bool {
    match kind {
        Value::Array(fields) => fields.iter().any(has_variant),
        Value::Object(kind) => ["type", "fields", "elementType", "valueType"]
            .iter()
            .filter_map(|key| kind.get(*key))
            .any(has_variant),
        name => name == "variant",
    }
}
