//! Translates the patterns of `SIMILAR TO` to regular expressions.
//!
//! Upstream bug: they are taken for regular expressions as they stand, so `%` is no wildcard.

use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray};
use arrow::datatypes::DataType;
use berth_types::{Code, Result};

use super::syntax::invalid;
use crate::error::wrap;
use crate::functions::scalar::{Scalar, is_untyped};

/// Takes a pattern and its escape character, and gives the regular expression.
pub const TO_REGEX: Scalar = Scalar {
    name: "similar_to_escape",
    takes: |kinds| (kinds.len() == 2 && kinds.iter().all(is_untyped)).then(|| vec![DataType::Utf8View; 2]),
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let rows = arguments[0].as_string_view().iter().zip(arguments[1].as_string_view());
        let regexes =
            rows.map(|(pattern, escape)| pattern.zip(escape).map(|(a, b)| to_regex(a, b)).transpose());
        Ok(Arc::new(regexes.collect::<Result<StringViewArray>>().map_err(wrap)?))
    },
};

/// Two escaped double quotes enclose the only group, which is what `substring` gives.
pub(super) fn to_regex(pattern: &str, escape: &str) -> Result<String> {
    if escape.chars().count() > 1 {
        return Err(Code::InvalidData.error("the escape must be empty or one character"));
    }
    let mut quotes = ["){1,1}?(", "){1,1}(?:"].into_iter();
    let (mut regex, mut characters, mut open_brackets) = (String::from("^(?:"), pattern.chars(), 0);
    while let Some(character) = characters.next() {
        match character {
            _ if escape.starts_with(character) => match characters.next() {
                Some('"') if open_brackets == 0 => {
                    regex += quotes.next().ok_or_else(|| invalid("more than two escaped double quotes"))?;
                }
                escaped => regex.extend(escaped.into_iter().flat_map(|escaped| ['\\', escaped])),
            },
            '\\' => regex += r"\\",
            '[' | ']' => {
                let is_first_item = open_brackets == 1 && (regex.ends_with('[') || regex.ends_with("[^"));
                match character {
                    '[' if open_brackets == 0 || characters.as_str().starts_with([':', '.', '=']) => {
                        open_brackets += 1;
                    }
                    ']' if open_brackets > 0 && !is_first_item => open_brackets -= 1,
                    _ => {}
                }
                regex.push(character);
            }
            _ if open_brackets > 0 => regex.push(character),
            '%' => regex += ".*",
            '_' => regex.push('.'),
            '(' => regex += "(?:",
            '.' | '^' | '$' => regex.extend(['\\', character]),
            _ => regex.push(character),
        }
    }
    Ok(regex + ")$")
}
