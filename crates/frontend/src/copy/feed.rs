//! COPY of a change feed: rows that replace or delete those with their keys.
//!
//! ```sql
//! COPY t FROM STDIN (MODE upsert)
//! COPY t FROM STDIN (MODE delete)        -- only the key, and version_by if the table has that
//! COPY t FROM STDIN (OPERATION 'op')     -- one more column, the last unless the columns are listed, says which
//! ```

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use berth_catalog::Privileges;
use berth_sql::literals::excerpt;
use berth_sql::storing::{Misfit, null_refused};
use berth_types::{Code, Column, ColumnType, Error, Result, Table};

/// In any case. The letters are those that Debezium and AWS DMS write.
const UPSERTS: [&str; 7] = ["i", "u", "c", "r", "insert", "update", "upsert"];
const DELETES: [&str; 2] = ["d", "delete"];

/// The options that only COPY FROM has.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Load {
    pub mode: Mode,
    /// Its transaction does nothing if a recent one had this label.
    pub label: Option<String>,
}

/// What COPY FROM does with its rows.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum Mode {
    #[default]
    Insert,
    Upsert,
    Delete,
    /// As this column of the input says.
    ByOperation(String),
}

impl Mode {
    pub fn privileges(&self) -> Privileges {
        match self {
            Mode::Insert => Privileges::INSERT,
            Mode::Upsert => Privileges::INSERT | Privileges::UPDATE,
            Mode::Delete => Privileges::DELETE,
            Mode::ByOperation(_) => Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE,
        }
    }

    /// The table that the input is decoded as. A delete needs only its key, so [`check_rows`] looks for NULLs.
    pub fn input(&self, table: &Arc<Table>) -> Result<Arc<Table>> {
        if *self != Mode::Insert && table.primary_key.is_empty() {
            return Err(Code::InvalidDefinition.error(format!(
                "upserts and deletes by key need a primary key, and table \"{}\" has none",
                table.name
            )));
        }
        let mut input = Table::clone(table);
        for (position, column) in input.columns.iter_mut().enumerate() {
            let is_needed = table.primary_key.contains(&position) || table.version_by == Some(position);
            match self {
                Mode::Insert | Mode::Upsert => return Ok(table.clone()),
                Mode::Delete if !is_needed => {
                    *column = Column { nullable: true, default: None, ..column.clone() }
                }
                Mode::Delete | Mode::ByOperation(_) => column.nullable = !is_needed,
            }
        }
        if let Mode::ByOperation(name) = self {
            if table.position(name).is_some() {
                return Err(
                    Code::InvalidSetting.error(format!("OPERATION names \"{name}\", a column of the table"))
                );
            }
            input.columns.push(Column::new(name, ColumnType::Text).not_null());
        }
        Ok(Arc::new(input))
    }

    /// Those that the input has if the statement lists none. Empty stands for all.
    pub fn default_columns(&self, table: &Table) -> Vec<String> {
        let key = table.primary_key.iter().chain(&table.version_by).filter(|_| *self == Mode::Delete);
        key.map(|&position| table.columns[position].name.clone()).collect()
    }

    /// Which rows of a decoded batch are deletes. It takes the operations out of the batch. None for plain inserts.
    pub fn deletes(&self, batch: &mut RecordBatch) -> Result<Option<BooleanArray>> {
        Ok(Some(match self {
            Mode::Insert => return Ok(None),
            Mode::Upsert | Mode::Delete => vec![*self == Mode::Delete; batch.num_rows()].into(),
            Mode::ByOperation(_) => {
                let operations = batch.remove_column(batch.num_columns() - 1);
                operations.as_string_view().iter().map(|it| is_delete(it).map(Some)).collect::<Result<_>>()?
            }
        }))
    }
}

/// Of a decoded batch for that `table`, which ends with the rows' operations. It fails with a column's position too.
pub(super) fn check_rows(table: &Table, batch: &RecordBatch) -> Result<(), (usize, Misfit)> {
    let last = batch.num_columns() - 1;
    let may_fail = |at: &usize| !table.columns[*at].nullable && batch.column(*at).null_count() > 0;
    let with_nulls = Vec::from_iter((0..last).filter(may_fail));
    for (row, operation) in batch.column(last).as_string_view().iter().enumerate() {
        let is_delete = is_delete(operation).map_err(|error| (last, Misfit { row, error }))?;
        if !is_delete && let Some(at) = with_nulls.iter().find(|at| batch.column(**at).is_null(row)) {
            return Err((*at, Misfit { row, error: null_refused() }));
        }
    }
    Ok(())
}

fn is_delete(operation: Option<&str>) -> Result<bool> {
    let operation = operation.unwrap_or_default();
    let is_among = |words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(operation));
    let is_delete = is_among(&DELETES);
    (is_delete || is_among(&UPSERTS)).then_some(is_delete).ok_or_else(|| unknown(operation))
}

fn unknown(operation: &str) -> Error {
    Code::InvalidData.error(format!(
        "\"{}\" is no operation: there are {} to upsert, and {} to delete",
        excerpt(operation),
        UPSERTS.join(", "),
        DELETES.join(", ")
    ))
}
