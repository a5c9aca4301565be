//! `DISTINCT ON`, as the first row of each window.
//!
//! DataFusion would pick each column with an aggregate of its own, and those need not agree on a row.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Distinct, DistinctOn, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, Projection, ident, lit,
};

const PLACE: &str = "__place";

pub fn number_rows(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|plan| match plan {
        LogicalPlan::Distinct(Distinct::On(distinct)) => Ok(Transformed::yes(first_rows(distinct)?)),
        other => Ok(Transformed::no(other)),
    });
    rewritten.data()
}

fn first_rows(DistinctOn { on_expr, select_expr, sort_expr, input, .. }: DistinctOn) -> Result<LogicalPlan> {
    // The binder has checked that the order begins with the keys.
    let mut by_keys = sort_expr.unwrap_or_default();
    let within = by_keys.split_off(on_expr.len().min(by_keys.len()));
    let mut place = row_number().partition_by(on_expr);
    if !within.is_empty() {
        place = place.order_by(within);
    }
    let numbered = LogicalPlanBuilder::from(input).window([place.build()?.alias(PLACE)])?;
    let mut first = numbered.filter(ident(PLACE).eq(lit(1u64)))?;
    if !by_keys.is_empty() {
        first = first.sort(by_keys)?;
    }
    Ok(LogicalPlan::Projection(Projection::try_new(select_expr, Arc::new(first.build()?))?))
}
