//! A *quantum* is the couple of milliseconds for which a running fragment plan may keep its thread.

use std::cell::Cell;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

/// Long enough that a dashboard's fragment seldom yields, and short beside anything a user would notice.
const QUANTUM: Duration = Duration::from_millis(2);

thread_local! {
    /// When the quantum of the fragment plan that this thread is polling ends.
    static QUANTUM_ENDS: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// One run's quantum. It lasts from the first poll after a wait, however many batches come out meanwhile.
#[derive(Default)]
pub(crate) struct Quantum(Option<Instant>);

impl Quantum {
    pub(crate) fn poll<T>(&mut self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        let outer = QUANTUM_ENDS.replace(Some(*self.0.get_or_insert_with(|| Instant::now() + QUANTUM)));
        let polled = poll();
        QUANTUM_ENDS.set(outer);
        if polled.is_pending() {
            self.0 = None;
        }
        polled
    }
}

pub(crate) fn quantum_is_over() -> bool {
    QUANTUM_ENDS.get().is_some_and(|end| Instant::now() >= end)
}

/// Yields if the quantum is over.
pub(crate) async fn pause() {
    if quantum_is_over() {
        tokio::task::yield_now().await;
    }
}

/// Unlike waking ourselves, this lets the runtime see to its timers and sockets first.
pub(crate) fn yield_now<T>(cx: &mut Context<'_>) -> Poll<T> {
    let _ = pin!(tokio::task::yield_now()).poll(cx);
    Poll::Pending
}
