//! Constants, each with its type.

use arrow::array::AsArray;
use berth_sql::error;
use berth_sql::functions::text::print::printed;
use berth_types::Result;
use datafusion::common::ScalarValue;

use crate::types::{Base, Type};

/// Also says whether it ends in a cast. An instant is written with the offset of UTC.
pub fn constant(value: &ScalarValue, of: Type) -> Result<(String, bool)> {
    if value.is_null() {
        // No cast names these types. What the NULL stands beside has given it its own.
        let has_name = of.base != Base::Record && of.dimensions < 2;
        return Ok(if has_name { (format!("NULL::{}", of.sql()), true) } else { ("NULL".to_owned(), false) });
    }
    let text = text_of(value)?;
    let is_unsigned = text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    let shows_its_type = match of {
        Type::BOOL => true,
        Type::INT4 => is_unsigned,
        Type::INT8 => is_unsigned && text.parse::<i32>().is_err(),
        Type::NUMERIC => is_unsigned && text.contains('.'),
        _ => false,
    };
    Ok(match shows_its_type {
        true => (text, false),
        false => (format!("{}::{}", quoted(value)?, of.sql()), true),
    })
}

/// Without its type.
pub fn quoted(value: &ScalarValue) -> Result<String> {
    Ok(format!("'{}'", text_of(value)?.replace('\'', "''")))
}

fn text_of(value: &ScalarValue) -> Result<String> {
    let texts = value.to_array().and_then(|values| printed(&[values])).map_err(error)?;
    Ok(texts.as_string_view().value(0).to_owned())
}
