//! The functions that PostgreSQL lacks, nearly all DataFusion's, under the types that it would give them.

use berth_sql::error::wrap;
use berth_types::Code;
use datafusion::common::Result;
use datafusion::logical_expr::{ExprFunctionExt, lit, when};

use super::aggregates::by_name;
use super::line::*;
use super::time::clock;
use super::{Call, CastKind, Function, Slot, Value, cast, key, padded};
use crate::types::{Base, Type};

const INT8S: Slot = Slot::Is(Type::INT8.array());

pub const LINES: &[&[Function]] = &[GENERAL, TIMES, ARRAYS, VECTORS];

const GENERAL: &[Function] = &extensions([
    aggregate("all_distinct", &[INT8], BOOL, by_name),
    aggregate("any_value", &[ELEMENT], ELEMENT, by_name),
    aggregate("approx_distinct", &[ANY], INT8, |call| by_name(call.with(0, key)?)),
    scalar("arrow_typeof", &[ANY], TEXT, |call| Ok(Value::text(&call.arguments[0].form.to_string()))),
    // What `text::bit(n)::bigint` is bound as. The last argument is the integer's number of bits.
    same("bits_as_integer", &[TEXT, INT4, INT4], INT8),
    same("contains", &[TEXT, TEXT], BOOL),
    aggregate("count_if", &[BOOL], INT8, count_if),
    aggregate("determines", &[INT8, INT8], BOOL, by_name),
    same("digest", &[TEXT, TEXT], BYTEA),
    same("digest", &[BYTEA, TEXT], BYTEA),
    same("ends_with", &[TEXT, TEXT], BOOL),
    same("find_in_set", &[TEXT, TEXT], INT4),
    same("levenshtein", &[TEXT, TEXT], INT4),
    aggregate("max", &[BYTEA], BYTEA, by_name),
    aggregate("max_by", &[ELEMENT, ANY], ELEMENT, extreme_by),
    aggregate("min", &[BYTEA], BYTEA, by_name),
    aggregate("min_by", &[ELEMENT, ANY], ELEMENT, extreme_by),
    kernel("nvl", &[COMPATIBLE, COMPATIBLE], COMPATIBLE, "coalesce"),
    scalar("nvl2", &[ANY, COMPATIBLE, COMPATIBLE], COMPATIBLE, nvl2),
    same("st_distance_sphere", &[FLOAT8, FLOAT8, FLOAT8, FLOAT8], FLOAT8),
    same("struct", &[ANY], RECORD).variadic(),
    same("substr_index", &[TEXT, TEXT, INT8], TEXT),
    same("uuid", &[], TEXT).volatile(),
    same("xxh3", &[INT8, INT8], INT8),
    same("xxh3", &[TEXT, INT8], INT8),
]);

const TIMES: &[Function] = &extensions([
    same("date_bin", &[INTERVAL, TIMESTAMP], TIMESTAMP),
    same("date_bin", &[INTERVAL, TIMESTAMPTZ], TIMESTAMPTZ),
    scalar("date_diff", &[TEXT, DATE, DATE], INT8, date_diff),
    scalar("date_diff", &[TEXT, TIMESTAMP, TIMESTAMP], INT8, date_diff),
    scalar("date_diff", &[TEXT, TIMESTAMPTZ, TIMESTAMPTZ], INT8, date_diff).stable(),
    same("from_unixtime", &[INT8], TIMESTAMP),
    scalar("to_date", &[TEXT], DATE, as_result).stable(),
    scalar("to_local_time", &[TIMESTAMPTZ], TIMESTAMP, as_result).stable(),
    scalar("to_time", &[TEXT], TIME, as_result).stable(),
    same("to_timestamp_micros", &[INT8], TIMESTAMPTZ),
    same("to_timestamp_millis", &[INT8], TIMESTAMPTZ),
    same("to_timestamp_nanos", &[INT8], TIMESTAMPTZ),
    same("to_timestamp_seconds", &[INT8], TIMESTAMPTZ),
    same("to_unixtime", &[TIMESTAMP], INT8),
    same("to_unixtime", &[TIMESTAMPTZ], INT8),
    scalar("today", &[], DATE, clock).stable(),
]);

const ARRAYS: &[Function] = &extensions([
    same("array_any_value", &[ARRAY], ELEMENT),
    same("array_compact", &[ARRAY], ARRAY),
    same("array_concat", &[COMPATIBLE_ARRAY], COMPATIBLE_ARRAY).variadic(),
    same("array_distinct", &[ARRAY], ARRAY),
    same("array_element", &[ARRAY, INT8], ELEMENT),
    same("array_except", &[COMPATIBLE_ARRAY, COMPATIBLE_ARRAY], COMPATIBLE_ARRAY),
    same("array_has", &[COMPATIBLE_ARRAY, COMPATIBLE], BOOL),
    same("array_has_all", &[COMPATIBLE_ARRAY, COMPATIBLE_ARRAY], BOOL),
    same("array_has_any", &[COMPATIBLE_ARRAY, COMPATIBLE_ARRAY], BOOL),
    same("array_intersect", &[COMPATIBLE_ARRAY, COMPATIBLE_ARRAY], COMPATIBLE_ARRAY),
    same("array_max", &[ARRAY], ELEMENT),
    same("array_min", &[ARRAY], ELEMENT),
    same("array_pop_back", &[ARRAY], ARRAY),
    same("array_pop_front", &[ARRAY], ARRAY),
    same("array_remove_all", &[COMPATIBLE_ARRAY, COMPATIBLE], COMPATIBLE_ARRAY),
    same("array_remove_n", &[COMPATIBLE_ARRAY, COMPATIBLE, INT8], COMPATIBLE_ARRAY),
    same("array_repeat", &[ELEMENT, INT8], ARRAY),
    same("array_replace_all", &[COMPATIBLE_ARRAY, COMPATIBLE, COMPATIBLE], COMPATIBLE_ARRAY),
    same("array_replace_n", &[COMPATIBLE_ARRAY, COMPATIBLE, COMPATIBLE, INT8], COMPATIBLE_ARRAY),
    same("array_reverse", &[ARRAY], ARRAY),
    same("array_slice", &[ARRAY, INT8, INT8], ARRAY),
    same("array_slice", &[ARRAY, INT8, INT8, INT8], ARRAY),
    same("array_sort", &[ARRAY], ARRAY),
    same("array_sort", &[ARRAY, TEXT], ARRAY),
    same("array_sort", &[ARRAY, TEXT, TEXT], ARRAY),
    same("array_union", &[COMPATIBLE_ARRAY, COMPATIBLE_ARRAY], COMPATIBLE_ARRAY),
    same("empty", &[ARRAY], BOOL),
    same("make_array", &[COMPATIBLE], COMPATIBLE_ARRAY).variadic(),
    same("range", &[INT8], INT8S),
    same("range", &[INT8, INT8], INT8S),
    same("range", &[INT8, INT8, INT8], INT8S),
]);

const VECTORS: &[Function] = &extensions([
    same("array_add", &[FLOAT8S, FLOAT8S], FLOAT8S),
    same("array_avg", &[FLOAT8S], FLOAT8),
    same("array_distance", &[FLOAT8S, FLOAT8S], FLOAT8),
    same("array_normalize", &[FLOAT8S], FLOAT8S),
    same("array_product", &[FLOAT8S], FLOAT8),
    same("array_scale", &[FLOAT8S, FLOAT8], FLOAT8S),
    same("array_subtract", &[FLOAT8S, FLOAT8S], FLOAT8S),
    same("array_sum", &[FLOAT8S], FLOAT8),
    same("cosine_distance", &[FLOAT8S, FLOAT8S], FLOAT8),
    same("inner_product", &[FLOAT8S, FLOAT8S], FLOAT8),
]);

fn as_result(mut call: Call) -> Result<Value> {
    let [value] = call.take()?;
    call.gives_value(value)
}

fn count_if(mut call: Call) -> Result<Value> {
    let [condition] = call.exprs()?;
    call.and(Value::new(when(condition, lit(true)).end()?, Type::BOOL)).aggregate("count")
}

/// The first argument of the row whose second is the greatest, or the least.
fn extreme_by(mut call: Call) -> Result<Value> {
    let [value, rank] = call.take()?;
    if rank.of.base == Base::Json {
        return Err(wrap(
            Code::UndefinedFunction.error("could not identify an ordering operator for type json"),
        ));
    }
    let (first, rank) =
        (Value::aggregate("first_value", vec![padded(value)?], call.result)?, key(rank)?.expr);
    let order = vec![rank.clone().sort(call.function.name == "min_by", false)];
    Ok(Value { expr: first.expr.order_by(order).filter(rank.is_not_null()).build()?, ..first })
}

fn date_diff(mut call: Call) -> Result<Value> {
    let [unit, from, to] = call.take()?;
    let local = |time: &Value| cast(time.clone(), Type::TIMESTAMP, CastKind::Implicit, call.zone);
    let locals = [local(&from)?, local(&to)?];
    let instants = if from.of.base == Base::Timestamptz { [from, to] } else { locals.clone() };
    Value::kernel("units_between", [&[unit][..], &locals, &instants].concat(), call.result)
}

fn nvl2(mut call: Call) -> Result<Value> {
    let [test, present, absent] = call.take()?;
    let expr = when(test.expr.is_not_null(), present.expr).otherwise(absent.expr)?;
    Ok(Value { expr, of: call.result, form: present.form })
}
