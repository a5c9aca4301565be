//! The sort, and the top N.
//!
//! Rows keep their narrow forms. They are sorted in *runs* of a few milliseconds' work, which are put together [by ranges](ranges). When memory is full,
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

use std::mem::take;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, Scalar};
use arrow::compute::kernels::cmp::{gt_eq, lt_eq};
use arrow::compute::{is_null, or_kleene};
use arrow::datatypes::SchemaRef;
use berth_columns::{Chunk, Column, Grain};
use berth_types::{Cutoff, RuntimeFilter, Test};
use datafusion::common::utils::normalize_float_zero;
use datafusion::error::{DataFusionError, Result};
use futures::{StreamExt, TryStreamExt, stream};

use self::merge::Merge;
use self::order::{Order, key_column};
use super::holding::{Size, compacted, joined};
use super::narrow::truths_of;
use super::streams::{BATCH_ROWS, Output, generate, slices};
use super::{BatchStream, ChunkStream, Inputs, Operator, Run, buffered_bytes};
use crate::bounds::expansion::portions;
use crate::memory::Share;
use crate::quantum::pause;
use crate::spill::Spilled;
use crate::steps::SortKey;
use crate::waiting::chunk_bytes;

/// A run is sorted without a pause.
const RUN_ROWS_MAX: usize = 128 << 10;
const RUN_BYTES_MAX: usize = 8 << 20;
/// A block is held as it was read, and as keys.
const COPIES_WHILE_MERGED: usize = 2;
/// For a merge, so many rows of each run in memory are in Arrow's form at a time.
const WIDENED_ROWS: usize = 2048;
const BLOCKS_IN_RUN: usize = 128;
const BLOCK_BYTES_MIN: usize = 16 << 10;

struct Sort {
    input: Arc<dyn Operator>,
    order: Order,
    /// `usize::MAX` for all.
    fetch: usize,
}

#[derive(Default)]
struct Buffer {
    chunks: Vec<Chunk>,
    size: Size,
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
        let schema = self.schema().clone();
        self.start_chunks(run, Vec::new(), Vec::new()).map(move |rows| Ok(rows?.to_batch(&schema)?)).boxed()
    }

    fn start_chunks(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>, _: Vec<Grain>) -> ChunkStream {
        let run = run.clone();
        portions(generate(async move |output| self.sort(&run, &output).await)).boxed()
    }
}

impl Sort {
    async fn sort(&self, run: &Run, output: &Output<Chunk>) -> Result<()> {
        let cutoff = self.order.keys.first().filter(|_| self.fetch < usize::MAX);
        let cutoff = cutoff.map(|first| Arc::new(Cutoff::new(first.descending, first.nulls_first)));
        let runtime_filter = cutoff
            .clone()
            .map(|cutoff| RuntimeFilter { column: self.order.keys[0].column, test: Test::Cutoff(cutoff) });
        let grains = vec![Grain::Exact; self.schema().fields().len()];
        let mut input = self.input.clone().start_chunks(run, Vec::from_iter(runtime_filter), grains);
        let mut share = run.share();
        let (mut unsorted, mut runs, mut spilled, mut to_beat) =
            (Buffer::default(), Buffer::default(), Vec::new(), None);
        while let Some(rows) = input.try_next().await? {
            let Some(rows) = self.no_later_than(to_beat.as_ref(), rows)? else { continue };
            unsorted.push(&rows);
            if let Some(cutoff) = cutoff.as_ref().filter(|_| unsorted.size.rows / 2 >= self.fetch) {
                let best = self.sorted(take(&mut unsorted).chunks).await?;
                to_beat = self.last_key(&best, cutoff);
                unsorted.push(&best);
            }
            let fits = share.fits(runs.size.own_bytes + Sort::bytes_to_sort(&unsorted.size))?;
            if !fits || unsorted.size.rows >= RUN_ROWS_MAX || unsorted.size.arrow_bytes >= RUN_BYTES_MAX {
                runs.push(&self.sorted(take(&mut unsorted).chunks).await?);
                pause().await;
            }
            if !fits {
                spilled.push(Box::pin(self.spill_runs(take(&mut runs), run)).await?);
                share.free();
            }
        }
        drop(input);
        let last = self.sorted(unsorted.chunks).await?;
        if runs.chunks.is_empty() && spilled.is_empty() {
            output.give(last).await;
            return Ok(());
        }
        runs.push(&last);
        drop(last);
        if spilled.is_empty()
            && let Some((ranges, bytes)) = self.ranges(&runs)?
            && share.fits(runs.size.own_bytes + bytes)?
        {
            for chunks in ranges {
                output.give(self.sorted(chunks).await?).await;
            }
            return Ok(());
        }
        Box::pin(self.merge_all(runs, spilled, run, share, output)).await
    }

    /// Rows are held as they came, joined, and as keys or sorted.
    fn bytes_to_sort(size: &Size) -> usize {
        size.bytes() + size.arrow_bytes
    }

    /// With what it takes to sort the largest. `None` if the runs had better be merged.
    fn ranges(&self, runs: &Buffer) -> Result<Option<(Vec<Vec<Chunk>>, usize)>> {
        if self.fetch < usize::MAX {
            return Ok(None);
        }
        let Some(ranges) = ranges::of(&self.order, &runs.chunks, self.schema())? else { return Ok(None) };
        let mut bytes = 0;
        for parts in &ranges {
            let mut size = Size::default();
            parts.iter().for_each(|part| size.add(part));
            if size.arrow_bytes > RUN_BYTES_MAX {
                return Ok(None);
            }
            bytes = bytes.max(Sort::bytes_to_sort(&size));
        }
        Ok(Some((ranges, bytes)))
    }

    async fn merge_all(
        &self,
        runs: Buffer,
        mut spilled: Vec<Spilled>,
        run: &Run,
        mut share: Share,
        output: &Output<Chunk>,
    ) -> Result<()> {
        let runs = if spilled.is_empty() {
            runs.into_blocks(self.schema())
        } else {
            if !runs.chunks.is_empty() {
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
            output.give(rows.slice(0, count).into()).await;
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
        let block_bytes = runs.size.own_bytes / BLOCKS_IN_RUN;
        let mut spilled = Spilled::new(&run.spill_file(self.schema())?);
        let mut write = async |rows: Chunk| {
            for some in slices(rows, BATCH_ROWS) {
                append(&mut spilled, some.to_batch(self.schema())?, block_bytes).await?;
            }
            Result::<()>::Ok(())
        };
        if let [only] = &runs.chunks[..] {
            write(only.clone()).await?;
        } else if let Some((ranges, _)) = self.ranges(&runs)? {
            // A range is sorted in the room that the last run was.
            for chunks in ranges {
                write(self.sorted(chunks).await?).await?;
            }
        } else {
            return self.spill(runs.into_blocks(self.schema()), block_bytes, run).await;
        }
        Ok(spilled)
    }

    async fn spill(&self, runs: Vec<BatchStream>, block_bytes: usize, run: &Run) -> Result<Spilled> {
        let (mut merge, mut spilled) =
            (Merge::new(&self.order, runs).await?, Spilled::new(&run.spill_file(self.schema())?));
        while spilled.rows < self.fetch
            && let Some(rows) = merge.next().await?
        {
            append(&mut spilled, rows, block_bytes).await?;
        }
        Ok(spilled)
    }

    /// The best `fetch` of these rows.
    async fn sorted(&self, chunks: Vec<Chunk>) -> Result<Chunk> {
        let all = joined(chunks, self.schema(), false).await?;
        if all.rows <= 1 {
            return Ok(all);
        }
        let positions = self.order.positions(&all, self.fetch)?;
        let columns = all.columns.into_iter().map(|column| column.take(&positions));
        Ok(Chunk { columns: columns.collect::<Result<_, _>>()?, rows: positions.len() })
    }

    /// The first key of the last of the `best` rows, if others can be compared with it. It also goes into `cutoff`.
    fn last_key(&self, best: &Chunk, cutoff: &Cutoff) -> Option<Scalar<ArrayRef>> {
        let key = key_column(&best.slice(best.rows - 1, 1), &self.order.keys[0]);
        cutoff.narrow_to(&key);
        let is_comparable = key.data_type().is_primitive() || key.data_type().is_string();
        (key.is_valid(0) && is_comparable).then(|| Scalar::new(key))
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
    fn push(&mut self, rows: &Chunk) {
        if rows.rows > 0 {
            let rows = compacted(rows);
            self.size.add(&rows);
            self.chunks.push(rows);
        }
    }

    /// Each of its chunks as a run, in blocks whose keys are small beside it.
    fn into_blocks(self, schema: &SchemaRef) -> Vec<BatchStream> {
        let run = |rows: Chunk| {
            let (schema, block_bytes) = (schema.clone(), chunk_bytes(&rows) / 32);
            let widened = stream::iter(slices(rows, WIDENED_ROWS)).map(move |some| some.to_batch(&schema));
            let cut = widened.map_ok(move |some| stream::iter(blocks(some, block_bytes)).map(Ok));
            cut.map_err(DataFusionError::from).try_flatten().boxed()
        };
        self.chunks.into_iter().map(run).collect()
    }
}

async fn append(spilled: &mut Spilled, rows: RecordBatch, block_bytes: usize) -> Result<()> {
    for block in blocks(rows, block_bytes) {
        spilled.push(&block)?;
        pause().await;
    }
    Ok(())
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
