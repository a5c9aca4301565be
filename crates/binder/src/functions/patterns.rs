//! LIKE, SIMILAR TO and regular expressions.

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Like, Operator, binary_expr};

use super::line::*;
use super::{Call, Function, Value, padded};

pub const LINES: &[&[Function]] =
    &[&operators(&[TEXT, TEXT]), &operators(&[BPCHAR, TEXT]), &operators(&[NAME, TEXT]), FUNCTIONS];

const FUNCTIONS: &[Function] = &[
    missing("~~", &[BYTEA, BYTEA], BOOL),
    missing("!~~", &[BYTEA, BYTEA], BOOL),
    same("like_escape", &[TEXT, TEXT], TEXT),
    missing("like_escape", &[BYTEA, BYTEA], BYTEA),
    scalar("similar_to_escape", &[TEXT], TEXT, |call| {
        call.and(Value::text("\\")).kernel("similar_to_escape")
    }),
    same("similar_to_escape", &[TEXT, TEXT], TEXT),
    kernel("substring", &[TEXT, TEXT], TEXT, "substring_of"),
    kernel("substring", &[TEXT, TEXT, TEXT], TEXT, "substring_of"),
    same("regexp_count", &[TEXT, TEXT], INT4),
    same("regexp_count", &[TEXT, TEXT, INT4], INT4),
    same("regexp_count", &[TEXT, TEXT, INT4, TEXT], INT4),
    same("regexp_instr", &[TEXT, TEXT], INT4),
    same("regexp_instr", &[TEXT, TEXT, INT4], INT4),
    same("regexp_instr", &[TEXT, TEXT, INT4, INT4], INT4),
    same("regexp_instr", &[TEXT, TEXT, INT4, INT4, INT4], INT4),
    same("regexp_instr", &[TEXT, TEXT, INT4, INT4, INT4, TEXT], INT4),
    same("regexp_instr", &[TEXT, TEXT, INT4, INT4, INT4, TEXT, INT4], INT4),
    same("regexp_like", &[TEXT, TEXT], BOOL),
    same("regexp_like", &[TEXT, TEXT, TEXT], BOOL),
    same("regexp_match", &[TEXT, TEXT], TEXTS),
    same("regexp_match", &[TEXT, TEXT, TEXT], TEXTS),
    set("regexp_matches", &[TEXT, TEXT], TEXTS, |call| call.rows("regexp_matches_to_array")),
    set("regexp_matches", &[TEXT, TEXT, TEXT], TEXTS, |call| call.rows("regexp_matches_to_array")),
    same("regexp_replace", &[TEXT, TEXT, TEXT], TEXT),
    same("regexp_replace", &[TEXT, TEXT, TEXT, TEXT], TEXT),
    same("regexp_replace", &[TEXT, TEXT, TEXT, INT4], TEXT),
    same("regexp_replace", &[TEXT, TEXT, TEXT, INT4, INT4], TEXT),
    same("regexp_replace", &[TEXT, TEXT, TEXT, INT4, INT4, TEXT], TEXT),
    same("regexp_split_to_array", &[TEXT, TEXT], TEXTS),
    same("regexp_split_to_array", &[TEXT, TEXT, TEXT], TEXTS),
    set("regexp_split_to_table", &[TEXT, TEXT], TEXT, |call| call.rows("regexp_split_to_array")),
    set("regexp_split_to_table", &[TEXT, TEXT, TEXT], TEXT, |call| call.rows("regexp_split_to_array")),
    same("regexp_substr", &[TEXT, TEXT], TEXT),
    same("regexp_substr", &[TEXT, TEXT, INT4], TEXT),
    same("regexp_substr", &[TEXT, TEXT, INT4, INT4], TEXT),
    same("regexp_substr", &[TEXT, TEXT, INT4, INT4, TEXT], TEXT),
    same("regexp_substr", &[TEXT, TEXT, INT4, INT4, TEXT, INT4], TEXT),
];

/// A `!` negates, and a `*` ignores case. A `CHAR` is matched with its spaces.
const fn operators(arguments: Slots) -> [Function; 8] {
    let (like, regex) = (scalar("~~", arguments, BOOL, like), scalar("~", arguments, BOOL, regex));
    [
        like,
        like.or("!~~"),
        like.or("~~*"),
        like.or("!~~*"),
        regex,
        regex.or("!~"),
        regex.or("~*"),
        regex.or("!~*"),
    ]
}

fn like(call: Call) -> Result<Value> {
    let (symbol, mut call) = (call.function.name, call.with(0, padded)?);
    let ([text, pattern], is_negated) = (call.exprs()?, symbol.starts_with('!'));
    call.gives(Expr::Like(Like::new(is_negated, text.into(), pattern.into(), None, symbol.ends_with('*'))))
}

fn regex(call: Call) -> Result<Value> {
    let operator = match call.function.name {
        "~" => Operator::RegexMatch,
        "~*" => Operator::RegexIMatch,
        "!~" => Operator::RegexNotMatch,
        _ => Operator::RegexNotIMatch,
    };
    let mut call = call.with(0, padded)?;
    let [text, pattern] = call.exprs()?;
    call.gives(binary_expr(text, operator, pattern))
}
