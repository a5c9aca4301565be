//! A result that can be taken in pieces. It holds one batch, and dropping it frees its query.

use std::pin::Pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_coordinator::{Answer, Charge};
use berth_exec::Batches;
use berth_types::{Error, Result};
use futures::stream::Peekable;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::Notify;

pub struct Rows {
    pub schema: SchemaRef,
    /// None once they have ended.
    batches: Option<Peekable<Batches>>,
    rest: Option<RecordBatch>,
    reading: Option<Arc<Notify>>,
    /// For what is held in `batches` and `rest`.
    charge: Option<Charge>,
    /// Given again each time, since a stream that has failed then ends as if it were whole.
    failure: Option<Error>,
}

impl Rows {
    pub fn new(schema: SchemaRef, batches: Batches) -> Rows {
        Rows {
            schema,
            batches: Some(batches.peekable()),
            rest: None,
            reading: None,
            charge: None,
            failure: None,
        }
    }

    /// A result that is already whole.
    pub fn held(schema: SchemaRef, batches: Vec<RecordBatch>, charge: Charge) -> Rows {
        Rows { charge: Some(charge), ..Rows::new(schema, stream::iter(batches).map(Ok).boxed()) }
    }

    pub fn of(batch: RecordBatch) -> Rows {
        Rows::new(batch.schema(), stream::iter([Ok(batch)]).boxed())
    }

    pub fn failed(schema: SchemaRef, error: Error) -> Rows {
        Rows { schema, batches: None, rest: None, reading: None, charge: None, failure: Some(error) }
    }

    /// Whether [`Rows::next`] would not have to wait.
    pub fn is_ready(&mut self) -> bool {
        self.rest.is_some()
            || self.batches.as_mut().is_none_or(|batches| Pin::new(batches).peek().now_or_never().is_some())
    }

    /// At least one row and at most `most`, or None at the end. Nothing is lost if the future is dropped.
    pub async fn next(&mut self, most: u64) -> Result<Option<RecordBatch>> {
        self.reading.iter().for_each(|reading| reading.notify_waiters());
        loop {
            if let Some(batch) = self.rest.take().filter(|batch| batch.num_rows() > 0) {
                let len = most.min(batch.num_rows() as u64) as usize;
                if len == batch.num_rows() {
                    return Ok(Some(batch));
                }
                self.rest = Some(batch.slice(len, batch.num_rows() - len));
                return Ok(Some(batch.slice(0, len)));
            }
            let Some(batches) = &mut self.batches else { return self.failure.clone().map_or(Ok(None), Err) };
            match batches.try_next().await {
                Ok(batch) => self.rest = batch,
                Err(error) => self.failure = Some(error),
            }
            if self.rest.is_none() {
                (self.batches, self.charge) = (None, None);
            }
        }
    }
}

impl From<Answer> for Rows {
    fn from(answer: Answer) -> Rows {
        Rows {
            reading: Some(answer.reading),
            charge: answer.charge,
            ..Rows::new(answer.schema, answer.batches)
        }
    }
}
