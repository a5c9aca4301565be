//! Fits values, or the items of arrays, to the [`Modifier`] of a column or of a cast's type.
//!
//! Upstream difference: the lengths of `char` and `varchar` and the precision of a timestamp are passed over.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringViewArray};
use arrow::datatypes::{DataType, Int64Type};
use berth_types::{Code, Modifier, NUMERIC};
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, Operator, ScalarUDF, binary_expr, lit};

use super::arrays::dimensions;
use super::datetime::time::ROUND;
use super::items::{Items, lists};
use super::number::column::rows;
use super::number::numerics;
use super::scalar::{Scalar, is_untyped};
use crate::bounds::meter;
use crate::error::wrap;
use crate::literals::{excerpt, number};
use crate::numeric::{Number, Rounding};

/// PostgreSQL's.
pub const LENGTH_MAX: u64 = 10 << 20;

/// Each takes a value and the modifier's number. A cast cuts what is too long, where a column refuses it.
pub const FUNCTIONS: [Scalar; 6] = [FIT_VARCHAR, FIT_CHAR, CUT_VARCHAR, CUT_CHAR, FIT_PLACES, PAD_ITEMS];

pub const FIT_VARCHAR: Scalar = Scalar {
    name: "fit_varchar",
    takes: |kinds| match kinds {
        [text, _]
            if let (count, item) = dimensions(text)
                && is_untyped(item) =>
        {
            let kind = (0..count).fold(DataType::Utf8View, |item, _| DataType::new_list(item, true));
            Some(vec![kind, DataType::Int64])
        }
        _ => None,
    },
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| by_number(arguments, Modifier::Varchar, false),
};
pub const FIT_CHAR: Scalar = Scalar {
    name: "fit_char",
    compute: |arguments| by_number(arguments, Modifier::Char, false),
    ..FIT_VARCHAR
};
pub const CUT_VARCHAR: Scalar = Scalar {
    name: "cut_varchar",
    compute: |arguments| by_number(arguments, Modifier::Varchar, true),
    ..FIT_VARCHAR
};
pub const CUT_CHAR: Scalar = Scalar {
    name: "cut_char",
    compute: |arguments| by_number(arguments, Modifier::Char, true),
    ..FIT_VARCHAR
};
/// As [`padded`] of each item of an array.
pub const PAD_ITEMS: Scalar = Scalar {
    name: "pad_chars",
    compute: |arguments| {
        let length = arguments[1].as_primitive::<Int64Type>().iter().flatten().next().unwrap_or(0);
        pad_items(&arguments[0], length.clamp(0, LENGTH_MAX as i64) as usize)
    },
    ..FIT_VARCHAR
};
const FIT_PLACES: Scalar = Scalar {
    name: "round_timestamps",
    takes: |kinds| {
        let [DataType::List(item), places] = kinds else { return None };
        let [item, places] = (ROUND.takes)(&[item.data_type().clone(), places.clone()])?.try_into().ok()?;
        Some(vec![DataType::new_list(item, true), places])
    },
    compute: |arguments| by_number(arguments, Modifier::Places, false),
    ..FIT_VARCHAR
};

/// With spaces up to `length`. A longer value stays, as a materialized view sees the length that its table once had.
pub fn padded(value: Expr, length: u32) -> Expr {
    let own = installed("character_length", vec![value.clone()]);
    installed("rpad", vec![value, installed("greatest", vec![own, lit(i64::from(length))])])
}

/// The end of a value in a sort key comes before any character. A zero byte would do, but no exported plan can hold one.
const END: &str = "\u{1}\u{1}";
const LEAST: &str = "\u{1}";
const ESCAPED_LEAST: &str = "\u{1}\u{2}";

/// A text that sorts as a `padded` value does without its spaces, and from which [`from_sort_key`] has it back.
pub fn sort_key(padded: Expr) -> Expr {
    let joined = |left, right| binary_expr(left, Operator::StringConcat, right);
    let escaped = installed("replace", vec![padded, lit(LEAST), lit(ESCAPED_LEAST)]);
    joined(joined(installed("rtrim", vec![escaped.clone()]), lit(END)), escaped)
}

pub fn from_sort_key(key: Expr) -> Expr {
    let escaped = installed("split_part", vec![key, lit(END), lit(2i64)]);
    installed("replace", vec![escaped, lit(ESCAPED_LEAST), lit(LEAST)])
}

fn installed(name: &str, arguments: Vec<Expr>) -> Expr {
    static INSTALLED: LazyLock<Vec<Arc<ScalarUDF>>> = LazyLock::new(super::scalar_functions);
    INSTALLED.iter().rfind(|function| function.name() == name).expect("it is installed").call(arguments)
}

fn pad_items(values: &ArrayRef, length: usize) -> Result<ArrayRef> {
    if values.data_type().is_list() {
        let items = Items::of(values);
        return Ok(lists(items.offsets, pad_items(&items.values, length)?, values));
    }
    let added = values.len().saturating_mul(length);
    meter::admit(added.saturating_mul(2), added as f64)?;
    let pad = |text: &str| text.to_owned() + &" ".repeat(length.saturating_sub(text.chars().count()));
    Ok(Arc::new(values.as_string_view().iter().map(|text| text.map(pad)).collect::<StringViewArray>()))
}

fn by_number(arguments: &[ArrayRef], modifier: fn(u32) -> Modifier, cuts: bool) -> Result<ArrayRef> {
    let mut numbers = arguments[1].as_primitive::<Int64Type>().iter();
    let Some(first) = numbers.next() else { return Ok(arguments[0].clone()) };
    match first.and_then(|number| u32::try_from(number).ok()).filter(|_| numbers.all(|other| other == first))
    {
        Some(number) => fitted(&arguments[0], modifier(number), cuts),
        None => not_impl_err!("a type's modifier that is not a constant"),
    }
}

pub fn fitted(values: &ArrayRef, modifier: Modifier, cuts: bool) -> Result<ArrayRef> {
    if values.data_type().is_list() {
        let items = Items::of(values);
        return Ok(lists(items.offsets, fitted(&items.values, modifier, cuts)?, values));
    }
    match modifier {
        Modifier::Places(places) => {
            (ROUND.compute)(&[values.clone(), Arc::new(Int64Array::from_value(places.into(), values.len()))])
        }
        Modifier::Digits { precision, scale } => {
            numerics::fitted(values, precision.into(), scale.into(), false)
        }
        // Any other decimal has its column's type already.
        Modifier::Unrounded(places) => {
            if *values.data_type() == NUMERIC {
                rows(values)
                    .flatten()
                    .try_for_each(|value| check_places(&value.number(), places))
                    .map_err(wrap)?;
            }
            Ok(values.clone())
        }
        Modifier::Varchar(length) if values.as_string_view().lengths().all(|bytes| bytes <= length) => {
            Ok(values.clone())
        }
        _ => {
            let each = |text: Option<_>| text.map(|text| fitted_text(text, modifier, cuts)).transpose();
            let texts: berth_types::Result<StringViewArray> =
                values.as_string_view().iter().map(each).collect();
            Ok(Arc::new(texts.map_err(wrap)?))
        }
    }
}

fn check_places(value: &Number, places: u32) -> berth_types::Result<()> {
    if value.rounded(places.into(), Rounding::Nearest)? == *value {
        return Ok(());
    }
    Err(Code::OutOfRange.error(format!(
        "value {} has more than the {places} places that its column has: round it, or make the \
         table again",
        excerpt(&value.trimmed().to_string())
    )))
}

/// Spaces past the length are always cut.
pub fn fitted_text(text: &str, modifier: Modifier, cuts: bool) -> berth_types::Result<&str> {
    let (length, name) = match modifier {
        Modifier::Varchar(length) => (length, "character varying"),
        Modifier::Char(length) => (length, "character"),
        Modifier::Places(_) | Modifier::Digits { .. } | Modifier::Bpchar => return Ok(text),
        Modifier::Unrounded(places) => return check_places(&number(text)?, places).map(|()| text),
    };
    let (kept, rest) =
        text.split_at(text.char_indices().nth(length as usize).map_or(text.len(), |(at, _)| at));
    if !cuts && rest.bytes().any(|byte| byte != b' ') {
        return Err(Code::TextTooLong.error(format!("value too long for type {name}({length})")));
    }
    Ok(if matches!(modifier, Modifier::Char(_)) { kept.trim_end_matches(' ') } else { kept })
}
