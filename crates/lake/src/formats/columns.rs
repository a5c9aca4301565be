//! The columns of a file of text, as its values show them.

use anyhow::{Result, bail};
use arrow::datatypes::DataType;
use berth_sql::literals::excerpt;
use berth_sql::values::{pg_type, type_modifier, type_name};

use super::guess::{Guesser, Kind};
use super::json_lines::Object;
use super::names::{Names, Spellings};
use super::options::Options;
use super::spelling::{DecimalMark, number};
use super::{Readable, csv};

/// Each with no kind if it has only NULLs.
pub type Guesses = Vec<(String, Option<Kind>)>;

pub fn sql_name(kind: &DataType) -> String {
    let kind = match kind {
        DataType::Null => &DataType::Utf8View,
        DataType::List(item) if item.data_type().is_null() => &DataType::new_list(DataType::Utf8View, true),
        kind => kind,
    };
    type_name(&pg_type(kind), Some(type_modifier(kind)))
}

/// By the values in about its first `bytes_left`. The `declared` ones get no guessed type.
pub fn of_csv(
    file: &dyn Readable,
    options: &Options,
    declared: &Names,
    mut bytes_left: usize,
) -> Result<Guesses> {
    let layout = csv::Layout::of(file, options, None)?;
    let guesser = Guesser::new(options, layout.dialect.delimiter);
    let mut guesses = Vec::from_iter(layout.names_or_numbers().into_iter().map(|name| (name, None)));
    // Semicolons divide fields where the comma is the decimal mark. Tabs and bars do so everywhere.
    let doubts_commas = options.decimal_mark.is_none() && !b",;".contains(&layout.dialect.delimiter);
    let mut pairs = vec![None; guesses.len()];
    csv::each_value(file, &layout, |line, position, text| {
        let (_, guess) = &mut guesses[position];
        if *guess != Some(Kind::Text)
            && let Some(kind) = guesser.kind(text)
        {
            widen(guess, || kind);
            if doubts_commas && pairs[position].is_none() && may_be_pair(text) {
                pairs[position] = Some((line, text.to_owned()));
            }
        }
        bytes_left = bytes_left.saturating_sub(text.len() + 1);
        Ok(bytes_left > 0)
    })?;
    let is_value = |(name, guess): &&(String, Option<Kind>)| {
        guess.zip(guesser.kind(name)).is_some_and(|(kind, own)| kind.with(own) != Kind::Text)
    };
    if let (None, Some((name, _))) = (options.header, guesses.iter().find(is_value)) {
        let line = layout.header.map_or(1, |header| header.line);
        bail!(
            "{name} in line {line} looks like a value, and only a header can name the columns: if it is one, give --header"
        );
    }
    for ((name, guess), pair) in guesses.iter().zip(pairs) {
        if let (Some(Kind::Double), Some((line, text))) = (guess, pair)
            && declared.closest(name).is_none()
        {
            bail!(
                "line {line}, column {name}: {} may be a fraction or a list: give --decimal-mark comma, or point to \
                 keep it as text",
                excerpt(&text)
            );
        }
    }
    Ok(guesses)
}

/// As `1,2` may. The load itself asks about `1,234`.
fn may_be_pair(text: &str) -> bool {
    let text = text.trim();
    text.split_once(',')
        .is_some_and(|(first, second)| [first, second].iter().all(|it| it.parse::<i128>().is_ok()))
        && number(text, DecimalMark::Point).is_none()
}

pub fn of_json(objects: impl Iterator<Item = Result<Object>>) -> Result<Spellings<Option<Kind>>> {
    let mut keys = Spellings::default();
    for object in objects {
        let object = object?;
        keys.add(&Vec::from_iter(object.iter().map(|(name, _)| name)), |at, guess| {
            let value = object[at].1.get();
            if value != "null" {
                widen(guess, || Kind::of_json(value));
            }
        })?;
    }
    Ok(keys)
}

fn widen(guess: &mut Option<Kind>, kind: impl FnOnce() -> Kind) {
    *guess = Some(match *guess {
        None => kind(),
        Some(Kind::Text) => Kind::Text,
        Some(held) => held.with(kind()),
    });
}
