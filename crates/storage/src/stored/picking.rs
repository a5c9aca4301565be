//! Reads a few rows of one row group, for a commit that waits for them. It blocks, and gives way to no query.
//!
//! Invariant: each read is of no more rows than the one before, so a column is decoded once.

use std::sync::Arc;

use arrow::array::ArrayRef;
use berth_types::Result;

use super::pages::Pages;
use super::{Held, Segment};
use crate::decoded::Decoded;
use crate::gather::Gather;
use crate::select::Rows;

pub(crate) struct Picking<'a> {
    segment: &'a Segment,
    pub directory: Held<'a>,
    pages: Pages,
    decoded: Vec<(usize, Decoded)>,
}

impl<'a> Picking<'a> {
    pub fn new(segment: &'a Arc<Segment>, group: usize) -> Result<Picking<'a>> {
        let directory = segment.directory_through(group, Segment::read_at_once)?;
        Ok(Picking { segment, directory, pages: Pages::default(), decoded: Vec::new() })
    }

    /// At least `rows` of a column.
    pub fn decode(&mut self, column: usize, rows: &Rows) -> Result<&mut Decoded> {
        let Picking { segment, directory, pages, decoded } = self;
        if let Some(known) = decoded.iter().position(|(own, _)| *own == column) {
            return Ok(&mut decoded[known].1);
        }
        for run in pages.lacking(segment.form, directory, [column].into_iter(), rows) {
            pages.add(segment, directory, run.clone(), segment.read_at_once(directory.bytes_of(run))?)?;
        }
        Ok(&mut decoded.push_mut((column, pages.decode(segment, directory, column, rows)?)).1)
    }

    /// Exactly `rows` of a column, in the segment's own type.
    pub fn gather(&mut self, column: usize, rows: &Rows) -> Result<ArrayRef> {
        let (mut gather, mut scratch) =
            (Gather::new(self.segment.shape.kinds[column], rows.len()), Vec::new());
        let decoded = self.decode(column, rows)?;
        gather.push(decoded, &rows.counted_from(decoded.rows.start, &mut scratch), 0);
        Ok(gather.finish(rows.len()))
    }
}
