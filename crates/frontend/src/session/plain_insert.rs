//! A [plain INSERT](PlainInsert) goes straight to the transaction's writer, as the rows of a COPY do.
//!
//! Invariant: it does so only where the planner would store the same values. At any doubt, and at any error, the
//! statement is planned after all, so that the planner alone says what is wrong with it.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::compute::concat;
use arrow::datatypes::DataType;
use berth_catalog::Privileges;
use berth_sql::literals::Zone;
use berth_sql::values::{Form, reading_bytes};
use berth_types::{Code, Column, Modifier, Result, Table, Textual};
use datafusion::scalar::ScalarValue;
use pgwire::api::Type;

use super::{Outcome, Parameters, Session};
use crate::copy::{CELL_BYTES, convert};
use crate::sql::{Cell, PlainInsert};

/// Its rows are made at once, on an I/O thread. The planner's come in batches.
const ROWS_BYTES_MAX: usize = 32 << 20;
/// Each value is first an array by itself, which takes kilobytes.
const VALUES_AT_ONCE: usize = 256;

impl Session {
    /// `None` if it has done nothing, and the statement is to be planned.
    pub(super) async fn insert_plainly(
        &mut self,
        insert: &PlainInsert,
        parameters: &Parameters,
    ) -> Result<Option<Outcome>> {
        let table = match &self.transaction.batch_table {
            Some((name, table)) if *name == insert.table => table.clone(),
            _ => match self.table_to_fill(&insert.table, Privileges::INSERT).await {
                // A plan knows grants on columns, and policies.
                Err(error) if matches!(error.code, Code::Forbidden | Code::Unsupported) => return Ok(None),
                table => table?,
            },
        };
        let bytes = bytes_of_rows(insert, &table, parameters);
        if bytes > ROWS_BYTES_MAX {
            return Ok(None);
        }
        let _charge = self.quota.wait_for(bytes).await?;
        let Some(rows) = rows_of(insert, &table, parameters, self.settings.time_zone()) else {
            return Ok(None);
        };
        let count = rows.num_rows() as u64;
        self.writes().append(&table, rows).await?;
        self.transaction.has_unchecked_keys |= !table.primary_key.is_empty();
        self.transaction.batch_table = Some((insert.table.clone(), table.clone()));
        Ok(Some(self.changed("INSERT 0", &table, count)))
    }
}

/// A parameter is copied for each cell that names it, and a column that is left out takes room too.
fn bytes_of_rows(insert: &PlainInsert, table: &Table, parameters: &Parameters) -> usize {
    let has_jsonb = table.columns.iter().any(|column| column.textual == Some(Textual::Jsonb));
    let has_numeric =
        table.columns.iter().any(|column| column.textual.and_then(Textual::zeros_max).is_some());
    let read_as = |pg: &Type, may_be: bool, text: &str| {
        if may_be { reading_bytes(pg, text.as_bytes(), Form::Text) } else { text.len() }
    };
    let value_bytes = |(cell, _): &(Cell, _)| match cell {
        Cell::Quoted(text) => {
            read_as(&Type::JSONB, has_jsonb, text).max(read_as(&Type::NUMERIC, has_numeric, text))
        }
        Cell::Parameter(index) => parameters.values.get(*index).map_or(0, ScalarValue::size),
        _ => 0,
    };
    let cells = insert.cells.len() / insert.width * table.columns.len();
    CELL_BYTES * cells + insert.cells.iter().map(value_bytes).sum::<usize>()
}

fn joined(mut arrays: Vec<ArrayRef>) -> Option<ArrayRef> {
    match arrays.len() {
        1 => arrays.pop(),
        _ => concat(&Vec::from_iter(arrays.iter().map(Arc::as_ref))).ok(),
    }
}

/// Without the unused part of the block that each long text was put in.
fn compact(values: ArrayRef) -> ArrayRef {
    match values.as_string_view_opt() {
        Some(texts) if !texts.data_buffers().is_empty() => Arc::new(texts.gc()),
        _ => values,
    }
}

fn rows_of(insert: &PlainInsert, table: &Table, parameters: &Parameters, zone: &Zone) -> Option<RecordBatch> {
    let given: Vec<usize> = match &insert.columns[..] {
        [] => table.visible_columns().map(|(position, _)| position).take(insert.width).collect(),
        names => names.iter().map(|name| table.position(name)).collect::<Option<_>>()?,
    };
    let mut columns: Vec<Option<ArrayRef>> = vec![None; table.columns.len()];
    (given.len() == insert.width).then_some(())?;
    for (index, position) in given.into_iter().enumerate() {
        let value = |(cell, cast): &(Cell, Option<DataType>)| {
            value(cell, cast.as_ref(), &table.columns[position], parameters, zone)
        };
        let pieces = insert.cells.chunks(VALUES_AT_ONCE * insert.width).map(|cells| {
            let cells = cells.iter().skip(index).step_by(insert.width);
            joined(cells.map(value).collect::<Option<_>>()?).map(compact)
        });
        let values = joined(pieces.collect::<Option<_>>()?)?;
        columns[position].replace(values).is_none().then_some(())?;
    }
    let rows = insert.cells.len() / insert.width;
    let or_nulls = |(values, column): (Option<ArrayRef>, &Column)| {
        values.or_else(|| column.default.is_none().then(|| new_null_array(&column.kind.arrow(), rows)))
    };
    RecordBatch::try_new(
        table.schema(),
        columns.into_iter().zip(&table.columns).map(or_nulls).collect::<Option<_>>()?,
    )
    .ok()
}

fn value(
    cell: &Cell,
    cast: Option<&DataType>,
    column: &Column,
    parameters: &Parameters,
    zone: &Zone,
) -> Option<ArrayRef> {
    let wanted = column.data_type();
    cast.is_none_or(|cast| *cast == wanted).then_some(())?;
    let fits = |given: DataType| {
        given == wanted
            || given.is_integer() && wanted.is_integer()
            || given.is_decimal() && wanted.is_decimal()
    };
    let value = match cell {
        Cell::Null => ScalarValue::Null,
        Cell::Boolean(truth) if fits(DataType::Boolean) => (*truth).into(),
        Cell::Number(text) if wanted.is_numeric() && wanted != DataType::Float32 => {
            ScalarValue::Utf8View(Some(text.clone()))
        }
        Cell::Quoted(text) => ScalarValue::Utf8View(Some(text.clone())),
        // It would lose its spaces.
        Cell::Parameter(index)
            if parameters.declared.get(*index) == Some(&Some(berth_planner::Type::BPCHAR))
                && !matches!(column.modifier, Some(Modifier::Char(_))) =>
        {
            return None;
        }
        Cell::Parameter(index) => {
            parameters.values.get(*index).filter(|value| fits(value.data_type()))?.clone()
        }
        _ => return None,
    };
    convert(&value.to_array().ok()?, column, zone).ok()
}
