//! Where the type of an output comes from.

use arrow::datatypes::DataType;
use berth_types::Modifier;
use datafusion::common::Column;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan};
use serde::{Deserialize, Serialize};

use crate::functions::number::casts::AS_NUMERIC;
use crate::functions::text::reading::STORED;
use crate::source::Source;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A table or a cast declares it, whatever values there are.
    Declared,
    /// A cast to a plain `numeric`, for which a decimal may stand.
    PlainCast,
    /// PostgreSQL has an `integer`, for which a bigint may stand. Every value fits.
    Integer,
    /// It may follow from values.
    Computed,
}

/// Call this on a plan that was bound from SQL.
pub(crate) fn origins(plan: &LogicalPlan) -> Vec<Origin> {
    let each =
        |(at, bound): (usize, Option<i32>)| bound.map_or_else(|| origin(plan, at), |_| Origin::Integer);
    super::integers::bounds(plan).into_iter().enumerate().map(each).collect()
}

fn origin(plan: &LogicalPlan, position: usize) -> Origin {
    match plan {
        LogicalPlan::TableScan(scan) => {
            let at = scan.projection.as_ref().map_or(position, |positions| positions[position]);
            let is_computed = |Source(state): &Source| {
                let modifier = state.table.columns.get(at).and_then(|column| column.modifier);
                state.table.view.is_some() || matches!(modifier, Some(Modifier::Unrounded(_)))
            };
            if scan.source.downcast_ref().is_some_and(is_computed) {
                Origin::Computed
            } else {
                Origin::Declared
            }
        }
        LogicalPlan::Projection(list) => of_value(&list.expr[position], plan),
        LogicalPlan::Distinct(Distinct::On(list)) => of_value(&list.select_expr[position], plan),
        LogicalPlan::SubqueryAlias(alias) => origin(&alias.input, position),
        LogicalPlan::Union(union)
            if union.inputs.iter().all(|arm| {
                arm.schema().field(position).data_type() == union.schema.field(position).data_type()
                    && origin(arm, position) == Origin::Declared
            }) =>
        {
            Origin::Declared
        }
        LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => Origin::Computed,
        _ => of_value(&Column::from(plan.schema().qualified_field(position)).into(), plan),
    }
}

fn of_value(value: &Expr, node: &LogicalPlan) -> Origin {
    match value {
        Expr::Alias(alias) => of_value(&alias.expr, node),
        Expr::Cast(cast)
            if matches!(cast.field.data_type(), DataType::Decimal128(..) | DataType::List(_)) =>
        {
            Origin::Declared
        }
        Expr::ScalarFunction(call) if ["labelled", STORED.name].contains(&call.name()) => {
            of_value(&call.args[0], node)
        }
        Expr::ScalarFunction(call) if call.name() == AS_NUMERIC.name => Origin::PlainCast,
        Expr::ScalarFunction(call) if ["coalesce", "greatest", "least"].contains(&call.name()) => {
            of_choice(value, &call.args, node)
        }
        // An integer changes no scale.
        Expr::ScalarFunction(call) if call.name() == "nullif" => match call.args[1].as_literal() {
            Some(other) if other.data_type().is_integer() => of_value(&call.args[0], node),
            _ => of_choice(value, &call.args[..1], node),
        },
        Expr::Case(case) if let Some(otherwise) = &case.else_expr => {
            let results = case.when_then_expr.iter().map(|(_, result)| result).chain([otherwise]);
            of_choice(value, results.map(AsRef::as_ref), node)
        }
        Expr::ScalarSubquery(rows) if origin(&rows.subquery, 0) == Origin::Declared => Origin::Declared,
        Expr::Column(column) => {
            let in_input =
                |input: &LogicalPlan| Some(origin(input, input.schema().maybe_index_of_column(column)?));
            node.inputs().into_iter().find_map(in_input).unwrap_or(Origin::Computed)
        }
        _ => Origin::Computed,
    }
}

/// A `choice` among values of one declared type has that type.
fn of_choice<'a>(choice: &Expr, values: impl IntoIterator<Item = &'a Expr>, node: &LogicalPlan) -> Origin {
    let schema = merge_schema(&node.inputs());
    let mut values = Vec::from_iter(values).into_iter();
    // Finding a type reads the whole expression, so it is left to the last.
    let is_declared = values.clone().all(|value| of_value(value, node) == Origin::Declared)
        && choice
            .get_type(&schema)
            .is_ok_and(|kind| values.all(|value| value.get_type(&schema).is_ok_and(|own| own == kind)));
    if is_declared { Origin::Declared } else { Origin::Computed }
}
