//! From a logical plan to a physical one that runs as a single stream.

use std::sync::Arc;

use async_trait::async_trait;
use berth_sql::error;
use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::error::Result;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, UserDefinedLogicalNode};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};

use crate::session::SESSION;
use crate::{InputExec, InputNode};

/// Plans `plan` as it stands: it must have been analysed, and no logical optimiser runs.
pub async fn physical(plan: &LogicalPlan) -> berth_types::Result<Arc<dyn ExecutionPlan>> {
    let plan = plan.clone().transform_up_with_subqueries(scan_all_columns).data().map_err(error)?;
    let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(InputPlanner)]);
    planner.create_physical_plan(&plan, &*SESSION).await.map_err(error)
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
