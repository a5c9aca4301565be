//! Deals files to a fragment's hash partitions, which the scheduler then places, covers and retries as any others.
//!
//! The files are laid end to end, and the line is cut evenly. So neighbouring partitions have neighbouring rows.

use std::collections::BTreeMap;

use berth_types::{ColumnRange, DealtFiles, Error, FileShare, HASH_PARTITIONS, Result};

use crate::reading::{Deleted, Piece, Reading, may_meet, value_of};

/// Opening a file costs about as much as reading so much of it.
const OPENING_BYTES: u64 = 32 << 10;
const OPENING_ROWS: u64 = 2_000;
const PARTITION_BYTES_MIN: u64 = 1 << 20;
/// Each piece of a file costs a read of its footer.
const PIECE_BYTES_MIN: u64 = 4 << 20;

pub fn deal(reading: &Reading, files: &[(Piece, u64)], ranges: &[Vec<ColumnRange>]) -> Result<DealtFiles> {
    let on_folders =
        Vec::from_iter(ranges.iter().filter(|any| any.iter().all(|it| reading.is_of_folders(it.column))));
    let (names, options) = (reading.names(), reading.parsed_options()?);
    let may_match = |(piece, _): &&(Piece, u64)| {
        let values = std::cell::LazyCell::new(|| reading.folder_values(piece, &names, &options));
        let is_met = |range: &ColumnRange| {
            let Ok(text) = values.get(&range.column).unwrap_or(&Ok(None)) else { return true };
            reading
                .folder_value(range.column, text.as_deref())
                .ok()
                .is_none_or(|value| value.is_valid(0) && may_meet(range, value_of(&value), value_of(&value)))
        };
        let is_in_bounds = |range: &ColumnRange| {
            let column = &reading.columns[range.column];
            let bounds = piece.bounds.iter().find(|it| (&it.name, it.kind) == (&column.name, column.kind));
            bounds.is_none_or(|it| may_meet(range, Some(it.least.clone()), Some(it.greatest.clone())))
        };
        on_folders.iter().all(|any| any.iter().any(is_met))
            && ranges.iter().all(|any| any.iter().any(is_in_bounds))
    };
    let files = Vec::from_iter(files.iter().filter(may_match));
    let length: u64 = files.iter().map(|(piece, _)| piece.file.bytes + OPENING_BYTES).sum();
    let partition_bytes = (length / u64::from(HASH_PARTITIONS) + 1).max(PARTITION_BYTES_MIN);
    let (mut partitions, mut start) = (BTreeMap::<u32, (Vec<Piece>, u64)>::new(), 0);
    for (whole, rows) in &files {
        let bytes = whole.file.bytes;
        // Each piece would look all of the file's keys up again.
        let has_keys = whole.deletes.iter().any(|it| matches!(it.deleted, Deleted::Equal(_)));
        let count = if reading.format.is_text() || has_keys {
            1
        } else {
            (bytes / partition_bytes.max(PIECE_BYTES_MIN)).max(1)
        };
        let cut = |at: u64| if at == count { bytes } else { bytes / count * at };
        for at in 0..count {
            let (pieces, share) = partitions.entry(((start + cut(at)) / partition_bytes) as u32).or_default();
            pieces.push(Piece { bytes: cut(at)..cut(at + 1), ..whole.clone() });
            *share += rows / count + OPENING_ROWS;
        }
        start += bytes + OPENING_BYTES;
    }
    let encoded = |(partition, (pieces, rows)): (u32, (Vec<Piece>, u64))| {
        Ok((
            partition,
            FileShare { rows, pieces: postcard::to_stdvec(&pieces).map_err(Error::internal)?.into() },
        ))
    };
    Ok(DealtFiles {
        reading: postcard::to_stdvec(reading).map_err(Error::internal)?.into(),
        files: files.len() as u64,
        partitions: partitions.into_iter().map(encoded).collect::<Result<_>>()?,
    })
}
