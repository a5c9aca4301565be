//! Values as keys. Arrow compares what is written, so whatever groups, sorts or compares is given these in their place.
//!
//! Upstream difference: -0 is not 0, `1 day` is not `24 hours`, 1.0 is not 1.00, and where an array's NULL goes depends on who compares.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, LargeBinaryArray, ListArray, StringViewArray, StringViewBuilder,
    StructArray, UInt32Array, make_comparator,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, cast, interleave, nullif, take};
use arrow::datatypes::{DataType, Float32Type, Float64Type, Int64Type, IntervalMonthDayNanoType};
use arrow::row::{RowConverter, SortField};
use berth_types::{JSONB, NUMERIC};
use datafusion::common::exec_err;
use datafusion::error::Result;

use super::datetime::interval_order::justified;
use super::datetime::intervals::INTERVAL;
use super::items::{Items, lists};
use super::number::column;
use super::records::{has_chars, is_char};
use super::scalar::Scalar;
use crate::error::wrap;
use crate::literals::json::{sort_key, without_final_zeros};

/// Gives what values are compared by.
pub type Key = fn(&ArrayRef) -> Result<ArrayRef>;

/// How SQL orders the parts of a value.
const ASCENDING: SortOptions = SortOptions { descending: false, nulls_first: false };

pub const CANONICAL: Scalar = Scalar {
    name: "canonical",
    takes: |kinds| (kinds.len() == 1).then(|| kinds.to_vec()),
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| canonical(&arguments[0]),
};

/// A text that is in the order of the array, the row or the `jsonb` that it stands for, beside those of the same type.
pub const ORDER_KEY: Scalar = Scalar {
    name: "order_key",
    takes: |kinds| matches!(kinds, [kind] if has_order_key(kind)).then(|| kinds.to_vec()),
    gives: |_| DataType::Utf8View,
    compute: |arguments| order_key(&arguments[0]),
};

/// An integer that is equal for just the equal floats.
pub const FLOAT_BITS: Scalar = Scalar {
    name: "float_bits",
    takes: |kinds| matches!(kinds, [kind] if kind.is_floating()).then(|| kinds.to_vec()),
    gives: |_| DataType::Int64,
    compute: |arguments| {
        let values = canonical(&cast(&arguments[0], &DataType::Float64)?)?;
        Ok(Arc::new(values.as_primitive::<Float64Type>().unary::<_, Int64Type>(|x| x.to_bits() as i64)))
    },
};

/// Takes an array, whether its order is descending, and whether NULL is first. Of equal items, one stays.
pub const SORTED_SET: Scalar = Scalar {
    name: "array_sorted_set",
    takes: |kinds| {
        matches!(kinds, [DataType::List(_), DataType::Boolean, DataType::Boolean]).then(|| kinds.to_vec())
    },
    gives: |kinds| match &kinds[0] {
        DataType::List(item) => DataType::new_list(item.data_type().clone(), true),
        other => other.clone(),
    },
    compute: |arguments| sorted_set(arguments, sortable),
};

/// The same for an array of rows that have a key and a text. It goes by the keys, and gives the texts.
pub const SORTED_SET_BY_KEY: Scalar = Scalar {
    name: "array_sorted_set_by_key",
    takes: |kinds| {
        let [DataType::List(item), DataType::Boolean, DataType::Boolean] = kinds else { return None };
        matches!(item.data_type(), DataType::Struct(fields) if fields.len() == 2).then(|| kinds.to_vec())
    },
    gives: |_| DataType::new_list(DataType::Utf8View, true),
    compute: |arguments| {
        let set = sorted_set(arguments, |rows| sortable(rows.as_struct().column(0)))?;
        let Items { values, offsets } = Items::of(&set);
        Ok(lists(offsets, cast(values.as_struct().column(1), &DataType::Utf8View)?, &set))
    },
};

/// `greatest`, of values that have been given one type.
pub const GREATEST: Scalar = Scalar {
    name: "greatest_by_key",
    takes: |kinds| kinds.first().map(|kind| vec![kind.clone(); kinds.len()]),
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| first_in_order(arguments, true),
};

pub const LEAST: Scalar =
    Scalar { name: "least_by_key", compute: |arguments| first_in_order(arguments, false), ..GREATEST };

/// `nullif`, of values that have been given one type.
pub const NULLIF: Scalar = Scalar {
    name: "nullif_by_key",
    compute: |arguments| {
        let [value, other] = arguments else { return exec_err!("nullif takes two values") };
        let order = make_comparator(&canonical(value)?, &canonical(other)?, ASCENDING)?;
        let is_equal = BooleanArray::from_iter((0..value.len()).map(|row| Some(order(row, row).is_eq())));
        Ok(nullif(value, &is_equal)?)
    },
    ..GREATEST
};

pub fn has_parts(kind: &DataType) -> bool {
    matches!(kind, DataType::List(_) | DataType::Struct(_))
}

/// Whether even its canonical values are not in order as they are written.
pub fn has_order_key(kind: &DataType) -> bool {
    has_parts(kind) || *kind == JSONB
}

/// Whether it is of such a type, or has a part that is.
pub fn holds(kind: &DataType, test: fn(&DataType) -> bool) -> bool {
    match kind {
        DataType::List(item) => holds(item.data_type(), test),
        DataType::Struct(fields) => fields.iter().any(|field| holds(field.data_type(), test)),
        _ => test(kind),
    }
}

/// Whether equal values of it may be written differently.
pub fn has_spellings(kind: &DataType) -> bool {
    holds(kind, DataType::is_floating) || shows_spellings(kind)
}

/// Whether comparisons, joins and groups need its canonical values. They take a lone -0 for 0 by themselves.
pub fn is_told_apart(kind: &DataType) -> bool {
    has_spellings(kind) && !kind.is_floating()
}

/// Whether they differ by more than the sign of a zero, so that a result must not have the canonical one.
pub fn shows_spellings(kind: &DataType) -> bool {
    holds(kind, |kind| [INTERVAL, JSONB, NUMERIC].contains(kind)) || has_chars(kind)
}

/// Equal values of the same type, written in the one way in which Arrow finds just the equal ones equal.
pub fn canonical(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        kind if !has_spellings(kind) => values.clone(),
        DataType::Float32 => {
            let same = |x: f32| if x.is_nan() { f32::NAN } else { x + 0.0 };
            Arc::new(values.as_primitive::<Float32Type>().unary::<_, Float32Type>(same))
        }
        DataType::Float64 => {
            let same = |x: f64| if x.is_nan() { f64::NAN } else { x + 0.0 };
            Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(same))
        }
        &INTERVAL => {
            let intervals = values.as_primitive::<IntervalMonthDayNanoType>();
            Arc::new(intervals.unary::<_, IntervalMonthDayNanoType>(justified))
        }
        &NUMERIC => column::keys(values)?,
        &JSONB => {
            let documents = values.as_binary::<i64>().iter();
            Arc::new(documents.map(|text| text.map(without_final_zeros)).collect::<LargeBinaryArray>())
        }
        _ => with_parts(values, canonical)?,
    })
}

/// Arrays or rows, with the key of each part in its place. A key has the type of its value.
fn with_parts(values: &ArrayRef, key: Key) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        DataType::List(item) => {
            let Items { values: items, offsets } = Items::of(values);
            Arc::new(ListArray::try_new(item.clone(), offsets, key(&items)?, values.nulls().cloned())?)
        }
        DataType::Struct(fields) => {
            let parts = fields.iter().zip(values.as_struct().columns());
            let columns = parts.map(|(field, part)| if is_char(field) { trimmed(part) } else { key(part) });
            let columns = columns.collect::<Result<_>>()?;
            Arc::new(StructArray::try_new(fields.clone(), columns, values.nulls().cloned())?)
        }
        _ => values.clone(),
    })
}

/// `bpchar`s, or arrays of them, without their last spaces.
pub(super) fn trimmed(values: &ArrayRef) -> Result<ArrayRef> {
    let Some(texts) = values.as_string_view_opt() else { return with_parts(values, trimmed) };
    Ok(Arc::new(texts.iter().map(|text| Some(text?.trim_end_matches(' '))).collect::<StringViewArray>()))
}

/// Values that are in the same order under any [`SortOptions`], which Arrow would apply to their parts too.
pub fn sortable(values: &ArrayRef) -> Result<ArrayRef> {
    if has_parts(values.data_type()) { order_key(values) } else { in_order(values) }
}

/// Values that Arrow sorts as SQL sorts these, given [`ASCENDING`].
fn in_order(values: &ArrayRef) -> Result<ArrayRef> {
    match values.data_type() {
        kind if !holds(kind, |kind| *kind == JSONB) => return canonical(values),
        &JSONB => {}
        _ => return with_parts(values, in_order),
    }
    let key = |text: &[u8]| sort_key(&String::from_utf8_lossy(text)).map_err(wrap);
    let keys = values.as_binary::<i64>().iter().map(|text| text.map(key).transpose());
    Ok(Arc::new(keys.collect::<Result<LargeBinaryArray>>()?))
}

/// Arrow's row format of each part, end to end, as hexadecimal digits. No such row is the start of another.
/// Arrays of several dimensions go by their elements, and only then by their shapes.
fn order_key(values: &ArrayRef) -> Result<ArrayRef> {
    let Items { values: parts, offsets: ends } = match values.data_type() {
        DataType::List(_) => Items::elements(values),
        _ => Items { values: values.clone(), offsets: OffsetBuffer::from_repeated_length(1, values.len()) },
    };
    let converter =
        RowConverter::new(vec![SortField::new_with_options(parts.data_type().clone(), ASCENDING)])?;
    let parts = converter.convert_columns(&[in_order(&parts)?])?;
    let (mut keys, mut key) = (StringViewBuilder::with_capacity(values.len()), String::new());
    for (row, ends) in ends.windows(2).enumerate() {
        key.clear();
        let elements = (ends[0]..ends[1]).flat_map(|at| parts.row(at as usize).data()).copied();
        for byte in elements.chain(shape(values, row)) {
            key.extend(
                [byte >> 4, byte & 15].map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])),
            );
        }
        keys.append_option(values.is_valid(row).then_some(&key));
    }
    Ok(Arc::new(keys.finish()))
}

/// The length of each dimension but the last, after a byte that is less than any element's first.
fn shape(arrays: &ArrayRef, row: usize) -> impl Iterator<Item = u8> {
    let inner = |lists: &ArrayRef, row: usize| {
        let lists =
            lists.as_list_opt::<i32>().filter(|lists| lists.value_type().is_list() && row < lists.len());
        lists.map(|lists| lists.value(row))
    };
    let dimensions = std::iter::successors(inner(arrays, row), move |rows| inner(rows, 0));
    dimensions.flat_map(|rows| [0].into_iter().chain((rows.len() as u32).to_be_bytes()))
}

pub(super) fn sorted_set(arguments: &[ArrayRef], key: Key) -> Result<ArrayRef> {
    let Items { values, offsets } = Items::of(&arguments[0]);
    let [descending, nulls_first] = [1, 2].map(|at| arguments[at].as_boolean().has_true());
    let keys = key(&values)?;
    let order = make_comparator(&keys, &keys, SortOptions { descending, nulls_first })?;
    let (mut kept, mut lengths) = (Vec::new(), Vec::new());
    for ends in offsets.windows(2) {
        let mut own = Vec::from_iter(ends[0] as u32..ends[1] as u32);
        own.sort_unstable_by(|a, b| order(*a as usize, *b as usize));
        own.dedup_by(|a, b| order(*a as usize, *b as usize).is_eq());
        lengths.push(own.len());
        kept.extend(own);
    }
    let items = take(&values, &UInt32Array::from(kept), None)?;
    Ok(lists(OffsetBuffer::from_lengths(lengths), items, &arguments[0]))
}

/// In each row, the argument that comes first. NULLs come last.
fn first_in_order(arguments: &[ArrayRef], descending: bool) -> Result<ArrayRef> {
    let options = SortOptions { descending, nulls_first: false };
    let keys = arguments.iter().map(sortable).collect::<Result<Vec<_>>>()?;
    let converter =
        RowConverter::new(vec![SortField::new_with_options(keys[0].data_type().clone(), options)])?;
    let keys =
        keys.into_iter().map(|keys| converter.convert_columns(&[keys])).collect::<Result<Vec<_>, _>>()?;
    let first = |row| ((0..keys.len()).min_by_key(|at| keys[*at].row(row)).unwrap_or(0), row);
    let chosen = Vec::from_iter((0..arguments[0].len()).map(first));
    Ok(interleave(&Vec::from_iter(arguments.iter().map(AsRef::as_ref)), &chosen)?)
}
