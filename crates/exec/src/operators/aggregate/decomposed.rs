//! An aggregate that is given the states of its groups, where its caller has some, instead of reading all its rows.
//!
//! ```text
//!  as usual:            rows ─► aggregate ─► output
//!  with states:  some slices ─► by slice ─► states ─┬─► merge ─► output
//!                          the caller's own states ─┘
//! ```
//!
//! The plan takes the scan to have one more column, the number of a row's *slice*, which is added here. So one run,
//! with one table for each join, gives the states of any number of slices.
//!
//! Invariant: states never depend on the operators above the aggregate, since their runtime filters are not passed on.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_columns::Chunk;
use berth_sql::error;
use berth_sql::error::wrap;
use berth_types::{RuntimeFilter, Test};
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::by_slice::numbered;
use super::call::Form;
use super::{Aggregate, aggregate};
use crate::encoding::Functions;
use crate::operators::leaves::Input;
use crate::operators::{BatchStream, Inputs, Operator};
use crate::run::{Batches, Open, Request, Run, SlicedStates, Steps};
use crate::steps::{self, Decomposition, Phase};

/// The forms of one aggregate.
pub(super) struct Decomposed {
    how: Decomposition,
    plain: Arc<Aggregate>,
    partial: Arc<Aggregate>,
    /// These two read states, as their input 0.
    to_states: Arc<Aggregate>,
    to_output: Arc<Aggregate>,
}

struct Started {
    forms: Arc<Decomposed>,
    run: Run,
}

impl Decomposed {
    pub fn new(
        step: &steps::Aggregate,
        how: &Decomposition,
        input: Arc<dyn Operator>,
        functions: &Functions,
    ) -> Result<Decomposed> {
        let form = |phase, calls: usize| {
            let (keys, calls) = (step.keys.clone(), step.calls[..calls].to_vec());
            let step = steps::Aggregate { phase, keys, calls, sets: None, raw: None, decomposition: None };
            aggregate(&step, input.clone(), functions)
        };
        let plain = form(step.phase, how.shown_calls)?;
        let partial = form(Phase::Partial, step.calls.len())?;
        let from_states = |form: &Aggregate| Aggregate {
            input: Arc::new(Input { index: 0, schema: partial.of_states.clone() }),
            keys: (0..form.keys.len()).collect(),
            reads: Form::States,
            expansion: form.expansion.of_states(),
            ..form.clone()
        };
        Ok(Decomposed {
            how: how.clone(),
            to_states: Arc::new(from_states(&partial)),
            to_output: Arc::new(from_states(&plain)),
            plain: Arc::new(plain),
            partial: Arc::new(partial),
        })
    }

    fn as_usual(&self, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        self.plain.clone().start(&self.numbering(run.clone(), vec![run.open.clone()]), runtime_filters)
    }

    /// The same run, given the `slices` one after another as the scan, each with its number.
    fn numbering(&self, run: Run, slices: Vec<Arc<Open>>) -> Run {
        let (scan, others) = (self.how.scan, run.open);
        let open = Arc::new(move |mut request: Request| {
            if request.index != scan {
                return others(request);
            }
            request.grains.iter_mut().for_each(|grains| _ = grains.pop());
            let each = move |(number, open): (i64, Arc<Open>)| {
                open(request.clone()).map_ok(move |chunk| numbered(chunk, number))
            };
            stream::iter((0..).zip(slices.clone())).flat_map(each).boxed()
        });
        Run { open, sliced: Some(scan), ..run }
    }
}

impl Operator for Decomposed {
    fn schema(&self) -> &SchemaRef {
        self.plain.schema()
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.plain.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        // The keys of a join above may leave far less to read than the states of all groups are.
        let is_filtered = runtime_filters
            .iter()
            .any(|filter| matches!(filter.test, Test::Among(_) | Test::Between(_) | Test::Text(_)));
        let Some(source) = run.states.as_ref().filter(|_| !is_filtered || self.how.is_mostly_wanted) else {
            return self.as_usual(run, runtime_filters);
        };
        let started = Arc::new(Started { forms: self.clone(), run: run.clone() });
        let states = source(self.how.scan, None, started.clone());
        let output = async move {
            Result::<_>::Ok(match states.await.map_err(wrap)? {
                Some(states) => started.merge_by(&self.to_output, states),
                None => self.as_usual(&started.run, runtime_filters),
            })
        };
        stream::once(output).try_flatten().boxed()
    }
}

impl Started {
    fn states_in(&self, run: Run, open: Arc<Open>, slices: Vec<Arc<Open>>) -> SlicedStates {
        let run = self.forms.numbering(Run { open, states: None, ..run }, slices);
        self.forms.partial.clone().by_slice(&run, self.forms.how.slice)
    }

    fn merge_by(&self, form: &Arc<Aggregate>, states: Batches) -> BatchStream {
        let states = Mutex::new(Some(states.map_ok(Chunk::from).boxed()));
        let open = Arc::new(move |_| states.lock().take().expect("an aggregate opens its input once"));
        form.clone().start(&Run { open, partitions: None, states: None, ..self.run.clone() }, Vec::new())
    }
}

impl Steps for Started {
    fn states(&self, open: Arc<Open>, slices: Vec<Arc<Open>>) -> SlicedStates {
        self.states_in(self.run.clone(), open, slices)
    }

    fn states_apart(&self, open: Arc<Open>, slices: Vec<Arc<Open>>) -> SlicedStates {
        self.states_in(Run { partitions: None, shared: None, ..self.run.clone() }, open, slices)
    }

    fn merge(&self, states: Batches) -> Batches {
        self.merge_by(&self.forms.to_states, states).map_err(error).boxed()
    }

    fn is_correctable(&self) -> bool {
        self.forms.how.correction.is_some()
    }

    fn without(
        &self,
        kept: &[RecordBatch],
        removed: &[RecordBatch],
    ) -> berth_types::Result<Option<RecordBatch>> {
        self.forms.to_states.without(self.forms.how.correction.as_ref(), kept, removed).map_err(error)
    }
}
