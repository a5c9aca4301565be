//! Reads values from text as PostgreSQL 15 does, with `DateStyle` at `ISO, MDY`.
//!
//! Every way in which text becomes a value comes here: typed literals, quoted constants, casts, parameters and
//! COPY. A text gives PostgreSQL's value or an error. `tests/spellings.rs` holds it to that.
//!
//! Dates are days since 1970, and timestamps microseconds since then. An *instant* is counted in UTC, and a
//! *local time* is what the clocks of some [`Zone`] show, counted as if that were UTC.

pub mod calendar;
mod datetime;
mod fields;
mod interval;
pub mod json;
mod keyword;
mod number;
pub mod printed;
mod unit;
mod zone;

use berth_types::{Code, Error};

pub use datetime::{date, is_date, is_timestamp, time, timestamp, timestamptz};
pub use interval::{Interval, Qualifier, interval};
pub use number::{PLAIN_NUMERIC, boolean, decimal, exact, float, integer, number, rounded_decimal};
pub use unit::Unit;
pub use zone::Zone;

pub fn invalid(kind: &str, text: &str) -> Error {
    Code::InvalidData.error(format!("invalid input for type {kind}: \"{}\"", excerpt(text)))
}

/// As much of a text as an error quotes.
pub fn excerpt(text: &str) -> String {
    match text.char_indices().nth(80) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}

/// It may be in braces, and have a hyphen after any group of four digits.
pub fn uuid(text: &str) -> berth_types::Result<[u8; 16]> {
    let inside = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(text);
    let is_grouped = inside.split('-').all(|run| {
        !run.is_empty() && run.len() % 4 == 0 && run.bytes().all(|digit| digit.is_ascii_hexdigit())
    });
    let digits = Some(inside.replace('-', "")).filter(|digits| is_grouped && digits.len() == 32);
    let number = digits.and_then(|digits| u128::from_str_radix(&digits, 16).ok());
    number.map(u128::to_be_bytes).ok_or_else(|| invalid("uuid", text))
}
