//! Values on their way into a column that is [stored as text](Textual).

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::DataType::{self, Duration, List, Null, Utf8View};
use arrow::datatypes::Time64MicrosecondType;
use berth_types::{Code, Column, Modifier, Result, Textual};

use super::{DAY_US, pg_type, sql_name};
use crate::error;
use crate::functions::arrays::dimensions;
use crate::functions::modifiers;
use crate::functions::number::casts::{convert, is_between_numbers};
use crate::functions::number::numerics::limit_zeros;
use crate::functions::text::print::printed;
use crate::functions::text::reading;
use crate::literals::Zone;

/// A query could not read much more, within the bounds of a function's call.
const BYTES_MAX: u32 = 100 << 20;

/// Values in the form that `column` stores, fitted to its modifier.
pub fn fitted(stored: ArrayRef, column: &Column) -> Result<ArrayRef> {
    let Some(modifier) = column.modifier else { return Ok(stored) };
    let fit = |values: &ArrayRef| modifiers::fitted(values, modifier, false);
    match column.textual {
        None => fit(&stored),
        Some(kind) => reading::column(&stored, &kind.arrow(), &Zone::default(), false)
            .and_then(|arrays| printed(&[fit(&arrays)?])),
    }
    .map_err(error)
}

/// Refuses values that a column which is [`Modifier::Unrounded`] has too few places for.
pub fn check_unrounded(values: &ArrayRef, column: &Column) -> Result<()> {
    let Some(modifier @ Modifier::Unrounded(_)) = column.modifier else { return Ok(()) };
    if *values.data_type() == column.data_type() {
        return Ok(());
    }
    let (kind, zone) = (column.textual.map_or(Textual::Numeric, |_| Textual::NumericArray), Zone::default());
    reading::column(&stored_text(values, kind, &zone)?, &kind.arrow(), &zone, false)
        .and_then(|numbers| modifiers::fitted(&numbers, modifier, false).map(drop))
        .map_err(error)
}

/// Text is read as a literal of the type would be, in `zone`. A value whose text would not read back is refused.
pub fn stored_text(values: &ArrayRef, kind: Textual, zone: &Zone) -> Result<ArrayRef> {
    let strictly = |values: &ArrayRef, to: &DataType| {
        let options = CastOptions { safe: false, ..CastOptions::default() };
        cast_with_options(values, to, &options).map_err(|cause| Code::InvalidData.error(cause.to_string()))
    };
    let (from, to) = (values.data_type(), kind.arrow());
    let read = |texts: ArrayRef| reading::column(&texts, &to, zone, false).map_err(error);
    let typed = match (from, kind) {
        (Null, _) => return strictly(values, &Utf8View),
        _ if from.is_string() => read(strictly(values, &Utf8View)?)?,
        // A client's bytes may be any, whatever their Arrow type.
        (_, Textual::Json | Textual::Jsonb) if from.is_binary() => {
            read(strictly(&strictly(values, &DataType::BinaryView)?, &Utf8View)?)?
        }
        (_, Textual::Bytea | Textual::Uuid) if from.is_binary() => strictly(values, &to)?,
        (DataType::Dictionary(_, plain), _) => return stored_text(&strictly(values, plain)?, kind, zone),
        _ if kind.zeros_max().is_some() && is_between_numbers(from, &to) && !is_float(from) => {
            convert(values, &to).map_err(error)?
        }
        // By the digits that it prints as.
        (_, Textual::Numeric | Textual::ScaledNumeric) if from.is_floating() => {
            read(printed(std::slice::from_ref(values)).map_err(error)?)?
        }
        // In its own unit, as in any column of numbers.
        (Duration(_), Textual::Numeric | Textual::ScaledNumeric) => {
            return stored_text(&strictly(values, &DataType::Int64)?, kind, zone);
        }
        (Duration(_), Textual::Interval) => read(printed(std::slice::from_ref(values)).map_err(error)?)?,
        // Through text, so that items are rounded and checked as they are anywhere else.
        (List(_), Textual::Array(_) | Textual::NumericArray | Textual::ScaledNumericArray) if *from != to => {
            read(printed(std::slice::from_ref(values)).map_err(error)?)?
        }
        (
            DataType::LargeList(item) | DataType::FixedSizeList(item, _),
            Textual::Array(_) | Textual::NumericArray | Textual::ScaledNumericArray,
        ) => {
            return stored_text(&strictly(values, &List(item.clone()))?, kind, zone);
        }
        _ if pg_type(from) == pg_type(&to) => strictly(values, &to)?,
        _ => {
            let message =
                format!("values of type {from} cannot go into a column of type {}", sql_name(&pg_type(&to)));
            return Err(Code::InvalidData.error(message));
        }
    };
    // Printing makes NULL of what overflows as microseconds.
    let nulls = |values: &ArrayRef| items_of(values).logical_null_count();
    if items_of(values).data_type().is_temporal() && nulls(&typed) > nulls(values) {
        return Err(Code::DatetimeOverflow.error("a time or a duration is out of range"));
    }
    if let Some(times) = typed.as_primitive_opt::<Time64MicrosecondType>()
        && times.iter().flatten().any(|us| !(0..=DAY_US).contains(&us))
    {
        return Err(Code::DatetimeOverflow.error("time out of range"));
    }
    let typed =
        kind.zeros_max().map_or(Ok(typed.clone()), |zeros| limit_zeros(&typed, zeros)).map_err(error)?;
    let texts = printed(&[typed]).map_err(error)?;
    if texts.as_string_view().lengths().any(|length| length > BYTES_MAX) {
        return Err(Code::TooComplex.error(format!("a value's text may have {} MiB", BYTES_MAX >> 20)));
    }
    // Only these have values that no literal stands for.
    if matches!(kind, Textual::Interval | Textual::Array(_)) {
        read(texts.clone())?;
    }
    Ok(texts)
}

/// The innermost items of these very rows, if they are lists, and else the values themselves.
pub fn items_of(values: &ArrayRef) -> ArrayRef {
    let Some(lists) = values.as_list_opt::<i32>() else { return values.clone() };
    let [start, end] = [0, lists.len()].map(|at| lists.offsets()[at] as usize);
    items_of(&lists.values().slice(start, end - start))
}

/// Or an array of floats.
fn is_float(kind: &DataType) -> bool {
    dimensions(kind).1.is_floating()
}
