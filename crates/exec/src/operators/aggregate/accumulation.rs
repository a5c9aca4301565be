//! One call's states for all groups, and the ways by which a chunk's rows get into them.
//!
//! ```text
//!  count, sum, min, max ─► subtotals ── as states ──────┐
//!  DISTINCT, other extremes ─► values not yet seen ─────┼─► the accumulator
//!  anything ─► all rows, in Arrow ──────────────────────┘
//! ```

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::filter;
use berth_columns::{Chunk, Column, bits};
use datafusion::error::Result;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};

use super::call::{Call, Form};
use super::grouping::Grouping;
use super::shortcuts::SeenValues;
use super::subtotals::Subtotals;
use crate::operators::narrow::Memos;

/// What a group's subtotal may come to take in the accumulator, over what it takes itself.
const MERGED_SIZE: usize = 3;

pub(super) struct Accumulation<'a> {
    call: &'a Call,
    states: States,
    subtotals: Option<Subtotals>,
    /// `None` if it would not help, or took too much memory.
    pub seen: Option<Box<SeenValues>>,
}

pub(super) enum States {
    Ungrouped(Box<dyn Accumulator>),
    Grouped(Box<dyn GroupsAccumulator>),
}

impl<'a> Accumulation<'a> {
    pub fn new(call: &'a Call, states: States) -> Accumulation<'a> {
        Accumulation { call, states, subtotals: None, seen: call.ignores_repeats.then(Box::default) }
    }

    pub fn bytes(&self) -> usize {
        let before = self.subtotals.as_ref().map_or(0, Subtotals::bytes) * MERGED_SIZE;
        let states = match &self.states {
            States::Ungrouped(states) => states.size(),
            States::Grouped(states) => states.size(),
        };
        before + self.seen.as_deref().map_or(0, SeenValues::bytes) + states
    }

    pub fn add_batch(&mut self, rows: (&RecordBatch, Form), grouping: &Grouping) -> Result<()> {
        match &mut self.states {
            States::Ungrouped(states) => self.call.add(states.as_mut(), rows),
            States::Grouped(states) => {
                self.call.add_to_groups(states.as_mut(), rows, grouping.wide(), grouping.count)
            }
        }
    }

    /// Subtotals pay only if groups have several rows each, which `are_groups_large` says.
    pub fn add_chunk(
        &mut self,
        chunk: &Chunk,
        grouping: &Grouping,
        are_groups_large: bool,
        memos: &mut Memos,
    ) -> Result<()> {
        let (values, wanted) = self.call.arguments_in(chunk, memos)?;
        if let Some(fold) = self.call.fold.filter(|_| are_groups_large) {
            if self.subtotals.is_none() {
                self.update_some(&values[0], UInt32Array::from_value(0, 0), grouping)?;
            }
            let new = || Subtotals::new(fold, self.call.function.field().data_type().clone());
            let mut earlier = None;
            let added = self.subtotals.get_or_insert_with(new).add(
                &values[0],
                wanted.as_ref(),
                grouping,
                &mut earlier,
            );
            self.merge(earlier, grouping.count)?;
            if added.is_some() {
                return Ok(());
            }
        } else if let Some(seen) = &mut self.seen
            && let Some(rows) = seen.new_rows(&values[0], wanted.as_ref(), grouping)?
        {
            return self.update_some(&values[0], rows, grouping);
        }
        self.update(&values, wanted.map(BooleanArray::from), grouping)
    }

    /// The columns of so many groups.
    pub fn finish(mut self, count: usize, form: Form) -> Result<Vec<ArrayRef>> {
        let subtotals = self.subtotals.as_mut().and_then(Subtotals::take);
        self.merge(subtotals, count)?;
        match (self.states, form) {
            (States::Grouped(mut states), Form::States) => states.state(EmitTo::All),
            (States::Grouped(mut states), Form::Values) => Ok(vec![states.evaluate(EmitTo::All)?]),
            (States::Ungrouped(mut states), _) => {
                self.call.limits.map_or(Ok(()), |limits| limits.admit_result(states.size()))?;
                let values = if form == Form::States { states.state()? } else { vec![states.evaluate()?] };
                values.into_iter().map(|value| value.to_array()).collect()
            }
        }
    }

    /// It always gives a filter. Until they have seen one, DataFusion's accumulators take every group to have a value.
    fn update_some(&mut self, values: &Column, rows: UInt32Array, grouping: &Grouping) -> Result<()> {
        let groups = rows.values().iter().map(|row| grouping.narrow()[*row as usize] as usize).collect();
        let all = bits::all(true, rows.len()).into();
        self.update(&[values.take(&rows)?], Some(all), &Grouping::hashed(groups, grouping.count))
    }

    fn update(&mut self, values: &[Column], wanted: Option<BooleanArray>, grouping: &Grouping) -> Result<()> {
        let mut values = Vec::from_iter(values.iter().map(Column::to_arrow));
        self.call.limits.map_or(Ok(()), |limits| limits.admit_arguments(&values))?;
        match &mut self.states {
            States::Grouped(states) => {
                states.update_batch(&values, grouping.wide(), wanted.as_ref(), grouping.count)
            }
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

    fn merge(&mut self, subtotals: Option<Vec<ArrayRef>>, count: usize) -> Result<()> {
        match (subtotals, &mut self.states) {
            (None, _) => Ok(()),
            (Some(own), States::Ungrouped(states)) => states.merge_batch(&own),
            (Some(own), States::Grouped(states)) => {
                states.merge_batch(&own, &Vec::from_iter(0..own[0].len()), count)
            }
        }
    }
}
