//! `json` and `jsonb`. A document is built as text, which a cast then checks and, for a `jsonb`, normalises.

use berth_sql::error::wrap;
use berth_types::Code;
use datafusion::common::Result;
use datafusion::logical_expr::{Operator, binary_expr};

use super::aggregates::sorted_set;
use super::line::*;
use super::{Call, Function, Value, padded, row};
use crate::types::{Base, Type};

pub const LINES: &[&[Function]] = &[OPERATORS, READERS, PATHS, EDITORS, BUILDERS];

const OPERATORS: &[Function] = &[
    kernel("->", &[JSON, TEXT], JSON, "json_get"),
    kernel("->", &[JSON, INT4], JSON, "json_get"),
    kernel("->", &[JSONB, TEXT], JSONB, "json_get"),
    kernel("->", &[JSONB, INT4], JSONB, "json_get"),
    kernel("->>", &[JSON, TEXT], TEXT, "json_get_text"),
    kernel("->>", &[JSON, INT4], TEXT, "json_get_text"),
    kernel("->>", &[JSONB, TEXT], TEXT, "json_get_text"),
    kernel("->>", &[JSONB, INT4], TEXT, "json_get_text"),
    kernel("#>", &[JSON, TEXTS], JSON, "json_get"),
    kernel("#>", &[JSONB, TEXTS], JSONB, "json_get"),
    kernel("#>>", &[JSON, TEXTS], TEXT, "json_get_text"),
    kernel("#>>", &[JSONB, TEXTS], TEXT, "json_get_text"),
    kernel("@>", &[JSONB, JSONB], BOOL, "jsonb_contains"),
    scalar("<@", &[JSONB, JSONB], BOOL, |call| call.swapped().kernel("jsonb_contains")),
    kernel("?", &[JSONB, TEXT], BOOL, "jsonb_exists_any"),
    kernel("?|", &[JSONB, TEXTS], BOOL, "jsonb_exists_any"),
    kernel("?&", &[JSONB, TEXTS], BOOL, "jsonb_exists_all"),
    kernel("||", &[JSONB, JSONB], JSONB, "jsonb_concat"),
    kernel("-", &[JSONB, TEXT], JSONB, "jsonb_delete"),
    kernel("-", &[JSONB, TEXTS], JSONB, "jsonb_delete"),
    kernel("-", &[JSONB, INT4], JSONB, "jsonb_delete_item"),
    kernel("#-", &[JSONB, TEXTS], JSONB, "jsonb_delete_path"),
];

const READERS: &[Function] = &[
    same("json_typeof", &[JSON], TEXT),
    kernel("jsonb_typeof", &[JSONB], TEXT, "json_typeof"),
    same("json_array_length", &[JSON], INT4),
    kernel("jsonb_array_length", &[JSONB], INT4, "json_array_length"),
    scalar("json_extract_path", &[JSON, TEXT], JSON, |call| with_path(call)?.kernel("json_get")).variadic(),
    scalar("jsonb_extract_path", &[JSONB, TEXT], JSONB, |call| with_path(call)?.kernel("json_get"))
        .variadic(),
    scalar("json_extract_path_text", &[JSON, TEXT], TEXT, |call| with_path(call)?.kernel("json_get_text"))
        .variadic(),
    scalar("jsonb_extract_path_text", &[JSONB, TEXT], TEXT, |call| with_path(call)?.kernel("json_get_text"))
        .variadic(),
    same("jsonb_concat", &[JSONB, JSONB], JSONB),
    same("jsonb_contains", &[JSONB, JSONB], BOOL),
    same("jsonb_delete", &[JSONB, TEXT], JSONB),
    kernel("jsonb_exists", &[JSONB, TEXT], BOOL, "jsonb_exists_any"),
    same("jsonb_exists_all", &[JSONB, TEXTS], BOOL),
    same("jsonb_exists_any", &[JSONB, TEXTS], BOOL),
    set("json_array_elements", &[JSON], JSON, |call| call.rows("json_items"))
        .with_columns(&[("value", Type::JSON)]),
    set("jsonb_array_elements", &[JSONB], JSONB, |call| call.rows("json_items"))
        .with_columns(&[("value", Type::JSONB)]),
    set("json_array_elements_text", &[JSON], TEXT, |call| call.rows("json_item_texts"))
        .with_columns(&[("value", Type::TEXT)]),
    set("jsonb_array_elements_text", &[JSONB], TEXT, |call| call.rows("json_item_texts"))
        .with_columns(&[("value", Type::TEXT)]),
    set("json_object_keys", &[JSON], TEXT, |call| call.rows("json_keys")),
    set("jsonb_object_keys", &[JSONB], TEXT, |call| call.rows("json_keys")),
    set("json_each", &[JSON], RECORD, members).with_columns(&[("key", Type::TEXT), ("value", Type::JSON)]),
    set("jsonb_each", &[JSONB], RECORD, members).with_columns(&[("key", Type::TEXT), ("value", Type::JSONB)]),
    set("json_each_text", &[JSON], RECORD, members)
        .with_columns(&[("key", Type::TEXT), ("value", Type::TEXT)]),
    set("jsonb_each_text", &[JSONB], RECORD, members)
        .with_columns(&[("key", Type::TEXT), ("value", Type::TEXT)]),
];

const WITH_PATH: Slots = &[JSONB, JSONPATH, JSONB, BOOL];
const PATH_DEFAULTS: &[(&str, Option<&str>)] =
    &[("target", None), ("path", None), ("vars", Some("{}")), ("silent", Some("false"))];

const PATHS: &[Function] = &[
    kernel("@?", &[JSONB, JSONPATH], BOOL, "jsonb_path_exists"),
    kernel("@@", &[JSONB, JSONPATH], BOOL, "jsonb_path_match"),
    missing("@@", &[TEXT, TEXT], BOOL).stable(),
    same("jsonb_path_exists", WITH_PATH, BOOL).with_defaults(PATH_DEFAULTS),
    same("jsonb_path_match", WITH_PATH, BOOL).with_defaults(PATH_DEFAULTS),
    same("jsonb_path_query_array", WITH_PATH, JSONB).with_defaults(PATH_DEFAULTS),
    same("jsonb_path_query_first", WITH_PATH, JSONB).with_defaults(PATH_DEFAULTS),
    set("jsonb_path_query", WITH_PATH, JSONB, |call| call.rows("jsonb_path_query"))
        .with_defaults(PATH_DEFAULTS),
];

const EDITORS: &[Function] = &[
    same("jsonb_set", &[JSONB, TEXTS, JSONB, BOOL], JSONB).with_defaults(&[
        ("jsonb_in", None),
        ("path", None),
        ("replacement", None),
        ("create_if_missing", Some("true")),
    ]),
    same("jsonb_insert", &[JSONB, TEXTS, JSONB, BOOL], JSONB).with_defaults(&[
        ("jsonb_in", None),
        ("path", None),
        ("replacement", None),
        ("insert_after", Some("false")),
    ]),
    same("json_strip_nulls", &[JSON], JSON),
    kernel("jsonb_strip_nulls", &[JSONB], JSONB, "json_strip_nulls"),
];

const BUILDERS: &[Function] = &[
    kernel("to_json", &[ELEMENT], JSON, "as_json").stable(),
    kernel("to_jsonb", &[ELEMENT], JSONB, "as_json").stable(),
    kernel("array_to_json", &[ARRAY], JSON, "as_json").stable(),
    kernel("row_to_json", &[RECORD], JSON, "as_json").stable(),
    missing("array_to_json", &[ARRAY, BOOL], JSON).stable(),
    missing("row_to_json", &[RECORD, BOOL], JSON).stable(),
    scalar("json_build_array", &[], JSON, build_array).stable(),
    scalar("json_build_array", &[ANY], JSON, build_array).variadic().stable(),
    scalar("jsonb_build_array", &[], JSONB, build_array).stable(),
    scalar("jsonb_build_array", &[ANY], JSONB, build_array).variadic().stable(),
    scalar("json_build_object", &[], JSON, build_object).stable(),
    scalar("json_build_object", &[ANY], JSON, build_object).variadic().stable(),
    scalar("jsonb_build_object", &[], JSONB, build_object).stable(),
    scalar("jsonb_build_object", &[ANY], JSONB, build_object).variadic().stable(),
    aggregate("json_agg", &[ELEMENT], JSON, gather_items).stable(),
    aggregate("jsonb_agg", &[ELEMENT], JSONB, gather_items).stable(),
    aggregate("json_object_agg", &[ANY, ANY], JSON, gather_members).stable(),
    aggregate("jsonb_object_agg", &[ANY, ANY], JSONB, gather_members),
];

fn with_path(mut call: Call) -> Result<Call> {
    let steps = call.arguments.split_off(1);
    Ok(call.and(Value::kernel("make_array", steps, Type::TEXT.array())?))
}

fn members(call: Call) -> Result<Vec<Value>> {
    let of = call.function.columns[1].1;
    let values = if of == Type::TEXT { "json_value_texts" } else { "json_values" };
    Ok(vec![
        Value::kernel("json_keys", call.arguments.clone(), Type::TEXT.array())?,
        Value::kernel(values, call.arguments, of.array())?,
    ])
}

fn of_texts(name: &str, arguments: Vec<Value>) -> Result<Value> {
    Value::kernel(name, arguments, Type::TEXT)
}

fn item(value: Value) -> Result<Value> {
    of_texts("coalesce", vec![of_texts("as_json", vec![padded(value)?])?, Value::text("null")])
}

fn member(key: Value, value: Value) -> Result<Value> {
    let key = of_texts("as_json_key", vec![of_texts("as_json", vec![padded(key)?])?])?;
    of_texts("concat", vec![key, Value::text(" : "), item(value)?])
}

/// It is NULL if `inside` is.
fn document(open: &str, inside: Value, close: &str, of: Type) -> Result<Value> {
    let joined = |left, right| binary_expr(left, Operator::StringConcat, right);
    Ok(Value::new(joined(joined(Value::text(open).expr, inside.expr), Value::text(close).expr), Type::TEXT)
        .typed(of))
}

fn listed(parts: impl Iterator<Item = Result<Value>>) -> Result<Value> {
    let arguments = [Ok(Value::text(", "))].into_iter().chain(parts).collect::<Result<Vec<_>>>()?;
    if arguments.len() == 1 { Ok(Value::text("")) } else { of_texts("concat_ws", arguments) }
}

fn build_array(call: Call) -> Result<Value> {
    document("[", listed(call.arguments.into_iter().map(item))?, "]", call.result)
}

fn build_object(call: Call) -> Result<Value> {
    if call.arguments.len() % 2 == 1 {
        return Err(wrap(Code::InvalidSetting.error("argument list must have even number of elements")));
    }
    let mut arguments = call.arguments.into_iter();
    let members = std::iter::from_fn(|| Some(member(arguments.next()?, arguments.next()?)));
    document("{", listed(members)?, "}", call.result)
}

fn gathered(part: Value, separator: &str) -> Result<Value> {
    let parts = Value::aggregate("array_agg", vec![part], Type::TEXT.array())?;
    of_texts("array_to_string", vec![parts, Value::text(separator)])
}

fn gather_items(mut call: Call) -> Result<Value> {
    let [value] = call.take()?;
    let separator = if value.of.is_array() || value.of.base == Base::Record { ", \n " } else { ", " };
    if let Some(order) = call.order {
        let of = value.of.array();
        let values = sorted_set(Value::aggregate("array_agg", vec![value], of)?, order)?;
        let array = of_texts("as_json", vec![values])?.typed(Type::JSON);
        let items = Value::kernel("json_items", vec![array], Type::JSON.array())?;
        let inside = of_texts("array_to_string", vec![items, Value::text(separator)])?;
        return document("[", inside, "]", call.result);
    }
    document("[", gathered(item(value)?, separator)?, "]", call.result)
}

fn gather_members(mut call: Call) -> Result<Value> {
    let [key, value] = call.take()?;
    let text = member(key.clone(), value.clone())?;
    let Some(order) = call.order else { return document("{ ", gathered(text, ", ")?, " }", call.result) };
    let pair = |first, second| row(vec![("first".into(), first), ("second".into(), second)]);
    let keyed = Value::aggregate("array_agg", vec![pair(pair(key, value)?, text)?], Type::RECORD.array())?;
    let [descending, nulls_first] =
        [order.descending, order.nulls_first].map(|flag| Value::constant(flag, Type::BOOL));
    let texts =
        Value::kernel("array_sorted_set_by_key", vec![keyed, descending, nulls_first], Type::TEXT.array())?;
    document("{ ", of_texts("array_to_string", vec![texts, Value::text(", ")])?, " }", call.result)
}
