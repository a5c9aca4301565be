//! Which rows of a part are deleted, for commits and upkeep. It may wait for the disk, and has damage repaired.

use std::ops::Range;
use std::sync::Arc;

use berth_types::Result;
use roaring::{MultiOps, RoaringBitmap};

use crate::deleted::{Bitmaps, Deleted};
use crate::key_cache::Match;
use crate::select::Rows;
use crate::stored::{Group, Segment};
use crate::{Part, Store};

/// So many pieces of bitmap files stay with one who asks row by row: a few megabytes.
const HELD_PIECES: usize = 32;

impl Store {
    /// `bitmaps` keeps what was read for the next call.
    #[inline]
    pub(crate) fn is_live(&self, part: &Part, row: u32, bitmaps: &mut Bitmaps) -> Result<bool> {
        let (Some(deleted), rows) = (&part.deleted, row..row + 1) else { return Ok(true) };
        bitmaps.release(HELD_PIECES);
        self.hold_stored(deleted.files(), &rows, bitmaps)?;
        Ok(!deleted.around(&rows, bitmaps).iter().any(|rows| rows.contains(row)))
    }

    /// The rows of a change whose `matches` in the part are live.
    pub(crate) fn live_matches(&self, part: &Part, matches: &[Match]) -> Result<Vec<u32>> {
        let (mut rows, mut bitmaps) = (Vec::new(), Bitmaps::default());
        for found in matches {
            rows.extend(self.is_live(part, found.position, &mut bitmaps)?.then_some(found.row));
        }
        Ok(rows)
    }

    /// Counted from the start of the row group. If any is deleted, the others are listed in `picks`.
    pub(crate) fn live_rows_of<'a>(
        &self,
        part: &Part,
        group: &Group,
        picks: &'a mut Vec<u32>,
    ) -> Result<Rows<'a>> {
        let (first, rows) = (group.first_row as u32, group.rows as u32);
        let deleted = self.deleted_rows(part, first..first + rows)?;
        if deleted.is_empty() {
            return Ok(Rows::Run(0..group.rows));
        }
        picks.clear();
        picks.extend((0..rows).filter(|row| !deleted.contains(first + row)));
        Ok(Rows::Picked(picks))
    }

    /// Their positions in the part's segment, as far as they are among `rows`.
    pub fn deleted_rows(&self, part: &Part, rows: Range<u32>) -> Result<RoaringBitmap> {
        part.deleted.as_ref().map_or(Ok(RoaringBitmap::new()), |deleted| self.rows_of(deleted, rows))
    }

    pub(crate) fn rows_of(&self, deleted: &Deleted, rows: Range<u32>) -> Result<RoaringBitmap> {
        let mut bitmaps = Bitmaps::default();
        self.hold_stored(deleted.files(), &rows, &mut bitmaps)?;
        let mut all = deleted.around(&rows, &bitmaps).union();
        all.remove_range(..rows.start);
        all.remove_range(rows.end..);
        Ok(all)
    }

    fn hold_stored(&self, files: &[Arc<Segment>], rows: &Range<u32>, bitmaps: &mut Bitmaps) -> Result<()> {
        for file in files {
            let held =
                file.parse(Segment::read_at_once, |read| self.bitmap_cache.hold(file, rows, bitmaps, read));
            held.inspect_err(|error| self.quarantine(file, error))?;
        }
        Ok(())
    }
}
