//! Gives a new table that is filled from another the records of what feeds have deleted there. Without them, a late
//! upsert would bring a key back in the copy.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::kernels::cmp::not_distinct;
use arrow::compute::{and, cast, concat, filter_record_batch, is_not_null};
use arrow::error::ArrowError;
use berth_coordinator::WriteRecord;
use berth_sql::change::Original;
use berth_sql::literals::Zone;
use berth_sql::storing::convert;
use berth_types::{Code, Column, ColumnType, Error, Result, Table};
use berth_writer::View;
use tokio_util::sync::CancellationToken;

use crate::session::{Parameters, Session};

impl Session {
    /// Before the statement's rows are written. `view` is the statement's, if it has one.
    pub(super) async fn copy_deletes(
        &mut self,
        original: &Original,
        copy: &Arc<Table>,
        view: Option<View>,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<()> {
        // Some of a table's rows are no copy of it, unless it is locked in order to be replaced.
        if !self.writes().is_yet_to_fill(copy.id)
            || !(original.is_whole || self.writes().has_locked(original.table))
        {
            return Ok(());
        }
        let mut gained = Vec::new();
        for (at, sql) in &original.gained {
            let mut column = copy.columns[*at].clone();
            column.missing = match sql {
                Some(sql) => match self.value_for(&column, sql, parameters, cancel).await {
                    // The statement fails too, if it has any row.
                    Err(error) if matches!(&error.code.sqlstate()[..2], "21" | "22") => None,
                    value => value?,
                },
                None => {
                    let default = self.stored_defaults(&[&column], cancel).await?.remove(0);
                    default.value.filter(|_| !default.is_volatile)
                }
            };
            if column.missing.is_none() {
                return Ok(());
            }
            gained.push((*at, column));
        }
        let view = match view {
            Some(view) => view,
            None => {
                let version = self.pin().await?;
                self.writes().view(version).await?
            }
        };
        let from = view.snapshot().visible_table(original.table).ok_or_else(|| {
            Code::Conflict
                .error("a table was replaced while it was being copied; nothing was committed, so try again")
        })?;
        let zone = self.settings.time_zone().clone();
        let arrange = |markers| {
            arranged(&markers, [&from.table, copy], &original.columns, &gained, &zone)
                .map_err(Error::internal)
        };
        let listed_writes = &self.transaction.listed_writes;
        let writes = self.transaction.writes.as_mut().expect("it has created the copy");
        let check = || match listed_writes.running.as_ref().is_some_and(WriteRecord::is_cancelled) {
            true => Err(Code::Cancelled.error("canceling statement due to user request")),
            false => Ok(()),
        };
        writes.copy_markers_as(from, copy, &arrange, &|_| check()).await?;
        self.check_write_cancelled()
    }
}

/// In the columns and types of `copy`. A key that it cannot hold exactly is left out, or that would stand for another.
fn arranged(
    markers: &RecordBatch,
    [from, copy]: [&Table; 2],
    columns: &[(usize, usize)],
    gained: &[(usize, Column)],
    zone: &Zone,
) -> arrow::error::Result<RecordBatch> {
    let rows = markers.num_rows();
    let mut all = Vec::from_iter(copy.columns.iter().map(|it| ("", new_null_array(&it.kind.arrow(), rows))));
    for (at, column) in gained {
        all[*at].1 = column.conform(None, rows).map_err(|error| ArrowError::ExternalError(error.into()))?;
    }
    let mut kept = BooleanArray::from(vec![true; rows]);
    for &(at, source) in columns {
        let (old, new) = (&from.columns[source], &copy.columns[at]);
        all[at].1 = or_null(markers.column(source), [old, new], zone)?;
        let fits = match copy.version_by == Some(at) {
            true => is_not_null(&all[at].1)?,
            false => not_distinct(&or_null(&all[at].1, [new, old], zone)?, markers.column(source))?,
        };
        kept = and(&kept, &fits)?;
    }
    filter_record_batch(&RecordBatch::try_from_iter(all)?, &kept)
}

/// Stored values of one column as those of another, with NULL for each that does not fit.
fn or_null(values: &ArrayRef, [from, to]: [&Column; 2], zone: &Zone) -> arrow::error::Result<ArrayRef> {
    if (from.kind, from.textual, from.modifier) == (to.kind, to.textual, to.modifier) {
        return Ok(values.clone());
    }
    // A query makes text of a number before it is stored.
    if values.data_type().is_numeric() && (to.kind, to.textual) == (ColumnType::Text, None) {
        return or_null(&cast(values, &to.kind.arrow())?, [from, to], zone);
    }
    match convert(values, &Column { nullable: true, ..to.clone() }, zone) {
        Ok(converted) => Ok(converted),
        Err(_) if values.len() <= 1 => Ok(new_null_array(&to.kind.arrow(), values.len())),
        Err(_) => {
            let half = values.len() / 2;
            let [first, second] = [(0, half), (half, values.len() - half)]
                .map(|(start, length)| or_null(&values.slice(start, length), [from, to], zone));
            concat(&[&*first?, &*second?])
        }
    }
}
