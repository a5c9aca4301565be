//! Aggregates of numerics in the variable form. Each keeps exact sums, or an extreme, and is finished from those.
//!
//! The executor may give one its values as they were before they had that form: fixed, or as a table's text.

use std::cmp::Ordering;
use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, Decimal128Array};
use arrow::compute::{not, nullif, prep_null_mask_filter};
use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::NUMERIC;
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::scalar::ScalarValue;

use crate::functions::number::arithmetic::Arithmetic;
use crate::functions::number::column::{Numerics, collect, rows, slowly, variable, with_smalls};
use crate::numeric::{Number, Numeric, Small, Wide, short_ten_to};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Formula {
    Min,
    Max,
    Sum,
    Avg,
    Variance { is_of_sample: bool, is_root: bool },
}

/// Gives `$make::<Fold>($formula)` as an accumulator.
macro_rules! with_fold {
    ($formula:expr, $make:ident) => {
        match $formula {
            Formula::Min => Box::new($make::<Extreme<false>>::new($formula)),
            Formula::Max => Box::new($make::<Extreme<true>>::new($formula)),
            _ => Box::new($make::<Total>::new($formula)),
        }
    };
}

impl Formula {
    pub fn accumulator(self) -> Box<dyn Accumulator> {
        with_fold!(self, Groups)
    }

    pub fn groups_accumulator(self) -> Box<dyn GroupsAccumulator> {
        with_fold!(self, Groups)
    }

    pub fn sliding_accumulator(self) -> Box<dyn Accumulator> {
        with_fold!(self, Frames)
    }

    pub fn state_fields(self, call: &str) -> Vec<FieldRef> {
        let field = |name: &&str| Arc::new(Field::new(format_state_name(call, name), NUMERIC, true));
        ["value", "count", "squares"][..self.width()].iter().map(field).collect()
    }

    fn width(self) -> usize {
        match self {
            Formula::Min | Formula::Max | Formula::Sum => 1,
            Formula::Avg => 2,
            Formula::Variance { .. } => 3,
        }
    }

    /// The states of rows that are each a group alone.
    fn terms(self, values: &ArrayRef, filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let mut terms = vec![match filter {
            Some(filter) if filter.null_count() > 0 => nullif(values, &not(&prep_null_mask_filter(filter))?)?,
            Some(filter) => nullif(values, &not(filter)?)?,
            None => values.clone(),
        }];
        if self.width() > 1 {
            let ones = Decimal128Array::new(vec![1; values.len()].into(), terms[0].nulls().cloned());
            terms.push(Arc::new(ones.with_data_type(DataType::Decimal128(1, 0))));
        }
        if self.width() > 2 {
            terms.push(Arithmetic::Multiply.of_numerics(&terms[0], &terms[0])?);
        }
        Ok(terms)
    }

    fn finish(self, mut states: Vec<ArrayRef>) -> Result<ArrayRef> {
        let (is_of_sample, is_root) = match self {
            Formula::Min | Formula::Max | Formula::Sum => return Ok(states.swap_remove(0)),
            Formula::Avg => return Arithmetic::Divide.of_numerics(&states[0], &states[1]),
            Formula::Variance { is_of_sample, is_root } => (is_of_sample, is_root),
        };
        let columns = [0, 1, 2].map(|at| Numerics::of(&states[at]));
        collect((0..states[0].len()).map(|row| {
            let [Some(sum), Some(Numeric::Small(count)), Some(squares)] =
                columns.map(|column| column.get(row))
            else {
                return Ok(None);
            };
            let smalls = sum.small().zip(squares.small());
            if let Some(found) = smalls.and_then(|(a, b)| Small::variance(count, a, b, is_of_sample, is_root))
            {
                return Ok(Some(Numeric::Small(found)));
            }
            let variance = || {
                Number::variance(count.units as u64, &sum.number(), &squares.number(), is_of_sample, is_root)
            };
            slowly(|| Ok(variance().map(Numeric::from)))
        }))
    }
}

/// What is kept of some values.
trait Fold: Clone + Default + Debug + Send + Sync + 'static {
    fn add(&mut self, value: Numeric) -> Result<()>;
    /// `None` if there were none.
    fn result(&self) -> Result<Option<Numeric>>;
    /// What it holds on the heap.
    fn bytes(&self) -> usize;

    /// Adds a value if that is quick, and takes no memory.
    fn add_quickly(&mut self, value: Small) -> bool;

    /// The same for a longer one.
    fn add_widely(&mut self, _: Wide) -> bool {
        false
    }

    /// Adds all of a column, or nothing.
    fn add_all_quickly(&mut self, _: &ArrayRef) -> bool {
        false
    }
}

/// What overflows its units goes to `rest`.
#[derive(Debug, Clone, Default)]
struct Total {
    units: i128,
    scale: u8,
    has_values: bool,
    /// Whether a column has had values of several scales.
    is_mixed: bool,
    rest: Option<Box<Numeric>>,
}

impl Fold for Total {
    #[inline(always)]
    fn add_quickly(&mut self, value: Small) -> bool {
        if self.has_values & (self.scale == value.scale) {
            return self.units.checked_add(value.units).inspect(|sum| self.units = *sum).is_some();
        }
        if !self.has_values {
            (self.units, self.scale, self.has_values) = (value.units, value.scale, true);
            return true;
        }
        let ((factor, is_near), (units, is_short)) =
            (short_ten_to(self.scale.wrapping_sub(value.scale)), value.short());
        let sum = self
            .units
            .checked_add(i128::from(units).wrapping_mul(factor.into()))
            .filter(|_| is_near & is_short);
        sum.inspect(|sum| self.units = *sum).is_some()
    }

    #[inline(always)]
    fn add_widely(&mut self, value: Wide) -> bool {
        let Some(Numeric::Wide(rest)) = self.rest.as_deref_mut() else { return false };
        rest.plus(value).inspect(|sum| *rest = *sum).is_some()
    }

    fn add_all_quickly(&mut self, column: &ArrayRef) -> bool {
        let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
        let sum_at = |scale, is_mixed| {
            with_smalls!(Numerics::of(column), |values| {
                let or_zero = |(value, is_valid)| if is_valid { value } else { (Small::default(), true) };
                match (nulls, is_mixed) {
                    (Some(nulls), true) => short_sum(values.zip(nulls).map(or_zero), scale),
                    (Some(nulls), false) => even_sum(values.zip(nulls).map(or_zero), scale),
                    (None, true) => short_sum(values, scale),
                    (None, false) => even_sum(values, scale),
                }
            })
        };
        let (mut sum, mut is_right) = sum_at(self.scale, self.is_mixed);
        if sum.scale > self.scale {
            (sum, is_right) = sum_at(sum.scale, self.is_mixed);
        }
        if !is_right && !std::mem::replace(&mut self.is_mixed, true) {
            (sum, is_right) = sum_at(sum.scale, true);
        }
        let all = Small { units: self.units, scale: self.scale }
            .plus(sum)
            .filter(|_| is_right && column.null_count() < column.len());
        all.inspect(|all| (self.units, self.scale, self.has_values) = (all.units, all.scale, true)).is_some()
    }

    fn add(&mut self, value: Numeric) -> Result<()> {
        let own = Small { units: self.units, scale: self.scale };
        match value.small().and_then(|value| own.plus(value)) {
            Some(sum) => (self.units, self.scale) = (sum.units, sum.scale),
            None => {
                let rest = self.rest.get_or_insert_with(|| Box::new(Numeric::Small(Small::default())));
                **rest = sum(&sum(rest, &Numeric::Small(own))?, &value)?;
                self.units = 0;
            }
        }
        self.has_values = true;
        Ok(())
    }

    fn result(&self) -> Result<Option<Numeric>> {
        let own = Small { units: self.units, scale: self.scale };
        match &self.rest {
            Some(rest) => sum(rest, &Numeric::Small(own)).map(Some),
            None => Ok(self.has_values.then_some(Numeric::Small(own))),
        }
    }

    fn bytes(&self) -> usize {
        self.rest.as_deref().map_or(0, |rest| size_of::<Numeric>() + rest.heap_bytes())
    }
}

#[inline]
fn sum(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    match a.wide().zip(b.wide()).and_then(|(a, b)| a.plus(b)) {
        Some(sum) => Ok(sum.into()),
        None => slowly(|| a.number().plus(&b.number()).map(Numeric::from)),
    }
}

/// Their sum at `scale`, with no branch, and whether that is right. If one has a greater scale, the sum is given that.
#[inline(always)]
fn short_sum(values: impl Iterator<Item = (Small, bool)>, scale: u8) -> (Small, bool) {
    // Each term then has under 96 bits, and no batch has so many rows that their sum could overflow.
    const PLACES_MAX: u8 = 9;
    let (mut sum, mut is_right) = (Small { units: 0, scale }, true);
    for (value, is_read) in values {
        let (places, (units, is_short)) = (scale.wrapping_sub(value.scale), value.short());
        is_right &= is_read & is_short & ((places <= PLACES_MAX) | (units == 0));
        sum.units = sum.units.wrapping_add(i128::from(units).wrapping_mul(short_ten_to(places).0.into()));
        sum.scale = sum.scale.max(if is_read { value.scale } else { 0 });
    }
    (sum, is_right)
}

/// The same, and quicker, if all that are not zero have that scale.
#[inline(always)]
fn even_sum(values: impl Iterator<Item = (Small, bool)>, scale: u8) -> (Small, bool) {
    // The halves are added apart, and so cannot overflow.
    let (mut low, mut high, mut most, mut is_right) = (0i128, 0i128, scale, true);
    for (value, is_read) in values {
        is_right &= is_read & ((value.scale == scale) | (value.units == 0));
        (low, high) = (low.wrapping_add((value.units as u64).into()), high.wrapping_add(value.units >> 64));
        most = most.max(if is_read { value.scale } else { 0 });
    }
    let units = high.checked_mul(1 << 64).and_then(|high| high.checked_add(low));
    (Small { units: units.unwrap_or(0), scale: most }, is_right && units.is_some())
}

/// Of equal values it keeps the one with the most places, so that the order of the rows does not matter.
#[derive(Debug, Clone, Default)]
struct Extreme<const IS_MAX: bool>(Option<Numeric>);

impl<const IS_MAX: bool> Fold for Extreme<IS_MAX> {
    #[inline(always)]
    fn add_quickly(&mut self, value: Small) -> bool {
        let Some(Numeric::Small(kept)) = &self.0 else { return false };
        value.compare(*kept) == Some(if IS_MAX { Ordering::Less } else { Ordering::Greater })
    }

    fn add(&mut self, value: Numeric) -> Result<()> {
        let is_better = self.0.as_ref().is_none_or(|kept| {
            let order = if IS_MAX { value.compare(kept) } else { kept.compare(&value) };
            order.then_with(|| value.scale().cmp(&kept.scale())).is_gt()
        });
        if is_better {
            self.0 = Some(value);
        }
        Ok(())
    }

    fn result(&self) -> Result<Option<Numeric>> {
        Ok(self.0.clone())
    }

    fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, Numeric::heap_bytes)
    }
}

/// As an [`Accumulator`] it has one group.
#[derive(Debug)]
struct Groups<F> {
    formula: Formula,
    /// For each column of the state, every group's.
    folds: Vec<Vec<F>>,
    heap_bytes: usize,
}

impl<F: Fold> Groups<F> {
    fn new(formula: Formula) -> Groups<F> {
        Groups { formula, folds: vec![Vec::new(); formula.width()], heap_bytes: 0 }
    }

    /// Without `groups` all rows are of the first.
    fn add(&mut self, states: &[ArrayRef], groups: Option<&[usize]>, count: usize) -> Result<()> {
        for (folds, column) in self.folds.iter_mut().zip(states) {
            folds.resize(count, F::default());
            if groups.is_none() && folds[0].add_all_quickly(column) {
                continue;
            }
            let (numerics, nulls) =
                (Numerics::of(column), column.nulls().filter(|nulls| nulls.null_count() > 0));
            let mut slowly = |fold: &mut F, row| {
                if numerics.wide(row).is_some_and(|value| fold.add_widely(value)) {
                    return Ok(());
                }
                self.heap_bytes -= fold.bytes();
                let added = numerics.get(row).map_or(Ok(()), |value| fold.add(value));
                self.heap_bytes += fold.bytes();
                added
            };
            let folds = &mut folds[..];
            with_smalls!(numerics, |values| match (groups, nulls) {
                (Some(groups), None) =>
                    add_each(folds, values.zip(groups.iter().copied()).enumerate(), &mut slowly),
                _ => {
                    let rows =
                        values.enumerate().filter(|(row, _)| nulls.is_none_or(|nulls| nulls.is_valid(*row)));
                    add_each(
                        folds,
                        rows.map(|(row, value)| (row, (value, groups.map_or(0, |groups| groups[row])))),
                        &mut slowly,
                    )
                }
            })?
        }
        Ok(())
    }

    fn only_state(&self) -> Result<Vec<ArrayRef>> {
        let column = |folds: &Vec<F>| collect([folds.first().map_or(Ok(None), F::result)].into_iter());
        self.folds.iter().map(column).collect()
    }
}

/// Each row has its number, its value with whether that was read, and its group.
#[inline(never)]
fn add_each<F: Fold>(
    folds: &mut [F],
    rows: impl Iterator<Item = (usize, ((Small, bool), usize))>,
    slowly: &mut dyn FnMut(&mut F, usize) -> Result<()>,
) -> Result<()> {
    for (row, ((value, is_read), group)) in rows {
        let fold = &mut folds[group];
        if !(is_read && fold.add_quickly(value)) {
            slowly(fold, row)?;
        }
    }
    Ok(())
}

impl<F: Fold> GroupsAccumulator for Groups<F> {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.add(&self.formula.terms(&columns[0], filter)?, Some(groups), group_count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.add(states, Some(groups), group_count)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let taken = Vec::from_iter(self.folds.iter_mut().map(|folds| emit.take_needed(folds)));
        self.heap_bytes -= taken.iter().flatten().map(F::bytes).sum::<usize>();
        taken.iter().map(|folds| collect(folds.iter().map(F::result))).collect()
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        self.formula.terms(&columns[0], filter)?.iter().map(variable).collect()
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        self.formula.finish(GroupsAccumulator::state(self, emit)?)
    }

    fn size(&self) -> usize {
        self.folds.iter().map(Vec::capacity).sum::<usize>() * size_of::<F>() + self.heap_bytes
    }
}

impl<F: Fold> Accumulator for Groups<F> {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        Accumulator::merge_batch(self, &self.formula.terms(&columns[0], None)?)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.add(states, None, 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.only_state()?.iter().map(|column| ScalarValue::try_from_array(column, 0)).collect()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.formula.finish(self.only_state()?)?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + GroupsAccumulator::size(self)
    }
}

/// Over a window's moving frame. Nothing is subtracted, since a row takes its scale or its NaN with it as it leaves.
#[derive(Debug)]
struct Frames<F> {
    formula: Formula,
    queues: Vec<Queue<F>>,
}

/// It is made of two stacks, so that a row costs the same however long the frame is.
#[derive(Debug, Clone, Default)]
struct Queue<F> {
    /// The oldest row is last. Each has the fold of itself and all that are newer here.
    leaving: Vec<F>,
    arrived: Vec<Option<Numeric>>,
    of_arrived: F,
}

impl<F: Fold> Frames<F> {
    fn new(formula: Formula) -> Frames<F> {
        Frames { formula, queues: vec![Queue::default(); formula.width()] }
    }
}

impl<F: Fold> Queue<F> {
    fn pop(&mut self) -> Result<()> {
        if self.leaving.is_empty() {
            let mut fold = F::default();
            for value in self.arrived.drain(..).rev() {
                value.map(|value| fold.add(value)).transpose()?;
                self.leaving.push(fold.clone());
            }
            self.of_arrived = F::default();
        }
        self.leaving.pop();
        Ok(())
    }

    fn state(&self) -> Result<ArrayRef> {
        let mut all = self.leaving.last().cloned().unwrap_or_default();
        self.of_arrived.result()?.map(|value| all.add(value)).transpose()?;
        collect([all.result()].into_iter())
    }
}

impl<F: Fold> Accumulator for Frames<F> {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        for (queue, terms) in self.queues.iter_mut().zip(self.formula.terms(&columns[0], None)?) {
            for value in rows(&terms) {
                value.clone().map(|value| queue.of_arrived.add(value)).transpose()?;
                queue.arrived.push(value);
            }
        }
        Ok(())
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        (0..columns[0].len()).try_for_each(|_| self.queues.iter_mut().try_for_each(Queue::pop))
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let states = self.queues.iter().map(Queue::state).collect::<Result<_>>()?;
        ScalarValue::try_from_array(&self.formula.finish(states)?, 0)
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame has one phase")
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame has one phase")
    }

    fn size(&self) -> usize {
        let bytes = |queue: &Queue<F>| {
            let each = size_of::<Numeric>() + queue.leaving.last().unwrap_or(&queue.of_arrived).bytes();
            (queue.leaving.capacity() + queue.arrived.capacity()) * each
        };
        self.queues.iter().map(bytes).sum()
    }
}
