//! The aggregates of numbers.

use berth_sql::numeric::forms;
use datafusion::common::Result;
use datafusion::logical_expr::Operator;

use super::casts::{exactly, in_form};
use super::operators::of_numerics;
use crate::functions::line::*;
use crate::functions::{Call, Function, Slot, Value};
use crate::types::{Base, Type};

/// A sum has room for ten to this power of its largest value.
const SUM_DIGITS: i32 = 10;

pub const LINES: &[Function] = &[
    aggregate("sum", &[INT2], INT8, |mut call| sum(call.arguments.remove(0))),
    aggregate("sum", &[INT4], INT8, |mut call| sum(call.arguments.remove(0))),
    aggregate("sum", &[INT8], NUMERIC, |mut call| sum(call.arguments.remove(0))),
    aggregate("sum", &[NUMERIC], NUMERIC, |mut call| sum(call.arguments.remove(0))),
    own("sum", &[FLOAT4], FLOAT4),
    own("sum", &[FLOAT8], FLOAT8),
    aggregate("avg", &[INT2], NUMERIC, average),
    aggregate("avg", &[INT4], NUMERIC, average),
    aggregate("avg", &[INT8], NUMERIC, average),
    aggregate("avg", &[NUMERIC], NUMERIC, average),
    own("avg", &[FLOAT4], FLOAT8),
    own("avg", &[FLOAT8], FLOAT8),
    own("min", &[INT2], INT2),
    own("min", &[INT4], INT4),
    own("min", &[INT8], INT8),
    own("min", &[FLOAT4], FLOAT4),
    own("min", &[FLOAT8], FLOAT8),
    own("min", &[NUMERIC], NUMERIC),
    own("max", &[INT2], INT2),
    own("max", &[INT4], INT4),
    own("max", &[INT8], INT8),
    own("max", &[FLOAT4], FLOAT4),
    own("max", &[FLOAT8], FLOAT8),
    own("max", &[NUMERIC], NUMERIC),
    own("bit_and", &[INT2], INT2),
    own("bit_and", &[INT4], INT4),
    own("bit_and", &[INT8], INT8),
    own("bit_or", &[INT2], INT2),
    own("bit_or", &[INT4], INT4),
    own("bit_or", &[INT8], INT8),
    own("bit_xor", &[INT2], INT2),
    own("bit_xor", &[INT4], INT4),
    own("bit_xor", &[INT8], INT8),
];

pub const STATISTICS: &[[Function; 7]] = &[
    statistics(&[INT2], NUMERIC),
    statistics(&[INT4], NUMERIC),
    statistics(&[INT8], NUMERIC),
    statistics(&[NUMERIC], NUMERIC),
    statistics(&[FLOAT4], FLOAT8),
    statistics(&[FLOAT8], FLOAT8),
];

pub const OF_PAIRS: &[Function] = &[
    own("regr_count", &[FLOAT8, FLOAT8], INT8),
    of_pairs("regr_avgx"),
    of_pairs("regr_avgy"),
    of_pairs("regr_sxx"),
    of_pairs("regr_syy"),
    of_pairs("regr_sxy"),
    of_pairs("regr_slope"),
    of_pairs("regr_intercept"),
    of_pairs("regr_r2"),
    of_pairs("corr"),
    of_pairs("covar_pop"),
    of_pairs("covar_samp"),
];

pub const EXTENSIONS: [Function; 6] = extensions([
    own("median", &[FLOAT8], FLOAT8),
    own("approx_median", &[FLOAT8], FLOAT8),
    own("approx_percentile_cont", &[FLOAT8, FLOAT8], FLOAT8),
    own("approx_percentile_cont", &[FLOAT8, FLOAT8, INT8], FLOAT8),
    own("approx_percentile_cont_with_weight", &[FLOAT8, FLOAT8, FLOAT8], FLOAT8),
    own("approx_percentile_cont_with_weight", &[FLOAT8, FLOAT8, FLOAT8, INT8], FLOAT8),
]);

/// The kernel has the same name.
const fn own(name: &'static str, arguments: Slots, result: Slot) -> Function {
    aggregate(name, arguments, result, |call| {
        let name = call.function.name;
        call.aggregate(name)
    })
}

const fn of_pairs(name: &'static str) -> Function {
    own(name, &[FLOAT8, FLOAT8], FLOAT8)
}

const fn statistics(argument: Slots, result: Slot) -> [Function; 7] {
    let variance = aggregate("var_samp", argument, result, |call| statistic(call, "var"));
    let deviation = aggregate("stddev_samp", argument, result, |call| statistic(call, "stddev"));
    let of_all = aggregate("var_pop", argument, result, |call| statistic(call, "var_pop"));
    let root_of_all = aggregate("stddev_pop", argument, result, |call| statistic(call, "stddev_pop"));
    [
        variance,
        variance.or("variance"),
        variance.or("var").extension(),
        of_all,
        deviation,
        deviation.or("stddev"),
        root_of_all,
    ]
}

fn statistic(mut call: Call, kernel: &str) -> Result<Value> {
    if call.result == Type::NUMERIC {
        call.arguments = vec![in_form(exactly(call.arguments.remove(0)), &berth_types::NUMERIC)?];
    }
    call.aggregate(kernel)
}

/// Of integers or numerics.
fn sum(value: Value) -> Result<Value> {
    if matches!(value.of.base, Base::Int2 | Base::Int4) {
        return Value::aggregate("sum", vec![value.typed(Type::INT8)], Type::INT8);
    }
    let value = exactly(value);
    let value = match forms::digits(&value.form)
        .and_then(|(whole, places)| forms::fixed(whole + SUM_DIGITS, places))
    {
        Some(_) => value,
        None => in_form(value, &berth_types::NUMERIC)?,
    };
    Value::aggregate("sum", vec![value], Type::NUMERIC)
}

/// A sum and a count, which keep their fixed states, and which rollups have.
fn average(mut call: Call) -> Result<Value> {
    let [value] = call.take()?;
    if value.expr.is_volatile() {
        return Value::aggregate("avg", vec![in_form(exactly(value), &berth_types::NUMERIC)?], Type::NUMERIC);
    }
    let count = Value::aggregate("count", vec![value.clone()], Type::INT8)?;
    of_numerics(exactly(sum(value)?), Operator::Divide, exactly(count))
}
