//! Functions of text, and values to and from text.

pub mod array_text;
pub mod bit_strings;
pub mod bytea;
pub mod concatenation;
pub mod md5;
pub mod patterns;
pub mod print;
pub mod quoting;
pub mod reading;
pub mod regex;
pub mod templates;
pub mod to_number;
pub mod unicode;
