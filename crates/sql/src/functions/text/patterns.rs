//! Patterns and templates of text, written as DataFusion reads them.
//!
//! Upstream gap: LIKE has no escape character but the backslash.

use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray};
use arrow::datatypes::DataType;
use berth_types::Code;

use crate::error::wrap;
use crate::functions::scalar::{Scalar, is_untyped};

/// Takes a pattern and its escape, and gives it with the backslash, the only escape that DataFusion knows.
pub const LIKE_ESCAPE: Scalar = Scalar {
    name: "like_escape",
    takes: |kinds| (kinds.len() == 2 && kinds.iter().all(is_untyped)).then(|| vec![DataType::Utf8View; 2]),
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let rows = arguments[0].as_string_view().iter().zip(arguments[1].as_string_view());
        if arguments[1].as_string_view().iter().flatten().any(|escape| escape.chars().nth(1).is_some()) {
            return Err(wrap(Code::InvalidData.error("the escape must be empty or one character")));
        }
        let patterns = rows.map(|(pattern, escape)| Some(with_backslashes(pattern?, escape?.chars().next())));
        Ok(Arc::new(patterns.collect::<StringViewArray>()))
    },
};

fn with_backslashes(pattern: &str, escape: Option<char>) -> String {
    let (mut out, mut chars) = (String::new(), pattern.chars());
    while let Some(next) = chars.next() {
        match if Some(next) == escape { chars.next() } else { (next == '\\').then_some(next) } {
            Some(special @ ('%' | '_' | '\\')) => out.extend(['\\', special]),
            // An escape at the end is no wildcard.
            None if Some(next) == escape => out.push('\\'),
            plain => out.push(plain.unwrap_or(next)),
        }
    }
    out
}
