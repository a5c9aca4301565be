//! Repairs to the syntax tree, where the parser or DataFusion's binder would read it unlike PostgreSQL.

use std::mem::replace;
use std::ops::ControlFlow;

use berth_engine::syntax::{folded, respell};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Ident, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, Statement,
    TableFactor, UnaryOperator, Value, VisitMut, VisitorMut,
};

use super::using;

/// DataFusion needs a query's columns to have different names. What follows this in a name only makes it so.
const SUFFIX: char = '\u{1}';

/// Returns the names of its WITH queries, which a bound plan no longer tells from other aliases.
pub fn repair(statement: &mut Statement) -> Vec<String> {
    respell(statement);
    if let Statement::Query(query) = statement
        && let SetExpr::Select(select) = query.body.as_mut()
    {
        name_columns(select, true);
    }
    let mut repairs = Repairs { with_names: Vec::new() };
    let _ = statement.visit(&mut repairs);
    repairs.with_names
}

/// The name that the client sees.
pub fn column_name(name: &str) -> &str {
    name.split(SUFFIX).next().unwrap_or(name)
}

struct Repairs {
    with_names: Vec<String>,
}

impl VisitorMut for Repairs {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let with_queries = query.with.iter().flat_map(|with| &with.cte_tables);
        self.with_names.extend(with_queries.map(|with| folded(&with.alias.name)));
        qualify_outputs_in_order(query);
        using::qualify_order(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        name_columns(select, false);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        using::qualify(select);
        select.from.iter_mut().for_each(using::bracket);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            using::bracket(table_with_joins);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        *expr = regrouped(replace(expr, Expr::value(Value::Null)));
        ControlFlow::Continue(())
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
/// take an outer query's.
fn qualify_outputs_in_order(query: &mut Query) {
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (query.body.as_ref(), &mut query.order_by)
    else {
        return;
    };
    for key in keys {
        let Expr::Identifier(name) = &key.expr else { continue };
        let output = select.projection.iter().find_map(|item| match item {
            SelectItem::UnnamedExpr(column @ Expr::CompoundIdentifier(_))
                if default_name(column) == folded(name) =>
            {
                Some(column)
            }
            _ => None,
        });
        if let Some(column) = output {
            key.expr = column.clone();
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
        Expr::Case { .. } => Some("case".into()),
        Expr::Exists { .. } => Some("exists".into()),
        Expr::Extract { .. } => Some("extract".into()),
        Expr::Substring { .. } => Some("substring".into()),
        _ => None,
    };
    name.unwrap_or_else(|| "?column?".into())
}
