//! `generate_series`, `unnest` and `VALUES`, in the places where PostgreSQL has them.
//!
//! DataFusion's `generate_series` gives rows only in FROM and for constants. Elsewhere it gives an array.

use std::mem::replace;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use berth_engine::syntax::{call, folded, has_part, is_name, plain_arguments};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr as Bound, lit};
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, Ident, ObjectName, Query, SelectItem, SetExpr, SetOperator, SetQuantifier,
    TableAliasColumnDef, TableFactor, Value,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

/// Each is a level of the plan.
const UNION_ROWS_MAX: usize = 50;
const SERIES: &str = "generate_series";

fn is_called(name: &ObjectName, wanted: &str) -> bool {
    matches!(&name.0[..], [only] if only.as_ident().is_some_and(|name| folded(name) == wanted))
}

pub fn in_expression(expr: &mut Expr) {
    if matches!(expr, Expr::Function(function) if is_called(&function.name, SERIES)) {
        *expr = call("unnest", [replace(expr, Expr::value(Value::Null))]);
    }
}

/// An alias names the one column too. A call that is not constant becomes a subquery.
pub fn in_from(factor: &mut TableFactor) {
    let (rows, alias) = match factor {
        TableFactor::UNNEST { alias, array_exprs, with_offset: false, with_ordinality: false, .. } => {
            let [array] = &array_exprs[..] else { return };
            (Some(call("unnest", [array.clone()])), alias)
        }
        TableFactor::Table { name, args: Some(list), alias, with_ordinality: false, .. } => {
            (called(name, &list.args), alias)
        }
        TableFactor::Function { name, args, alias, with_ordinality: false, .. } => {
            (called(name, args), alias)
        }
        _ => return,
    };
    let (Some(rows), Some(alias)) = (rows, alias) else { return };
    if alias.columns.is_empty() {
        alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
    let has_subquery = has_part(&rows, |part| matches!(part, Expr::Subquery(_)));
    if has_subquery || has_part(&rows, is_name) {
        let (lateral, alias) = (!has_subquery, Some(alias.clone()));
        *factor = TableFactor::Derived {
            lateral,
            subquery: select(vec![SelectItem::UnnamedExpr(rows)]),
            alias,
            sample: None,
        };
    }
}

/// `LATERAL (VALUES ...)` as a union, since only a SELECT can refer to the row beside it.
pub fn values_as_union(query: &mut Query) {
    let SetExpr::Values(values) = query.body.as_ref() else { return };
    if values.rows.len() > UNION_ROWS_MAX || !has_part(values, is_name) {
        return;
    }
    let item = |(expr, number): (&Expr, usize)| SelectItem::ExprWithAlias {
        expr: expr.clone(),
        alias: Ident::new(format!("column{number}")),
    };
    let arms = values.rows.iter().map(|row| select(row.iter().zip(1..).map(item).collect()).body);
    let union = |left, right| {
        Box::new(SetExpr::SetOperation {
            op: SetOperator::Union,
            set_quantifier: SetQuantifier::All,
            left,
            right,
        })
    };
    if let Some(all) = arms.reduce(union) {
        query.body = all;
    }
}

fn called(name: &ObjectName, arguments: &[FunctionArg]) -> Option<Expr> {
    let arguments = plain_arguments(arguments)?;
    if is_called(name, SERIES) {
        return Some(call("unnest", [call(SERIES, arguments)]));
    }
    (is_called(name, "unnest") && arguments.len() == 1).then(|| call("unnest", arguments))
}

fn select(items: Vec<SelectItem>) -> Box<Query> {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql("SELECT 1");
    let mut query = parser.and_then(|mut parser| parser.parse_query()).expect("it is valid");
    if let SetExpr::Select(select) = query.body.as_mut() {
        select.projection = items;
    }
    query
}

/// The constants of a series of instants, in the only types that DataFusion takes.
pub fn with_their_types(arguments: Vec<Bound>) -> Result<Vec<Bound>> {
    let is_time =
        |argument: &Bound| argument.as_literal().is_some_and(|value| value.data_type().is_temporal());
    if arguments.len() != 3 || !arguments.iter().any(is_time) {
        return Ok(arguments);
    }
    let typed = |(position, argument): (usize, Bound)| {
        let Some(value) = argument.as_literal() else { return Ok(argument) };
        let kind = match (position, value.data_type()) {
            (2, _) => DataType::Interval(IntervalUnit::MonthDayNano),
            (_, DataType::Timestamp(_, zone)) => DataType::Timestamp(TimeUnit::Nanosecond, zone),
            _ => DataType::Timestamp(TimeUnit::Nanosecond, None),
        };
        value.cast_to(&kind).map(lit)
    };
    arguments.into_iter().enumerate().map(typed).collect()
}
