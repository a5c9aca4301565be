//! Where the type of an output comes from.

use arrow::datatypes::DataType;
use berth_types::Modifier;
use datafusion::common::Column;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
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
    /// It may follow from values.
    Computed,
}

/// Call this on a plan that was bound from SQL.
pub(crate) fn origin(plan: &LogicalPlan, position: usize) -> Origin {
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
        Expr::Column(column) => {
            let in_input =
                |input: &LogicalPlan| Some(origin(input, input.schema().maybe_index_of_column(column)?));
            node.inputs().into_iter().find_map(in_input).unwrap_or(Origin::Computed)
        }
        _ => Origin::Computed,
    }
}
