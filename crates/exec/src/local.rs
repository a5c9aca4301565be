//! Runs a plan over tables that are in this process's memory, such as the catalog's.
//!
//! It is encoded and decoded like any fragment plan, because decoding is what makes operators yield and keep to
//! their bounds.

use std::sync::Arc;

use berth_sql::error;
use berth_types::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::memory::LazyMemoryExec;
use datafusion::physical_plan::placeholder_row::PlaceholderRowExec;
use datafusion::physical_plan::work_table::WorkTableExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use futures::{StreamExt, TryStreamExt, stream};

use crate::fallback::reread_inputs;
use crate::fragment_plan::supervised;
use crate::input::execute;
use crate::run::{Batches, Request, Run};
use crate::yielding::yielding;
use crate::{InputExec, RunContext, codec, encode};

/// `task` is of the session that planned it, and has its functions.
pub fn run_locally(
    plan: Arc<dyn ExecutionPlan>,
    task: Arc<TaskContext>,
    context: &RunContext,
) -> Result<Batches> {
    let mut tables = Vec::new();
    let over_inputs = plan.transform_up(|node| {
        if !is_table(node.as_ref()) {
            return Ok(Transformed::no(node));
        }
        let input = InputExec::new(tables.len(), node.schema(), None);
        tables.push(node);
        Ok(Transformed::yes(Arc::new(input) as _))
    });
    let plan = codec::decode_with(&codec::parse(&encode(over_inputs.data().map_err(error)?)?)?, &task)?;
    let open = move |Request { index, .. }| {
        let (table, task) = (tables[index].clone(), task.clone());
        let partitions = stream::iter(0..table.output_partitioning().partition_count());
        partitions
            .map(move |partition| table.execute(partition, task.clone()))
            .try_flatten()
            .map_err(error)
            .boxed()
    };
    let run = Run { open: Arc::new(open), partitions: None, runtime: context.memory.runtime() };
    let output = execute(&*plan, run, reread_inputs(&plan)).map_err(error)?;
    Ok(supervised(yielding(output).boxed(), context))
}

fn is_table(node: &dyn ExecutionPlan) -> bool {
    let makes_its_rows =
        node.is::<EmptyExec>() || node.is::<PlaceholderRowExec>() || node.is::<LazyMemoryExec>();
    node.children().is_empty() && !makes_its_rows && !node.is::<WorkTableExec>()
}
