//! A query from its admission to its last row: what it holds, what ends it, and the task that feeds a slow client.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use berth_catalog::Pinned;
use berth_exec::Batches;
use berth_types::{Code, Error, Result};
use futures::{StreamExt, stream};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::Charge;
use crate::execution::QueryExecution;

/// How long a client may leave a large result unread while a worker holds the rest of it.
const UNREAD_MAX: Duration = Duration::from_secs(60);

/// How long it may do so before a result that is wholly made is spooled, so that it stops holding back its version.
const UNREAD_WHILE_PINNED_MAX: Duration = Duration::from_secs(10);

/// What ends a query from outside.
pub struct Bounds {
    pub cancel: CancellationToken,
    pub timeout: Duration,
    pub deadline: Instant,
}

/// An admitted query, and what it holds until its last row has been read.
pub struct Admitted {
    pub execution: QueryExecution,
    /// Lets lost rows be made again. It is given up once the last row has left the workers.
    pub pinned: Option<Pin>,
    pub _plan_charge: Charge,
}

/// Keeps what a query reads on the workers.
pub enum Pin {
    Committed {
        _version: Arc<Pinned>,
    },
    /// With its transaction's own changes.
    View(berth_writer::View),
}

/// A task of its own runs the rest of the query, so that the bounds hold even if the client stops reading.
pub fn pass_on(mut admitted: Admitted, bounds: Bounds, client: Arc<Notify>) -> Batches {
    let (batches, received) = mpsc::channel(1);
    let reading = AbortOnDropHandle::new(tokio::spawn(async move {
        let outcome = bounds.enforce(admitted.feed(batches, &client)).await;
        admitted.execution.live.end(&outcome);
        outcome.map(|()| admitted.execution.outbox.last_charge())
    }));
    // The channel also closes on an error, so its end alone is no success.
    let failure =
        stream::once(reading).filter_map(|ended| async { ended.map_err(Error::internal).flatten().err() });
    // A batch is charged until the next is asked for.
    let rows = stream::unfold((received, None), async |(mut received, last_charge)| {
        drop(last_charge);
        let (batch, charge) = received.recv().await?;
        Some((Ok(batch), (received, Some(charge))))
    });
    rows.chain(failure.map(Err)).boxed()
}

impl Admitted {
    async fn feed(&mut self, batches: mpsc::Sender<(RecordBatch, Charge)>, client: &Notify) -> Result<()> {
        let execution = &mut self.execution;
        let mut unread_since = Instant::now();
        let mut has_read = pin!(client.notified());
        while !execution.outbox.is_drained() {
            let (has_rows, is_finished) = (execution.outbox.has_rows(), execution.outbox.is_finished());
            if !has_rows {
                unread_since = Instant::now();
            }
            if is_finished {
                self.pinned = None;
            } else if unread_since.elapsed() > UNREAD_WHILE_PINNED_MAX && execution.is_result_made() {
                // Without room on the disk, the rest stays on the workers.
                execution.outbox.spool();
            }
            tokio::select! {
                biased;
                Ok(room) = batches.reserve(), if has_rows => {
                    let (batch, mut charge) = execution.outbox.pop()?.expect("it has rows");
                    charge.settle().await?;
                    execution.live.record().totals.rows += batch.num_rows() as u64;
                    room.send((batch, charge));
                    unread_since = Instant::now();
                }
                () = &mut has_read => {
                    has_read.set(client.notified());
                    unread_since = Instant::now();
                }
                () = sleep_until(unread_since + UNREAD_MAX), if has_rows => {
                    return Err(Code::Cancelled.error(format!("the client read none of the result for {UNREAD_MAX:?}")));
                }
                stepped = execution.step(), if !is_finished => stepped?,
            }
        }
        Ok(())
    }
}

impl Bounds {
    /// If it is still queued then. Its timeout would not tell the client that the cluster is busy.
    pub fn refused_at(&self) -> Instant {
        // A shorter wait is no sign of that, so such a statement is left to its timeout.
        const BUSY_AFTER_MIN: Duration = Duration::from_millis(100);
        const NEVER: Duration = Duration::from_secs(3600);
        if self.timeout < BUSY_AFTER_MIN { self.deadline + NEVER } else { self.deadline - self.timeout / 10 }
    }

    pub async fn enforce<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            outcome = work => outcome,
            () = self.cancel.cancelled() => Err(Code::Cancelled.error("canceling statement due to user request")),
            () = sleep_until(self.deadline) => Err(Code::Cancelled.error(format!(
                "canceling statement due to statement timeout ({:?}); SET statement_timeout changes it",
                self.timeout
            ))),
        }
    }
}
