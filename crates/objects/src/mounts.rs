//! The threads that wait for users' folders.
//!
//! A call to a mount that hangs keeps its thread after its statement has ended. Commits need the threads of the node's
//! own runtime, so these are others.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::LazyLock;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Only its pool of blocking threads is used.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread().thread_name("mounts").build().expect("it has no driver to start")
});

pub fn spawn_blocking<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    POOL.spawn_blocking(call)
}

/// For a library's request that spawns its own blocking calls, and needs no timer or socket.
pub async fn apart<T>(request: impl Future<Output = T>) -> T {
    let mut request = pin!(request);
    poll_fn(|context| {
        let _entered = POOL.enter();
        request.as_mut().poll(context)
    })
    .await
}

/// Likewise for a stream.
pub(crate) fn each_apart<T: 'static>(items: impl FnOnce() -> BoxStream<'static, T>) -> BoxStream<'static, T> {
    let _entered = POOL.enter();
    let mut items = items();
    stream::poll_fn(move |context| {
        let _entered = POOL.enter();
        items.poll_next_unpin(context)
    })
    .boxed()
}
