//! Which outputs have the type that a column or a cast declares. That of any other may follow from values.

use arrow::datatypes::DataType;
use datafusion::common::Column;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};

use crate::functions::text::reading::STORED;

/// Call this on a plan that was bound from SQL.
pub(crate) fn is_declared(plan: &LogicalPlan, position: usize) -> bool {
    match plan {
        LogicalPlan::TableScan(_) => true,
        LogicalPlan::Projection(list) => of_value(&list.expr[position], plan),
        LogicalPlan::Distinct(Distinct::On(list)) => of_value(&list.select_expr[position], plan),
        LogicalPlan::SubqueryAlias(alias) => is_declared(&alias.input, position),
        LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => false,
        _ => of_value(&Column::from(plan.schema().qualified_field(position)).into(), plan),
    }
}

fn of_value(value: &Expr, node: &LogicalPlan) -> bool {
    match value {
        Expr::Alias(alias) => of_value(&alias.expr, node),
        Expr::Cast(cast) => matches!(cast.field.data_type(), DataType::Decimal128(..) | DataType::List(_)),
        Expr::ScalarFunction(call) if ["labelled", STORED.name].contains(&call.name()) => {
            of_value(&call.args[0], node)
        }
        Expr::Column(column) => node.inputs().into_iter().any(|input| {
            input.schema().maybe_index_of_column(column).is_some_and(|at| is_declared(input, at))
        }),
        _ => false,
    }
}
