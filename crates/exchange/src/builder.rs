//! Fills a buffer: gathers batches into runs, sorts each run by partition, and keeps or spills its blocks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_columns::simd;
use berth_types::{Compaction, Partition, Result, batch_bytes};

use crate::buffer::{Block, Location};
use crate::spill::{SpillDisk, SpillFile};
use crate::{Budget, Buffer, rows};

/// A longer run gives each reader fewer and larger slices, but is memory that no budget has granted yet.
const RUN_BYTES: usize = 2 << 20;
/// Beyond this, batches are copied as they come. The few rows of a top N each keep a whole page of text alive.
const RUN_KEEPS_ALIVE_BYTES_MAX: usize = 4 * RUN_BYTES;
/// A larger batch is taken in halves, since a run is copied to be kept, to be spilled and to be sent.
const BATCH_BYTES_MAX: usize = 2 * RUN_BYTES;
const BLOCK_ROWS: usize = 8192;
/// With so many rows for each partition, a list of where those begin is small beside a block.
const INDEXED_ROWS_MIN: usize = 4;
/// A large page of another buffer is a few of its runs. They are kept as they are, and not sorted again.
const SORTED_STRETCHES_MAX: usize = 4;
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

/// Rows are routed if their last column says which partition each goes to.
pub struct Builder {
    is_routed: bool,
    /// None if the caller has bounded the rows already.
    storage: Option<Storage>,
    run: Vec<RecordBatch>,
    run_bytes: usize,
    run_keeps_alive_bytes: usize,
    /// The runs that are not blocks yet, since they may still be spilled, each with its size.
    latest: VecDeque<(RecordBatch, usize)>,
    latest_bytes: usize,
    /// What the budget has granted for the latest runs.
    granted_bytes: usize,
    heavy: BTreeMap<Partition, u64>,
    buffer: Buffer,
}

impl Builder {
    pub fn new(is_routed: bool, storage: Option<Storage>) -> Builder {
        Builder {
            is_routed,
            storage,
            run: Vec::new(),
            run_bytes: 0,
            run_keeps_alive_bytes: 0,
            latest: VecDeque::new(),
            latest_bytes: 0,
            granted_bytes: 0,
            heavy: BTreeMap::new(),
            buffer: Buffer::default(),
        }
    }

    /// What it holds that its budget has not granted.
    pub fn unbudgeted_bytes(&self) -> usize {
        self.run_bytes + self.run_keeps_alive_bytes.min(RUN_KEEPS_ALIVE_BYTES_MAX)
    }

    /// The most of that while it takes in a batch, which is copied to be kept and again to be spilled.
    pub fn unbudgeted_bytes_with(&self, batch_bytes: usize) -> usize {
        self.unbudgeted_bytes() + 2 * batch_bytes
    }

    /// `batch` comes from a [`Router`](crate::Router), or from another buffer.
    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        if self.is_routed && batch.num_rows() >= BLOCK_ROWS {
            let stretches = rows::partitions(&batch).chunk_by(|a, b| a <= b).map(<[Partition]>::len);
            let stretches: Vec<usize> = stretches.take(SORTED_STRETCHES_MAX).collect();
            if stretches.iter().sum::<usize>() == batch.num_rows() {
                let keep = |start, rows| self.keep(&batch.slice(start, rows)).map(|()| start + rows);
                return stretches.into_iter().try_fold(0, keep).map(drop);
            }
        }
        let (count, bytes) = (batch.num_rows(), batch_bytes(&batch));
        if count > 1 && bytes > BATCH_BYTES_MAX {
            self.push(batch.slice(0, count / 2))?;
            return self.push(batch.slice(count / 2, count - count / 2));
        }
        if count > 0 {
            // Rows without columns take no room, but the list of their batches does.
            self.run_bytes += bytes + size_of::<RecordBatch>();
            self.run_keeps_alive_bytes += rows::text_kept_alive_bytes(&batch);
            // A run that ends is copied anyway.
            let must_copy =
                self.run_keeps_alive_bytes > RUN_KEEPS_ALIVE_BYTES_MAX && self.run_bytes < RUN_BYTES;
            self.run.push(if must_copy { Compaction::ToSend.batch(&batch) } else { batch });
        }
        if self.run_bytes >= RUN_BYTES { self.end_run() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<Buffer> {
        self.end_run()?;
        while !self.latest.is_empty() {
            self.settle_oldest();
        }
        let mut heavy: Vec<_> = self.heavy.into_iter().collect();
        heavy.sort_by_key(|(_, rows)| std::cmp::Reverse(*rows));
        heavy.truncate(HEAVY_PARTITIONS_MAX);
        Ok(Buffer { heavy, _budget: self.storage.map(|storage| storage.budget), ..self.buffer })
    }

    /// Leaves it with no unbudgeted bytes.
    pub fn end_run(&mut self) -> Result<()> {
        if self.run.is_empty() {
            return Ok(());
        }
        let run = rows::concat(&std::mem::take(&mut self.run))?;
        (self.run_bytes, self.run_keeps_alive_bytes) = (0, 0);
        self.keep(&if self.is_routed { sort_by_partition(run)? } else { run })
    }

    /// `run` is sorted by partition, if it is routed.
    fn keep(&mut self, run: &RecordBatch) -> Result<()> {
        if self.is_routed {
            self.note_heavy(rows::partitions(run));
        }
        let run = Compaction::ToSend.batch(run);
        let bytes = batch_bytes(&run);
        self.buffer.rows += run.num_rows() as u64;
        self.buffer.bytes += bytes as u64;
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
            self.settle_oldest();
        }
        if self.latest_bytes > MERGED_BYTES_MAX { self.spill() } else { Ok(()) }
    }

    /// Leaves the oldest of the latest runs in memory for good.
    fn settle_oldest(&mut self) {
        let (run, bytes) = self.latest.pop_front().expect("there is a run");
        self.latest_bytes -= bytes;
        self.granted_bytes -= bytes;
        for batch in blocks_of(&run) {
            self.add_block(&batch, Location::Memory(batch.clone()));
        }
    }

    /// Writes the latest runs out, and keeps their memory for the next ones.
    ///
    /// A reader loads whole blocks, and may want one partition at a time. A run has only a few rows of each, so
    /// routed runs are merged, a stripe of partitions at a time, and cut where a partition ends.
    fn spill(&mut self) -> Result<()> {
        let mut runs: Vec<RecordBatch> = self.latest.drain(..).map(|(run, _)| run).collect();
        let bytes = std::mem::take(&mut self.latest_bytes);
        if !self.is_routed {
            return self.write(&runs);
        }
        let count: usize = runs.iter().map(RecordBatch::num_rows).sum();
        let rows_in = |some_bytes: usize| (count * some_bytes / bytes.max(1)).max(1);
        while !runs.is_empty() {
            let from_each = rows_in(RUN_BYTES).div_ceil(runs.len());
            let reach = |run: &RecordBatch| rows::partitions(run).get(from_each).copied();
            let last = runs.iter().filter_map(reach).min().unwrap_or(Partition::MAX);
            let mut stripe = Vec::new();
            for run in &mut runs {
                // A hot partition takes several stripes.
                let end =
                    rows::partitions(run).partition_point(|partition| *partition <= last).min(2 * from_each);
                stripe.push(run.slice(0, end));
                *run = run.slice(end, run.num_rows() - end);
            }
            runs.retain(|run| run.num_rows() > 0);
            let stripe = sort_by_partition(rows::concat(&stripe)?)?;
            let (mut start, mut end, mut pieces) = (0, 0, Vec::new());
            for same in rows::partitions(&stripe).chunk_by(|a, b| a == b) {
                end += same.len();
                if end - start >= rows_in(SPILLED_BLOCK_BYTES_MIN) || end == stripe.num_rows() {
                    pieces.push(stripe.slice(start, end - start));
                    start = end;
                }
            }
            self.write(&pieces)?;
        }
        Ok(())
    }

    /// No block has rows of two of the `pieces`.
    fn write(&mut self, pieces: &[RecordBatch]) -> Result<()> {
        let blocks = Vec::from_iter(pieces.iter().flat_map(blocks_of));
        let disk = &self.storage.as_ref().expect("only a buffer with storage spills").disk;
        let file = match &mut self.buffer.spill {
            Some(file) => file,
            none => none.insert(SpillFile::create(disk.clone())?),
        };
        for (block, extent) in blocks.iter().zip(file.append_all(blocks.iter().cloned().map(Ok))?) {
            self.add_block(block, Location::Disk(extent));
        }
        Ok(())
    }

    fn add_block(&mut self, rows: &RecordBatch, location: Location) {
        let partitions = self.is_routed.then(|| rows::partitions(rows));
        let partitions = partitions.map(|partitions| (partitions[0], partitions[partitions.len() - 1]));
        let is_indexed = |(first, last): &(Partition, Partition)| {
            matches!(location, Location::Memory(_))
                && (last - first) as usize * INDEXED_ROWS_MIN <= rows.num_rows()
        };
        let starts = partitions.filter(is_indexed).map_or_else(Box::default, |(first, last)| {
            let mut starts = vec![0u16; (last - first) as usize + 2];
            for (row, partition) in rows::partitions(rows).iter().enumerate() {
                starts[partition.wrapping_sub(first) as usize + 1] = (row as u16).wrapping_add(1);
            }
            (1..starts.len()).for_each(|at| starts[at] = starts[at].max(starts[at - 1]));
            starts.into()
        });
        self.buffer.blocks.push(Block { partitions, starts, bytes: batch_bytes(rows), location });
    }

    fn note_heavy(&mut self, sorted: &[Partition]) {
        let least = HEAVY_ROWS_MIN.max(sorted.len() / HEAVY_ONE_IN);
        // A heavy partition has one of every `least` rows, so the others need no look.
        let mut candidates = Vec::from_iter(sorted.iter().copied().skip(least - 1).step_by(least));
        candidates.dedup();
        for partition in candidates {
            let count =
                sorted.partition_point(|it| *it <= partition) - sorted.partition_point(|it| *it < partition);
            if count >= least {
                *self.heavy.entry(partition).or_default() += count as u64;
            }
        }
    }
}

fn blocks_of(rows: &RecordBatch) -> impl Iterator<Item = RecordBatch> {
    (0..rows.num_rows())
        .step_by(BLOCK_ROWS)
        .map(|start| rows.slice(start, BLOCK_ROWS.min(rows.num_rows() - start)))
}

fn sort_by_partition(run: RecordBatch) -> Result<RecordBatch> {
    let partitions = rows::partitions(&run);
    if partitions.is_sorted() {
        return Ok(run);
    }
    let highest = simd!(partitions.iter().fold(0, |highest, partition| highest.max(*partition))) as usize;
    let mut order: Vec<u32> = (0..partitions.len() as u32).collect();
    if partitions.len() < highest / 8 {
        order.sort_unstable_by_key(|row| partitions[*row as usize]);
        return rows::take(&run, order);
    }
    // A counting sort, once there are enough rows to pay for its table.
    let mut starts = vec![0u32; highest + 1];
    let (starts, places) = (&mut starts[..], &mut order[..]);
    for partition in partitions {
        starts[*partition as usize] = starts[*partition as usize].wrapping_add(1);
    }
    starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for (row, partition) in partitions.iter().enumerate() {
        let place = starts[*partition as usize];
        (places[place as usize], starts[*partition as usize]) = (row as u32, place.wrapping_add(1));
    }
    rows::take(&run, order)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, StringViewArray};

    use super::*;

    #[test]
    fn a_few_rows_of_many_large_batches_do_not_keep_them_all_alive() {
        let mut builder = Builder::new(false, None);
        for _ in 0..64 {
            let text = StringViewArray::from_iter_values(std::iter::repeat_n("x".repeat(1000), 1000));
            let batch = RecordBatch::try_from_iter([("text", Arc::new(text) as ArrayRef)]).unwrap();
            builder.push(batch.slice(0, 1)).unwrap();
        }
        let alive_bytes: usize = builder.run.iter().map(RecordBatch::get_array_memory_size).sum();
        assert!(alive_bytes < 2 * RUN_KEEPS_ALIVE_BYTES_MAX, "{alive_bytes}");
        assert_eq!(builder.finish().unwrap().rows(), 64);
    }
}
