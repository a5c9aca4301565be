//! One bucket at one head.

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_types::hash::mix;
use berth_types::{Result, SegmentId};
use roaring::RoaringBitmap;
use smallvec::SmallVec;

use crate::deleted::Deleted;
use crate::prefetch::{prefetch, prefetch_line};
use crate::stored::Segment;
use crate::zone::Zone;

/// The rows of one bucket at one head. It exists only if every link down to the empty head does, with all
/// their segments, so having one proves that it is complete. The segments stay readable while it lives,
/// whatever is compacted or collected meanwhile.
#[derive(Clone, Default)]
pub struct Contents(Option<Arc<Layer>>);

/// What one link adds. That of a link which deletes rows has all the parts, with their new bitmaps, and nothing below.
pub(crate) struct Layer {
    pub parts: SmallVec<[Part; 2]>,
    pub below: Contents,
    rows: u64,
    bytes: u64,
    /// Of all its parts with their bitmaps, and its hits.
    digest: u64,
    hits: Box<[Arc<Hits>]>,
}

/// Which rows of a change have deleted a row, by the segment that this was in. A merge makes its tombstones of them.
pub(crate) struct Hits {
    pub change: SegmentId,
    pub targets: Vec<(SegmentId, RoaringBitmap)>,
}

/// A segment, with copies of what a scan needs to know before it touches it.
#[derive(Clone)]
pub struct Part {
    pub(crate) sort_zone: Zone,
    pub(crate) rows: u32,
    pub(crate) groups: u32,
    /// The column whose zone that is.
    pub(crate) sorted_by: Option<u32>,
    pub(crate) segment: Arc<Segment>,
    pub(crate) deleted: Option<Arc<Deleted>>,
}

impl Part {
    pub(crate) fn new(segment: Arc<Segment>, deleted: Option<Deleted>) -> Part {
        Part {
            sort_zone: segment.sort_zone(),
            rows: segment.rows as u32,
            groups: segment.group_count,
            sorted_by: segment.shape.sort_by.first().map(|column| *column as u32),
            segment,
            deleted: deleted.map(Arc::new),
        }
    }

    pub fn live_rows(&self) -> u64 {
        u64::from(self.rows) - self.deleted.as_ref().map_or(0, |deleted| deleted.rows().len())
    }

    pub(crate) fn is_live(&self, row: u32) -> bool {
        self.deleted.as_ref().is_none_or(|deleted| !deleted.rows().contains(row))
    }

    /// From disk, one row group at a time and in order.
    pub(crate) fn live_batches(&self) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        let (deleted, mut next_row) = (self.deleted.clone(), 0);
        self.segment.batches().map(move |batch| {
            let (batch, first_row) = (batch?, next_row);
            next_row += batch.num_rows() as u32;
            match &deleted {
                Some(deleted) => deleted.remove_from(first_row, &batch),
                None => Ok(batch),
            }
        })
    }

    fn digest(&self) -> u64 {
        mix(mix(self.segment.serial) ^ self.deleted.as_ref().map_or(0, |deleted| deleted.digest()))
    }
}

impl Hits {
    fn digest(&self) -> u64 {
        let add = |digest, (target, rows): &(SegmentId, RoaringBitmap)| {
            mix(mix(digest ^ target.0 as u64) ^ rows.len())
        };
        self.targets.iter().fold(mix(self.change.0 as u64), add)
    }
}

impl Contents {
    /// Those that are not deleted.
    pub fn rows(&self) -> u64 {
        self.top().map_or(0, |layer| layer.rows)
    }

    /// As Arrow in memory.
    pub fn bytes(&self) -> u64 {
        self.top().map_or(0, |layer| layer.bytes)
    }

    /// `segments` only add rows.
    pub(crate) fn with(&self, segments: impl Iterator<Item = Arc<Segment>>) -> Contents {
        self.under(segments.map(|segment| Part::new(segment, None)).collect(), Vec::new())
    }

    /// The rows of just these parts, for a scan. It proves nothing about any head.
    pub fn of(parts: impl IntoIterator<Item = Part>) -> Contents {
        Contents::default().under(parts.into_iter().collect(), Vec::new())
    }

    pub(crate) fn derived(parts: Vec<Part>, hits: Vec<Arc<Hits>>) -> Contents {
        Contents::default().under(parts.into(), hits)
    }

    fn under(&self, parts: SmallVec<[Part; 2]>, hits: Vec<Arc<Hits>>) -> Contents {
        let rows = self.rows() + parts.iter().map(Part::live_rows).sum::<u64>();
        let bytes = self.bytes() + parts.iter().map(|part| part.segment.arrow_bytes).sum::<u64>();
        let digests = parts.iter().map(Part::digest).chain(hits.iter().map(|hits| hits.digest()));
        let digest = digests.fold(self.top().map_or(0, |layer| layer.digest), u64::wrapping_add);
        Contents(Some(Arc::new(Layer { parts, below: self.clone(), rows, bytes, digest, hits: hits.into() })))
    }

    /// Names the inputs of a derivation of `segments` on top of these contents, down to which copy of a segment it is.
    pub(crate) fn basis(&self, segments: &[Arc<Segment>]) -> u64 {
        let digest = self.top().map_or(0, |layer| layer.digest);
        segments.iter().fold(digest, |basis, segment| mix(mix(basis) ^ segment.serial))
    }

    pub(crate) fn hits(&self) -> impl Iterator<Item = &Arc<Hits>> {
        std::iter::successors(self.top(), |layer| layer.below.top()).flat_map(|layer| &layer.hits)
    }

    /// Its top layer, and the count of references that lies just before it.
    pub(crate) fn prefetch(&self) {
        if let Some(layer) = self.top() {
            prefetch_line(std::ptr::from_ref(layer).cast::<u8>().wrapping_sub(size_of::<[usize; 2]>()));
            prefetch(layer);
        }
    }

    pub(crate) fn top(&self) -> Option<&Layer> {
        self.0.as_deref()
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        std::iter::successors(self.top(), |layer| layer.below.top()).flat_map(|layer| &layer.parts)
    }

    pub(crate) fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.parts().map(|part| &part.segment)
    }
}

impl Drop for Layer {
    /// In a loop, because a long chain would overflow the stack.
    fn drop(&mut self) {
        while let Some(mut layer) = self.below.0.take().and_then(Arc::into_inner) {
            self.below = std::mem::take(&mut layer.below);
        }
    }
}
