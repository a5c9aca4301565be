//! The `name=value` folders by which Hive and Spark keep a column out of their files.

use percent_encoding::percent_decode_str;

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// As they are written in a file's address, innermost first.
pub fn pairs(address: &str) -> impl Iterator<Item = (&str, &str)> {
    address
        .rsplit('/')
        .skip(1)
        .filter_map(|folder| folder.split_once('='))
        .filter(|(name, _)| !name.is_empty())
}

/// Outermost first. None is NULL.
pub(crate) fn values(address: &str) -> Vec<(String, Option<String>)> {
    let decoded = |text| percent_decode_str(text).decode_utf8().unwrap_or(text.into()).into_owned();
    let mut values: Vec<(String, _)> = Vec::new();
    for (name, value) in pairs(address) {
        let name = decoded(name);
        if values.iter().all(|(inner, _)| *inner != name) {
            values.insert(0, (name, (value != NULL).then(|| decoded(value))));
        }
    }
    values
}
