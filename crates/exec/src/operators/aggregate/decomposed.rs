//! An aggregate that is given the states of its groups, where its caller has some, instead of reading all its rows.
//!
//! ```text
//!  as usual:          rows ─► aggregate ─► output
//!  with states:  some rows ─► partial ─► states ─┬─► merge ─► output
//!                       the caller's own states ─┘
//! ```
//!
//! Invariant: states never depend on the operators above the aggregate, since their runtime filters are not passed on.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_columns::Chunk;
use berth_sql::error;
use berth_sql::error::wrap;
use berth_types::{RuntimeFilter, Test};
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::Aggregate;
use super::call::Form;
use crate::operators::leaves::Input;
use crate::operators::{BatchStream, Operator};
use crate::run::{Batches, Open, Run, Steps};

/// The forms of one aggregate.
pub(super) struct Decomposed {
    /// The input whose rows may be divided.
    scan: usize,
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
    pub fn new(plain: Aggregate, scan: usize) -> Decomposed {
        let to_output = Aggregate {
            input: Arc::new(Input { index: 0, schema: plain.of_states.clone() }),
            keys: (0..plain.keys.len()).collect(),
            reads: Form::States,
            expansion: plain.expansion.of_states(),
            ..plain.clone()
        };
        Decomposed {
            scan,
            partial: Arc::new(Aggregate { gives: Form::States, ..plain.clone() }),
            to_states: Arc::new(Aggregate { gives: Form::States, ..to_output.clone() }),
            to_output: Arc::new(to_output),
            plain: Arc::new(plain),
        }
    }
}

impl Operator for Decomposed {
    fn schema(&self) -> &SchemaRef {
        self.plain.schema()
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.plain.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        // The keys of a join above may leave far less to read than the states of all groups are.
        let is_filtered = runtime_filters
            .iter()
            .any(|filter| matches!(filter.test, Test::Among(_) | Test::Between(_) | Test::Text(_)));
        let Some(source) = run.states.as_ref().filter(|_| !is_filtered) else {
            return self.plain.clone().start(run, runtime_filters);
        };
        let started = Arc::new(Started { forms: self.clone(), run: run.clone() });
        let states = source(self.scan, None, started.clone());
        let output = async move {
            Result::<_>::Ok(match states.await.map_err(wrap)? {
                Some(states) => started.merge_by(&self.to_output, states),
                None => self.plain.clone().start(&started.run, runtime_filters),
            })
        };
        stream::once(output).try_flatten().boxed()
    }
}

impl Started {
    fn start(&self, form: &Arc<Aggregate>, open: Arc<Open>) -> BatchStream {
        form.clone().start(&Run { open, partitions: None, states: None, ..self.run.clone() }, Vec::new())
    }

    fn merge_by(&self, form: &Arc<Aggregate>, states: Batches) -> BatchStream {
        let states = Mutex::new(Some(states.map_ok(Chunk::from).boxed()));
        self.start(form, Arc::new(move |_| states.lock().take().expect("an aggregate opens its input once")))
    }
}

impl Steps for Started {
    fn states(&self, open: Arc<Open>) -> Batches {
        self.start(&self.forms.partial, open).map_err(error).boxed()
    }

    fn merge(&self, states: Batches) -> Batches {
        self.merge_by(&self.forms.to_states, states).map_err(error).boxed()
    }
}
