//! A file with one JSON object on each line. Its values become text, so that they are read as literals are.

use std::collections::{BTreeMap, HashMap};
use std::io::{BufRead, Read};

use anyhow::{Context, Result, ensure};
use postgres_types::{Kind, Type};
use serde_json::value::RawValue;

use super::names::Names;
use super::options::Options;
use super::spelling::{Class, Speller};
use super::{BadRow, COLUMNS_MAX, Readable, text};

/// Keys and values, in their written order. Numbers keep all their digits.
pub type Object<V = Box<RawValue>> = Vec<(String, V)>;

/// Reads the values of a file's lines as literals of their columns' types.
pub struct Values<'a> {
    file: &'a (dyn Readable + Sync),
    names: &'a Names,
    options: &'a Options,
    /// Each with a speller if it is a column of dates or durations.
    columns: Vec<(Type, Option<Speller>)>,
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
        let mut room = text::LONG_ROW_BYTES;
        while line.len() == room && room < text::ROW_BYTES_MAX && !line.ends_with(b"\n") {
            gate(2 * room)?;
            input.by_ref().take(room as u64).read_until(b'\n', &mut line)?;
            room *= 2;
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

/// All that it has, if it is an object.
pub fn keys(line: &str) -> Vec<String> {
    serde_json::from_str::<BTreeMap<String, &RawValue>>(line).unwrap_or_default().into_keys().collect()
}

pub fn owned(object: Object<&RawValue>) -> Object {
    object.into_iter().map(|(key, value)| (key, value.to_owned())).collect()
}

/// Finds the columns of a line's keys, which are mostly those of the line before.
pub struct KeyMatcher<'a> {
    columns: &'a Names,
    keys: Vec<String>,
    found: Vec<Option<usize>>,
    /// Keys that are akin to a column's name, each with whether it was taken for that column.
    akin: HashMap<String, bool>,
}

impl<'a> KeyMatcher<'a> {
    pub fn new(columns: &'a Names) -> KeyMatcher<'a> {
        KeyMatcher { columns, keys: Vec::new(), found: Vec::new(), akin: HashMap::new() }
    }

    /// For each key, its position among the columns.
    pub fn columns_of<V>(&mut self, number: u64, object: &Object<V>) -> Result<Vec<Option<usize>>> {
        if !object.iter().map(|(key, _)| key).eq(&self.keys) {
            let keys = Vec::from_iter(object.iter().map(|(key, _)| key.clone()));
            let found = self.columns.matched_once(&keys).with_context(|| format!("line {number}"));
            let mut found = found.map_err(BadRow::of)?;
            for (key, found) in
                keys.iter().zip(&mut found).filter(|(key, at)| at.is_none_or(|at| self.columns[at] != **key))
            {
                let Some(column) = self.columns.closest(key) else { continue };
                let was_taken = *self.akin.entry(key.clone()).or_insert(found.is_some());
                ensure!(self.akin.len() <= COLUMNS_MAX, "its objects have over {COLUMNS_MAX} different keys");
                ensure!(
                    found.is_some() || !was_taken,
                    "line {number} has both {key} and {column}, and earlier lines only {key}: give --ignore {key}, or \
                     a column of that name"
                );
                *found = found.filter(|_| was_taken);
            }
            (self.keys, self.found) = (keys, found);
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

impl<'a> Values<'a> {
    pub fn new(
        file: &'a (dyn Readable + Sync),
        (names, kinds): (&'a Names, impl IntoIterator<Item = Type>),
        options: &'a Options,
    ) -> Values<'a> {
        let with_speller = |kind: Type| {
            let class = Class::of(&kind);
            (kind, class.is_temporal().then(|| options.speller(class)))
        };
        Values { file, names, options, columns: kinds.into_iter().map(with_speller).collect() }
    }

    /// None is NULL. `line` is for errors.
    pub fn read(&mut self, column: usize, json: &str, line: u64) -> Result<Option<String>> {
        let ((kind, speller), name) = (&mut self.columns[column], &self.names[column]);
        let text = value(json, kind).with_context(|| format!("line {line}, column {name}"));
        let (text, speller) = match (text.map_err(BadRow::of)?, speller) {
            (Some(text), Some(speller)) => (text, speller),
            (text, _) => return Ok(text),
        };
        let mut respelt = speller.temporal(&text);
        if respelt.as_ref().is_err_and(|doubt| doubt.is_open) {
            settle(speller, (self.file, self.options), (self.names, column, kind))?;
            respelt = speller.temporal(&text);
        }
        Ok(Some(respelt.map_err(|doubt| doubt.at(line, name))?.into_owned()))
    }
}

/// Shows `speller` its column, up to a value that has only one reading.
fn settle(
    speller: &mut Speller,
    (file, options): (&dyn Readable, &Options),
    (names, column, kind): (&Names, usize, &Type),
) -> Result<()> {
    let (mut lines, mut matcher) = (lines(file, options)?, KeyMatcher::new(names));
    while !speller.is_settled()
        && let Some((number, line)) = lines.next().transpose()?
    {
        // What is wrong with a line is told when it is loaded.
        let object = object(number, &line, options).unwrap_or_default();
        let found = matcher.columns_of(number, &object).unwrap_or_default();
        if let Some(at) = found.iter().position(|it| *it == Some(column))
            && let Ok(Some(text)) = value(object[at].1.get(), kind)
        {
            speller.see(&text);
        }
    }
    Ok(())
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
