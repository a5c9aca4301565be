//! The comparisons of all but numbers, and the counts of NULLs.

use berth_sql::functions::datetime::intervals::SPAN;
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, binary_expr};

use super::line::*;
use super::{Call, Function, Value, compared};
use crate::types::Type;

pub const LINES: &[&[Function]] = &[
    &comparisons(&[BOOL, BOOL], by_keys),
    &comparisons(&[TEXT, TEXT], by_keys),
    &comparisons(&[NAME, NAME], by_keys),
    &comparisons(&[NAME, TEXT], by_keys),
    &comparisons(&[TEXT, NAME], by_keys),
    &comparisons(&[BPCHAR, BPCHAR], by_keys),
    &comparisons(&[CHAR, CHAR], by_keys),
    &comparisons(&[BYTEA, BYTEA], by_keys),
    &comparisons(&[UUID, UUID], by_keys),
    &comparisons(&[JSONB, JSONB], by_keys),
    &comparisons(&[OID, OID], by_keys),
    &comparisons(&[ARRAY, ARRAY], by_keys),
    &comparisons(&[RECORD, RECORD], by_keys),
    &comparisons(&[TIME, TIME], by_keys),
    &comparisons(&[INTERVAL, INTERVAL], by_lengths),
    &comparisons(&[DATE, DATE], by_keys),
    &comparisons(&[TIMESTAMP, TIMESTAMP], by_keys),
    &comparisons(&[TIMESTAMPTZ, TIMESTAMPTZ], by_keys),
    &comparisons(&[DATE, TIMESTAMP], |call| both_as(call, Type::TIMESTAMP)),
    &comparisons(&[TIMESTAMP, DATE], |call| both_as(call, Type::TIMESTAMP)),
    &as_instants(&[DATE, TIMESTAMPTZ]),
    &as_instants(&[TIMESTAMPTZ, DATE]),
    &as_instants(&[TIMESTAMP, TIMESTAMPTZ]),
    &as_instants(&[TIMESTAMPTZ, TIMESTAMP]),
    &[
        scalar("num_nulls", &[ANY], INT4, |call| count(call, Expr::is_null)).variadic(),
        scalar("num_nonnulls", &[ANY], INT4, |call| count(call, Expr::is_not_null)).variadic(),
    ],
];

const fn as_instants(arguments: Slots) -> [Function; 6] {
    let [a, b, c, d, e, f] = comparisons(arguments, |call| both_as(call, Type::TIMESTAMPTZ));
    [a.stable(), b.stable(), c.stable(), d.stable(), e.stable(), f.stable()]
}

fn by_keys(mut call: Call) -> Result<Value> {
    call.arguments = compared(call.arguments)?;
    call.binary()
}

/// The optimiser takes the cast off a column that is compared with a constant.
fn both_as(mut call: Call, common: Type) -> Result<Value> {
    call.arguments = call.arguments.into_iter().map(|time| time.typed(common)).collect();
    call.binary()
}

fn by_lengths(mut call: Call) -> Result<Value> {
    let [left, right] = call.exprs()?.map(|interval| SPAN.call(vec![interval]));
    call.gives(binary_expr(left, call.operator()?, right))
}

fn count(call: Call, test: fn(Expr) -> Expr) -> Result<Value> {
    let ones = call
        .arguments
        .into_iter()
        .map(|value| Value::new(test(value.expr), Type::BOOL).typed(Type::INT4).expr);
    Ok(Value::new(ones.reduce(|sum, one| sum + one).expect("it takes at least one"), Type::INT4))
}
