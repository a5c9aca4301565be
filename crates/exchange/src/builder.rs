//! Fills a buffer: gathers batches into runs, sorts each run by partition, and keeps or spills its blocks.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_types::{Partition, Result, batch_bytes};

use crate::buffer::{Block, Location};
use crate::spill::SpillFile;
use crate::{Budget, Buffer, rows};

/// A longer run gives each reader fewer and larger slices, but is memory that no budget has granted yet.
const RUN_BYTES: usize = 2 << 20;
/// Beyond this, batches are copied as they come. The few rows of a top N each keep a whole page of text alive.
const RUN_KEEPS_ALIVE_BYTES_MAX: usize = 4 * RUN_BYTES;
/// A larger batch is taken in halves, since a run is copied to be kept, to be spilled and to be sent.
const BATCH_BYTES_MAX: usize = 2 * RUN_BYTES;
const BLOCK_ROWS: usize = 8192;
/// A large page of another buffer is a few of its runs. They are kept as they are, and not sorted again.
const SORTED_STRETCHES_MAX: usize = 4;
/// A reader of a few partitions loads a whole spilled block from every run, and its page keeps those in memory.
const SPILLED_BLOCK_BYTES: usize = 64 << 10;
/// A partition is heavy if it has one in this many of a run's rows, and enough of them to be worth reporting.
const HEAVY_ONE_IN: usize = 200;
const HEAVY_ROWS_MIN: usize = 32;
const HEAVY_PARTITIONS_MAX: usize = 32;

/// Where a buffer may keep its rows.
pub struct Storage {
    pub budget: Box<dyn Budget>,
    pub spill_directory: Arc<Path>,
}

/// Rows are routed if their last column says which partition each goes to.
pub struct Builder {
    is_routed: bool,
    /// None if the caller has bounded the rows already.
    storage: Option<Storage>,
    run: Vec<RecordBatch>,
    run_bytes: usize,
    run_keeps_alive_bytes: usize,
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
            heavy: BTreeMap::new(),
            buffer: Buffer::default(),
        }
    }

    /// `batch` comes from [`route`](crate::route), or from another buffer.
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
            let must_copy = self.run_keeps_alive_bytes > RUN_KEEPS_ALIVE_BYTES_MAX;
            self.run.push(if must_copy { rows::compact(&batch)? } else { batch });
        }
        if self.run_bytes >= RUN_BYTES { self.end_run() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<Buffer> {
        self.end_run()?;
        let mut heavy: Vec<_> = self.heavy.into_iter().collect();
        heavy.sort_by_key(|(_, rows)| std::cmp::Reverse(*rows));
        heavy.truncate(HEAVY_PARTITIONS_MAX);
        Ok(Buffer { heavy, _budget: self.storage.map(|storage| storage.budget), ..self.buffer })
    }

    fn end_run(&mut self) -> Result<()> {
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
        let run = rows::compact(run)?;
        let bytes = batch_bytes(&run);
        self.buffer.rows += run.num_rows() as u64;
        self.buffer.bytes += bytes as u64;
        let spill_to = self
            .storage
            .as_mut()
            .and_then(|storage| (!storage.budget.try_grow(bytes)).then_some(&storage.spill_directory));
        let block_rows = match spill_to.is_some() && self.is_routed {
            true => (run.num_rows() * SPILLED_BLOCK_BYTES / bytes).clamp(1, BLOCK_ROWS),
            false => BLOCK_ROWS,
        };
        for start in (0..run.num_rows()).step_by(block_rows) {
            let batch = run.slice(start, block_rows.min(run.num_rows() - start));
            let partitions = self
                .is_routed
                .then(|| rows::partitions(&batch))
                .map(|partitions| (partitions[0], partitions[partitions.len() - 1]));
            let location = match (spill_to, &mut self.buffer.spill) {
                (None, _) => Location::Memory(batch),
                (Some(_), Some(file)) => Location::Disk(file.append(&batch)?),
                (Some(directory), none) => {
                    Location::Disk(none.insert(SpillFile::create(directory)?).append(&batch)?)
                }
            };
            self.buffer.blocks.push(Block { partitions, location });
        }
        Ok(())
    }

    fn note_heavy(&mut self, sorted: &[Partition]) {
        let least = HEAVY_ROWS_MIN.max(sorted.len() / HEAVY_ONE_IN);
        for same in sorted.chunk_by(|a, b| a == b).filter(|same| same.len() >= least) {
            *self.heavy.entry(same[0]).or_default() += same.len() as u64;
        }
    }
}

fn sort_by_partition(run: RecordBatch) -> Result<RecordBatch> {
    let partitions = rows::partitions(&run);
    if partitions.is_sorted() {
        return Ok(run);
    }
    let highest = *partitions.iter().max().expect("a run has rows") as usize;
    let mut order: Vec<u32> = (0..partitions.len() as u32).collect();
    if partitions.len() < highest / 8 {
        order.sort_unstable_by_key(|row| partitions[*row as usize]);
        return rows::take(&run, order);
    }
    // A counting sort, once there are enough rows to pay for its table.
    let mut starts = vec![0u32; highest + 2];
    for partition in partitions {
        starts[*partition as usize + 1] += 1;
    }
    for partition in 1..starts.len() {
        starts[partition] += starts[partition - 1];
    }
    for (row, partition) in (0..).zip(partitions) {
        let place = &mut starts[*partition as usize];
        order[*place as usize] = row;
        *place += 1;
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
