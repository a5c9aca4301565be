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
//! Invariant: in the SQL planner's trees, an operator whose inputs are all partitioned never needs rows of two
//! partitions together, so its outputs over the morsels add up to its whole output. A submitted body promises that
//! only of itself as a whole, and so runs [`Undivided`].
//!
//! An operator over a replicated or broadcast input is not run this way, since it would read that input again for
//! each morsel. Nor is a partial aggregate, which would emit its groups again for each.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::datatypes::SchemaRef;
use berth_columns::{Chunk, Grain};
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

use super::streams::generate;
use super::{BatchStream, ChunkStream, Operator, Run};
use crate::Request;
use crate::rows::Rows;

/// The target for a morsel, over all its inputs. Starting the operator then takes little of its time.
const MORSEL_ROWS: usize = 16 << 10;
/// A morsel has at most this many times the partitions of the last, since an empty one says little.
const GROWTH_MAX: usize = 64;

/// No operator below it runs in morsels.
pub(super) struct Undivided(pub Arc<dyn Operator>);

impl Operator for Undivided {
    fn schema(&self) -> &SchemaRef {
        self.0.schema()
    }

    fn reads_only(&self, _: &[bool]) -> bool {
        false
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        self.0.clone().start(&Run { partitions: None, ..run.clone() }, runtime_filters)
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        filters: Vec<RuntimeFilter>,
        grains: Vec<Grain>,
    ) -> ChunkStream {
        self.0.clone().start_chunks(&Run { partitions: None, ..run.clone() }, filters, grains)
    }
}

/// `None` unless every input of `operator` is partitioned, and they are too large for one morsel.
pub(super) fn start(
    operator: &Arc<impl Operator + 'static>,
    run: &Run,
    runtime_filters: &[RuntimeFilter],
) -> Option<BatchStream> {
    let (own, runtime_filters) = (operator.clone(), runtime_filters.to_vec());
    start_each(&**operator, run, move |run| own.clone().start(run, runtime_filters.clone()))
}

/// The same, for any way to `start` it.
pub(super) fn start_each<R: Rows>(
    operator: &dyn Operator,
    run: &Run,
    start: impl Fn(&Run) -> BoxStream<'static, Result<R>> + Send + 'static,
) -> Option<BoxStream<'static, Result<R>>> {
    let partitions =
        run.partitions.as_ref().filter(|partitions| operator.reads_only(&partitions.partitioned))?;
    let (count, mut morsel) = (partitions.count, 0..partitions.in_first_morsel.max(1));
    if morsel.end >= count {
        return None;
    }
    let run = run.clone();
    Some(generate(async move |output| {
        while !morsel.is_empty() {
            let rows_read = Arc::new(AtomicUsize::new(0));
            let mut batches = start(&over(&run, morsel.clone(), &rows_read));
            while let Some(rows) = batches.try_next().await? {
                output.give(rows).await;
            }
            let rows = rows_read.load(Relaxed).max(MORSEL_ROWS / GROWTH_MAX);
            morsel = morsel.end..count.min(morsel.end + (morsel.len() * MORSEL_ROWS).div_ceil(rows));
        }
        Ok(())
    }))
}

/// The same run, with inputs that give only `morsel` and count their rows.
fn over(run: &Run, morsel: Range<usize>, rows_read: &Arc<AtomicUsize>) -> Run {
    let states = run.states.clone().map(|source| {
        let morsel = morsel.clone();
        Arc::new(move |scan, _, steps| source(scan, Some(morsel.clone()), steps)) as _
    });
    let (open, rows_read) = (run.open.clone(), rows_read.clone());
    let open = move |request| {
        let rows_read = rows_read.clone();
        let count = move |chunk: &Chunk| _ = rows_read.fetch_add(chunk.rows, Relaxed);
        open(Request { morsel: Some(morsel.clone()), ..request }).inspect_ok(count).boxed()
    };
    Run { open: Arc::new(open), partitions: None, states, ..run.clone() }
}
