//! The `name=value` folders by which Hive and Spark keep a column out of their files.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use percent_encoding::percent_decode_str;

use crate::formats::names::{Kinship, Names, kinship};
use crate::formats::options::Options;
use crate::formats::spelling::Class;

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// A file's field that is only spaced like a column, below a folder that has the column's own name. The two must agree.
pub struct Rival {
    field: String,
    column: String,
    of_folder: String,
}

impl Rival {
    /// By position, of the `fields` of the file at `address`.
    pub fn all(
        fields: &[impl AsRef<str>],
        address: &str,
        columns: &Names,
        options: &Options,
    ) -> BTreeMap<usize, Rival> {
        let mut values = spelt_as_columns(address, columns, options);
        let rival = |(position, at): (usize, Option<usize>)| {
            let (of_folder, column) = (values.remove(&at?)?.unwrap_or_default(), columns[at?].clone());
            let field = fields[position].as_ref().trim().to_owned();
            (kinship(&field, &column) == Some(Kinship::Spacing))
                .then_some((position, Rival { field, column, of_folder }))
        };
        columns.matched(fields).into_iter().enumerate().filter_map(rival).collect()
    }

    pub fn check(&self, class: Class, value: Option<&str>) -> Result<()> {
        let (Rival { field, column, of_folder }, value) = (self, value.unwrap_or_default());
        ensure!(
            value == of_folder
                || class == Class::Boolean && value.eq_ignore_ascii_case(of_folder)
                || class == Class::Dated && digits(value).is_some_and(|it| Some(it) == digits(of_folder))
                || class.is_number() && value.parse::<f64>().is_ok_and(|it| of_folder.parse() == Ok(it)),
            "the field {field} and the folder differ, and either may be the column {column}: give --ignore with the \
             name of the other"
        );
        Ok(())
    }
}

/// Of a time, whatever stands between them, and without the zeros of a midnight. None if they are too few for a date.
fn digits(time: &str) -> Option<String> {
    let all = String::from_iter(time.chars().filter(char::is_ascii_digit));
    (all.len() >= "YYYYMMDD".len()).then(|| all.trim_end_matches('0').to_owned())
}

/// As they are written in a file's address, innermost first.
fn pairs(address: &str) -> impl Iterator<Item = (&str, &str)> {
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

/// Outermost first.
pub fn names(address: &str) -> Vec<String> {
    values(address).into_iter().map(|(name, _)| name).collect()
}

/// What an address has before the innermost run of such folders.
pub(crate) fn root(address: &str) -> &str {
    let above = address.split_inclusive('/').rev().skip(1).skip_while(|name| !name.contains('='));
    &address[..above.skip_while(|name| name.contains('=')).map(str::len).sum()]
}

/// The table's `columns` for the file at `address`. One that a folder names is not meant by a name of another spacing.
pub fn columns_for<'a>(address: &str, columns: &'a Names, options: &Options) -> Cow<'a, Names> {
    let mut own = Cow::Borrowed(columns);
    spelt_as_columns(address, columns, options).into_keys().for_each(|at| own.to_mut().mind_spacing(at));
    own
}

/// By column, the values of the folders whose names differ from the column's in case at most.
fn spelt_as_columns(address: &str, columns: &Names, options: &Options) -> BTreeMap<usize, Option<String>> {
    let mut values = values(address);
    values.retain(|(name, _)| {
        columns.closest(name).is_some_and(|it| kinship(name, it) < Some(Kinship::Spacing))
    });
    by_column(values, columns, options)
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
