//! The scalar functions of numbers, and their series.

use berth_sql::functions::text::to_number;
use berth_sql::numeric::forms;
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::cast;
use datafusion::scalar::ScalarValue;

use super::casts::whole;
use crate::functions::line::*;
use crate::functions::{Call, Function, Value};
use crate::types::Type;

pub const OF_INTEGERS: &[Function] = &[
    same("gcd", &[INT4, INT4], INT4),
    same("gcd", &[INT8, INT8], INT8),
    same("lcm", &[INT4, INT4], INT4),
    same("lcm", &[INT8, INT8], INT8),
    kernel("factorial", &[INT8], NUMERIC, "numeric_factorial"),
    set("generate_series", &[INT4, INT4], INT4, |call| call.rows("generate_series")),
    set("generate_series", &[INT8, INT8], INT8, |call| call.rows("generate_series")),
    set("generate_series", &[INT4, INT4, INT4], INT4, |call| call.rows("generate_series")),
    set("generate_series", &[INT8, INT8, INT8], INT8, |call| call.rows("generate_series")),
];

pub const OF_FLOATS: &[Function] = &[
    float("ceil"),
    float("ceil").or("ceiling"),
    float("floor"),
    float("trunc"),
    float("round_to_even").or("round"),
    float("signum").or("sign"),
    float("sqrt"),
    float("sqrt").or("|/"),
    float("cbrt"),
    float("cbrt").or("||/"),
    float("exp"),
    float("ln"),
    float("log10"),
    float("log10").or("log"),
    float("degrees"),
    float("radians"),
    float("sin"),
    float("cos"),
    float("tan"),
    float("cot"),
    float("asin"),
    float("acos"),
    float("atan"),
    float("sinh"),
    float("cosh"),
    float("tanh"),
    float("asinh"),
    float("acosh"),
    float("atanh"),
    same("atan2", &[FLOAT8, FLOAT8], FLOAT8),
    FLOAT_POWER,
    FLOAT_POWER.or("pow"),
    FLOAT_POWER.or("^"),
    same("pi", &[], FLOAT8),
    same("random", &[], FLOAT8).volatile(),
    same("width_bucket", &[FLOAT8, FLOAT8, FLOAT8, INT4], INT4),
];

pub const OF_NUMERICS: &[Function] = &[
    CEIL,
    CEIL.or("ceiling"),
    scalar("floor", &[NUMERIC], NUMERIC, |call| rounded(call, "numeric_floor")),
    scalar("round", &[NUMERIC], NUMERIC, |call| rounded(call, "numeric_round")),
    scalar("round", &[NUMERIC, INT4], NUMERIC, |call| rounded(call, "numeric_round")),
    scalar("trunc", &[NUMERIC], NUMERIC, |call| rounded(call, "numeric_trunc")),
    scalar("trunc", &[NUMERIC, INT4], NUMERIC, |call| rounded(call, "numeric_trunc")),
    scalar("sign", &[NUMERIC], NUMERIC, |call| {
        let form = forms::digits(&call.arguments[0].form).and(forms::fixed(1, 0));
        Ok(narrowed(call.kernel("numeric_sign")?, form))
    }),
    kernel("sqrt", &[NUMERIC], NUMERIC, "numeric_sqrt"),
    kernel("exp", &[NUMERIC], NUMERIC, "numeric_exp"),
    kernel("ln", &[NUMERIC], NUMERIC, "numeric_ln"),
    LOG10,
    LOG10.or("log"),
    kernel("log", &[NUMERIC, NUMERIC], NUMERIC, "numeric_log"),
    POWER,
    POWER.or("pow"),
    POWER.or("^"),
    kernel("div", &[NUMERIC, NUMERIC], NUMERIC, "numeric_div"),
    kernel("gcd", &[NUMERIC, NUMERIC], NUMERIC, "numeric_gcd"),
    kernel("lcm", &[NUMERIC, NUMERIC], NUMERIC, "numeric_lcm"),
    kernel("scale", &[NUMERIC], INT4, "numeric_scale"),
    kernel("trim_scale", &[NUMERIC], NUMERIC, "numeric_trim_scale"),
    scalar("min_scale", &[NUMERIC], INT4, |call| {
        let trimmed = Value::kernel("numeric_trim_scale", call.arguments, Type::NUMERIC)?;
        Value::kernel("numeric_scale", vec![trimmed], Type::INT4)
    }),
    same("width_bucket", &[NUMERIC, NUMERIC, NUMERIC, INT4], INT4),
    set("generate_series", &[NUMERIC, NUMERIC], NUMERIC, |mut call| {
        call.arguments.push(constant(1));
        call.rows("numeric_series")
    }),
    set("generate_series", &[NUMERIC, NUMERIC, NUMERIC], NUMERIC, |call| call.rows("numeric_series")),
];

pub const TEXTS: &[Function] = &[
    same("to_char", &[INT4, TEXT], TEXT).stable(),
    same("to_char", &[INT8, TEXT], TEXT).stable(),
    same("to_char", &[FLOAT4, TEXT], TEXT).stable(),
    same("to_char", &[FLOAT8, TEXT], TEXT).stable(),
    same("to_char", &[NUMERIC, TEXT], TEXT).stable(),
    scalar("to_number", &[TEXT, TEXT], NUMERIC, |mut call| {
        let [text, template] = call.take()?;
        let Some(template) = template.as_text().and_then(to_number::template) else {
            return not_impl_err!("to_number with a template that is not a constant of 9, 0, D, G and L");
        };
        let digits = Value::kernel(to_number::DIGITS.name, vec![text, Value::text(&template)], Type::TEXT)?;
        call.gives(cast(digits.expr, Type::NUMERIC.form()))
    })
    .stable(),
];

pub const EXTENSIONS: [Function; 8] = extensions([
    same("round", &[FLOAT8, INT4], FLOAT8),
    same("trunc", &[FLOAT8, INT4], FLOAT8),
    same("log", &[FLOAT8, FLOAT8], FLOAT8),
    float("log2"),
    float("signum"),
    same("isnan", &[FLOAT8], BOOL),
    same("iszero", &[FLOAT8], BOOL),
    same("nanvl", &[FLOAT8, FLOAT8], FLOAT8),
]);

const FLOAT_POWER: Function = same("power", &[FLOAT8, FLOAT8], FLOAT8);
const POWER: Function = kernel("power", &[NUMERIC, NUMERIC], NUMERIC, "numeric_power");
const CEIL: Function = scalar("ceil", &[NUMERIC], NUMERIC, |call| rounded(call, "numeric_ceil"));
const LOG10: Function = scalar("log10", &[NUMERIC], NUMERIC, |mut call| {
    call.arguments.insert(0, constant(10));
    call.kernel("numeric_log")
});

const fn float(name: &'static str) -> Function {
    same(name, &[FLOAT8], FLOAT8)
}

fn constant(whole: i128) -> Value {
    Value::constant(ScalarValue::Decimal128(Some(whole), 2, 0), Type::NUMERIC)
}

/// In a fixed form that is known to hold it, if there is one.
fn narrowed(value: Value, form: Option<arrow::datatypes::DataType>) -> Value {
    let form = form.unwrap_or_else(|| value.form.clone());
    Value { of: value.of, expr: value.cast_to(&form), form }
}

/// A fixed value stays fixed if the places are constant. It may gain a digit, as 9.5 does.
fn rounded(mut call: Call, kernel: &str) -> Result<Value> {
    if call.arguments.len() == 1 {
        call.arguments.push(Value::constant(0i32, Type::INT4));
    }
    let (digits, places) = (forms::digits(&call.arguments[0].form), whole(&call.arguments[1]));
    let form = digits.zip(places).and_then(|((whole, own), places)| {
        forms::fixed(whole + i32::from(places < own.into()), places.clamp(0, i32::MAX.into()) as i32)
    });
    // A cast rounds to the nearest.
    if form.is_some() && kernel == "numeric_round" && places >= Some(0) {
        return Ok(narrowed(Value { of: call.result, ..call.arguments.remove(0) }, form));
    }
    Ok(narrowed(call.kernel(kernel)?, form))
}
