//! One bucket at one head.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use berth_types::SegmentId;
use berth_types::hash::mix;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use serde::Serialize;
use smallvec::SmallVec;

use crate::budget::{Budget, Charge};
use crate::deleted::Deleted;
use crate::prefetch::{prefetch, prefetch_count};
use crate::stored::Segment;
use crate::zone::Zone;

/// See [`Part::is_large`].
pub(crate) const LARGE_BYTES: u64 = 1 << 20;

static NEXT_SERIAL: AtomicU64 = AtomicU64::new(1);

/// The rows of one bucket at one head. It exists only if every link down to the empty head does, with all
/// their segments, so having one proves that it is complete. The segments stay readable while it lives,
/// whatever is compacted or collected meanwhile.
#[derive(Clone, Default)]
pub struct Contents {
    top: Option<Arc<Layer>>,
    /// Not in the layer, where adding up those of thousands of buckets would miss the cache for each.
    rows: u64,
    /// The same rows in fewer parts: see [`crate::memtable`].
    pub(crate) for_scans: Option<Arc<Contents>>,
}

/// What one link adds. That of a link which deletes rows has all the parts, with their new bitmaps, and nothing below.
pub(crate) struct Layer {
    pub parts: SmallVec<[Part; 2]>,
    pub below: Contents,
    bytes: u64,
    serial: u64,
    /// Of all its parts with their bitmaps, and its traces.
    digest: u64,
    /// So many of its first parts are sealed files whose rows skew splits divide by position.
    positional_files: u32,
    /// It was derived, or one below it was.
    is_derived: bool,
    traces: Option<Box<(Traces, Charge)>>,
}

/// Names contents, down to which copy of a segment each part is, and outlasts them.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Digest(u64);

impl Digest {
    /// Names the inputs of a derivation of `segments` on top of those contents.
    pub fn basis(self, segments: &[Arc<Segment>]) -> u64 {
        segments.iter().fold(self.0, |basis, segment| mix(mix(basis) ^ segment.serial))
    }

    /// That of [`Contents::with`].
    pub fn with(self, segments: &[Arc<Segment>]) -> Digest {
        let parts = segments.iter().map(|segment| Part::new(segment.clone(), None).digest());
        Digest(parts.fold(self.0, u64::wrapping_add))
    }
}

/// What deletes leave besides bitmaps. No scan looks at it.
#[derive(Clone, Default)]
pub(crate) struct Traces {
    pub hits: Vec<Arc<Hits>>,
    /// Tombstones with versions, oldest first. They are kept so that a late upsert does not bring its row back.
    pub markers: Vec<Arc<Segment>>,
}

/// Which rows of a change have deleted a row, by the segment that this was in. A merge makes its tombstones of them.
pub(crate) struct Hits {
    pub change: SegmentId,
    pub targets: Vec<(SegmentId, RoaringBitmap)>,
    digest: u64,
}

/// A segment, with copies of what a scan needs to know before it touches it.
#[derive(Clone)]
pub struct Part {
    pub(crate) sort_zone: Zone,
    pub(crate) rows: u32,
    pub(crate) groups: u32,
    /// The column whose zone that is, or else the greatest number.
    pub(crate) sorted_by: u16,
    pub(crate) is_large: bool,
    /// Whole in a bucket's own contents. See [`Part::sections`].
    pub(crate) section: Section,
    pub(crate) segment: Arc<Segment>,
    pub(crate) deleted: Option<Arc<Deleted>>,
}

/// One of so many runs of a segment's row groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(crate) struct Section {
    pub index: u16,
    pub count: u16,
}

impl Section {
    pub const WHOLE: Section = Section { index: 0, count: 1 };
}

impl Part {
    pub(crate) fn new(segment: Arc<Segment>, deleted: Option<Deleted>) -> Part {
        Part {
            sort_zone: segment.sort_zone(),
            rows: segment.rows as u32,
            groups: segment.group_count,
            sorted_by: segment
                .shape
                .sort_by
                .first()
                .and_then(|column| u16::try_from(*column).ok())
                .unwrap_or(u16::MAX),
            is_large: segment.arrow_bytes >= LARGE_BYTES,
            section: Section::WHOLE,
            segment,
            deleted: deleted.map(Arc::new),
        }
    }

    pub fn live_rows(&self) -> u64 {
        let (rows, is_whole) = (self.row_range(), self.section == Section::WHOLE);
        rows.len() as u64 - self.deleted.as_ref().map_or(0, |deleted| deleted.count_in(rows, is_whole))
    }

    /// Those of its segment that it has.
    #[inline]
    pub(crate) fn group_range(&self) -> Range<usize> {
        let (Section { index, count }, groups) = (self.section, self.groups as usize);
        let start = |index: u16| groups * usize::from(index) / usize::from(count);
        if count == 1 { 0..groups } else { start(index)..start(index + 1) }
    }

    #[inline]
    pub fn row_range(&self) -> Range<u32> {
        if self.section == Section::WHOLE {
            return 0..self.rows;
        }
        let groups = self.group_range();
        let (first, last) = (self.segment.group(groups.start), self.segment.group(groups.end - 1));
        first.first_row as u32..(last.first_row + last.rows) as u32
    }

    #[inline]
    pub(crate) fn bitmap_files(&self) -> &[Arc<Segment>] {
        self.deleted.as_ref().map_or(&[], |deleted| deleted.files())
    }

    /// What a derivation looks at in every part.
    fn prefetch_to_derive(&self) {
        prefetch_count(&*self.segment);
        self.segment.prefetch_outline();
        if let Some(deleted) = self.deleted.as_deref() {
            prefetch_count(deleted);
            prefetch(deleted);
        }
    }

    fn digest(&self) -> u64 {
        let copies =
            self.bitmap_files().iter().fold(mix(self.segment.serial), |all, it| mix(all ^ it.serial));
        mix(copies ^ self.deleted.as_ref().map_or(0, |deleted| deleted.digest()))
    }
}

impl Hits {
    pub fn new(change: SegmentId, targets: Vec<(SegmentId, RoaringBitmap)>) -> Hits {
        let add = |digest, (target, rows): &(SegmentId, RoaringBitmap)| {
            mix(mix(digest ^ target.0 as u64) ^ rows.len())
        };
        Hits { change, digest: targets.iter().fold(mix(change.0 as u64), add), targets }
    }
}

impl Traces {
    fn digests(&self) -> impl Iterator<Item = u64> {
        self.hits.iter().map(|hits| hits.digest).chain(self.markers.iter().map(|it| mix(!it.serial)))
    }
}

impl Contents {
    /// Those that are not deleted.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// As Arrow in memory.
    pub fn bytes(&self) -> u64 {
        self.top().map_or(0, |layer| layer.bytes)
    }

    /// While the process runs, contents have the same one only if they have the same parts in the same order.
    pub fn serial(&self) -> u64 {
        self.top().map_or(0, |layer| layer.serial)
    }

    /// `segments` only add rows.
    pub(crate) fn with(&self, segments: impl Iterator<Item = Arc<Segment>>) -> Contents {
        self.under(segments.map(|segment| Part::new(segment, None)).collect(), None)
    }

    /// The rows of just these parts, for a scan. It proves nothing about any head.
    pub fn of(parts: impl IntoIterator<Item = Part>) -> Contents {
        Contents::default().under(parts.into_iter().collect(), None)
    }

    /// What it shares with no other contents is charged to `budget`.
    pub(crate) fn derived(mut parts: Vec<Part>, traces: Traces, budget: &Budget) -> Contents {
        parts.shrink_to_fit();
        let bitmaps = parts.iter().flat_map(|part| &part.deleted).filter(|it| Arc::strong_count(it) == 1);
        let bytes = size_of_val(&parts[..])
            + bitmaps.map(|deleted| deleted.own_bytes()).sum::<usize>()
            + (traces.hits.capacity() + traces.markers.capacity()) * size_of::<usize>();
        Contents::default().under(parts.into(), Some(Box::new((traces, budget.charge(bytes)))))
    }

    /// Contents that were derived again take the name that later heads know them by.
    pub(crate) fn named(mut self, digest: Digest) -> Contents {
        self.top.as_mut().and_then(Arc::get_mut).expect("it is new").digest = digest.0;
        self
    }

    pub(crate) fn is_derived(&self) -> bool {
        self.top().is_some_and(|layer| layer.is_derived)
    }

    fn under(&self, parts: SmallVec<[Part; 2]>, traces: Option<Box<(Traces, Charge)>>) -> Contents {
        let rows = self.rows() + parts.iter().map(Part::live_rows).sum::<u64>();
        let bytes = self.bytes()
            + parts.iter().map(|part| part.segment.arrow_bytes / u64::from(part.section.count)).sum::<u64>();
        let digests =
            parts.iter().map(Part::digest).chain(traces.iter().flat_map(|traces| traces.0.digests()));
        let digest = digests.fold(self.digest().0, u64::wrapping_add);
        let is_derived = traces.is_some() || self.is_derived();
        let below = Contents { top: self.top.clone(), rows: self.rows, for_scans: None };
        let serial = NEXT_SERIAL.fetch_add(1, Relaxed);
        let top = Some(Arc::new(Layer {
            parts,
            below,
            bytes,
            serial,
            digest,
            is_derived,
            traces,
            positional_files: 0,
        }));
        Contents { top, rows, for_scans: None }
    }

    /// For a scan. It shares the layers that have nothing to replace, and so a seal's list of files.
    pub(crate) fn replacing(
        &self,
        is_old: impl Fn(&Part) -> bool,
        new: impl Iterator<Item = Part>,
    ) -> Contents {
        let layers = Vec::from_iter(std::iter::successors(self.top(), |layer| layer.below.top()));
        let Some(lowest) = layers.iter().rposition(|layer| layer.parts.iter().any(&is_old)) else {
            return self.under(new.collect(), None);
        };
        let kept = layers[..=lowest].iter().flat_map(|layer| &layer.parts).filter(|part| !is_old(part));
        layers[lowest].below.under(kept.cloned().chain(new).collect(), None)
    }

    #[inline]
    pub fn for_scans(&self) -> &Contents {
        self.for_scans.as_deref().unwrap_or(self)
    }

    /// The same rows for a scan, whose skew splits are to divide these `files` by position.
    pub(crate) fn with_positional_files(&self, files: &[SegmentId]) -> Contents {
        let places: FxHashMap<_, _> = files.iter().zip(0..).collect();
        let place = |part: &Part| places.get(&part.segment.label.id).copied().unwrap_or(usize::MAX);
        // A replica may still list a file that has no row left, which would shift the turns of the others.
        let mut parts = Vec::from_iter(self.for_scans().parts().filter(|it| it.live_rows() > 0).cloned());
        parts.sort_by_cached_key(place);
        let count = parts.partition_point(|part| place(part) < usize::MAX);
        let mut contents = Contents::of(parts);
        contents.top.as_mut().and_then(Arc::get_mut).expect("it is new").positional_files = count as u32;
        contents
    }

    /// The first of [`Contents::parts`].
    pub fn positional_files(&self) -> &[Part] {
        self.top().map_or(&[], |layer| &layer.parts[..layer.positional_files as usize])
    }

    /// In the order of their links.
    pub(crate) fn parts_oldest_first(&self) -> Vec<Part> {
        let layers = Vec::from_iter(std::iter::successors(self.top(), |layer| layer.below.top()));
        // Counting a reference waits for all misses of the processor's cache before it, so those go first, together.
        self.parts().for_each(Part::prefetch_to_derive);
        let mut parts = Vec::with_capacity(layers.iter().map(|layer| layer.parts.len()).sum::<usize>() + 1);
        layers.iter().rev().for_each(|layer| parts.extend_from_slice(&layer.parts));
        parts.iter().for_each(|part| part.segment.prefetch_dates());
        parts
    }

    pub(crate) fn digest(&self) -> Digest {
        Digest(self.top().map_or(0, |layer| layer.digest))
    }

    /// Only a layer that has nothing below has any.
    pub(crate) fn traces(&self) -> Option<&Traces> {
        std::iter::successors(self.top(), |layer| layer.below.top())
            .last()?
            .traces
            .as_deref()
            .map(|(it, _)| it)
    }

    /// Whether none of its segments has been found damaged.
    pub(crate) fn is_sound(&self) -> bool {
        let markers = self.traces().into_iter().flat_map(|traces| &traces.markers);
        self.segments()
            .chain(markers)
            .chain(self.parts().flat_map(Part::bitmap_files))
            .all(|segment| segment.is_sound())
    }

    /// Its top layer, and the count of references to that.
    pub(crate) fn prefetch(&self) {
        if let Some(layer) = self.top() {
            prefetch_count(layer);
            prefetch(layer);
        }
    }

    pub(crate) fn top(&self) -> Option<&Layer> {
        self.top.as_deref()
    }

    /// From the top down.
    pub(crate) fn layers(&self) -> impl Iterator<Item = &Arc<Layer>> {
        std::iter::successors(self.top.as_ref(), |layer| layer.below.top.as_ref())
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
        while let Some(mut layer) = self.below.top.take().and_then(Arc::into_inner) {
            self.below = std::mem::take(&mut layer.below);
        }
    }
}
