//! The formats' readers block, so they run on threads of their own, which wait for S3 through the caller's runtime.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use berth_sql::bounds::meter::cancelled;
use berth_types::{Code, Error, Result};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

/// Nested types are read by recursion.
const STACK_BYTES: usize = 64 << 20;
/// They mostly wait for S3.
const SIDE_BY_SIDE_MAX: usize = 16;

/// What such a thread waits through.
#[derive(Clone)]
pub struct Io {
    runtime: Handle,
    cancel: CancellationToken,
    pub(crate) memory: Option<Arc<Mutex<dyn Memory>>>,
}

/// What a statement is charged while it looks at its files.
pub trait Memory: Send + 'static {
    fn grow_to(&mut self, bytes: usize) -> Result<()>;
    fn release(&mut self);
}

/// Runs `work` on a thread, which has the caller's niceness. Once the future is dropped, its next wait or read fails.
pub async fn apart<T: Send + 'static>(work: impl FnOnce(Io) -> Result<T> + Send + 'static) -> Result<T> {
    let io = Io { runtime: Handle::current(), cancel: CancellationToken::new(), memory: None };
    let (_guard, (reply, outcome)) = (io.cancel.clone().drop_guard(), oneshot::channel());
    builder()
        .spawn(move || reply.send(catch_unwind(AssertUnwindSafe(|| work(io)))).is_ok())
        .map_err(no_thread)?;
    outcome.await.map_err(Error::internal)?.map_err(Error::from_panic)?
}

/// The outcomes are in the order of the items. None is begun after one has failed.
pub fn side_by_side<I: Sync, T: Send>(items: &[I], work: impl Fn(&I) -> Result<T> + Sync) -> Result<Vec<T>> {
    let next = AtomicUsize::new(0);
    let some = || {
        let mine = std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|at| *at < items.len());
        Vec::from_iter(
            mine.map(|at| (at, work(&items[at]).inspect_err(|_| next.store(items.len(), Relaxed)))),
        )
    };
    let mut outcomes = thread::scope(|scope| {
        // If there is no thread to be had, this one does it all.
        let others = Vec::from_iter(
            (1..items.len().min(SIDE_BY_SIDE_MAX)).flat_map(|_| builder().spawn_scoped(scope, some)),
        );
        let mut outcomes = some();
        outcomes.extend(
            others.into_iter().flat_map(|other| other.join().unwrap_or_else(|panic| resume_unwind(panic))),
        );
        outcomes
    });
    outcomes.sort_by_key(|(at, _)| *at);
    outcomes.into_iter().map(|(_, outcome)| outcome).collect()
}

impl Io {
    pub fn wait<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        self.runtime.block_on(self.cancel.run_until_cancelled(work)).ok_or_else(cancelled)
    }

    pub(crate) fn check(&self) -> Result<()> {
        if self.cancel.is_cancelled() { Err(cancelled()) } else { Ok(()) }
    }
}

fn builder() -> thread::Builder {
    thread::Builder::new().name("files".into()).stack_size(STACK_BYTES)
}

fn no_thread(cause: std::io::Error) -> Error {
    Code::Busy.error(format!("cannot start a thread to read files: {cause}"))
}
