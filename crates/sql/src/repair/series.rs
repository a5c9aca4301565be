//! `generate_series`, `unnest`, `ARRAY(SELECT ...)` and `VALUES`, in the places where PostgreSQL has them.
//!
//! Upstream gap: `generate_series` gives rows only in FROM and for constants. Elsewhere it gives an array.

use std::mem::replace;

use datafusion::common::{Result, ScalarValue, UnnestOptions};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{Expr as Bound, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArguments, Ident, ObjectName, Query, SelectItem, SetExpr, SetOperator,
    SetQuantifier, TableAlias, TableFactor, TableFunctionArgs, Value,
};

use crate::ast::{call, folded, has_part, has_subquery, is_name, plain_arguments, query, query_over, text};
use crate::session::{SESSION, analyse};

/// Each is a level of the plan.
const UNION_ROWS_MAX: usize = 50;
const SERIES: &str = "generate_series";
const REGEX_ROWS: [&str; 2] = ["regexp_matches", "regexp_split_to_table"];

fn is_called(name: &ObjectName, wanted: &str) -> bool {
    matches!(&name.0[..], [only] if only.as_ident().is_some_and(|name| folded(name) == wanted))
}

pub fn in_expression(expr: &mut Expr) {
    match expr {
        Expr::Function(function) if is_called(&function.name, SERIES) => {
            *expr = call("unnest", [replace(expr, Expr::value(Value::Null))]);
        }
        Expr::Function(Function { name, args: FunctionArguments::Subquery(rows), .. })
            if is_called(name, "array") =>
        {
            let items = query_over("SELECT array_agg(item) FROM (SELECT 1) AS items (item)", rows.clone());
            *expr = call("coalesce", [Expr::Subquery(items), text("{}")]);
        }
        // DataFusion looks for the value to compare with in a select list.
        Expr::InSubquery { subquery, .. } if matches!(*subquery.body, SetExpr::Values(_)) => {
            *subquery = query_over("SELECT * FROM (SELECT 1) AS members", subquery.clone());
        }
        _ => {}
    }
}

/// A call that is not constant becomes a subquery.
pub fn in_from(factor: &mut TableFactor) {
    let (rows, alias) = match factor {
        TableFactor::UNNEST { alias, array_exprs, with_offset: false, .. } if array_exprs.len() == 1 => {
            (array_exprs[0].clone(), alias)
        }
        TableFactor::Table { name, args: Some(TableFunctionArgs { args, .. }), alias, .. }
        | TableFactor::Function { name, args, alias, .. } => match plain_arguments(args) {
            Some(arguments) if is_called(name, SERIES) => (call(SERIES, arguments), alias),
            Some(arguments) if is_called(name, "unnest") && arguments.len() == 1 => {
                (arguments[0].clone(), alias)
            }
            // These give rows only in a select list.
            Some(arguments) if let Some(name) = REGEX_ROWS.iter().find(|each| is_called(name, each)) => {
                *factor = subquery(call(name, arguments), alias.take());
                return;
            }
            _ => return,
        },
        _ => return,
    };
    let is_parameter =
        |part: &Expr| matches!(part, Expr::Value(value) if matches!(value.value, Value::Placeholder(_)));
    let is_constant = !has_subquery(&rows) && !has_part(&rows, |part| is_name(part) || is_parameter(part));
    if !is_constant {
        *factor = subquery(call("unnest", [rows]), alias.take());
    }
}

fn subquery(rows: Expr, alias: Option<TableAlias>) -> TableFactor {
    TableFactor::Derived {
        lateral: !has_subquery(&rows) && has_part(&rows, is_name),
        subquery: select(vec![SelectItem::UnnamedExpr(rows)]),
        alias,
        sample: None,
    }
}

/// Only a SELECT can hold a subquery, or refer to the row of another query.
pub fn values_as_union(query: &mut Query) {
    let SetExpr::Values(values) = query.body.as_ref() else { return };
    if values.rows.len() > UNION_ROWS_MAX || !has_part(values, is_name) && !has_subquery(values) {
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

fn select(items: Vec<SelectItem>) -> Box<Query> {
    let mut query = query("SELECT 1");
    if let SetExpr::Select(select) = query.body.as_mut() {
        select.projection = items;
    }
    query
}

/// The arguments of a table function. DataFusion evaluates them as it binds, and no analyser rule would see them.
pub fn analysed(name: &str, arguments: Vec<Bound>, config: &ConfigOptions) -> Result<Vec<Bound>> {
    // As a call, they also get the types that they have in common, and the session's zone if they need it.
    let is_call = name == SERIES && arguments.len() == 3;
    let values = if is_call { vec![SESSION.scalar_functions()[SERIES].call(arguments)] } else { arguments };
    let values = values.into_iter().enumerate().map(|(position, value)| value.alias(position.to_string()));
    let plan = analyse(LogicalPlanBuilder::empty(true).project(values)?.build()?, config)?;
    let values = plan.expressions().into_iter().map(|value| value.unalias_nested().data);
    Ok(values
        .flat_map(|value| match value {
            Bound::ScalarFunction(call) if is_call => call.args,
            other => vec![other],
        })
        .collect())
}

/// The rows of a series of timestamps that DataFusion's table function would get wrong: one that steps by days
/// or months, or leaves the years that nanoseconds can count. `functions::time_series` makes it as an array.
pub fn by_the_calendar(name: &str, arguments: &[Bound]) -> Result<Option<LogicalPlan>> {
    let (SERIES, [start, stop, Bound::Literal(ScalarValue::IntervalMonthDayNano(step), _), ..]) =
        (name, arguments)
    else {
        return Ok(None);
    };
    let fits = |end: &Bound| matches!(end, Bound::Literal(ScalarValue::TimestampMicrosecond(Some(us), _), _) if us.checked_mul(1000).is_some());
    if fits(start)
        && fits(stop)
        && step.is_some_and(|step| (step.months, step.days) == (0, 0) && step.nanoseconds != 0)
    {
        return Ok(None);
    }
    let array = SESSION.scalar_functions()[SERIES].call(arguments.to_vec()).alias("value");
    let without_null = UnnestOptions::new().with_preserve_nulls(false);
    LogicalPlanBuilder::empty(true)
        .project([array])?
        .unnest_column_with_options("value", without_null)?
        .build()
        .map(Some)
}

/// The constants of a series, in the only types that DataFusion takes.
pub fn with_their_types(mut arguments: Vec<Bound>) -> Result<Vec<Bound>> {
    // A step of hours is the same in any zone.
    arguments.truncate(3);
    let kinds: Option<Vec<_>> = arguments.iter().map(|each| Some(each.as_literal()?.data_type())).collect();
    let Some(kinds) = kinds.as_deref().and_then(crate::functions::checked::series_types) else {
        return Ok(arguments);
    };
    let values = arguments.iter().filter_map(Bound::as_literal);
    let typed = |(value, kind): (&ScalarValue, _)| match value {
        _ if value.is_null() => Ok(lit(ScalarValue::Null)),
        _ => value.cast_to(kind).map(lit),
    };
    values.zip(&kinds).map(typed).collect()
}
