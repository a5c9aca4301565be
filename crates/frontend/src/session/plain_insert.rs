//! A [plain INSERT](PlainInsert) goes straight to the transaction's writer, as the rows of a COPY do.
//!
//! Invariant: it does so only where the planner would store the same values. At any doubt, and at any error, the
//! statement is planned after all, so that the planner alone says what is wrong with it.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use arrow::compute::concat;
use arrow::datatypes::DataType;
use berth_catalog::Privileges;
use berth_sql::literals::Zone;
use berth_types::{Column, Result, Table};
use datafusion::scalar::ScalarValue;

use super::{Block, Outcome, Session};
use crate::copy::convert;
use crate::sql::{Cell, PlainInsert};

impl Session {
    /// `None` if it has done nothing, and the statement is to be planned.
    pub(super) async fn insert_plainly(
        &mut self,
        insert: &PlainInsert,
        parameters: &[ScalarValue],
    ) -> Result<Option<Outcome>> {
        let table = match &self.transaction.batch_table {
            Some((name, table)) if *name == insert.table => table.clone(),
            _ => self.table_to_fill(&insert.table, Privileges::INSERT).await?,
        };
        let Some(rows) = rows_of(insert, &table, parameters, self.settings.time_zone()) else {
            return Ok(None);
        };
        let count = rows.num_rows() as u64;
        self.writes().append(&table, rows).await?;
        self.transaction.has_unchecked_keys |=
            self.block() == Block::Explicit && !table.primary_key.is_empty();
        self.transaction.batch_table = Some((insert.table.clone(), table));
        Ok(Some(Outcome::Done { tag: "INSERT 0", rows: Some(count) }))
    }
}

fn rows_of(
    insert: &PlainInsert,
    table: &Table,
    parameters: &[ScalarValue],
    zone: &Zone,
) -> Option<RecordBatch> {
    let given: Vec<usize> = match &insert.columns[..] {
        [] => table.visible_columns().map(|(position, _)| position).take(insert.width).collect(),
        names => names.iter().map(|name| table.position(name)).collect::<Option<_>>()?,
    };
    let mut columns: Vec<Option<ArrayRef>> = vec![None; table.columns.len()];
    (given.len() == insert.width).then_some(())?;
    for (index, position) in given.into_iter().enumerate() {
        let cells = insert.cells.iter().skip(index).step_by(insert.width);
        let value = |(cell, cast): &(Cell, Option<DataType>)| {
            value(cell, cast.as_ref(), &table.columns[position], parameters, zone)
        };
        let mut values = cells.map(value).collect::<Option<Vec<_>>>()?;
        let values = match values.len() {
            1 => values.pop()?,
            _ => concat(&Vec::from_iter(values.iter().map(Arc::as_ref))).ok()?,
        };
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
    parameters: &[ScalarValue],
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
        Cell::Parameter(index) => parameters.get(*index).filter(|value| fits(value.data_type()))?.clone(),
        _ => return None,
    };
    convert(&value.to_array().ok()?, column, zone).ok()
}
