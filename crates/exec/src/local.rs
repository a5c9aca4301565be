//! Runs a plan over tables that are in this process's memory, such as the catalog's.

use std::sync::Arc;

use berth_sql::error;
use berth_sql::search::recurses;
use berth_types::Result;
use datafusion::datasource::source_as_provider;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use datafusion::physical_plan::{ExecutionPlanProperties, SendableRecordBatchStream};
use futures::{StreamExt, TryStreamExt, stream};

use crate::run::{Batches, Request};
use crate::{FragmentPlan, Plan, RunContext};

/// `session` has optimised `plan`, and has its functions.
pub fn run_locally(plan: &LogicalPlan, session: SessionState, context: &RunContext) -> Result<Batches> {
    let mut scans = Vec::new();
    let mut input_of = |leaf: &LogicalPlan| match leaf {
        LogicalPlan::TableScan(scan) if !recurses(leaf).ok()? => {
            scans.push(scan.clone());
            Some(Plan::input(scans.len() - 1, leaf.schema().inner()))
        }
        _ => None,
    };
    let plan = Plan::of_logical_in(&session, plan, &mut input_of).map_err(error)?;
    let session = Arc::new(session);
    let open = move |Request { index, .. }| {
        let partitions = stream::once(read(scans[index].clone(), session.clone()));
        partitions
            .map_ok(|partitions| stream::iter(partitions).flatten())
            .try_flatten()
            .map_err(error)
            .boxed()
    };
    FragmentPlan::from(plan).run(open, None, context)
}

async fn read(
    scan: TableScan,
    session: Arc<SessionState>,
) -> datafusion::error::Result<Vec<SendableRecordBatchStream>> {
    let table = source_as_provider(&scan.source)?;
    let rows = table.scan(&*session, scan.projection.as_ref(), &scan.filters, scan.fetch).await?;
    let partitions = 0..rows.output_partitioning().partition_count();
    partitions.map(|partition| rows.execute(partition, session.task_ctx())).collect()
}
