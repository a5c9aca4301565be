//! The analyser's rule that puts every expression of a plan under [`crate::bounds`].

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::AnalyzerRule;

use crate::bounds::{check, check_type, needs_bound, rewrite};
use crate::search::{any_expression, rewrite_node};

/// Runs when operands have their final types.
#[derive(Debug)]
pub struct Bounds;

impl AnalyzerRule for Bounds {
    fn name(&self) -> &str {
        "bounds"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|node| {
            node.schema().fields().iter().try_for_each(|field| check_type(field.data_type()))?;
            node.apply_expressions(|expr| {
                expr.apply(|part| check(part).map(|()| TreeNodeRecursion::Continue))
            })?;
            match any_expression(&node, needs_bound)? {
                true => rewrite_node(node, |part, _| Ok(rewrite(part))),
                false => Ok(Transformed::no(node)),
            }
        })
        .data()
    }
}
