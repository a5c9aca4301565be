//! Whether one table of a view may decide which rows of another it shows, as a table of permissions does.

use crate::tree::{Body, Distinct, FromItem, Kind, Query, SetOperator, Source, With};

pub(super) fn combines_rows(view: &Query) -> bool {
    let mut queries = Vec::new();
    view.each_query(&mut |query| queries.push(query));
    let mut united = Vec::new();
    let withs = Vec::from_iter(queries.iter().flat_map(|query| &query.with));
    // One may read another, in any order.
    while let Some(with) = withs.iter().find(|it| !is_among(it, &united) && is_united(&it.query, &united)) {
        united.push(*with);
    }
    queries.iter().any(|query| joins(query) || compares_rows(query) && is_united(query, &united))
}

/// Whether any row may decide what it shows of another, also of the same table.
pub(super) fn relates_rows(view: &Query) -> bool {
    let mut is_found = false;
    view.each_query(&mut |query| is_found |= joins(query) || compares_rows(query));
    is_found
}

fn is_among(with: &With, withs: &[&With]) -> bool {
    withs.iter().any(|other| other.id == with.id)
}

/// Subqueries, INTERSECT and EXCEPT count as joins.
fn joins(query: &Query) -> bool {
    matches!(&query.body, Body::Select(select) if matches!(select.from, Some(FromItem::Join(_))))
        || matches!(&query.body, Body::SetOperation { operator, .. } if *operator != SetOperator::Union)
        || query.expressions().iter().any(|value| value.any(&|part| part.subquery().is_some()))
}

/// Whether what becomes of one row depends on the others.
fn compares_rows(query: &Query) -> bool {
    let select = if let Body::Select(select) = &query.body { Some(select) } else { None };
    query.limit.is_some()
        || query.offset.is_some()
        || select.is_some_and(|it| it.grouping.is_some() || matches!(it.distinct, Some(Distinct::On(_))))
        || query.expressions().iter().any(|value| value.any(&|part| matches!(part.kind, Kind::Window(_))))
}

/// Whether its rows have come through a UNION, as those of the WITH queries in `united` have.
fn is_united(query: &Query, united: &[&With]) -> bool {
    matches!(query.body, Body::SetOperation { .. })
        || query.relations().iter().any(|relation| match &relation.source {
            Source::View(_, query) | Source::Query(query) => is_united(query, united),
            Source::With(id) => united.iter().any(|with| with.id == *id),
            _ => false,
        })
}
