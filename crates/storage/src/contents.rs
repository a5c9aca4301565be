//! One bucket at one head.

use std::sync::Arc;

use smallvec::SmallVec;

use crate::prefetch::{prefetch, prefetch_line};
use crate::stored::Segment;
use crate::zone::Zone;

/// The rows of one bucket at one head. It exists only if every link down to the empty head does, with all
/// their segments, so having one proves that it is complete. The segments stay readable while it lives,
/// whatever is compacted or collected meanwhile.
#[derive(Clone, Default)]
pub struct Contents(Option<Arc<Layer>>);

/// What one link adds.
pub(crate) struct Layer {
    pub parts: SmallVec<[Part; 2]>,
    pub below: Contents,
    rows: u64,
    bytes: u64,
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
}

impl Contents {
    pub fn rows(&self) -> u64 {
        self.top().map_or(0, |layer| layer.rows)
    }

    /// As Arrow in memory.
    pub fn bytes(&self) -> u64 {
        self.top().map_or(0, |layer| layer.bytes)
    }

    pub(crate) fn with(&self, segments: impl Iterator<Item = Arc<Segment>>) -> Contents {
        let parts: SmallVec<[Part; 2]> = segments
            .map(|segment| Part {
                sort_zone: segment.sort_zone(),
                rows: segment.rows as u32,
                groups: segment.group_count,
                sorted_by: segment.shape.sort_by.first().map(|column| *column as u32),
                segment,
            })
            .collect();
        let rows = self.rows() + parts.iter().map(|part| part.segment.rows).sum::<u64>();
        let bytes = self.bytes() + parts.iter().map(|part| part.segment.arrow_bytes).sum::<u64>();
        Contents(Some(Arc::new(Layer { parts, below: self.clone(), rows, bytes })))
    }

    /// The rows of just these parts, for a scan. It proves nothing about any head.
    pub fn of(parts: impl IntoIterator<Item = Part>) -> Contents {
        let parts: SmallVec<[Part; 2]> = parts.into_iter().collect();
        let rows = parts.iter().map(|part| part.segment.rows).sum();
        let bytes = parts.iter().map(|part| part.segment.arrow_bytes).sum();
        Contents(Some(Arc::new(Layer { parts, below: Contents::default(), rows, bytes })))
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
