//! PostgreSQL's text and binary forms of values, to and from Arrow.

mod dictionaries;
mod encode;
mod numeric;
mod parameter;
mod portable;
mod stored;
mod type_names;
mod types;

use berth_types::{Code, Result};

pub(crate) use dictionaries::unpacked_texts;
pub use encode::Encoder;
pub use parameter::{from_binary, list, parameter, reading_bytes};
pub use portable::{portable, portable_type};
pub use stored::{check_unrounded, fitted, items_of, stored_text};
pub use type_names::type_name;
pub use types::{
    arrow_type, column_for, declared_type, foreign, pg_type, sql_name, type_modifier, type_size,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Text,
    Binary,
}

/// The first byte of the binary form.
const JSONB_VERSION: u8 = 1;
const DAY_US: i64 = 86_400_000_000;
/// From 1970, where Arrow counts from, to 2000, where PostgreSQL does.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_US: i64 = EPOCH_DAYS as i64 * DAY_US;

pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let text = std::str::from_utf8(bytes).ok().filter(|_| !bytes.contains(&0));
    text.ok_or_else(|| Code::InvalidData.error("text must be UTF-8, without zero bytes"))
}
