//! Some expressions never compute an operand, as `pg_typeof(sum(x))`. Its aggregates and sets still decide how many
//! rows the query has.

use crate::functions::Lowering;
use crate::functions::internal::DESPITE;
use crate::tree::{Expr, Kind};
use crate::types::Type;

/// `value`, with the aggregates and sets of the operands that it has `dropped`.
pub(super) fn despite<'a>(value: Expr, dropped: impl IntoIterator<Item = &'a Expr>) -> Expr {
    let (mut pending, mut calls) = (Vec::from_iter(dropped), Vec::new());
    while let Some(part) = pending.pop() {
        match &part.kind {
            Kind::Call(function, _) if matches!(function.lowering, Lowering::Set(_)) => {
                calls.push(part.clone())
            }
            Kind::Aggregate(_) => calls.push(part.clone()),
            _ => pending.extend(part.children()),
        }
    }
    calls.reverse();
    match value.kind {
        _ if calls.is_empty() => value,
        // A row stays written out, so that its fields can be named.
        Kind::Row(fields) => {
            let fields = fields.into_iter().map(|(name, field)| (name, despite_all(field, &calls)));
            Expr { kind: Kind::Row(fields.collect()), of: Type::RECORD }
        }
        _ => despite_all(value, &calls),
    }
}

fn despite_all(value: Expr, calls: &[Expr]) -> Expr {
    Expr { of: value.of, kind: Kind::Call(&DESPITE, [&[value], calls].concat()) }
}
