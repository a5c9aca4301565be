//! Sending rows as one Arrow stream, whose parts are read and encoded on many threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;

use super::{Destination, Session};
use crate::host;

/// More than this only waits for the one connection.
const THREADS_MAX: usize = 8;

pub type Emit<'a> = &'a mut dyn FnMut(RecordBatch) -> Result<()>;

/// Copies `parts` parts, in no fixed order unless that matters. `read` blocks, and emits the batches of one part.
/// `columns` are a list in parentheses, or empty for all of the table's.
pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    columns: &str,
    schema: SchemaRef,
    parts: usize,
    read: impl Fn(usize, Emit) -> Result<()> + Send + Sync + 'static,
) -> Result<u64> {
    let threads = if destination.is_ordered() { 1 } else { host::cores().min(THREADS_MAX) };
    let (chunks, mut received) = mpsc::channel(threads);
    let (read, next_part) = (Arc::new(read), Arc::new(AtomicUsize::new(0)));
    let readers: Vec<_> = (0..threads)
        .map(|_| {
            let (schema, read, next_part, chunks) =
                (schema.clone(), read.clone(), next_part.clone(), chunks.clone());
            tokio::task::spawn_blocking(move || {
                let mut mine = std::iter::repeat_with(|| next_part.fetch_add(1, Relaxed))
                    .take_while(|&part| part < parts);
                let mut emit = |batch| Ok(chunks.blocking_send(Ok(encode(&schema, &batch)?))?);
                if let Err(error) = mine.try_for_each(|part| read(part, &mut emit)) {
                    // If nobody listens, the copy has already failed for a reason of its own.
                    let _ = chunks.blocking_send(Err(error));
                }
            })
        })
        .collect();
    drop(chunks);
    let mut ends = StreamWriter::try_new(Vec::new(), &schema)?;
    let start = std::mem::take(ends.get_mut());
    // A reader that panicked has also closed its end of the channel, which must not pass for the end of its rows.
    let end = async {
        futures::future::try_join_all(readers).await.context("a file could not be decoded")?;
        Ok(ends.into_inner()?.into())
    };
    let batches = stream::poll_fn(move |context| received.poll_recv(context));
    let data = stream::iter([Ok(start.into())]).chain(batches).chain(stream::once(end));
    session.copy_in(&destination.statement(columns, "FORMAT arrow"), data).await
}

/// One message of a stream. With no dictionaries, it does not depend on those before it.
fn encode(schema: &Schema, batch: &RecordBatch) -> Result<Bytes> {
    let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
    writer.get_mut().clear();
    writer.write(batch)?;
    Ok(std::mem::take(writer.get_mut()).into())
}
