//! Gives a bare NULL in a UNION the type of the other arm, before the query that reads the UNION is bound.
//!
//! Upstream difference: a UNION claims the type of its first arm, so operators would be chosen for a column without one.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Union, lit};
use datafusion::scalar::ScalarValue;

use super::quoted;
use crate::functions::arrays::dimensions;

/// For an item of FROM that has just been bound.
pub(super) fn in_relation(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let passes_columns_on = match &plan {
        LogicalPlan::Projection(list) => list.expr.iter().all(|it| matches!(unaliased(it), Expr::Column(_))),
        LogicalPlan::Distinct(Distinct::All(_))
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_) => true,
        _ => false,
    };
    if !passes_columns_on || !plan.schema().fields().iter().any(|field| field.data_type().is_null()) {
        return Ok(Transformed::no(plan));
    }
    let mut plan = plan.map_children(in_relation)?;
    if plan.transformed {
        plan = plan.map_data(|plan| match plan {
            LogicalPlan::Union(union) => {
                Union::try_new_with_loose_types(union.inputs).map(LogicalPlan::Union)
            }
            other => other.recompute_schema(),
        })?;
    }
    let is_bare = |value: &Expr| matches!(unaliased(value), Expr::Literal(ScalarValue::Null, _));
    let typed = |_: &Expr, kinds: &[&DataType]| match kinds {
        [kind] if is_settled(kind) => Ok(Some(lit(ScalarValue::try_from(*kind)?))),
        _ => Ok(None),
    };
    plan.transform_data(|plan| quoted::in_arms(plan, |arm| arm.schema().clone(), is_bare, typed))
}

fn unaliased(value: &Expr) -> &Expr {
    match value {
        Expr::Alias(alias) => unaliased(&alias.expr),
        other => other,
    }
}

/// Text and the other numbers are left out: what claims to be one may end as another, and the NULL must not decide that.
fn is_settled(kind: &DataType) -> bool {
    let is_array_of_text = kind.is_nested() && dimensions(kind).1.is_string();
    matches!(kind, DataType::Date32 | DataType::Timestamp(..) | DataType::Float32)
        || kind.is_binary()
        || is_array_of_text
}
