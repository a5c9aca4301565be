//! One call's states for all groups, and the ways by which a chunk's rows get into them.
//!
//! ```text
//!  count, sum, min, max ─► subtotals ── as states ──────┐   (their states go the same way)
//!  DISTINCT, other extremes ─► values not yet seen ─────┼─► the accumulator
//!  anything ─► all rows, in Arrow ──────────────────────┘
//! ```

use arrow::array::{BooleanArray, RecordBatch, UInt32Array, new_empty_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter;
use arrow::datatypes::FieldRef;
use berth_columns::{Chunk, Column, bits};
use berth_types::Compaction;
use datafusion::error::Result;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};

use super::call::{Call, Form, LastFilter};
use super::distinct::DistinctCounts;
use super::grouping::Grouping;
use super::seen::SeenValues;
use super::subtotals::Subtotals;
use crate::operators::narrow::Memos;

/// What a group's subtotal may come to take in the accumulator, over what it takes itself.
const MERGED_SIZE: usize = 2;

pub(super) struct Accumulation<'a> {
    call: &'a Call,
    states: States,
    /// Whether any row has reached `states`.
    has_rows: bool,
    subtotals: Option<Subtotals>,
    /// `None` if it would not help, or took too much memory.
    seen: Option<Box<SeenValues>>,
}

pub(super) enum States {
    Ungrouped(Box<dyn Accumulator>),
    Grouped(Box<dyn GroupsAccumulator>),
    /// It reads stored forms itself.
    Distinct(Box<DistinctCounts>),
}

impl<'a> Accumulation<'a> {
    pub fn new(call: &'a Call, states: States) -> Accumulation<'a> {
        Accumulation {
            call,
            states,
            has_rows: false,
            subtotals: None,
            seen: call.ignores_repeats.then(Box::default),
        }
    }

    pub fn bytes(&self) -> usize {
        let before = self.subtotals.as_ref().map_or(0, Subtotals::bytes) * MERGED_SIZE;
        let states = match &self.states {
            States::Ungrouped(states) => states.size(),
            States::Grouped(states) => states.size(),
            States::Distinct(states) => states.size(),
        };
        before + self.seen.as_deref().map_or(0, SeenValues::bytes) + states
    }

    /// Gives up what it keeps only for speed.
    pub fn shrink(&mut self) -> Result<()> {
        self.seen = None;
        if let States::Distinct(counts) = &mut self.states { counts.shrink() } else { Ok(()) }
    }

    pub fn set_bytes(&self) -> usize {
        if let States::Distinct(sets) = &self.states { sets.size() } else { 0 }
    }

    /// If it counts distinct values: those so far, which it then no longer has.
    pub fn take_sets(&mut self) -> Result<Option<DistinctCounts>> {
        let States::Distinct(sets) = &mut self.states else { return Ok(None) };
        // Values will be numbered anew.
        self.seen = None;
        sets.take(EmitTo::All).map(Some)
    }

    /// DataFusion's accumulators keep arrays and rows, and the items of their results, with all the text that they share.
    pub fn keeps_nested(&self) -> bool {
        let is_nested = |states: Vec<FieldRef>| states.iter().any(|state| state.data_type().is_nested());
        self.call.limits.is_some() && self.call.function.state_fields().is_ok_and(is_nested)
    }

    pub fn add_batch(&mut self, rows: (&RecordBatch, Form), grouping: &Grouping) -> Result<()> {
        self.has_rows = true;
        match &mut self.states {
            States::Distinct(states) => {
                self.call.add_to_groups(states.as_mut(), rows, grouping.wide(), grouping.count)
            }
            States::Ungrouped(states) => self.call.add(states.as_mut(), rows),
            States::Grouped(states) => {
                self.call.add_to_groups(states.as_mut(), rows, grouping.wide(), grouping.count)
            }
        }
    }

    pub fn add_chunk(
        &mut self,
        chunk: &Chunk,
        grouping: &Grouping,
        kept: (&mut Memos, &mut LastFilter),
    ) -> Result<()> {
        let (values, wanted) = self.call.arguments_in(chunk, kept)?;
        if let States::Distinct(counts) = &mut self.states {
            if let (Some(limits), Column::Plain(values)) = (self.call.limits, &values[0]) {
                limits.admit_arguments(std::slice::from_ref(values))?;
            }
            return counts.add(&values[0], wanted.as_ref(), grouping, self.seen.as_deref_mut());
        } else if self.call.fold.is_some() {
            if self.add_to_subtotals((&values[0], Form::Values), wanted.as_ref(), grouping)? {
                return Ok(());
            }
        } else if let Some(seen) = &mut self.seen
            && let Some(rows) = seen.new_rows(&values[0], wanted.as_ref(), grouping)?
        {
            return self.update_some(&values[0], rows, grouping);
        }
        self.update(&values, wanted.map(BooleanArray::from), grouping)
    }

    pub fn add_states(&mut self, chunk: &Chunk, grouping: &Grouping) -> Result<()> {
        let own = &chunk.columns[self.call.states.clone()];
        if self.add_to_subtotals((&own[0], Form::States), None, grouping)? {
            return Ok(());
        }
        let mut own = Vec::from_iter(own.iter().map(Column::to_arrow));
        if self.keeps_nested() {
            own.iter_mut().for_each(|states| *states = Compaction::ToKeep.column(states));
        }
        self.call.limits.map_or(Ok(()), |limits| limits.admit_states(&own))?;
        self.has_rows = true;
        match &mut self.states {
            States::Ungrouped(states) => states.merge_batch(&own),
            States::Grouped(states) => states.merge_batch(&own, grouping.wide(), grouping.count),
            States::Distinct(states) => states.merge_batch(&own, grouping.wide(), grouping.count),
        }
    }

    /// Says whether it could.
    fn add_to_subtotals(
        &mut self,
        (values, form): (&Column, Form),
        wanted: Option<&BooleanBuffer>,
        grouping: &Grouping,
    ) -> Result<bool> {
        let Some(fold) = self.call.fold else { return Ok(false) };
        if self.subtotals.is_none() {
            let none = Column::Plain(new_empty_array(&self.call.kinds[0]));
            self.update_some(&none, UInt32Array::from_value(0, 0), grouping)?;
        }
        let new = || Subtotals::new(fold, self.call.function.field().data_type().clone());
        let (values, mut earlier) = ((values, form == Form::States), None);
        let added = self.subtotals.get_or_insert_with(new).add(values, wanted, grouping, &mut earlier);
        self.merge(earlier, grouping.count).map(|()| added.is_some())
    }

    /// The columns of so many groups.
    pub fn finish(mut self, count: usize, form: Form) -> Result<Vec<Column>> {
        let are_results = !self.has_rows && self.subtotals.as_ref().is_some_and(Subtotals::are_results);
        match self.subtotals.as_mut().and_then(Subtotals::take) {
            Some(subtotals) if are_results => return Ok(subtotals),
            subtotals => self.merge(subtotals, count)?,
        }
        let of_groups = |states: &mut dyn GroupsAccumulator| match form {
            Form::States => states.state(EmitTo::All),
            Form::Values => Ok(vec![states.evaluate(EmitTo::All)?]),
        };
        let columns = match self.states {
            States::Grouped(mut states) => of_groups(states.as_mut()),
            States::Distinct(states) => of_groups(&mut states.with_groups(count)),
            States::Ungrouped(mut states) => {
                self.call.limits.map_or(Ok(()), |limits| limits.admit_result(states.size()))?;
                let values = if form == Form::States { states.state()? } else { vec![states.evaluate()?] };
                values.into_iter().map(|value| value.to_array()).collect()
            }
        };
        Ok(columns?.iter().map(|column| Column::Plain(Compaction::ToCompute.column(column))).collect())
    }

    /// It always gives a filter. Until they have seen one, DataFusion's accumulators take every group to have a value.
    fn update_some(&mut self, values: &Column, rows: UInt32Array, grouping: &Grouping) -> Result<()> {
        let all = bits::all(true, rows.len()).into();
        self.update(&[values.take(&rows)?], Some(all), &grouping.take(rows.values()))
    }

    fn update(&mut self, values: &[Column], wanted: Option<BooleanArray>, grouping: &Grouping) -> Result<()> {
        self.has_rows |= grouping.rows > 0;
        let mut values = Vec::from_iter(values.iter().map(|values| self.call.for_accumulator(values)));
        self.call.limits.map_or(Ok(()), |limits| limits.admit_arguments(&values))?;
        if self.keeps_nested() {
            values.iter_mut().for_each(|values| *values = Compaction::ToKeep.column(values));
        }
        match &mut self.states {
            States::Grouped(states) => {
                states.update_batch(&values, grouping.wide(), wanted.as_ref(), grouping.count)
            }
            States::Distinct(_) => unreachable!("it takes chunks as they are"),
            States::Ungrouped(states) => {
                if let Some(wanted) = &wanted {
                    values = values.iter().map(|all| filter(all, wanted)).collect::<Result<_, _>>()?;
                }
                if values.iter().any(|values| values.is_empty()) {
                    Ok(())
                } else {
                    states.update_batch(&values)
                }
            }
        }
    }

    fn merge(&mut self, subtotals: Option<Vec<Column>>, count: usize) -> Result<()> {
        let Some(own) = subtotals else { return Ok(()) };
        let own = Vec::from_iter(own.iter().map(Column::to_arrow));
        self.has_rows = true;
        match &mut self.states {
            States::Ungrouped(states) => states.merge_batch(&own),
            States::Grouped(states) => states.merge_batch(&own, &Vec::from_iter(0..own[0].len()), count),
            States::Distinct(_) => unreachable!("it has no subtotals"),
        }
    }
}
