//! What a scan skips for an OR: the files and row groups that lie outside every one of its arms, and the rows that the
//! indexes of all its arms rule out.

use std::sync::Arc;

use berth_types::{ColumnType, KeySet, Test};

use crate::zone::Zone;

/// A wanted row meets all the terms of at least one arm.
pub(super) struct Either {
    pub arms: Vec<Vec<Term>>,
}

pub(super) struct Term {
    pub column: usize,
    zone: Zone,
    pub keys: Option<Arc<KeySet>>,
}

impl Either {
    /// `zone_of` gives a column's zone in some rows, if that is known.
    pub fn may_match(&self, zone_of: impl Fn(usize) -> Option<Zone>) -> bool {
        let overlaps = |term: &Term| zone_of(term.column).is_none_or(|zone| zone.overlaps(&term.zone));
        self.arms.iter().any(|arm| arm.iter().all(overlaps))
    }
}

impl Term {
    pub fn of((column, kind): (usize, ColumnType), test: &Test) -> Option<Term> {
        let (zone, keys) = match test {
            Test::Among(keys) if kind == ColumnType::Text => (Zone::ALL, Some(keys.clone())),
            Test::Among(keys) => ((keys.least()..=keys.greatest()).into(), Some(keys.clone())),
            Test::Between(range) => (range.clone().into(), None),
            _ => return None,
        };
        Some(Term { column, zone, keys })
    }
}
