//! What is known of a [`Part`] without reading it, for those who keep something that they derived from its rows.

use berth_types::{ColumnRange, SegmentId};
use serde::Serialize;

use crate::Part;
use crate::zone::Zone;

/// Two parts of one bucket have the same name only if they give the same rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub struct PartName {
    pub segment: SegmentId,
    /// A digest of its delete bitmap, or zero if it has none.
    pub deleted: u128,
}

/// How a part's values that are not NULL may lie in a range.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Overlap {
    None,
    /// An end that does not *cut* the part leaves none of its values out, and so makes no difference to it.
    Some {
        low_cuts: bool,
        high_cuts: bool,
    },
}

impl Part {
    pub fn name(&self) -> PartName {
        // Every field is listed, so that whoever adds one has to say whether it changes the rows.
        let Part { sort_zone: _, rows: _, groups: _, sorted_by: _, segment, deleted } = self;
        PartName {
            segment: segment.label.id,
            deleted: deleted.as_ref().map_or(0, |deleted| deleted.digest().into()),
        }
    }

    /// With those that have been deleted.
    pub fn stored_rows(&self) -> u64 {
        self.rows.into()
    }

    /// A lower bound on its values in a column of numbers or times, as they are stored.
    pub fn least(&self, column: usize) -> i128 {
        self.segment.known_zone(column).least
    }

    /// `range` is of a column of numbers or times: the zones of text are not exact.
    pub fn overlap(&self, range: &ColumnRange) -> Overlap {
        let (own, range) = (self.segment.known_zone(range.column), Zone::around(range));
        match own.overlaps(&range) {
            true => {
                Overlap::Some { low_cuts: own.least < range.least, high_cuts: range.greatest < own.greatest }
            }
            false => Overlap::None,
        }
    }

    /// Greater for a part with later rows, if its table is sorted by time.
    pub fn recency(&self) -> i128 {
        self.sort_zone.greatest
    }

    #[inline]
    pub(crate) fn is_sorted_by(&self, column: usize) -> bool {
        self.sorted_by == Some(column as u32)
    }
}
