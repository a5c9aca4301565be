//! The columns of a query's files: all that any of them has, by name, each of the narrowest type that holds its values.

use std::sync::LazyLock;

use anyhow::{Context, bail, ensure};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_sql::values::column_for;
use berth_types::{Code, Column, FileFormat, NUMERIC, Result, Textual};

use crate::file::{File, Reach};
use crate::folders;
use crate::formats::COLUMNS_MAX;
use crate::formats::columns::{of_csv, of_json, sql_name};
use crate::formats::guess::Kind;
use crate::formats::json_lines;
use crate::formats::names::{Names, check_distinct};
use crate::formats::options::Options;
use crate::formats::parquet::Conversion;
use crate::looking::{FILES_AT_ONCE, Looked, Looks, sample_bytes};
use crate::reading::Reading;
use crate::scan::{check_text, footer_of};
use crate::threads::side_by_side;

static LOOKS: LazyLock<Looks<Sighting>> = LazyLock::new(|| {
    Looks::new(|seen: &Sighting| {
        seen.columns.iter().map(|(name, _)| name.len()).sum::<usize>() + size_of_val(&seen.columns[..])
    })
});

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

/// `declared` are the columns whose types the statement gives.
pub fn survey(reach: &Reach, reading: &Reading, files: &[File], declared: &[Column]) -> Result<Survey> {
    let (options, format) = (reading.parsed_options()?, reading.format);
    let bytes = if format.is_text() { sample_bytes(files.len()) } else { 0 };
    let declared_names = Names::from_iter(declared.iter().map(|it| &it.name));
    let way = LOOKS.digest((format, &reading.options, &*declared_names));
    let sight = |file: &File| {
        LOOKS.at((reach, file), way, (bytes, !format.is_text()), |file| {
            look_at(file, format, &options, &declared_names, bytes)
        })
    };
    let mut union =
        Union { columns: Names::default(), types: Vec::new(), declared, declared_names: &declared_names };
    let mut rows = Vec::new();
    let mismatch =
        |file: &File, error: anyhow::Error| Code::DatatypeMismatch.error(error.to_string()).at(&file.address);
    for files in files.chunks(FILES_AT_ONCE) {
        for (file, seen) in files.iter().zip(side_by_side(files, sight)?) {
            if format == FileFormat::Csv && options.header.is_none() && !union.is_header(&seen.columns) {
                let why = "its first line names few or none of the earlier files' columns: say with HEADER whether every file has one";
                return Err(Code::DatatypeMismatch.error(why).at(&file.address));
            }
            union.add(&seen.columns, 0).map_err(|error| mismatch(file, error))?;
            rows.push(seen.rows);
        }
    }
    let in_files = union.columns.len();
    for file in files {
        let kind = |value: Option<String>| {
            value.filter(|it| !it.is_empty()).map_or(Seen::Nulls, |it| Seen::Text(kind_of_folder(&it)))
        };
        let values = options.wanted(folders::values(&file.address), |(name, _)| name).into_iter();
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
    looked: &Looked,
    format: FileFormat,
    options: &Options,
    declared: &Names,
    mut bytes_left: usize,
) -> anyhow::Result<Sighting> {
    let file = &looked.file;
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
        FileFormat::Csv => of_csv(looked, options, declared, bytes_left)?,
        _ => {
            let mut lines = json_lines::lines(looked, options)?;
            of_json(std::iter::from_fn(|| {
                Some((bytes_left > 0).then(|| lines.next())??.and_then(|(number, line)| {
                    bytes_left = bytes_left.saturating_sub(line.len());
                    json_lines::object(number, &line, options).map(json_lines::owned)
                }))
            }))?
        }
    };
    let columns =
        guesses.into_iter().map(|(name, kind)| (name, kind.map_or(Seen::Nulls, Seen::Text))).collect();
    Ok(Sighting { columns, rows: None })
}

struct Union<'a> {
    columns: Names,
    types: Vec<Seen>,
    declared: &'a [Column],
    declared_names: &'a Names,
}

impl Union<'_> {
    /// Whether a first line of CSV with these fields can only be a header. A row may have a column's name as a value.
    fn is_header(&self, fields: &[(String, Seen)]) -> bool {
        let found = self.columns.matched(&Vec::from_iter(fields.iter().map(|(name, _)| name)));
        let known =
            Vec::from_iter(found.iter().zip(fields).filter_map(|(at, (_, seen))| Some(((*at)?, seen))));
        let is_typed = |seen: &Seen| matches!(seen, Seen::Text(kind) if *kind != Kind::Text);
        fields.is_empty()
            || known.len() == self.columns.len()
            || 2 * known.len() > fields.len()
            || known.iter().any(|(at, seen)| is_typed(seen) && is_typed(&self.types[*at]))
    }

    /// The first `settled` columns keep their types.
    fn add(&mut self, columns: &[(String, Seen)], settled: usize) -> anyhow::Result<()> {
        let names = Vec::from_iter(columns.iter().map(|(name, _)| name));
        check_distinct(&names)?;
        let found = self.columns.matched(&names).into_iter().zip(self.declared_names.matched(&names));
        for ((found, declared), (name, seen)) in found.zip(columns) {
            match found {
                None => {
                    ensure!(self.columns.len() < COLUMNS_MAX, "the files have over {COLUMNS_MAX} columns");
                    self.columns.push(name);
                    self.types.push(seen.clone());
                }
                Some(at) if at < settled || declared.is_some() => {}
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
        let typed = |(name, seen): (&String, Seen)| {
            let kind = match seen {
                Seen::Nulls => DataType::Null,
                Seen::Text(kind) => kind.data_type(),
                Seen::Typed(kind) => kind,
            };
            berth_sql::suffix::check_name(name)?;
            let column = column_for(name, &kind).with_context(|| format!("no column can hold {name}"))?;
            Ok(Column { textual: column.textual.map(Textual::scaled), ..column })
        };
        let mut columns =
            self.columns.iter().zip(self.types).map(typed).collect::<anyhow::Result<Vec<_>>>()?;
        let mut guessed = Vec::from_iter(0..columns.len());
        check_distinct(self.declared_names)?;
        for (found, declared) in self.columns.matched(self.declared_names).into_iter().zip(self.declared) {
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
