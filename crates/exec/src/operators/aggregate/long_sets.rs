//! Sets of distinct values that are too long for memory (journal/long-sets.md).
//!
//! To spill by group does not help a group that has most of the values. So a table that is full of a few long sets *sheds*
//! them, and keeps its groups. Each value goes to a partition by its own hash, with its group's number. No two partitions
//! have the same value for a group, so their counts add up.
//!
//! As a state, a long set is *cut* into several rows, so that nobody has to take it all at once.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, ListArray, RecordBatch, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, FieldRef, Int64Type, Schema, UInt32Type};
use berth_columns::{Chunk, Column};
use datafusion::error::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use futures::{StreamExt, TryStreamExt, stream};

use super::call::Form;
use super::distinct::{DistinctCounts, item_of, members};
use super::grouping::Grouping;
use super::table::Table;
use super::{Aggregate, LEVELS_MAX};
use crate::bounds::expansion::portions;
use crate::encoding::column_of_type;
use crate::memory::Share;
use crate::operators::partitioner::Partitioner;
use crate::operators::streams::{BATCH_ROWS, generate, slices};
use crate::operators::{ChunkStream, batch};
use crate::rows::Rows;
use crate::run::Run;
use crate::spill::Spilled;

/// Of the sets in one chunk of states. A table makes several times as much of them.
const PIECE_BYTES_MAX: usize = 2 << 20;
/// A smaller partition takes memory for its groups, and not for its values.
const DIVIDED_BYTES_MIN: usize = 32 << 10;

/// What one table has shed, by the position of the call. A row has a group's number and one of its values.
#[derive(Default)]
pub(super) struct Shed(BTreeMap<usize, Partitioner>);

impl Shed {
    /// Takes the long sets of a table that has no room for so many `copies` of itself.
    pub async fn unless_it_fits(
        &mut self,
        table: &mut Table<'_>,
        copies: usize,
        share: &mut Share,
        run: &Run,
    ) -> Result<()> {
        if !table.has_long_sets()
            || share.fits(copies * table.bytes()).unwrap_or(false)
            || run.memory.disk().is_err()
        {
            return Ok(());
        }
        let _overrun = share.overrun(table.bytes())?;
        self.take_from(table, run).await
    }

    async fn take_from(&mut self, table: &mut Table<'_>, run: &Run) -> Result<()> {
        for (call, sets) in table.take_sets()? {
            let spilled = match self.0.entry(call) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(partitioner(run, &sets, 0)?),
            };
            spill(sets, spilled).await?;
        }
        Ok(())
    }

    /// What the aggregate gives for the table whose sets it has. A partial one sheds none.
    pub async fn finish(
        mut self,
        aggregate: &Aggregate,
        mut table: Table<'_>,
        share: &mut Share,
        run: &Run,
    ) -> Result<Chunk> {
        if !self.0.is_empty() {
            self.take_from(&mut table, run).await?;
            // The room that the sets had is for counting them.
            share.fits(2 * table.bytes())?;
        }
        let mut groups = aggregate.finish(table, aggregate.gives)?;
        for (call, spilled) in self.0 {
            let item = item_of(&aggregate.calls[call].function).expect("it has shed sets");
            let counts = count(spilled.finish()?, item, groups.rows, run).await?;
            groups.columns[aggregate.keys.len() + call] = Column::Plain(Arc::new(Int64Array::from(counts)));
        }
        Ok(groups)
    }

    /// For a table that must spill after all, whose numbers then mean nothing: its states, and one more for each value.
    pub fn into_states(self, aggregate: &Arc<Aggregate>, table: Table<'_>) -> Result<ChunkStream> {
        let groups = aggregate.finish(table, Form::States)?;
        let mut all = Vec::new();
        for (call, spilled) in self.0 {
            let rows = stream::iter(spilled.finish()?).flat_map(|partition| partition.read());
            let rows = rows.map_ok(|rows| stream::iter(slices(rows, BATCH_ROWS).map(Ok))).try_flatten();
            let rows = aggregate.expansion.of_states().portions(rows.boxed());
            let (aggregate, keys) = (aggregate.clone(), groups.columns[..aggregate.keys.len()].to_vec());
            let as_states = move |rows: Result<RecordBatch>| {
                let rows = rows?;
                let keys = keys.iter().map(|key| key.take(rows.column(0).as_primitive()));
                let each_alone = OffsetBuffer::from_repeated_length(1, rows.num_rows());
                aggregate.with_only(keys.collect::<Result<_, _>>()?, call, each_alone, rows.column(1).clone())
            };
            all.push(rows.map(as_states).boxed());
        }
        Ok(stream::iter(slices(groups, BATCH_ROWS).map(Ok)).chain(stream::iter(all).flatten()).boxed())
    }
}

fn partitioner(run: &Run, sets: &DistinctCounts, level: usize) -> Result<Partitioner> {
    let fields = [DataType::UInt32, sets.item().data_type().clone()].map(column_of_type);
    Partitioner::new(run, &Arc::new(Schema::new(fields.to_vec())), vec![0, 1], level)
}

async fn spill(mut sets: DistinctCounts, spilled: &mut Partitioner) -> Result<()> {
    let (lists, schema) = (sets.state(EmitTo::All)?.remove(0), spilled.schema().clone());
    let rows = members(lists.as_list(), 0..).map(|(groups, values)| {
        let count = values.len();
        batch(&schema, vec![Arc::new(UInt32Array::from(groups)), values], count)
    });
    let mut rows = portions(stream::iter(rows));
    while let Some(rows) = rows.try_next().await? {
        spilled.push(&rows).await?;
    }
    spilled.free()
}

/// How many values each of so many `groups` has.
async fn count(partitions: Vec<Spilled>, item: &FieldRef, groups: usize, run: &Run) -> Result<Vec<i64>> {
    let (mut counts, mut share) = (vec![0; groups], run.share());
    let new = || DistinctCounts::new(item.clone());
    let mut pending = Vec::from_iter(partitions.into_iter().map(|partition| (partition, 1)));
    while let Some((partition, level)) = pending.pop() {
        let (mut sets, mut spilled, mut blocks) = (new()?, None, partition.read());
        while let Some(block) = blocks.try_next().await? {
            for rows in slices(block, BATCH_ROWS) {
                let grouping =
                    Grouping::new(rows.column(0).as_primitive::<UInt32Type>().values().to_vec(), groups);
                sets.add(&Column::Plain(rows.column(1).clone()), None, &grouping, None)?;
                if level == LEVELS_MAX || partition.bytes < DIVIDED_BYTES_MIN {
                    share.require(2 * sets.size())?;
                } else if !share.fits(2 * sets.size())? {
                    let _overrun = share.overrun(sets.size())?;
                    let spilled = match &mut spilled {
                        Some(spilled) => spilled,
                        none => none.insert(partitioner(run, &sets, level)?),
                    };
                    spill(std::mem::replace(&mut sets, new()?), spilled).await?;
                }
            }
        }
        if let Some(mut spilled) = spilled {
            spill(sets, &mut spilled).await?;
            pending.extend(spilled.finish()?.into_iter().map(|partition| (partition, level + 1)));
        } else if partition.rows > 0 {
            let own = sets.evaluate(EmitTo::All)?;
            counts
                .iter_mut()
                .zip(own.as_primitive::<Int64Type>().values())
                .for_each(|(all, own)| *all += own);
        }
    }
    Ok(counts)
}

impl Aggregate {
    /// The same states, in chunks whose sets are short.
    pub(super) fn cut(self: &Arc<Self>, mut states: ChunkStream) -> ChunkStream {
        let counts = |call: &usize| item_of(&self.calls[*call].function).is_some();
        let (own, calls) = (self.clone(), Vec::from_iter((0..self.calls.len()).filter(counts)));
        if calls.is_empty() {
            return states;
        }
        generate(async move |output| {
            let mut pending = Vec::new();
            while let Some(whole) = states.try_next().await? {
                pending.push(whole);
                while let Some(rows) = pending.pop() {
                    let bytes = calls.iter().map(|call| rows.long_bytes(own.calls[*call].states.start));
                    let parts = match bytes.sum::<usize>() > PIECE_BYTES_MAX {
                        true => own.halves(&rows, &calls)?,
                        false => None,
                    };
                    match parts {
                        Some([first, second]) => pending.extend([second, first]),
                        None => output.give(rows).await,
                    }
                }
            }
            Ok(())
        })
    }

    /// Of the rows, or else of the only row's longest set among those of `calls`.
    fn halves(&self, states: &Chunk, calls: &[usize]) -> Result<Option<[Chunk; 2]>> {
        if let half @ 1.. = states.rows / 2 {
            return Ok(Some([states.slice(0, half), states.slice(half, states.rows - half)]));
        }
        let column = |call: usize| self.calls[call].states.start;
        let sets = calls
            .iter()
            .map(|call| (*call, states.columns[column(*call)].to_arrow().as_list::<i32>().value(0)));
        let longest =
            sets.filter(|(_, set)| set.len() > 1).max_by_key(|(call, _)| states.long_bytes(column(*call)));
        let Some((call, set)) = longest else { return Ok(None) };
        let (half, keys) = (set.len() / 2, &states.columns[..self.keys.len()]);
        let only = |values: ArrayRef| {
            self.with_only(keys.to_vec(), call, OffsetBuffer::from_lengths([values.len()]), values)
        };
        let mut first = states.clone();
        first.columns[column(call)] = only(set.slice(0, half))?.columns.swap_remove(column(call));
        Ok(Some([first, only(set.slice(half, set.len() - half))?]))
    }

    /// States that have these sets for one call, and are otherwise those of no rows.
    fn with_only(
        &self,
        keys: Vec<Column>,
        call: usize,
        sets: OffsetBuffer<i32>,
        values: ArrayRef,
    ) -> Result<Chunk> {
        let (call, mut states) = (&self.calls[call], self.without_rows(keys, Form::States)?);
        let item = item_of(&call.function).expect("it has sets").clone();
        states.columns[call.states.start] =
            Column::Plain(Arc::new(ListArray::try_new(item, sets, values, None)?));
        Ok(states)
    }
}
