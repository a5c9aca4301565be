//! A partial aggregate with a table for each slice of its rows.
//!
//! The slice could be one more key. But that makes many groups of few, and of none, and so loses the quickest ways to
//! add rows up (journal/summaries.md).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use arrow::datatypes::DataType;
use berth_columns::{Chunk, Column, Grain, Numbers};
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt};

use super::call::Form;
use super::table::Table;
use super::{Aggregate, is_futile};
use crate::bounds::expansion::portions;
use crate::operators::streams::{Output, generate};
use crate::run::{Run, SlicedStates};

/// The chunk with one more column, which says that all its rows are of this slice.
pub(super) fn numbered(mut chunk: Chunk, slice: i64) -> Chunk {
    chunk.columns.push(Column::Numbers(Numbers::constant(DataType::Int32, slice, chunk.rows)));
    chunk
}

impl Aggregate {
    /// `column` has the number of each row's slice.
    pub(super) fn by_slice(self: Arc<Self>, run: &Run, column: usize) -> SlicedStates {
        let (mut grains, mut share, schema) = (self.grains(), run.share(), self.of_states.clone());
        grains[column] = Grain::Exact;
        let mut input =
            self.expansion.clone().portions(self.input.clone().start_chunks(run, Vec::new(), grains)).boxed();
        let states = generate(async move |output| {
            let (mut tables, mut bytes) = (BTreeMap::new(), 0);
            while let Some(chunk) = input.try_next().await? {
                for (slice, rows) in divided(chunk, column)? {
                    let table = match tables.entry(slice) {
                        Entry::Occupied(known) => known.into_mut(),
                        Entry::Vacant(new) => new.insert(self.table()?),
                    };
                    let others = bytes - table.bytes();
                    table.add(&rows, self.input.schema(), &self.keys, Form::Values)?;
                    // A table is copied when it grows, and when it is emitted.
                    table.yield_to(|own| share.fits(others + 2 * own))?;
                    bytes = others + table.bytes();
                    if !share.fits(bytes + table.bytes()).unwrap_or(false) || is_futile(table) {
                        self.flush(std::mem::take(&mut tables), &output).await?;
                        bytes = 0;
                    }
                }
            }
            self.flush(tables, &output).await
        });
        let with_slice = move |states: Result<Chunk>| {
            let mut states = states?;
            let slice =
                states.columns.pop().and_then(|column| column.to_numbers()).expect("it was numbered").least;
            Ok((slice as usize, states.to_batch(&schema)?))
        };
        portions(states).map(with_slice).map_err(berth_sql::error).boxed()
    }

    async fn flush(&self, tables: BTreeMap<i64, Table<'_>>, output: &Output<Chunk>) -> Result<()> {
        for (slice, table) in tables {
            output.give(numbered(self.finish(table, Form::States)?, slice)).await;
        }
        Ok(())
    }
}

/// A chunk has rows of several slices only if a join has built its table of them.
fn divided(chunk: Chunk, column: usize) -> Result<Vec<(i64, Chunk)>> {
    let Some(slices) = chunk.columns[column].to_numbers().filter(|_| chunk.rows > 0) else {
        assert_eq!(chunk.rows, 0, "slices are numbered by integers");
        return Ok(Vec::new());
    };
    if let Some(only) = slices.only_value() {
        return Ok(vec![(only, chunk)]);
    }
    // The bounds are those of the join's whole table, while neighbouring rows are mostly of one slice.
    let numbers = slices.map(|slice| slice as i32);
    if numbers.iter().fold(0, |differences, slice| differences | slice ^ numbers[0]) == 0 {
        return Ok(vec![(numbers[0].into(), chunk)]);
    }
    let mut rows = vec![Vec::new(); (slices.greatest - slices.least) as usize + 1];
    for (row, slice) in (0u32..).zip(numbers.into_iter().map(i64::from)) {
        rows[(slice - slices.least) as usize].push(row);
    }
    let taken = |(slice, rows): (i64, Vec<u32>)| {
        let rows = rows.into();
        let columns = chunk.columns.iter().map(|column| column.take(&rows)).collect::<Result<_, _>>()?;
        Ok((slice, Chunk { columns, rows: rows.len() }))
    };
    (slices.least..).zip(rows).filter(|(_, rows)| !rows.is_empty()).map(taken).collect()
}
