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

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{concat, concat_batches, partition};
use arrow::datatypes::{Schema, SchemaRef};
use berth_sql::bounds::sizes::SLOT_BYTES;
use berth_types::RuntimeFilter;
use datafusion::common::utils::normalize_float_zero;
use datafusion::error::Result;
use futures::{StreamExt, stream};

use self::call::{Call, Method};
use self::large::Evaluator;
use super::streams::{BATCH_ROWS, Output, Reader, generate};
use super::{BatchStream, Inputs, Operator, Run, batch, buffered_bytes, compacted, morsels};
use crate::bounds::expansion::{Expansion, PORTION_BYTES_MAX, portions};
use crate::encoding::{Functions, column_of_type};
use crate::memory::Share;
use crate::quantum::pause;
use crate::spill::Spilled;
use crate::steps;

struct Window {
    input: Arc<dyn Operator>,
    partition: Vec<usize>,
    /// The columns on which peers agree, if any call needs to know peers.
    peers: Option<Vec<usize>>,
    calls: Vec<Call>,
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
        if !self.partition.is_empty()
            && let Some(morsels) = morsels::start(&self, run, &[])
        {
            return morsels;
        }
        let input = self.expansion.clone().portions(self.input.clone().start(run, Vec::new()));
        let (input, run) = (Reader::new(input.boxed()), run.clone());
        portions(generate(async move |output| self.compute(input, &run, &output).await)).boxed()
    }
}

impl Window {
    async fn compute(&self, mut input: Reader, run: &Run, output: &Output) -> Result<()> {
        // The start of a partition that may go on in the next batch.
        let (mut open, mut share) = (None::<RecordBatch>, run.share());
        while let Some(rows) = input.next().await? {
            let rows = open
                .take()
                .map_or(Ok(rows.clone()), |open| concat_batches(self.input.schema(), [&open, &rows]))?;
            let mut ranges = ranges(&rows, &self.partition)?;
            if input.has_more().await? {
                open = ranges.pop().map(|last| compacted(&rows.slice(last.start, last.len()))).transpose()?;
            }
            if let Some(last) = ranges.last() {
                output.give(self.small(&rows.slice(0, last.end), &ranges, &mut share).await?).await;
            }
            let is_large = |open: &mut RecordBatch| {
                open.num_rows() >= BATCH_ROWS || self.bytes_for(open) > PORTION_BYTES_MAX / 2
            };
            if let Some(first) = open.take_if(is_large) {
                drop(rows);
                Box::pin(self.large(first, &mut input, run, &mut share, output)).await?;
            }
        }
        Ok(())
    }

    fn bytes_for(&self, rows: &RecordBatch) -> usize {
        buffered_bytes(rows) + rows.num_rows() * self.calls.len() * SLOT_BYTES
    }

    /// `rows` are whole partitions.
    async fn small(
        &self,
        rows: &RecordBatch,
        partitions: &[Range<usize>],
        share: &mut Share,
    ) -> Result<RecordBatch> {
        let peers = self.peers.as_ref().map_or(Ok(Vec::new()), |columns| ranges(rows, columns))?;
        let (mut partitions, mut columns) =
            (small::Partitions { rows, ranges: partitions, peers, bytes: 0 }, rows.columns().to_vec());
        for call in &self.calls {
            columns.push(partitions.compute(call, share).await?);
            pause().await;
        }
        batch(&self.schema, columns, rows.num_rows())
    }

    /// Computes the partition that begins with `first`, and goes on in `input`.
    async fn large(
        &self,
        first: RecordBatch,
        input: &mut Reader,
        run: &Run,
        share: &mut Share,
        output: &Output,
    ) -> Result<()> {
        let mut evaluators = self.calls.iter().map(Evaluator::new).collect::<Result<Vec<_>>>()?;
        let (mut next, mut stored, mut stored_share) = (Some(first), None, run.share());
        if evaluators.iter().any(Evaluator::needs_preview) {
            let (mut held, mut held_bytes, mut spilled, mut count) = (Vec::new(), 0, None::<Spilled>, 0);
            while let Some(rows) = next {
                evaluators.iter_mut().try_for_each(|evaluator| evaluator.preview(&rows))?;
                share.require(evaluators.iter().map(Evaluator::bytes).sum())?;
                (held_bytes, count) = (held_bytes + buffered_bytes(&rows), count + rows.num_rows());
                match &mut spilled {
                    None if stored_share.fits(held_bytes)? => held.push(compacted(&rows)?),
                    None => {
                        spilled.insert(Spilled::new(&run.spill_file(self.input.schema())?)).push(&rows)?
                    }
                    Some(spilled) => spilled.push(&rows)?,
                }
                next = self.more_of_partition(&rows, input).await?;
            }
            evaluators.iter_mut().try_for_each(|evaluator| evaluator.end_preview(count))?;
            let rows =
                stream::iter(held).map(Ok).chain(stream::iter(spilled).flat_map(|spilled| spilled.read()));
            next = stored.insert(Reader::new(rows.boxed())).next().await?;
        }
        let input = stored.as_mut().unwrap_or(input);
        let (mut waiting, mut waiting_bytes, mut before) = (VecDeque::new(), 0, None);
        while let Some(rows) = next {
            let peers = self.peers_after(before.as_ref(), &rows)?;
            next = self.more_of_partition(&rows, input).await?;
            waiting_bytes += buffered_bytes(&rows);
            waiting.push_back(compacted(&rows)?);
            for at in 0..evaluators.len() {
                share.require(waiting_bytes + evaluators.iter().map(Evaluator::bytes).sum::<usize>())?;
                evaluators[at].push(&rows, &peers)?;
                if next.is_none() {
                    evaluators[at].end()?;
                }
                pause().await;
            }
            while let Some(rows) =
                waiting.pop_front_if(|rows| evaluators.iter().all(|each| each.ready_rows >= rows.num_rows()))
            {
                waiting_bytes -= buffered_bytes(&rows);
                let results = evaluators.iter_mut().map(|evaluator| evaluator.take(rows.num_rows()));
                let columns = rows.columns().iter().cloned().map(Ok).chain(results).collect::<Result<_>>()?;
                output.give(batch(&self.schema, columns, rows.num_rows())?).await;
            }
            before = Some(rows);
        }
        assert!(waiting.is_empty(), "every call has a value for every row");
        share.free();
        Ok(())
    }

    /// The next rows of `input`, as far as they are in the partition of the last of `before`.
    async fn more_of_partition(
        &self,
        before: &RecordBatch,
        input: &mut Reader,
    ) -> Result<Option<RecordBatch>> {
        let Some(rows) = input.next().await? else { return Ok(None) };
        let count = if continues(before, &rows, &self.partition)? {
            ranges(&rows, &self.partition)?[0].end
        } else {
            0
        };
        input.put_back(rows.slice(count, rows.num_rows() - count));
        Ok((count > 0).then(|| rows.slice(0, count)))
    }

    /// The sizes of the sets of peers in `rows`, of which the first belongs with the last of `before`.
    fn peers_after(&self, before: Option<&RecordBatch>, rows: &RecordBatch) -> Result<Vec<usize>> {
        let Some(columns) = &self.peers else { return Ok(vec![rows.num_rows()]) };
        let begins_set = !before.map_or(Ok(true), |before| continues(before, rows, columns))?;
        Ok(begins_set.then_some(0).into_iter().chain(ranges(rows, columns)?.iter().map(Range::len)).collect())
    }
}

/// The stretches of `rows` that agree on `columns`.
fn ranges(rows: &RecordBatch, columns: &[usize]) -> Result<Vec<Range<usize>>> {
    if columns.is_empty() {
        return Ok(Vec::from_iter(std::iter::once(0..rows.num_rows())));
    }
    let keys: Vec<ArrayRef> =
        columns.iter().map(|column| normalize_float_zero(rows.column(*column))).collect();
    Ok(partition(&keys)?.ranges())
}

/// Whether the first of `rows` agrees on `columns` with the last of `before`.
fn continues(before: &RecordBatch, rows: &RecordBatch, columns: &[usize]) -> Result<bool> {
    let pair = |column: &usize| {
        let (last, first) =
            (before.column(*column).slice(before.num_rows() - 1, 1), rows.column(*column).slice(0, 1));
        Ok(normalize_float_zero(&concat(&[&last, &first])?))
    };
    Ok(columns.is_empty() || partition(&columns.iter().map(pair).collect::<Result<Vec<_>>>()?)?.len() == 1)
}
