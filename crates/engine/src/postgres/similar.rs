//! `SIMILAR TO`, whose pattern DataFusion would take for a regular expression as it stands.

use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray};
use arrow::datatypes::DataType;

use super::scalar::{Scalar, is_untyped};

/// Takes a pattern and its escape character, and gives the regular expression.
pub(super) const TO_REGEX: Scalar = Scalar {
    name: "similar_to_escape",
    takes: |kinds| (kinds.len() == 2 && kinds.iter().all(is_untyped)).then(|| vec![DataType::Utf8View; 2]),
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let rows = arguments[0].as_string_view().iter().zip(arguments[1].as_string_view());
        let regexes = rows.map(|(pattern, escape)| Some(to_regex(pattern?, escape?.chars().next())));
        Ok(Arc::new(regexes.collect::<StringViewArray>()))
    },
};

fn to_regex(pattern: &str, escape: Option<char>) -> String {
    let (mut regex, mut characters, mut is_in_class) = (String::from("(?s)^(?:"), pattern.chars(), false);
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => match characters.next() {
                Some(plain) if !plain.is_ascii() || plain == '<' || plain == '>' => regex.push(plain),
                escaped => regex.extend(escaped.into_iter().flat_map(|escaped| ['\\', escaped])),
            },
            '[' | ']' => {
                is_in_class = character == '[';
                regex.push(character);
            }
            '%' if !is_in_class => regex.push_str(".*"),
            '_' if !is_in_class => regex.push('.'),
            '.' | '^' | '$' if !is_in_class => regex.extend(['\\', character]),
            '\\' => regex.push_str(r"\\"),
            _ => regex.push(character),
        }
    }
    regex + ")$"
}
