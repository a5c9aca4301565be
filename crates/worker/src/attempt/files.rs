//! An attempt's files: those that it reads as an input, and those that it writes its rows to.

pub mod footers;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::RecordBatch;
use berth_columns::Chunk;
use berth_exec::{Chunks, Transit};
use berth_lake::export::Writer;
use berth_lake::{Consumer, Io, apart};
use berth_protocol::writes::ExportOrders;
use berth_sql::bounds::meter::cancelled;
use berth_telemetry::thread_cpu_time;
use berth_types::{Assignment, DealtFiles, FileScan, Result};
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use tokio::sync::mpsc;

use super::Attempt;

/// The reading thread's end. It is never more than a batch ahead of its driver, and so runs only as that is scheduled.
struct Handover {
    batches: mpsc::Sender<RecordBatch>,
    held: Transit,
    used_us: Arc<AtomicU64>,
    io: Io,
    queue: Arc<footers::Queue>,
    turn: Option<footers::Turn>,
}

impl Consumer for Handover {
    fn take(&mut self, rows: RecordBatch) -> Result<()> {
        self.used_us.store(thread_cpu_time().as_micros() as u64, Relaxed);
        self.turn.iter().for_each(footers::Turn::note_progress);
        self.batches.blocking_send(rows).map_err(|_| cancelled())
    }

    fn hold(&mut self, bytes: usize) -> Result<()> {
        self.held.resize(bytes)
    }

    fn hold_footer(&mut self, bytes: usize) -> Result<()> {
        self.turn = None;
        if bytes < footers::LARGE_BYTES {
            return self.hold(bytes);
        }
        self.turn = self.io.wait(self.queue.wait_for(&mut self.held, bytes))??;
        Ok(())
    }
}

impl Attempt {
    pub(super) fn read_files(self: &Arc<Self>, scan: &FileScan, files: DealtFiles) -> Chunks {
        if files.partitions.is_empty() {
            return stream::empty().boxed();
        }
        let ((batches, mut received), used_us) = (mpsc::channel(1), Arc::<AtomicU64>::default());
        let (held, own_us, queue) = (self.memory.transit(), used_us.clone(), self.footers.clone());
        let (attempt, scan, mut charged_us) = (self.clone(), scan.clone(), 0);
        let rows =
            stream::poll_fn(move |context| received.poll_recv(context)).map(move |rows: RecordBatch| {
                let used_us = used_us.load(Relaxed);
                attempt
                    .account
                    .charge_for_other_thread(used_us - std::mem::replace(&mut charged_us, used_us));
                attempt.scanned_rows.fetch_add(rows.num_rows() as u64, Relaxed);
                Ok(Chunk::from(rows))
            });
        // The channel also closes on an error, so its end alone is no success.
        let reading = stream::once(apart(move |io| {
            let mut handover = Handover { batches, held, used_us: own_us, io: io.clone(), queue, turn: None };
            berth_lake::scan(&io, &scan, &files, &mut handover)
        }));
        stream::select(rows, reading.filter_map(|ended| future::ready(ended.err().map(Err)))).boxed()
    }

    /// Takes all the rows of the driver that has this assignment, and gives the receipts of their files.
    pub(super) async fn write_files(
        &self,
        orders: &ExportOrders,
        assignment: &Assignment,
        mut rows: impl Stream<Item = Result<RecordBatch>> + Unpin,
    ) -> Result<RecordBatch> {
        let first_of = |assignment: &Assignment| assignment.partitions().first().copied().unwrap_or(0);
        let memory_bytes = self.memory_bytes_max as usize / 4 / self.drivers_at_once();
        let mut writer =
            Writer::new(&orders.destination, &orders.columns, first_of(assignment), memory_bytes).await?;
        let mut held = self.memory.transit();
        while let Some(rows) = rows.try_next().await? {
            writer.write(&rows).await?;
            held.resize(writer.held_bytes())?;
        }
        writer.finish(first_of(assignment) == first_of(&self.run.assignment)).await
    }
}

/// Files of a sorted result are in order only if each has consecutive ranges.
pub fn consecutive(drivers: &[Assignment]) -> Vec<Assignment> {
    let runs = drivers.iter().flat_map(|driver| driver.whole.chunk_by(|one, next| one + 1 == *next));
    runs.map(|run| Assignment::of(run.iter().copied()))
        .chain(drivers.iter().filter(|it| it.is_empty()).cloned())
        .collect()
}
