//! How an operator reads its input and gives its output, so that its work can be written as one `async` function.

use std::sync::Arc;
use std::task::Poll;

use arrow::array::RecordBatch;
use datafusion::error::Result;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use crate::quantum::pause;

pub(super) const BATCH_ROWS: usize = 8192;

/// An operator's output. No batch is empty, so `1 / 0` fails only where a row reaches it.
pub(crate) type BatchStream = BoxStream<'static, Result<RecordBatch>>;

pub(super) struct Output(Arc<Mutex<Option<RecordBatch>>>);

/// An input, to which a batch can be given back.
pub(super) struct Reader {
    first: Option<RecordBatch>,
    /// `None` once it has ended.
    rest: Option<BatchStream>,
}

/// The batches that `work` gives. It runs only while one is asked for.
pub(super) fn generate<F>(work: impl FnOnce(Output) -> F) -> BatchStream
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let given = Arc::new(Mutex::new(None));
    let mut work = Some(Box::pin(work(Output(given.clone()))));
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
pub(super) fn slices(rows: RecordBatch, rows_max: usize) -> impl Iterator<Item = RecordBatch> {
    let count = rows.num_rows();
    (0..count).step_by(rows_max).map(move |start| match count <= rows_max {
        true => rows.clone(),
        false => rows.slice(start, rows_max.min(count - start)),
    })
}

impl Output {
    /// Gives any number of rows, in batches, and yields if the quantum is over.
    pub async fn give(&self, rows: RecordBatch) {
        for rows in slices(rows, BATCH_ROWS) {
            *self.0.lock() = Some(rows);
            futures::pending!();
            pause().await;
        }
    }
}

impl Reader {
    pub fn new(batches: BatchStream) -> Reader {
        Reader { first: None, rest: Some(batches) }
    }

    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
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

    pub fn put_back(&mut self, rows: RecordBatch) {
        assert!(self.first.is_none(), "only the last batch can be put back");
        self.first = Some(rows).filter(|rows| rows.num_rows() > 0);
    }
}
