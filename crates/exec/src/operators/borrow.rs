//! Joins that the worker has mostly done already: it keeps their results beside the facts, as *borrowed columns*.
//!
//! ```text
//!  borrow ─┬─ 1. the wide plan    filters ── the facts, with the lenders' columns
//!          └─ 2. the plain plan   join ─┬─ filters ── the rest of the facts
//!                                       └─ filters ── a lender
//! ```
//!
//! Invariant: each row of the facts is given to just one of the two.

use std::any::Any;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::datatypes::SchemaRef;
use berth_columns::Grain;
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use super::{BatchStream, ChunkStream, Inputs, Operator, Run, renamed};
use crate::run::{Borrowing, Pass, Request};
use crate::steps::Loans;

pub(super) struct Borrow {
    pub loans: Arc<Loans>,
    pub wide: Arc<dyn Operator>,
    pub plain: Arc<dyn Operator>,
}

impl Operator for Borrow {
    fn schema(&self) -> &SchemaRef {
        self.plain.schema()
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.plain.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let rows = self.both(run, move |plan, run| plan.start(run, runtime_filters.clone()));
        rows.map(move |rows| renamed(self.schema(), rows?)).boxed()
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        filters: Vec<RuntimeFilter>,
        grains: Vec<Grain>,
    ) -> ChunkStream {
        self.both(run, move |plan, run| plan.start_chunks(run, filters.clone(), grains.clone()))
    }
}

impl Borrow {
    fn both<R: Send + 'static>(
        &self,
        run: &Run,
        start: impl Fn(Arc<dyn Operator>, &Run) -> BoxStream<'static, Result<R>> + Send + 'static,
    ) -> BoxStream<'static, Result<R>> {
        if !run.borrows {
            return start(self.plain.clone(), run);
        }
        let state = OnceLock::<Arc<dyn Any + Send + Sync>>::new();
        let borrowing =
            Arc::new(Borrowing { loans: self.loans.clone(), state, has_rest: AtomicBool::new(false) });
        let wide = start(self.wide.clone(), &in_pass(run, &borrowing, Pass::Wide));
        let (plain, run) = (self.plain.clone(), in_pass(run, &borrowing, Pass::Rest));
        let rest = async move {
            Result::<_>::Ok(if borrowing.has_rest.load(Relaxed) {
                start(plain, &run)
            } else {
                stream::empty().boxed()
            })
        };
        wide.chain(stream::once(rest).try_flatten()).boxed()
    }
}

fn in_pass(run: &Run, borrowing: &Arc<Borrowing>, pass: Pass) -> Run {
    let (open, borrowing) = (run.open.clone(), borrowing.clone());
    let open = move |request: Request| {
        let borrowing = (request.index == borrowing.loans.facts).then(|| (borrowing.clone(), pass));
        open(Request { borrowing, ..request })
    };
    Run { open: Arc::new(open), ..run.clone() }
}
