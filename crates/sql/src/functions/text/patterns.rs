//! Patterns and templates of text, written as DataFusion reads them.
//!
//! Upstream gap: LIKE has no escape character but the backslash.

use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray};
use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::Expr;

use crate::ast::{call, text};
use crate::functions::scalar::{Scalar, is_untyped};

/// Takes a pattern and its escape, and gives it with the backslash, the only escape that DataFusion knows.
pub const LIKE_ESCAPE: Scalar = Scalar {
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

/// `format`, if its template has only `%s`, `%I`, `%L` and `%%`.
pub fn formatted(template: &str, values: &[Expr]) -> Option<Expr> {
    let (mut parts, mut values, mut rest) = (Vec::new(), values.iter(), template);
    while let Some((before, after)) = rest.split_once('%') {
        let value = match after.chars().next()? {
            's' => values.next()?.clone(),
            'L' => call("format_literal", [values.next()?.clone()]),
            'I' => call("format_identifier", [values.next()?.clone()]),
            '%' => text("%"),
            _ => return None,
        };
        parts.extend([text(before), value]);
        rest = &after[1..];
    }
    parts.push(text(rest));
    Some(call("concat", parts))
}
