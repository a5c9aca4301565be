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

pub const PIECE_ROWS_MAX: u64 = 160_000;
/// A larger piece goes to disk only when it is met again, since each change would write it anew.
pub const WRITTEN_ROWS_MAX: u64 = 32_768;
/// Longer rows, such as bitmaps of keys, count as several.
const ROW_BYTES: u64 = 64;

/// Of so many rows and bytes.
pub fn as_rows([rows, bytes]: [u64; 2]) -> u64 {
    rows.max(bytes / ROW_BYTES)
}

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
        // Whichever summaries are sent the same rows share one piece.
        let kinds =
            batches.iter().take(1).flat_map(|batch| batch.columns()).map(|it| it.data_type().to_string());
        let described = by_parts.map_or_else(|| Key::of(&Vec::from_iter(kinds)), |_| described);
        let name = name(described, rows::digest(&batches, summary.store.seed())?);
        let is_kept = keep(summary, index, name, || rows::concat(&batches))?;
        by_parts.map(|key| summary.store.remember(key, summary.support(&(name, is_kept))));
        names.push(name);
    }
    Ok(Some(names))
}

pub fn name(described: Key, digest: rows::Digest) -> Key {
    Key::of(&("piece", described, digest))
}

/// Says whether it could.
pub fn keep(
    summary: &Summary,
    input: usize,
    name: Key,
    piece: impl FnOnce() -> Result<RecordBatch>,
) -> Result<bool> {
    if summary.store.touch(name) {
        return Ok(true);
    }
    let piece = piece()?;
    let bytes = encode(&piece)?;
    let rows = as_rows([piece.num_rows() as u64, bytes.len() as u64]);
    let is_kept = summary.store.remember(name, summary.shared(input, bytes));
    Ok(is_kept && (rows > WRITTEN_ROWS_MAX || summary.store.touch(name)))
}

/// The rows in which two lists of pieces differ. The tiles of a page mostly ask for the same.
pub async fn differing(
    summary: &Summary,
    input: usize,
    [old, new]: [&[Key]; 2],
    old_pieces: &[RecordBatch],
    memory: &mut Reservation,
) -> Result<Option<Vec<RecordBatch>>> {
    let key = Key::of(&("differing", old, new));
    if let Some(bytes) = summary.store.in_memory(key) {
        return Ok(Some(vec![berth_exchange::decode(bytes)?]));
    }
    let changed = Vec::from_iter((0..new.len()).filter(|at| old[*at] != new[*at]));
    let names = Vec::from_iter(changed.iter().map(|at| new[*at]));
    let (Some(new_pieces), mut rows) = (load(summary, &names, memory).await?, Vec::new()) else {
        return Ok(None);
    };
    for (new, at) in new_pieces.iter().zip(changed) {
        rows.extend(rows::differing([&old_pieces[at], new])?);
    }
    let rows = rows::concat(&rows)?;
    summary.store.remember(key, summary.shared(input, encode(&rows)?));
    Ok(Some(vec![rows]))
}

/// A copy, since the encoder leaves room to spare.
pub fn encode(rows: &RecordBatch) -> Result<Bytes> {
    Ok(Bytes::copy_from_slice(&berth_exchange::encode(rows)?))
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
