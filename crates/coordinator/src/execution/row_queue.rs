//! The rows of a result that wait for its client. The oldest may be *spooled* to the coordinator's disk.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use berth_exchange::{Extent, SpillDisk, SpillFile, waiting_for_disk};
use berth_types::{Result, batch_bytes};
use tokio::task::block_in_place;

/// A query hears no cancel meanwhile, and must be freed within 10 s of one.
const DISK_WAIT_MAX: Duration = Duration::from_secs(7);

#[derive(Default)]
pub struct RowQueue {
    /// None once it has failed.
    disk: Option<Arc<SpillDisk>>,
    spool: Option<SpillFile>,
    /// These come before those `in_memory`.
    spooled: VecDeque<Extent>,
    in_memory: VecDeque<RecordBatch>,
    memory_bytes: usize,
    popped: usize,
}

impl RowQueue {
    pub fn new(disk: Option<Arc<SpillDisk>>) -> RowQueue {
        RowQueue { disk, ..RowQueue::default() }
    }

    /// The position of the first batch, among all that there have been.
    pub fn start(&self) -> usize {
        self.popped
    }

    /// That of the next batch to be pushed.
    pub fn end(&self) -> usize {
        self.popped + self.spooled.len() + self.in_memory.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn has_spooled_rows(&self) -> bool {
        !self.spooled.is_empty()
    }

    pub fn push(&mut self, rows: RecordBatch) {
        self.memory_bytes += size_bytes(&rows);
        self.in_memory.push_back(rows);
    }

    /// Rows that were spooled have lost their columns' names.
    pub fn pop(&mut self) -> Result<Option<RecordBatch>> {
        let rows = match self.spool.as_ref().zip(self.spooled.pop_front()) {
            Some((spool, extent)) => Some(on_disk(|| spool.read(extent))?.to_batch()?),
            None => self.in_memory.pop_front().inspect(|rows| self.memory_bytes -= size_bytes(rows)),
        };
        self.popped += usize::from(rows.is_some());
        Ok(rows)
    }

    /// Drops the batches from position `end` on, none of which may have been popped.
    pub fn truncate(&mut self, end: usize) {
        let kept = end.checked_sub(self.popped).expect("rows that have gone out stay");
        self.spooled.truncate(kept);
        self.in_memory.truncate(kept - self.spooled.len());
        self.memory_bytes = self.in_memory.iter().map(size_bytes).sum();
        self.spool.take_if(|_| self.spooled.is_empty());
    }

    /// Moves all rows to disk. False if that is full, has failed or hangs: the rest then stay in memory.
    pub fn spool(&mut self) -> bool {
        if self.disk.as_ref().is_some_and(|disk| disk.is_hung()) {
            return false;
        }
        if let Some(disk) = self.disk.clone().filter(|_| !self.in_memory.is_empty())
            && let Err(error) = on_disk(|| self.write_to(disk))
        {
            tracing::warn!(%error, "a result cannot be kept on disk, so its rest stays on the workers");
            self.disk = None;
        }
        self.disk.is_some()
    }

    fn write_to(&mut self, disk: Arc<SpillDisk>) -> Result<()> {
        let spool = match &mut self.spool {
            Some(spool) => spool,
            none => none.insert(SpillFile::create(disk)?),
        };
        while let Some(rows) = self.in_memory.front() {
            self.spooled.push_back(spool.append(rows.clone().into())?);
            self.memory_bytes -= size_bytes(rows);
            self.in_memory.pop_front();
        }
        Ok(())
    }
}

/// The thread's other tasks are handed over first, or a disk that hangs would stop every session.
fn on_disk<T>(work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    block_in_place(|| waiting_for_disk(Some(Arc::new(move || began.elapsed() < DISK_WAIT_MAX)), work))
}

/// Rows without columns take no room, but a queue of their batches does.
pub fn size_bytes(rows: &RecordBatch) -> usize {
    batch_bytes(rows) + size_of::<RecordBatch>()
}
