//! What is known of a [`Part`] without reading it, for those who keep something that they derived from its rows.
//!
//! One deleted row outdates all that was derived from its part. So a large part is divided into *sections*, which are
//! runs of its row groups, and which are named and scanned as parts are.
//!
//! ```text
//! row groups   0 1 2 │ 3 4 5 │ 6 7 8 │ 9 10 11
//! deleted                                  x       only the last section has a new name
//! ```

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{ReplicaKey, Scan, SegmentId};
use roaring::RoaringBitmap;
use serde::Serialize;

use crate::Part;
use crate::contents::Section;
use crate::deleted::Deleted;
use crate::zone::Zone;

/// What is derived from a part's sections grows with their number, and so does the time to read it. Manifests count
/// deleted rows between the [edges](Part::section_edges) of sections, so other edges would be a new format.
const SECTIONS_MAX: u64 = 8;

/// Two parts of one bucket have the same name only if they give the same rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub struct PartName {
    pub stored: StoredName,
    /// A digest of the positions of its deleted rows, or zero if it has none.
    pub deleted: u64,
}

/// Names a part's rows with those that are deleted, and their order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct StoredName {
    pub(crate) segment: SegmentId,
    /// Of the segment's bytes: a copy of a merged one that replaces it may have the rows in another order.
    pub(crate) checksum: u32,
    pub(crate) section: Section,
}

impl Part {
    pub(crate) fn bucket(&self) -> berth_types::Bucket {
        self.segment.label.key.bucket
    }

    pub fn name(&self) -> PartName {
        let deleted = self.deleted.as_ref().map_or(0, |deleted| match self.section {
            Section::WHOLE => deleted.digest(),
            _ => deleted.digest_of_section(self.row_range()),
        });
        PartName { stored: self.stored_name(), deleted }
    }

    pub fn stored_name(&self) -> StoredName {
        // Every field is listed, so that whoever adds one has to say whether it changes the rows.
        let Part {
            sort_zone: _,
            rows: _,
            groups: _,
            sorted_by: _,
            is_large: _,
            deleted: _,
            segment,
            section,
        } = self;
        StoredName { segment: segment.label.id, checksum: segment.digest, section: *section }
    }

    /// With those that have been deleted.
    #[inline]
    pub fn stored_rows(&self) -> u64 {
        self.row_range().len() as u64
    }

    /// How many sections of about `rows_min` or more it has room for. One is the part itself.
    pub fn section_count(&self, rows_min: u64) -> u16 {
        (u64::from(self.rows) / rows_min).min(self.groups.into()).clamp(1, SECTIONS_MAX) as u16
    }

    /// They have each of its rows once. It never waits for the disk, so a file that has not been read yet stays whole.
    pub fn sections(&self, rows_min: u64) -> impl Iterator<Item = Part> {
        assert_eq!(self.section, Section::WHOLE, "a section is not divided again");
        let count = Some(self.section_count(rows_min)).filter(|n| *n > 1 && self.segment.is_listed());
        (0..count.unwrap_or(1)).map(move |index| {
            let Some(count) = count else { return self.clone() };
            let part = Part { section: Section { index, count }, ..self.clone() };
            let zones = part.group_range().map(|group| self.segment.group(group).sort_zone);
            Part { sort_zone: zones.fold(Zone::NONE, Zone::join), ..part }
        })
    }

    /// Ascending: the rows after which a section of any size ends. Its segment is listed.
    pub(crate) fn section_edges(&self) -> BTreeSet<u32> {
        let all = (1..=self.section_count(1))
            .flat_map(|count| (0..count).map(move |index| Section { index, count }));
        all.map(|section| Part { section, ..self.clone() }.row_range().end).collect()
    }

    pub fn replica(&self) -> ReplicaKey {
        self.segment.label.key
    }

    /// Seals keep replacing a smaller one, to take newer rows in.
    pub fn is_large(&self) -> bool {
        self.is_large
    }

    /// Whether its list of row groups is in memory.
    pub fn is_listed(&self) -> bool {
        self.segment.is_listed()
    }

    /// Reads that list, and says whether it could. Blocks.
    pub fn list(&self) -> bool {
        self.segment.groups().is_ok()
    }

    /// Whether finding which rows are deleted may wait for the disk.
    pub fn has_stored_deletes(&self) -> bool {
        !self.bitmap_files().is_empty()
    }

    /// For a scan of it as it was when just `rows` were deleted.
    pub fn with_deleted(&self, rows: RoaringBitmap) -> Part {
        Part { deleted: Some(Arc::new(rows.into())), ..self.clone() }
    }

    /// For a scan of just these of its `rows`, deleted or not, which visits no row group that has none.
    pub fn only(&self, rows: RoaringBitmap) -> Vec<Part> {
        let part = Part { deleted: Some(Arc::new(Deleted::all_but(rows))), ..self.clone() };
        let Some(count) = u16::try_from(self.groups).ok().filter(|count| *count > 1 && self.is_listed())
        else {
            return vec![part];
        };
        let each = self
            .group_range()
            .map(|index| Part { section: Section { index: index as u16, count }, ..part.clone() });
        each.filter(|group| group.live_rows() > 0).collect()
    }

    /// False only if `scan` reads none of its rows.
    pub fn may_match(&self, scan: &Scan) -> bool {
        let mut on_sort_column = scan.ranges.iter().filter(|range| self.is_sorted_by(range.column));
        on_sort_column.all(|range| self.sort_zone.overlaps(&Zone::around(range)))
    }

    #[inline]
    pub(crate) fn is_sorted_by(&self, column: usize) -> bool {
        usize::from(self.sorted_by) == column
    }

    pub(crate) fn known_zone(&self, column: usize) -> Zone {
        if self.is_sorted_by(column) { self.sort_zone } else { self.segment.known_zone(column) }
    }
}
