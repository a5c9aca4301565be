//! `generate_series` and `unnest`, in the places where PostgreSQL has them.
//!
//! DataFusion's `generate_series` gives rows only in FROM and for constants. Elsewhere it gives an array.

use std::mem::replace;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use berth_engine::syntax::{call, folded, has_part, is_name, plain_arguments};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr as Bound, lit};
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, ObjectName, Query, SelectItem, SetExpr, TableAliasColumnDef, TableFactor, Value,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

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
        *factor = TableFactor::Derived { lateral, subquery: select(rows), alias, sample: None };
    }
}

fn called(name: &ObjectName, arguments: &[FunctionArg]) -> Option<Expr> {
    let arguments = plain_arguments(arguments)?;
    if is_called(name, SERIES) {
        return Some(call("unnest", [call(SERIES, arguments)]));
    }
    (is_called(name, "unnest") && arguments.len() == 1).then(|| call("unnest", arguments))
}

fn select(value: Expr) -> Box<Query> {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql("SELECT 1");
    let mut query = parser.and_then(|mut parser| parser.parse_query()).expect("it is valid");
    if let SetExpr::Select(select) = query.body.as_mut() {
        select.projection = vec![SelectItem::UnnamedExpr(value)];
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
