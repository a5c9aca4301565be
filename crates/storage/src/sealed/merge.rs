//! Merges sorted runs of rows into one, and holds one batch of each.
//!
//! Each step takes from every run its rows up to the least of the batches' last keys, since no later batch has a
//! smaller one. That uses up at least one batch.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{SortOptions, interleave_record_batch};
use arrow::datatypes::Schema;
use arrow::row::{Row, RowConverter, Rows, SortField};
use berth_types::{Error, Result};

pub(super) const ORDER: SortOptions = SortOptions { descending: false, nulls_first: false };
/// A step may take a batch of every run, and gives its rows in pieces.
pub(super) const BATCH_ROWS: usize = 8192;

/// Batches of one schema, in order.
pub(super) type Run<'a> = Box<dyn Iterator<Item = Result<RecordBatch>> + 'a>;

struct Cursor<'a> {
    run: Run<'a>,
    batch: RecordBatch,
    keys: Rows,
    taken: usize,
}

/// Gives `emit` the rows of `runs`, which are sorted by the columns `order`.
pub(super) fn merge(
    runs: Vec<Run>,
    schema: &Schema,
    order: &[usize],
    mut emit: impl FnMut(RecordBatch) -> Result<()>,
) -> Result<()> {
    if order.is_empty() || runs.len() == 1 {
        return runs.into_iter().flatten().try_for_each(|batch| emit(batch?));
    }
    let field =
        |&column: &usize| SortField::new_with_options(schema.field(column).data_type().clone(), ORDER);
    let converter = RowConverter::new(order.iter().map(field).collect()).map_err(Error::internal)?;
    let mut cursors = Vec::new();
    for run in runs {
        cursors.extend(Cursor::next_of(run, &converter, order)?);
    }
    while let Some(bound) = cursors.iter().map(|cursor| cursor.keys.row(cursor.keys.num_rows() - 1)).min() {
        let mut rows: Vec<(Row, (usize, usize))> = Vec::new();
        for (index, Cursor { keys, taken, .. }) in cursors.iter().enumerate() {
            let rest = (*taken..keys.num_rows()).map(|row| (keys.row(row), (index, row)));
            rows.extend(rest.take_while(|(key, _)| *key <= bound));
        }
        // A merge sort, which finds the runs that are in order already.
        rows.sort_by_key(|(key, _)| *key);
        let picks: Vec<_> = rows.into_iter().map(|(_, pick)| pick).collect();
        let batches: Vec<_> = cursors.iter().map(|cursor| &cursor.batch).collect();
        for picks in picks.chunks(BATCH_ROWS) {
            emit(interleave_record_batch(&batches, picks).map_err(Error::internal)?)?;
        }
        picks.iter().for_each(|&(index, _)| cursors[index].taken += 1);
        for cursor in std::mem::take(&mut cursors) {
            match cursor.taken < cursor.batch.num_rows() {
                true => cursors.push(cursor),
                false => cursors.extend(Cursor::next_of(cursor.run, &converter, order)?),
            }
        }
    }
    Ok(())
}

impl<'a> Cursor<'a> {
    fn next_of(mut run: Run<'a>, converter: &RowConverter, order: &[usize]) -> Result<Option<Cursor<'a>>> {
        let next = run.find(|batch| batch.as_ref().map_or(true, |batch| batch.num_rows() > 0));
        let Some(batch) = next.transpose()? else { return Ok(None) };
        let columns: Vec<ArrayRef> = order.iter().map(|&column| batch.column(column).clone()).collect();
        let keys = converter.convert_columns(&columns).map_err(Error::internal)?;
        Ok(Some(Cursor { run, batch, keys, taken: 0 }))
    }
}
