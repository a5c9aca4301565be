//! What ends a statement early: a cancel, or its timeout.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use berth_types::{Code, Error, Result};
use futures::FutureExt;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

#[derive(Clone, Default)]
pub struct Interrupt {
    pub cancel: CancellationToken,
    deadline: Option<Instant>,
}

impl Interrupt {
    pub fn new(timeout: Option<Duration>) -> Interrupt {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        Interrupt { cancel: CancellationToken::new(), deadline }
    }

    pub fn with_cancel_of(self, other: &Interrupt) -> Interrupt {
        Interrupt { cancel: other.cancel.clone(), ..self }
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
