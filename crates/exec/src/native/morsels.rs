//! Runs a join, aggregate or window one *morsel* at a time, so that its hash table stays in a core's cache.
//!
//! A morsel is a range of the driver's partitions. The first is as large as the worker says is safe, and each later
//! one is sized by the rows that the one before it read.
//!
//! ```text
//!  partial aggregate            one stream, over the output of all morsels
//!    join     0..2 │ 2..9 │ 9..16   started again for each, with a new hash table
//!   ┌─┴─┐
//! scan  scan
//! ```
//!
//! Invariant: a fragment plan is right for any set of partitions. So an operator whose inputs are all partitioned
//! never needs rows of two partitions together, and its outputs over the morsels add up to its whole output.
//!
//! An operator over a replicated or broadcast input is not run this way, since it would read that input again for
//! each morsel. Nor is a partial aggregate, which would emit its groups again for each.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt};

use super::{BatchStream, Operator, OperatorState, Run};
use crate::Request;

/// The target for a morsel, over all its inputs. Starting the operator then takes little of its time.
const MORSEL_ROWS: usize = 32 << 10;
/// A morsel has at most this many times the partitions of the last, since an empty one says little.
const GROWTH_MAX: usize = 64;

struct Morsels {
    operator: Arc<dyn Operator>,
    run: Run,
    runtime_filters: Vec<RuntimeFilter>,
    partitions: usize,
    morsel: Range<usize>,
    rows_read: Arc<AtomicUsize>,
    output: Option<BatchStream>,
}

/// `None` unless every input of `operator` is partitioned, and they are too large for one morsel.
pub(super) fn start(
    operator: &Arc<impl Operator + 'static>,
    run: &Run,
    runtime_filters: &[RuntimeFilter],
) -> Option<BatchStream> {
    let partitions =
        run.partitions.as_ref().filter(|partitions| operator.reads_only(&partitions.partitioned))?;
    let morsels = Morsels {
        operator: operator.clone(),
        run: run.clone(),
        runtime_filters: runtime_filters.to_vec(),
        partitions: partitions.count,
        morsel: 0..partitions.in_first_morsel.max(1),
        rows_read: Arc::default(),
        output: None,
    };
    (morsels.morsel.end < morsels.partitions).then(|| morsels.into_stream())
}

impl Morsels {
    fn start_morsel(&self) -> BatchStream {
        let (open, morsel, rows_read) = (self.run.open.clone(), self.morsel.clone(), self.rows_read.clone());
        let open = move |request| {
            let rows_read = rows_read.clone();
            let count = move |rows: &RecordBatch| _ = rows_read.fetch_add(rows.num_rows(), Relaxed);
            open(Request { morsel: Some(morsel.clone()), ..request }).inspect_ok(count).boxed()
        };
        let run = Run { open: Arc::new(open), partitions: None, runtime: self.run.runtime.clone() };
        self.operator.clone().start(&run, self.runtime_filters.clone())
    }
}

impl OperatorState for Morsels {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        while !self.morsel.is_empty() {
            if self.output.is_none() {
                self.output = Some(self.start_morsel());
            }
            if let Some(rows) = self.output.as_mut().expect("it was just started").try_next().await? {
                return Ok(Some(rows));
            }
            let rows = self.rows_read.swap(0, Relaxed).max(MORSEL_ROWS / GROWTH_MAX);
            let partitions = (self.morsel.len() * MORSEL_ROWS).div_ceil(rows);
            (self.morsel, self.output) =
                (self.morsel.end..self.partitions.min(self.morsel.end + partitions), None);
        }
        Ok(None)
    }
}
