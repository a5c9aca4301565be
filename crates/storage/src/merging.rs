//! Which segments of a replica's tail become one.
//!
//! Each segment costs every scan a visit, and each merge costs a write. A small bucket is read so quickly that the
//! visits matter, and merges eagerly. A large one lets many segments gather, so that a row is merged only once before
//! it is sealed.
//!
//! It is decided commit by commit, however many are compacted at once. So replicas that compact at different
//! moments end up with the same segments, and one that has missed a commit need not fetch the rest again.

use std::sync::Arc;

use berth_types::SegmentId;

use crate::stored::Segment;

/// The most that one merge holds, as Arrow. A segment of half this size waits for the seal.
const MERGE_BYTES_MAX: u64 = 8 << 20;
/// Up to here a segment of a small bucket is always rewritten: that costs less than every scan's visit to one more.
const TINY_BYTES: u64 = 4 << 10;
/// A bucket lets one segment gather for each so many of its bytes, as Arrow.
const BUCKET_BYTES_PER_SEGMENT: u64 = 16 << 20;
const FAN_IN_MAX: u64 = 64;

/// How many segments of one size a bucket lets gather. With one, they are merged even if they differ in size.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct FanIn(u64);

#[derive(Default)]
pub(crate) struct Lots(Vec<Lot>);

impl FanIn {
    /// Of memtables, which cost no write.
    pub const IN_MEMORY: FanIn = FanIn(4);

    pub fn of(bucket_bytes: u64) -> FanIn {
        FanIn((bucket_bytes / BUCKET_BYTES_PER_SEGMENT).clamp(1, FAN_IN_MAX))
    }

    /// How many links it lets gather, since a shortcut lists every segment of the tail again.
    pub fn links(self) -> usize {
        (self.0 as usize / 4).max(1)
    }

    /// Of a tail that has changes, which lets fewer gather: each commit looks its keys up in all of them.
    pub fn tier(self) -> u64 {
        (self.0 / 4).clamp(1, 15)
    }

    /// Whether a segment is worth rewriting with `smaller_bytes` of others. They add a third to it at least, so a row
    /// is rewritten O(log n) times.
    pub fn is_reached(self, bytes: u64, smaller_bytes: u64) -> bool {
        match self.0 {
            1 => bytes <= TINY_BYTES.max(3 * smaller_bytes),
            fan_in => (fan_in - 1) * bytes <= smaller_bytes,
        }
    }
}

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

    /// If they are worth merging. Those of another shape than the newest, from before an ALTER TABLE, wait for the seal.
    pub fn join_smallest(&mut self, fan_in: FanIn) {
        let Some(shape) = self.0.last().map(|lot| lot.segments[0].shape.clone()) else { return };
        let is_unlike = |lot: &Lot| lot.segments[0].shape != shape;
        self.0.sort_by_key(|lot| (is_unlike(lot), lot.bytes, lot.id));
        let (mut count, mut bytes) = (0, 0);
        for (index, lot) in self.0.iter().enumerate() {
            if is_unlike(lot) || lot.bytes > MERGE_BYTES_MAX / 2 || bytes + lot.bytes > MERGE_BYTES_MAX {
                break;
            }
            if index > 0 && fan_in.is_reached(lot.bytes, bytes) {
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
