//! A decoded fragment plan, and one run of it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Poll;

use berth_columns::{Chunk, Grain};
use berth_sql::bounds::meter::{self, Meter, cancelled};
use berth_sql::error;
use berth_types::{Error, Result};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

use crate::bounds::expansion::portions;
use crate::encoding::{DECODED_PARTS, FUNCTIONS, MESSAGES_SEEN};
use crate::operators::{self, Operator};
use crate::quantum::Quantum;
use crate::rows::Rows;
use crate::run::{Batches, Chunks, Partitions, Request, Run, StateSource};
use crate::shared::Shared;
use crate::steps::Step;
use crate::waiting::Waiting;
use crate::{Profile, QueryMemory};

/// About what a decoded part of an expression takes, with its field.
const PART_BYTES: usize = 256;
/// And what each protobuf message takes at the peak of decoding. An item of a list is two or three.
const MESSAGE_BYTES: usize = 512;

type Output<R> = BoxStream<'static, datafusion::error::Result<R>>;

#[derive(Debug, Clone)]
pub struct RunContext {
    pub memory: QueryMemory,
    pub cancel: CancellationToken,
}

/// May be run any number of times, also at once.
pub struct FragmentPlan {
    pub(crate) root: Arc<dyn Operator>,
    pub(crate) parts: usize,
    pub(crate) shared: Option<Arc<Shared>>,
    ends_in_reduction: bool,
}

/// For the process that has built it.
impl From<crate::Plan> for FragmentPlan {
    fn from(plan: crate::Plan) -> FragmentPlan {
        FragmentPlan { root: plan.into_operator(), parts: 0, shared: None, ends_in_reduction: false }
    }
}

impl FragmentPlan {
    /// About the most that [`FragmentPlan::decode`] will hold, without the values of constants.
    pub fn decoding_bytes(bytes: &Bytes) -> Result<usize> {
        let messages_before = MESSAGES_SEEN.get();
        postcard::from_bytes::<Vec<Step>>(bytes).map_err(Error::internal)?;
        Ok((MESSAGES_SEEN.get() - messages_before) * MESSAGE_BYTES)
    }

    pub fn decode(bytes: &Bytes) -> Result<FragmentPlan> {
        let steps: Vec<Step> = postcard::from_bytes(bytes).map_err(Error::internal)?;
        let decode = || {
            let (mut operators, parts_before) = (Vec::new(), DECODED_PARTS.get());
            for step in &steps {
                let inputs = operators.split_off(operators.len() - step.inputs());
                operators.push(operators::compile(step, inputs, &FUNCTIONS).map_err(error)?);
            }
            let root = operators.pop().expect("a plan has a step");
            let parts = steps.len() + DECODED_PARTS.get() - parts_before;
            let last = steps.iter().rfind(|step| !matches!(step, Step::Line(_) | Step::Project(_)));
            let ends_in_reduction = last.is_some_and(Step::is_reduction);
            Ok(FragmentPlan { root, parts, shared: None, ends_in_reduction })
        };
        contain(|| meter::folding(decode))
    }

    /// About what it takes, without the values of its constants.
    pub fn structure_bytes(&self) -> usize {
        self.parts * PART_BYTES
    }

    /// Whether each run gives states or a top N of its own, so that the output grows with the number of runs. All else
    /// that holds rows then goes by morsels.
    pub fn ends_in_reduction(&self) -> bool {
        self.ends_in_reduction
    }

    /// The same plan, for runs of one query that are each given all the rows of the inputs that are `same`. A join's
    /// table of those is built by the first run that needs it, and stays reserved until the copy is dropped.
    pub fn sharing(&self, same: Vec<bool>) -> FragmentPlan {
        let shared = same.contains(&true).then(|| Arc::new(Shared::new(same)));
        FragmentPlan { root: self.root.clone(), shared, ..*self }
    }

    /// The batches that `open` gives must have the right types; names and nullability are put on here.
    /// The output ends after its first error. Dropping it, or cancelling, frees all that the run holds.
    pub fn run(
        &self,
        open: impl Fn(Request) -> Batches + Send + Sync + 'static,
        partitions: Option<Partitions>,
        context: &RunContext,
    ) -> Result<Batches> {
        self.run_with(open, partitions, context, None, None)
    }

    /// Like [`FragmentPlan::run`], over batches or chunks. Decomposable aggregates ask `states` before they read rows.
    pub fn run_with<In: Into<Chunk> + 'static>(
        &self,
        open: impl Fn(Request) -> BoxStream<'static, Result<In>> + Send + Sync + 'static,
        partitions: Option<Partitions>,
        context: &RunContext,
        profile: Option<&Profile>,
        states: Option<Arc<StateSource>>,
    ) -> Result<Batches> {
        self.start(open, partitions, context, (profile, states), |run| {
            self.root.clone().start(run, Vec::new())
        })
    }

    /// Like [`FragmentPlan::run_with`], for a reader that keeps the columns' forms.
    pub fn run_for_chunks<In: Into<Chunk> + 'static>(
        &self,
        open: impl Fn(Request) -> BoxStream<'static, Result<In>> + Send + Sync + 'static,
        partitions: Option<Partitions>,
        context: &RunContext,
        profile: Option<&Profile>,
        states: Option<Arc<StateSource>>,
    ) -> Result<Chunks> {
        let grains = vec![Grain::Exact; self.root.schema().fields().len()];
        let start = |run: &Run| self.root.clone().start_chunks(run, Vec::new(), grains);
        self.start(open, partitions, context, (profile, states), start)
    }

    fn start<In: Into<Chunk> + 'static, Out: Rows>(
        &self,
        open: impl Fn(Request) -> BoxStream<'static, Result<In>> + Send + Sync + 'static,
        partitions: Option<Partitions>,
        context: &RunContext,
        (profile, states): (Option<&Profile>, Option<Arc<StateSource>>),
        start: impl FnOnce(&Run) -> Output<Out>,
    ) -> Result<BoxStream<'static, Result<Out>>> {
        if context.cancel.is_cancelled() {
            return Err(cancelled());
        }
        let run = Run {
            open: Arc::new(move |request| open(request).map_ok(In::into).boxed()),
            partitions: partitions.map(Arc::new),
            divided_by: None,
            states,
            sliced: None,
            shared: self.shared.clone(),
            memory: context.memory.clone(),
            waiting: Waiting::default(),
            line: profile.map(Profile::first_line),
            work_tables: Vec::new(),
        };
        let start = || Ok(start(&run));
        Ok(supervised(contain(|| meter::folding(start))?, run.waiting, context))
    }
}

fn supervised<R: Rows>(
    output: Output<R>,
    waiting: Waiting,
    context: &RunContext,
) -> BoxStream<'static, Result<R>> {
    let mut output = Some(portions(output));
    let mut meter = Some(Meter::new(context.memory.reserve(), context.cancel.clone()));
    let mut transit = context.memory.transit();
    let mut quantum = Quantum::default();
    let mut cancel = Box::pin(context.cancel.clone().cancelled_owned());
    let batches = stream::poll_fn(move |cx| {
        let Some(running) = &mut output else { return Poll::Ready(None) };
        let polled = match cancel.poll_unpin(cx) {
            Poll::Ready(()) => Err(cancelled()),
            Poll::Pending => {
                contain(|| Ok(meter::during(&mut meter, || quantum.poll(|| running.poll_next_unpin(cx)))))
            }
        };
        // The meter counts only during a poll.
        let polled = polled.and_then(|polled| match polled {
            Poll::Ready(None | Some(Err(_))) => Ok(polled),
            _ => transit.resize(waiting.bytes()).map(|()| polled),
        });
        let next = match polled {
            Ok(next) => std::task::ready!(next).map(|batch| batch.map_err(error)),
            Err(cause) => Some(Err(cause)),
        };
        if !matches!(next, Some(Ok(_))) {
            output = None;
            transit.shrink_to(0);
        }
        Poll::Ready(next)
    });
    batches.boxed()
}

/// A panic in an operator fails its query, and no other.
fn contain<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|payload| Err(Error::from_panic(payload)))
}
