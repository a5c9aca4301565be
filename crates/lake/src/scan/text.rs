//! The rows of a file of CSV or of JSON lines.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use arrow::array::{BooleanBuilder, StringViewBuilder};
use berth_sql::literals::excerpt;
use berth_sql::values::pg_type;
use berth_types::{Code, ColumnType};

use super::output::{Output, Raw};
use super::{BATCH_BYTES, BATCH_ROWS_MAX};
use crate::file::Opened;
use crate::formats::columns::sql_name;
use crate::formats::csv::{self, Layout};
use crate::formats::guess::{Guesser, Kind};
use crate::formats::options::Options;
use crate::formats::spelling::Class;
use crate::formats::{BadRow, json_lines, start_of};
use crate::reading::{BadRows, Purpose, Reading};

/// A request to S3, and what is unpacked of it.
const STREAM_BYTES: usize = 8 << 20;

/// Rows of text on their way to an [`Output`].
struct Gathered {
    /// By column, for those that the file may have: their texts, and which rows have one.
    columns: Vec<(usize, StringViewBuilder, BooleanBuilder)>,
    lines: Vec<u64>,
    contents: Vec<String>,
    bytes: usize,
    /// The row that is being read, which may yet turn out bad: its texts, and by column where each is among those.
    texts: String,
    row: Vec<Option<Option<Range<usize>>>>,
}

pub fn check_text(file: &Opened) -> Result<()> {
    ensure!(!start_of(file)?.starts_with(b"PAR1\x15"), "it is Parquet, and not text");
    Ok(())
}

pub fn read_csv(file: &Opened, options: &Options, output: &mut Output) -> Result<()> {
    check_text(file)?;
    let reading = output.reading;
    let (layout, columns) = layout_of(file, options, output)?;
    let class = |column: &Option<usize>| match column.map(|at| &reading.columns[at]) {
        Some(column) => (&*column.name, Class::of(&pg_type(&column.data_type()))),
        None => ("", Class::Text),
    };
    let mut values = csv::Values::new(file, &layout, &Vec::from_iter(columns.iter().map(class)));
    let (mut rows, mut gathered) =
        (layout.rows(file)?, Gathered::new(columns.iter().flatten().copied(), output)?);
    let guesser = Guesser::new(options, layout.dialect.delimiter);
    let checked = Vec::from_iter(columns.iter().map(|column| column.filter(|at| needs_check(reading, *at))));
    loop {
        let outcome = match rows.advance() {
            Ok(false) => return gathered.flush(output),
            advanced => advanced.and_then(|_| {
                for (column, text) in
                    checked.iter().zip(rows.values()).filter_map(|(column, text)| column.zip(text))
                {
                    guesser
                        .kind(text)
                        .map_or(Ok(()), |kind| check_guess(reading, column, (text, kind), rows.line()))?;
                }
                values.each(&rows, |position, value| {
                    columns[position].into_iter().for_each(|at| gathered.set(at, value))
                })
            }),
        };
        let content = || serde_json::Value::from_iter(rows.texts()).to_string();
        gathered.end_row(rows.line(), outcome, content, output)?;
    }
}

/// With the column of each field, if that is needed.
fn layout_of(file: &Opened, options: &Options, output: &Output) -> Result<(Layout, Vec<Option<usize>>)> {
    let table = output.names;
    let Purpose::Load { needs_header, .. } = output.reading.purpose else {
        let layout = Layout::of(file, options, None)?;
        return output.columns_of(&layout.names_or_numbers()).map(|columns| (layout, columns));
    };
    let mut layout = Layout::of(file, options, Some(table))?;
    layout.mind_folders(&file.file().address, table);
    let is_of_folder = |at: usize| output.folders.contains_key(&at);
    let mut expected = (0..table.len())
        .filter(|at| !is_of_folder(*at) && !options.may_ignore(&table[*at]))
        .map(|at| &table[at]);
    layout.check_labels(expected.clone())?;
    if options.settled.header_must_match && layout.header.is_some() {
        let own = layout.names.as_deref().unwrap_or_default();
        if let Some(column) = expected.find(|column| !own.contains(column)) {
            bail!("its header lacks the column {column}, and HEADER MATCH was given");
        }
        ensure!(
            table.iter().filter(|column| own.contains(column)).eq(own),
            "its header has other names than the columns, or another order, and HEADER MATCH was given"
        );
    }
    let columns = match &layout.names {
        Some(names) => {
            let columns = output.columns_of(names)?;
            ensure!(
                !options.settled.goes_by_position || layout.is_in_order(table, is_of_folder),
                "it has the columns in another order than the table, and another file does not name them: give each file a header"
            );
            columns
        }
        None => {
            ensure!(
                !needs_header || !layout.has_rows(),
                "it does not name its columns, and other files may have them in another order than the table: give each file a header"
            );
            layout.go_by_position(table.len(), is_of_folder).into_iter().map(Some).collect()
        }
    };
    Ok((layout, columns))
}

pub fn read_json(file: &Opened, options: &Options, output: &mut Output) -> Result<()> {
    check_text(file)?;
    let reading = output.reading;
    let kinds = reading.columns.iter().map(|it| pg_type(&it.data_type()));
    let mut values = json_lines::Values::new(file, (output.names, kinds), options);
    let mut gathered =
        Gathered::new(output.needed.clone().into_iter().filter(|at| !reading.is_of_folders(*at)), output)?;
    let mut matcher = json_lines::KeyMatcher::new(output.names);
    for line in json_lines::lines(file, options)? {
        let (number, line) = line?;
        let outcome = json_lines::object(number, &line, options).and_then(|object| {
            for (column, (key, json)) in matcher.columns_of(number, &object)?.into_iter().zip(&object) {
                let json = json.get();
                match column {
                    Some(column) if reading.is_of_folders(column) => bail!(
                        "line {number} has the key {key}, which the first lines leave to a folder's name"
                    ),
                    Some(column) if output.needs(column) => {
                        output.check_meant(key, column)?;
                        if json != "null" && needs_check(reading, column) {
                            check_guess(reading, column, (json, Kind::of_json(json)), number)?;
                        }
                        gathered.set(column, values.read(column, json, number)?.as_deref());
                    }
                    Some(_) => {}
                    None => check_unwanted(output, key, number)?,
                }
            }
            for (&column, text) in &output.folders {
                if gathered.row[column].is_none() && output.needs(column) {
                    let text =
                        text.as_ref().map_err(|doubt| doubt.clone().at(number, &output.names[column]))?;
                    gathered.set(column, text.as_deref());
                }
            }
            Ok(())
        });
        gathered.end_row(number, outcome, || line.clone(), output)?;
    }
    gathered.flush(output)
}

/// Fails if the statement means to have all that the files do.
fn check_unwanted(output: &Output, key: &str, line: u64) -> Result<()> {
    match output.reading.purpose {
        Purpose::Load { are_listed: false, .. } => bail!(output.nowhere_to_go(key)),
        Purpose::Query { .. } if output.needed.len() == output.reading.columns.len() => {
            bail!("line {line} has the key {key}, which the first lines lack: name it in TYPES, or in IGNORE")
        }
        _ => Ok(()),
    }
}

/// Whether its type was guessed from the first rows, and could change a later value: a number would drop the 0 of `012`.
fn needs_check(reading: &Reading, column: usize) -> bool {
    reading.is_guessed(column) && reading.columns[column].kind != ColumnType::Text
}

fn check_guess(reading: &Reading, column: usize, (text, kind): (&str, Kind), line: u64) -> Result<()> {
    let (name, guess) = (&reading.columns[column].name, reading.columns[column].data_type());
    ensure!(
        kind.fits(&guess),
        "line {line}, column {name}: {} does not fit the type {}, which is from the first rows: give another with TYPES",
        excerpt(text),
        sql_name(&guess)
    );
    Ok(())
}

impl Gathered {
    fn new(columns: impl Iterator<Item = usize>, output: &mut Output) -> Result<Gathered> {
        output.consumer.hold(STREAM_BYTES + 3 * BATCH_BYTES)?;
        let columns =
            columns.map(|column| (column, StringViewBuilder::new(), BooleanBuilder::new())).collect();
        let (lines, contents, texts) = Default::default();
        Ok(Gathered {
            columns,
            lines,
            contents,
            bytes: 0,
            texts,
            row: vec![None; output.reading.columns.len()],
        })
    }

    fn set(&mut self, column: usize, value: Option<&str>) {
        let start = self.texts.len();
        self.texts.extend(value);
        self.row[column] = Some(value.map(|_| start..self.texts.len()));
    }

    fn end_row(
        &mut self,
        line: u64,
        outcome: Result<()>,
        content: impl Fn() -> String,
        output: &mut Output,
    ) -> Result<()> {
        match outcome {
            Ok(()) => {
                for (column, texts, given) in &mut self.columns {
                    given.append_value(self.row[*column].is_some());
                    texts.append_option(self.row[*column].clone().flatten().map(|text| &self.texts[text]));
                }
                let content = (output.reading.bad_rows == BadRows::Give).then(content);
                self.bytes +=
                    self.texts.len() + 16 * output.needed.len() + content.as_ref().map_or(0, String::len);
                self.lines.push(line);
                self.contents.extend(content);
            }
            Err(error) if error.is::<BadRow>() => {
                // An earlier row may be bad too, and is to be told first.
                self.flush(output)?;
                output.reject(
                    line,
                    Code::BadCopyFormat.error(Options::in_sql(&error.to_string())),
                    Some(content()),
                )?
            }
            Err(error) => return Err(error),
        }
        self.texts.clear();
        self.row.fill(None);
        if self.lines.len() == BATCH_ROWS_MAX || self.bytes >= BATCH_BYTES {
            self.flush(output)
        } else {
            Ok(())
        }
    }

    fn flush(&mut self, output: &mut Output) -> Result<()> {
        output.consumer.hold(STREAM_BYTES + 3 * std::mem::take(&mut self.bytes).max(BATCH_BYTES))?;
        Ok(output.give(&Raw {
            values: self
                .columns
                .iter_mut()
                .map(|(column, texts, _)| (*column, Arc::new(texts.finish()) as _))
                .collect(),
            given: self.columns.iter_mut().map(|(column, _, given)| (*column, given.finish())).collect(),
            lines: std::mem::take(&mut self.lines),
            contents: std::mem::take(&mut self.contents),
        })?)
    }
}
