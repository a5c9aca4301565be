//! A query's own clauses: WITH, ORDER BY and LIMIT around its body.

use crate::ast::folded;
use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast;

use super::expr::Bound;
use super::{Binder, Draft, Level, Place, Scope, unsupported};
use crate::tree::{Body, Expr, FromItem, Kind, Query, Relation, Select, SortKey, Source};
use crate::types::Type;

/// A query's clauses, with those of the brackets around it.
struct Clauses<'q> {
    with: Option<&'q ast::With>,
    body: &'q ast::SetExpr,
    order: &'q [ast::OrderByExpr],
    limit: Option<&'q ast::Expr>,
    fetch: Option<&'q ast::Fetch>,
    offset: Option<&'q ast::Expr>,
}

impl Binder<'_> {
    /// An output that has no type yet becomes text.
    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Query> {
        let draft = self.draft(query)?;
        self.finished(draft)
    }

    /// One that stands in an expression.
    pub(super) fn subquery(&mut self, query: &ast::Query) -> Result<Query> {
        self.check_reference("a subquery")?;
        if let Some(known) = self.level.subqueries.as_ref().and_then(|known| known.get(query)) {
            return Ok(known.clone());
        }
        let bound = self.query(query)?;
        if let Some(known) = &mut self.level.subqueries {
            known.insert(query.clone(), bound.clone());
        }
        Ok(bound)
    }

    pub(super) fn draft(&mut self, query: &ast::Query) -> Result<Draft> {
        self.recursive_draft(query, None)
    }

    /// `recursion` is the place of the WITH query that this one defines, if it may read itself.
    pub(super) fn recursive_draft(&mut self, query: &ast::Query, recursion: Option<usize>) -> Result<Draft> {
        let clauses = self.clauses(query)?;
        let outer_with_queries = self.with_queries.len();
        let with = clauses.with.map(|with| self.with(with)).transpose()?.unwrap_or_default();
        let mut draft = match clauses.body {
            ast::SetExpr::Select(select) => self.select(select, clauses.order)?,
            body => {
                let mut draft = self.body(body, recursion)?;
                let Query { with: own, order, limit, offset, .. } = &draft.query;
                let has_more = !(own.is_empty() && order.is_empty() && limit.is_none() && offset.is_none());
                if has_more || !clauses.order.is_empty() && matches!(draft.query.body, Body::Select(_)) {
                    let query = self.finished(draft)?;
                    draft = Draft::of(self.nested(query));
                }
                self.sort_outputs(&mut draft.query, clauses.order)?;
                draft
            }
        };
        draft.query.with = with;
        self.in_level(|binder| binder.limit(&mut draft.query, &clauses))?;
        self.with_queries.truncate(outer_with_queries);
        Ok(draft)
    }

    pub(super) fn body(&mut self, body: &ast::SetExpr, recursion: Option<usize>) -> Result<Draft> {
        match body {
            ast::SetExpr::Select(select) => self.select(select, &[]),
            ast::SetExpr::Query(query) => self.draft(query),
            ast::SetExpr::SetOperation { .. } => self.set_operation(body, recursion).map(Draft::of),
            ast::SetExpr::Values(values) => self.in_level(|binder| binder.values(values)).map(Draft::of),
            ast::SetExpr::Table(_) => Err(unsupported("TABLE in this place")),
            _ => Err(unsupported("INSERT, UPDATE, DELETE or MERGE inside a query or a WITH clause")),
        }
    }

    /// Runs `work` as a query of its own, which has no input so far.
    pub(super) fn in_level<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let level = Level { first_column: self.columns_made, end_of_input: u32::MAX, ..Level::default() };
        let outer = std::mem::replace(&mut self.level, level);
        let outcome = work(self);
        self.level = outer;
        outcome
    }

    /// The clauses after brackets belong to the query inside, unless it has such a clause itself. So
    /// `(SELECT a FROM t LIMIT 1) ORDER BY b` sees the input, and sorts before it limits.
    fn clauses<'q>(&self, query: &'q ast::Query) -> Result<Clauses<'q>> {
        let mut outer = self.own_clauses(query)?;
        while let ast::SetExpr::Query(inner) = outer.body {
            let inner = self.own_clauses(inner)?;
            let limits = |it: &Clauses| it.limit.is_some() || it.fetch.is_some();
            if outer.with.and(inner.with).is_some()
                || !(outer.order.is_empty() || inner.order.is_empty())
                || limits(&outer) && limits(&inner)
                || outer.offset.and(inner.offset).is_some()
            {
                break;
            }
            outer = Clauses {
                with: outer.with.or(inner.with),
                body: inner.body,
                order: if outer.order.is_empty() { inner.order } else { outer.order },
                limit: outer.limit.or(inner.limit),
                fetch: outer.fetch.or(inner.fetch),
                offset: outer.offset.or(inner.offset),
            };
        }
        Ok(outer)
    }

    fn own_clauses<'q>(&self, query: &'q ast::Query) -> Result<Clauses<'q>> {
        // An earlier build passed over them in a view.
        if !query.locks.is_empty() && !self.is_earlier() {
            return Err(unsupported("FOR UPDATE or FOR SHARE in brackets, a view or another statement"));
        }
        let foreign = || Code::Syntax.error("syntax error: a clause of another dialect follows the query");
        if query.for_clause.is_some()
            || query.settings.is_some()
            || query.format_clause.is_some()
            || !query.pipe_operators.is_empty()
        {
            return Err(foreign());
        }
        let order = match &query.order_by {
            None => &[][..],
            Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), interpolate: None }) => keys,
            Some(_) => return Err(foreign()),
        };
        let (limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(_) => return Err(foreign()),
        };
        let (with, fetch) = (query.with.as_ref(), query.fetch.as_ref());
        Ok(Clauses { with, body: &query.body, order, limit, fetch, offset })
    }

    fn limit(&mut self, query: &mut Query, clauses: &Clauses) -> Result<()> {
        let one = crate::ast::whole(1);
        let is_the_limit = |fetch: &ast::Fetch| {
            fetch.quantity.iter().any(|count| count.to_string() == crate::parse::THE_LIMIT)
        };
        let limit = match (clauses.limit, clauses.fetch) {
            (limit, None) => limit,
            (Some(_), Some(fetch)) if !is_the_limit(fetch) => {
                return Err(Code::Syntax.error("multiple LIMIT clauses not allowed"));
            }
            (_, Some(fetch)) if fetch.percent => {
                return Err(Code::Syntax.error("syntax error at or near \"PERCENT\""));
            }
            (_, Some(fetch)) if fetch.with_ties && query.order.is_empty() => {
                return Err(Code::Syntax.error("WITH TIES cannot be specified without ORDER BY clause"));
            }
            (limit, Some(fetch)) => limit.or(fetch.quantity.as_ref()).or(Some(&one)),
        };
        query.with_ties = clauses.fetch.is_some_and(|fetch| fetch.with_ties);
        query.limit = limit.map(|count| self.count(count, "LIMIT")).transpose()?;
        query.offset = clauses.offset.map(|count| self.count(count, "OFFSET")).transpose()?;
        Ok(())
    }

    fn count(&mut self, count: &ast::Expr, clause: &'static str) -> Result<Expr> {
        let count = self.at(Place::plain(clause), |binder| binder.expr(count))?;
        self.expect(count, Type::INT8, clause)
    }

    /// The ORDER BY of a set operation or of VALUES sees only the outputs.
    fn sort_outputs(&mut self, query: &mut Query, keys: &[ast::OrderByExpr]) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let columns = Vec::from_iter(query.columns.iter().map(|it| (it.name.clone(), it.value())));
        let mut scope = Scope { relations: Vec::new(), columns: columns.clone() };
        for key in keys {
            let value = match output_named_by(&key.expr, &columns, "ORDER BY")? {
                Some(position) => columns[position].1.clone(),
                None => {
                    let work =
                        |binder: &mut Self| binder.at(Place::plain("ORDER BY"), |it| it.typed(&key.expr));
                    let mut value = self.in_level(|binder| binder.within(&mut scope, work))?;
                    // A SELECT here only passes on the columns of a query in brackets.
                    if let Body::Select(select) = &query.body {
                        substitute(&mut value, &query.columns, &select.values);
                    }
                    value
                }
            };
            query.order.push(self.sort_key(value, key)?);
        }
        Ok(())
    }

    pub(super) fn sort_key(&mut self, value: Expr, written: &ast::OrderByExpr) -> Result<SortKey> {
        if written.with_fill.is_some() {
            return Err(Code::Syntax.error("syntax error at or near \"WITH\""));
        }
        self.sortable(value.of)?;
        let is_descending = written.options.asc == Some(false);
        Ok(SortKey {
            value,
            is_descending,
            nulls_first: written.options.nulls_first.unwrap_or(is_descending),
        })
    }

    /// Gives its outputs that have no type the type text.
    pub(super) fn finished(&mut self, draft: Draft) -> Result<Query> {
        if draft.unknowns.is_empty() {
            return Ok(draft.query);
        }
        let values = draft.operands().into_iter().map(|value| self.settled(value)).collect::<Result<_>>()?;
        Ok(self.retyped(draft, values))
    }

    /// The query, with `values` as its outputs. They are made of its [operands](Draft::operands).
    pub(super) fn retyped(&mut self, draft: Draft, mut values: Vec<Expr>) -> Query {
        let Draft { mut query, unknowns } = draft;
        if let Body::Select(select) = &mut query.body {
            for (position, _) in unknowns {
                query.columns[position].of = values[position].of;
                let column = query.columns[position].value();
                select.values[position] = std::mem::replace(&mut values[position], column);
            }
        }
        let is_kept = |at: usize| values[at] == query.columns[at].value();
        if (0..values.len()).all(is_kept) {
            return query;
        }
        // A cast can make values equal or change their order, and of a constant it is no key of a grouping set.
        let is_open =
            |select: &Select| select.distinct.is_none() && select.grouping.iter().all(|it| it.sets.is_none());
        if !matches!(&query.body, Body::Select(select) if is_open(select) && query.order.is_empty()) {
            let inner = query.columns.clone();
            query = self.nested(query);
            let outer = Vec::from_iter(query.columns.iter().map(|column| column.value()));
            values.iter_mut().for_each(|value| substitute(value, &inner, &outer));
        }
        let Body::Select(select) = &mut query.body else { unreachable!("it was made one above") };
        values.iter_mut().for_each(|value| substitute(value, &query.columns, &select.values));
        query.columns.iter_mut().zip(&values).for_each(|(column, value)| column.of = value.of);
        select.values = values;
        query
    }

    /// `SELECT * FROM (query)`
    pub(super) fn nested(&mut self, query: Query) -> Query {
        let (inputs, outputs) = (self.copies(&query.columns), self.copies(&query.columns));
        let values = inputs.iter().map(|column| column.value()).collect();
        let source = Source::Query(Box::new(query));
        let relation = Relation {
            source,
            alias: "subquery".to_owned(),
            columns: inputs,
            is_lateral: false,
            is_opaque: false,
            sample: None,
        };
        Query::of(Body::Select(Box::new(Select::of(values, Some(FromItem::of(relation))))), outputs)
    }
}

impl Draft {
    pub(super) fn of(query: Query) -> Draft {
        Draft { query, unknowns: Vec::new() }
    }

    /// One for each output.
    pub(super) fn operands(&self) -> Vec<Bound> {
        let mut all = Vec::from_iter(self.query.columns.iter().map(|column| Bound::from(column.value())));
        self.unknowns.iter().for_each(|(position, unknown)| all[*position] = unknown.clone());
        all
    }
}

/// Puts the values of a query's columns in their places. Their ids are in order.
fn substitute(expr: &mut Expr, columns: &[crate::tree::Column], values: &[Expr]) {
    if let Kind::Column(id) = expr.kind {
        if let Ok(position) = columns.binary_search_by_key(&id, |column| column.id) {
            *expr = values[position].clone();
        }
        return;
    }
    expr.children_mut().into_iter().for_each(|child| substitute(child, columns, values));
}

/// The position of the output that a key means, if the key is its number or its bare name.
pub(super) fn output_named_by(
    key: &ast::Expr,
    outputs: &[(String, Expr)],
    clause: &str,
) -> Result<Option<usize>> {
    let not_in_list = |position: &str| {
        Code::InvalidColumnReference.error(format!("{clause} position {position} is not in select list"))
    };
    match key {
        ast::Expr::Nested(inner) => output_named_by(inner, outputs, clause),
        ast::Expr::Identifier(word) => {
            let name = folded(word);
            let mut named = outputs.iter().enumerate().filter(|(_, (own, _))| *own == name);
            let Some((position, (_, value))) = named.next() else { return Ok(None) };
            if named.any(|(_, (_, other))| other != value) {
                return Err(Code::AmbiguousColumn.error(format!("{clause} \"{name}\" is ambiguous")));
            }
            Ok(Some(position))
        }
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } if matches!(&**expr, ast::Expr::Value(it) if it.to_string().parse::<i32>().is_ok()) => {
            Err(not_in_list(&key.to_string()))
        }
        ast::Expr::Value(constant) => match &constant.value {
            ast::Value::Placeholder(_) | ast::Value::Boolean(_) => Ok(None),
            ast::Value::Number(digits, _) if let Ok(position) = digits.parse::<i32>() => {
                let position = (position as usize).checked_sub(1).filter(|at| *at < outputs.len());
                position.map(Some).ok_or_else(|| not_in_list(digits))
            }
            _ => Err(Code::Syntax.error(format!("non-integer constant in {clause}"))),
        },
        _ => Ok(None),
    }
}
