//! Joins that the worker has mostly done already: it keeps their results beside the facts, as *borrowed columns*.
//!
//! ```text
//!  borrow ─┬─ 1. the wide plan    filters ── the facts, with the lenders' columns
//!          └─ 2. the plain plan   join ─┬─ filters ── the rest of the facts
//!                                       └─ filters ── a lender
//! ```
//!
//! Invariant: each row of the facts is given to just one of the two.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::datatypes::SchemaRef;
use berth_types::RuntimeFilter;
use futures::{StreamExt, stream};

use super::streaming::{RowWise, Wanted, read};
use super::{ChunkStream, Operator, Run};
use crate::run::{Borrowing, Pass, Request};
use crate::steps::Loans;

pub(super) struct Borrow {
    pub loans: Arc<Loans>,
    pub wide: Arc<dyn Operator>,
    pub plain: Arc<dyn Operator>,
}

impl RowWise for Borrow {
    fn ends(&self) -> (&dyn Operator, &SchemaRef) {
        (&*self.plain, self.plain.schema())
    }

    fn chunks(self: Arc<Self>, run: &Run, filters: Vec<RuntimeFilter>, wanted: Wanted) -> ChunkStream {
        if !run.borrows {
            return read(&self.plain, run, filters, wanted);
        }
        let (loans, has_rest) = (self.loans.clone(), AtomicBool::new(false));
        let borrowing = Arc::new(Borrowing { loans, state: OnceLock::new(), has_rest });
        let wide = read(&self.wide, &in_pass(run, &borrowing, Pass::Wide), filters.clone(), wanted.clone());
        let run = in_pass(run, &borrowing, Pass::Rest);
        let rest = async move {
            match borrowing.has_rest.load(Relaxed) {
                true => read(&self.plain, &run, filters, wanted),
                false => stream::empty().boxed(),
            }
        };
        wide.chain(stream::once(rest).flatten()).boxed()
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
