//! Repairs to the syntax tree, where the parser or DataFusion's binder would read it unlike PostgreSQL.

use std::mem::replace;
use std::ops::ControlFlow;

use berth_engine::respell;
use berth_engine::syntax::{folded, has_part, is_name};
use datafusion::common::{Result, not_impl_err};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr,
    Ident, Join, JoinOperator, LimitClause, OrderBy, OrderByExpr, OrderByKind, Query, Select, SelectItem,
    SetExpr, Statement, TableFactor, TableWithJoins, UnaryOperator, Value, ValueWithSpan, VisitMut,
    VisitorMut,
};

use super::{named_windows, series, using};

/// DataFusion needs a query's columns to have different names. What follows this in a name only makes it so.
const SUFFIX: char = '\u{1}';

/// Returns the names of its WITH queries, which a bound plan no longer tells from other aliases.
pub fn repair(statement: &mut Statement) -> Result<Vec<String>> {
    if let Statement::Query(query) = statement
        && let SetExpr::Select(select) = query.body.as_mut()
    {
        name_columns(select, true);
        if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
            uncover_inputs(select, keys);
        }
    }
    let mut repairs = Repairs { with_names: Vec::new() };
    if let ControlFlow::Break(feature) = statement.visit(&mut repairs) {
        return not_impl_err!("{feature}");
    }
    respell(statement);
    Ok(repairs.with_names)
}

/// The name that the client sees.
pub fn column_name(name: &str) -> &str {
    name.split(SUFFIX).next().unwrap_or(name)
}

struct Repairs {
    with_names: Vec<String>,
}

impl VisitorMut for Repairs {
    /// A feature that DataFusion would pass over.
    type Break = &'static str;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        let with_queries = query.with.iter().flat_map(|with| &with.cte_tables);
        self.with_names.extend(with_queries.map(|with| folded(&with.alias.name)));
        fetch_as_limit(query);
        qualify_outputs_in_order(query);
        using::qualify_order(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        named_windows::in_order(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        if counts_rows_of_one_side(select) {
            return ControlFlow::Break(
                "count(t.*) with an outer join; count a column of t that is never NULL",
            );
        }
        write_out_positions(select);
        name_columns(select, false);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        named_windows::in_select(select);
        using::qualify(select);
        select.from.iter_mut().for_each(using::bracket);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Self::Break> {
        match factor {
            TableFactor::NestedJoin { table_with_joins, .. } => using::bracket(table_with_joins),
            TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
                return ControlFlow::Break("TABLESAMPLE");
            }
            TableFactor::Table { with_ordinality: true, .. }
            | TableFactor::Function { with_ordinality: true, .. } => {
                return ControlFlow::Break("WITH ORDINALITY");
            }
            TableFactor::Derived { lateral: true, subquery, .. } => series::values_as_union(subquery),
            _ => series::in_from(factor),
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        *expr = regrouped(replace(expr, Expr::value(Value::Null)));
        series::in_expression(expr);
        ControlFlow::Continue(())
    }
}

/// DataFusion takes `count(t.*)` for `count(*)`.
fn counts_rows_of_one_side(select: &Select) -> bool {
    fn has_outer_join(from: &TableWithJoins) -> bool {
        let is_outer = |join: &Join| {
            !matches!(
                join.join_operator,
                JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_)
            )
        };
        let mut relations = from.joins.iter().map(|join| &join.relation).chain([&from.relation]);
        from.joins.iter().any(is_outer)
            || relations.any(|relation| {
                matches!(relation, TableFactor::NestedJoin { table_with_joins, .. } if has_outer_join(table_with_joins))
            })
    }
    let is_row = |argument: &FunctionArg| {
        matches!(argument, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)))
    };
    let takes_row = |part: &Expr| matches!(part, Expr::Function(Function { args: FunctionArguments::List(list), .. }) if list.args.iter().any(is_row));
    select.from.iter().any(has_outer_join)
        && (has_part(&select.projection, takes_row) || has_part(&select.having, takes_row))
}

/// DataFusion refuses `FETCH FIRST`, as it still will `WITH TIES`.
fn fetch_as_limit(query: &mut Query) {
    let offset = match &query.limit_clause {
        None => None,
        Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset.clone(),
        Some(_) => return,
    };
    if let Some(fetch) = query.fetch.take_if(|fetch| !fetch.with_ties && !fetch.percent) {
        let limit = fetch.quantity.unwrap_or(Expr::value(Value::Number("1".into(), false)));
        query.limit_clause = Some(LimitClause::LimitOffset { limit: Some(limit), offset, limit_by: vec![] });
    }
}

/// In `ROLLUP (1, 2)` and the like, which DataFusion would group by constants.
fn write_out_positions(select: &mut Select) {
    let GroupByExpr::Expressions(groups, _) = &mut select.group_by else { return };
    for group in groups {
        let (Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets)) = group else { continue };
        for key in sets.iter_mut().flatten() {
            if let Expr::Value(ValueWithSpan { value: Value::Number(position, _), .. }) = key
                && let Some(items) =
                    position.parse().ok().and_then(|count: usize| select.projection.get(..count))
                && items.iter().all(|item| expression(item).is_some())
                && let Some(expr) = items.last().and_then(expression)
                && !has_part(expr, |part| {
                    matches!(part, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. })
                })
            {
                *key = expr.clone();
            }
        }
    }
}

/// The parser lets `IS DISTINCT FROM` take everything to its right, `AND` and `OR` too. This gives those
/// back, and then to each operator above that binds tighter than they do.
fn regrouped(expr: Expr) -> Expr {
    const LOGICAL: &[BinaryOperator] = &[BinaryOperator::And, BinaryOperator::Or];
    match expr {
        Expr::IsDistinctFrom(left, right) => {
            at_start(*right, LOGICAL, |first| Expr::IsDistinctFrom(left, first))
        }
        Expr::IsNotDistinctFrom(left, right) => {
            at_start(*right, LOGICAL, |first| Expr::IsNotDistinctFrom(left, first))
        }
        Expr::UnaryOp { op: op @ UnaryOperator::Not, expr } => {
            at_start(*expr, LOGICAL, |expr| Expr::UnaryOp { op, expr })
        }
        // `-x ^ 2` is `(-x) ^ 2`.
        Expr::UnaryOp { op: op @ UnaryOperator::Minus, expr } => {
            at_start(*expr, &[BinaryOperator::PGExp], |expr| Expr::UnaryOp { op, expr })
        }
        Expr::BinaryOp { left, op: op @ BinaryOperator::And, right } => {
            at_start(*right, &[BinaryOperator::Or], |right| Expr::BinaryOp { left, op, right })
        }
        other => other,
    }
}

/// Applies `wrap` to the first operand of a chain of `operators` that has no brackets round it.
fn at_start(chain: Expr, operators: &[BinaryOperator], wrap: impl FnOnce(Box<Expr>) -> Expr) -> Expr {
    match chain {
        Expr::BinaryOp { left, op, right } if operators.contains(&op) => {
            Expr::BinaryOp { left: Box::new(at_start(*left, operators, wrap)), op, right }
        }
        first => wrap(Box::new(first)),
    }
}

/// Gives expressions PostgreSQL's names, and tells like names apart. Nothing refers to an answer's columns
/// by name, so there it is safe to guard against whatever `t.*` stands for.
fn name_columns(select: &mut Select, is_answer: bool) {
    let has_all = select.projection.iter().any(|item| match item {
        SelectItem::Wildcard(_) => true,
        SelectItem::QualifiedWildcard(..) => is_answer,
        _ => false,
    });
    // With the table, for a qualified column: `a.k` and `b.k` do not clash.
    let mut taken: Vec<(String, Option<String>)> = Vec::new();
    for (position, item) in select.projection.iter_mut().enumerate() {
        let (expr, name, is_named) = match item {
            SelectItem::ExprWithAlias { expr, alias } => (expr.clone(), folded(alias), true),
            SelectItem::UnnamedExpr(expr) => (expr.clone(), default_name(expr), false),
            _ => continue,
        };
        let is_column = !is_named && matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let table = match &expr {
            Expr::CompoundIdentifier(parts) if is_column => parts.iter().nth_back(1).map(folded),
            _ => None,
        };
        let clashes = |(other, from): &(String, Option<String>)| {
            *other == name && (from.is_none() || table.is_none() || *from == table)
        };
        let is_taken = taken.iter().any(clashes) || has_all && !is_named && (is_column || is_answer);
        // A struct is unnested into several columns, which cannot have one name.
        if is_taken || !is_column && !is_named && name != "unnest" {
            let alias = if is_taken { format!("{name}{SUFFIX}{position}") } else { name.clone() };
            *item = SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', alias) };
        }
        taken.push((name, table));
    }
}

/// `SELECT a.k ... ORDER BY k` sorts by the output, but where two tables have a `k` DataFusion would rather
/// take an outer query's. It does so too if the output is `a.k AS k`.
fn qualify_outputs_in_order(query: &mut Query) {
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (query.body.as_ref(), &mut query.order_by)
    else {
        return;
    };
    for key in keys {
        let Expr::Identifier(name) = &key.expr else { continue };
        let mut outputs = select.projection.iter().enumerate();
        let output = outputs.find_map(|(position, item)| match item {
            SelectItem::UnnamedExpr(column @ Expr::CompoundIdentifier(_))
                if default_name(column) == folded(name) =>
            {
                Some(column.clone())
            }
            SelectItem::ExprWithAlias { alias, .. }
                if folded(alias) == folded(name)
                    && select.projection[..position].iter().all(|item| expression(item).is_some())
                    && !matches!(select.distinct, Some(Distinct::On(_))) =>
            {
                Some(Expr::value(Value::Number((position + 1).to_string(), false)))
            }
            _ => None,
        });
        if let Some(output) = output {
            key.expr = output;
        }
    }
}

/// None for a `*`.
fn expression(item: &SelectItem) -> Option<&Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// In `SELECT f(x) AS x ... ORDER BY g(x)`, that last `x` is the input's. DataFusion would take the output.
fn uncover_inputs(select: &mut Select, keys: &mut [OrderByExpr]) {
    let is_bare = |expr: &Expr| matches!(expr, Expr::Identifier(_));
    for (position, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::ExprWithAlias { expr, alias } = item else { continue };
        let name = folded(alias);
        let is_it = |part: &Expr| is_name(part) && default_name(part) == name;
        let mentions = |expr: &Expr| has_part(expr, is_it);
        if select.distinct.is_none()
            && mentions(expr)
            && keys.iter().any(|key| !is_it(&key.expr) && mentions(&key.expr))
        {
            *alias = Ident::with_quote('"', format!("{name}{SUFFIX}{position}"));
            for key in keys.iter_mut().filter(|key| is_bare(&key.expr) && is_it(&key.expr)) {
                key.expr = Expr::Identifier(alias.clone());
            }
        }
    }
}

fn default_name(expr: &Expr) -> String {
    let name = match expr {
        Expr::Identifier(name) => Some(folded(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(folded),
        Expr::Function(function) => function.name.0.last().and_then(|part| part.as_ident()).map(folded),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => Some(default_name(inner)),
        Expr::Subquery(query) => match query.body.as_select().and_then(|select| select.projection.first()) {
            Some(SelectItem::ExprWithAlias { alias, .. }) => Some(folded(alias)),
            Some(SelectItem::UnnamedExpr(inner)) => Some(default_name(inner)),
            _ => None,
        },
        Expr::AtTimeZone { .. } => Some("timezone".into()),
        Expr::Case { .. } => Some("case".into()),
        Expr::Exists { .. } => Some("exists".into()),
        Expr::Extract { .. } => Some("extract".into()),
        Expr::Substring { .. } => Some("substring".into()),
        _ => None,
    };
    name.unwrap_or_else(|| "?column?".into())
}
