//! The ranges of a part's values, for those who group parts by time or match them by key.

use std::ops::RangeInclusive;

use berth_types::ColumnRange;
use serde::{Deserialize, Serialize};

use crate::Part;
use crate::zone::Zone;

/// Bounds on the values that are not NULL, as they are stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub least: i128,
    pub greatest: i128,
}

impl From<Zone> for Span {
    fn from(Zone { least, greatest }: Zone) -> Span {
        Span { least, greatest }
    }
}

impl Span {
    pub const ALL: Span = Span { least: i128::MIN, greatest: i128::MAX };
    pub const NONE: Span = Span { least: i128::MAX, greatest: i128::MIN };

    /// Exactly its values, if they are numbers or times.
    pub fn around(range: &ColumnRange) -> Span {
        Zone::around(range).into()
    }

    pub fn width(&self) -> u128 {
        self.greatest.max(self.least).abs_diff(self.least)
    }

    pub fn overlaps(&self, other: &Span) -> bool {
        self.zone().overlaps(&other.zone())
    }

    pub fn join(self, other: Span) -> Span {
        self.zone().join(other.zone()).into()
    }

    /// For a column of integers.
    pub fn integers(&self) -> RangeInclusive<i64> {
        let fitted = |end: i128| end.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        fitted(self.least)..=fitted(self.greatest)
    }

    fn zone(&self) -> Zone {
        Zone { least: self.least, greatest: self.greatest }
    }
}

impl Part {
    /// Of a column, or else of the first that it is sorted by. It reads nothing, and so may be far too wide.
    pub fn known_span(&self, column: Option<usize>) -> Span {
        column.map_or(self.sort_zone, |column| self.known_zone(column)).into()
    }

    /// Of a column of integers in its whole segment. Blocks.
    pub fn read_span(&self, column: usize) -> Span {
        let segment = &self.segment;
        let joined = || {
            segment.shape.kinds.get(column).filter(|kind| kind.arrow().is_integer())?;
            let with =
                |all: Zone, group| Some(all.join(segment.directory(group).ok()?.chunks.get(column)?.zone));
            (0..self.groups as usize).try_fold(Zone::NONE, with)
        };
        joined().unwrap_or(Zone::ALL).into()
    }
}
