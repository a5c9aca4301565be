//! Fills a buffer: gathers chunks into runs, sorts each run by partition, and keeps or spills its blocks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use berth_columns::{Chunk, Column};
use berth_types::{Compaction, Partition, Result};

use crate::buffer::{Block, Location, NARROWER_MAX};
use crate::gather::{Pick, gather};
use crate::ranks::Ranks;
use crate::rows::{self, Routed, Rows, Stretch, arrow_bytes, held_bytes};
use crate::spill::{SpillDisk, SpillFile};
use crate::{Budget, Buffer, Packer, sorting};

/// A longer run gives each reader fewer and larger slices, but is memory that no budget has granted yet.
const RUN_BYTES: usize = 2 << 20;
/// So that the column which is being sorted stays in a core's cache.
const RUN_ROWS: usize = 96 << 10;
/// Beyond this, chunks are copied as they come. The few rows of a top N each keep a whole page of text alive.
const RUN_KEEPS_ALIVE_BYTES_MAX: usize = 4 * RUN_BYTES;
/// A larger chunk is taken in halves, since a run is copied to be kept, to be spilled and to be sent.
const CHUNK_BYTES_MAX: usize = 2 * RUN_BYTES;
/// A run's text is made plain if its dictionary has no room. So rows count as no less than this part of their bytes as Arrow.
const RUN_NARROWER_MAX: usize = 3;
const PAGE_RUN_BYTES_MIN: usize = 256 << 10;
const BLOCK_ROWS: usize = 8192;
/// The more runs are spilled together, the fewer partitions share a block. But a spill holds up its thread.
const MERGED_BYTES_MAX: usize = 32 << 20;
/// Every block costs a read, a header and an entry in memory.
const SPILLED_BLOCK_BYTES_MIN: usize = 24 << 10;
/// A partition is heavy if it has one in this many of a run's rows, and enough of them to be worth reporting.
const HEAVY_ONE_IN: usize = 200;
const HEAVY_ROWS_MIN: usize = 32;
const HEAVY_PARTITIONS_MAX: usize = 32;

/// Where a buffer may keep its rows.
pub struct Storage {
    pub budget: Box<dyn Budget>,
    pub disk: Arc<SpillDisk>,
}

pub struct Builder {
    /// None if the caller has bounded the rows already.
    storage: Option<Storage>,
    run: Run,
    /// The runs that are not blocks yet, since they may still be spilled, each with its size.
    latest: VecDeque<(Rows, usize)>,
    latest_bytes: usize,
    /// What the budget has granted for the latest runs.
    granted_bytes: usize,
    /// Those that are in memory for good. They become blocks once the dictionaries are complete.
    settled: Vec<Rows>,
    heavy: BTreeMap<Partition, u64>,
    buffer: Buffer,
}

/// One that is being gathered. Routed rows have partitions if they come from a plan, and stretches if from pages.
#[derive(Default)]
struct Run {
    chunks: Vec<Chunk>,
    partitions: Vec<Partition>,
    stretches: Vec<Stretch>,
    rows: usize,
    bytes: usize,
    keeps_alive_bytes: usize,
}

impl Builder {
    pub fn new(storage: Option<Storage>) -> Builder {
        Builder {
            storage,
            run: Run::default(),
            latest: VecDeque::new(),
            latest_bytes: 0,
            granted_bytes: 0,
            settled: Vec::new(),
            heavy: BTreeMap::new(),
            buffer: Buffer::default(),
        }
    }

    /// What it holds that its budget has not granted.
    pub fn unbudgeted_bytes(&self) -> usize {
        self.run.bytes + self.run.keeps_alive_bytes.min(RUN_KEEPS_ALIVE_BYTES_MAX)
    }

    /// The most of that while it takes in a chunk, which is copied to be kept and again to be spilled.
    pub fn unbudgeted_bytes_with(&self, chunk_bytes: usize) -> usize {
        self.unbudgeted_bytes() + 2 * chunk_bytes
    }

    /// A builder takes either these or pages.
    pub fn push(&mut self, Routed { chunk, partitions }: Routed) -> Result<()> {
        let mut partitions = partitions.as_deref().unwrap_or_default();
        self.take_in(Packer::admit(chunk).into(), &mut partitions)
    }

    /// Of another buffer.
    pub fn push_page(&mut self, page: Rows) -> Result<()> {
        // To join a large one with others would only copy it.
        let is_a_run =
            page.stretches.is_empty() && held_bytes(&page.chunk, 0..page.chunk.rows) >= PAGE_RUN_BYTES_MIN;
        if is_a_run {
            self.end_run()?;
        }
        self.take_in(page, &mut &[][..])?;
        if is_a_run { self.end_run() } else { Ok(()) }
    }

    /// Takes the rows' `partitions` from the front, if there are any.
    fn take_in(&mut self, mut rows: Rows, partitions: &mut &[Partition]) -> Result<()> {
        let (count, wide_bytes) = (rows.chunk.rows, arrow_bytes(&rows.chunk));
        let bytes = held_bytes(&rows.chunk, 0..count).max(wide_bytes / RUN_NARROWER_MAX);
        if count > 1 && bytes > CHUNK_BYTES_MAX {
            self.take_in(rows.slice(0..count / 2), partitions)?;
            return self.take_in(rows.slice(count / 2..count), partitions);
        }
        if count == 0 {
            return Ok(());
        }
        let (run, partitions) = (&mut self.run, partitions.split_off(..count).unwrap_or_default());
        run.partitions.extend_from_slice(partitions);
        rows.ranges().for_each(|(partition, own)| rows::extend(&mut run.stretches, partition, own.len()));
        run.rows += count;
        // Rows without columns take no room, but the list of their chunks does.
        run.bytes += bytes + size_of_val(partitions) + size_of_val(&rows.stretches[..]) + size_of::<Chunk>();
        run.keeps_alive_bytes += rows::text_kept_alive_bytes(&rows.chunk, run.chunks.last());
        self.buffer.rows += count as u64;
        let is_routed = !(partitions.is_empty() && rows.stretches.is_empty());
        self.buffer.bytes += (wide_bytes + usize::from(is_routed) * count * size_of::<Partition>()) as u64;
        let is_full = run.bytes >= RUN_BYTES || run.rows >= RUN_ROWS;
        // A run that ends is copied anyway.
        if run.keeps_alive_bytes > RUN_KEEPS_ALIVE_BYTES_MAX && !is_full {
            for column in rows.chunk.columns.iter_mut().filter(|column| !matches!(column, Column::Numbers(_)))
            {
                *column = Column::Plain(Compaction::ToSend.column(&column.to_arrow()));
            }
            run.bytes += held_bytes(&rows.chunk, 0..count).saturating_sub(bytes);
        }
        run.chunks.push(rows.chunk);
        if is_full { self.end_run() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<Buffer> {
        self.end_run()?;
        self.buffer.packer.finish();
        let spilled = std::mem::take(&mut self.buffer.blocks);
        let keep = |buffer: &mut Buffer, mut run: Rows| {
            buffer.packer.renew(&mut run.chunk);
            for rows in blocks_of(run) {
                let ranks = Ranks::new(&rows.stretches);
                buffer.blocks.push(describe(&rows)(Location::Memory(rows, ranks)));
            }
        };
        self.settled.into_iter().for_each(|run| keep(&mut self.buffer, run));
        self.buffer.blocks.extend(spilled);
        self.latest.into_iter().for_each(|(run, _)| keep(&mut self.buffer, run));
        let mut heavy: Vec<_> = self.heavy.into_iter().collect();
        heavy.sort_by_key(|(_, rows)| std::cmp::Reverse(*rows));
        heavy.truncate(HEAVY_PARTITIONS_MAX);
        Ok(Buffer { heavy, _budget: self.storage.map(|storage| storage.budget), ..self.buffer })
    }

    /// Leaves it with no unbudgeted bytes.
    pub fn end_run(&mut self) -> Result<()> {
        let Run { chunks, partitions, stretches, .. } = std::mem::take(&mut self.run);
        if chunks.is_empty() {
            return Ok(());
        }
        let dictionaries_bytes = self.buffer.packer.bytes();
        let run = match partitions.is_empty() {
            true => self.buffer.packer.pack(chunks, sorting::of_stretches(stretches))?,
            false => self.buffer.packer.pack_by(chunks, &partitions)?,
        };
        // Until the end, a run keeps the entries as they were when it was made.
        let has_grown = self.buffer.packer.bytes() > dictionaries_bytes;
        self.keep(run, if has_grown { self.buffer.packer.bytes() } else { 0 })
    }

    fn keep(&mut self, run: Rows, dictionaries_bytes: usize) -> Result<()> {
        let least_rows = HEAVY_ROWS_MIN.max(run.chunk.rows / HEAVY_ONE_IN);
        for (partition, rows) in run.ranges().filter(|(_, rows)| rows.len() >= least_rows) {
            *self.heavy.entry(partition).or_default() += rows.len() as u64;
        }
        let bytes =
            held_bytes(&run.chunk, 0..run.chunk.rows) + size_of_val(&run.stretches[..]) + dictionaries_bytes;
        self.latest.push_back((run, bytes));
        self.latest_bytes += bytes;
        let wanted_bytes = self.latest_bytes.saturating_sub(self.granted_bytes);
        if wanted_bytes > 0
            && self.storage.as_mut().is_some_and(|storage| !storage.budget.try_grow(wanted_bytes))
        {
            return self.spill();
        }
        self.granted_bytes += wanted_bytes;
        // A buffer that has spilled once will again, and needs its memory for merging.
        while self.buffer.spill.is_none() && self.latest_bytes > MERGED_BYTES_MAX {
            let (run, bytes) = self.latest.pop_front().expect("there is a run");
            self.latest_bytes -= bytes;
            self.granted_bytes -= bytes;
            self.settled.push(run);
        }
        if self.latest_bytes > MERGED_BYTES_MAX { self.spill() } else { Ok(()) }
    }

    /// Writes the latest runs out, and keeps their memory for the next ones.
    ///
    /// A reader loads whole blocks, and may want one partition at a time. A run has only a few rows of each, so
    /// routed runs are merged, and cut where a partition ends.
    fn spill(&mut self) -> Result<()> {
        let mut runs: Vec<Rows> = self.latest.drain(..).map(|(run, _)| run).collect();
        let bytes = std::mem::take(&mut self.latest_bytes);
        if runs[0].stretches.is_empty() {
            return self.write(runs.into_iter().flat_map(blocks_of).map(Ok));
        }
        runs.iter_mut().for_each(|run| self.buffer.packer.renew(&mut run.chunk));
        let count: usize = runs.iter().map(|run| run.chunk.rows).sum();
        let rows_in = |some_bytes: usize| (count * some_bytes / bytes.max(1)).clamp(1, BLOCK_ROWS);
        let (rows_min, rows_max) = (rows_in(SPILLED_BLOCK_BYTES_MIN), rows_in(RUN_BYTES));
        let sources = Vec::from_iter(runs.iter().map(|run| &run.chunk));
        let each = runs.iter().enumerate().flat_map(|(source, run)| {
            run.ranges().map(move |(partition, rows)| (partition, Pick { source, rows }))
        });
        let (partitions, all): (Vec<_>, Vec<_>) = each.unzip();
        let (order, _) = sorting::of_rows(&partitions);
        let mut rest =
            order.into_iter().map(|at| (partitions[at as usize], all[at as usize].clone())).peekable();
        let blocks = std::iter::from_fn(|| {
            let (mut picks, mut stretches, mut count) = (Vec::new(), Vec::<Stretch>::new(), 0);
            while let Some((partition, pick)) = rest.peek_mut()
                && count < rows_max
                && (count < rows_min || stretches.last().is_some_and(|last| last.partition == *partition))
            {
                let rows = pick.rows.start..pick.rows.end.min(pick.rows.start + rows_max - count);
                (pick.rows.start, count) = (rows.end, count + rows.len());
                rows::extend(&mut stretches, *partition, rows.len());
                picks.push(Pick { source: pick.source, rows });
                rest.next_if(|(_, pick)| pick.rows.is_empty());
            }
            (count > 0).then(|| Ok(Rows { chunk: gather(&sources, &picks)?, stretches }))
        });
        self.write(blocks)
    }

    fn write(&mut self, blocks: impl Iterator<Item = Result<Rows>>) -> Result<()> {
        let disk = &self.storage.as_ref().expect("only a buffer with storage spills").disk;
        let file = match &mut self.buffer.spill {
            Some(file) => file,
            none => none.insert(SpillFile::create(disk.clone())?),
        };
        let mut described = Vec::new();
        let extents = file.append_all(blocks.map(|rows| {
            let rows = rows?;
            described.push(describe(&rows));
            Ok(Rows { chunk: Packer::without_entries(rows.chunk), ..rows })
        }))?;
        self.buffer
            .blocks
            .extend(described.into_iter().zip(extents).map(|(at, extent)| at(Location::Disk(extent))));
        Ok(())
    }
}

fn blocks_of(run: Rows) -> impl Iterator<Item = Rows> {
    let (count, mut run) = (run.chunk.rows, Some(run));
    (0..count).step_by(BLOCK_ROWS).filter_map(move |start| match count <= BLOCK_ROWS {
        true => run.take(),
        false => Some(run.as_ref()?.slice(start..count.min(start + BLOCK_ROWS))),
    })
}

/// Makes the block of these rows, once it is known where they lie.
fn describe(Rows { chunk, stretches }: &Rows) -> impl FnOnce(Location) -> Block + use<> {
    let partitions =
        stretches.first().zip(stretches.last()).map(|(first, last)| (first.partition, last.partition));
    let least_bytes = arrow_bytes(chunk) / if partitions.is_some() { NARROWER_MAX } else { 1 };
    let bytes = least_bytes.max(held_bytes(chunk, 0..chunk.rows) + size_of_val(&stretches[..]));
    move |location| Block { partitions, bytes, least_bytes, location }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, RecordBatch, StringViewArray};

    use super::*;

    #[test]
    fn a_few_rows_of_many_large_batches_do_not_keep_them_all_alive() {
        let mut builder = Builder::new(None);
        for _ in 0..64 {
            let text = StringViewArray::from_iter_values(std::iter::repeat_n("x".repeat(1000), 1000));
            let batch = RecordBatch::try_from_iter([("text", Arc::new(text) as ArrayRef)]).unwrap();
            builder.push_page(batch.slice(0, 1).into()).unwrap();
        }
        let alive_bytes: usize = builder.run.chunks.iter().map(|chunk| chunk.columns[0].bytes()).sum();
        assert!(alive_bytes < 2 * RUN_KEEPS_ALIVE_BYTES_MAX, "{alive_bytes}");
        assert_eq!(builder.finish().unwrap().rows(), 64);
    }
}
