//! Questions about a bound plan.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan};

/// Whether any operator of the plan, or of a subquery in it, passes the test.
pub fn any_operator(plan: &LogicalPlan, mut test: impl FnMut(&LogicalPlan) -> Result<bool>) -> Result<bool> {
    Ok(plan.apply_with_subqueries(|operator| test(operator).map(stop_if))? == TreeNodeRecursion::Stop)
}

/// Whether any part of this one operator's expressions does.
pub fn any_expression(operator: &LogicalPlan, test: impl Fn(&Expr) -> bool) -> Result<bool> {
    let found = operator.apply_expressions(|expr| expr.exists(|part| Ok(test(part))).map(stop_if))?;
    Ok(found == TreeNodeRecursion::Stop)
}

fn stop_if(is_found: bool) -> TreeNodeRecursion {
    if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue }
}
