//! Counts, sums and extremes of narrow numbers, in 64 bits for each group.
//!
//! They are merged into the call's accumulator as states, like those of another worker: at the end, and before a sum
//! could overflow. So types, overflow and finishing remain the accumulator's business. If it has had no row,
//! and would only give them back, they are the results.

use std::sync::Arc;

use arrow::array::{AsArray, Float64Array, Int64Array, UInt64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, Float64Type};
use berth_columns::{Column, Numbers, Offsets, bits};
use berth_sql::functions::aggregate::counts_by_value::in_order;
use berth_types::NUMERIC;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::counted::{Counted, NO_FLOATS};
use super::grouping::Grouping;
use crate::operators::narrow::{Exact, within};

/// However many smaller floats are added, their sum is finite.
const FLOAT_MAX: f64 = 1e280;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fold {
    Count,
    Sum,
    Min,
    Max,
    FloatSum,
    FloatMean,
}

pub(super) struct Subtotals {
    fold: Fold,
    /// Of the call's result.
    kind: DataType,
    /// For each group: its count, sum or extreme.
    cells: Vec<i64>,
    /// How many values each group of a mean has had.
    counts: Vec<i64>,
    /// Whether each group has had a value. `None` while all have.
    has_value: Option<Vec<u8>>,
    /// Of the units in the cells.
    scale: i8,
    /// The greatest that each group's values have shown. Empty while all have shown `scale`.
    scales: Vec<i64>,
    /// No sum is further from zero.
    magnitude: u64,
}

impl Fold {
    pub fn of(call: &AggregateFunctionExpr) -> Option<Fold> {
        let is_plain = !call.is_distinct() && call.order_bys().is_empty() && call.expressions().len() == 1;
        let states = call.state_fields().ok().filter(|_| is_plain)?;
        let is_ordered = |kind| Numbers::holds(kind) || *kind == DataType::Float64;
        let states = Vec::from_iter(states.iter().map(|state| state.data_type()));
        match (call.fun().name(), &states[..]) {
            (_, [.., last]) if *last != call.field().data_type() => None,
            ("count", [DataType::Int64]) => Some(Fold::Count),
            ("sum", &[DataType::Int64 | DataType::Decimal128(..) | &NUMERIC]) => Some(Fold::Sum),
            ("sum", [DataType::Float64]) => Some(Fold::FloatSum),
            ("avg", [DataType::UInt64, DataType::Float64]) => Some(Fold::FloatMean),
            ("min", [kind]) if is_ordered(kind) => Some(Fold::Min),
            ("max", [kind]) if is_ordered(kind) => Some(Fold::Max),
            _ => None,
        }
    }
}

impl Subtotals {
    pub fn new(fold: Fold, kind: DataType) -> Subtotals {
        let (cells, counts, has_value, scale, scales, magnitude) = Default::default();
        Subtotals { fold, kind, cells, counts, has_value, scale, scales, magnitude }
    }

    pub fn bytes(&self) -> usize {
        (self.cells.capacity() + self.counts.capacity() + self.scales.capacity()) * size_of::<i64>()
            + self.has_value.as_ref().map_or(0, Vec::capacity)
    }

    /// Adds all of the `wanted` rows, or else none. It may first put its states so far in `earlier`, and start again.
    pub fn add(
        &mut self,
        (values, are_states): (&Column, bool),
        wanted: Option<&BooleanBuffer>,
        grouping: &Grouping,
        earlier: &mut Option<Vec<Column>>,
    ) -> Option<()> {
        let present = values.nulls().map(|nulls| within(nulls.into_inner(), wanted));
        let counted = &Counted::new(grouping, present.as_ref().or(wanted));
        match (self.fold, are_states) {
            (Fold::Count, false) => {
                self.magnitude = self.magnitude.saturating_add(grouping.rows as u64);
                counted.count(self.cells(counted, 0))
            }
            (Fold::Count | Fold::Sum, _) => self.add_exact(&Exact::of(values.clone())?, counted, earlier)?,
            (Fold::FloatMean, true) => return None,
            (Fold::FloatSum | Fold::FloatMean, _) => {
                let floats = values.to_arrow();
                let floats = floats.as_primitive_opt::<Float64Type>()?.values();
                (bits::test(floats, |float| float.abs() < FLOAT_MAX).count_set_bits() == floats.len())
                    .then_some(())?;
                counted.add_floats(self.cells(counted, NO_FLOATS), floats);
                if self.fold == Fold::FloatMean {
                    self.counts.resize(grouping.count, 0);
                    counted.count(&mut self.counts);
                }
            }
            (Fold::Min, _) => {
                let values = self.ordered(values)?;
                counted.keep::<false>(self.cells(counted, i64::MAX), &values)
            }
            (Fold::Max, _) => {
                let values = self.ordered(values)?;
                counted.keep::<true>(self.cells(counted, i64::MIN), &values)
            }
        }
        Some(())
    }

    /// Whether its states are also the call's values, with nothing left to check.
    pub fn are_results(&self) -> bool {
        !matches!((self.fold, &self.kind), (Fold::FloatMean, _) | (Fold::Sum, DataType::Decimal128(..19, _)))
    }

    /// The states of the groups from the first on, unless it has had no rows. It is then empty.
    pub fn take(&mut self) -> Option<Vec<Column>> {
        let Subtotals { fold, kind, mut cells, counts, has_value, scale, scales, .. } =
            std::mem::replace(self, Subtotals::new(self.fold, self.kind.clone()));
        cells.first()?;
        let valid = match fold {
            Fold::FloatMean => Some(bits::test(&counts, |count| count > 0)),
            _ => has_value.map(|each| bits::test(&each, |it| it != 0)),
        };
        let nulls = valid.map(NullBuffer::new).filter(|it| it.null_count() > 0);
        if let Some(nulls) = &nulls {
            bits::fill_others(&mut cells, nulls.inner(), 0);
        }
        let floats = |bits: fn(i64) -> i64| {
            let floats = cells.iter().map(|cell| f64::from_bits(bits(*cell) as u64));
            Column::Plain(Arc::new(Float64Array::new(floats.collect(), nulls.clone())))
        };
        let numbers = |values: Vec<i64>, nulls| {
            let numbers = Numbers::of(&Int64Array::new(values.into(), nulls)).expect("they are integers");
            Numbers { kind: kind.clone(), ..numbers }
        };
        Some(match (fold, &kind) {
            (Fold::FloatSum, _) => vec![floats(|bits| bits)],
            (Fold::FloatMean, _) => {
                let counts =
                    UInt64Array::new(counts.iter().map(|count| *count as u64).collect(), nulls.clone());
                vec![Column::Plain(Arc::new(counts)), floats(|bits| bits)]
            }
            (_, DataType::Float64) => vec![floats(in_order)],
            (_, &NUMERIC) => {
                let scales = (!scales.is_empty()).then(|| numbers(scales, None));
                let sums = Exact { units: numbers(cells, nulls), scale, scales };
                vec![sums.into_column(&NUMERIC).expect("its scale was checked")]
            }
            _ => vec![Column::Numbers(numbers(cells, nulls))],
        })
    }

    /// For all groups, once it has noted which of them get a value. A new one starts as `neutral`.
    fn cells(&mut self, counted: &Counted, neutral: i64) -> &mut [i64] {
        let Grouping { count, known, .. } = *counted.grouping;
        // A new group has a row in this chunk. One that it has not heard of may have none.
        let may_lack_values = counted.mask.is_some() || self.cells.len() < known;
        if may_lack_values && !matches!(self.fold, Fold::Count | Fold::FloatMean) {
            self.has_value.get_or_insert_with(|| vec![1; self.cells.len()]);
        }
        if let Some(has_value) = &mut self.has_value {
            has_value.resize(count, 0);
            counted.mark(has_value);
        }
        self.cells.resize(count, neutral);
        &mut self.cells
    }

    fn add_exact(
        &mut self,
        values: &Exact,
        counted: &Counted,
        earlier: &mut Option<Vec<Column>>,
    ) -> Option<()> {
        let (Numbers { least, greatest, .. }, grouping) = (&values.units, counted.grouping);
        let furthest = least.unsigned_abs().max(greatest.unsigned_abs());
        // To start again takes a pass over all groups, so there must be room for more rows than that.
        furthest.checked_mul(4 * grouping.count as u64)?;
        let more = furthest.checked_mul(grouping.rows as u64)?;
        let has_scale = match self.kind {
            NUMERIC => values.scale <= Exact::SCALE_MAX,
            DataType::Decimal128(_, scale) => values.scale == scale,
            _ => values.scale == 0,
        };
        let room = (i64::MAX as u64).checked_sub(more).filter(|_| has_scale)?;
        if self.magnitude > room || self.scale != values.scale {
            *earlier = self.take();
        }
        (self.magnitude, self.scale) = (self.magnitude + more, values.scale);
        if values.scales.is_some() || !self.scales.is_empty() {
            let (scale, has_value) = (i64::from(self.scale), self.has_value.as_ref());
            let shown = |group: usize| if has_value.is_none_or(|each| each[group] != 0) { scale } else { 0 };
            self.scales.extend((self.scales.len()..self.cells.len()).map(shown));
            self.scales.resize(grouping.count, 0);
            if grouping.count > grouping.rows || self.scales.iter().any(|shown| *shown < scale) {
                counted.keep::<true>(&mut self.scales, &values.each_scale());
            }
        }
        counted.add(self.cells(counted, 0), &values.units);
        Some(())
    }

    fn ordered(&self, values: &Column) -> Option<Numbers> {
        if self.kind != DataType::Float64 {
            return Exact::of(values.clone()).map(|exact| exact.units);
        }
        let floats = values.to_arrow();
        let bits = Offsets::U64(floats.as_primitive_opt::<Float64Type>()?.values().inner().clone().into());
        let offsets = bits.map(|bits| in_order(bits as i64) as u64).into();
        Some(Numbers {
            kind: DataType::Int64,
            base: 0,
            offsets,
            least: i64::MIN,
            greatest: i64::MAX,
            nulls: None,
        })
    }
}
