//! The columns of a table that is made from a file. Parquet says what they are. For text, the first rows do.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use berth_sql::literals;
use berth_sql::values::{column_for, pg_type, type_modifier, type_name};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};

use super::sources::{Format, Plain};
use super::{csv, json_lines, quote_identifier};

const SAMPLED_ROWS: usize = 100_000;

/// A column's name, and the type that holds its values so far.
type Guess = (String, Option<&'static str>);

/// As CREATE TABLE lists them.
pub fn of(file: &Plain, options: &csv::Options) -> Result<String> {
    let or_text = |guesses: Vec<Guess>| {
        Vec::from_iter(guesses.into_iter().map(|(name, kind)| (name, kind.unwrap_or("text").to_owned())))
    };
    let columns = match file.format {
        Format::Parquet => of_parquet(&file.path)?,
        Format::Csv => or_text(of_csv(&file.path, options)?),
        Format::JsonLines => or_text(of_json(&file.path)?),
    };
    ensure!(!columns.is_empty(), "it has no columns");
    Ok(Vec::from_iter(columns.iter().map(|(name, kind)| format!("{} {kind}", quote_identifier(name))))
        .join(", "))
}

fn of_parquet(path: &Path) -> Result<Vec<(String, String)>> {
    let footer = ArrowReaderMetadata::load(
        &File::open(path)?,
        ArrowReaderOptions::new().with_skip_arrow_metadata(true),
    )?;
    let columns = footer.schema().fields().iter().map(|field| {
        let column = column_for(field.name(), field.data_type());
        let kind = column
            .with_context(|| format!("no column can hold {}, a {}", field.name(), field.data_type()))?
            .data_type();
        Ok((field.name().clone(), type_name(&pg_type(&kind), Some(type_modifier(&kind)))))
    });
    columns.collect()
}

fn of_csv(path: &Path, options: &csv::Options) -> Result<Vec<Guess>> {
    ensure!(options.header != Some(false), "only a header can name the columns");
    let mut reader = ::csv::ReaderBuilder::new().delimiter(options.delimiter as u8).from_path(path)?;
    let mut guesses: Vec<Guess> =
        reader.headers()?.iter().map(|name| (name.trim().to_owned(), None)).collect();
    for record in reader.records().take(SAMPLED_ROWS) {
        for (text, guess) in record?.iter().zip(&mut guesses).filter(|(text, _)| *text != options.null) {
            widen(guess, kind_of(text));
        }
    }
    Ok(guesses)
}

fn of_json(path: &Path) -> Result<Vec<Guess>> {
    let mut guesses: Vec<Guess> = Vec::new();
    for object in json_lines::objects(path)?.take(SAMPLED_ROWS) {
        for (name, value) in object? {
            let position = guesses.iter().position(|(known, _)| *known == name).unwrap_or(guesses.len());
            guesses.extend((position == guesses.len()).then_some((name, None)));
            let kind = match value.get() {
                "null" => continue,
                json if json.starts_with(['{', '[']) => "jsonb",
                json if json.starts_with('"') => kind_of_time(json.trim_matches('"')),
                json => kind_of(json),
            };
            widen(&mut guesses[position], kind);
        }
    }
    Ok(guesses)
}

fn widen((_, held): &mut Guess, kind: &'static str) {
    let wider = |other| {
        let families = [&["bigint", "double precision"][..], &["date", "timestamp", "timestamptz"]];
        let family = families.into_iter().find(|family| family.contains(&kind) && family.contains(&other));
        family
            .and_then(|family| family.iter().copied().rfind(|each| [kind, other].contains(each)))
            .unwrap_or("text")
    };
    *held = Some(held.filter(|other| *other != kind).map_or(kind, wider));
}

fn kind_of(text: &str) -> &'static str {
    // Such as a postal code, or an id too long for a bigint, which a number would change.
    let digits = text.trim_start_matches('-');
    let is_code = digits.bytes().all(|digit| digit.is_ascii_digit())
        && (digits.len() > 1 && digits.starts_with('0') || text.parse::<i64>().is_err());
    match text {
        "true" | "false" => "boolean",
        _ if is_code => "text",
        _ if text.parse::<i64>().is_ok() => "bigint",
        _ if text.parse::<f64>().is_ok_and(f64::is_finite) => "double precision",
        _ => kind_of_time(text),
    }
}

/// Only ISO's spellings count.
fn kind_of_time(text: &str) -> &'static str {
    match text.split_at_checked(10) {
        Some((day, time)) if day.as_bytes()[4] == b'-' && literals::timestamp(text).is_ok() => match time {
            "" => "date",
            _ if time.contains(['+', '-', 'Z']) => "timestamptz",
            _ => "timestamp",
        },
        _ => "text",
    }
}
