//! WITH clauses.

use crate::ast::folded;
use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast;

use super::{Binder, WithQuery, rename, unsupported};
use crate::tree::{Body, Column, Expr, FromItem, JoinKind, Kind, Query, SetOperator, Source, With, WithId};
use crate::types::Type;

impl Binder<'_> {
    /// Leaves its queries in sight.
    pub(super) fn with(&mut self, with: &ast::With) -> Result<Vec<With>> {
        let first = self.with_queries.len();
        if with.recursive {
            with.cte_tables.iter().try_for_each(|each| self.declare(&each.alias, first))?;
        }
        let mut bound = Vec::new();
        for (each, place) in with.cte_tables.iter().zip(first..) {
            let draft = self.recursive_draft(&each.query, with.recursive.then_some(place))?;
            let mut query = self.finished(draft)?;
            if !with.recursive {
                self.declare(&each.alias, first)?;
            }
            query.columns = self.define(place, &query.columns)?;
            let WithQuery { id, alias, reads, .. } = &self.with_queries[place];
            // To the optimiser the two mean the same.
            if each.materialized == Some(ast::CteAsMaterialized::Materialized) && *reads == 0 {
                query.offset.get_or_insert(Expr { kind: Kind::Constant(0i64.into()), of: Type::INT8 });
            }
            let with = With { id: *id, name: folded(&alias.name), is_recursive: *reads > 0, query };
            if with.is_recursive {
                check_recursion(&with, *reads)?;
            }
            bound.push(with);
        }
        Ok(bound)
    }

    /// `first` is the place of the first query of the same WITH clause.
    fn declare(&mut self, alias: &ast::TableAlias, first: usize) -> Result<()> {
        let name = folded(&alias.name);
        if self.with_queries[first..].iter().any(|with| with.name == name) {
            return Err(
                Code::DuplicateAlias.error(format!("WITH query name \"{name}\" specified more than once"))
            );
        }
        let id = WithId(self.with_queries_made);
        self.with_queries_made += 1;
        self.with_queries.push(WithQuery { id, name, alias: alias.clone(), columns: None, reads: 0 });
        Ok(())
    }

    /// Lets it be read. Gives its columns by the names that it lists.
    pub(super) fn define(&mut self, place: usize, columns: &[Column]) -> Result<Vec<Column>> {
        let mut columns = columns.to_vec();
        let with = &mut self.with_queries[place];
        rename(columns.iter_mut().map(|column| &mut column.name), &with.alias, "WITH query")?;
        with.columns = Some(columns.clone());
        Ok(columns)
    }
}

/// Each round must be able to run on the rows of the last round alone.
fn check_recursion(With { id, name, query, .. }: &With, reads: usize) -> Result<()> {
    if !(query.with.is_empty() && query.order.is_empty() && query.limit.is_none() && query.offset.is_none()) {
        return Err(unsupported("WITH, ORDER BY, LIMIT or OFFSET on the whole of a recursive query"));
    }
    let fault = if reads > 1 { Some("more than once") } else { misplaced(query, *id) };
    match fault {
        Some(place) => Err(Code::InvalidStatement
            .error(format!("recursive reference to query \"{name}\" must not appear {place}"))),
        None => Ok(()),
    }
}

/// Where `query` reads `id`, if that is no place for it.
fn misplaced(query: &Query, id: WithId) -> Option<&'static str> {
    let in_subquery = |part: &Expr| part.subquery().is_some_and(|inner| reads(inner, id));
    if query.expressions().iter().any(|expr| expr.any(&in_subquery)) {
        return Some("within a subquery");
    }
    let own = match &query.body {
        Body::SetOperation { operator: SetOperator::Except, keeps_duplicates, inputs } => {
            inputs[usize::from(!keeps_duplicates)..].iter().any(|it| reads(it, id)).then_some("within EXCEPT")
        }
        Body::SetOperation { operator: SetOperator::Intersect, keeps_duplicates: true, .. } => {
            reads(query, id).then_some("within INTERSECT")
        }
        Body::Select(select) => {
            let aggregates = |value: &Expr| value.any(&|part| matches!(part.kind, Kind::Aggregate(_)));
            let is_direct = query.relations().iter().any(|relation| relation.source == Source::With(id));
            if is_direct && query.expressions().into_iter().any(aggregates) {
                return Some("beside an aggregate");
            }
            select.from.as_ref().is_some_and(|from| is_nullable(from, id)).then_some("within an outer join")
        }
        _ => None,
    };
    own.or_else(|| query.queries().into_iter().find_map(|inner| misplaced(inner, id)))
}

fn is_nullable(from: &FromItem, id: WithId) -> bool {
    let FromItem::Join(join) = from else { return false };
    let has = |side: &FromItem| {
        side.relations().iter().any(|relation| match &relation.source {
            Source::Query(query) => reads(query, id),
            source => *source == Source::With(id),
        })
    };
    matches!(join.kind, JoinKind::Right | JoinKind::Full) && has(&join.left)
        || !matches!(join.kind, JoinKind::Right | JoinKind::Inner) && has(&join.right)
        || is_nullable(&join.left, id)
        || is_nullable(&join.right, id)
}

fn reads(query: &Query, id: WithId) -> bool {
    let mut is_read = false;
    query
        .each_query(&mut |inner| is_read |= inner.relations().iter().any(|it| it.source == Source::With(id)));
    is_read
}
