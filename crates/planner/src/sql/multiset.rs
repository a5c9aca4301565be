//! `INTERSECT ALL` and `EXCEPT ALL`.
//!
//! DataFusion plans them as semi and anti joins, which keep all copies of a row or none. Numbering the
//! copies on each side, and joining on that number too, keeps the right count.

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, JoinType, NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Expr, ExprFunctionExt, Join, LogicalPlan, LogicalPlanBuilder};

pub fn count_copies(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|plan| match plan {
        LogicalPlan::Join(join) if is_multiset_operation(&join) => Ok(Transformed::yes(counted(join)?)),
        other => Ok(Transformed::no(other)),
    });
    rewritten.data()
}

/// Before the optimiser has run, only set operations let NULLs match.
fn is_multiset_operation(join: &Join) -> bool {
    join.null_equality == NullEquality::NullEqualsNull
        && matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti)
        && !matches!(join.left.as_ref(), LogicalPlan::Distinct(_))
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
