//! What a scan leaves unread for a top N above it. It begins with the rows that are likeliest to get in, so that the
//! [cutoff](Cutoff) narrows at once, and then skips files and row groups by their zones.

use std::cmp::Reverse;
use std::sync::Arc;

use berth_types::{ColumnType, Cutoff};

use crate::Part;
use crate::check::zone_of;
use crate::zone::Zone;

/// A smaller part is not worth a cache miss, or a place in an order.
const PART_ROWS_MIN: u64 = 2048;

pub(super) struct Top {
    pub column: usize,
    kind: ColumnType,
    cutoff: Arc<Cutoff>,
    /// Whether the scan may give a NULL that gets in.
    takes_nulls: bool,
}

impl Top {
    pub fn new((column, kind): (usize, ColumnType), cutoff: Arc<Cutoff>, may_give_nulls: bool) -> Top {
        Top { column, kind, takes_nulls: may_give_nulls && cutoff.nulls_first, cutoff }
    }

    pub fn is_narrowed(&self) -> bool {
        self.cutoff.range().is_some()
    }

    /// Whether none of some rows can get in any more.
    pub fn cuts_off(&self, zone: &Zone, may_have_nulls: bool) -> bool {
        !(may_have_nulls && self.takes_nulls)
            && self.is_narrowed()
            && !zone_of(&self.cutoff, self.kind).overlaps(zone)
    }

    pub fn cuts_off_part(&self, part: &Part) -> bool {
        self.zone_in(part).is_some_and(|zone| self.cuts_off(&zone, true))
    }

    /// NULLs are sorted last, so a row group has none if the next one has any value. Floats' zones do not tell.
    pub fn cuts_off_group(&self, part: &Part, group: usize) -> bool {
        let zone = |group: usize| part.segment.group(group).sort_zone;
        let is_before_nulls =
            || Zone::ranks(self.kind) && group + 1 < part.groups as usize && zone(group + 1) != Zone::NONE;
        part.is_sorted_by(self.column) && self.cuts_off(&zone(group), !is_before_nulls())
    }

    pub fn reads_backwards(&self, part: &Part) -> bool {
        self.cutoff.is_descending && part.is_sorted_by(self.column)
    }

    /// The best first, each with the row groups of all the parts that were before it. None if that would not help.
    pub fn order<'a>(
        &self,
        parts: impl Iterator<Item = &'a Part>,
        mean_rows: u64,
    ) -> Option<Vec<(&'a Part, usize)>> {
        let mut groups = 0;
        let counted = |part: &'a Part| {
            groups += part.groups as usize;
            (part, groups - part.groups as usize)
        };
        let mut parts = (mean_rows >= PART_ROWS_MIN).then(|| Vec::from_iter(parts.map(counted)))?;
        let zone = |part: &Part| self.zone_in(part).unwrap_or(Zone::ALL);
        match self.cutoff.is_descending {
            true => parts.sort_by_cached_key(|(part, _)| Reverse(zone(part).greatest)),
            false => parts.sort_by_cached_key(|(part, _)| zone(part).least),
        }
        Some(parts)
    }

    fn zone_in(&self, part: &Part) -> Option<Zone> {
        match part.is_sorted_by(self.column) {
            true => Some(part.sort_zone),
            false => (u64::from(part.rows) >= PART_ROWS_MIN).then(|| part.segment.date_zone(self.column))?,
        }
    }
}
