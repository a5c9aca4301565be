//! WITH clauses, set operations and VALUES.

use std::mem::replace;

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast::{
    Expr, LimitClause, OrderBy, OrderByExpr, OrderByKind, Query, SetExpr, SetOperator, TableAlias, With,
};

use super::from::rename;
use super::scope::{Column, Output, Resolver, Scope, WithQuery, ambiguous, exact, unsupported};
use super::select::drop_brackets_of_position;
use crate::ast::{folded, query, whole};
use crate::suffix::Named;

/// A WITH query that may read itself: its place among those in sight, and its alias.
type Recursion<'a> = Option<(usize, &'a TableAlias)>;

impl Resolver<'_> {
    pub fn query(&mut self, query: &mut Query) -> Result<Vec<Output>> {
        self.recursive_query(query, None)
    }

    fn recursive_query(&mut self, query: &mut Query, recursion: Recursion) -> Result<Vec<Output>> {
        drop_brackets(query);
        // A materialized view that an older build has let through locks nothing, as nobody runs it in a transaction.
        if !std::mem::take(&mut query.locks).is_empty() && !self.is_view {
            return Err(unsupported("FOR UPDATE or FOR SHARE in brackets, a view or another statement"));
        }
        let outer_with_queries = self.with_queries.len();
        if let Some(with) = &mut query.with {
            self.with(with)?;
        }
        let keys = match &mut query.order_by {
            Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys,
            _ => &mut Vec::new(),
        };
        let outputs = match query.body.as_mut() {
            SetExpr::Select(select) => self.select(select, keys)?,
            body => {
                let outputs = self.body(body, recursion)?;
                keys.iter_mut().try_for_each(|key| self.order_of_set(key, &outputs))?;
                outputs
            }
        };
        self.within(&mut Scope::default(), |resolver| {
            resolver.expressions(&mut query.limit_clause, &[])?;
            resolver.expressions(&mut query.fetch, &[])
        })?;
        self.with_queries.truncate(outer_with_queries);
        Ok(outputs)
    }

    fn body(&mut self, body: &mut SetExpr, recursion: Recursion) -> Result<Vec<Output>> {
        match body {
            SetExpr::Select(select) => self.select(select, &mut Vec::new()),
            SetExpr::Query(query) => self.query(query),
            SetExpr::SetOperation { left, op, right, .. } => {
                let outputs = self.body(left, None)?;
                if let (SetOperator::Union, Some((place, alias))) = (&op, recursion) {
                    self.define(place, outputs.clone(), alias)?;
                }
                if self.body(right, None)?.len() != outputs.len() {
                    return Err(
                        Code::Syntax.error(format!("each {op} query must have the same number of columns"))
                    );
                }
                Ok(outputs)
            }
            SetExpr::Values(values) => {
                self.within(&mut Scope::default(), |resolver| resolver.expressions(values, &[]))?;
                let width = values.rows.first().map_or(0, |row| row.len());
                if values.rows.iter().any(|row| row.len() != width) {
                    return Err(Code::Syntax.error("VALUES lists must all be the same length"));
                }
                let names = (1..=width).map(|number| format!("column{number}"));
                Ok(names.map(|name| Output { field: name.clone(), name }).collect())
            }
            _ => Err(unsupported("INSERT, UPDATE, DELETE or MERGE inside a query or a WITH clause")),
        }
    }

    /// A key of the ORDER BY of a set operation or of VALUES, which sees only the outputs.
    fn order_of_set(&mut self, key: &mut OrderByExpr, outputs: &[Output]) -> Result<()> {
        drop_brackets_of_position(&mut key.expr);
        if let Expr::Identifier(word) = &key.expr {
            let name = folded(word);
            let mut positions = outputs.iter().zip(1..).filter(|(output, _)| output.name == name);
            if let Some((_, position)) = positions.next() {
                key.expr = whole(position);
                return positions.next().map_or(Ok(()), |_| Err(ambiguous(&name)));
            }
        }
        let column = |output: &Output| Column {
            name: output.name.clone(),
            value: Expr::Identifier(exact(&output.field)),
        };
        let mut scope = Scope { columns: outputs.iter().map(column).collect(), ..Scope::default() };
        self.within(&mut scope, |resolver| resolver.expressions(key, &[]))
    }

    pub fn with(&mut self, with: &mut With) -> Result<()> {
        let first = self.with_queries.len();
        if with.recursive {
            with.cte_tables.iter().try_for_each(|each| self.declare(&each.alias, first))?;
        }
        for (each, place) in with.cte_tables.iter_mut().zip(first..) {
            let outputs =
                self.recursive_query(&mut each.query, with.recursive.then_some((place, &each.alias)))?;
            if !with.recursive {
                self.declare(&each.alias, first)?;
            } else if has_more_than_a_body(&each.query) {
                // Under RECURSIVE the binder keeps only the two arms of a UNION, unless it is in brackets.
                if self.with_queries[place].is_read {
                    return Err(unsupported(
                        "WITH, ORDER BY, LIMIT or OFFSET on the whole of a recursive query",
                    ));
                }
                let inner = replace(&mut each.query, query("SELECT 1"));
                *each.query.body = SetExpr::Query(inner);
            }
            self.define(place, outputs, &each.alias)?;
            each.alias.name = exact(&self.with_queries[place].relation);
            each.alias.columns.clear();
        }
        Ok(())
    }

    /// `first` is the place of the first query of the same WITH clause.
    fn declare(&mut self, alias: &TableAlias, first: usize) -> Result<()> {
        let name = folded(&alias.name);
        if self.with_queries[first..].iter().any(|with| with.name == name) {
            let message = format!("WITH query name \"{name}\" specified more than once");
            return Err(Code::DuplicateAlias.error(message));
        }
        // Never its own, since the binder would take the table `sales.t` for a WITH query "sales.t". Nor another's,
        // since all that have one name are evaluated once.
        let relation = Named::With.alias(&name, self.with_queries_declared);
        self.with_queries_declared += 1;
        self.with_queries.push(WithQuery { name, relation, outputs: None, is_read: false });
        Ok(())
    }

    fn define(&mut self, place: usize, mut outputs: Vec<Output>, alias: &TableAlias) -> Result<()> {
        rename(outputs.iter_mut().map(|output| &mut output.name), alias)?;
        self.with_queries[place].outputs = Some(outputs);
        Ok(())
    }
}

fn has_more_than_a_body(query: &Query) -> bool {
    query.with.is_some() || query.order_by.is_some() || query.limit_clause.is_some() || query.fetch.is_some()
}

/// The clauses after brackets belong to the query inside, unless it has such a clause itself. So
/// `(SELECT a FROM t LIMIT 1) ORDER BY b` sees the input, and sorts before it limits.
fn drop_brackets(outer: &mut Query) {
    while let SetExpr::Query(inner) = outer.body.as_mut() {
        let limits = [&outer.limit_clause, &inner.limit_clause].map(|clause| match clause {
            Some(LimitClause::LimitOffset { limit, offset, .. }) => (limit.clone(), offset.clone()),
            _ => (None, None),
        });
        let [(limit, offset), (inner_limit, inner_offset)] = limits;
        let has_both = [
            outer.with.is_some() && inner.with.is_some(),
            outer.order_by.is_some() && inner.order_by.is_some(),
            (limit.is_some() || outer.fetch.is_some()) && (inner_limit.is_some() || inner.fetch.is_some()),
            offset.is_some() && inner_offset.is_some(),
        ];
        if has_both.contains(&true) {
            return;
        }
        let (limit, offset) = (limit.or(inner_limit), offset.or(inner_offset));
        if limit.is_some() || offset.is_some() {
            outer.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
        }
        outer.with = outer.with.take().or(inner.with.take());
        outer.order_by = outer.order_by.take().or(inner.order_by.take());
        outer.fetch = outer.fetch.take().or(inner.fetch.take());
        outer.locks.append(&mut inner.locks);
        outer.body = replace(&mut inner.body, query("SELECT 1").body);
    }
}
