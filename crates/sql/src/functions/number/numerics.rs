//! Functions of numerics. Each takes either form, and gives the variable one.
//!
//! Upstream difference: roots, powers and logarithms are floats, so `log(1000.0)` is less than 3.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, ListArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field, Int32Type, Int64Type};
use berth_types::{Code, NUMERIC};
use datafusion::error::Result;

use super::column::{Builder, Numerics, collect, map, map_some, rows, slowly, zip};
use crate::bounds::meter;
use crate::error::wrap;
use crate::functions::items::{Items, lists};
use crate::functions::scalar::Scalar;
use crate::numeric::{Number, Numeric, Rounding, Small, ten_to};

pub const FUNCTIONS: [Scalar; 20] = [
    of_one("numeric_abs", |all| {
        map(
            &all[0],
            |value| if value.units < 0 { value.negated() } else { Some(value) },
            |value| Ok(value.abs()),
        )
    }),
    of_one("numeric_sign", |all| {
        let large = |value: &Number| {
            Ok(if *value == Number::NaN { Number::NaN } else { i64::from(value.signum()).into() })
        };
        map(&all[0], |value| Some(Small::whole(value.units.signum())), large)
    }),
    of_one("numeric_sqrt", |all| map(&all[0], Small::sqrt, Number::sqrt)),
    of_one("numeric_exp", |all| map(&all[0], |_| None, Number::exp)),
    of_one("numeric_ln", |all| map(&all[0], |_| None, Number::ln)),
    TRIM_SCALE,
    Scalar { name: "numeric_scale", takes: numerics::<1>, gives: |_| DataType::Int32, compute: scales },
    of_two("numeric_log", |all| zip(&all[0], &all[1], |_, _| None, Number::log)),
    of_two("numeric_power", |all| zip(&all[0], &all[1], |_, _| None, Number::power)),
    of_two("numeric_div", |all| zip(&all[0], &all[1], |_, _| None, Number::whole_quotient)),
    of_two("numeric_gcd", |all| zip(&all[0], &all[1], |_, _| None, Number::gcd)),
    of_two("numeric_lcm", |all| zip(&all[0], &all[1], |_, _| None, Number::lcm)),
    to_places("numeric_round", |all| rounded(all, Rounding::Nearest)),
    to_places("numeric_trunc", |all| rounded(all, Rounding::TowardZero)),
    to_places("numeric_floor", |all| rounded(all, Rounding::Down)),
    to_places("numeric_ceil", |all| rounded(all, Rounding::Up)),
    FACTORIAL,
    FIT,
    LIMIT_ZEROS,
    Scalar {
        name: "numeric_series",
        takes: numerics::<3>,
        gives: |_| DataType::new_list(NUMERIC, true),
        compute: series,
    },
];

const TRIM_SCALE: Scalar = of_one("numeric_trim_scale", |all| {
    map(&all[0], |value| Some(value.trimmed()), |value| Ok(value.trimmed()))
});

const FACTORIAL: Scalar = Scalar {
    name: "numeric_factorial",
    takes: |kinds| (kinds.len() == 1).then(|| vec![DataType::Int64]),
    gives: |_| NUMERIC,
    compute: |all| {
        let each = |of| slowly(|| Number::factorial(of).map(Numeric::from));
        collect(all[0].as_primitive::<Int64Type>().iter().map(|of| of.map(each).transpose()))
    },
};

/// For a `numeric(p, s)` that no `Decimal128` can stand for. It takes a value or an array, then `p` and `s`, and then
/// whether a value that is too large becomes NULL. All but the first are constants.
pub const FIT: Scalar = Scalar {
    name: "numeric_fit",
    takes: |kinds| {
        matches!(kinds, [value, DataType::Int32, DataType::Int32, DataType::Boolean] if is_variable(value))
            .then(|| kinds.to_vec())
    },
    gives: |kinds| kinds[0].clone(),
    compute: |all| {
        let [precision, scale] =
            [1, 2].map(|at| all[at].as_primitive::<Int32Type>().values().first().copied().unwrap_or(0));
        fitted(&all[0], precision.into(), scale.into(), all[3].as_boolean().has_true())
    },
};

/// As [`limit_zeros`], with a constant.
pub const LIMIT_ZEROS: Scalar = Scalar {
    name: "numeric_limit_zeros",
    takes: |kinds| matches!(kinds, [value, DataType::Int64] if is_variable(value)).then(|| kinds.to_vec()),
    gives: |kinds| kinds[0].clone(),
    compute: |all| {
        limit_zeros(&all[0], all[1].as_primitive::<Int64Type>().values().first().map_or(0, |it| *it as usize))
    },
};

/// Leaves at most so many at the end of each fraction, also in arrays.
pub fn limit_zeros(values: &ArrayRef, zeros: usize) -> Result<ArrayRef> {
    if values.data_type().is_list() {
        let items = Items::of(values);
        return Ok(lists(items.offsets, limit_zeros(&items.values, zeros)?, values));
    }
    let small = |value: Small| match usize::from(value.scale) <= zeros {
        true => Some(value),
        false => (zeros == 0).then(|| value.trimmed()),
    };
    map(values, small, |value| {
        let Some(own) = value.finite() else { return Ok(value.clone()) };
        let needed = value.trimmed().finite().map_or(0, |trimmed| trimmed.scale);
        value.rounded(own.scale.min(needed + zeros.min(own.scale as usize) as i64), Rounding::Nearest)
    })
}

type Compute = fn(&[ArrayRef]) -> Result<ArrayRef>;

/// Whether it is one of the two forms.
pub fn is_numeric(kind: &DataType) -> bool {
    matches!(kind, DataType::Decimal128(_, 0..) | &NUMERIC)
}

/// Or an array of such.
fn is_variable(kind: &DataType) -> bool {
    if let DataType::List(item) = kind { is_variable(item.data_type()) } else { *kind == NUMERIC }
}

fn numerics<const COUNT: usize>(kinds: &[DataType]) -> Option<Vec<DataType>> {
    (kinds.len() == COUNT && kinds.iter().all(is_numeric)).then(|| kinds.to_vec())
}

const fn of_one(name: &'static str, compute: Compute) -> Scalar {
    Scalar { name, takes: numerics::<1>, gives: |_| NUMERIC, compute }
}

const fn of_two(name: &'static str, compute: Compute) -> Scalar {
    Scalar { takes: numerics::<2>, ..of_one(name, compute) }
}

const fn to_places(name: &'static str, compute: Compute) -> Scalar {
    let takes = |kinds: &[DataType]| {
        matches!(kinds, [value, DataType::Int32] if is_numeric(value)).then(|| kinds.to_vec())
    };
    Scalar { takes, ..of_one(name, compute) }
}

fn rounded(arguments: &[ArrayRef], rounding: Rounding) -> Result<ArrayRef> {
    let all_places = arguments[1].as_primitive::<Int32Type>();
    if let Some(&places) = all_places.values().first().filter(|_| arguments[1].null_count() == 0)
        && all_places.values().iter().fold(true, |all, other| all & (*other == places))
    {
        let places = i64::from(places);
        return map(&arguments[0], |it| it.rounded(places, rounding), |it| it.rounded(places, rounding));
    }
    let each = |(value, places): (Numeric, i32)| match value
        .small()
        .and_then(|it| it.rounded(places.into(), rounding))
    {
        Some(small) => Ok(Numeric::Small(small)),
        None => slowly(|| value.number().rounded(places.into(), rounding).map(Numeric::from)),
    };
    let pairs = rows(&arguments[0]).zip(all_places);
    collect(pairs.map(|(value, places)| value.zip(places).map(each).transpose()))
}

fn scales(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let scale = |value: Option<Numeric>| value?.scale().map(|scale| scale as i32);
    Ok(Arc::new(rows(&arguments[0]).map(scale).collect::<Int32Array>()))
}

pub fn fitted(values: &ArrayRef, precision: i64, scale: i64, or_null: bool) -> Result<ArrayRef> {
    if values.data_type().is_list() {
        let items = Items::of(values);
        return Ok(lists(items.offsets, fitted(&items.values, precision, scale, or_null)?, values));
    }
    if !or_null {
        let limit = ten_to(precision).map_or(u128::MAX, i128::unsigned_abs);
        let fits = |value: Small| (i64::from(value.scale) == scale) & (value.units.unsigned_abs() < limit);
        return map_some(values, fits, |it| it.fitted(precision, scale), |it| it.fitted(precision, scale));
    }
    let each = |value: Numeric| match value.wide().and_then(|value| value.fitted(precision, scale)) {
        Some(fitted) => Ok(Some(fitted.into())),
        None => slowly(|| Ok(value.number().fitted(precision, scale).ok().map(Numeric::from))),
    };
    collect(rows(values).map(|value| value.map_or(Ok(None), each)))
}

/// `generate_series` of a start, an end and a step, as an array.
fn series(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    /// For one batch.
    const ITEMS_MAX: usize = 1 << 24;
    let columns = [0, 1, 2].map(|at| Numerics::of(&arguments[at]));
    let (mut items, mut ends) = (Builder::new(0), vec![0]);
    for row in 0..arguments[0].len() {
        let mut count = ends[row] as usize;
        if let [Some(start), Some(end), Some(step)] =
            columns.map(|column| column.get(row).map(|value| value.number()))
        {
            if [&start, &end, &step].iter().any(|value| value.finite().is_none()) || step.signum() == 0 {
                return Err(wrap(
                    Code::InvalidSetting
                        .error("a series needs finite bounds, and a finite step that is not zero"),
                ));
            }
            let mut next = start;
            while if step.signum() > 0 { next <= end } else { next >= end } {
                count += 1;
                if count > ITEMS_MAX {
                    return Err(wrap(
                        Code::OutOfMemory.error("a series of numerics is too large to hold in memory"),
                    ));
                }
                if count.is_power_of_two() {
                    meter::admit(4 * count * size_of::<u128>(), 0.0)?;
                }
                let after = slowly(|| next.plus(&step))?;
                items.push(Some(&std::mem::replace(&mut next, after).into()))?;
            }
        }
        ends.push(count as i32);
    }
    let nulls =
        arguments.iter().fold(None, |nulls, values| NullBuffer::union(nulls.as_ref(), values.nulls()));
    let item = Arc::new(Field::new_list_field(NUMERIC, true));
    Ok(Arc::new(ListArray::try_new(item, OffsetBuffer::new(ends.into()), items.finish()?, nulls)?))
}
