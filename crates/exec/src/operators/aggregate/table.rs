//! An aggregate's groups and their states, for as long as they fit in memory.

use arrow::datatypes::{FieldRef, SchemaRef};
use berth_columns::{Chunk, Column, bits};
use berth_types::Compaction;
use datafusion::error::Result;

use super::accumulation::{Accumulation, States};
use super::call::{Call, Form};
use super::distinct::{DistinctCounts, item_of};
use super::grouping::Grouping;
use crate::operators::groups::Groups;
use crate::operators::narrow::{Memos, ROWS_MIN};

/// With so many, even a few rows go to the subtotals, which then need not be merged into an accumulator.
const MANY_GROUPS: usize = 4096;
/// On average. Shorter sets of distinct values are spread well enough by their groups.
const LONG_SET_BYTES: usize = 64 << 10;

pub(super) struct Table<'a> {
    /// Without keys there is one group, from the start.
    groups: Option<Groups>,
    calls: Vec<Accumulation<'a>>,
    memos: Memos,
    pub rows_read: usize,
    /// Since it has had many groups: the rows that belonged to the older half of them.
    pub rows_of_old_groups: usize,
    bytes: usize,
}

impl<'a> Table<'a> {
    pub fn new(keys: &[FieldRef], calls: &'a [Call]) -> Result<Table<'a>> {
        let accumulation = |call: &'a Call| {
            Ok(Accumulation::new(
                call,
                match keys {
                    _ if let Some(item) = item_of(&call.function) => {
                        States::Distinct(DistinctCounts::new(item.clone())?.into())
                    }
                    [] => States::Ungrouped(call.function.create_accumulator()?),
                    _ => States::Grouped(call.groups_accumulator()?),
                },
            ))
        };
        Ok(Table {
            groups: (!keys.is_empty()).then(|| Groups::new(keys)).transpose()?,
            calls: calls.iter().map(accumulation).collect::<Result<_>>()?,
            memos: Memos::default(),
            rows_read: 0,
            rows_of_old_groups: 0,
            bytes: 0,
        })
    }

    pub fn count(&self) -> usize {
        self.groups.as_ref().map_or(1, Groups::count)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, chunk: &Chunk, schema: &SchemaRef, keys: &[usize], form: Form) -> Result<()> {
        let (known, mut grouping) = (self.count(), self.group(chunk, keys)?);
        grouping.known = known;
        if known / 2 >= MANY_GROUPS {
            let old = (known / 2) as u32;
            self.rows_of_old_groups +=
                bits::test(grouping.narrow(), move |group| group < old).count_set_bits();
        }
        self.rows_read += chunk.rows;
        self.accumulate(chunk, schema, form, &grouping)?;
        self.measure();
        Ok(())
    }

    /// Each call's states, if each row is a group of its own. It must be empty.
    pub fn each_alone(mut self, chunk: &Chunk, schema: &SchemaRef, form: Form) -> Result<Vec<Column>> {
        let mut grouping = Grouping::new(Vec::from_iter(0..chunk.rows as u32), chunk.rows);
        grouping.known = 0;
        self.accumulate(chunk, schema, form, &grouping)?;
        let states = self.calls.into_iter().map(|call| call.finish(chunk.rows, Form::States));
        Ok(states.collect::<Result<Vec<_>>>()?.concat())
    }

    fn accumulate(
        &mut self,
        chunk: &Chunk,
        schema: &SchemaRef,
        form: Form,
        grouping: &Grouping,
    ) -> Result<()> {
        if chunk.rows < ROWS_MIN && grouping.count < MANY_GROUPS {
            let mut rows = chunk.to_batch(schema)?;
            if self.calls.iter().any(Accumulation::keeps_nested) {
                rows = Compaction::ToKeep.batch(&rows);
            }
            return self.calls.iter_mut().try_for_each(|call| call.add_batch((&rows, form), grouping));
        }
        let mut last_filter = None;
        self.calls.iter_mut().try_for_each(|call| match form {
            Form::Values => call.add_chunk(chunk, grouping, (&mut self.memos, &mut last_filter)),
            Form::States => call.add_states(chunk, grouping),
        })
    }

    /// Gives up what it keeps only for speed, unless its bytes fit.
    pub fn yield_to(&mut self, fits: impl FnOnce(usize) -> Result<bool>) -> Result<()> {
        if !fits(self.bytes).unwrap_or(false) {
            self.memos = Memos::default();
            self.groups.iter_mut().for_each(Groups::shrink);
            self.calls.iter_mut().try_for_each(Accumulation::shrink)?;
            self.measure();
        }
        Ok(())
    }

    /// Whether those are most of it.
    pub fn has_long_sets(&self) -> bool {
        let bytes: usize = self.calls.iter().map(Accumulation::set_bytes).sum();
        2 * bytes > self.bytes && bytes >= LONG_SET_BYTES * self.count()
    }

    /// With the position of each call that has any.
    pub fn take_sets(&mut self) -> Result<Vec<(usize, DistinctCounts)>> {
        let mut all = Vec::new();
        for (at, call) in self.calls.iter_mut().enumerate() {
            all.extend(call.take_sets()?.map(|sets| (at, sets)));
        }
        self.measure();
        Ok(all)
    }

    /// The keys, and then each call's columns.
    pub fn finish(self, form: Form) -> Result<Vec<Column>> {
        let count = self.count();
        let mut columns = self.groups.map_or(Ok(Vec::new()), Groups::into_columns)?;
        for call in self.calls {
            columns.extend(call.finish(count, form)?);
        }
        Ok(columns)
    }

    fn measure(&mut self) {
        self.bytes = self.groups.as_ref().map_or(0, Groups::bytes)
            + self.calls.iter().map(Accumulation::bytes).sum::<usize>()
            + self.memos.bytes();
    }

    fn group(&mut self, chunk: &Chunk, keys: &[usize]) -> Result<Grouping> {
        let Some(groups) = &mut self.groups else {
            return Ok(Grouping::single(chunk.rows));
        };
        let keys = Vec::from_iter(keys.iter().map(|key| &chunk.columns[*key]));
        let number = |rows: &_| Ok((groups.number_rows(&keys, rows)?, groups.count()));
        match Grouping::of_few(&keys, number)? {
            Some(grouping) => Ok(grouping),
            None => Ok(Grouping::new(groups.number_columns(&keys)?, groups.count())),
        }
    }
}
