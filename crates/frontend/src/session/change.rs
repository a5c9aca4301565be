//! INSERT, UPDATE, DELETE and MERGE: the rows of the statement's query stream to the transaction's writer.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use berth_coordinator::lost_the_rest;
use berth_sql::change::{Kind, Parts};
use berth_sql::values::pg_type;
use berth_types::{Column, Error, Result, Table, batch_bytes};
use datafusion::scalar::ScalarValue;
use tokio_util::sync::CancellationToken;

use super::{Block, Outcome, Parameters, Session};
use crate::copy::{convert, sizes};
use crate::rows::Rows;
use crate::sql::{Change, Statement};

/// A statement that changes more is unlikely to be one of many that all want the same rows.
const CONTENDED_ROWS_MAX: u64 = 100;
/// The statement itself may be what kills the workers.
const RERUNS_AFTER_LOSS_MAX: u32 = 3;

impl Session {
    /// Runs a change or a CREATE TABLE AS. Once the coordinator has given us rows, it cannot always make up for a
    /// lost worker. The client has seen none of those rows, so the statement can still be undone and run again.
    pub(super) async fn write_rows(
        &mut self,
        statement: &Statement,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<Outcome> {
        let before = self.transaction.writes.as_ref().map(berth_writer::Transaction::savepoint);
        let temporary = self.settings.query.search_path().temporary.clone();
        let (notices, mut losses) = (self.notices.len(), 0);
        loop {
            let outcome = match statement {
                Statement::Change(change) => self.change(change, parameters, cancel).await,
                Statement::CreateTable { spec, if_not_exists, rows_from: Some(query) } => {
                    self.create_table_as(*spec.clone(), *if_not_exists, query, parameters, cancel).await
                }
                _ => unreachable!("the statement writes no query's rows"),
            };
            match &outcome {
                Err(error) if losses < RERUNS_AFTER_LOSS_MAX && lost_the_rest(error) => losses += 1,
                _ => return outcome,
            }
            if self.transaction.undo_writes(before).is_err() {
                return outcome;
            }
            // The temporary schema is undone too, if the statement made it.
            if self.settings.query.search_path().temporary != temporary {
                self.search_first(temporary.clone());
            }
            self.notices.truncate(notices);
        }
    }

    async fn change(
        &mut self,
        statement: &Change,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<Outcome> {
        self.writes();
        let mut answer = self.answer(&statement.query, parameters, cancel).await?;
        let change =
            answer.change.take().ok_or_else(|| Error::internal("a change was planned as a query"))?;
        let (table, view, schema) = (&change.table, answer.view.take(), change.returned(&answer.schema));
        // Its query may read a table that lacks the repeat's own rows.
        if !statement.returns && self.writes().skips_change_of(table.id) {
            return Ok(self.changed(statement.tag, table, 0));
        }
        let (mut rows, mut count, mut first_key) = (Rows::from(answer), 0, None);
        // Held until the statement has ended, since it may yet fail or be run again.
        let (mut returned, mut charge) = (Vec::new(), self.quota.empty_charge());
        while let Some(batch) = rows.next(u64::MAX).await? {
            count += batch.num_rows() as u64;
            let Parts { old_keys, new_rows, returned: more } = change.split(&batch)?;
            if statement.returns {
                charge.grow(batch_bytes(&more))?;
                returned.push(more);
            }
            // Such a lock would end as it is taken.
            if change.only_locks && self.transaction.is_one_statement {
                continue;
            }
            let new_rows =
                (change.kind != Kind::Delete).then(|| self.stored(table, &new_rows)).transpose()?;
            let old_keys = match (change.kind, &new_rows) {
                (Kind::Upsert, Some(rows)) if view.is_some() => rows.project(&table.primary_key).map(Some),
                (Kind::Delete | Kind::Replace, _) => {
                    let keys = old_keys.iter().zip(table.identity()).map(|(values, at)| {
                        match table.columns[at].textual {
                            // That of a row which was read is its stored text already.
                            Some(_) if !values.data_type().is_string() => {
                                self.stored_column(table, &table.columns[at], values)
                            }
                            _ => Ok(values.clone()),
                        }
                    });
                    old_keys_of(table, keys.collect::<Result<_>>()?).map(Some)
                }
                _ => Ok(None),
            };
            let old_keys = old_keys.map_err(Error::internal)?;
            let is_blind = change.kind == Kind::Upsert && old_keys.is_none();
            if let Some(keys) = old_keys.filter(|keys| keys.num_rows() > 0) {
                first_key = first_key.or_else(|| digest_of_first(table, &keys));
                let read = view.as_ref().ok_or_else(|| Error::internal("a delete has no view"))?;
                self.writes().delete(table, keys, read).await?;
            }
            match new_rows {
                Some(rows) if is_blind => self.writes().upsert(table, rows).await?,
                Some(rows) => self.writes().append(table, rows).await?,
                None => {}
            }
        }
        self.contended_row = first_key.filter(|_| count <= CONTENDED_ROWS_MAX);
        // Outside a block the commit follows at once, and finds a duplicate as well.
        if change.may_duplicate_key && count > 0 && self.block() == Block::Explicit {
            let version = self.pin().await?;
            self.writes().view(version).await?;
        }
        Ok(match statement.returns {
            true => Outcome::Rows(Rows::held(schema, returned, charge)),
            false => Outcome::Done { tag: statement.tag, rows: Some(count) },
        })
    }

    /// A transaction that repeats a committed label reports no rows, since it changes none.
    pub(super) fn changed(&mut self, tag: &'static str, table: &Table, count: u64) -> Outcome {
        let is_repeat = self.writes().skips_change_of(table.id);
        Outcome::Done { tag, rows: Some(if is_repeat { 0 } else { count }) }
    }

    pub(super) fn stored_column(
        &self,
        table: &Table,
        column: &Column,
        values: &ArrayRef,
    ) -> Result<ArrayRef> {
        let respelt = column.textual.and_then(|kind| sizes(values, &pg_type(&kind.arrow())));
        let _charge = self.quota.charge(respelt.map_or(0, |sizes| (0..values.len()).map(sizes).sum()))?;
        convert(values, column, self.settings.time_zone())
            .map_err(|misfit| misfit.error.at(format_args!("column {} of {}", column.name, table.name)))
    }

    /// Checks values for all of the table's columns.
    pub(super) fn stored(&self, table: &Table, values: &[ArrayRef]) -> Result<RecordBatch> {
        let columns = values
            .iter()
            .zip(&table.columns)
            .map(|(values, column)| self.stored_column(table, column, values));
        RecordBatch::try_new(table.schema(), columns.collect::<Result<_>>()?).map_err(Error::internal)
    }
}

fn old_keys_of(table: &Table, keys: Vec<ArrayRef>) -> Result<RecordBatch, arrow::error::ArrowError> {
    RecordBatch::try_new(Arc::new(table.schema().project(&table.identity())?), keys)
}

/// By the primary key, or else the first column: the others are likely to be what changes.
fn digest_of_first(table: &Table, keys: &RecordBatch) -> Option<u64> {
    let mut hasher = DefaultHasher::new();
    table.id.hash(&mut hasher);
    for values in keys.columns().iter().take(table.primary_key.len().max(1)) {
        ScalarValue::try_from_array(values, 0).ok()?.hash(&mut hasher);
    }
    Some(hasher.finish())
}
