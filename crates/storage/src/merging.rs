//! Which segments of a replica become one.
//!
//! It is decided commit by commit, however many are compacted at once. So replicas that compact at different
//! moments end up with the same segments, and one that has missed a commit need not fetch the rest again.

use std::sync::Arc;

use berth_types::SegmentId;

use crate::stored::Segment;

/// The most that one merge holds, as Arrow. A segment of half this size is never rewritten.
const MERGE_BYTES_MAX: u64 = 32 << 20;
/// A segment is rewritten only with others that add a third to it, so a row is rewritten O(log n) times.
const GROWTH: u64 = 3;
/// Up to here a segment is always rewritten: that costs less than every scan's visit to one more.
const TINY_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub(crate) struct Lots(Vec<Lot>);

/// Segments that are to be merged, with the size and the id that the result will have.
struct Lot {
    segments: Vec<Arc<Segment>>,
    bytes: u64,
    id: SegmentId,
}

impl Lots {
    /// Each as a lot of its own.
    pub fn add(&mut self, segments: impl Iterator<Item = Arc<Segment>>) {
        self.0.extend(segments.map(|segment| Lot::of(vec![segment])));
    }

    /// If they are worth merging.
    pub fn join_smallest(&mut self) {
        self.0.sort_by_key(|lot| (lot.bytes, lot.id));
        let (mut count, mut bytes) = (0, 0);
        for (index, lot) in self.0.iter().enumerate() {
            if lot.bytes > MERGE_BYTES_MAX / 2 || bytes + lot.bytes > MERGE_BYTES_MAX {
                break;
            }
            if index > 0 && lot.bytes <= TINY_BYTES.max(GROWTH * bytes) {
                count = index + 1;
            }
            bytes += lot.bytes;
        }
        if count > 0 {
            let joined = Lot::of(self.0.drain(..count).flat_map(|lot| lot.segments).collect());
            self.0.push(joined);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &[Arc<Segment>]> {
        self.0.iter().map(|lot| &lot.segments[..])
    }
}

impl Lot {
    fn of(segments: Vec<Arc<Segment>>) -> Lot {
        Lot {
            bytes: segments.iter().map(|segment| segment.arrow_bytes).sum(),
            id: SegmentId::merged(segments.iter().map(|segment| segment.label.id)),
            segments,
        }
    }
}
