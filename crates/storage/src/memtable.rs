//! *Memtables*: a large bucket's smallest segments, merged for scans and in memory alone.
//!
//! On disk such a bucket lets dozens of commits gather, so that a row is merged only once before it is sealed. A scan
//! would pay a visit to each of them, for a few rows.
//!
//! ```text
//! parts       file file │ merged │ a b c d e f g h i j k l m n o p q r s t │ u v
//! for scans   file file │ merged │ [a-p]                           [q-t]   │ u v
//! ```
//!
//! Invariant: a memtable stands in for its sources only at a head that has all of them, with no row deleted. No link
//! lists one, and no merge, seal or peer sees one.

use std::sync::Arc;

use berth_types::SegmentId;

use crate::stored::Segment;
use crate::{Contents, Part};

/// With more, a visit to a segment costs little beside its rows.
const SOURCE_ROWS_MAX: u32 = 255;
/// As Arrow. It bounds the memory that a tail's memtables take.
const SOURCE_BYTES_MAX: u64 = 32 << 10;

#[derive(Clone)]
pub(crate) struct Memtable {
    pub segment: Arc<Segment>,
    /// The serials of the segments whose rows it has, ascending.
    pub sources: Vec<u64>,
}

impl Memtable {
    /// No segment on disk has it: that one's rows might be in another order.
    pub fn id(sources: impl Iterator<Item = SegmentId>) -> SegmentId {
        SegmentId(!SegmentId::merged(sources).0)
    }

    pub fn may_take(part: &Part) -> bool {
        part.rows <= SOURCE_ROWS_MAX && part.deleted.is_none() && part.segment.arrow_bytes <= SOURCE_BYTES_MAX
    }

    pub fn has(&self, part: &Part) -> bool {
        Memtable::may_take(part) && self.sources.binary_search(&part.segment.serial).is_ok()
    }

    pub fn fits(&self, contents: &Contents) -> bool {
        contents.parts().filter(|part| self.has(part)).count() == self.sources.len()
    }
}

/// The same rows, with those of `memtables` that fit in place of their sources. No two have a source in common.
pub(crate) fn substitute(contents: &Contents, memtables: &[Memtable]) -> Contents {
    let fitting = Vec::from_iter(memtables.iter().filter(|memtable| memtable.fits(contents)));
    let parts = fitting.iter().map(|memtable| Part::new(memtable.segment.clone(), None));
    let substituted = contents.replacing(|part| fitting.iter().any(|memtable| memtable.has(part)), parts);
    assert_eq!(substituted.rows(), contents.rows(), "a memtable has exactly its sources' rows");
    substituted
}
