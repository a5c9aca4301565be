//! Histograms and ranks. Percentiles and `mode` are lowered to these functions of an `array_agg`.
//!
//! Upstream gap: there is only `percentile_cont`, which interpolates to six places.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, Int32Array, IntervalMonthDayNanoArray, UInt32Array,
    make_comparator, new_empty_array, new_null_array,
};
use arrow::compute::{SortOptions, cast, concat, partition, sort_to_indices, take};
use arrow::datatypes::{
    ArrowNativeTypeOp, DataType, DurationMicrosecondType, Float64Type, Int32Type, IntervalMonthDayNanoType,
};
use berth_types::Code;
use datafusion::common::not_impl_err;
use datafusion::error::Result;

use crate::bounds::{meter, sizes, sorting};
use crate::error::wrap;
use crate::functions::datetime::intervals::{DURATION, IN_DAYS, INTERVAL, SPAN, is_interval, parts, scaled};
use crate::functions::keys::{Key, sortable};
use crate::functions::number::column::Numerics;
use crate::functions::number::numerics::is_numeric;
use crate::functions::scalar::Scalar;
use crate::numeric::Number;

/// Takes the values, whether their order is descending, and the fraction.
pub const PERCENTILE: Scalar = Scalar {
    name: "array_percentile_disc",
    takes: |kinds| match kinds {
        [list @ DataType::List(_), _, fraction] if fraction.is_numeric() || fraction.is_null() => {
            Some(vec![list.clone(), DataType::Boolean, DataType::Float64])
        }
        _ => None,
    },
    gives: item_type,
    compute: |arguments| {
        pick(arguments, sortable, |row, sorted| Ok(position_of(fraction(arguments, row)?, sorted.len())))
    },
};

/// Takes what [`PERCENTILE`] does, of numbers or intervals.
pub const INTERPOLATE: Scalar = Scalar {
    name: "array_percentile_cont",
    takes: |kinds| {
        let taken = (PERCENTILE.takes)(kinds)?;
        Some(item_type(&taken)).filter(|item| item.is_numeric() || is_interval(item)).and(Some(taken))
    },
    gives: |kinds| if is_interval(&item_type(kinds)) { INTERVAL } else { DataType::Float64 },
    compute: interpolate,
};

/// Takes the values, and whether their order is descending. Of equally common ones, the first wins.
pub const MODE: Scalar = Scalar {
    name: "array_mode",
    takes: |kinds| matches!(kinds, [DataType::List(_), _]).then(|| vec![kinds[0].clone(), DataType::Boolean]),
    gives: item_type,
    compute: |arguments| mode(arguments, sortable),
};

pub fn mode(arguments: &[ArrayRef], key: Key) -> Result<ArrayRef> {
    pick(arguments, key, |_, sorted| {
        let runs = partition(std::slice::from_ref(sorted))?.ranges();
        Ok(runs.into_iter().rev().max_by_key(Range::len).map_or(0, |longest| longest.start))
    })
}

/// Takes a value, the start and the end of the buckets, and their number.
pub const WIDTH_BUCKET: Scalar = Scalar {
    name: "width_bucket",
    takes: |kinds| {
        let [bounds @ .., count] = kinds else { return None };
        let are_exact = bounds.iter().all(is_numeric);
        let taken = bounds.iter().map(|kind| if are_exact { kind.clone() } else { DataType::Float64 });
        (bounds.len() == 3 && (count.is_integer() || count.is_null()))
            .then(|| taken.chain([DataType::Int32]).collect())
    },
    gives: |_| DataType::Int32,
    compute: |arguments| {
        let each = |row| {
            if arguments.iter().any(|argument| argument.is_null(row)) {
                return Ok(None);
            }
            let invalid = "width_bucket needs two different bounds, and at least one bucket";
            width_bucket(arguments, row).map(Some).ok_or_else(|| wrap(Code::InvalidData.error(invalid)))
        };
        Ok(Arc::new((0..arguments[0].len()).map(each).collect::<Result<Int32Array>>()?))
    },
};

/// Of `percentile_disc` among so many values.
pub(super) fn position_of(fraction: f64, values: usize) -> usize {
    ((fraction * values as f64).ceil() as usize).max(1) - 1
}

pub(super) fn between(before: f64, after: f64, part: f64) -> f64 {
    if part > 0.0 { before + (after - before) * part } else { before }
}

pub(super) fn fraction(arguments: &[ArrayRef], row: usize) -> Result<f64> {
    let fractions = arguments[2].as_primitive::<Float64Type>();
    if fractions.is_null(row) {
        return not_impl_err!("NULL as a percentile");
    }
    let invalid = || wrap(Code::OutOfRange.error("a percentile must be between 0 and 1"));
    Some(fractions.value(row)).filter(|fraction| (0.0..=1.0).contains(fraction)).ok_or_else(invalid)
}

fn interpolate(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let lists = arguments[0].as_list::<i32>();
    if is_interval(&lists.value_type()) {
        return interpolate_intervals(arguments);
    }
    let each = |(row, list): (usize, Option<ArrayRef>)| {
        let Some(list) = list.filter(|list| list.logical_null_count() < list.len()) else { return Ok(None) };
        admit_if_long(&list)?;
        let numbers = cast(&list, &DataType::Float64)?;
        let mut numbers: Vec<f64> = numbers.as_primitive::<Float64Type>().iter().flatten().collect();
        let is_descending = arguments[1].as_boolean().value(row);
        let order = |a: &f64, b: &f64| if is_descending { b.total_cmp(a) } else { a.total_cmp(b) };
        let place = fraction(arguments, row)? * (numbers.len() - 1) as f64;
        let (_, &mut before, rest) = numbers.select_nth_unstable_by(place as usize, order);
        let after = rest.iter().copied().min_by(order);
        Ok(Some(between(before, after.unwrap_or(before), place.fract())))
    };
    Ok(Arc::new(lists.iter().enumerate().map(each).collect::<Result<Float64Array>>()?))
}

fn interpolate_intervals(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let each = |(row, list): (usize, Option<ArrayRef>)| {
        let Some(list) = list.filter(|list| list.logical_null_count() < list.len()) else { return Ok(None) };
        let list = match list.data_type() {
            DataType::Duration(_) => (IN_DAYS.compute)(&[cast(&list, &DURATION)?])?,
            _ => cast(&list, &INTERVAL)?,
        };
        let lengths = (SPAN.compute)(std::slice::from_ref(&list))?;
        let lengths = lengths.as_primitive::<DurationMicrosecondType>().iter().flatten();
        let mut sorted =
            Vec::from_iter(lengths.zip(list.as_primitive::<IntervalMonthDayNanoType>().iter().flatten()));
        sorted.sort_unstable();
        if arguments[1].as_boolean().value(row) {
            sorted.reverse();
        }
        let place = fraction(arguments, row)? * (sorted.len() - 1) as f64;
        let [before, after] = [place.floor(), place.ceil()].map(|at| sorted[at as usize].1);
        let step = scaled(parts(after.sub_checked(before)?).map(|part| part * place.fract()))?;
        Ok(Some(before.add_checked(step)?))
    };
    let lists = arguments[0].as_list::<i32>();
    Ok(Arc::new(lists.iter().enumerate().map(each).collect::<Result<IntervalMonthDayNanoArray>>()?))
}

fn width_bucket(arguments: &[ArrayRef], row: usize) -> Option<i32> {
    let count =
        Some(arguments[3].as_primitive::<Int32Type>().value(row)).filter(|n| (1..i32::MAX).contains(n))?;
    let whole_buckets = if arguments[0].data_type().is_floating() {
        let [value, start, end] = [0, 1, 2].map(|at| arguments[at].as_primitive::<Float64Type>().value(row));
        (start != end && start.is_finite() && end.is_finite() && !value.is_nan()).then_some(())?;
        let [value, start, end] = [value, start, end].map(|each| if start < end { each } else { -each });
        let (count, offset, width) = (f64::from(count), value - start, end - start);
        match count * offset / width {
            _ if value < start => -1.0,
            _ if value >= end => count,
            // As in PostgreSQL the 1 is added first, which rounds what is just short of an edge up to it.
            place if place.is_finite() && width.is_finite() => (place + 1.0).floor() - 1.0,
            _ => (count * ((value / 2.0 - start / 2.0) / (end / 2.0 - start / 2.0))).floor(),
        }
    } else {
        let [value, start, end] = [0, 1, 2].map(|at| Some(Numerics::of(&arguments[at]).get(row)?.number()));
        let (value, start, end) = (value?, start?, end?);
        let (offset, width) = (value.minus(&start).ok()?, end.minus(&start).ok()?);
        (width.finite().is_some() && width.signum() != 0 && value != Number::NaN).then_some(())?;
        let place = offset.times(&i64::from(count).into()).ok()?.whole_quotient(&width).ok()?;
        if offset.signum() == -width.signum() { -1.0 } else { place.nearest::<f64>() }
    };
    Some(whole_buckets.clamp(-1.0, count.into()) as i32 + 1)
}

fn item_type(kinds: &[DataType]) -> DataType {
    match &kinds[0] {
        DataType::List(item) => item.data_type().clone(),
        other => other.clone(),
    }
}

/// The bound of these functions leaves a long list of plain values to them.
fn admit_if_long(list: &ArrayRef) -> Result<()> {
    if list.len() <= sorting::RUN_ITEMS {
        return Ok(());
    }
    let width = list.data_type().primitive_width().unwrap_or(sizes::SLOT_BYTES);
    meter::admit(list.len() * (3 * width + 40) + 4 * sizes::all_bytes(list), 0.0)
}

fn sorted_places(keys: &ArrayRef, order: SortOptions) -> Result<UInt32Array> {
    if keys.len() <= sorting::RUN_ITEMS {
        return Ok(sort_to_indices(keys, Some(order), None)?);
    }
    let mut places = Vec::from_iter(0..keys.len() as u32);
    sorting::sort_by(&mut places, make_comparator(keys, keys, order)?)?;
    Ok(places.into())
}

/// From each list, the item that `position` chooses among those that are not NULL, once they are sorted.
fn pick(
    arguments: &[ArrayRef],
    key: Key,
    position: impl Fn(usize, &ArrayRef) -> Result<usize>,
) -> Result<ArrayRef> {
    let lists = arguments[0].as_list::<i32>();
    let mut picked = vec![new_empty_array(&lists.value_type())];
    for (row, list) in lists.iter().enumerate() {
        let Some(list) = list.filter(|list| list.logical_null_count() < list.len()) else {
            picked.push(new_null_array(&lists.value_type(), 1));
            continue;
        };
        let order = SortOptions { descending: arguments[1].as_boolean().value(row), nulls_first: false };
        admit_if_long(&list)?;
        let keys = key(&list)?;
        let places = sorted_places(&keys, order)?.slice(0, list.len() - list.logical_null_count());
        let chosen = position(row, &take(&keys, &places, None)?)?;
        picked.push(list.slice(places.value(chosen) as usize, 1));
    }
    Ok(concat(&picked.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
}
