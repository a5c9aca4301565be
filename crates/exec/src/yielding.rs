//! Makes a running fragment plan give its thread back after each [quantum](crate::quantum).
//!
//! Between operators that is easy: a stream returns `Pending`. But a join whose filter rejects every pair
//! loops inside one call for as long as it takes, and reads nothing. So its filter gets a [`Checkpoint`],
//! which fails with [`Pause`] once the quantum is over. Both joins evaluate their filter before they change
//! any state, so the stream above them can swallow that error, yield, and poll again. The tests here
//! hold DataFusion to that.

use std::cell::Cell;
use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::JoinType;

use datafusion::error::{DataFusionError, Result};
use datafusion::execution::{RecordBatchStream, SendableRecordBatchStream};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use futures::{Stream, StreamExt};

use crate::bounds::repetition::test_pairs;
use crate::quantum::{quantum_is_over, yield_now};
use crate::wrapper::WrapperExec;

thread_local! {
    /// The next checkpoint is the one that paused. It must pass, or a slow join would never get further.
    static RESUMING: Cell<bool> = const { Cell::new(false) };
}

/// Makes `operator` yield before any batch that is asked for after the quantum, and at its checkpoint.
pub(crate) fn with_yields(operator: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
    WrapperExec::over(operator, |operator, partition, context| {
        Ok(yielding(operator.execute(partition, context)?))
    })
}

/// Lets a join pause in its middle. It must be run [`with_yields`].
pub(crate) fn with_checkpoint(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    if let Some(join) = plan.downcast_ref::<HashJoinExec>()
        && let Some(filter) = checkpoint(join.filter(), join.join_type())
    {
        return join.builder().with_filter(Some(filter)).build_exec();
    }
    if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>()
        && let Some(filter) = checkpoint(join.filter(), join.join_type())
    {
        let (left, right) = (join.left().clone(), join.right().clone());
        let projection = join.projection().as_deref().map(<[usize]>::to_vec);
        return Ok(Arc::new(NestedLoopJoinExec::try_new(
            left,
            right,
            Some(filter),
            join.join_type(),
            projection,
        )?));
    }
    Ok(plan)
}

/// None for a join that puts out every pair that it looks at, and so yields as it does.
fn checkpoint(filter: Option<&JoinFilter>, kind: &JoinType) -> Option<JoinFilter> {
    let (condition, columns, schema) = match (filter, kind) {
        (Some(filter), _) => {
            (filter.expression().clone(), filter.column_indices().to_vec(), filter.schema().clone())
        }
        (None, JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full) => return None,
        (None, _) => (lit(true), Vec::new(), Arc::new(Schema::empty())),
    };
    Some(JoinFilter::new(Arc::new(Checkpoint([condition])), columns, schema))
}

pub(crate) fn yielding(batches: SendableRecordBatchStream) -> SendableRecordBatchStream {
    Box::pin(Yielding { batches, may_yield: false, paused: false })
}

struct Yielding {
    batches: SendableRecordBatchStream,
    /// At most once for each batch, so that every quantum gets something done.
    may_yield: bool,
    paused: bool,
}

impl Stream for Yielding {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if !(std::mem::take(&mut self.may_yield) && quantum_is_over()) {
            RESUMING.set(std::mem::take(&mut self.paused));
            match ready!(self.batches.poll_next_unpin(cx)) {
                Some(Err(DataFusionError::External(cause))) if cause.is::<Pause>() => self.paused = true,
                next => {
                    self.may_yield = true;
                    return Poll::Ready(next);
                }
            }
        }
        yield_now(cx)
    }
}

impl RecordBatchStream for Yielding {
    fn schema(&self) -> SchemaRef {
        self.batches.schema()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a join paused, and nothing resumed it")]
struct Pause;

#[derive(Debug, PartialEq, Eq, Hash)]
struct Checkpoint([Arc<dyn PhysicalExpr>; 1]);

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[0].fmt(f)
    }
}

impl PhysicalExpr for Checkpoint {
    fn data_type(&self, schema: &Schema) -> Result<DataType> {
        self.0[0].data_type(schema)
    }

    fn nullable(&self, schema: &Schema) -> Result<bool> {
        self.0[0].nullable(schema)
    }

    fn evaluate(&self, pairs: &RecordBatch) -> Result<ColumnarValue> {
        if !RESUMING.take() && quantum_is_over() {
            return Err(DataFusionError::External(Box::new(Pause)));
        }
        Ok(test_pairs(self.0[0].as_ref(), pairs)?.into())
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        vec![&self.0[0]]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Checkpoint([children.swap_remove(0)])))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[0].fmt_sql(f)
    }
}

#[cfg(test)]
mod tests {
    use datafusion::physical_plan::collect;
    use futures::TryStreamExt;

    use crate::{FragmentPlan, Memory, RunContext, encode, physical, session};

    #[tokio::test]
    async fn a_join_that_is_paused_at_every_step_gives_the_same_rows() {
        let dir = tempfile::tempdir().unwrap();
        let memory = Memory::new(usize::MAX, dir.path().into()).unwrap().query(usize::MAX);
        let context = RunContext { memory, cancel: Default::default() };
        let side =
            |rows| format!("(SELECT value AS v, nullif(value % 7, 3) * 1000003 AS k FROM range({rows}))");
        let kinds = ["INNER", "LEFT", "RIGHT", "FULL", "LEFT SEMI", "LEFT ANTI", "RIGHT SEMI", "RIGHT ANTI"];
        for kind in kinds {
            for on in ["a.k = b.k", "a.k = b.k AND a.v > b.v * 3", "a.v % 90 = b.v % 70", "a.v > b.v * 40"] {
                for (left, right) in [(900, 300), (300, 9000)] {
                    let sql = format!("SELECT * FROM {} a {kind} JOIN {} b ON {on}", side(left), side(right));
                    let logical = session().optimize(&session().create_logical_plan(&sql).await.unwrap());
                    let plan = physical(&logical.unwrap()).await.unwrap();
                    let decoded = FragmentPlan::decode(&encode(plan.clone()).unwrap()).unwrap();
                    let paused: Vec<_> =
                        decoded.run(|_| unreachable!(), None, &context).unwrap().try_collect().await.unwrap();
                    let straight = collect(plan, session().task_ctx()).await.unwrap();
                    assert!(paused == straight, "{sql}");
                }
            }
        }
    }
}
