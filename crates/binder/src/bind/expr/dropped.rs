//! Some expressions never compute an operand, as `pg_typeof(sum(x))`. Its aggregates and sets still decide how many
//! rows the query has.

use crate::functions::Lowering;
use crate::functions::internal::DESPITE;
use crate::tree::{Expr, Kind};

/// `value`, with the aggregates and sets of the operands that it has `dropped`.
pub(super) fn despite<'a>(value: Expr, dropped: impl IntoIterator<Item = &'a Expr>) -> Expr {
    with_calls(value, &calls_in(dropped, true))
}

/// One `field` of a row. PostgreSQL drops the `others` after it has found their aggregates, but before their sets.
pub(super) fn despite_fields<'a>(field: Expr, others: impl IntoIterator<Item = &'a Expr>) -> Expr {
    with_calls(field, &calls_in(others, false))
}

fn calls_in<'a>(operands: impl IntoIterator<Item = &'a Expr>, with_sets: bool) -> Vec<Expr> {
    let (mut pending, mut calls) = (Vec::from_iter(operands), Vec::new());
    while let Some(part) = pending.pop() {
        match &part.kind {
            Kind::Call(function, _) if with_sets && matches!(function.lowering, Lowering::Set(_)) => {
                calls.push(part.clone())
            }
            Kind::Aggregate(_) => calls.push(part.clone()),
            _ => pending.extend(part.children()),
        }
    }
    calls.reverse();
    calls
}

fn with_calls(value: Expr, calls: &[Expr]) -> Expr {
    let of = value.of;
    match value.kind {
        _ if calls.is_empty() => value,
        // A row stays written out, so that its fields can be named.
        Kind::Row(fields) => {
            let fields = fields.into_iter().map(|(name, field)| (name, with_calls(field, calls)));
            Expr { kind: Kind::Row(fields.collect()), of }
        }
        _ => Expr { kind: Kind::Call(&DESPITE, [&[value], calls].concat()), of },
    }
}
