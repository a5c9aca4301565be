//! A Substrait plan's `INTERSECT ALL` and `EXCEPT ALL`.
//!
//! Upstream bug: they are planned as semi and anti joins, so one row on the right of EXCEPT ALL removes every copy.

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Distinct, Expr, ExprFunctionExt, Join, LogicalPlan, LogicalPlanBuilder};

use crate::search::is_set_operation;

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
        let mut keys = side.schema().columns();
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
