//! SIGTERM asks a node to finish its work first. SIGINT, or a second SIGTERM, stops it at once, which is
//! as safe as a crash is.

use std::io;
use std::time::Duration;

use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    pub fn catch() -> io::Result<StopSignals> {
        Ok(StopSignals {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    pub async fn next(&mut self) -> SignalKind {
        tokio::select! {
            _ = self.terminate.recv() => SignalKind::terminate(),
            _ = self.interrupt.recv() => SignalKind::interrupt(),
        }
    }

    /// Returns when the node should exit. `drain` is not polled before a SIGTERM.
    pub async fn until_stopped(mut self, drain: impl Future<Output = ()>, timeout: Duration) {
        if self.next().await == SignalKind::terminate() {
            tracing::info!("draining");
            tokio::select! {
                () = drain => {}
                () = tokio::time::sleep(timeout) => tracing::warn!(?timeout, "stopping with work unfinished"),
                _ = self.next() => {}
            }
        }
        tracing::info!("stopped");
    }
}
