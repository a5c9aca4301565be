//! How an operator reads its input and gives its output, so that its work can be written as one `async` function.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;

use arrow::array::RecordBatch;
use berth_columns::Chunk;
use datafusion::error::Result;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use crate::quantum::pause;
use crate::rows::Rows;

pub(super) const BATCH_ROWS: usize = 8192;

/// An operator's output. No batch is empty, so `1 / 0` fails only where a row reaches it.
pub(crate) type BatchStream = BoxStream<'static, Result<RecordBatch>>;
/// Likewise. A chunk has at most [`BATCH_ROWS`], and is a [portion](crate::bounds::expansion), as a batch is.
pub(crate) type ChunkStream = BoxStream<'static, Result<Chunk>>;

/// The batch that is being given, and the rows so far.
pub(super) struct Output<R = RecordBatch>(Arc<Mutex<Option<R>>>, AtomicU64);

/// An input, to which a batch can be given back.
pub(super) struct Reader<R = RecordBatch> {
    first: Option<R>,
    /// `None` once it has ended.
    rest: Option<BoxStream<'static, Result<R>>>,
}

/// The batches that `work` gives. It runs only while one is asked for.
pub(super) fn generate<R: Rows, F>(work: impl FnOnce(Output<R>) -> F) -> BoxStream<'static, Result<R>>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let given = Arc::new(Mutex::new(None));
    let mut work = Some(Box::pin(work(Output(given.clone(), AtomicU64::new(0)))));
    let batches =
        stream::poll_fn(move |context| match work.as_mut().map(|work| work.as_mut().poll(context)) {
            Some(Poll::Pending) => {
                given.lock().take().map_or(Poll::Pending, |rows| Poll::Ready(Some(Ok(rows))))
            }
            Some(Poll::Ready(ended)) => {
                work = None;
                Poll::Ready(ended.err().map(Err))
            }
            None => Poll::Ready(None),
        });
    batches.boxed()
}

/// `rows`, so many at a time.
pub(super) fn slices<R: Rows>(rows: R, rows_max: usize) -> impl Iterator<Item = R> {
    let (count, mut rows) = (rows.count(), Some(rows));
    (0..count).step_by(rows_max).filter_map(move |start| match count <= rows_max {
        true => rows.take(),
        false => Some(rows.as_ref()?.part(start, rows_max.min(count - start))),
    })
}

impl<R: Rows> Output<R> {
    pub fn given_rows(&self) -> u64 {
        self.1.load(Relaxed)
    }

    /// Gives any number of rows, in batches, and yields if the quantum is over.
    pub async fn give(&self, rows: R) {
        self.1.fetch_add(rows.count() as u64, Relaxed);
        for rows in slices(rows, BATCH_ROWS) {
            *self.0.lock() = Some(rows);
            futures::pending!();
            pause().await;
        }
    }
}

impl<R: Rows> Reader<R> {
    pub fn new(batches: BoxStream<'static, Result<R>>) -> Reader<R> {
        Reader { first: None, rest: Some(batches) }
    }

    pub async fn next(&mut self) -> Result<Option<R>> {
        self.has_more().await?;
        Ok(self.first.take())
    }

    pub async fn has_more(&mut self) -> Result<bool> {
        if let (None, Some(rest)) = (&self.first, &mut self.rest) {
            self.first = rest.try_next().await?;
            if self.first.is_none() {
                self.rest = None;
            }
        }
        Ok(self.first.is_some())
    }

    pub fn into_stream(self) -> BoxStream<'static, Result<R>> {
        stream::iter(self.first.map(Ok)).chain(stream::iter(self.rest).flatten()).boxed()
    }

    pub fn put_back(&mut self, rows: R) {
        assert!(self.first.is_none(), "only the last batch can be put back");
        self.first = Some(rows).filter(|rows| rows.count() > 0);
    }
}
