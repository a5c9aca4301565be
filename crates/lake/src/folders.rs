//! The `name=value` folders by which Hive and Spark keep a column out of their files.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;

use crate::formats::names::Names;
use crate::formats::options::Options;

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// As they are written in a file's address, innermost first.
pub(crate) fn pairs(address: &str) -> impl Iterator<Item = (&str, &str)> {
    address
        .rsplit('/')
        .skip(1)
        .filter_map(|folder| folder.split_once('='))
        .filter(|(name, _)| !name.is_empty())
}

/// Outermost first. None is NULL.
pub fn values(address: &str) -> Vec<(String, Option<String>)> {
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

/// Those of `values` that are for one of the `columns`, by its position.
pub(crate) fn by_column(
    values: Vec<(String, Option<String>)>,
    columns: &Names,
    options: &Options,
) -> BTreeMap<usize, Option<String>> {
    let (names, values): (Vec<_>, Vec<_>) = options.wanted(values, |(name, _)| name).into_iter().unzip();
    columns.matched(&names).into_iter().zip(values).filter_map(|(at, value)| Some((at?, value))).collect()
}
