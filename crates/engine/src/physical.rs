//! From a logical plan to a physical one that runs as a single stream.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::catalog::Session;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;

use datafusion::error::Result;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, UserDefinedLogicalNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::memory::LazyMemoryExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};

use crate::concat::ConcatExec;
use crate::session::SESSION;
use crate::{InputExec, InputNode, error};

/// Plans `plan` as it stands: it must have been analysed, and no logical optimiser runs.
pub async fn physical(plan: &LogicalPlan) -> berth_plan::Result<Arc<dyn ExecutionPlan>> {
    let plan = plan.clone().transform_up_with_subqueries(scan_all_columns).data().map_err(error)?;
    let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(InputPlanner)]);
    planner.create_physical_plan(&plan, &*SESSION).await.map_err(error)
}

pub(crate) fn rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    rules.insert(0, Arc::new(OnePartition));
    rules
}

/// Neither a recursive query's work table nor a series keeps its projection when it is encoded.
fn scan_all_columns(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::TableScan(scan) = &plan else { return Ok(Transformed::no(plan)) };
    if scan.projection.is_none() || !scan.filters.is_empty() {
        return Ok(Transformed::no(plan));
    }
    let whole = LogicalPlanBuilder::scan(scan.table_name.clone(), scan.source.clone(), None)?;
    let columns = scan.projected_schema.columns().into_iter().map(Expr::Column);
    Ok(Transformed::yes(whole.project(columns)?.build()?))
}

struct InputPlanner;

#[async_trait]
impl ExtensionPlanner for InputPlanner {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        _: &[Arc<dyn ExecutionPlan>],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let input = node.as_any().downcast_ref::<InputNode>();
        Ok(input.map(|input| {
            Arc::new(InputExec::new(input.index, input.schema.inner().clone(), input.rows)) as _
        }))
    }
}

/// Runs first, so that no later rule sees a reason to repartition or to merge.
#[derive(Debug)]
struct OnePartition;

impl PhysicalOptimizerRule for OnePartition {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            // A series is in order, but no longer says so once decoded, so nothing may come to rely on it.
            if node.output_partitioning().partition_count() > 1 || node.is::<LazyMemoryExec>() {
                return Ok(Transformed::yes(ConcatExec::over(node)));
            }
            Ok(Transformed::no(node))
        })
        .data()
    }

    fn name(&self) -> &str {
        "one_partition"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
