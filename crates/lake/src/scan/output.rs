//! From one file's values, as its format gives them, to the scan's columns in their stored form.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{bail, ensure};
use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, RecordBatchOptions, StringViewArray,
    StructArray, UInt8Array, new_null_array,
};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use berth_sql::functions::text::print::printed;
use berth_sql::storing::{convert_foreign, null_refused};
use berth_sql::values::{column_for, foreign, items_of};
use berth_types::{Code, Column, ColumnType, Error, FileScan, Result, Textual};

use super::Consumer;
use crate::formats::doubt::Doubt;
use crate::formats::names::{Kinship, Names, check_distinct, kinship};
use crate::formats::options::Options;
use crate::formats::parquet::as_json;
use crate::reading::{BadRows, FolderValue, Piece, Purpose, Reading};

pub struct Output<'a> {
    pub reading: &'a Reading,
    pub names: &'a Names,
    pub scan: &'a FileScan,
    pub consumer: &'a mut dyn Consumer,
    /// By column.
    pub folders: BTreeMap<usize, FolderValue>,
    /// The columns whose values it takes, ascending.
    pub needed: Vec<usize>,
    address: &'a str,
}

/// Some rows of a file.
pub struct Raw {
    /// By column, those of the needed ones that the file has.
    pub values: BTreeMap<usize, ArrayRef>,
    /// Where only some rows have the column, which those are.
    pub given: BTreeMap<usize, BooleanArray>,
    /// The line of each, or its number in the file.
    pub lines: Vec<u64>,
    /// Each as it was written, if it is text and bad rows are wanted.
    pub contents: Vec<String>,
}

impl<'a> Output<'a> {
    pub fn new(
        (reading, names, options): (&'a Reading, &'a Names, &Options),
        scan: &'a FileScan,
        piece: &'a Piece,
        consumer: &'a mut dyn Consumer,
    ) -> Output<'a> {
        // Whether a load's row is bad must not depend on the plan.
        let is_needed =
            |column: &usize| matches!(reading.purpose, Purpose::Load { .. }) || scan.columns.contains(column);
        let needed = (0..reading.columns.len()).filter(is_needed).collect();
        Output {
            reading,
            names,
            scan,
            consumer,
            folders: reading.folder_values(piece, names, options),
            needed,
            address: &piece.file.address,
        }
    }

    pub fn needs(&self, column: usize) -> bool {
        self.needed.binary_search(&column).is_ok()
    }

    /// For each of the file's `names`, its column if that is needed. A load drops none unless it was told to.
    pub fn columns_of(&self, names: &[impl AsRef<str>]) -> anyhow::Result<Vec<Option<usize>>> {
        check_distinct(names)?;
        let found = self.names.matched_once(names)?;
        if let Purpose::Load { are_listed, .. } = self.reading.purpose {
            if let Some((name, _)) =
                names.iter().zip(&found).find(|(_, found)| found.is_none() && !are_listed)
            {
                bail!(self.nowhere_to_go(name.as_ref()));
            }
            ensure!(found.iter().any(Option::is_some), "it has none of the columns to load");
            for (name, column) in names.iter().zip(&found) {
                column.map_or(Ok(()), |column| self.check_meant(name.as_ref(), column))?;
            }
        }
        Ok(found.into_iter().map(|column| column.filter(|column| self.needs(*column))).collect())
    }

    /// A list of columns says that the files have others too, so a name that is only similar may be one of those.
    pub fn check_meant(&self, name: &str, column: usize) -> anyhow::Result<()> {
        let column = &self.names[column];
        ensure!(
            !matches!(self.reading.purpose, Purpose::Load { are_listed: true, .. })
                || kinship(name, column) != Some(Kinship::Spacing),
            "{name} may be the column {column}, or one that is not listed: list no columns, or give --ignore {name}"
        );
        Ok(())
    }

    pub fn nowhere_to_go(&self, name: &str) -> Error {
        Code::UndefinedColumn
            .error(format!(
                "the table has no column \"{name}\": add it, give IGNORE, or list the columns to load"
            ))
            .at(self.address)
    }

    pub fn give(&mut self, raw: &Raw) -> Result<()> {
        for (at, value) in
            self.folders.iter().filter(|(at, _)| self.needs(**at) && !raw.values.contains_key(at))
        {
            // It is no fault of the rows, so they are not set aside.
            if let Err(doubt) = value
                && doubt.is_open
                && !raw.lines.is_empty()
            {
                return Err(doubted(doubt).at(format_args!("column {}", self.names[*at])).at(self.address));
            }
        }
        self.give_rows(raw, 0..raw.lines.len())
    }

    /// Finds the bad ones by halving.
    fn give_rows(&mut self, raw: &Raw, rows: Range<usize>) -> Result<()> {
        match self.converted(raw, rows.clone()) {
            _ if rows.is_empty() => Ok(()),
            // So that its consumer still sets the pace.
            Ok(_) if self.reading.bad_rows == BadRows::Give => self.consumer.take(batch(Vec::new(), 0)?),
            Ok(values) => {
                let with_defaults = Vec::from_iter(
                    self.needed.iter().filter(|it| self.reading.columns[**it].default.is_some()),
                );
                let column = |column: &usize| match column.checked_sub(self.reading.columns.len()) {
                    Some(flag) => Arc::new(self.given(raw, *with_defaults[flag], rows.clone())),
                    None => values[column].clone(),
                };
                self.consumer.take(batch(self.scan.columns.iter().map(column).collect(), rows.len())?)
            }
            Err((column, error)) if rows.len() == 1 => self.reject_value(raw, rows.start, column, error),
            Err(_) => {
                let middle = rows.start.midpoint(rows.end);
                self.give_rows(raw, rows.start..middle).and_then(|()| self.give_rows(raw, middle..rows.end))
            }
        }
    }

    pub fn reject_value(&mut self, raw: &Raw, row: usize, column: usize, error: Error) -> Result<()> {
        let (line, name) = (raw.lines[row], &self.reading.columns[column].name);
        let unit = if self.reading.format.is_text() { "line" } else { "row" };
        let content = raw.contents.get(row).cloned().or_else(|| self.as_json(raw, row));
        self.reject(line, error.at(format_args!("{unit} {line}, column {name}")), content)
    }

    pub fn reject(&mut self, line: u64, error: Error, content: Option<String>) -> Result<()> {
        let text = |text: Option<&str>| {
            Arc::new(StringViewArray::from(vec![text.map(|it| it.replace('\0', "\\0"))])) as ArrayRef
        };
        match self.reading.bad_rows {
            BadRows::Fail => Err(error.at(self.address)),
            BadRows::Skip => Ok(()),
            BadRows::Give => {
                let line = Arc::new(Int64Array::from(vec![line as i64]));
                self.consumer.take(batch(
                    vec![
                        text(Some(self.address)),
                        line,
                        text(Some(&error.message)),
                        text(content.as_deref()),
                    ],
                    1,
                )?)
            }
        }
    }

    fn as_json(&self, raw: &Raw, row: usize) -> Option<String> {
        let values = raw
            .values
            .iter()
            .map(|(column, values)| (&*self.reading.columns[*column].name, values.slice(row, 1)));
        let json = as_json(&(Arc::new(StructArray::try_from(Vec::from_iter(values)).ok()?) as _)).ok()?;
        Some(json.as_string::<i64>().value(0).to_owned())
    }

    /// Which rows have a value for the column, if only NULL. The others get its default.
    fn given(&self, raw: &Raw, column: usize, rows: Range<usize>) -> BooleanArray {
        let for_all = || {
            vec![raw.values.contains_key(&column) || self.folders.contains_key(&column); rows.len()].into()
        };
        raw.given.get(&column).map_or_else(for_all, |given| given.slice(rows.start, rows.len()))
    }

    fn converted(&self, raw: &Raw, rows: Range<usize>) -> Result<BTreeMap<usize, ArrayRef>, (usize, Error)> {
        let convert = |at: usize| {
            let column = &self.reading.columns[at];
            let values = match (raw.values.get(&at), self.folders.get(&at)) {
                (Some(values), _) => self.stored(at, &values.slice(rows.start, rows.len()))?,
                (None, Some(text)) => {
                    let value = self.reading.folder_value(at, text.as_ref().map_err(doubted)?.as_deref())?;
                    take(&value, &UInt8Array::from_value(0, rows.len()), None).map_err(Error::internal)?
                }
                (None, None) => new_null_array(&column.kind.arrow(), rows.len()),
            };
            if !column.nullable && values.null_count() > 0 {
                let by_default =
                    column.default.as_ref().map_or(0, |_| self.given(raw, at, rows.clone()).false_count());
                if values.null_count() > by_default {
                    return Err(null_refused());
                }
            }
            Ok((at, values))
        };
        self.needed.iter().map(|&at| convert(at).map_err(|error| (at, error))).collect()
    }

    fn stored(&self, at: usize, values: &ArrayRef) -> Result<ArrayRef> {
        let (column, kind) =
            (Column { nullable: true, ..self.reading.columns[at].clone() }, values.data_type());
        let convert = |values: &ArrayRef, column: &Column| {
            convert_foreign(values, column, &self.reading.zone).map_err(|it| it.error)
        };
        if (column.kind == ColumnType::Double || column.textual == Some(Textual::Array(ColumnType::Double)))
            && self.reading.is_guessed(at)
            && let Some(numbers) = items_of(values).as_primitive_opt::<Int64Type>()
            && let Some(number) =
                numbers.iter().flatten().find(|number| *number as f64 as i128 != i128::from(*number))
        {
            return Err(Code::OutOfRange.error(format!(
                "{number} is no double, as the column is in other files: choose a type with TYPES"
            )));
        }
        let is_printed =
            column.data_type() == DataType::Utf8View && !kind.is_string() && *kind != DataType::Binary;
        match column_for("", &foreign(kind)).filter(|_| is_printed) {
            Some(own) => convert(&printed(&[convert(values, &own)?]).map_err(berth_sql::error)?, &column),
            None => convert(values, &column),
        }
    }
}

fn doubted(doubt: &Doubt) -> Error {
    Code::BadCopyFormat.error(Options::in_sql(&doubt.to_string()))
}

fn batch(columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let fields =
        Vec::from_iter(columns.iter().map(|column| Field::new("", column.data_type().clone(), true)));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)
        .map_err(Error::internal)
}
