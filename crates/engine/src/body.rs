//! A decoded fragment body, and one run of it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::OnceLock;
use std::task::Poll;

use arrow::array::RecordBatch;
use berth_plan::{Code, Result};
use bytes::Bytes;
use datafusion::execution::SendableRecordBatchStream;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio_util::sync::CancellationToken;

use crate::direct::{Feed, Step};
use crate::error::from_panic;
use crate::operators::Operators;
use crate::pace::{Turn, paced};
use crate::{QueryMemory, codec, error};

pub type Batches = BoxStream<'static, Result<RecordBatch>>;

#[derive(Debug, Clone)]
pub struct RunContext {
    pub memory: QueryMemory,
    pub cancel: CancellationToken,
}

/// May be run any number of times, also at once.
pub struct Body {
    bytes: Bytes,
    direct: Option<Step>,
    /// Only made once a run needs them.
    operators: OnceLock<Result<Operators>>,
}

impl Body {
    pub fn decode(bytes: &Bytes) -> Result<Body> {
        let node = codec::parse(bytes)?;
        let direct = contain(|| Ok(Step::compile(&node)))?;
        let operators = match direct {
            Some(_) => OnceLock::new(),
            None => OnceLock::from(Ok(contain(|| Operators::new(&node))?)),
        };
        // Copied, or a cached body would keep alive the whole message that it came in.
        Ok(Body { bytes: Bytes::copy_from_slice(bytes), direct, operators })
    }

    /// `inputs` must have the right types; names and nullability are put on here. Small ones may be read,
    /// and their output computed, before this returns. The output ends after its first error. Dropping it,
    /// or cancelling, frees all that the run holds.
    pub fn run(&self, mut inputs: Vec<Batches>, context: &RunContext) -> Result<Batches> {
        if context.cancel.is_cancelled() {
            return Err(cancelled());
        }
        if let Some(direct) = &self.direct {
            let mut feed = Feed::new(inputs, context.memory.reserve());
            if let Some(rows) = contain(|| Ok(direct.run(&mut feed)))? {
                return Ok(stream::iter((rows.num_rows() > 0).then_some(Ok(rows))).boxed());
            }
            inputs = feed.put_back();
        }
        let operators =
            self.operators.get_or_init(|| contain(|| Operators::new(&codec::parse(&self.bytes)?)));
        let operators = operators.as_ref().map_err(Clone::clone)?;
        let output = contain(|| operators.start(inputs, &context.memory))?;
        Ok(supervised(output, context.cancel.clone()))
    }
}

fn supervised(output: SendableRecordBatchStream, cancel: CancellationToken) -> Batches {
    let mut output = Some(paced(output));
    let mut turn = Turn::default();
    let mut cancel = Box::pin(cancel.cancelled_owned());
    let batches = stream::poll_fn(move |cx| {
        let Some(running) = &mut output else { return Poll::Ready(None) };
        let polled = match cancel.poll_unpin(cx) {
            Poll::Ready(()) => Err(cancelled()),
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
    batches.boxed()
}

fn cancelled() -> berth_plan::Error {
    Code::Cancelled.error("the query was cancelled")
}

/// A panic in an operator fails its query, and no other.
fn contain<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|payload| Err(from_panic(payload)))
}
