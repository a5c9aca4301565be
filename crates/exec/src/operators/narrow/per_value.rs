//! Computes a function of one column once for each *entry*, and gives the results as a coded column.
//!
//! | The column has | Its entries are |
//! |---|---|
//! | a dictionary | that |
//! | a small range | all the numbers in it |
//! | times, of which the function reads only the day or the month, say | one of each such period in its range |
//! | numbers, of which it reads only their [bins](super::bins) | one of each bin |
//! | numbers, which it only compares with constants | one from each *step* between those |
//!
//! The entries of several columns that all have dictionaries are the combinations of theirs.
//!
//! Some entries may belong to no row, or to none in reach. So if the function fails for any, it goes another way.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use arrow::array::{Array, ArrayRef, UInt32Array, new_null_array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Schema};
use berth_columns::{Calendar, Chunk, Coded, Column, Grain, Numbers, Offsets, bits};
use berth_sql::bounds::sizes;
use berth_sql::functions::datetime::zone::{AT_ZONE, is_instant};
use berth_sql::literals::Zone;
use berth_types::{Code, ColumnType};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{self, CastExpr};

use super::bins::Bins;
use super::exact::choose;
use super::grains::{is_timestamp, refine, text};
use crate::bounds::expression::SHORT_BYTES_MAX;
use crate::operators::fast_paths::{bare, unmemoized};
use crate::operators::{Expr, evaluate_over};
use crate::slicing::code_of;

/// What one operator keeps of results, for chunks that come with the same entries.
const MEMOS_BYTES_MAX: usize = 4 << 20;
const EARLIER_BYTES_MAX: usize = 32 << 10;
const COMBINATIONS_MAX: usize = 32 << 10;
/// Each costs a pass over the rows.
const STEPS_MAX: usize = 64;
const SECOND_US: i64 = 1_000_000;
const DAY_US: i64 = 86_400 * SECOND_US;

pub(super) struct Function {
    expr: Expr,
    columns: Vec<usize>,
    grain: Grain,
    bins: Option<Bins>,
    /// Where each step but the first begins, ascending.
    steps: Option<Vec<i64>>,
    /// If `expr` takes the column's local time there, in place of its instant.
    zone: Option<Zone>,
    /// Numbers have a quicker way.
    is_only_for_codes: bool,
}

/// The last results of each function, in one run of an operator.
#[derive(Default)]
pub(in crate::operators) struct Memos {
    /// By the function's address.
    all: BTreeMap<usize, Memo>,
    bytes: usize,
}

/// Of some entries: the dictionaries that they come from, if any, and their first and last numbers.
type Name = (Vec<Weak<dyn Array>>, [i64; 2]);

#[derive(Default)]
struct Memo {
    entries: Name,
    /// That came with those entries.
    rows: usize,
    results: Option<ArrayRef>,
    /// Those, and then that of NULL.
    with_null: Option<ArrayRef>,
    of_null: Option<ArrayRef>,
    /// Results for earlier periods, which come again with each bucket.
    earlier: BTreeMap<[i64; 2], ArrayRef>,
    earlier_bytes: usize,
    calendar: Calendar,
    bytes: usize,
    has_failed: bool,
}

impl Memos {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn of(&mut self, function: &Function) -> &mut Memo {
        self.all.entry(function.address()).or_default()
    }
}

impl Function {
    pub fn new(expr: &Expr, column: usize, is_only_for_codes: bool, schema: &Schema) -> Result<Function> {
        let (mut expr, mut zone, mut grains) =
            (unmemoized(expr).clone(), None, vec![Grain::Presence; column + 1]);
        if !is_only_for_codes
            && is_timestamp(schema.field(column).data_type())
            && let Some((local, own)) = of_local_time(&expr, schema)?
        {
            (expr, zone) = (local, Some(own));
        }
        refine(&mut grains, &expr, Grain::Exact, schema);
        let bins = if is_only_for_codes { None } else { Bins::of(&expr, column, schema) };
        let (columns, grain) = (vec![column], grains[column]);
        Ok(Function { expr, bins, steps: None, columns, grain, zone, is_only_for_codes })
    }

    pub fn with_steps(self, steps: Option<Vec<i64>>) -> Function {
        Function { steps: steps.filter(|steps| (1..=STEPS_MAX).contains(&steps.len())), ..self }
    }

    pub fn of_several(expr: &Expr, columns: &[usize]) -> Function {
        let (expr, columns, grain) = (unmemoized(expr).clone(), columns.to_vec(), Grain::Exact);
        Function { expr, columns, grain, bins: None, steps: None, zone: None, is_only_for_codes: true }
    }

    fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }

    pub fn apply(&self, chunk: &Chunk, memos: &mut Memos) -> Result<Option<Column>> {
        let [column] = self.columns[..] else { return self.by_combination(chunk, memos) };
        let numbers = match (&chunk.columns[column], &self.zone) {
            (Column::Coded(Coded { codes, entries, nulls }), None) => {
                let name = (vec![Arc::downgrade(entries)], [0, entries.len() as i64 - 1]);
                return self.coded(
                    name,
                    || vec![entries.clone()],
                    || codes.clone(),
                    (entries.data_type(), nulls, chunk.rows),
                    memos,
                );
            }
            (column, _) if let Some(steps) = &self.steps => {
                return column.to_numbers().map_or(Ok(None), |numbers| self.by_step(&numbers, steps, memos));
            }
            _ if self.is_only_for_codes => None,
            (Column::Plain(values), _) if !values.data_type().is_temporal() => None,
            (column, None) => column.to_numbers(),
            (column, Some(zone)) => column.to_numbers().and_then(|instants| local_times(instants, zone)),
        };
        let Some(numbers) = numbers else { return Ok(None) };
        if self.expr.is::<expressions::Column>() {
            return Ok(Some(Column::Numbers(numbers)));
        }
        let Numbers { ref kind, least, greatest, .. } = numbers;
        if self.grain.is_period() && !self.grain.are_alike(kind, least, greatest) {
            return self.by_calendar(&numbers, memos);
        }
        let Bins { shift, width: length } = (self.bins.filter(|_| Bins::hold(least, greatest)))
            .unwrap_or(Bins { shift: 0, width: self.grain.length(kind).unwrap_or(1) });
        let (period, start) = (
            |value: i64| (value + shift).div_euclid(length),
            |period: i64| period.wrapping_mul(length) - shift,
        );
        // All times of one period have one name, so that its result is found again.
        let one_period = self.grain.period_of(kind, least).filter(|_| self.grain.is_period());
        let first = one_period.and_then(|it| self.grain.start_of(kind, it)).map_or(period(least), period);
        let last = if self.grain.are_alike(kind, least, greatest) { first } else { period(greatest) };
        if last.abs_diff(first) >= chunk.rows as u64 / 2 {
            return Ok(None);
        }
        let entries =
            || entries_like(&numbers, (first..=last).map(|it| if it == first { least } else { start(it) }));
        let codes = || periods(&numbers, start(first), length, (last - first) as u32);
        self.coded((Vec::new(), [first, last]), entries, codes, (kind, &numbers.nulls, chunk.rows), memos)
    }

    fn by_calendar(&self, times: &Numbers, memos: &mut Memos) -> Result<Option<Column>> {
        let (Numbers { kind, least, greatest, nulls, .. }, grain, rows) = (times, self.grain, times.rows());
        let [Some(low), Some(high), Some(length)] =
            [grain.period_of(kind, *least), grain.period_of(kind, *greatest), grain.length(kind)]
        else {
            return Ok(None);
        };
        let [first_day, last_day] = [least, greatest].map(|time| time.div_euclid(length));
        let (days, is_by_day) = (last_day.abs_diff(first_day) as usize + 1, grain >= Grain::Month);
        let is_quick = !is_by_day || days <= (8 * rows).min(u16::MAX.into());
        let calendar = &mut memos.of(self).calendar;
        let Some((first, entries)) =
            is_quick.then(|| calendar.covering((grain, kind), low..=high, rows)).flatten()
        else {
            return Ok(None);
        };
        let codes = || {
            if !is_by_day {
                return periods(times, first * length, length, (high - first) as u32);
            }
            // Months and years differ in length, so a row's is found by way of its day.
            let mut of_day = Vec::with_capacity(days);
            for period in low..=high {
                let end = if period == high { last_day + 1 } else { grain.first_day_of(period + 1) };
                of_day.resize((end - first_day) as usize, (period - first) as u32);
            }
            let (days, of_day) = (periods(times, first_day * length, length, days as u32 - 1), &of_day[..]);
            days.map(move |day| of_day.get(day as usize).copied().unwrap_or(0) as u16).into()
        };
        let name = (vec![Arc::downgrade(&entries)], [0, entries.len() as i64 - 1]);
        self.coded(name, || vec![entries.clone()], codes, (kind, nulls, rows), memos)
    }

    fn by_step(&self, numbers: &Numbers, steps: &[i64], memos: &mut Memos) -> Result<Option<Column>> {
        let entries = || entries_like(numbers, [steps[0].saturating_sub(1)].iter().chain(steps).copied());
        let codes = || {
            let (first, base) = (steps.partition_point(|step| *step <= numbers.least), numbers.base);
            let mut codes = vec![first as u8; numbers.rows()];
            for &step in steps[first..].iter().take_while(|step| **step <= numbers.greatest) {
                numbers.offsets.update(&mut codes, move |code, offset| {
                    code.wrapping_add((base.wrapping_add_unsigned(offset) >= step).into())
                });
            }
            codes.into()
        };
        let name = (Vec::new(), [0, steps.len() as i64]);
        self.coded(name, entries, codes, (&numbers.kind, &numbers.nulls, numbers.rows()), memos)
    }

    /// A combination's code has a digit for each column. A column's greatest digit stands for NULL.
    fn by_combination(&self, chunk: &Chunk, memos: &mut Memos) -> Result<Option<Column>> {
        let (mut digits, mut count) = (Vec::new(), 1);
        for at in &self.columns {
            let Column::Coded(coded) = &chunk.columns[*at] else { return Ok(None) };
            digits.push((coded, count as u32));
            count *= coded.entries.len() + 1;
            if count > COMBINATIONS_MAX {
                return Ok(None);
            }
        }
        let in_each = |&(Coded { entries, .. }, weight): &(&Coded, u32)| {
            let null = entries.len() as u32;
            let own = (0..count as u32).map(|code| Some(code / weight % (null + 1)).filter(|it| *it < null));
            take(entries, &UInt32Array::from_iter(own), None).expect("each digit has an entry")
        };
        let codes = || {
            let mut all = vec![0u32; chunk.rows];
            for &(Coded { codes, entries, nulls }, weight) in &digits {
                let mut own = codes.map(move |code| (code as u32).wrapping_mul(weight));
                if let Some(nulls) = nulls {
                    bits::fill_others(&mut own, nulls.inner(), entries.len() as u32 * weight);
                }
                Offsets::from(own).update(&mut all, |code, own| code.wrapping_add(own as u32));
            }
            all.into()
        };
        let name =
            (digits.iter().map(|(it, _)| Arc::downgrade(&it.entries)).collect(), [0, count as i64 - 1]);
        let entries = || digits.iter().map(in_each).collect();
        self.coded(name, entries, codes, (&DataType::Null, &None, chunk.rows), memos)
    }

    fn coded(
        &self,
        name: Name,
        entries: impl FnOnce() -> Vec<ArrayRef>,
        codes: impl FnOnce() -> Offsets,
        (kind, nulls, rows): (&DataType, &Option<arrow::buffer::NullBuffer>, usize),
        memos: &mut Memos,
    ) -> Result<Option<Column>> {
        let memo = memos.all.entry(self.address()).or_default();
        let address = |entries: &Weak<dyn Array>| entries.as_ptr().addr();
        let count = (name.1[1] - name.1[0] + 1) as usize;
        if name.1 != memo.entries.1 || name.0.iter().map(address).ne(memo.entries.0.iter().map(address)) {
            memos.bytes -= std::mem::take(&mut memo.bytes);
            memo.results = memo.earlier.get(&name.1).filter(|_| name.0.is_empty()).cloned();
            (memo.entries, memo.rows, memo.with_null) = (name, 0, None);
        }
        memo.rows += rows;
        if memo.has_failed || memo.rows < count {
            return Ok(None);
        }
        let nulls = nulls.clone().filter(|nulls| nulls.null_count() > 0);
        if memo.results.is_none() {
            memo.results = self.results(entries())?;
            memo.bytes = memo.results.as_ref().map_or(0, |results| 2 * results.get_buffer_memory_size());
            memos.bytes += memo.bytes;
            if let ((dictionaries, periods), Some(results)) = (&memo.entries, &memo.results)
                && dictionaries.is_empty()
                && let bytes = results.get_array_memory_size()
                && memo.earlier_bytes + bytes <= EARLIER_BYTES_MAX
            {
                memo.earlier.insert(*periods, results.clone());
                (memo.earlier_bytes, memos.bytes) = (memo.earlier_bytes + bytes, memos.bytes + bytes);
            }
        }
        if nulls.is_some() && memo.of_null.is_none() {
            memo.of_null = self.results(vec![new_null_array(kind, 1)])?;
        }
        let coded = match (memo.results.clone(), nulls, &memo.of_null) {
            (None, ..) | (_, Some(_), None) => None,
            (Some(results), Some(nulls), Some(of_null)) if of_null.is_valid(0) => {
                let entries = memo.with_null.take().map_or_else(|| concat(&[&results, of_null]), Ok)?;
                let last = Numbers::constant(DataType::Int64, count as i64, rows);
                let codes = Numbers { base: 0, offsets: codes(), least: 0, ..last.clone() };
                let codes = choose(nulls.inner(), codes, last).offsets;
                Some(Coded { codes, entries: memo.with_null.insert(entries).clone(), nulls: None })
            }
            (Some(entries), nulls, _) => Some(Coded { codes: codes(), entries, nulls }),
        };
        memo.has_failed = coded.is_none();
        if memos.bytes > MEMOS_BYTES_MAX {
            let Memo { bytes, earlier_bytes, .. } = std::mem::take(memo);
            memos.bytes -= bytes + earlier_bytes;
        }
        Ok(coded.map(Column::Coded))
    }

    /// `None` if it fails for any, or gives values that are too long to repeat.
    fn results(&self, entries: Vec<ArrayRef>) -> Result<Option<ArrayRef>> {
        let count = entries[0].len();
        match evaluate_over(&self.expr, self.columns.iter().copied().zip(entries), count) {
            Err(cause) if matches!(code_of(&cause), Some(Code::Cancelled | Code::Busy)) => Err(cause),
            results => Ok(results.ok().filter(|results| sizes::widest_bytes(results) <= SHORT_BYTES_MAX)),
        }
    }
}

/// The entries of one column, which has the type of `column`.
fn entries_like(column: &Numbers, values: impl Iterator<Item = i64>) -> Vec<ArrayRef> {
    let (kind, offsets) = (column.kind.clone(), Vec::from_iter(values.map(|value| value as u64)).into());
    vec![Numbers { kind, base: 0, offsets, least: i64::MIN, greatest: i64::MAX, nulls: None }.to_arrow()]
}

/// Each row's period, counted from `start`. None is past `last`, not even a NULL's.
fn periods(numbers: &Numbers, start: i64, length: i64, last: u32) -> Offsets {
    /// A float of this size has a whole number in its low bits.
    const WHOLE: f64 = (1u64 << 52) as f64;
    let passed = move |value: i64| value.wrapping_sub(start) as u64;
    if last == 0 {
        Offsets::zeros(numbers.rows())
    } else if length == 1 {
        numbers.map(move |value| (passed(value) as u32).min(last)).into()
    } else if passed(numbers.greatest) < 1 << 48 {
        // No processor divides vectors of integers. The middle of a microsecond is further from a period's end than
        // floats of this size can err.
        let inverse = 1.0 / length as f64;
        let middle = move |value| f64::from_bits(WHOLE.to_bits() | passed(value)) - (WHOLE - 0.5);
        numbers
            .map(move |value| ((middle(value) * inverse - 0.5 + 1.5 * WHOLE).to_bits() as u32).min(last))
            .into()
    } else {
        Vec::from_iter(numbers.values().into_iter().map(|it| ((passed(it) / length as u64) as u32).min(last)))
            .into()
    }
}

/// If `expr` reads its column only `AT TIME ZONE` one zone: the same over the local time itself, and that zone.
fn of_local_time(expr: &Expr, schema: &Schema) -> Result<Option<(Expr, Zone)>> {
    let local = |part: &Expr| {
        let call =
            bare(part).downcast_ref::<ScalarFunctionExpr>().filter(|call| call.name() == AT_ZONE.name)?;
        let [zone, instant] = call.args() else { return None };
        instant.data_type(schema).ok().filter(|kind| is_instant(kind) && is_timestamp(kind))?;
        let column = instant.downcast_ref::<CastExpr>().map_or(instant, CastExpr::expr);
        column.is::<expressions::Column>().then_some((text(zone)?.to_owned(), column.clone()))
    };
    let mut zones = Vec::new();
    let rewritten = expr.clone().transform_down(|part| {
        let Some((zone, column)) = local(&part) else {
            zones.extend(part.is::<expressions::Column>().then_some(None));
            return Ok(Transformed::no(part));
        };
        zones.push(Some(zone));
        Ok(Transformed::new(column, true, TreeNodeRecursion::Jump))
    })?;
    zones.dedup();
    let [Some(zone)] = &zones[..] else { return Ok(None) };
    Ok(Zone::named(zone).ok().map(|zone| (rewritten.data, zone)))
}

/// It asks the zone about each day of the range, and not about each row. No zone changes its clocks twice in a day.
fn local_times(instants: Numbers, zone: &Zone) -> Option<Numbers> {
    const CHANGES_MAX: usize = 16;
    let Numbers { least, greatest, .. } = instants;
    if greatest.abs_diff(least) / DAY_US as u64 >= instants.rows() as u64 / 2 {
        return None;
    }
    let east_us = |instant| zone.east_s(instant) * SECOND_US;
    // From each of these instants on, the clocks are so far ahead.
    let (mut spans, mut before) = (vec![(least, east_us(least))], least);
    while before < greatest {
        let (mut after, east) = (before.saturating_add(DAY_US).min(greatest), spans[spans.len() - 1].1);
        if east_us(after) != east {
            while after - before > 1 {
                let middle = before.midpoint(after);
                *(if east_us(middle) == east { &mut before } else { &mut after }) = middle;
            }
            spans.push((after, east_us(after)));
        }
        before = after;
    }
    let easts = || spans.iter().map(|(_, east)| *east);
    let (least, greatest) = (least.checked_add(easts().min()?)?, greatest.checked_add(easts().max()?)?);
    let (mut offsets, base) = (instants.offsets, instants.base);
    if spans.len() > CHANGES_MAX {
        return None;
    } else if spans.len() > 1 {
        let mut moved = offsets.map(|offset| offset);
        for pair in spans.windows(2) {
            let (from, step) = (pair[1].0, pair[1].1 - pair[0].1);
            offsets.update(&mut moved, move |moved, offset| {
                moved.wrapping_add_signed(if base.wrapping_add_unsigned(offset) >= from { step } else { 0 })
            });
        }
        offsets = moved.into();
    }
    let (kind, base) = (ColumnType::Timestamp.arrow(), base.wrapping_add(spans[0].1));
    Some(Numbers { kind, base, offsets, least, greatest, nulls: instants.nulls })
}
