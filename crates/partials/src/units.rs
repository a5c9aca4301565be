//! Divides a bucket's parts into units, and what is left over.
//!
//! Units are formed in order of time over all of the bucket, whatever the window. So they stay the same when the
//! window slides, and a new part changes only the last.

use berth_storage::{Contents, Overlap, Part};
use berth_types::{Bucket, ColumnRange};

use crate::key::Key;

/// Parts so many times smaller than the least unit are the tail, which the next commits will merge into others.
const UNIT_OVER_TAIL: u64 = 8;
/// A section is at least this many times the least unit, since it is there only to spare rows after a delete.
const SECTION_OVER_UNIT: u64 = 4;

pub struct Unit {
    /// Only those that the window overlaps.
    pub parts: Vec<Part>,
    pub rows: u64,
    pub is_edge: bool,
    pub slot: Key,
}

/// The parts of one bucket that the window overlaps, each in exactly one place.
#[derive(Default)]
pub struct Division {
    pub units: Vec<Unit>,
    pub rest: Vec<Part>,
}

pub struct Divider<'a> {
    pub sub_plan: Key,
    pub unit_rows_min: u64,
    pub window: Option<&'a ColumnRange>,
}

impl Divider<'_> {
    /// A unit ends once it has `unit_rows`.
    pub fn divide(&self, bucket: Bucket, contents: &Contents, unit_rows: u64) -> Division {
        let mut division = Division::default();
        let (mut large, tail): (Vec<_>, Vec<_>) = contents
            .for_scans()
            .parts()
            .partition(|part| part.stored_rows() >= self.unit_rows_min / UNIT_OVER_TAIL);
        division.rest.extend(tail.into_iter().filter(|part| self.cuts(part).is_some()).cloned());
        large.sort_by_cached_key(|part| {
            (self.window.map(|window| part.least(window.column)), part.stored_name())
        });

        let section_rows = unit_rows.max(SECTION_OVER_UNIT * self.unit_rows_min);
        let is_divided = |part: &Part| part.section_count(section_rows) > 1;
        let (divided, large): (Vec<_>, Vec<_>) = large.into_iter().partition(|part| is_divided(part));
        let (mut start, mut rows) = (0, 0);
        for (index, part) in large.iter().enumerate() {
            rows += part.stored_rows();
            if rows >= unit_rows || index + 1 == large.len() {
                match self.unit(bucket, &large[start..=index]) {
                    Some(unit) if rows >= self.unit_rows_min => division.units.push(unit),
                    Some(unit) => division.rest.extend(unit.parts),
                    None => {}
                }
                (start, rows) = (index + 1, 0);
            }
        }
        let sections = divided.into_iter().filter(|part| self.cuts(part).is_some());
        for section in sections.flat_map(|part| part.sections(section_rows)) {
            division.units.extend(self.unit(bucket, &[&section]));
        }
        division
    }

    fn unit(&self, bucket: Bucket, neighbours: &[&Part]) -> Option<Unit> {
        let (mut parts, mut low_cuts, mut high_cuts) = (Vec::new(), false, false);
        for (part, (low, high)) in neighbours.iter().filter_map(|part| Some((*part, self.cuts(part)?))) {
            parts.push(part.clone());
            (low_cuts, high_cuts) = (low_cuts || low, high_cuts || high);
        }
        (!parts.is_empty()).then(|| {
            let ends = self
                .window
                .map(|window| (low_cuts.then_some(&window.low), high_cuts.then_some(&window.high)));
            let segments: Vec<_> = parts.iter().map(|part| part.stored_name()).collect();
            Unit {
                slot: Key::of(&("slot", self.sub_plan, bucket, segments, ends)),
                rows: parts.iter().map(Part::stored_rows).sum(),
                is_edge: low_cuts || high_cuts || parts.len() < neighbours.len(),
                parts,
            }
        })
    }

    /// Whether the window's low and high ends cut `part`. `None` if it lies outside.
    fn cuts(&self, part: &Part) -> Option<(bool, bool)> {
        match self.window.map(|window| part.overlap(window)) {
            Some(Overlap::None) => None,
            Some(Overlap::Some { low_cuts, high_cuts }) => Some((low_cuts, high_cuts)),
            None => Some((false, false)),
        }
    }
}

impl Unit {
    /// `others` names the rows of the sub-plan's other inputs.
    pub fn version(&self, others: Key) -> Key {
        Key::of(&(self.slot, self.parts.iter().map(Part::name).collect::<Vec<_>>(), others))
    }
}
