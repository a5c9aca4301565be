//! The aggregates of all but numbers and JSON, and those that take WITHIN GROUP.

use arrow::array::AsArray;
use arrow::compute::SortOptions;
use arrow::datatypes::Float64Type;
use berth_sql::functions::modifiers::{from_sort_key, sort_key};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, cast, when};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::scalar::ScalarValue;

use super::line::*;
use super::{Call, CastKind, Function, Slot, Value, has_key};
use crate::types::{Base, Type};

const INTERVALS: Slot = Slot::Is(Type::INTERVAL.array());

pub const LINES: &[&[Function]] = &[
    &[
        aggregate("count", &[], INT8, |call| call.and(Value::integer(1)).aggregate("count")),
        aggregate("count", &[ANY], INT8, by_name),
        aggregate("array_agg", &[ELEMENT], ARRAY, array_agg),
        aggregate("string_agg", &[TEXT, TEXT], TEXT, string_agg),
        missing("string_agg", &[BYTEA, BYTEA], BYTEA),
        aggregate("bool_and", &[BOOL], BOOL, by_name),
        aggregate("bool_or", &[BOOL], BOOL, by_name),
        aggregate("every", &[BOOL], BOOL, |call| call.aggregate("bool_and")),
        aggregate("sum", &[INTERVAL], INTERVAL, by_name),
        aggregate("avg", &[INTERVAL], INTERVAL, by_name),
        ordered_set("mode", &[ELEMENT], ELEMENT, mode),
        ordered_set("percentile_cont", &[FLOAT8, FLOAT8], FLOAT8, percentile),
        ordered_set("percentile_cont", &[FLOAT8, INTERVAL], INTERVAL, percentile),
        ordered_set("percentile_cont", &[FLOAT8S, FLOAT8], FLOAT8S, percentiles),
        ordered_set("percentile_cont", &[FLOAT8S, INTERVAL], INTERVALS, percentiles),
        ordered_set("percentile_disc", &[FLOAT8, ELEMENT], ELEMENT, percentile),
        ordered_set("percentile_disc", &[FLOAT8S, ELEMENT], ARRAY, percentiles),
    ],
    &extremes(&[TEXT], by_name),
    &extremes(&[BPCHAR], extreme_char),
    &extremes(&[DATE], by_name),
    &extremes(&[TIME], by_name),
    &extremes(&[TIMESTAMP], by_name),
    &extremes(&[TIMESTAMPTZ], by_name),
    &extremes(&[INTERVAL], by_name),
    &extremes(&[OID], by_name),
    &extremes(&[ARRAY], by_name),
];

pub(super) const fn extremes(arguments: Slots, lower: Lower) -> [Function; 2] {
    [aggregate("min", arguments, arguments[0], lower), aggregate("max", arguments, arguments[0], lower)]
}

/// The kernel has the function's name.
pub(super) fn by_name(call: Call) -> Result<Value> {
    let name = call.function.name;
    call.aggregate(name)
}

fn extreme_char(mut call: Call) -> Result<Value> {
    let (name, [value]) = (call.function.name, call.take()?);
    let of = value.of;
    if !has_key(&value) {
        return super::cast(
            Value::aggregate(name, vec![value], of)?,
            call.result,
            CastKind::Implicit,
            call.zone,
        );
    }
    let extreme = Value::aggregate(name, vec![Value::new(sort_key(value.expr), of)], of)?;
    call.gives(cast(from_sort_key(extreme.expr), of.form()))
}

/// The items of an array in order, with one of each.
pub(super) fn sorted_set(array: Value, order: SortOptions) -> Result<Value> {
    let (of, flag) = (array.of, |flag: bool| Value::constant(flag, Type::BOOL));
    let kernel = if of.base == Base::Bpchar && of.modifier.is_none() {
        "array_sorted_set_chars"
    } else {
        "array_sorted_set"
    };
    Value::kernel(kernel, vec![array, flag(order.descending), flag(order.nulls_first)], of)
}

fn array_agg(call: Call) -> Result<Value> {
    match call.order {
        Some(order) => sorted_set(call.aggregate("array_agg")?, order),
        None => call.aggregate("array_agg"),
    }
}

fn string_agg(mut call: Call) -> Result<Value> {
    let Some(order) = call.order else { return call.aggregate("string_agg") };
    let [text, separator] = call.take()?;
    if separator.expr.any_column_refs() {
        return not_impl_err!("string_agg with a separator that is not a constant");
    }
    let is_present = text.expr.clone().is_not_null();
    let mut texts = Value::aggregate("array_agg", vec![text], Type::TEXT.array())?;
    if let Expr::AggregateFunction(all) = &mut texts.expr {
        all.params.filter = Some(is_present.into());
    }
    let separator = Value::kernel("coalesce", vec![separator, Value::text("")], Type::TEXT)?;
    Value::kernel("array_to_string", vec![sorted_set(texts, order)?, separator], Type::TEXT)
}

/// Takes the sorted value out of the call. Gives all its values as an array, and whether their order is descending.
fn ranked(call: &mut Call) -> Result<[Value; 2]> {
    let value = call.arguments.pop().expect("it is the last argument");
    let (of, is_descending) = (value.of.array(), call.order.is_some_and(|order| order.descending));
    Ok([Value::aggregate("array_agg", vec![value], of)?, Value::constant(is_descending, Type::BOOL)])
}

fn mode(mut call: Call) -> Result<Value> {
    let kernel = if has_key(&call.arguments[0]) && call.result.base == Base::Bpchar {
        "array_mode_chars"
    } else {
        "array_mode"
    };
    Value::kernel(kernel, ranked(&mut call)?.into(), call.result)
}

/// Takes the sorted value out of the call. Gives what makes its percentile at a fraction, as a value of the type `of`.
fn percentile_at(call: &mut Call, of: Type) -> Result<impl Fn(Value) -> Result<Value> + use<>> {
    let value = call.arguments.pop().expect("it is the last argument");
    let is_padded = has_key(&value) && !value.of.is_array();
    call.arguments.push(if is_padded { Value::new(sort_key(value.expr), value.of) } else { value });
    let (ranked, kernel) = (ranked(call)?, format!("array_{}", call.function.name));
    Ok(move |fraction| {
        let found = Value::kernel(&kernel, ranked.iter().cloned().chain([fraction]).collect(), of)?;
        Ok(if is_padded { Value::new(cast(from_sort_key(found.expr), of.form()), of) } else { found })
    })
}

fn percentile(mut call: Call) -> Result<Value> {
    let of = call.result;
    percentile_at(&mut call, of)?(call.arguments.remove(0))
}

/// Each is a call of its own, which the planner can compute by ranges.
fn percentiles(mut call: Call) -> Result<Value> {
    let of = call.result.item();
    let (at, [fractions]) = (percentile_at(&mut call, of)?, call.exprs()?);
    let fractions = match ExprSimplifier::new(SimplifyContext::builder().build()).simplify(fractions) {
        Ok(Expr::Literal(ScalarValue::List(list), _)) => list.iter().next().flatten(),
        _ => None,
    };
    let fractions = fractions.as_ref().and_then(|all| all.as_primitive_opt::<Float64Type>());
    let Some(fractions) = fractions.filter(|all| !all.is_empty()) else {
        return not_impl_err!("percentiles that are not a constant array of one dimension");
    };
    let each = fractions.iter().map(|fraction| at(Value::constant(fraction, Type::FLOAT8)));
    let each = each.collect::<Result<Vec<_>>>()?;
    // Of no rows there is no array.
    let has_rows = each[0].expr.clone().is_not_null();
    let array = Value::kernel("make_array", each, call.result)?;
    Ok(Value { expr: when(has_rows, array.expr).end()?, ..array })
}
