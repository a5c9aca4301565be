//! Counts, sums and extremes of narrow numbers, in 64 bits for each group.
//!
//! They are merged into the call's accumulator as states, like those of another worker: at the end, and before a sum
//! could overflow. So types, overflow and finishing remain the accumulator's business. If it has had no row,
//! and would only give them back, they are the results.

use std::borrow::Cow;
use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{AsArray, Float64Array, Int64Array, UInt64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, Float64Type};
use berth_columns::{Column, Numbers, Offsets, Width, bits, each_width, simd};
use berth_sql::functions::aggregate::counts_by_value::in_order;
use berth_types::NUMERIC;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::grouping::{Few, Grouping, in_lanes};
use crate::operators::narrow::{Exact, within};

/// However many smaller floats are added, their sum is finite.
const FLOAT_MAX: f64 = 1e280;
const SLOTTED_ONE_IN_MAX: usize = 16;
/// The sum of none. Only -0 leaves every float as it is.
const NO_FLOATS: i64 = (-0f64).to_bits() as i64;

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
    cells: Vec<Cell>,
    /// Of the units in the cells.
    scale: i8,
    /// The greatest that each group's values have shown. Empty while all have shown `scale`.
    scales: Vec<Cell>,
    /// No sum is further from zero.
    magnitude: u64,
}

#[derive(Clone, Copy)]
struct Cell {
    value: i64,
    rows: i64,
}

/// The rows of a chunk that count, and their groups.
#[derive(Clone, Copy)]
struct Counted<'a>(&'a Grouping, Option<&'a BooleanBuffer>);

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
        Subtotals { fold, kind, cells: Vec::new(), scale: 0, scales: Vec::new(), magnitude: 0 }
    }

    pub fn bytes(&self) -> usize {
        (self.cells.capacity() + self.scales.capacity()) * size_of::<Cell>()
    }

    /// Adds all of the `wanted` rows, or else none. It may first put its states so far in `earlier`, and start again.
    pub fn add(
        &mut self,
        values: &Column,
        wanted: Option<&BooleanBuffer>,
        grouping: &Grouping,
        earlier: &mut Option<Vec<Column>>,
    ) -> Option<()> {
        let present = values.nulls().map(|nulls| within(nulls.into_inner(), wanted));
        let counted = Counted(grouping, present.as_ref().or(wanted));
        match self.fold {
            Fold::Count => counted.count(self.cells(grouping, 0)),
            Fold::Sum => self.add_exact(&Exact::of(values.clone())?, counted, earlier)?,
            Fold::FloatSum | Fold::FloatMean => {
                let floats = values.to_arrow();
                let floats = floats.as_primitive_opt::<Float64Type>()?.values();
                (bits::test(floats, |float| float.abs() < FLOAT_MAX).count_set_bits() == floats.len())
                    .then_some(())?;
                counted.add_floats(self.cells(grouping, NO_FLOATS), floats);
            }
            Fold::Min => {
                let values = self.ordered(values)?;
                counted.keep::<false>(self.cells(grouping, i64::MAX), &values)
            }
            Fold::Max => {
                let values = self.ordered(values)?;
                counted.keep::<true>(self.cells(grouping, i64::MIN), &values)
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
        let (cells, scales) = (std::mem::take(&mut self.cells), std::mem::take(&mut self.scales));
        self.magnitude = 0;
        cells.first()?;
        let nulls =
            Some(NullBuffer::new(bits::test(&cells, |cell| cell.rows > 0))).filter(|it| it.null_count() > 0);
        let floats = |bits: fn(i64) -> i64| {
            let floats = cells.iter().map(|cell| f64::from_bits(bits(cell.value) as u64));
            Column::Plain(Arc::new(Float64Array::new(floats.collect(), nulls.clone())))
        };
        let numbers = |values: Vec<i64>, nulls| {
            let numbers = Numbers::of(&Int64Array::new(values.into(), nulls)).expect("they are integers");
            Numbers { kind: self.kind.clone(), ..numbers }
        };
        let values = || Vec::from_iter(cells.iter().map(|cell| if cell.rows > 0 { cell.value } else { 0 }));
        let counts = cells.iter().map(|cell| cell.rows);
        Some(match (self.fold, &self.kind) {
            (Fold::Count, _) => vec![Column::Numbers(numbers(counts.collect(), None))],
            (Fold::FloatSum, _) => vec![floats(|bits| bits)],
            (Fold::FloatMean, _) => {
                vec![
                    Column::Plain(Arc::new(UInt64Array::new(
                        counts.map(|rows| rows as u64).collect(),
                        nulls.clone(),
                    ))),
                    floats(|bits| bits),
                ]
            }
            (_, DataType::Float64) => vec![floats(in_order)],
            (_, &NUMERIC) => {
                let scales =
                    (!scales.is_empty()).then(|| numbers(scales.iter().map(|it| it.value).collect(), None));
                let sums = Exact { units: numbers(values(), nulls), scale: self.scale, scales };
                vec![sums.into_column(&NUMERIC).expect("its scale was checked")]
            }
            _ => vec![Column::Numbers(numbers(values(), nulls))],
        })
    }

    fn cells(&mut self, grouping: &Grouping, value: i64) -> &mut [Cell] {
        self.cells.resize(grouping.count, Cell { value, rows: 0 });
        &mut self.cells
    }

    fn add_exact(
        &mut self,
        values: &Exact,
        counted: Counted,
        earlier: &mut Option<Vec<Column>>,
    ) -> Option<()> {
        let (Numbers { least, greatest, .. }, grouping) = (&values.units, counted.0);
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
            let scale = i64::from(self.scale);
            let shown = |cell: &Cell| Cell { value: if cell.rows > 0 { scale } else { 0 }, rows: 0 };
            self.scales.extend(self.cells[self.scales.len()..].iter().map(shown));
            self.scales.resize(grouping.count, Cell { value: 0, rows: 0 });
            if grouping.count > grouping.rows || self.scales.iter().any(|shown| shown.value < scale) {
                counted.keep::<true>(&mut self.scales, &values.each_scale());
            }
        }
        counted.add(self.cells(grouping, 0), &values.units);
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

impl Counted<'_> {
    /// If few rows count, to go through only those is quicker.
    fn few(&self) -> Option<Cow<'_, Few>> {
        match self.1 {
            None => self.0.few().map(Cow::Borrowed),
            Some(mask) if SLOTTED_ONE_IN_MAX * mask.count_set_bits() < self.0.rows => None,
            Some(mask) => self.0.few().map(|few| Cow::Owned(few.only(mask))),
        }
    }

    fn count(self, cells: &mut [Cell]) {
        match &self.0.runs {
            Some(runs) => runs.iter().for_each(|(group, rows)| cells[*group].rows += self.rows_in(rows)),
            None if let Some(few) = self.few() => {
                few.used.iter().for_each(|(_, group, rows)| cells[*group].rows += rows)
            }
            None => self.scatter(cells, (&vec![(); self.0.rows], |()| 0), (0, |kept, _| kept)),
        }
    }

    fn add(self, cells: &mut [Cell], numbers: &Numbers) {
        let base = numbers.base;
        each_width!(&numbers.offsets, offsets => match self.0.runs {
            None => self.scatter(cells, (offsets, move |it| base.wrapping_add_unsigned(it.wide())), (0, i64::wrapping_add)),
            Some(_) => self.each_run(cells, offsets, |sum, offsets, mask, rows| {
                let own = reduce(offsets, mask, 0, Width::wide, u64::wrapping_add);
                sum.wrapping_add(base.wrapping_mul(rows)).wrapping_add_unsigned(own)
            }),
        })
    }

    fn keep<const IS_MAX: bool>(self, cells: &mut [Cell], numbers: &Numbers) {
        let better = |a: i64, b: i64| if IS_MAX { a.max(b) } else { a.min(b) };
        let (best, worst) = if IS_MAX { (numbers.greatest, i64::MIN) } else { (numbers.least, i64::MAX) };
        let base = numbers.base;
        each_width!(&numbers.offsets, offsets => {
            let value = move |offset| base.wrapping_add_unsigned(Width::wide(offset));
            match self.0.runs {
                None => self.scatter(cells, (offsets, value), (worst, better)),
                Some(_) => self.each_run(cells, offsets, |kept, offsets, mask, _| match better(kept, best) == kept {
                    true => kept,
                    false => better(kept, reduce(offsets, mask, worst, value, better)),
                }),
            }
        })
    }

    fn add_floats(self, cells: &mut [Cell], floats: &[f64]) {
        let add = |sum: i64, float: f64| (f64::from_bits(sum as u64) + float).to_bits() as i64;
        match self.0.runs {
            None => {
                let merge = move |sum, other| add(sum, f64::from_bits(other as u64));
                self.scatter(cells, (floats, |float| float.to_bits() as i64), (NO_FLOATS, merge))
            }
            Some(_) => self.each_run(cells, floats, |sum, floats, mask, _| add(sum, float_sum(floats, mask))),
        }
    }

    fn rows_in(self, rows: &std::ops::Range<usize>) -> i64 {
        let count =
            |mask: &BooleanBuffer| mask.inner().count_set_bits_offset(mask.offset() + rows.start, rows.len());
        self.1.map_or(rows.len(), count) as i64
    }

    /// `fold` is given a cell's value, a run's items, a byte for each that says whether it counts, and how many do.
    fn each_run<T>(
        self,
        cells: &mut [Cell],
        items: &[T],
        fold: impl Fn(i64, &[T], Option<&[u8]>, i64) -> i64,
    ) {
        let mask = self.1.map(bits::bytes);
        for (group, rows) in self.0.runs.iter().flatten() {
            let (cell, count) = (&mut cells[*group], self.rows_in(rows));
            cell.value =
                fold(cell.value, &items[rows.clone()], mask.as_ref().map(|mask| &mask[rows.clone()]), count);
            cell.rows += count;
        }
    }

    /// `merge` makes one value of two, and `neutral` changes none.
    fn scatter<T: Copy>(
        self,
        cells: &mut [Cell],
        (items, value): (&[T], impl Fn(T) -> i64 + Copy),
        (neutral, merge): (i64, impl Fn(i64, i64) -> i64 + Copy),
    ) {
        let fold = move |kept, item| merge(kept, value(item));
        let Some(few) = self.few() else { return scatter(cells, self.0.narrow(), items, self.1, fold) };
        let lanes = in_lanes(&few.slots, items, neutral, fold);
        for (slot, group, rows) in &few.used {
            let (own, cell) = (lanes.iter().map(|lane| lane[*slot]).fold(neutral, merge), &mut cells[*group]);
            *cell = Cell { value: merge(cell.value, own), rows: cell.rows + rows };
        }
    }
}

#[inline(never)]
fn scatter<T: Copy>(
    cells: &mut [Cell],
    groups: &[u32],
    items: &[T],
    mask: Option<&BooleanBuffer>,
    fold: impl Fn(i64, T) -> i64,
) {
    let mut add = |group: u32, item: T| {
        let cell = &mut cells[group as usize];
        *cell = Cell { value: fold(cell.value, item), rows: cell.rows.wrapping_add(1) };
    };
    let Some(mask) = mask else {
        return groups.iter().zip(items).for_each(|(group, item)| add(*group, *item));
    };
    for ((mut word, groups), items) in
        bits::words(mask).into_iter().zip(groups.chunks(64)).zip(items.chunks(64))
    {
        while word != 0 {
            let row = word.trailing_zeros() as usize;
            add(groups[row], items[row]);
            word &= word.wrapping_sub(1);
        }
    }
}

/// `neutral` stands in for the items that `mask` leaves out.
#[inline(always)]
fn reduce<T: Copy, U: Copy>(
    items: &[T],
    mask: Option<&[u8]>,
    neutral: U,
    value: impl Fn(T) -> U,
    fold: impl Fn(U, U) -> U,
) -> U {
    simd!({
        let mut result = neutral;
        if let Some(mask) = mask {
            for (item, counts) in items.iter().zip(mask) {
                result = fold(result, select_unpredictable(*counts != 0, value(*item), neutral));
            }
        } else {
            for item in items {
                result = fold(result, value(*item));
            }
        }
        result
    })
}

/// In a fixed number of lanes, so that every processor adds in the same order.
fn float_sum(floats: &[f64], mask: Option<&[u8]>) -> f64 {
    let mut masked = vec![0.0; mask.map_or(0, <[u8]>::len)];
    simd!({
        for ((out, float), counts) in masked.iter_mut().zip(floats).zip(mask.unwrap_or_default()) {
            *out = select_unpredictable(*counts != 0, *float, -0.0);
        }
        let ((blocks, rest), mut lanes) =
            (if mask.is_some() { &masked } else { floats }.as_chunks::<16>(), [-0.0; 16]);
        for block in blocks {
            for (lane, float) in lanes.iter_mut().zip(block) {
                *lane += float;
            }
        }
        lanes.iter().chain(rest).fold(-0.0, |sum, float| sum + float)
    })
}
