//! Keeps an INSERT's rows in the order in which they were given: that of a list, of a function's results or of an ORDER BY.
//!
//! Rows keep their order through filters and projections. But a subquery becomes a join, or a union for each row of
//! VALUES. So wherever one meets such rows, they are numbered before it and sorted after it.

use std::collections::HashSet;

use super::rows::{ascending, derived, row_number, whole};
use crate::bind::Binder;
use crate::functions::Lowering;
use crate::tree::{Body, Column, Expr, FromItem, Kind, Query, Relation, Select, Source, WithId};
use crate::types::Type;

pub(super) fn keep(binder: &mut Binder, query: &mut Query) {
    Keeper { binder, ordered: HashSet::new() }.query(query);
}

/// Each step says whether its rows have an order.
struct Keeper<'a, 'b> {
    binder: &'a mut Binder<'b>,
    ordered: HashSet<WithId>,
}

impl Keeper<'_, '_> {
    fn query(&mut self, query: &mut Query) -> bool {
        for with in query.with.iter_mut().filter(|with| !with.is_recursive) {
            if self.query(&mut with.query) {
                self.ordered.insert(with.id);
            }
        }
        let has_order = match &mut query.body {
            Body::Values(rows) => rows.len() > 1,
            Body::Select(select) => {
                let has_order = match &mut select.from {
                    Some(from) => self.item(from),
                    None => return !query.order.is_empty() || select.values.iter().any(gives_set),
                };
                has_order && select.grouping.is_none() && select.distinct.is_none()
            }
            Body::SetOperation { .. } => false,
        };
        let meets_subquery = || query.expressions().iter().any(|it| has_subquery(it));
        if has_order && query.order.is_empty() && meets_subquery() {
            let place = self.number(query);
            query.order.push(ascending(place.value()));
        }
        has_order || !query.order.is_empty()
    }

    fn item(&mut self, item: &mut FromItem) -> bool {
        match item {
            FromItem::Join(join) => {
                self.item(&mut join.left);
                self.item(&mut join.right);
                false
            }
            FromItem::Relation(relation) => match &mut relation.source {
                _ if relation.is_lateral => matches!(relation.source, Source::Functions { .. }),
                Source::Query(query) | Source::View(_, query) => self.query(query),
                Source::With(id) => self.ordered.contains(id),
                Source::Functions { .. } => true,
                Source::Table(_) | Source::Restricted(..) | Source::Given(_) => false,
            },
        }
    }

    /// Gives the query an input with one more column, which has each row's place.
    fn number(&mut self, query: &mut Query) -> Column {
        let mut early = match &mut query.body {
            Body::Select(select) => take_plain_terms(&mut select.filter),
            _ => None,
        };
        let (place, used) = (self.binder.new_column("place", Type::INT8), query.used_columns());
        let (mut outside, mut input) = match &mut query.body {
            Body::Values(rows) => {
                rows.iter_mut().zip(0..).for_each(|(row, number)| row.push(whole(number)));
                let outside = self.binder.copies(&query.columns);
                let select = Select::of(outside.iter().map(Column::value).collect(), None);
                (outside, std::mem::replace(&mut query.body, Body::Select(select.into())))
            }
            Body::Select(select) => {
                let Some(FromItem::Relation(relation)) = select.from.take() else {
                    unreachable!("a join passes no order on")
                };
                // A column that is passed on would need a privilege.
                let inside = self.binder.copies(&relation.columns);
                let pairs = relation.columns.iter().zip(&inside).filter(|(own, _)| used.contains(&own.id));
                let (outside, values) = pairs.map(|(own, copy)| (own.clone(), copy.value())).unzip();
                if let Some(filter) = &mut early {
                    filter.each_part_mut(&mut |part| {
                        if let Some(at) =
                            relation.columns.iter().position(|own| part.column() == Some(own.id))
                        {
                            part.kind = Kind::Column(inside[at].id);
                        }
                    });
                }
                let from = FromItem::of(Relation { columns: inside, ..*relation });
                (outside, Body::Select(Select { filter: early, ..Select::of(values, Some(from)) }.into()))
            }
            Body::SetOperation { .. } => unreachable!("it passes no order on"),
        };
        if let Body::Select(select) = &mut input {
            select.values.push(row_number(Vec::new(), None));
        }
        outside.push(place.clone());
        let input = Query::of(input, self.binder.copies(&outside));
        if let Body::Select(select) = &mut query.body {
            select.from = Some(derived(input, "numbered", outside, false));
        }
        place
    }
}

fn has_subquery(value: &Expr) -> bool {
    value.any(&|part| part.subquery().is_some())
}

/// Those without a subquery keep the order. They go before the numbering, which no filter can pass.
fn take_plain_terms(filter: &mut Option<Expr>) -> Option<Expr> {
    let Some(Expr { kind: Kind::And(terms), .. }) = filter else {
        return filter.take_if(|it| !has_subquery(it));
    };
    let (mut plain, mut rest) = (Vec::new(), Vec::new());
    for mut term in std::mem::take(terms).into_iter().map(Some) {
        plain.extend(take_plain_terms(&mut term));
        rest.extend(term);
    }
    let empty = filter.take()?;
    let all = |mut terms: Vec<Expr>| match terms.len() {
        0 | 1 => terms.pop(),
        _ => Some(Expr { kind: Kind::And(terms), ..empty.clone() }),
    };
    *filter = all(rest);
    all(plain)
}

fn gives_set(value: &Expr) -> bool {
    value.any(&|part| matches!(&part.kind, Kind::Call(function, _) if matches!(function.lowering, Lowering::Set(_))))
}
