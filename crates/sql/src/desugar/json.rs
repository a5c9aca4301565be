//! The functions that build JSON, in terms of text, and those that take it apart, under one name for both its types.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArguments, Ident,
};

use super::refusals::refusal;
use crate::ast::{binary, call, cast, plain_arguments, text};
use crate::functions::json::{
    AS_JSON, AS_KEY, GET, GET_TEXT, ITEM_TEXTS, ITEMS, KEYS, LENGTH, TYPE, VALUE_TEXTS, VALUES,
};

/// `None` unless `name` is such a function, with fitting arguments.
pub(super) fn desugared(name: &str, function: &Function) -> Option<Expr> {
    let (kind, job) = match name {
        "to_json" | "array_to_json" => (DataType::JSON, "of"),
        "to_jsonb" => (DataType::JSONB, "of"),
        _ if let Some(job) = name.strip_prefix("jsonb_") => (DataType::JSONB, job),
        _ => (DataType::JSON, name.strip_prefix("json_")?),
    };
    let FunctionArguments::List(list) = &function.args else { return None };
    let arguments = plain_arguments(&list.args)?;
    let typed = |value: Expr| cast(value, kind.clone());
    let path =
        |steps: &[Expr]| call("make_array", steps.iter().map(|step| cast(step.clone(), DataType::Text)));
    let listed = |items: Vec<Expr>| match items.is_empty() {
        true => text(""),
        false => call("concat_ws", [text(", ")].into_iter().chain(items)),
    };
    let gathered = |value: Expr| {
        let mut list = list.clone();
        list.args = vec![FunctionArg::Unnamed(value.into())];
        let all = Function {
            name: Ident::new("array_agg").into(),
            args: FunctionArguments::List(list),
            ..function.clone()
        };
        call("array_to_string", [Expr::Function(all), text(", ")])
    };
    Some(match (job, &arguments[..]) {
        ("agg" | "object_agg", _) if list.duplicate_treatment.is_some() => {
            refusal("DISTINCT in an aggregate of JSON")
        }
        ("agg", [value]) => typed(between("[", gathered(item(value)), "]")),
        ("object_agg", pair @ [_, _]) => typed(between("{ ", gathered(member(pair)), " }")),
        _ if function.over.is_some() || function.filter.is_some() => return None,
        ("of", [value]) => typed(call(AS_JSON.name, [value.clone()])),
        ("build_array", values) => typed(between("[", listed(values.iter().map(item).collect()), "]")),
        ("build_object", pairs) if pairs.len() % 2 == 0 => {
            typed(between("{", listed(pairs.chunks(2).map(member).collect()), "}"))
        }
        ("typeof", [value]) => call(TYPE.name, [typed(value.clone())]),
        ("array_length", [value]) => call(LENGTH.name, [typed(value.clone())]),
        ("extract_path", [value, steps @ ..]) => call(GET.name, [typed(value.clone()), path(steps)]),
        ("extract_path_text", [value, steps @ ..]) => {
            call(GET_TEXT.name, [typed(value.clone()), path(steps)])
        }
        _ => {
            let [(_, only)] = <[_; 1]>::try_from(as_arrays(name, &arguments)?).ok()?;
            call("unnest", [only])
        }
    })
}

/// Each column of a set-returning function as an array, with its name unless that is the function's.
pub(crate) fn as_arrays(name: &str, arguments: &[Expr]) -> Option<Vec<(Option<&'static str>, Expr)>> {
    let ((kind, job), [value]) = (name.split_once('_')?, arguments) else { return None };
    let kind =
        [("json", DataType::JSON), ("jsonb", DataType::JSONB)].into_iter().find(|(own, _)| *own == kind)?.1;
    let columns: &[_] = match job {
        "array_elements" => &[(Some("value"), ITEMS)],
        "array_elements_text" => &[(Some("value"), ITEM_TEXTS)],
        "object_keys" => &[(None, KEYS)],
        "each" => &[(Some("key"), KEYS), (Some("value"), VALUES)],
        "each_text" => &[(Some("key"), KEYS), (Some("value"), VALUE_TEXTS)],
        _ => return None,
    };
    Some(
        columns
            .iter()
            .map(|(name, function)| (*name, call(function.name, [cast(value.clone(), kind.clone())])))
            .collect(),
    )
}

fn item(value: &Expr) -> Expr {
    call("coalesce", [call(AS_JSON.name, [value.clone()]), text("null")])
}

fn member(pair: &[Expr]) -> Expr {
    call("concat", [call(AS_KEY.name, [call(AS_JSON.name, [pair[0].clone()])]), text(" : "), item(&pair[1])])
}

fn between(open: &str, inside: Expr, close: &str) -> Expr {
    binary(
        binary(text(open), BinaryOperator::StringConcat, inside),
        BinaryOperator::StringConcat,
        text(close),
    )
}
