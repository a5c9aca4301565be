//! What ends a statement early: a cancel, or its timeout.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use berth_types::{Code, Error, Result};
use futures::FutureExt;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

/// A client may leave without waiting for its commit, which then has this long. All must be freed in 10 s.
const ABANDONED_COMMIT_MAX: Duration = Duration::from_secs(6);

#[derive(Clone, Default)]
pub struct Interrupt {
    pub cancel: CancellationToken,
    pub deadline: Option<Instant>,
}

/// Where a statement proposes a change to the catalog by itself. An error says that nothing was committed, so from there
/// on it must wait for the outcome.
#[derive(Clone, Default)]
pub struct PointOfNoReturn(Arc<AtomicBool>);

impl PointOfNoReturn {
    pub fn pass(&self) {
        self.0.store(true, Relaxed);
    }
}

impl Interrupt {
    pub fn new(timeout: Option<Duration>) -> Interrupt {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        Interrupt { cancel: CancellationToken::new(), deadline }
    }

    pub fn with_cancel_of(self, other: &Interrupt) -> Interrupt {
        Interrupt { cancel: other.cancel.clone(), ..self }
    }

    /// The same, with no more than that time left.
    pub fn within(&self, time: Duration) -> Interrupt {
        let deadline = self.deadline.into_iter().chain(Instant::now().checked_add(time)).min();
        Interrupt { cancel: self.cancel.clone(), deadline }
    }

    /// Waits for the cancel or the timeout.
    pub async fn fired(&self) -> Error {
        let timed_out = async {
            match self.deadline {
                Some(deadline) => sleep_until(deadline).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            () = self.cancel.cancelled() => Code::Cancelled.error("canceling statement due to user request"),
            () = timed_out => Code::Cancelled.error("canceling statement due to statement timeout"),
        }
    }

    /// For a commit, which is also cancelled some time after its client is `gone`.
    pub async fn fired_or_abandoned(&self, gone: impl Future) -> Error {
        tokio::select! {
            biased;
            error = self.fired() => error,
            () = gone.then(|_| sleep(ABANDONED_COMMIT_MAX)) => Code::Cancelled.error("the client has gone"),
        }
    }

    /// Like [`Interrupt::guard`], until `work` passes that point.
    pub async fn guard_until<T>(
        &self,
        point: &PointOfNoReturn,
        mut work: impl Future<Output = Result<T>> + Unpin,
    ) -> Result<T> {
        point.0.store(false, Relaxed);
        match self.guard(AssertUnwindSafe(&mut work).catch_unwind().map(Ok)).await {
            Err(_) if point.0.load(Relaxed) => work.await,
            outcome => outcome?.unwrap_or_else(|panic| Err(Error::from_panic(panic))),
        }
    }

    /// Drops `work` when interrupted. A panic in it fails this statement alone.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            error = self.fired() => Err(error),
            result = AssertUnwindSafe(work).catch_unwind() => {
                result.unwrap_or_else(|panic| Err(Error::from_panic(panic)))
            }
        }
    }
}
