//! How often each value occurs in a group, and percentiles from that. It takes room by the distinct values, and not by
//! the rows as a list of them does.
//!
//! Its state and its result are the same bytes: pairs of varints, each a value's distance from the one before and a
//! count. A value is held as an integer that is ordered as it is. The pairs may be in any order and may repeat a value,
//! so merging only appends them, until they have grown enough to be worth sorting.

use std::sync::{Arc, LazyLock};

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder, BooleanArray, Float32Array, Float64Array,
};
use arrow::datatypes::{DataType, Field, FieldRef, Float32Type, Float64Type};
use berth_columns::Numbers;
use berth_types::Code;
use datafusion::common::plan_err;
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::distributions::{between, fraction, position_of};
use crate::bounds::meter;
use crate::error::wrap;
use crate::functions::number::casts::convert;
use crate::functions::scalar::Scalar;

pub static COUNTS_BY_VALUE: LazyLock<Arc<AggregateUDF>> =
    LazyLock::new(|| Arc::new(CountsByValue(Signature::any(1, Volatility::Immutable)).into()));

/// Takes the counts, whether the order is descending, the fraction, and a NULL of the values' type.
pub const PERCENTILE: Scalar = Scalar {
    name: "counted_percentile_disc",
    takes: |kinds| {
        matches!(kinds, [DataType::Binary, DataType::Boolean, DataType::Float64, kind] if can_count(kind))
            .then(|| kinds.to_vec())
    },
    gives: |kinds| kinds[3].clone(),
    compute: |arguments| {
        let at = |fraction, rows| position_of(fraction, rows) as f64;
        deciding(arguments, at).map(|(values, ..)| values)
    },
};

pub const INTERPOLATE: Scalar = Scalar {
    name: "counted_percentile_cont",
    takes: |kinds| (PERCENTILE.takes)(kinds).filter(|kinds| kinds[3].is_numeric()),
    gives: |_| DataType::Float64,
    compute: |arguments| {
        let (before, after, parts) = deciding(arguments, |fraction, rows| fraction * (rows - 1) as f64)?;
        let [before, after] = [convert(&before, &DataType::Float64)?, convert(&after, &DataType::Float64)?];
        let ends = before.as_primitive::<Float64Type>().iter().zip(after.as_primitive::<Float64Type>());
        let each = ends.zip(parts).map(|((before, after), part)| Some(between(before?, after?, part)));
        Ok(Arc::new(Float64Array::from_iter(each)))
    },
};

/// Of one group. So many are sorted within a core's cache.
const UNCOUNTED_MAX: usize = 1 << 16;
const UNSORTED_PAIRS_MIN: usize = 1 << 14;

#[derive(Debug, PartialEq, Eq, Hash)]
struct CountsByValue(Signature);

/// As an [`Accumulator`] it has one group.
#[derive(Debug, Default)]
struct Groups {
    all: Vec<Counts>,
    heap_bytes: usize,
}

#[derive(Debug, Default)]
struct Counts {
    uncounted: Vec<i64>,
    bytes: Vec<u8>,
    /// The value that `bytes` end with.
    last: i64,
    pairs: usize,
    /// How many there were when they were last sorted.
    sorted_pairs: usize,
}

pub fn can_count(kind: &DataType) -> bool {
    match kind {
        DataType::Decimal128(digits, scale) => *digits <= 18 && *scale >= 0,
        _ => Numbers::holds(kind) || matches!(kind, DataType::Float32 | DataType::Float64),
    }
}

/// From a float's bits to an integer that is ordered as the float is, and back.
#[inline(always)]
pub fn in_order(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

fn integers_of(values: &ArrayRef) -> Result<Vec<i64>> {
    let of_float = |float: f64| in_order(float.to_bits() as i64);
    Ok(match values.data_type() {
        DataType::Float64 => {
            values.as_primitive::<Float64Type>().values().iter().map(|it| of_float(*it)).collect()
        }
        DataType::Float32 => {
            values.as_primitive::<Float32Type>().values().iter().map(|it| of_float((*it).into())).collect()
        }
        DataType::Decimal128(..) => values
            .as_primitive::<arrow::datatypes::Decimal128Type>()
            .values()
            .iter()
            .map(|it| *it as i64)
            .collect(),
        other => {
            return Numbers::of(values)
                .map_or_else(|| plan_err!("{other} is not counted"), |it| Ok(it.values()));
        }
    })
}

fn array_of(integers: Vec<Option<i64>>, kind: &DataType) -> ArrayRef {
    let floats = integers.iter().map(|integer| integer.map(|it| f64::from_bits(in_order(it) as u64)));
    match kind {
        DataType::Float64 => Arc::new(Float64Array::from_iter(floats)),
        DataType::Float32 => Arc::new(Float32Array::from_iter(floats.map(|float| float.map(|it| it as f32)))),
        _ => {
            let offsets = Vec::from_iter(integers.iter().map(|integer| integer.unwrap_or(0) as u64)).into();
            let nulls = Some(integers.iter().map(Option::is_some).collect());
            Numbers { kind: kind.clone(), base: 0, offsets, least: i64::MIN, greatest: i64::MAX, nulls }
                .to_arrow()
        }
    }
}

/// For each row, the values on both sides of a `place` among so many, and how far it lies past the first.
fn deciding(arguments: &[ArrayRef], place: fn(f64, usize) -> f64) -> Result<(ArrayRef, ArrayRef, Vec<f64>)> {
    let (counts, kind) = (arguments[0].as_binary::<i32>(), arguments[3].data_type());
    let (mut before, mut after, mut parts) =
        (vec![None; counts.len()], vec![None; counts.len()], vec![0.0; counts.len()]);
    for (row, bytes) in counts.iter().enumerate() {
        let mut pairs = all_pairs(bytes.unwrap_or_default())?;
        let rows = pairs.iter().try_fold(0u64, |rows, (_, count)| rows.checked_add(*count));
        let Some(last) = rows.and_then(|rows| rows.checked_sub(1)) else { continue };
        let (place, is_descending) =
            (place(fraction(arguments, row)?, last as usize + 1), arguments[1].as_boolean().value(row));
        [before[row], after[row]] = [place.floor(), place.ceil()].map(|at| {
            let position = (at as u64).min(last);
            Some(value_at(&mut pairs, if is_descending { last - position } else { position }))
        });
        parts[row] = place.fract();
    }
    Ok((array_of(before, kind), array_of(after, kind), parts))
}

/// Each row's counts less those in `removed`. `None` if that has a value more often.
pub fn without(counts: &ArrayRef, removed: &ArrayRef) -> Result<Option<ArrayRef>> {
    let mut all = BinaryBuilder::new();
    for (own, removed) in counts.as_binary::<i32>().iter().zip(removed.as_binary::<i32>()) {
        let Some(removed) = removed else {
            all.append_option(own);
            continue;
        };
        let mut pairs = all_pairs(own.unwrap_or_default())?;
        pairs.extend(pairs_in(removed).map(|(value, count)| (value, count.wrapping_neg())));
        pairs.sort_by_key(|(value, _)| *value);
        let mut left = Counts::default();
        for same in pairs.chunk_by(|a, b| a.0 == b.0) {
            let Ok(count) = u64::try_from(same.iter().map(|(_, count)| *count as i64).sum::<i64>()) else {
                return Ok(None);
            };
            left.append((count > 0).then_some((same[0].0, count)).into_iter());
        }
        all.append_value(left.bytes);
    }
    Ok(Some(Arc::new(all.finish())))
}

/// Without sorting them all.
fn value_at(mut pairs: &mut [(i64, u64)], mut position: u64) -> i64 {
    loop {
        let (less, &mut (value, count), greater) =
            pairs.select_nth_unstable_by_key(pairs.len() / 2, |pair| pair.0);
        match position.checked_sub(less.iter().map(|(_, count)| count).sum()) {
            None => pairs = less,
            Some(past) if past < count => return value,
            Some(past) => (pairs, position) = (greater, past - count),
        }
    }
}

fn pairs_in(mut bytes: &[u8]) -> impl Iterator<Item = (i64, u64)> {
    let mut value = 0i64;
    std::iter::from_fn(move || {
        let ((distance, count), rest) = postcard::take_from_bytes::<(u64, u64)>(bytes).ok()?;
        (value, bytes) = (value.wrapping_add_unsigned(distance), rest);
        Some((value, count))
    })
}

fn all_pairs(bytes: &[u8]) -> Result<Vec<(i64, u64)>> {
    // Only a varint's last byte lacks the top bit. A sort takes half as much room again.
    let count = bytes.iter().filter(|byte| **byte < 0x80).count() / 2;
    meter::admit(count * size_of::<(i64, u64)>() * 3 / 2, count as f64)?;
    let mut pairs = Vec::with_capacity(count);
    pairs.extend(pairs_in(bytes));
    Ok(pairs)
}

/// By their digits if those are few, as they are of integers and of money.
fn sort(values: &mut Vec<i64>) {
    const DIGIT_BITS: usize = 11;
    let (least, greatest) =
        values.iter().fold((i64::MAX, i64::MIN), |(low, high), it| (low.min(*it), high.max(*it)));
    let bits = (u64::BITS - greatest.abs_diff(least).leading_zeros()) as usize;
    if values.len() < 1 << DIGIT_BITS || bits > 3 * DIGIT_BITS {
        return values.sort_unstable();
    }
    let mut sorted = vec![0; values.len()];
    for shift in (0..bits).step_by(DIGIT_BITS) {
        let digit = |value: i64| (value.wrapping_sub(least) as usize >> shift) % (1 << DIGIT_BITS);
        let mut next = [0usize; 1 << DIGIT_BITS];
        values.iter().for_each(|value| next[digit(*value)] += 1);
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for value in values.iter() {
            sorted[next[digit(*value)]] = *value;
            next[digit(*value)] += 1;
        }
        std::mem::swap(values, &mut sorted);
    }
}

impl Counts {
    fn heap_bytes(&self) -> usize {
        self.uncounted.capacity() * size_of::<i64>() + self.bytes.capacity()
    }

    fn append(&mut self, pairs: impl Iterator<Item = (i64, u64)>) {
        for (value, count) in pairs {
            let (distance, mut room) =
                (value.wrapping_sub(std::mem::replace(&mut self.last, value)) as u64, [0; 20]);
            self.bytes.extend_from_slice(
                postcard::to_slice(&(distance, count), &mut room).expect("two varints fit"),
            );
            self.pairs += 1;
        }
    }

    fn settle(&mut self) -> Result<()> {
        let mut values = std::mem::take(&mut self.uncounted);
        sort(&mut values);
        self.append(values.chunk_by(i64::eq).map(|same| (same[0], same.len() as u64)));
        if self.sorted_pairs == 0 {
            self.sorted_pairs = self.pairs;
        } else if self.pairs > UNSORTED_PAIRS_MIN + 4 * self.sorted_pairs {
            let mut pairs = all_pairs(&std::mem::take(self).bytes)?;
            // This sort finds the runs that are sorted already.
            pairs.sort_by_key(|(value, _)| *value);
            let total = |same: &[(i64, u64)]| (same[0].0, same.iter().map(|(_, count)| count).sum());
            self.append(pairs.chunk_by(|a, b| a.0 == b.0).map(total));
            self.sorted_pairs = self.pairs;
        }
        Ok(())
    }
}

impl Groups {
    #[inline]
    fn change(&mut self, group: usize, change: impl FnOnce(&mut Counts) -> Result<()>) -> Result<()> {
        let counts = &mut self.all[group];
        self.heap_bytes -= counts.heap_bytes();
        let changed = change(counts);
        self.heap_bytes += counts.heap_bytes();
        changed
    }

    fn first(&mut self, count: usize) -> Result<ArrayRef> {
        (0..count).try_for_each(|group| self.change(group, Counts::settle))?;
        let each = self.all[..count].iter().map(|counts| &counts.bytes);
        if each.clone().map(Vec::len).sum::<usize>() > i32::MAX as usize {
            return Err(wrap(Code::OutOfMemory.error("these percentiles are of too many different values")));
        }
        Ok(Arc::new(BinaryArray::from_iter_values(each)))
    }
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.all.resize_with(count, Counts::default);
        let nulls = columns[0].nulls();
        for (row, (value, group)) in integers_of(&columns[0])?.into_iter().zip(groups).enumerate() {
            let uncounted = &mut self.all[*group].uncounted;
            if nulls.is_some_and(|it| it.is_null(row))
                || filter.is_some_and(|it| it.is_null(row) || !it.value(row))
            {
                continue;
            } else if uncounted.len() < uncounted.capacity() {
                uncounted.push(value);
                continue;
            }
            self.change(*group, |counts| {
                (counts.uncounted.len() >= UNCOUNTED_MAX).then(|| counts.settle()).transpose()?;
                counts.uncounted.push(value);
                Ok(())
            })?;
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.all.resize_with(count, Counts::default);
        states[0].as_binary::<i32>().iter().zip(groups).try_for_each(|(bytes, group)| {
            self.change(*group, |counts| {
                counts.append(pairs_in(bytes.unwrap_or_default()));
                counts.settle()
            })
        })
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let counts = self.first(if let EmitTo::First(count) = emit { count } else { self.all.len() })?;
        self.heap_bytes -= emit.take_needed(&mut self.all).iter().map(Counts::heap_bytes).sum::<usize>();
        Ok(counts)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![GroupsAccumulator::evaluate(self, emit)?])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (Groups::default(), Vec::from_iter(0..columns[0].len()));
        GroupsAccumulator::update_batch(&mut each, columns, &rows, filter, rows.len())?;
        GroupsAccumulator::state(&mut each, EmitTo::All)
    }

    fn size(&self) -> usize {
        self.all.capacity() * size_of::<Counts>() + self.heap_bytes
    }
}

impl Accumulator for Groups {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, columns, &vec![0; columns[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.first(1)?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![Accumulator::evaluate(self)?])
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}

impl AggregateUDFImpl for CountsByValue {
    fn name(&self) -> &str {
        "counts_by_value"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        if kinds.iter().all(can_count) {
            Ok(DataType::Binary)
        } else {
            plan_err!("{} is not counted", kinds[0])
        }
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(call.name, DataType::Binary, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Groups { all: vec![Counts::default()], heap_bytes: 0 }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::<Groups>::default())
    }
}
