//! A query's operators before any statistics are looked at, for the EXPLAIN of a role from which a view hides rows.
//!
//! The plan that runs would not do, even without its numbers: its joins and their order change just where a condition passes
//! the greatest hidden value.

use berth_sql::suffix;
use berth_types::{Operator, Operators};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;

/// A WITH query is shown for each of its uses, which can be very many.
const LINES_MAX: usize = 1000;

pub fn operators(plan: &LogicalPlan) -> Operators {
    let mut lines = Vec::new();
    add(plan, 0, &mut lines);
    lines.into()
}

fn add(plan: &LogicalPlan, depth: usize, lines: &mut Vec<(usize, Operator)>) {
    if lines.len() >= LINES_MAX {
        return;
    }
    let own = operator(plan);
    let below = depth + usize::from(own.is_some());
    lines.extend(own.map(|operator| (depth, operator)));
    berth_sql::with_room(|| {
        plan.inputs().into_iter().for_each(|input| add(input, below, lines));
        _ = plan.apply_subqueries(|query| {
            add(query, below, lines);
            Ok(TreeNodeRecursion::Continue)
        });
    });
}

/// `None` for one that only names or computes columns.
fn operator(plan: &LogicalPlan) -> Option<Operator> {
    Some(Operator::other(match plan {
        LogicalPlan::TableScan(scan) => {
            let table = suffix::as_written(scan.table_name.table()).to_owned();
            return Some(Operator::Scan { table, columns: Vec::new() });
        }
        LogicalPlan::Filter(_) => "filter",
        LogicalPlan::Join(_) => "join",
        LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) => "aggregate",
        LogicalPlan::Window(_) => "window",
        LogicalPlan::Sort(_) => "sort",
        LogicalPlan::Limit(_) => "limit",
        LogicalPlan::Union(_) => "union all",
        LogicalPlan::Unnest(_) => "unnest",
        LogicalPlan::RecursiveQuery(_) => "recursive query",
        LogicalPlan::Values(_) | LogicalPlan::EmptyRelation(_) => "values",
        _ => return None,
    }))
}
