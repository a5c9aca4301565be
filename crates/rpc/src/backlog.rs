//! Keeps a caller that has stopped reading from filling a node with its replies.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use tokio::sync::watch;

/// Several large replies, so that the socket never waits for the next.
const BYTES_MAX: usize = 16 << 20;

/// The large replies of one connection that have been made, and not yet written.
#[derive(Clone, Default)]
pub struct Backlog(Arc<watch::Sender<usize>>);

/// What a reply keeps until it has been written, or its connection is lost.
pub struct Unsent {
    backlog: Backlog,
    bytes: usize,
    _held: Box<dyn Send>,
}

impl Backlog {
    /// Returns when another reply may be made.
    pub async fn short(&self) {
        _ = self.0.subscribe().wait_for(|bytes| *bytes < BYTES_MAX).await;
    }

    /// Returns when it has a reply. It needs no waker, since the end of a handler wakes its connection's task. By then
    /// most replies have been written, and need no watching.
    pub(crate) async fn begun(&self) {
        poll_fn(|_| if *self.0.borrow() > 0 { Poll::Ready(()) } else { Poll::Pending }).await
    }

    pub fn add(&self, bytes: usize, held: impl Send + 'static) -> Unsent {
        self.0.send_if_modified(|all| {
            *all += bytes;
            false
        });
        Unsent { backlog: self.clone(), bytes, _held: Box::new(held) }
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.backlog.0.send_if_modified(|all| {
            *all -= self.bytes;
            *all < BYTES_MAX
        });
    }
}
