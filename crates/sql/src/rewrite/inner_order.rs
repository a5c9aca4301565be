//! An ORDER BY below the top of a query.
//!
//! SQL promises nothing for it, but PostgreSQL keeps it, and its users rely on that: BI tools put a LIMIT around
//! a query, and `array_agg` over a sorted subquery is in its manual. So a sort stays wherever its order can show.
//!
//! Upstream difference: a subquery's ORDER BY is dropped unless it has a LIMIT.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::LogicalPlan;

use crate::search::takes_rows_in_order;

pub fn drop_unseen_sorts(plan: LogicalPlan) -> Result<LogicalPlan> {
    without_unseen(plan, true).data()
}

fn without_unseen(plan: LogicalPlan, is_seen: bool) -> Result<Transformed<LogicalPlan>> {
    let sees_input = match &plan {
        LogicalPlan::Sort(sort) if !is_seen && sort.fetch.is_none() => {
            return Ok(Transformed::yes(without_unseen(sort.input.as_ref().clone(), false)?.data));
        }
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Unnest(_) => is_seen,
        _ if crate::fence::is_barrier(&plan) => is_seen,
        LogicalPlan::Limit(_) => true,
        LogicalPlan::Window(window) => window.window_expr.iter().any(takes_rows_in_order),
        LogicalPlan::Aggregate(aggregate) => aggregate.aggr_expr.iter().any(takes_rows_in_order),
        _ => false,
    };
    plan.map_children(|input| without_unseen(input, sees_input))?
        .transform_data(|plan| plan.map_subqueries(|subquery| without_unseen(subquery, false)))
}
