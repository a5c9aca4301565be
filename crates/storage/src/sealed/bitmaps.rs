//! How a manifest tells which rows of a file are deleted.
//!
//! ```text
//! SealedFile::deleted    nothing                          no row is
//!                        | Roaring |                      all are recent
//!                        | 1 | stretches | Roaring |      the others are in the bitmap files that follow it
//!                        | 0 |                            it is such a file itself
//! ```
//!
//! Roaring's format begins with neither byte. Every seal writes the recent rows again, so once they are many they become
//! a new bitmap file. That takes in the earlier ones which are not much larger.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array};
use berth_types::{ColumnType, Error, Manifest, Result, SealedFile};
use bytes::Bytes;

use super::output::Output;
use crate::deleted::{Deleted, Stored, Stretch};
use crate::segment::{Outline, Shape, Writer};
use crate::stored::Segment;
use crate::{Part, Store};

const HAS_FILES: u8 = 1;
/// A bitmap file stays as it is while it has so many times the rows of all later ones. journal/bitmap-files.md has the costs.
const GROWTH: u64 = 8;
const POSITIONS_PER_BATCH: usize = 32_768;

/// A new bitmap file, and what the manifest then says of the sealed file.
pub(super) struct Flushed<'a> {
    pub output: Output<'a>,
    pub outline: Outline,
    /// So many of the earlier bitmap files stay.
    pub kept: usize,
    pub deleted: Bytes,
}

/// Each file of rows, followed by its bitmap files.
pub(super) fn with_bitmaps(files: &[SealedFile]) -> impl Iterator<Item = &[SealedFile]> {
    files.chunk_by(|_, next| next.is_bitmap())
}

pub(super) fn encode(deleted: &Deleted) -> Bytes {
    let Some(stored) = &deleted.stored else { return deleted.encode() };
    let stretches = postcard::to_stdvec(&stored.stretches).expect("stretches are plain data");
    [&[HAS_FILES], &stretches[..], &deleted.encode()].concat().into()
}

fn decode(bytes: &[u8], files: &[Arc<Segment>]) -> Result<Option<Deleted>> {
    match bytes {
        [] => Ok(None),
        [HAS_FILES, rest @ ..] => {
            let (stretches, recent) = postcard::take_from_bytes(rest).map_err(Error::internal)?;
            Ok(Some(beside(Deleted::decode(recent)?, files, stretches)))
        }
        recent => Deleted::decode(recent).map(Some),
    }
}

fn beside(mut recent: Deleted, files: &[Arc<Segment>], stretches: Vec<Stretch>) -> Deleted {
    recent.stored = Some(Arc::new(Stored { files: files.to_vec(), stretches }));
    recent
}

impl Store {
    /// `segments` are those that the manifest's link lists. It reads none of them.
    pub(crate) fn parts_of(manifest: &Manifest, mut segments: &[Arc<Segment>]) -> Result<Vec<Part>> {
        let part = |files: &[SealedFile]| {
            let own = segments.split_off(..files.len()).expect("a seal's link lists its manifest's files");
            assert!(files.iter().zip(own).all(|(file, it)| file.id == it.label.id), "and in their order");
            Ok(Part::new(own[0].clone(), decode(&files[0].deleted, &own[1..])?))
        };
        with_bitmaps(&manifest.files).map(part).collect()
    }

    /// Writes the recent rows of the part's bitmap.
    pub(super) fn flush_bitmap(&self, part: &Part, deleted: &Deleted) -> Result<Flushed<'_>> {
        let (files, recent) = (deleted.files(), deleted.recent());
        let (mut kept, mut count) = (files.len(), recent.len());
        while kept > 0 && files[kept - 1].rows <= GROWTH * count {
            (kept, count) = (kept - 1, count + files[kept - 1].rows);
        }
        let rows =
            self.rows_of(&beside(Deleted::default(), &files[kept..], Vec::new()), 0..u32::MAX)? | recent;
        if rows.len() != count {
            return Err(Error::internal("a seal would not keep its bucket's deleted rows"));
        }
        let shape = Shape { kinds: vec![ColumnType::Integer], sort_by: vec![0] };
        let (mut writer, mut rows) = (Writer::new(&shape, count, Output::new(self)), rows.into_iter());
        while rows.len() > 0 {
            let positions = rows.by_ref().take(POSITIONS_PER_BATCH).map(i32::try_from);
            let positions = positions.collect::<Result<Vec<_>, _>>().map_err(Error::internal)?;
            writer.write(&[Arc::new(Int32Array::from(positions)) as ArrayRef])?;
        }
        let (output, outline) = writer.finish()?;

        self.checked(&part.segment, part.segment.groups())?;
        let mut start = 0;
        let stretch = |end| {
            let rows = std::mem::replace(&mut start, end)..end;
            let (count, digest) =
                (deleted.count_in_section(rows.clone()), deleted.digest_of_section(rows.clone()));
            Stretch { rows: rows.len() as u32, count, digest }
        };
        let stretches = part.section_edges().into_iter().map(stretch).collect();
        Ok(Flushed { output, outline, kept, deleted: encode(&beside(Deleted::default(), &[], stretches)) })
    }
}
