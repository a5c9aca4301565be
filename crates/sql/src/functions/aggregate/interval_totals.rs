//! `sum` and `avg` of intervals, which add months, days and times apart: two times 18 hours are 36 hours, and no day.
//!
//! Upstream bug: a sum of intervals wraps around.
//!
//! Upstream gap: an average of intervals.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, IntervalMonthDayNanoArray};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Field, FieldRef, IntervalMonthDayNano,
    IntervalMonthDayNanoType,
};
use datafusion::error::Result;
use datafusion::logical_expr::function::StateFieldsArgs;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::scalar::ScalarValue;

use crate::functions::datetime::intervals::{INTERVAL, scaled};
use crate::functions::datetime::long_times::{fields, packed};

const PART: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0);

/// The count, months, days and microseconds. No number of rows overflows them.
type Total = [i128; 4];

fn total_of(value: IntervalMonthDayNano) -> Total {
    let [months, days, us] = fields(value);
    [1, months, days, us]
}

fn add(total: &mut Total, more: Total) {
    total.iter_mut().zip(more).for_each(|(part, more)| *part += more);
}

fn result([count, months, days, us]: Total, is_average: bool) -> Result<Option<IntervalMonthDayNano>> {
    if count == 0 {
        return Ok(None);
    }
    if is_average {
        return Ok(Some(scaled([months, days, us].map(|part| part as f64 / count as f64))?));
    }
    Ok(Some(packed([months, days, us])?))
}

pub(super) fn state_fields(call: &StateFieldsArgs) -> Vec<FieldRef> {
    let field = |part, kind| Arc::new(Field::new(format!("{}[{part}]", call.name), kind, true));
    match call.is_distinct {
        true => vec![field("values", DataType::new_list(INTERVAL, true))],
        false => ["count", "months", "days", "time"].map(|part| field(part, PART)).into(),
    }
}

fn state_of(totals: &[Total]) -> Vec<ArrayRef> {
    let part = |at| Decimal128Array::from_iter_values(totals.iter().map(|total: &Total| total[at]));
    (0..4).map(|at| Arc::new(part(at).with_data_type(PART)) as ArrayRef).collect()
}

fn totals_in(state: &[ArrayRef]) -> impl Iterator<Item = Total> {
    let parts = [0, 1, 2, 3].map(|at| state[at].as_primitive::<Decimal128Type>());
    (0..state[0].len()).map(move |row| parts.map(|part| part.value(row)))
}

/// One for each row, which is all zeros if the row does not count.
fn totals_of(values: &ArrayRef, filter: Option<&BooleanArray>) -> impl Iterator<Item = Total> {
    let is_kept = move |row| filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row));
    let values = values.as_primitive::<IntervalMonthDayNanoType>().iter().enumerate();
    values.map(move |(row, value)| value.filter(|_| is_kept(row)).map_or([0; 4], total_of))
}

/// Without groups, or over a window's frame.
#[derive(Debug)]
pub(super) struct IntervalTotal {
    is_average: bool,
    total: Total,
    /// For DISTINCT, which is only of intervals that are equal if their fields are.
    seen: Option<HashSet<IntervalMonthDayNano>>,
}

impl IntervalTotal {
    pub fn new(is_average: bool, is_distinct: bool) -> IntervalTotal {
        IntervalTotal { is_average, total: [0; 4], seen: is_distinct.then(HashSet::new) }
    }
}

impl Accumulator for IntervalTotal {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        for value in columns[0].as_primitive::<IntervalMonthDayNanoType>().iter().flatten() {
            if self.seen.as_mut().is_none_or(|seen| seen.insert(value)) {
                add(&mut self.total, total_of(value));
            }
        }
        Ok(())
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        totals_of(&columns[0], None).for_each(|gone| add(&mut self.total, gone.map(|part| -part)));
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        self.seen.is_none()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        if self.seen.is_some() {
            let mut sets = states[0].as_list::<i32>().iter().flatten();
            return sets.try_for_each(|values| self.update_batch(&[values]));
        }
        totals_in(states).for_each(|more| add(&mut self.total, more));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let Some(seen) = &self.seen else {
            return state_of(&[self.total]).iter().map(|part| ScalarValue::try_from_array(part, 0)).collect();
        };
        let values = Vec::from_iter(seen.iter().map(|value| ScalarValue::IntervalMonthDayNano(Some(*value))));
        Ok(vec![ScalarValue::List(ScalarValue::new_list_nullable(&values, &INTERVAL))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        result(self.total, self.is_average).map(ScalarValue::IntervalMonthDayNano)
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + self.seen.as_ref().map_or(0, HashSet::capacity) * size_of::<IntervalMonthDayNano>()
    }
}

pub(super) struct IntervalTotals {
    is_average: bool,
    totals: Vec<Total>,
}

impl IntervalTotals {
    pub fn new(is_average: bool) -> IntervalTotals {
        IntervalTotals { is_average, totals: Vec::new() }
    }

    fn add_each(&mut self, rows: impl Iterator<Item = Total>, groups: &[usize], group_count: usize) {
        self.totals.resize(group_count, [0; 4]);
        rows.zip(groups).for_each(|(more, group)| add(&mut self.totals[*group], more));
    }
}

impl GroupsAccumulator for IntervalTotals {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.add_each(totals_of(&columns[0], filter), groups, group_count);
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.add_each(totals_in(states), groups, group_count);
        Ok(())
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(state_of(&emit.take_needed(&mut self.totals)))
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        Ok(state_of(&Vec::from_iter(totals_of(&columns[0], filter))))
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let results =
            emit.take_needed(&mut self.totals).into_iter().map(|total| result(total, self.is_average));
        Ok(Arc::new(results.collect::<Result<IntervalMonthDayNanoArray>>()?))
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<Total>()
    }
}
