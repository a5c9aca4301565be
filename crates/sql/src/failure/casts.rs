//! Which casts keep every value, and which can fail.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use berth_types::JSON;
use datafusion::common::ExprSchema;
use datafusion::logical_expr::{Expr, ExprSchemable};

use crate::functions::number::arithmetic::decimal::holding;
use crate::functions::number::casts::under_to_numeric;
use crate::numeric::forms::digits;

/// `expr` without the casts around it that keep every value or fail.
pub fn uncast<'e>(expr: &'e Expr, schema: &dyn ExprSchema) -> &'e Expr {
    under_casts(expr, schema, is_lossless)
}

/// `expr` without the casts around it that make a number wider, and so never fail.
pub fn unwidened<'e>(expr: &'e Expr, schema: &dyn ExprSchema) -> &'e Expr {
    // A numeric of the variable form has the scale of the fixed one that it is made of.
    let scale = |value: &Expr| {
        value.get_type(schema).ok().and_then(|kind| digits(&holding(&kind)?)).map(|(_, places)| places)
    };
    match under_to_numeric(expr).map(|fixed| (fixed, under_casts(fixed, schema, is_widening))) {
        Some((fixed, narrowest)) if scale(fixed) == scale(narrowest) => narrowest,
        _ => under_casts(expr, schema, is_widening),
    }
}

fn under_casts<'e>(
    mut expr: &'e Expr,
    schema: &dyn ExprSchema,
    is_passed: fn(&DataType, &DataType) -> bool,
) -> &'e Expr {
    while let Expr::Cast(cast) = expr
        && cast.expr.get_type(schema).is_ok_and(|from| is_passed(&from, cast.field.data_type()))
    {
        expr = &cast.expr;
    }
    expr
}

pub(super) fn takes_every_value(from: &DataType, to: &DataType) -> bool {
    match from {
        _ if from == to || is_widening(from, to) => true,
        DataType::Boolean => to.is_integer(),
        DataType::Timestamp(..) => is_lossless(from, to),
        DataType::Decimal128(_, 0..) => to.is_floating(),
        _ if from.is_integer() => to.is_floating(),
        _ => from.is_string() && is_plain_text(to),
    }
}

/// Whether it refuses only the values that are out of the range of `to`.
pub(super) fn takes_what_fits(from: &DataType, to: &DataType) -> bool {
    is_plain_text(to) || from.is_primitive() || *from == DataType::Boolean
}

fn is_plain_text(kind: &DataType) -> bool {
    kind.is_string() && *kind != JSON
}

fn is_widening(from: &DataType, to: &DataType) -> bool {
    let whole_digits = |kind: &DataType| match *kind {
        DataType::Int16 => Some(5),
        DataType::Int32 => Some(10),
        DataType::Int64 => Some(19),
        DataType::Decimal128(precision, scale) => Some(i16::from(precision) - i16::from(scale)),
        _ => None,
    };
    let fits = whole_digits(from).zip(whole_digits(to)).is_some_and(|(from, to)| from <= to);
    from.is_numeric() && is_lossless(from, to) && (fits || to.is_floating())
}

/// Whether the cast keeps every value or fails. It must never round, nor move an instant.
fn is_lossless(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    let is_utc = |zone: &Option<Arc<str>>| matches!(zone.as_deref(), None | Some("+00:00" | "UTC"));
    match (from, to) {
        _ if from == to => true,
        _ if from.is_integer() && to.is_integer() => true,
        (_, Decimal128(_, scale)) if from.is_integer() => *scale >= 0,
        (Decimal128(_, from), Decimal128(_, to)) => to >= from,
        (Int8 | Int16, Float32) | (Int8 | Int16 | Int32 | Float32, Float64) => true,
        (Utf8 | LargeUtf8 | Utf8View, Utf8 | LargeUtf8 | Utf8View) => true,
        // Arrow's casts to nanoseconds wrap or give NULL outside the years 1677 to 2262.
        (Date32, Timestamp(partition, zone)) => is_utc(zone) && *partition != TimeUnit::Nanosecond,
        (Timestamp(from, old_zone), Timestamp(to, new_zone)) => {
            from == to && is_utc(old_zone) && is_utc(new_zone)
        }
        _ => false,
    }
}
