//! Small inputs, which are named by the values that are read of them. A change to other columns or rows makes no difference.
//!
//! A *piece* is those values in one bucket, or all of them if the input is not partitioned. Pieces are kept under their
//! names, so that a later run can tell which rows have changed since.

use arrow::array::RecordBatch;
use berth_exec::{Request, Reservation};
use berth_storage::Contents;
use berth_types::{Bucket, Input, Result};
use bytes::Bytes;

use crate::key::Key;
use crate::rows;
use crate::summary::{Summary, decode};

pub const PIECE_ROWS_MAX: u64 = 100_000;
/// A larger piece is named but not kept, since each change would write it again.
const KEPT_ROWS_MAX: u64 = 32_768;

/// The names of an input's pieces in `buckets`. `None` if they do not fit in memory.
pub async fn pieces(summary: &Summary, index: usize, buckets: &[Bucket]) -> Result<Option<Vec<Key>>> {
    let (input, mut names) = (summary.input(index), Vec::new());
    let described = summary.described(index);
    for &bucket in if input.is_partitioned() { buckets } else { &buckets[..1] } {
        // An exchange has no name but its rows.
        let by_parts = matches!(input, Input::Scan(_)).then(|| {
            let parts = summary.driver.contents(index, bucket).into_iter().flat_map(Contents::parts);
            Key::of(&("parts", described, Vec::from_iter(parts.map(|part| (part.replica(), part.name())))))
        });
        let known: Option<(Key, bool)> = by_parts.and_then(|key| decode(summary.store.in_memory(key)));
        if let Some((name, _)) = known.filter(|(name, is_kept)| !is_kept || summary.store.touch(*name)) {
            names.push(name);
            continue;
        }
        let request = Request { index, morsel: None, runtime_filters: Vec::new(), grains: None };
        let (chunks, mut memory) = (summary.driver.open(request, &[bucket]), summary.driver.reserve());
        let Some(batches) = rows::collect(chunks, PIECE_ROWS_MAX, &mut memory, Ok).await? else {
            return Ok(None);
        };
        let name = name(described, rows::digest(&batches, summary.store.seed())?);
        let is_kept = rows::count(&batches) <= KEPT_ROWS_MAX;
        is_kept.then(|| keep(summary, index, name, || rows::concat(&batches))).transpose()?;
        by_parts.map(|key| summary.store.remember(key, summary.support(&(name, is_kept))));
        names.push(name);
    }
    Ok(Some(names))
}

pub fn name(described: Key, digest: rows::Digest) -> Key {
    Key::of(&("piece", described, digest))
}

pub fn keep(
    summary: &Summary,
    input: usize,
    name: Key,
    piece: impl FnOnce() -> Result<RecordBatch>,
) -> Result<()> {
    if !summary.store.touch(name) {
        // A copy, since the encoder leaves room to spare.
        let bytes = Bytes::copy_from_slice(&berth_exchange::encode(&piece()?)?);
        summary.store.put(name, summary.shared(input, bytes));
    }
    Ok(())
}

/// `None` if any is lost, or if they do not fit in memory.
pub async fn load(
    summary: &Summary,
    names: &[Key],
    memory: &mut Reservation,
) -> Result<Option<Vec<RecordBatch>>> {
    let mut decode = |bytes: Option<Bytes>| {
        let piece = berth_exchange::decode(bytes?).ok()?;
        rows::hold(memory, berth_types::batch_bytes(&piece)).then_some(piece)
    };
    Ok(summary.store.load(names).await?.into_iter().map(&mut decode).collect())
}
