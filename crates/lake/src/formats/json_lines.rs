//! A file with one JSON object on each line. Its values become text, so that they are read as literals are.

use std::collections::BTreeMap;
use std::io::{BufRead, Read};

use anyhow::{Context, Result, ensure};
use postgres_types::{Kind, Type};
use serde_json::value::RawValue;

use super::names::Names;
use super::options::Options;
use super::spelling::{Class, Speller};
use super::{BadRow, Readable, text};

/// Keys and values, in their written order. Numbers keep all their digits.
pub type Object<V = Box<RawValue>> = Vec<(String, V)>;

/// For the values of one column.
pub struct Values {
    kind: Type,
    /// If it is a column of dates.
    speller: Option<Speller>,
}

/// Those that are not blank, each with its number.
pub fn lines(file: &dyn Readable, options: &Options) -> Result<impl Iterator<Item = Result<(u64, String)>>> {
    let (mut input, mut number) = (text::open(file, options.encoding)?, 0);
    let (mut line, gate) = (Vec::new(), file.long_row_gate());
    let mut next = move || loop {
        line.clear();
        number += 1;
        if input.by_ref().take(text::LONG_ROW_BYTES as u64).read_until(b'\n', &mut line)? == 0 {
            return Ok(None);
        }
        if line.len() == text::LONG_ROW_BYTES && !line.ends_with(b"\n") {
            gate()?;
            input.by_ref().take((text::ROW_BYTES_MAX - line.len()) as u64).read_until(b'\n', &mut line)?;
        }
        ensure!(
            line.len() < text::ROW_BYTES_MAX,
            "line {number} is longer than 64 MiB: each object needs a line of its own"
        );
        if !line.trim_ascii().is_empty() {
            let line = text::checked(&line, options.encoding).with_context(|| format!("line {number}"))?;
            return Ok(Some((number, line.trim_ascii_end().to_owned())));
        }
    };
    Ok(std::iter::from_fn(move || next().transpose()))
}

/// Without the keys that are ignored.
pub fn object<'a>(number: u64, line: &'a str, options: &Options) -> Result<Object<&'a RawValue>> {
    let object: BTreeMap<String, &RawValue> = serde_json::from_str(line)
        .with_context(|| format!("line {number} is no JSON object"))
        .map_err(BadRow::of)?;
    let mut pairs = options.wanted(object, |(key, _)| key);
    pairs.sort_by_key(|(_, value)| value.get().as_ptr());
    Ok(pairs)
}

pub fn owned(object: Object<&RawValue>) -> Object {
    object.into_iter().map(|(key, value)| (key, value.to_owned())).collect()
}

/// Finds the columns of a line's keys, which are mostly those of the line before.
pub struct KeyMatcher<'a> {
    columns: &'a Names,
    keys: Vec<String>,
    found: Vec<Option<usize>>,
}

impl<'a> KeyMatcher<'a> {
    pub fn new(columns: &'a Names) -> KeyMatcher<'a> {
        KeyMatcher { columns, keys: Vec::new(), found: Vec::new() }
    }

    /// For each key, its position among the columns.
    pub fn columns_of<V>(&mut self, number: u64, object: &Object<V>) -> Result<Vec<Option<usize>>> {
        if !object.iter().map(|(key, _)| key).eq(&self.keys) {
            let keys = Vec::from_iter(object.iter().map(|(key, _)| key.clone()));
            self.found = self
                .columns
                .matched_once(&keys)
                .with_context(|| format!("line {number}"))
                .map_err(BadRow::of)?;
            self.keys = keys;
        }
        Ok(self.found.clone())
    }
}

/// Each with the number of its line.
pub fn objects(
    file: &dyn Readable,
    options: &Options,
) -> Result<impl Iterator<Item = Result<(u64, Object)>>> {
    Ok(lines(file, options)?.map(|line| {
        let (number, line) = line?;
        Ok((number, owned(object(number, &line, options)?)))
    }))
}

impl Values {
    pub fn new(column: &str, kind: Type, options: &Options) -> Values {
        let class = Class::of(&kind);
        Values { speller: class.has_dates().then(|| options.speller(column, class, false)), kind }
    }

    /// None is NULL. `line` and `column` are for errors.
    pub fn read(&mut self, json: &str, line: u64, column: &str) -> Result<Option<String>> {
        let value = value(json, &self.kind).with_context(|| format!("line {line}, column {column}"));
        Ok(match (value.map_err(BadRow::of)?, &mut self.speller) {
            (Some(text), Some(speller)) => {
                Some(speller.dates(&text).map_err(|doubt| doubt.at(line, column))?.into_owned())
            }
            (value, _) => value,
        })
    }
}

/// As a literal of that type. None is NULL.
pub fn value(json: &str, kind: &Type) -> Result<Option<String>> {
    let text = match kind.kind() {
        _ if json == "null" => return Ok(None),
        _ if [Type::JSON, Type::JSONB].contains(kind) => json.to_owned(),
        Kind::Array(_) if json.starts_with('[') => {
            let item = |item: &RawValue| match item.get() {
                "null" => Ok("NULL".to_owned()),
                item => unquoted(item)
                    .map(|text| format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\""))),
            };
            let items: Vec<&RawValue> = serde_json::from_str(json)?;
            format!("{{{}}}", items.into_iter().map(item).collect::<Result<Vec<_>>>()?.join(","))
        }
        _ => unquoted(json)?,
    };
    Ok(Some(text))
}

pub fn unquoted(json: &str) -> Result<String> {
    Ok(if json.starts_with('"') { serde_json::from_str(json)? } else { json.to_owned() })
}
