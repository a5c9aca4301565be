//! From the rows of a write's query to the changes that its table stores, on whichever node has the rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Int64Type};
use berth_types::{Changes, Code, Column, Error, Result, Table, times_meet};
use serde::{Deserialize, Serialize};

use super::convert::convert;
use super::sizes::sizes;
use crate::change::{Change, Kind, Parts};
use crate::literals::Zone;
use crate::values::pg_type;

/// The table that a query's rows are for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Target {
    pub form: Form,
    /// The session's.
    pub zone: Zone,
}

/// What the query's columns are.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Form {
    Change(#[serde(with = "crate::change::ForWorkers")] Change),
    /// One for each of the table's, as for CREATE TABLE AS.
    Rows(Arc<Table>),
    /// One for each that is not dropped, as they are stored in a table with these very columns.
    Stored(Arc<Table>),
}

impl Target {
    pub fn table(&self) -> &Arc<Table> {
        match &self.form {
            Form::Change(Change { table, .. }) | Form::Rows(table) | Form::Stored(table) => table,
        }
    }

    pub fn kind(&self) -> Kind {
        if let Form::Change(change) = &self.form { change.kind } else { Kind::Insert }
    }

    /// Refuses values that do not fit. What `reserve` returns is held while so many bytes are.
    pub fn changes<T>(&self, rows: &RecordBatch, reserve: impl Fn(usize) -> Result<T>) -> Result<Changes> {
        let table = self.table();
        let Parts { old_keys, new_rows, are_overwritten } = match &self.form {
            Form::Change(change) => change.split(rows)?,
            Form::Rows(_) => {
                Parts { old_keys: Vec::new(), new_rows: rows.columns().to_vec(), are_overwritten: None }
            }
            Form::Stored(_) => {
                let mut visible = rows.columns().iter().cloned();
                let all = table.columns.iter().map(|column| match column.is_visible() {
                    true => visible.next().ok_or_else(|| Error::internal("a copy lacks a column")),
                    false => Ok(new_null_array(&column.kind.arrow(), rows.num_rows())),
                });
                return Ok(Changes::new(None, batch_of(all)?));
            }
        };
        let stored = |column, values| stored_column(table, column, values, &self.zone, &reserve);
        let old_keys = old_keys.iter().zip(table.identity()).map(|(values, at)| {
            match table.columns[at].textual {
                // That of a row which was read is its stored text already.
                Some(_) if !values.data_type().is_string() => stored(&table.columns[at], values),
                _ => Ok(values.clone()),
            }
        });
        let new_rows = new_rows.iter().zip(&table.columns).map(|(values, column)| stored(column, values));
        let mut new_rows = batch_of(new_rows)?;
        if let (Some(rows), Some(are_overwritten)) = (&mut new_rows, are_overwritten) {
            *rows = lasting(table, rows, &are_overwritten)?;
        }
        if let (Form::Change(change), Some(rows)) = (&self.form, &new_rows) {
            check_partitions(change, rows)?;
        }
        Ok(Changes::new(batch_of(old_keys)?, new_rows))
    }
}

/// A row with a NULL that its column refuses stays too, for the writer to report.
fn lasting(table: &Table, rows: &RecordBatch, are_overwritten: &BooleanArray) -> Result<RecordBatch> {
    let required = rows.columns().iter().zip(&table.columns).filter(|(_, column)| !column.nullable);
    let present = required.filter_map(|(values, _)| values.nulls());
    let dropped =
        present.fold(are_overwritten.values().clone(), |dropped, present| &dropped & present.inner());
    filter_record_batch(rows, &(!&dropped).into()).map_err(Error::internal)
}

fn check_partitions(Change { table, overwritten, .. }: &Change, rows: &RecordBatch) -> Result<()> {
    let Some(partitioning) = table.partitioning.filter(|_| !overwritten.is_empty()) else { return Ok(()) };
    let times = cast(rows.column(partitioning.column), &DataType::Int64).map_err(Error::internal)?;
    let is_inside =
        |time: Option<i64>| time.is_some_and(|time| times_meet(overwritten, time.into(), time.into()));
    times.as_primitive::<Int64Type>().iter().all(is_inside).then_some(()).ok_or_else(|| {
        Code::OutOfRange.error(format!(
            "the {} of a new row for \"{}\" is in none of the partitions that the statement overwrites",
            table.columns[partitioning.column].name, table.name
        ))
    })
}

/// None without columns.
fn batch_of(columns: impl Iterator<Item = Result<ArrayRef>>) -> Result<Option<RecordBatch>> {
    let columns = columns.map(|values| Ok(("", values?))).collect::<Result<Vec<_>>>()?;
    (!columns.is_empty()).then(|| RecordBatch::try_from_iter(columns)).transpose().map_err(Error::internal)
}

/// See [`Target::changes`].
pub fn stored_column<T>(
    table: &Table,
    column: &Column,
    values: &ArrayRef,
    zone: &Zone,
    reserve: impl Fn(usize) -> Result<T>,
) -> Result<ArrayRef> {
    let respelt = column.textual.and_then(|kind| sizes(values, &pg_type(&kind.arrow())));
    let _reserved = reserve(respelt.map_or(0, |sizes| (0..values.len()).map(sizes).sum()))?;
    convert(values, column, zone)
        .map_err(|misfit| misfit.error.at(format_args!("column {} of {}", column.name, table.name)))
}
