//! DataFusion merges spilled runs into batches of a fixed number of rows, and reserves no memory for a batch while it
//! fills. So an operator that can spill is given a smaller batch size if the first rows that it reads are wide.

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_sql::bounds::sizes;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::task::task;
use crate::wrapper::WrapperExec;

const BATCH_BYTES_MAX: usize = 8 << 20;

/// For a sort or an aggregate.
pub(crate) fn with_fitting_batches(operator: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
    if operator.children()[0].schema().fields().iter().all(|field| sizes::is_fixed(field.data_type())) {
        return operator;
    }
    WrapperExec::over(operator, |operator, partition, context| {
        let batches = stream::once(start(operator.clone(), partition, context)).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(operator.schema(), batches)))
    })
}

async fn start(
    operator: Arc<dyn ExecutionPlan>,
    partition: usize,
    context: Arc<TaskContext>,
) -> Result<SendableRecordBatchStream> {
    let input = operator.children()[0].clone();
    let mut rest = input.execute(partition, context.clone())?.fuse();
    let first = rest.try_next().await?;
    let config = context.session_config();
    let batch_rows = first.as_ref().map_or(usize::MAX, rows_that_fit).min(config.batch_size());
    let batches = Mutex::new(Some(stream::iter(first.map(Ok)).chain(rest)));
    let input = WrapperExec::over(input, move |input, _, _| {
        let batches =
            batches.lock().take().ok_or_else(|| internal_datafusion_err!("an input was read twice"))?;
        Ok(Box::pin(RecordBatchStreamAdapter::new(input.schema(), batches)))
    });
    let context = task(config.clone().with_batch_size(batch_rows), context.runtime_env());
    replace_children_if_necessary(operator, vec![input])?.execute(partition, context)
}

fn rows_that_fit(sample: &RecordBatch) -> usize {
    let bytes: usize = sample.columns().iter().map(|column| sizes::all_bytes(column)).sum();
    (BATCH_BYTES_MAX * sample.num_rows()).checked_div(bytes).map_or(usize::MAX, |rows| rows.max(1))
}
