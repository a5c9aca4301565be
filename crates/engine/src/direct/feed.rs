//! The inputs of a direct run, read so that they can be put back.

use std::task::{Context, Poll, Waker};

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use berth_plan::Result;
use futures::{StreamExt, stream};

use super::MOST_ROWS;
use crate::input::adopt;
use crate::meter::own_bytes;
use crate::{Batches, Reservation};

/// What a value may take in all operators together. The text of strings is shared, not copied.
const BYTES_FOR_EACH_VALUE: usize = 64;
/// A batch counts for at least this many rows, or a run of empty ones would have no bound.
const LEAST_ROWS: usize = 64;
/// Few rows are not small if their values are large.
const MOST_BYTES: usize = 16 << 20;

pub(crate) struct Feed {
    inputs: Vec<Input>,
    rows: usize,
    bytes: usize,
    reservation: Reservation,
}

struct Input {
    taken: Vec<Result<RecordBatch>>,
    /// `None` once it has ended.
    rest: Option<Batches>,
}

impl Feed {
    pub(crate) fn new(inputs: Vec<Batches>, reservation: Reservation) -> Feed {
        let inputs = inputs.into_iter().map(|batches| Input { taken: Vec::new(), rest: Some(batches) });
        Feed { inputs: inputs.collect(), rows: 0, bytes: 0, reservation }
    }

    /// The inputs, as if they had never been read.
    pub(crate) fn put_back(self) -> Vec<Batches> {
        let whole =
            |input: Input| stream::iter(input.taken).chain(stream::iter(input.rest).flatten()).boxed();
        self.inputs.into_iter().map(whole).collect()
    }

    /// All of one input, if it is small and ready.
    pub(super) fn read(&mut self, index: usize, schema: &SchemaRef) -> Option<RecordBatch> {
        let Input { taken, rest } = self.inputs.get_mut(index)?;
        while let Some(batches) = rest {
            match batches.poll_next_unpin(&mut Context::from_waker(Waker::noop())) {
                Poll::Pending => return None,
                Poll::Ready(None) => *rest = None,
                Poll::Ready(Some(batch)) => {
                    let size = batch
                        .as_ref()
                        .ok()
                        .and_then(|batch| Some((batch.num_rows(), own_bytes(batch).ok()?)));
                    taken.push(batch);
                    let (rows, bytes) = size?;
                    self.rows += rows.max(LEAST_ROWS);
                    self.bytes += bytes;
                    if self.rows > MOST_ROWS || self.bytes > MOST_BYTES {
                        return None;
                    }
                    self.reservation.try_grow(bytes).ok()?;
                }
            }
        }
        let batches = taken.iter().flatten().map(|batch| adopt(batch.clone(), schema).ok());
        let mut batches = batches.collect::<Option<Vec<_>>>()?;
        self.charge(batches.iter().map(RecordBatch::num_rows).sum(), schema)?;
        if batches.len() == 1 { batches.pop() } else { concat_batches(schema, &batches).ok() }
    }

    pub(super) fn charge(&mut self, rows: usize, schema: &SchemaRef) -> Option<()> {
        self.reservation.try_grow(rows * schema.fields().len() * BYTES_FOR_EACH_VALUE).ok()
    }
}
