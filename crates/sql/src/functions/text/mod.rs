//! Functions of text, and values to and from text.

pub(crate) mod array_text;
pub(crate) mod bytea;
pub(crate) mod concatenation;
pub(crate) mod patterns;
pub(crate) mod print;
pub mod quoting;
pub(crate) mod reading;
pub(crate) mod regex;
pub(crate) mod templates;
pub(crate) mod to_number;
