//! Window functions, over rows that a sort has put in order. Here a *partition* is that of PARTITION BY.
//!
//! ```text
//!  rank() OVER (PARTITION BY k ORDER BY v)
//!
//!  input (k, v)   a 3   a 5   a 5 │ b 2
//!  rank           1     2     2   │ 1
//! ```
//!
//! Partitions of up to a batch are computed [many at a time](small). A larger one [streams](large), and is spilled
//! first if a call must know all of it. So what must fit in memory is one row's frame, with its peers.
//!
//! Invariant: rows come out in the order in which they came in.

mod call;
mod large;
mod positions;
mod running;
mod small;
mod stretches;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use berth_columns::{Chunk, Column, Grain};
use berth_sql::bounds::sizes::SLOT_BYTES;
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt, stream};

use self::call::{Call, Method};
use self::large::Evaluator;
use self::stretches::{continues, continuing, ranges};
use super::holding::{compacted, joined};
use super::morsels::SizedBy;
use super::streaming::read;
use super::streams::{BATCH_ROWS, Output, Reader, generate};
use super::{BatchStream, ChunkStream, Inputs, Operator, Run, batch, morsels};
use crate::bounds::expansion::{Expansion, PORTION_BYTES_MAX, portions};
use crate::encoding::{Functions, column_of_type};
use crate::memory::Share;
use crate::quantum::pause;
use crate::spill::Spilled;
use crate::steps;
use crate::waiting::chunk_bytes;

struct Window {
    input: Arc<dyn Operator>,
    partition: Vec<usize>,
    /// The columns on which peers agree, if any call needs to know peers.
    peers: Option<Vec<usize>>,
    calls: Vec<Call>,
    /// No call reads a value, so the rows need not be in Arrow's form.
    only_counts: bool,
    expansion: Arc<Expansion>,
    schema: SchemaRef,
}

pub(super) fn compile(
    step: &steps::Window,
    input: Arc<dyn Operator>,
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
    let calls = step.calls.iter().map(|call| Call::new(call, &step.order, input.schema(), functions));
    let calls = calls.collect::<Result<Vec<_>>>()?;
    let results = calls.iter().map(|call| column_of_type(call.kind.clone()));
    let fields: Vec<_> = input.schema().fields().iter().cloned().chain(results).collect();
    let needs_peers = calls.iter().any(|call| {
        call.may_end_with_peers
            || matches!(&call.method, Method::Running(running) if running.has_peers)
            || matches!(call.method, Method::Position(function) if function.needs_peers())
    });
    let peers = step.partition.iter().copied().chain(step.order.iter().map(|key| key.column));
    Ok(Arc::new(Window {
        partition: step.partition.clone(),
        peers: needs_peers.then(|| peers.collect()),
        // A result is held alone, and then in its batch.
        expansion: Arc::new(Expansion { row_bytes: 2 * calls.len() * SLOT_BYTES, ..Expansion::default() }),
        schema: Arc::new(Schema::new(fields)),
        only_counts: calls.iter().all(|call| matches!(call.method, Method::Position(_))),
        input,
        calls,
    }))
}

impl Operator for Window {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let schema = self.schema.clone();
        self.start_chunks(run, Vec::new(), Vec::new()).map(move |rows| Ok(rows?.to_batch(&schema)?)).boxed()
    }

    fn start_chunks(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>, _: Vec<Grain>) -> ChunkStream {
        let own = self.clone();
        let start = move |run: &Run| own.clone().start_chunks(run, Vec::new(), Vec::new());
        if !self.partition.is_empty()
            && let Some(morsels) = morsels::start_each(&*self, run, SizedBy::Output, start)
        {
            return morsels;
        }
        let grains = self.only_counts.then(|| vec![Grain::Exact; self.input.schema().fields().len()]);
        let input = self.expansion.clone().portions(read(&self.input, run, Vec::new(), grains));
        let (input, run) = (Reader::new(input.boxed()), run.clone());
        portions(generate(async move |output| self.compute(input, &run, &output).await)).boxed()
    }
}

impl Window {
    async fn compute(&self, mut input: Reader<Chunk>, run: &Run, output: &Output<Chunk>) -> Result<()> {
        let mut share = run.share();
        while let Some(rows) = input.next().await? {
            let mut ranges = ranges(&rows, &self.partition)?;
            // The start of a partition that may go on in the next chunk.
            let open = if input.has_more().await? { ranges.pop() } else { None };
            if let Some(last) = ranges.last() {
                output.give(self.small(&rows.slice(0, last.end), &ranges, &mut share).await?).await;
            }
            let Some(open) = open else { continue };
            let (mut next, mut parts) = (Some(rows.slice(open.start, open.len())), Vec::new());
            let (mut count, mut bytes, mut is_large) = (0, 0, false);
            drop(rows);
            while let Some(part) = next.take().map(|part| compacted(&part)) {
                count += part.rows;
                bytes += chunk_bytes(&part) + part.rows * self.calls.len() * SLOT_BYTES;
                is_large = (count >= BATCH_ROWS || bytes > PORTION_BYTES_MAX / 2)
                    && self.goes_on(&part, &mut input).await?;
                if !is_large {
                    next = self.more_of_partition(&part, &mut input).await?;
                }
                parts.push(part);
            }
            let first = joined(parts, self.input.schema(), false).await?;
            if is_large {
                Box::pin(self.large(first, &mut input, run, &mut share, output)).await?;
            } else {
                output.give(self.small(&first, std::slice::from_ref(&(0..count)), &mut share).await?).await;
            }
        }
        Ok(())
    }

    /// What the calls read of `rows`.
    fn arguments(&self, rows: &Chunk) -> Result<RecordBatch> {
        match self.only_counts {
            true => batch(&Arc::new(Schema::empty()), Vec::new(), rows.rows),
            false => Ok(rows.to_batch(self.input.schema())?),
        }
    }

    /// `rows` are whole partitions.
    async fn small(&self, rows: &Chunk, partitions: &[Range<usize>], share: &mut Share) -> Result<Chunk> {
        let peers = self.peers.as_ref().map_or(Ok(Vec::new()), |columns| ranges(rows, columns))?;
        let (arguments, mut all) = (self.arguments(rows)?, rows.clone());
        let mut partitions = small::Partitions { rows: &arguments, ranges: partitions, peers, bytes: 0 };
        for call in &self.calls {
            all.columns.push(Column::Plain(partitions.compute(call, share).await?));
            pause().await;
        }
        Ok(all)
    }

    /// Computes the partition that begins with `first`, and goes on in `input`.
    async fn large(
        &self,
        first: Chunk,
        input: &mut Reader<Chunk>,
        run: &Run,
        share: &mut Share,
        output: &Output<Chunk>,
    ) -> Result<()> {
        let mut evaluators = self.calls.iter().map(Evaluator::new).collect::<Result<Vec<_>>>()?;
        let (mut next, mut stored, mut stored_share) = (Some(first), None, run.share());
        if evaluators.iter().any(Evaluator::needs_preview) {
            let (mut held, mut held_bytes, mut spilled, mut count) = (Vec::new(), 0, None::<Spilled>, 0);
            while let Some(rows) = next {
                let (arguments, kept) = (self.arguments(&rows)?, compacted(&rows));
                evaluators.iter_mut().try_for_each(|evaluator| evaluator.preview(&arguments))?;
                share.require(evaluators.iter().map(Evaluator::bytes).sum())?;
                (held_bytes, count) = (held_bytes + held_bytes_of(&kept), count + rows.rows);
                if spilled.is_none() && !stored_share.fits(held_bytes)? {
                    spilled = Some(Spilled::new(&run.spill_file(self.input.schema())?));
                }
                match &mut spilled {
                    None => held.push(kept),
                    Some(spilled) => spilled.push(&rows.to_batch(self.input.schema())?)?,
                }
                next = self.more_of_partition(&rows, input).await?;
            }
            evaluators.iter_mut().try_for_each(|evaluator| evaluator.end_preview(count))?;
            let read_back = stream::iter(spilled).flat_map(|spilled| spilled.read().map_ok(Chunk::from));
            let rows = stream::iter(held).map(Ok).chain(read_back);
            next = stored.insert(Reader::new(rows.boxed())).next().await?;
        }
        let input = stored.as_mut().unwrap_or(input);
        let (mut waiting, mut waiting_bytes, mut before) = (VecDeque::new(), 0, None);
        while let Some(rows) = next {
            let peers = self.peers_after(before.as_ref(), &rows)?;
            next = self.more_of_partition(&rows, input).await?;
            let (arguments, kept) = (self.arguments(&rows)?, compacted(&rows));
            waiting_bytes += held_bytes_of(&kept);
            waiting.push_back(kept);
            for at in 0..evaluators.len() {
                share.require(waiting_bytes + evaluators.iter().map(Evaluator::bytes).sum::<usize>())?;
                evaluators[at].push(&arguments, &peers)?;
                if next.is_none() {
                    evaluators[at].end()?;
                }
                pause().await;
            }
            while let Some(mut rows) =
                waiting.pop_front_if(|rows| evaluators.iter().all(|each| each.ready_rows >= rows.rows))
            {
                waiting_bytes -= held_bytes_of(&rows);
                for evaluator in &mut evaluators {
                    rows.columns.push(Column::Plain(evaluator.take(rows.rows)?));
                }
                output.give(rows).await;
            }
            before = Some(rows);
        }
        assert!(waiting.is_empty(), "every call has a value for every row");
        share.free();
        Ok(())
    }

    /// Whether `input` has more of the partition of the last of `before`.
    async fn goes_on(&self, before: &Chunk, input: &mut Reader<Chunk>) -> Result<bool> {
        let Some(rows) = input.next().await? else { return Ok(false) };
        let goes_on = continues(before, &rows, 0, &self.partition)?;
        input.put_back(rows);
        Ok(goes_on)
    }

    /// The next rows of `input`, as far as they are in the partition of the last of `before`.
    async fn more_of_partition(&self, before: &Chunk, input: &mut Reader<Chunk>) -> Result<Option<Chunk>> {
        let Some(rows) = input.next().await? else { return Ok(None) };
        let count = continuing(before, &rows, &self.partition)?;
        input.put_back(rows.slice(count, rows.rows - count));
        Ok((count > 0).then(|| rows.slice(0, count)))
    }

    /// The sizes of the sets of peers in `rows`, of which the first belongs with the last of `before`.
    fn peers_after(&self, before: Option<&Chunk>, rows: &Chunk) -> Result<Vec<usize>> {
        let Some(columns) = &self.peers else { return Ok(vec![rows.rows]) };
        let begins_set = !before.map_or(Ok(true), |before| continues(before, rows, 0, columns))?;
        Ok(begins_set.then_some(0).into_iter().chain(ranges(rows, columns)?.iter().map(Range::len)).collect())
    }
}

/// Rows without a column still cost something.
fn held_bytes_of(rows: &Chunk) -> usize {
    chunk_bytes(rows).max(rows.rows)
}
