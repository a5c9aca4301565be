//! A decoded fragment body, and one run of it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Poll;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_plan::{Code, Result};
use bytes::Bytes;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio_util::sync::CancellationToken;

use crate::error::from_panic;
use crate::input::{Inputs, Source};
use crate::pace::{Turn, paced};
use crate::session::{CONFIG, task};
use crate::{InputExec, QueryMemory, codec, error};

pub type Batches = BoxStream<'static, Result<RecordBatch>>;

#[derive(Debug, Clone)]
pub struct RunContext {
    pub memory: QueryMemory,
    pub cancel: CancellationToken,
}

/// May be run any number of times, also at once.
#[derive(Debug)]
pub struct Body {
    template: Template,
    schema: SchemaRef,
    leaves: Vec<Leaf>,
}

/// Operators hold the state of their run, so each run needs its own.
#[derive(Debug)]
enum Template {
    /// Never run itself, only copied.
    Decoded(Arc<dyn ExecutionPlan>),
    Encoded(Bytes),
}

#[derive(Debug)]
struct Leaf {
    index: usize,
    schema: SchemaRef,
    reread: bool,
}

impl Body {
    pub fn decode(bytes: &Bytes) -> Result<Body> {
        let plan = contain(|| codec::decode(bytes))?;
        let mut leaves = Vec::new();
        find_leaves(&plan, false, &mut leaves);
        let schema = plan.schema();
        // The bytes are copied, or a cached body would keep alive the whole message that it came in.
        let template = if can_be_reset(&plan) {
            Template::Decoded(plan)
        } else {
            Template::Encoded(Bytes::copy_from_slice(bytes))
        };
        Ok(Body { template, schema, leaves })
    }

    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// None if the body never reads that input, as when the optimiser proved it unneeded.
    pub fn input_schema(&self, index: usize) -> Option<SchemaRef> {
        self.leaves.iter().find(|leaf| leaf.index == index).map(|leaf| leaf.schema.clone())
    }

    /// `inputs` must have the right types; names and nullability are put on here. The output ends after
    /// its first error. Dropping it, or cancelling, frees all that the run holds.
    pub fn run(&self, inputs: Vec<Batches>, context: &RunContext) -> Result<Batches> {
        let task = self.task(inputs, context);
        let output = contain(|| self.template.fresh()?.execute(0, task).map_err(error))?;
        let mut output = Some(paced(output));
        let mut turn = Turn::default();
        let mut cancelled = Box::pin(context.cancel.clone().cancelled_owned());
        let batches = stream::poll_fn(move |cx| {
            let Some(running) = &mut output else { return Poll::Ready(None) };
            let polled = match cancelled.poll_unpin(cx) {
                Poll::Ready(()) => Err(Code::Cancelled.error("the query was cancelled")),
                Poll::Pending => contain(|| Ok(turn.poll(|| running.poll_next_unpin(cx)))),
            };
            let next = match polled {
                Ok(next) => std::task::ready!(next).map(|batch| batch.map_err(error)),
                Err(cause) => Some(Err(cause)),
            };
            if !matches!(next, Some(Ok(_))) {
                output = None;
            }
            Poll::Ready(next)
        });
        Ok(batches.boxed())
    }

    fn task(&self, inputs: Vec<Batches>, context: &RunContext) -> Arc<TaskContext> {
        let source =
            |(index, batches)| match self.leaves.iter().any(|leaf| leaf.index == index && leaf.reread) {
                true => Source::kept(batches, context.memory.reserve()),
                false => Source::Once(Some(batches)),
            };
        let inputs = Inputs::new(inputs.into_iter().enumerate().map(source).collect());
        task(CONFIG.clone().with_extension(Arc::new(inputs)), context.memory.runtime())
    }
}

impl Template {
    fn fresh(&self) -> Result<Arc<dyn ExecutionPlan>> {
        match self {
            Template::Decoded(plan) => reset_plan_states(plan.clone()).map_err(error),
            Template::Encoded(bytes) => codec::decode(bytes),
        }
    }
}

/// These share state with their descendants, which a reset would leave shared between runs.
fn can_be_reset(plan: &Arc<dyn ExecutionPlan>) -> bool {
    !plan.is::<RecursiveQueryExec>()
        && !plan.is::<ScalarSubqueryExec>()
        && plan.children().into_iter().all(can_be_reset)
}

fn find_leaves(plan: &Arc<dyn ExecutionPlan>, reread: bool, leaves: &mut Vec<Leaf>) {
    if let Some(input) = plan.downcast_ref::<InputExec>() {
        match leaves.iter_mut().find(|leaf| leaf.index == input.index()) {
            Some(earlier) => earlier.reread = true,
            None => leaves.push(Leaf { index: input.index(), schema: input.schema(), reread }),
        }
    }
    for (position, child) in plan.children().into_iter().enumerate() {
        find_leaves(child, reread || (position == 1 && plan.is::<RecursiveQueryExec>()), leaves);
    }
}

/// A panic in an operator fails its query, and no other.
fn contain<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|payload| Err(from_panic(payload)))
}
