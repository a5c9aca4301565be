//! How often each value occurs in a group, and percentiles from that. It takes room by the distinct values, and not by
//! the rows as a list of them does.
//!
//! Its state and its result are the same bytes: *pairs*, each a value's distance from the one before and a
//! count. A value is held as an integer that is ordered as it is. The pairs may be in any order and may repeat a value,
//! so merging only appends them, until they have grown enough to be worth sorting. A result is sorted, so that each of
//! several percentiles takes one pass.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, BooleanArray, Float32Array, Float64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float32Type, Float64Type};
use berth_columns::{Numbers, bits};
use datafusion::common::plan_err;
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::distributions::{between, fraction, position_of};
use super::groups::{binary_column, counted_rows, each_alone};
use super::tally::{Pairs, Tally};
use crate::bounds::meter;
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
    /// Of rows that have yet to reach those.
    tally: Tally,
}

#[derive(Debug, Default)]
struct Counts {
    uncounted: Vec<i64>,
    bytes: Vec<u8>,
    /// The value that `bytes` end with.
    last: i64,
    pairs: usize,
    is_unsorted: bool,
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
        let pairs = || pairs_in(bytes.unwrap_or_default());
        meter::check()?;
        let rows = pairs().try_fold(0u64, |rows, (_, count)| rows.checked_add(count));
        let Some(last) = rows.and_then(|rows| rows.checked_sub(1)) else { continue };
        let (place, is_descending) =
            (place(fraction(arguments, row)?, last as usize + 1), arguments[1].as_boolean().value(row));
        let positions = [place.floor(), place.ceil()].map(|at| (at as u64).min(last));
        let [first, second] =
            positions.map(|position| if is_descending { last - position } else { position });
        let (mut pairs, mut found, mut end) = (pairs(), None, 0);
        let mut value_at = |position: u64| {
            while end <= position
                && let Some((value, count)) = pairs.next()
            {
                (found, end) = (Some(value), end + count);
            }
            found
        };
        let (low, high) = (value_at(first.min(second)), value_at(first.max(second)));
        (before[row], after[row]) = if is_descending { (high, low) } else { (low, high) };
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

/// A pair begins with a byte. Its low half says how many bytes the distance has. Its high half is a count of under 8, or else
/// 7 more than the bytes that the count has. Varints would take a branch for every byte.
#[inline(always)]
fn lengths_of(first: u8) -> (usize, usize) {
    (usize::from(first & 15), usize::from(first >> 4).saturating_sub(7))
}

pub(super) fn pairs_in(mut bytes: &[u8]) -> impl Iterator<Item = (i64, u64)> {
    let mut value = 0i64;
    let take = |bytes: &mut &[u8], length: usize| {
        let short = || bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
        let word = bytes.first_chunk().map_or_else(short, |eight| u64::from_le_bytes(*eight));
        bytes.split_off(..length).map(|_| word & !u64::MAX.unbounded_shl(8 * length as u32))
    };
    std::iter::from_fn(move || {
        let first = *bytes.split_off_first()?;
        let (distance_bytes, count_bytes) = lengths_of(first);
        value = value.wrapping_add_unsigned(take(&mut bytes, distance_bytes)?);
        Some((value, if count_bytes == 0 { (first >> 4).into() } else { take(&mut bytes, count_bytes)? }))
    })
}

fn all_pairs(bytes: &[u8]) -> Result<Vec<(i64, u64)>> {
    let next = |at: &usize| bytes.get(*at).map(|first| lengths_of(*first)).map(|(a, b)| at + 1 + a + b);
    let count = std::iter::successors(Some(0), next).count() - 1;
    // A sort takes as much room again.
    meter::admit(count * size_of::<(i64, u64)>() * 2, count as f64)?;
    let mut pairs = Vec::with_capacity(count);
    pairs.extend(pairs_in(bytes));
    Ok(pairs)
}

/// By the digits of each one's `value` if those are few, as they are of integers and of money, and else `by_comparing`.
fn sort<T: Copy + Default>(items: &mut Vec<T>, value: impl Fn(&T) -> i64, by_comparing: fn(&mut [T])) {
    const DIGIT_BITS: usize = 11;
    let (least, greatest) =
        items.iter().map(&value).fold((i64::MAX, i64::MIN), |(low, high), it| (low.min(it), high.max(it)));
    let bits = (u64::BITS - greatest.abs_diff(least).leading_zeros()) as usize;
    if items.len() < 1 << DIGIT_BITS || bits > 3 * DIGIT_BITS {
        return by_comparing(items);
    }
    let mut sorted = vec![T::default(); items.len()];
    for shift in (0..bits).step_by(DIGIT_BITS) {
        let digit = |item: &T| (value(item).wrapping_sub(least) as usize >> shift) % (1 << DIGIT_BITS);
        let mut next = [0usize; 1 << DIGIT_BITS];
        items.iter().for_each(|item| next[digit(item)] += 1);
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for item in items.iter() {
            sorted[next[digit(item)]] = *item;
            next[digit(item)] += 1;
        }
        std::mem::swap(items, &mut sorted);
    }
}

impl Counts {
    fn heap_bytes(&self) -> usize {
        self.uncounted.capacity() * size_of::<i64>() + self.bytes.capacity()
    }

    fn append(&mut self, pairs: impl Iterator<Item = (i64, u64)>) {
        const PAIR_BYTES_MAX: usize = 17;
        let bytes_of = |number: u64| 8u8.wrapping_sub(number.leading_zeros() as u8 / 8);
        let (mut room, mut used, mut added) = ([0; 256 + PAIR_BYTES_MAX], 0, 0usize);
        let (mut last, mut floor, mut descends) =
            (self.last, if self.pairs > 0 { self.last } else { i64::MIN }, false);
        for (value, count) in pairs {
            if used >= 256 {
                self.bytes.extend_from_slice(&room[..std::mem::take(&mut used)]);
            }
            let distance = value.wrapping_sub(last) as u64;
            let first = bytes_of(distance)
                | if count < 8 { count as u8 } else { bytes_of(count).wrapping_add(7) } << 4;
            let ((distance_bytes, count_bytes), own) =
                (lengths_of(first), &mut room[used..][..PAIR_BYTES_MAX]);
            // Whole words are written, and the next one overwrites what is too much.
            own[0] = first;
            own[1..9].copy_from_slice(&distance.to_le_bytes());
            own[1 + distance_bytes..][..8].copy_from_slice(&count.to_le_bytes());
            (used, added) = (used + 1 + distance_bytes + count_bytes, added.wrapping_add(1));
            (last, floor, descends) = (value, value, descends | (value < floor));
        }
        self.bytes.extend_from_slice(&room[..used]);
        (self.last, self.pairs, self.is_unsorted) = (last, self.pairs + added, self.is_unsorted | descends);
    }

    fn settle(&mut self) -> Result<()> {
        let mut values = std::mem::take(&mut self.uncounted);
        if let Some(pairs) = tallied(values.iter().map(|value| (*value, 1))) {
            self.append(pairs);
        } else {
            sort(&mut values, |value| *value, <[_]>::sort_unstable);
            self.append(values.chunk_by(i64::eq).map(|same| (same[0], same.len() as u64)));
        }
        if self.sorted_pairs == 0 {
            self.sorted_pairs = self.pairs;
        } else if self.pairs > UNSORTED_PAIRS_MIN + 4 * self.sorted_pairs {
            self.sort_pairs()?;
        }
        Ok(())
    }

    /// For a state, which may be kept and merged many times. Only if that takes no sort.
    fn shorten(&mut self) -> Result<()> {
        let values = || pairs_in(&self.bytes).map(|(value, _)| value);
        let is_near = |value: i64| value.abs_diff(self.last) < self.pairs as u64 / 2;
        if self.is_unsorted && values().all(is_near) { self.sort_pairs() } else { Ok(()) }
    }

    fn sort_pairs(&mut self) -> Result<()> {
        if !self.is_unsorted {
            return Ok(());
        }
        let mut pairs = all_pairs(&std::mem::take(self).bytes)?;
        if let Some(pairs) = tallied(pairs.iter().copied()) {
            self.append(pairs);
        } else {
            // A stable sort finds the runs that are sorted already.
            sort(&mut pairs, |(value, _)| *value, |pairs| pairs.sort_by_key(|(value, _)| *value));
            let total = |same: &[(i64, u64)]| (same[0].0, same.iter().map(|(_, count)| count).sum());
            self.append(pairs.chunk_by(|a, b| a.0 == b.0).map(total));
        }
        self.sorted_pairs = self.pairs;
        Ok(())
    }
}

/// Each value once, in order, by way of a table of their range. `None` if that would be mostly empty.
fn tallied<P: ExactSizeIterator<Item = (i64, u64)> + Clone>(
    pairs: P,
) -> Option<std::vec::IntoIter<(i64, u64)>> {
    let ends = |(low, high): (i64, i64), (value, _)| (low.min(value), high.max(value));
    let (least, greatest) = pairs.clone().fold((i64::MAX, i64::MIN), ends);
    let span = Some(greatest.abs_diff(least)).filter(|span| *span < 2 * pairs.len() as u64)?;
    let mut counts = vec![0u64; span as usize + 1];
    pairs.for_each(|(value, count)| counts[value.wrapping_sub(least) as usize] += count);
    Some(Vec::from_iter((least..=greatest).zip(counts).filter(|(_, count)| *count > 0)).into_iter())
}

fn appender(all: &mut [Counts], heap_bytes: &mut usize) -> impl FnMut(usize, Pairs) {
    |group, pairs| {
        let before = all[group].heap_bytes();
        all[group].append(pairs);
        *heap_bytes += all[group].heap_bytes() - before;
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

    fn take(&mut self, emit: EmitTo, finish: fn(&mut Counts) -> Result<()>) -> Result<ArrayRef> {
        let counts =
            self.first(if let EmitTo::First(count) = emit { count } else { self.all.len() }, finish)?;
        self.heap_bytes -= emit.take_needed(&mut self.all).iter().map(Counts::heap_bytes).sum::<usize>();
        Ok(counts)
    }

    fn first(&mut self, count: usize, finish: fn(&mut Counts) -> Result<()>) -> Result<ArrayRef> {
        self.tally.drain(appender(&mut self.all, &mut self.heap_bytes));
        (0..count).try_for_each(|group| {
            self.change(group, |counts| counts.settle().and_then(|()| finish(counts)))
        })?;
        let each = self.all[..count].iter().map(|counts| &counts.bytes);
        binary_column(each, "these percentiles are of too many different values")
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
        let values = integers_of(&columns[0])?;
        let wanted = bits::bytes(&counted_rows(columns, filter));
        let append = appender(&mut self.all, &mut self.heap_bytes);
        if self.tally.add((&values, &wanted), (groups, count), append).is_some() {
            return Ok(());
        }
        for ((value, group), wanted) in values.into_iter().zip(groups).zip(wanted) {
            let uncounted = &mut self.all[*group].uncounted;
            if wanted == 0 {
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
        self.take(emit, Counts::sort_pairs)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.take(emit, Counts::shorten)?])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        each_alone(Groups::default(), columns, filter)
    }

    fn size(&self) -> usize {
        self.all.capacity() * size_of::<Counts>() + self.heap_bytes + self.tally.bytes()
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
        ScalarValue::try_from_array(&self.first(1, Counts::sort_pairs)?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::try_from_array(&self.first(1, Counts::shorten)?, 0)?])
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
        Ok(Box::new(Groups { all: vec![Counts::default()], ..Groups::default() }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::<Groups>::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pairs_of_every_length_are_read_as_they_were_written() {
        let sizes = || (0..64).flat_map(|bits| [(1u64 << bits) - 1, 1 << bits]);
        let pairs = Vec::from_iter(sizes().flat_map(|count| sizes().map(move |value| (value as i64, count))));
        for length in [1, 2, 127, 2000, pairs.len()] {
            let mut counts = Counts::default();
            counts.append(pairs[..length].iter().copied());
            assert_eq!(all_pairs(&counts.bytes).unwrap(), pairs[..length]);
        }
    }
}
