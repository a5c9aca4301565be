//! Counts the batches that wait between a run's operators, so that a run which has paused can reserve them.
//!
//! A batch waits from when its operator gives it until that operator is asked for the next. By then its reader has
//! dropped it, or reserved memory for it.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use berth_columns::{Chunk, Column};
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use berth_types::{column_bytes, each_text_buffer};
use datafusion::error::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};

/// With less text than this, it is not worth finding out whose it is.
const LITTLE_TEXT_BYTES: usize = 256 << 10;

#[derive(Clone, Default)]
pub(crate) struct Waiting(Arc<AtomicUsize>);

struct Counted(Waiting, usize);

impl Waiting {
    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Each of `batches` comes with the bytes that were made for it.
    pub fn count<T, S: Stream<Item = Result<(T, usize)>> + Unpin>(
        &self,
        mut batches: S,
    ) -> impl Stream<Item = Result<T>> + use<T, S> {
        let mut counted = Counted(self.clone(), 0);
        stream::poll_fn(move |context| {
            counted.set(0);
            batches.poll_next_unpin(context).map_ok(|(rows, bytes)| {
                counted.set(bytes);
                rows
            })
        })
    }

    /// For rows that were picked from others, whose text they share.
    pub fn count_picked<S: Stream<Item = Result<RecordBatch>> + Unpin>(
        &self,
        batches: S,
    ) -> impl Stream<Item = Result<RecordBatch>> + use<S> {
        self.count(batches.map_ok(|rows| {
            let bytes = rows.columns().iter().map(bytes_beside_text).sum();
            (rows, bytes)
        }))
    }
}

impl Counted {
    fn set(&mut self, bytes: usize) {
        self.0.0.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.1, bytes)), Relaxed);
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// The bytes of these rows alone, in the forms that they have.
pub fn chunk_bytes(chunk: &Chunk) -> usize {
    let bytes = |column: &Column| {
        if let Column::Plain(array) = column { column_bytes(array) } else { column.bytes() }
    };
    chunk.columns.iter().map(bytes).sum()
}

/// What `columns` keep alive and `input` does not. A few short views may keep a long text.
pub(crate) fn computed_bytes<'a>(
    columns: impl Iterator<Item = &'a ArrayRef> + Clone,
    input: impl Iterator<Item = &'a ArrayRef>,
) -> usize {
    let mut text_bytes = 0;
    columns.clone().for_each(|column| each_text_buffer(column, &mut |text| text_bytes += text.len()));
    if text_bytes > LITTLE_TEXT_BYTES {
        let mut seen = HashSet::new();
        input.for_each(|column| each_text_buffer(column, &mut |text| _ = seen.insert(text.data_ptr())));
        text_bytes = 0;
        let mut count = |text: &Buffer| text_bytes += text.len() * usize::from(seen.insert(text.data_ptr()));
        columns.clone().for_each(|column| each_text_buffer(column, &mut count));
    }
    text_bytes + columns.map(bytes_beside_text).sum::<usize>()
}

/// What a column takes beside the text or the entries that it shares with those it was picked from.
pub(crate) fn picked_bytes(column: &Column) -> usize {
    match column {
        Column::Plain(array) => bytes_beside_text(array),
        Column::Coded(coded) => coded.codes.bytes(),
        other => other.bytes(),
    }
}

fn bytes_beside_text(column: &ArrayRef) -> usize {
    let slots = column.len() * column.data_type().primitive_width().unwrap_or(SLOT_BYTES);
    match sizes::is_copied_whole(column.data_type()) {
        true => column.get_buffer_memory_size().min(slots + sizes::all_bytes(column)),
        false => slots,
    }
}
