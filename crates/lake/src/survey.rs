//! The columns of a query's files: all that any of them has, by name, each of the narrowest type that holds its values.

use std::sync::LazyLock;

use anyhow::{Context, anyhow};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_sql::values::column_for;
use berth_types::{Code, Column, Error, FileFormat, NUMERIC, Result, Textual};

use crate::file::{File, Reach};
use crate::formats::columns::{of_csv, of_json, sql_name};
use crate::formats::folders;
use crate::formats::guess::Kind;
use crate::formats::json_lines;
use crate::formats::names::{Names, Spellings, check_distinct};
use crate::formats::options::Options;
use crate::formats::parquet::Conversion;
use crate::looking::{FILES_AT_ONCE, Looked, Looks, sample_bytes};
use crate::reading::Reading;
use crate::scan::{check_text, footer_bytes, footer_of};
use crate::threads::side_by_side;

static LOOKS: LazyLock<Looks<Sighting>> = LazyLock::new(|| {
    Looks::new(|seen: &Sighting| seen.columns.all().iter().map(|it| 3 * (it.0.len() + size_of_val(it))).sum())
});

pub struct Survey {
    pub columns: Vec<Column>,
    /// Positions of those that the statement has given no type, and of those that no file has itself.
    pub guessed: Vec<usize>,
    pub of_folders: Vec<usize>,
    /// For each file, if it says.
    pub rows: Vec<Option<u64>>,
    pub notices: Vec<String>,
}

/// What one file has.
struct Sighting {
    columns: Spellings<Seen>,
    rows: Option<u64>,
}

/// A column's type so far.
#[derive(Clone, Default, PartialEq)]
enum Seen {
    #[default]
    Nulls,
    Text(Kind),
    Typed(DataType),
}

/// `declared` are the columns whose types the statement gives.
pub fn survey<'a>(
    reach: &Reach,
    reading: &Reading,
    files: &'a [File],
    declared: &[Column],
) -> Result<Survey> {
    let (options, format) = (reading.parsed_options()?, reading.format);
    let bytes = if format.is_text() { sample_bytes(files.len()) } else { 0 };
    let declared_names = Names::from_iter(declared.iter().map(|it| &it.name));
    let way = LOOKS.digest((format, &reading.options, &*declared_names, &reading.settled.kept));
    let sight = |file: &File| {
        LOOKS.at((reach, file), way, (bytes, !format.is_text()), |file| {
            look_at(file, format, &options, &declared_names, bytes)
        })
    };
    let (mut in_files, mut in_folders, mut rows) = (Spellings::default(), Spellings::default(), Vec::new());
    for files in files.chunks(FILES_AT_ONCE) {
        for (file, seen) in files.iter().zip(side_by_side(files, sight)?) {
            if format == FileFormat::Csv && options.header.is_none() && !is_header(&seen.columns, &in_files) {
                let why = "its first line names few or none of the earlier files' columns: say with HEADER whether every file has one";
                return Err(Code::DatatypeMismatch.error(why).at(&file.address));
            }
            let added = in_files.extend(&seen.columns, |seen, types: &mut Types| types.add(seen, file));
            added.map_err(|error| mismatch(file, error))?;
            rows.push(seen.rows);
        }
    }
    let mut found = in_files.into_columns();
    let own = Names::minding_spacing(found.iter().map(|(name, _)| name));
    for file in files {
        let mut values = options.wanted(folders::values(&file.address), |(name, _)| name);
        let mut known = own.matched(&Vec::from_iter(values.iter().map(|(name, _)| name))).into_iter();
        values.retain(|_| known.next() == Some(None));
        let add = |at: usize, types: &mut Types<'a>| {
            let value = values[at].1.as_deref().filter(|it| !it.is_empty());
            types.add(&value.map_or(Seen::Nulls, |it| Seen::Text(kind_of_folder(it))), file)
        };
        let names = Vec::from_iter(values.iter().map(|(name, _)| name));
        in_folders.add(&names, add).map_err(|error| mismatch(file, error))?;
    }
    found.extend(in_folders.into_columns());
    let of_folders = (own.len()..found.len()).collect();
    let (columns, guessed) = columns_of(&found, declared, reading)?;
    let notices =
        if files.len() > 1 || format == FileFormat::Json { similar_names(&own) } else { Vec::new() };
    Ok(Survey { columns, guessed, of_folders, rows, notices })
}

fn mismatch(file: &File, error: anyhow::Error) -> Error {
    Code::DatatypeMismatch.error(error.to_string()).at(&file.address)
}

/// A load would take them for one column.
fn similar_names(names: &[String]) -> Vec<String> {
    let notice = |(one, other)| {
        format!("\"{one}\" and \"{other}\" are two columns, though they are spelt nearly alike")
    };
    Names::from_iter(names).spaced_otherwise().into_iter().map(notice).collect()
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
        let _room = looked.room_for_footer(footer_bytes(file)?)?;
        let footer = footer_of(file)?;
        let column = |it: &Conversion| {
            let kind = if *it.field.data_type() == DataType::UInt64 {
                DataType::Decimal128(20, 0)
            } else {
                // The scan judges whether it fits a type that was declared.
                it.column_type()
                    .or_else(|error| declared.closest(it.field.name()).map(|_| DataType::Null).ok_or(error))?
            };
            let seen = if kind.is_null() { Seen::Nulls } else { Seen::Typed(kind) };
            Ok((it.field.name().clone(), seen))
        };
        let columns =
            Conversion::all(&footer, None, options)?.iter().map(column).collect::<anyhow::Result<_>>()?;
        return Ok(Sighting {
            columns: together(columns, file.file())?,
            rows: footer.reader.metadata().file_metadata().num_rows().try_into().ok(),
        });
    }
    check_text(file)?;
    let seen = |kind: Option<Kind>| kind.map_or(Seen::Nulls, Seen::Text);
    if format == FileFormat::Csv {
        let guesses = of_csv(looked, options, declared, bytes_left)?;
        let columns = guesses.into_iter().map(|(name, kind)| (name, seen(kind))).collect();
        return Ok(Sighting { columns: together(columns, file.file())?, rows: None });
    }
    let (mut lines, mut columns) = (json_lines::lines(looked, options)?, Spellings::default());
    let keys = of_json(std::iter::from_fn(|| {
        Some((bytes_left > 0).then(|| lines.next())??.and_then(|(number, line)| {
            bytes_left = bytes_left.saturating_sub(line.len());
            json_lines::object(number, &line, options).map(json_lines::owned)
        }))
    }))?;
    columns.extend(&keys, |kind, known| *known = seen(*kind))?;
    Ok(Sighting { columns, rows: None })
}

fn together(columns: Vec<(String, Seen)>, file: &File) -> anyhow::Result<Spellings<Seen>> {
    let (names, mut all) = (Vec::from_iter(columns.iter().map(|(name, _)| name)), Spellings::default());
    check_distinct(&names)
        .and_then(|()| all.add(&names, |at, known| *known = columns[at].1.clone()))
        .map_err(|error| mismatch(file, error))?;
    Ok(all)
}

/// Whether a first line of CSV with these fields can only be a header. A row may have a column's name as a value.
fn is_header(fields: &Spellings<Seen>, earlier: &Spellings<Types>) -> bool {
    let (fields, earlier) = (fields.all(), earlier.all());
    if fields.iter().map(|it| &it.0).eq(earlier.iter().take(fields.len()).map(|it| &it.0)) {
        return true;
    }
    let names = Vec::from_iter(fields.iter().map(|(name, _)| name));
    let found = Names::from_iter(earlier.iter().map(|(name, _)| name)).matched(&names);
    let known = Vec::from_iter(found.iter().zip(fields).filter_map(|(at, (_, seen))| Some(((*at)?, seen))));
    let is_typed = |seen: &Seen| matches!(seen, Seen::Text(kind) if *kind != Kind::Text);
    let own = Names::from_iter(names);
    earlier.iter().all(|(name, _)| own.closest(name).is_some())
        || 2 * known.len() > fields.len()
        || known.iter().any(|(at, seen)| {
            is_typed(seen) && widest("", std::slice::from_ref(&earlier[*at].1)).is_ok_and(|it| is_typed(&it))
        })
}

/// The types that a name has, each with the first file that gives it that.
#[derive(Default)]
struct Types<'a>(Vec<(Seen, &'a File)>);

impl<'a> Types<'a> {
    fn add(&mut self, seen: &Seen, file: &'a File) {
        if self.0.iter().all(|(known, _)| known != seen) {
            self.0.push((seen.clone(), file));
        }
    }
}

fn widest(name: &str, types: &[Types]) -> Result<Seen> {
    types.iter().flat_map(|it| &it.0).try_fold(Seen::Nulls, |known, (seen, file)| {
        Ok(match (&known, seen) {
            (Seen::Text(one), Seen::Text(other)) => Seen::Text(one.with(*other)),
            (Seen::Typed(one), Seen::Typed(other)) => Seen::Typed(wider(one, other).ok_or_else(|| {
                let (one, other) = (sql_name(one), sql_name(other));
                let why = anyhow!(
                    "column {name} is of type {other}, and of type {one} in earlier files: choose one with TYPES"
                );
                mismatch(file, why)
            })?),
            (Seen::Nulls, known) | (known, _) => known.clone(),
        })
    })
}

/// With the positions of those whose types are not `declared`.
fn columns_of(
    found: &[(String, Vec<Types>)],
    declared: &[Column],
    reading: &Reading,
) -> Result<(Vec<Column>, Vec<usize>)> {
    let undefined =
        |error: anyhow::Error| Code::UndefinedColumn.error(error.to_string()).at(&reading.place.address);
    let (names, wanted) =
        (found.iter().map(|(name, _)| name), Vec::from_iter(declared.iter().map(|it| &it.name)));
    check_distinct(&wanted).map_err(undefined)?;
    // Only a later line of JSON may have the key.
    let is_open = reading.format == FileFormat::Json;
    let positions = if is_open { Names::minding_spacing(names) } else { names.collect() }.matched(&wanted);
    let (mut columns, mut guessed) = (Vec::new(), Vec::new());
    for (at, (name, types)) in found.iter().enumerate() {
        berth_sql::suffix::check_name(name).map_err(|error| undefined(error.into()))?;
        if let Some(position) = positions.iter().position(|it| *it == Some(at)) {
            columns.push(Column { name: name.clone(), ..declared[position].clone() });
            continue;
        }
        let kind = match widest(name, types)? {
            Seen::Nulls => DataType::Null,
            Seen::Text(kind) => kind.data_type(),
            Seen::Typed(kind) => kind,
        };
        let column = column_for(name, &kind).with_context(|| format!("no column can hold {name}"));
        let column = column.map_err(undefined)?;
        columns.push(Column { textual: column.textual.map(Textual::scaled), ..column });
        guessed.push(at);
    }
    for (_, column) in positions.iter().zip(declared).filter(|(at, _)| at.is_none()) {
        if !is_open {
            return Err(undefined(anyhow!("TYPES names the column {}, which no file has", column.name)));
        }
        columns.push(column.clone());
    }
    if columns.is_empty() {
        return Err(undefined(anyhow!("its files have no columns")));
    }
    Ok((columns, guessed))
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
