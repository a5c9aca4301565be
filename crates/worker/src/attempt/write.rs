//! The end of an attempt whose rows are for a table. Each driver encodes the changes to its own buckets and stages them
//! on their replicas. The attempt's output is the other changes, and a receipt for what is staged.
//!
//! Invariant: the receipt is given only once all its segments are on a quorum, and names none from a run of the drivers
//! that was given up.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::RecordBatch;
use berth_exec::Reservation;
use berth_protocol::data::Stage;
use berth_protocol::query::Failure;
use berth_protocol::writes::{Recipient, StagingOrders, WriteOrders, WriteStep};
use berth_sql::storing::{Target, digest_of_changes};
use berth_types::{Assignment, Changes, Compaction, Error, Result, WorkerId};
use berth_writer::{Effects, Peers, Receipt, Relayed, Staging, own_buckets};
use futures::{Stream, TryStreamExt};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::Attempt;
use crate::resources::Resources;

/// Beyond this, a driver's segments get no larger.
const BUFFER_BYTES_MAX: usize = 128 << 20;
/// A buffer is not flushed below this size merely because other queries might want the memory.
const BUFFER_BYTES_MIN: usize = 4 << 20;
/// Encoding copies the rows into the order of their buckets.
const BUFFER_COPIES: usize = 2;

/// What lasts through all of an attempt's runs of its drivers.
#[derive(Default)]
pub struct Written {
    segments: AtomicU32,
    /// Why some bucket's replicas did not store their rows.
    refusal: OnceLock<Error>,
}

/// For one run of the drivers.
pub(super) struct Sink {
    attempt: Arc<Attempt>,
    target: Target,
    effects: Effects,
    relayed: Relayed,
    receipt: Mutex<Receipt>,
    /// Of all the changes so far.
    bytes: AtomicU64,
    staging: Arc<Staging>,
    flushes: tokio::sync::Mutex<JoinSet<Result<()>>>,
}

/// One driver's changes to its own buckets.
struct Buffer {
    changes: Vec<Changes>,
    reservation: Reservation,
}

/// Takes a batch of the attempt's output.
type Output<'a> = &'a (dyn Fn(&RecordBatch) -> Result<()> + Sync);

impl Written {
    /// Replicas that were asked for long, directly and through the coordinator, would refuse another worker as well.
    pub fn blame(&self, failure: Failure) -> Failure {
        self.refusal.get().cloned().map_or(failure, Failure::Query)
    }
}

impl Sink {
    /// None unless the attempt's rows are for a table.
    pub fn of(attempt: &Arc<Attempt>) -> Result<Option<Sink>> {
        let Some(orders) = &attempt.run.write else { return Ok(None) };
        let target: Target = postcard::from_bytes(&orders.target).map_err(Error::internal)?;
        let (table, kind) = (target.table().clone(), target.kind());
        Ok(Some(Sink {
            attempt: attempt.clone(),
            relayed: Relayed::new(&table, kind),
            effects: Effects { table, kind, is_checked: orders.is_checked },
            target,
            receipt: Mutex::default(),
            bytes: AtomicU64::new(0),
            staging: Arc::default(),
            flushes: Default::default(),
        }))
    }

    /// Takes all the rows of the driver that has this assignment.
    pub async fn drain(
        &self,
        mut rows: impl Stream<Item = Result<RecordBatch>> + Unpin,
        assignment: &Assignment,
        output: Output<'_>,
    ) -> Result<()> {
        let own =
            |orders: &StagingOrders| own_buckets(assignment, orders.partitions, self.effects.table.buckets());
        let own = staging_orders(&self.attempt).map(own).unwrap_or_default();
        let mut buffer = self.buffer();
        while let Some(rows) = rows.try_next().await? {
            let changes = self.changes(&rows)?;
            self.bytes.fetch_add(changes.bytes() as u64, Relaxed);
            // Rows that are in these buckets only by chance would make a small segment beside each large one.
            if !own.is_empty() && self.effects.are_all_in(&changes, |at| own.binary_search(&at).is_ok())? {
                self.keep(&mut buffer, changes, output).await?;
            } else {
                self.relay(&changes, output)?;
            }
        }
        self.flush(&mut buffer, output).await
    }

    /// After the last driver.
    pub async fn finish(&self, output: Output<'_>) -> Result<()> {
        await_flushes(&mut *self.flushes.lock().await, 0).await?;
        let receipt = std::mem::take(&mut *self.receipt.lock());
        if receipt.is_empty() { Ok(()) } else { output(&self.relayed.of_receipt(&receipt)?) }
    }

    fn changes(&self, rows: &RecordBatch) -> Result<Changes> {
        let mut receipt = Receipt::default();
        let changes = match orders(&self.attempt).step {
            WriteStep::Convert => {
                receipt.count = rows.num_rows() as u64;
                let changes = self.target.changes(rows, |bytes| {
                    let mut reservation = self.attempt.memory.reserve();
                    reservation.try_grow(bytes).map(|()| reservation)
                })?;
                receipt.digest = digest_of_changes(&self.target, rows, &changes)?;
                Ok(changes)
            }
            WriteStep::Collect => self.relayed.read(rows, &mut receipt),
        };
        self.receipt.lock().add(receipt);
        changes
    }

    fn relay(&self, changes: &Changes, output: Output) -> Result<()> {
        self.relayed.of_changes(changes).try_for_each(|rows| output(&rows?))
    }

    fn buffer(&self) -> Buffer {
        Buffer { changes: Vec::new(), reservation: self.attempt.memory.reserve() }
    }

    async fn keep(&self, buffer: &mut Buffer, changes: Changes, output: Output<'_>) -> Result<()> {
        // Half of the query's memory, among the drivers that run at once.
        let share = self.attempt.memory_bytes_max as usize / 2 / self.attempt.drivers_at_once();
        let bytes = BUFFER_COPIES * changes.bytes();
        let fits = match buffer.reservation.bytes() + bytes {
            total if total > share.min(BUFFER_COPIES * BUFFER_BYTES_MAX) => false,
            total if total > BUFFER_COPIES * BUFFER_BYTES_MIN => buffer.reservation.grow_if_spare(bytes),
            _ => buffer.reservation.try_grow(bytes).is_ok(),
        };
        if !fits {
            self.flush(buffer, output).await?;
            if buffer.reservation.try_grow(bytes).is_err() {
                await_flushes(&mut *self.flushes.lock().await, 0).await?;
                match (buffer.reservation.try_grow(bytes), orders(&self.attempt).step) {
                    // The plan's operators have the memory. An output spills, and the next step has none of those.
                    (Err(_), WriteStep::Convert) => return self.relay(&changes, output),
                    (grown, _) => grown?,
                }
            }
        }
        let [old_keys, new_rows] =
            [changes.old_keys, changes.new_rows].map(|it| it.map(|rows| Compaction::ToKeep.batch(&rows)));
        buffer.changes.push(Changes::new(old_keys, new_rows));
        Ok(())
    }

    /// Returns while the segments are still on their way.
    async fn flush(&self, buffer: &mut Buffer, output: Output<'_>) -> Result<()> {
        let Buffer { changes, mut reservation } = std::mem::replace(buffer, self.buffer());
        let is_worth_staging = |orders: &&StagingOrders| self.bytes.load(Relaxed) > orders.relayed_bytes_max;
        let Some(orders) = staging_orders(&self.attempt).filter(is_worth_staging) else {
            return changes.iter().try_for_each(|changes| self.relay(changes, output));
        };
        let next_ordinal = || {
            u64::from(orders.series) << 32 | u64::from(self.attempt.written.segments.fetch_add(1, Relaxed))
        };
        let (segments, receipt) = self.effects.encode(changes, next_ordinal).await?;
        if segments.is_empty() {
            return Ok(());
        }
        self.receipt.lock().add(receipt);
        let encoded_bytes = segments.iter().map(|segment| segment.bytes.len()).sum::<usize>();
        reservation.shrink(reservation.bytes().saturating_sub(BUFFER_COPIES * encoded_bytes));
        self.attempt.worker.metrics.staged_segments.inc_by(segments.len() as u64);

        let mut flushes = self.flushes.lock().await;
        await_flushes(&mut flushes, self.attempt.drivers_at_once()).await?;
        let (attempt, staging) = (self.attempt.clone(), self.staging.clone());
        flushes.spawn(async move {
            let _reservation = reservation;
            let StagingOrders { commit, destinations, .. } =
                staging_orders(&attempt).expect("it was checked");
            let staged = staging.stage(&*attempt.worker, destinations, *commit, segments).await;
            staged.inspect_err(|refusal| _ = attempt.written.refusal.set(refusal.clone()))
        });
        Ok(())
    }
}

fn orders(attempt: &Attempt) -> &WriteOrders {
    attempt.run.write.as_ref().expect("only a write has a sink")
}

fn staging_orders(attempt: &Attempt) -> Option<&StagingOrders> {
    orders(attempt).staging.as_ref()
}

async fn await_flushes(flushes: &mut JoinSet<Result<()>>, left: usize) -> Result<()> {
    while let Some(flushed) =
        if flushes.len() > left { flushes.join_next().await } else { flushes.try_join_next() }
    {
        flushed.map_err(Error::internal)??;
    }
    Ok(())
}

impl Peers for Resources {
    fn stage(&self, to: &Recipient, stage: &Stage) -> impl Future<Output = Result<()>> + Send {
        self.replicas.stage_on(to.address, stage.clone())
    }

    fn silence(&self, _: WorkerId, of: &Recipient) -> Duration {
        self.network.peer(of.address).silence()
    }
}
