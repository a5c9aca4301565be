//! Which rows of a part are deleted, for commits and upkeep. It may wait for the disk, and has damage repaired.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::compute::filter_record_batch;
use berth_types::{Error, Result};
use roaring::{MultiOps, RoaringBitmap};

use crate::deleted::{Bitmaps, Deleted};
use crate::key_cache::Match;
use crate::stored::Segment;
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

    /// One row group at a time, and in order.
    pub(crate) fn live_batches(&self, part: &Part) -> impl Iterator<Item = Result<RecordBatch>> {
        let mut end = 0;
        part.segment.batches().map(move |batch| {
            let (batch, first) = (self.checked(&part.segment, batch)?, end);
            end += batch.num_rows() as u32;
            if part.deleted.is_none() {
                return Ok(batch);
            }
            let mut is_live = BooleanBufferBuilder::new(batch.num_rows());
            is_live.append_n(batch.num_rows(), true);
            for row in self.deleted_rows(part, first..end)? {
                is_live.set_bit((row - first) as usize, false);
            }
            filter_record_batch(&batch, &BooleanArray::new(is_live.finish(), None)).map_err(Error::internal)
        })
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
