//! Runs a join, aggregate or window one *morsel* at a time, so that its hash table stays in a core's cache.
//!
//! A morsel is a range of the driver's partitions. The first is as large as the worker says is safe, and each later
//! one is sized by the rows that the one before it read and held, or by the groups that it gave.
//!
//! ```text
//!  partial aggregate            one stream, over the output of all morsels
//!    join     0..2 │ 2..9 │ 9..16   started again for each, with a new hash table
//!   ┌─┴─┐
//! scan  scan
//! ```
//!
//! Invariant: in the SQL planner's trees, an operator over partitioned inputs never needs rows of two
//! partitions together, so its outputs over the morsels add up to its whole output. A submitted body promises that
//! only of itself as a whole, and so runs [`Undivided`].
//!
//! A replicated or broadcast input may lie below the operator only in a join's build side that is [shared](crate::shared),
//! or it would be read again for each morsel. A partial aggregate is not run this way, since it would emit its groups again.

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
use crate::rows::Rows;
use crate::{Partitions, Request};

/// The target for a morsel. Starting the operator then takes little of its time.
const MORSEL_ROWS: usize = 16 << 10;
/// A morsel has at most this many times the partitions of the last, since an empty one says little.
const GROWTH_MAX: usize = 64;
/// A join holds only the smaller of the sides that it reads (journal/cold-tiles.md).
const READ_FOR_EACH_BUILT: usize = 4;
/// An aggregate with few groups may still hold its rows, as a percentile does.
const READ_FOR_EACH_HELD_MAX: usize = 8;

/// Which inputs an operator may read, by their indexes.
pub(crate) struct Inputs<'a> {
    pub allowed: &'a [bool],
    /// And which a build side may, if it is one that can be shared.
    pub built_once: Option<&'a [bool]>,
}

/// Which rows say how much an operator holds. The operators below may need smaller morsels of their own.
pub(super) enum SizedBy {
    /// Those that it counts there, as a join does its build side. A dimension has few beside the facts that it is read with.
    Held(Arc<AtomicUsize>),
    Output,
}

/// What an operator's morsels have read.
struct Reads {
    /// Of the partitioned inputs, in the present morsel.
    rows: AtomicUsize,
    /// How often each of the others has been opened.
    openings: Vec<AtomicUsize>,
}

/// No operator below it runs in morsels.
pub(super) struct Undivided(pub Arc<dyn Operator>);

impl Operator for Undivided {
    fn schema(&self) -> &SchemaRef {
        self.0.schema()
    }

    fn reads_only(&self, _: &Inputs) -> bool {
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

/// `None` unless `operator` may run in morsels, and its inputs are too large for one morsel.
pub(super) fn start_each<R: Rows>(
    operator: &dyn Operator,
    run: &Run,
    sized_by: SizedBy,
    start: impl Fn(&Run) -> BoxStream<'static, Result<R>> + Send + 'static,
) -> Option<BoxStream<'static, Result<R>>> {
    let address = Some(std::ptr::from_ref(operator).addr());
    let partitions = run.partitions.clone().filter(|_| run.divided_by != address)?;
    let (count, mut morsel) = (partitions.count, 0..partitions.in_first_morsel.max(1));
    let built_once = run.shared.as_ref().map(|shared| &shared.same_inputs[..]);
    if morsel.end >= count || !operator.reads_only(&Inputs { allowed: &partitions.partitioned, built_once }) {
        return None;
    }
    let openings = partitions.partitioned.iter().map(|_| AtomicUsize::new(0)).collect();
    let (run, reads) =
        (Run { divided_by: address, ..run.clone() }, Arc::new(Reads { rows: AtomicUsize::new(0), openings }));
    Some(generate(async move |output| {
        let mut inner_length = morsel.len();
        while !morsel.is_empty() {
            let partitioned = partitions.partitioned.clone();
            let inner = Partitions { count: morsel.len(), in_first_morsel: inner_length, partitioned };
            let mut own = over(&run, morsel.clone(), inner.into(), &reads);
            // What a source of states opens for a morsel is not divided again.
            own.partitions.take_if(|_| run.states.is_some());
            let (mut batches, mut given) = (start(&own), 0);
            while let Some(rows) = batches.try_next().await? {
                given += rows.count();
                output.give(rows).await;
            }
            let read = reads.rows.swap(0, Relaxed);
            let length_for =
                |rows: usize| (morsel.len() * MORSEL_ROWS).div_ceil(rows.max(MORSEL_ROWS / GROWTH_MAX));
            inner_length = length_for(read / READ_FOR_EACH_BUILT);
            let length = match &sized_by {
                // A build side could not be shared after all.
                _ if reads.openings.iter().any(|count| count.load(Relaxed) > 1) => count,
                SizedBy::Held(_) if run.states.is_some() => inner_length,
                SizedBy::Held(rows) => length_for(rows.swap(0, Relaxed)).max(inner_length),
                SizedBy::Output => length_for(given.max(read / READ_FOR_EACH_HELD_MAX)),
            };
            morsel = morsel.end..count.min(morsel.end + length);
        }
        Ok(())
    }))
}

/// The same run, with only the partitions of `morsel`.
fn over(run: &Run, morsel: Range<usize>, partitions: Arc<Partitions>, reads: &Arc<Reads>) -> Run {
    let Range { start, end } = morsel;
    let within = move |own: Option<Range<usize>>| {
        Some(own.map_or(start..end, |own| start + own.start..start + own.end))
    };
    let states = run
        .states
        .clone()
        .map(|source| Arc::new(move |scan, own, steps| source(scan, within(own), steps)) as _);
    let (open, reads, own) = (run.open.clone(), reads.clone(), partitions.clone());
    let open = move |request: Request| {
        if !own.partitioned[request.index] {
            reads.openings[request.index].fetch_add(1, Relaxed);
            return open(request);
        }
        let reads = reads.clone();
        let count = move |chunk: &Chunk| _ = reads.rows.fetch_add(chunk.rows, Relaxed);
        open(Request { morsel: within(request.morsel), ..request }).inspect_ok(count).boxed()
    };
    Run { open: Arc::new(open), partitions: Some(partitions), states, ..run.clone() }
}
