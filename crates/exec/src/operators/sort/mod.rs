//! The sort, and the top N.
//!
//! Rows are sorted in *runs* of a few milliseconds' work, which are put together [by ranges](ranges). When memory is full,
//! the runs in it are merged into one that is spilled. Its blocks are a 128th of its size, so that one last merge can
//! read dozens of such runs at once. Only if there are more are some of them merged first, and read twice.
//!
//! A top N sorts whenever it has 2N rows, and keeps the best N. The first sort key of the last of those is the
//! *cutoff*, and later rows that sort after it are dropped on arrival. If that key is a table's
//! column, the cutoff is also pushed down as a runtime filter, which tightens while the scan runs.
//!
//! ```text
//!  ORDER BY x LIMIT 2     batch 7 3 9 5   keeps 3 5, and the cutoff is 5
//!                         batch 8 5 1     drops 8
//! ```
//!
//! Invariant: a row is dropped only if N others sort no later. One that ties with the cutoff stays, because its
//! further keys may win.

mod merge;
mod order;
mod packed;
mod ranges;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, Scalar};
use arrow::compute::kernels::cmp::{gt_eq, lt_eq};
use arrow::compute::{concat_batches, is_null, or_kleene, take_record_batch};
use arrow::datatypes::SchemaRef;
use berth_columns::{Chunk, Column, Grain};
use berth_types::{Cutoff, RuntimeFilter, Test};
use datafusion::common::utils::normalize_float_zero;
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt, stream};

use self::merge::Merge;
use self::order::{Order, key_column};
use super::narrow::truths_of;
use super::streams::{BATCH_ROWS, Output, generate};
use super::{BatchStream, Inputs, Operator, Run, buffered_bytes, compacted};
use crate::bounds::expansion::portions;
use crate::memory::Share;
use crate::quantum::pause;
use crate::spill::Spilled;
use crate::steps::SortKey;

/// A run is sorted without a pause.
const RUN_ROWS_MAX: usize = 128 << 10;
const RUN_BYTES_MAX: usize = 8 << 20;
/// Rows are held as they came, concatenated, and as keys or sorted.
const COPIES_WHILE_SORTED: usize = 3;
/// A block is held as it was read, and as keys.
const COPIES_WHILE_MERGED: usize = 2;
const BLOCKS_IN_RUN: usize = 128;
const BLOCK_BYTES_MIN: usize = 16 << 10;

struct Sort {
    input: Arc<dyn Operator>,
    order: Order,
    /// `usize::MAX` for all.
    fetch: usize,
}

/// Batches, with their rows and bytes.
#[derive(Default)]
struct Buffer {
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
}

pub(super) fn compile(
    order: &[SortKey],
    fetch: Option<usize>,
    input: Arc<dyn Operator>,
) -> Result<Arc<dyn Operator>> {
    Ok(Arc::new(Sort {
        order: Order::new(order, input.schema())?,
        fetch: fetch.unwrap_or(usize::MAX),
        input,
    }))
}

impl Operator for Sort {
    fn schema(&self) -> &SchemaRef {
        self.input.schema()
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let run = run.clone();
        portions(generate(async move |output| self.sort(&run, &output).await)).boxed()
    }
}

impl Sort {
    async fn sort(&self, run: &Run, output: &Output) -> Result<()> {
        let cutoff = self.order.keys.first().filter(|_| self.fetch < usize::MAX);
        let cutoff = cutoff.map(|first| Arc::new(Cutoff::new(first.descending, first.nulls_first)));
        let runtime_filter = cutoff
            .clone()
            .map(|cutoff| RuntimeFilter { column: self.order.keys[0].column, test: Test::Cutoff(cutoff) });
        // A top N drops most rows before their other columns are widened.
        let mut input = match runtime_filter {
            Some(filter) => self.input.clone().start_chunks(
                run,
                vec![filter],
                vec![Grain::Exact; self.schema().fields().len()],
            ),
            None => self.input.clone().start(run, Vec::new()).map_ok(Chunk::from).boxed(),
        };
        let mut share = run.share();
        let (mut unsorted, mut runs, mut spilled, mut to_beat) =
            (Buffer::default(), Buffer::default(), Vec::new(), None);
        while let Some(rows) = input.try_next().await? {
            let Some(rows) = self.no_later_than(to_beat.as_ref(), rows)? else { continue };
            unsorted.push(&rows.to_batch(self.schema())?)?;
            if let Some(cutoff) = cutoff.as_ref().filter(|_| unsorted.rows / 2 >= self.fetch) {
                let best = self.sorted(&mut unsorted)?;
                to_beat = self.last_key(&best, cutoff)?;
                unsorted.push(&best)?;
            }
            let fits = share.fits(runs.bytes + COPIES_WHILE_SORTED * unsorted.bytes)?;
            if !fits || unsorted.rows >= RUN_ROWS_MAX || unsorted.bytes >= RUN_BYTES_MAX {
                runs.push(&self.sorted(&mut unsorted)?)?;
                pause().await;
            }
            if !fits {
                spilled.push(Box::pin(self.spill_runs(std::mem::take(&mut runs), run)).await?);
                share.free();
            }
        }
        drop(input);
        let last = self.sorted(&mut unsorted)?;
        if runs.rows == 0 && spilled.is_empty() {
            output.give(last).await;
            return Ok(());
        }
        runs.push(&last)?;
        drop(last);
        if spilled.is_empty()
            && self.fetch == usize::MAX
            && let Some(ranges) = ranges::of(&self.order, &runs.batches)?
            && let Some(bytes) =
                ranges.iter().map(|parts| parts.iter().map(buffered_bytes).sum::<usize>()).max()
            && bytes <= RUN_BYTES_MAX
            && share.fits(runs.bytes + COPIES_WHILE_SORTED * bytes)?
        {
            for batches in ranges {
                output.give(self.sorted(&mut Buffer { batches, ..Buffer::default() })?).await;
            }
            return Ok(());
        }
        Box::pin(self.merge_all(runs, spilled, run, share, output)).await
    }

    async fn merge_all(
        &self,
        runs: Buffer,
        mut spilled: Vec<Spilled>,
        run: &Run,
        mut share: Share,
        output: &Output,
    ) -> Result<()> {
        let runs = if spilled.is_empty() {
            runs.into_blocks()
        } else {
            if runs.rows > 0 {
                spilled.push(self.spill_runs(runs, run).await?);
            }
            self.reduce(&mut spilled, run, &mut share).await?;
            spilled.iter().map(Spilled::read).collect()
        };
        let (mut merge, mut wanted) = (Merge::new(&self.order, runs).await?, self.fetch);
        while wanted > 0
            && let Some(rows) = merge.next().await?
        {
            let count = rows.num_rows().min(wanted);
            wanted -= count;
            output.give(rows.slice(0, count)).await;
        }
        Ok(())
    }

    /// Merges neighbours, until a block of each run fits in `share`.
    async fn reduce(&self, runs: &mut Vec<Spilled>, run: &Run, share: &mut Share) -> Result<()> {
        let bytes = |runs: &[Spilled]| {
            COPIES_WHILE_MERGED * runs.iter().map(|run| run.largest_block_bytes).sum::<usize>()
        };
        let mut start = 0;
        while runs.len() > 2 && !share.fits(bytes(runs))? {
            start = if start + 2 > runs.len() { 0 } else { start };
            let mut end = start + 2;
            share.require(bytes(&runs[start..end]))?;
            while end < runs.len() && share.fits(bytes(&runs[start..=end]))? {
                end += 1;
            }
            let merged: Vec<Spilled> = runs.drain(start..end).collect();
            let block_bytes = merged.iter().map(|run| run.bytes * BATCH_ROWS / run.rows).min().unwrap_or(0);
            let block_bytes = block_bytes.min(bytes(&merged) / BLOCKS_IN_RUN);
            runs.insert(
                start,
                self.spill(merged.iter().map(Spilled::read).collect(), block_bytes, run).await?,
            );
            start += 1;
        }
        share.require(bytes(runs))
    }

    async fn spill_runs(&self, runs: Buffer, run: &Run) -> Result<Spilled> {
        let block_bytes = runs.bytes / BLOCKS_IN_RUN;
        self.spill(runs.into_blocks(), block_bytes, run).await
    }

    async fn spill(&self, runs: Vec<BatchStream>, block_bytes: usize, run: &Run) -> Result<Spilled> {
        let (mut merge, mut spilled) =
            (Merge::new(&self.order, runs).await?, Spilled::new(&run.spill_file(self.schema())?));
        while spilled.rows < self.fetch
            && let Some(rows) = merge.next().await?
        {
            for block in blocks(rows, block_bytes) {
                spilled.push(&block)?;
                pause().await;
            }
        }
        Ok(spilled)
    }

    /// The best `fetch` rows of `unsorted`, which is left empty.
    fn sorted(&self, unsorted: &mut Buffer) -> Result<RecordBatch> {
        let rows = concat_batches(self.schema(), &std::mem::take(unsorted).batches)?;
        if rows.num_rows() <= 1 {
            return Ok(rows);
        }
        Ok(take_record_batch(&rows, &self.order.positions(&rows, self.fetch)?)?)
    }

    /// The first key of the last of the `best` rows, if others can be compared with it. It also goes into `cutoff`.
    fn last_key(&self, best: &RecordBatch, cutoff: &Cutoff) -> Result<Option<Scalar<ArrayRef>>> {
        let first = &self.order.keys[0];
        let key = key_column(&best.slice(best.num_rows() - 1, 1), first);
        cutoff.narrow_to(&key);
        if key.is_null(0) || !(key.data_type().is_primitive() || key.data_type().is_string()) {
            return Ok(None);
        }
        Ok(Some(Scalar::new(key)))
    }

    fn no_later_than(&self, last: Option<&Scalar<ArrayRef>>, rows: Chunk) -> Result<Option<Chunk>> {
        let Some(last) = last else { return Ok(Some(rows)) };
        let SortKey { column, descending, nulls_first } = self.order.keys[0];
        let keys = &normalize_float_zero(&rows.columns[column].to_arrow());
        let mut wanted = if descending { gt_eq(keys, last)? } else { lt_eq(keys, last)? };
        if nulls_first && keys.null_count() > 0 {
            wanted = or_kleene(&wanted, &is_null(keys)?)?;
        }
        Ok(rows.filter(&truths_of(&Column::Plain(Arc::new(wanted)))?)?)
    }
}

impl Buffer {
    fn push(&mut self, rows: &RecordBatch) -> Result<()> {
        if rows.num_rows() > 0 {
            self.batches.push(compacted(rows)?);
            self.rows += rows.num_rows();
            self.bytes += buffered_bytes(rows);
        }
        Ok(())
    }

    /// Each of its batches as a run, in blocks whose keys are small beside it.
    fn into_blocks(self) -> Vec<BatchStream> {
        let run = |rows: RecordBatch| {
            let block_bytes = buffered_bytes(&rows) / 32;
            stream::iter(blocks(rows, block_bytes)).map(Ok).boxed()
        };
        self.batches.into_iter().map(run).collect()
    }
}

/// Halves `rows` until each part is within `bytes_max`, or is a single row.
fn blocks(rows: RecordBatch, bytes_max: usize) -> impl Iterator<Item = RecordBatch> {
    let mut pending = vec![rows];
    std::iter::from_fn(move || {
        let mut block = pending.pop()?;
        while block.num_rows() > 1 && buffered_bytes(&block) > bytes_max.max(BLOCK_BYTES_MIN) {
            let half = block.num_rows() / 2;
            pending.push(block.slice(half, block.num_rows() - half));
            block = block.slice(0, half);
        }
        Some(block)
    })
}
