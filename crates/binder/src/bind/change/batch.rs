//! Many runs of one statement as one query, over a relation that has a row of parameters for each run.
//!
//! ```text
//! UPDATE t SET n = n + $1 WHERE k = $2
//! UPDATE t SET n = n + p1 FROM unnest($1, $2) WITH ORDINALITY AS runs (p1, p2, place) WHERE k = p2 RETURNING place
//! ```
//!
//! That is right for a statement that reads and writes one row, which it names by its key, and reads nothing else.
//! Runs with different keys then give the same rows in any order.

use berth_sql::change::{Action, Batching};
use berth_types::Result;

use super::rows::{Rows, case, row_number, whole};
use super::{Rewriter, code};
use crate::bind::Scope;
use crate::functions::overloads;
use crate::tree::{CastKind, Expr, FromItem, Kind, Query, Relation, Source};
use crate::types::{Base, Type};

impl Rewriter<'_, '_> {
    /// A row for each run, if the statement is bound as a batch.
    pub(super) fn runs(&mut self) -> Option<Rows> {
        self.binder.environment.is_batch.then_some(())?;
        let types = Vec::from_iter(self.binder.parameters.iter().flatten().copied());
        let items = |(at, &of): (usize, &Type)| {
            let list = Expr { kind: Kind::Parameter(at), of: of.array() };
            Expr { kind: Kind::Call(overloads("unnest")[0], vec![list]), of }
        };
        let source =
            Source::Functions { calls: types.iter().enumerate().map(items).collect(), has_ordinality: true };
        let columns = types.iter().chain([&Type::INT8]).map(|of| self.binder.new_column("parameter", *of));
        let columns = Vec::from_iter(columns);
        let relation = Relation {
            source,
            alias: "runs".into(),
            columns: columns.clone(),
            is_lateral: false,
            is_opaque: false,
            sample: None,
        };
        let mut rows = Rows::new(Some(FromItem::of(relation)), Scope::default());
        rows.parameters = columns.iter().map(|it| rows.add(self.binder, &it.name, it.value())).collect();
        rows.run = rows.parameters.pop();
        Some(rows)
    }

    /// Lets the statement be batched. Two runs write the same row only if all the values of `key` are equal.
    pub(super) fn allow_batches<'e>(&mut self, key: impl IntoIterator<Item = &'e Expr>, takes_repeats: bool) {
        let key = key.into_iter().filter_map(telling_parameter).collect();
        self.batching = Some(Batching { key, takes_repeats });
    }

    /// The `action` for the last run of each key. It overwrites all that the others would write.
    pub(super) fn for_last_run(&mut self, key: Vec<Expr>, run: Expr, action: Action) -> Result<Expr> {
        let backwards = self.binder.operator("-", whole(0).into(), run.into())?;
        let is_earlier = self.compare(row_number(key, Some(backwards)), ">", whole(1))?;
        Ok(case(vec![(is_earlier, code(Action::Overwritten))], code(action)))
    }

    /// Whether nothing in the whole statement stands against batches.
    pub(super) fn fits_batches(binder: &crate::bind::Binder, query: &Query) -> bool {
        let mut has_subquery = !query.with.is_empty();
        query.each_expr(&mut |expr| has_subquery |= expr.subquery().is_some());
        !has_subquery
            && !binder.parameters.is_empty()
            && binder.parameters.iter().all(|of| of.is_some_and(|of| !of.is_array()))
    }
}

/// What `filter` requires the column to equal, whatever the row, and the type of the side that has the column.
pub(super) fn required_value<'e>(filter: &'e Expr, column: &Expr) -> Option<(&'e Expr, Type)> {
    match &filter.kind {
        Kind::And(terms) => terms.iter().find_map(|term| required_value(term, column)),
        Kind::Call(function, sides) if function.name == "=" => {
            let at = sides.iter().position(|side| uncast(side) == column)?;
            Some((&sides[1 - at], sides[at].of))
                .filter(|(it, _)| matches!(uncast(it).kind, Kind::Parameter(_) | Kind::Constant(_)))
        }
        _ => None,
    }
}

fn uncast(value: &Expr) -> &Expr {
    if let Kind::Cast(inner, _) = &value.kind { uncast(inner) } else { value }
}

/// The parameter that `value` is, if it is as [`Batching::key`] says.
fn telling_parameter(value: &Expr) -> Option<usize> {
    let of = value.of;
    match &value.kind {
        Kind::Parameter(at) => {
            let is_plain = matches!(of.base, Base::Uuid | Base::Date | Base::Timestamp | Base::Timestamptz);
            (is_plain || of.is_integer() || of.is_text()).then_some(*at)
        }
        Kind::Cast(inner, kind) => {
            let cuts = of.base == Base::Name || of.modifier.is_some() && *kind != CastKind::Implicit;
            let keeps_apart = of.is_integer() && inner.of.is_integer()
                || of.is_text() && inner.of.is_text() && !cuts
                || of == inner.of;
            telling_parameter(inner).filter(|_| keeps_apart)
        }
        _ => None,
    }
}
