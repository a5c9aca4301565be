//! `INTERSECT` and `EXCEPT`: their common types, and the counting of copies for ALL.
//!
//! Upstream bug: they are planned as semi and anti joins, so one row on the right of EXCEPT ALL removes every copy.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::type_coercion::binary::binary_numeric_coercion;
use datafusion::logical_expr::{
    Distinct, Expr, ExprFunctionExt, Join, LogicalPlan, LogicalPlanBuilder, Projection, cast,
};

use crate::search::is_set_operation;
use crate::typing::common_type::final_schema;
use crate::typing::{is_padded_copy, may_not_meet};

/// The type that one side's column must take, given its own and the other side's.
type Wider = fn(&DataType, &DataType) -> Option<DataType>;

/// Another kind of value, which must be known before the kinds of numbers are followed.
pub fn other_kind(own: &DataType, other: &DataType) -> Option<DataType> {
    match (own, other) {
        (DataType::Date32, DataType::Timestamp(..))
        | (DataType::Timestamp(_, None), DataType::Timestamp(_, Some(_)))
        | (DataType::Float32, DataType::Float64) => Some(other.clone()),
        _ if own.is_integer() && other.is_decimal() => binary_numeric_coercion(own, other),
        _ if (own.is_integer() || own.is_decimal()) && other.is_floating() => Some(other.clone()),
        // Only a quoted constant may stand beside another type.
        _ if own.is_string()
            && (other.is_integer()
                || other.is_floating()
                || other.is_temporal()
                || *other == DataType::Boolean) =>
        {
            Some(other.clone())
        }
        _ => None,
    }
}

/// The same, for a statement that is run again with more digits.
pub fn other_or_wide_kind(own: &DataType, other: &DataType) -> Option<DataType> {
    if may_not_meet(own, other) { Some(berth_types::NUMERIC) } else { other_kind(own, other) }
}

/// This comes after, since the cast would make a bigint of what stands beside a small constant.
pub fn wider_integer(own: &DataType, other: &DataType) -> Option<DataType> {
    let is_wider =
        own.is_integer() && other.is_signed_integer() && other.primitive_width() > own.primitive_width();
    is_wider.then(|| other.clone())
}

/// A join gives the types of its left side, where the result should have those that the sides have in common.
pub fn widen(plan: LogicalPlan, wider: Wider) -> Result<LogicalPlan> {
    let mut is_changed = false;
    let widened = plan.transform_up_with_subqueries(|mut plan| {
        if let LogicalPlan::Join(join) = &mut plan
            && is_set_operation(join)
        {
            let [left, right] = [(&join.left, &join.right), (&join.right, &join.left)]
                .map(|(own, other)| in_common_types(own, other, wider));
            for (side, values) in [(&mut join.left, left), (&mut join.right, right)] {
                let Some(values) = values else { continue };
                let typed =
                    |rows| Projection::try_new(values, rows).map(LogicalPlan::Projection).map(Arc::new);
                *side = match side.as_ref() {
                    LogicalPlan::Distinct(Distinct::All(rows)) => {
                        Arc::new(LogicalPlan::Distinct(Distinct::All(typed(rows.clone())?)))
                    }
                    _ => typed(side.clone())?,
                };
                is_changed = true;
            }
        }
        if is_changed { plan.recompute_schema().map(Transformed::yes) } else { Ok(Transformed::no(plan)) }
    });
    widened.data()
}

/// The columns of one side. `None` if it has the right kind of value in each.
fn in_common_types(side: &LogicalPlan, other: &LogicalPlan, wider: Wider) -> Option<Vec<Expr>> {
    let value = |((column, own), other): ((Column, &DataType), &DataType)| match wider(own, other) {
        Some(kind) => cast(column.clone().into(), kind).alias_qualified(column.relation, column.name),
        None => column.into(),
    };
    let schemas = [side, other].map(final_schema);
    let [own, other] = schemas.each_ref().map(|schema| schema.fields().iter().map(|field| field.data_type()));
    let values: Vec<Expr> = side.schema().columns().into_iter().zip(own).zip(other).map(value).collect();
    values.iter().any(|value| matches!(value, Expr::Alias(_))).then_some(values)
}

/// A join keeps all copies of a row or none, which is wrong with `ALL`. Numbering the copies on each side,
/// and joining on that number too, keeps the right count.
pub fn count_copies(plan: LogicalPlan) -> Result<LogicalPlan> {
    let has_copies = |join: &Join| !matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_)));
    let rewritten = plan.transform_up_with_subqueries(|plan| match plan {
        LogicalPlan::Join(join) if is_set_operation(&join) && has_copies(&join) => {
            counted(join).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    });
    rewritten.data()
}

fn counted(join: Join) -> Result<LogicalPlan> {
    let numbered = |side: &LogicalPlan, name: &str| {
        // The left side may also have padded copies of its `char`s.
        let mut keys = side.schema().columns();
        keys.retain(|column| !is_padded_copy(column));
        let copy = row_number().partition_by(keys.iter().cloned().map(Expr::Column).collect()).build()?;
        keys.push(Column::from_name(name));
        Result::<_>::Ok((LogicalPlanBuilder::from(side.clone()).window([copy.alias(name)])?, keys))
    };
    let (left, left_keys) = numbered(&join.left, "__left_copy")?;
    let (right, right_keys) = numbered(&join.right, "__right_copy")?;
    left.join_detailed(right.build()?, join.join_type, (left_keys, right_keys), None, join.null_equality)?
        .project(join.left.schema().columns().into_iter().map(Expr::Column))?
        .build()
}
