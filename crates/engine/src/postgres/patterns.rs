//! Patterns and templates of text, written as DataFusion reads them.

use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray};
use arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::Expr;

use super::scalar::{Scalar, is_untyped};
use super::syntax::{call, text};

/// Takes a pattern and its escape, and gives it with the backslash, the only escape that DataFusion knows.
pub(super) const LIKE_ESCAPE: Scalar = Scalar {
    name: "like_escape",
    takes: |kinds| (kinds.len() == 2 && kinds.iter().all(is_untyped)).then(|| vec![DataType::Utf8View; 2]),
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let rows = arguments[0].as_string_view().iter().zip(arguments[1].as_string_view());
        let patterns = rows.map(|(pattern, escape)| Some(with_backslashes(pattern?, escape?.chars().next())));
        Ok(Arc::new(patterns.collect::<StringViewArray>()))
    },
};

fn with_backslashes(pattern: &str, escape: Option<char>) -> String {
    let (mut out, mut chars) = (String::new(), pattern.chars());
    while let Some(next) = chars.next() {
        match if Some(next) == escape { chars.next() } else { (next == '\\').then_some(next) } {
            Some(special @ ('%' | '_' | '\\')) => out.extend(['\\', special]),
            plain => out.push(plain.unwrap_or(next)),
        }
    }
    out
}

/// For `regexp_replace`.
pub(super) fn replacements(written: &ColumnarValue) -> Result<ColumnarValue> {
    let kind = written.data_type();
    match written.cast_to(&DataType::Utf8View, None)? {
        ColumnarValue::Scalar(text) => ScalarValue::Utf8(text.try_as_str().flatten().map(replacement)).into(),
        ColumnarValue::Array(texts) => {
            let texts = texts.as_string_view().iter().map(|text| text.map(replacement));
            ColumnarValue::Array(Arc::new(texts.collect::<StringViewArray>()))
        }
    }
    .cast_to(&kind, None)
}

/// To DataFusion `$` starts a group, and a backslash only does before a digit.
fn replacement(written: &str) -> String {
    let (mut out, mut chars) = (String::new(), written.chars().peekable());
    while let Some(next) = chars.next() {
        match next {
            '$' => out.push_str("$$"),
            '\\' if chars.next_if_eq(&'&').is_some() => out.push_str("${0}"),
            '\\' if let Some(group) = chars.next_if(|group| matches!(group, '1'..='9')) => {
                out.extend(['$', '{', group, '}']);
            }
            // A group that no pattern has keeps it apart from a digit.
            '\\' => {
                chars.next_if_eq(&'\\');
                out.push_str("\\${none}");
            }
            _ => out.push(next),
        }
    }
    out
}

/// `format`, if its template has only `%s` and `%%`.
pub(super) fn formatted(template: &str, values: &[Expr]) -> Option<Expr> {
    let (mut parts, mut values, mut rest) = (Vec::new(), values.iter(), template);
    while let Some((before, after)) = rest.split_once('%') {
        let value = match after.chars().next()? {
            's' => values.next()?.clone(),
            '%' => text("%"),
            _ => return None,
        };
        parts.extend([text(before), value]);
        rest = &after[1..];
    }
    parts.push(text(rest));
    Some(call("concat", parts))
}
