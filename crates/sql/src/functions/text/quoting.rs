//! Text as it is written in SQL, for tools that build statements.
//!
//! Upstream gap: there is no `quote_ident` or the like.

use std::sync::Arc;

use crate::error::wrap;
use arrow::array::{ArrayRef, AsArray, StringViewArray};
use arrow::datatypes::DataType;
use berth_types::Code;
use datafusion::error::Result;

use crate::functions::scalar::Scalar;

/// Those of PostgreSQL 15 that cannot be every kind of name.
const KEYWORDS: &str = "all analyse analyze and any array as asc asymmetric authorization between bigint binary \
    bit boolean both case cast char character check coalesce collate collation column \
    concurrently constraint create cross current_catalog current_date current_role \
    current_schema current_time current_timestamp current_user dec decimal default \
    deferrable desc distinct do else end except exists extract false fetch float for \
    foreign freeze from full grant greatest group grouping having ilike in initially inner \
    inout int integer intersect interval into is isnull join lateral leading least left \
    like limit localtime localtimestamp national natural nchar none normalize not notnull \
    null nullif numeric offset on only or order out outer overlaps overlay placing position \
    precision primary real references returning right row select session_user setof similar \
    smallint some substring symmetric table tablesample then time timestamp to trailing \
    treat trim true union unique user using values varchar variadic verbose when where \
    window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces \
    xmlparse xmlpi xmlroot xmlserialize xmltable";

pub const FUNCTIONS: [Scalar; 5] = [
    of_text("format_identifier", |arguments| match arguments[0].null_count() {
        0 => each(arguments, |name| name.map(identifier)),
        _ => Err(wrap(Code::InvalidData.error("null values cannot be formatted as an SQL identifier"))),
    }),
    of_text("quote_ident", |arguments| each(arguments, |name| name.map(identifier))),
    of_text("quote_literal", |arguments| each(arguments, |text| text.map(literal))),
    of_text("quote_nullable", nullable),
    // It is given a boolean as `t` or `f`.
    of_text("format_literal", nullable),
];

const fn of_text(name: &'static str, compute: fn(&[ArrayRef]) -> Result<ArrayRef>) -> Scalar {
    Scalar {
        name,
        takes: |kinds| (kinds.len() == 1).then(|| vec![DataType::Utf8View]),
        gives: |_| DataType::Utf8View,
        compute,
    }
}

fn nullable(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    each(arguments, |text| Some(text.map_or("NULL".into(), literal)))
}

fn each(arguments: &[ArrayRef], quote: fn(Option<&str>) -> Option<String>) -> Result<ArrayRef> {
    Ok(Arc::new(arguments[0].as_string_view().iter().map(quote).collect::<StringViewArray>()))
}

pub fn identifier(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !KEYWORDS.split(' ').any(|keyword| keyword == name);
    if is_plain { name.into() } else { quoted_identifier(name) }
}

pub fn quoted_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\'', "''").replace('\\', r"\\"))
}
