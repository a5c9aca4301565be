//! Reads a few rows of one row group, for a commit that waits for them. It blocks, and gives way to no query.
//!
//! It takes a column from the cache if it is there. While the cache has room, it also puts those there that it keeps reading.
//!
//! Invariant: each read is of no more rows than the one before, so a column is decoded once.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::ArrayRef;
use berth_types::Result;
use berth_types::hash::mix;

use super::pages::Pages;
use super::reads::counter_of;
use super::slots::Columns;
use super::{Held, Segment};
use crate::decoded::Decoded;
use crate::gather::Gather;
use crate::segment::Form;
use crate::select::Rows;

/// One read in so many for each of a column's pages decodes all of them, for the cache. If no key ever comes back to
/// that row group, this adds an eighth.
const READS_FOR_EACH_ADMISSION: u64 = 8;

pub(crate) struct Picking<'a> {
    segment: &'a Arc<Segment>,
    group: usize,
    pub directory: Held<'a>,
    pages: Pages,
    decoded: Vec<(usize, Decoded)>,
}

impl<'a> Picking<'a> {
    pub fn new(segment: &'a Arc<Segment>, group: usize) -> Result<Picking<'a>> {
        let directory = segment.directory_through(group, Segment::read_at_once)?;
        Ok(Picking { segment, group, directory, pages: Pages::default(), decoded: Vec::new() })
    }

    /// They have at least `rows` of this column. Hold no others, and wait for nothing, until [`Picking::release`].
    pub fn hold(&mut self, column: usize, rows: &Rows) -> Result<Columns<'a>> {
        self.hold_or(column, |this| this.read(column, rows))
    }

    /// The same for runs of rows, which may overlap. None is empty.
    pub fn hold_runs(
        &mut self,
        column: usize,
        runs: impl Iterator<Item = Range<usize>>,
    ) -> Result<Columns<'a>> {
        self.hold_or(column, |this| {
            // A page is read for any of its rows, and all is decoded between two rows of one page.
            let mut picks = Vec::new();
            for run in runs {
                let pages = this.directory.data_pages(column, run.clone());
                picks.extend(
                    pages.map(|(_, own)| own.start.max(run.start) as u32).chain([run.end as u32 - 1]),
                );
            }
            picks.sort_unstable();
            picks.dedup();
            this.read(column, &Rows::Picked(&picks))
        })
    }

    /// Whether some column that it has held was not in the cache.
    pub fn has_read(&self) -> bool {
        !self.decoded.is_empty()
    }

    fn hold_or(
        &mut self,
        column: usize,
        read: impl FnOnce(&mut Self) -> Result<Decoded>,
    ) -> Result<Columns<'a>> {
        let slots = &self.segment.group(self.group).slots;
        let mut columns = slots.lock().with_own(std::mem::take(&mut self.decoded));
        if columns.is_cached(column) {
            slots.reads.count(counter_of(column), self.segment.cache.epoch());
        } else if columns.find(column).is_none() {
            let mut own = columns.into_own();
            own.push((column, read(self)?));
            columns = slots.lock().with_own(own);
        }
        Ok(columns)
    }

    pub fn release(&mut self, columns: Columns) {
        self.decoded = columns.into_own();
    }

    /// Exactly `rows` of a column, in the segment's own type.
    pub fn gather(&mut self, column: usize, rows: &Rows) -> Result<ArrayRef> {
        let (mut gather, mut scratch) =
            (Gather::new(self.segment.shape.kinds[column], rows.len()), Vec::new());
        let columns = self.hold(column, rows)?;
        let decoded = columns.get(column);
        gather.push(decoded, &rows.counted_from(decoded.rows.start, &mut scratch), 0);
        self.release(columns);
        Ok(gather.finish(rows.len()))
    }

    fn read(&mut self, column: usize, rows: &Rows) -> Result<Decoded> {
        let decoded = self.decode(column, rows)?;
        if rows.len() < self.segment.group(self.group).rows {
            self.admit_now_and_then(column)?;
        }
        Ok(decoded)
    }

    fn decode(&mut self, column: usize, rows: &Rows) -> Result<Decoded> {
        let Picking { segment, directory, pages, .. } = self;
        for run in pages.lacking(segment.form, directory, [column].into_iter(), rows) {
            pages.add(segment, directory, run.clone(), segment.read_at_once(directory.bytes_of(run))?)?;
        }
        pages.decode(segment, directory, column, rows)
    }

    fn admit_now_and_then(&mut self, column: usize) -> Result<()> {
        let (segment, group, cache) = (self.segment, self.segment.group(self.group), &self.segment.cache);
        let pages = if segment.form == Form::Parquet { self.directory.chunks[column].pages.len() } else { 1 };
        let draw = mix(cache.disk.read_bytes.load(Relaxed));
        if draw.is_multiple_of(READS_FOR_EACH_ADMISSION * pages as u64)
            && !segment.may_be_overlong(group)
            && cache.has_room((segment.arrow_bytes / u64::from(segment.group_count)) as usize)
        {
            cache.insert(
                segment,
                self.group,
                vec![(column, self.decode(column, &Rows::Run(0..group.rows))?)],
            );
        }
        Ok(())
    }
}
