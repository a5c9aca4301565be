//! The columns of a query's files: all that any of them has, by name, each of the narrowest type that holds its values.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, bail, ensure};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_sql::values::column_for;
use berth_types::{Code, Column, ColumnType, FileFormat, NUMERIC, Result, Textual};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde_json::value::RawValue;

use crate::file::{File, Opened, Reach};
use crate::folders;
use crate::formats::columns::{COLUMNS_MAX, of_csv, of_json, sql_name};
use crate::formats::guess::Kind;
use crate::formats::json_lines;
use crate::formats::options::Options;
use crate::formats::parquet::Conversion;
use crate::reading::{Reading, matched};
use crate::scan::{check_text, footer_of};
use crate::threads::side_by_side;

/// Types of text are guessed from so much of all the files together, and from at least so much of each.
const SAMPLE_BYTES: usize = 16 << 20;
const SAMPLE_BYTES_OF_FILE_MIN: usize = 64 << 10;
const FILES_AT_ONCE: usize = 256;
const KEPT_BYTES: u64 = 32 << 20;

/// By a version of a file, and a digest of how it was read. Drivers describe a statement before each run.
static KEPT: LazyLock<Cache<(File, u64), Arc<Sighting>, ByBytes>> =
    LazyLock::new(|| Cache::with_weighter(16_384, KEPT_BYTES, ByBytes));

pub struct Survey {
    pub columns: Vec<Column>,
    /// Positions of those that the statement has given no type, and of those that no file has itself.
    pub guessed: Vec<usize>,
    pub of_folders: Vec<usize>,
    /// For each file, if it says.
    pub rows: Vec<Option<u64>>,
}

/// What one file has.
struct Sighting {
    columns: Vec<(String, Seen)>,
    rows: Option<u64>,
}

/// A column's type so far.
#[derive(Clone, PartialEq)]
enum Seen {
    Nulls,
    Text(Kind),
    Typed(DataType),
}

#[derive(Clone)]
struct ByBytes;

/// `declared` are the columns whose types the statement gives.
pub fn survey(reach: &Reach, reading: &Reading, files: &[File], declared: &[Column]) -> Result<Survey> {
    static DIGESTS: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let options = Options::of_sql(&reading.options)?;
    let sample_bytes = (SAMPLE_BYTES / files.len().next_power_of_two()).max(SAMPLE_BYTES_OF_FILE_MIN);
    let way = DIGESTS.hash_one((
        reading.format,
        &reading.options,
        &reading.place.options,
        reading.format.is_text().then_some(sample_bytes),
    ));
    let sight = |file: &File| {
        let look = || {
            let file = reach.open_all([file.clone()], !reading.format.is_text())?.remove(0);
            look_at(&file, reading.format, &options, sample_bytes)
                .map(Arc::new)
                .map_err(|error| file.blame(error))
        };
        if reach.place.is_remote() && file.tag().is_none() {
            return look();
        }
        let key = (file.clone(), way);
        KEPT.get(&key).map_or_else(|| look().inspect(|seen| KEPT.insert(key, seen.clone())), Ok)
    };
    let (mut union, mut rows) = (Union { columns: Vec::new(), types: Vec::new(), declared }, Vec::new());
    let mismatch =
        |file: &File, error: anyhow::Error| Code::DatatypeMismatch.error(error.to_string()).at(&file.address);
    for files in files.chunks(FILES_AT_ONCE) {
        for (file, seen) in files.iter().zip(side_by_side(files, sight)?) {
            let known = union.columns.len();
            union.add(&seen.columns, 0).map_err(|error| mismatch(file, error))?;
            let new = union.columns.len() - known;
            let shares_no_name = known > 0 && new > 0 && new == seen.columns.len();
            // Such a first line may as well be a row.
            if reading.format == FileFormat::Csv && options.header.is_none() && shares_no_name {
                let why = "its first line names none of the earlier files' columns: say with HEADER whether every file has one";
                return Err(Code::DatatypeMismatch.error(why).at(&file.address));
            }
            rows.push(seen.rows);
        }
    }
    let in_files = union.columns.len();
    for file in files {
        let kind = |value: Option<String>| {
            value.filter(|it| !it.is_empty()).map_or(Seen::Nulls, |it| Seen::Text(kind_of_folder(&it)))
        };
        let values = folders::values(&file.address).into_iter().filter(|(name, _)| !options.ignores(name));
        union
            .add(&Vec::from_iter(values.map(|(name, value)| (name, kind(value)))), in_files)
            .map_err(|error| mismatch(file, error))?;
    }
    let of_folders = (in_files..union.columns.len()).collect();
    let (columns, guessed) = union
        .finish(reading.format)
        .map_err(|error| Code::UndefinedColumn.error(error.to_string()).at(&reading.place.address))?;
    Ok(Survey { columns, guessed, of_folders, rows })
}

/// `version=1.10` is no number.
fn kind_of_folder(value: &str) -> Kind {
    match Kind::of(value) {
        Kind::Double if value.parse::<f64>().is_ok_and(|number| format!("{number:?}") != value) => Kind::Text,
        kind => kind,
    }
}

fn look_at(
    file: &Opened,
    format: FileFormat,
    options: &Options,
    mut bytes_left: usize,
) -> anyhow::Result<Sighting> {
    if !format.is_text() {
        let footer = footer_of(file)?;
        let column = |it: &Conversion| {
            let kind = if *it.field.data_type() == DataType::UInt64 {
                DataType::Decimal128(20, 0)
            } else {
                it.column_type()?
            };
            Ok((it.field.name().clone(), if kind.is_null() { Seen::Nulls } else { Seen::Typed(kind) }))
        };
        let columns =
            Conversion::all(&footer, None, options)?.iter().map(column).collect::<anyhow::Result<_>>()?;
        return Ok(Sighting {
            columns,
            rows: footer.reader.metadata().file_metadata().num_rows().try_into().ok(),
        });
    }
    check_text(file)?;
    let guesses = match format {
        FileFormat::Csv => of_csv(file, options, bytes_left)?,
        _ => of_json(json_lines::lines(file, options)?.map_while(|line| {
            let had_bytes = bytes_left > 0;
            bytes_left = bytes_left.saturating_sub(line.as_ref().map_or(0, |(_, line)| line.len()));
            had_bytes.then(|| line.and_then(|(number, line)| in_written_order(number, &line)))
        }))?,
    };
    let columns =
        guesses.into_iter().map(|(name, kind)| (name, kind.map_or(Seen::Nulls, Seen::Text))).collect();
    Ok(Sighting { columns, rows: None })
}

/// The keys and values of a line.
fn in_written_order(number: u64, line: &str) -> anyhow::Result<Vec<(String, Box<RawValue>)>> {
    let mut pairs = Vec::from_iter(json_lines::object::<BTreeMap<String, &RawValue>>(number, line)?);
    pairs.sort_by_key(|(_, value)| value.get().as_ptr());
    Ok(pairs.into_iter().map(|(key, value)| (key, value.to_owned())).collect())
}

struct Union<'a> {
    /// Only their names count, until the end.
    columns: Vec<Column>,
    types: Vec<Seen>,
    declared: &'a [Column],
}

impl Union<'_> {
    /// The first `settled` columns keep their types.
    fn add(&mut self, columns: &[(String, Seen)], settled: usize) -> anyhow::Result<()> {
        for (found, (name, seen)) in
            matched(columns.iter().map(|(name, _)| &**name), &self.columns)?.into_iter().zip(columns)
        {
            match found {
                None => {
                    ensure!(self.columns.len() < COLUMNS_MAX, "the files have over {COLUMNS_MAX} columns");
                    self.columns.push(Column::new(name, ColumnType::Text));
                    self.types.push(seen.clone());
                }
                Some(at) if at < settled || self.declared.iter().any(|it| it.name.eq_ignore_ascii_case(name)) => {}
                Some(at) => {
                    self.types[at] = match (&self.types[at], seen) {
                        (Seen::Text(one), Seen::Text(other)) => Seen::Text(one.with(*other)),
                        (Seen::Typed(one), Seen::Typed(other)) => Seen::Typed(wider(one, other).with_context(|| {
                            let (one, other) = (sql_name(one), sql_name(other));
                            format!("column {name} is of type {other}, and of type {one} in earlier files: choose one with TYPES")
                        })?),
                        (Seen::Nulls, known) | (known, _) => known.clone(),
                    }
                }
            }
        }
        Ok(())
    }

    fn finish(self, format: FileFormat) -> anyhow::Result<(Vec<Column>, Vec<usize>)> {
        let typed = |(column, seen): (&Column, Seen)| {
            let kind = match seen {
                Seen::Nulls => DataType::Null,
                Seen::Text(kind) => kind.data_type(),
                Seen::Typed(kind) => kind,
            };
            berth_sql::suffix::check_name(&column.name)?;
            let column = column_for(&column.name, &kind)
                .with_context(|| format!("no column can hold {}", column.name))?;
            Ok(Column { textual: column.textual.map(Textual::scaled), ..column })
        };
        let mut columns =
            self.columns.iter().zip(self.types).map(typed).collect::<anyhow::Result<Vec<_>>>()?;
        let mut guessed = Vec::from_iter(0..columns.len());
        for (found, declared) in
            matched(self.declared.iter().map(|it| &*it.name), &columns)?.into_iter().zip(self.declared)
        {
            match found {
                Some(at) => columns[at] = Column { name: columns[at].name.clone(), ..declared.clone() },
                // Only a later line may have the key.
                None if format == FileFormat::Json => columns.push(declared.clone()),
                None => bail!("TYPES names the column {}, which no file has", declared.name),
            }
            guessed.retain(|at| Some(*at) != found);
        }
        ensure!(!columns.is_empty(), "its files have no columns");
        Ok((columns, guessed))
    }
}

/// A whole number that no double holds is refused when it is read. pandas makes doubles of any that have a gap.
fn wider(one: &DataType, other: &DataType) -> Option<DataType> {
    use DataType::*;
    let digits = |kind: &DataType| match *kind {
        Int16 => Some((5, 0)),
        Int32 => Some((10, 0)),
        Int64 => Some((19, 0)),
        Decimal128(precision, scale @ 0..) => Some((precision - scale as u8, scale as u8)),
        NUMERIC => Some((DECIMAL128_MAX_PRECISION, 1)),
        _ => None,
    };
    Some(match (one, other) {
        _ if one == other => one.clone(),
        (Null, known) | (known, Null) => known.clone(),
        (List(one), List(other)) => DataType::new_list(wider(one.data_type(), other.data_type())?, true),
        (Date32, time @ Timestamp(..)) | (time @ Timestamp(..), Date32) => time.clone(),
        _ if one.is_integer() && other.is_integer() => {
            std::cmp::max_by_key(one, other, |it| it.primitive_width()).clone()
        }
        _ if [one, other].iter().all(|it| it.is_integer() || it.is_floating()) => Float64,
        _ => match (digits(one)?, digits(other)?) {
            (one, other) if one.0.max(other.0) + one.1.max(other.1) > DECIMAL128_MAX_PRECISION => NUMERIC,
            (one, other) => Decimal128(one.0.max(other.0) + one.1.max(other.1), one.1.max(other.1) as i8),
        },
    })
}

impl Weighter<(File, u64), Arc<Sighting>> for ByBytes {
    fn weight(&self, (file, _): &(File, u64), seen: &Arc<Sighting>) -> u64 {
        let names: usize = seen.columns.iter().map(|(name, _)| name.len()).sum();
        (4 * size_of::<File>() + file.address.len() + names + size_of_val(&seen.columns[..])) as u64
    }
}
