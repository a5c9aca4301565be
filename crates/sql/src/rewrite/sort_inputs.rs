//! Lets a subquery in ORDER BY refer to columns that are not selected, by passing them on to the sort.
//!
//! Upstream gap: a correlated subquery in ORDER BY.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection, Sort};

pub fn pass_on(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|plan| {
        let LogicalPlan::Sort(sort) = &plan else { return Ok(Transformed::no(plan)) };
        let LogicalPlan::Projection(list) = sort.input.as_ref() else { return Ok(Transformed::no(plan)) };
        let is_missing =
            |column: &Column| list.input.schema().has_column(column) && !list.schema.has_column(column);
        let mut values = list.expr.clone();
        plan.apply_subqueries(|subquery| {
            let LogicalPlan::Subquery(subquery) = subquery else { return Ok(TreeNodeRecursion::Continue) };
            for reference in &subquery.outer_ref_columns {
                if let Expr::OuterReferenceColumn(_, column) = reference
                    && is_missing(column)
                    && !values.contains(&column.clone().into())
                {
                    values.push(column.clone().into());
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        if values.len() == list.expr.len() {
            return Ok(Transformed::no(plan));
        }
        let input = LogicalPlan::Projection(Projection::try_new(values, list.input.clone())?).into();
        let sorted = LogicalPlanBuilder::from(LogicalPlan::Sort(Sort { input, ..sort.clone() }));
        sorted.project(list.schema.columns().into_iter().map(Expr::Column))?.build().map(Transformed::yes)
    });
    rewritten.data()
}
