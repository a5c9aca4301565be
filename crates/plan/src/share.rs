//! The part of a fragment's partitioned input that one instance reads.

use serde::{Deserialize, Serialize};

/// A bucket or a hash partition, whichever the fragment is partitioned by.
pub type Unit = u32;

/// What one instance reads: whole units, and pieces of large ones. A fragment that is not partitioned has the
/// empty share.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// Ascending.
    pub whole: Vec<Unit>,
    pub pieces: Vec<Piece>,
}

/// The rows of `unit` that the fragment's [`Split`](crate::Split) deals to number `index` out of `of`.
/// Values alone decide it, so that every replica cuts alike.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Piece {
    pub unit: Unit,
    pub index: u16,
    pub of: u16,
}

impl Share {
    pub fn of(whole: impl IntoIterator<Item = Unit>) -> Share {
        Share { whole: whole.into_iter().collect(), pieces: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.whole.is_empty() && self.pieces.is_empty()
    }

    /// Every unit that it reads any of, ascending and once each.
    pub fn units(&self) -> Vec<Unit> {
        let mut units = self.whole.clone();
        if !self.pieces.is_empty() {
            units.extend(self.pieces.iter().map(|piece| piece.unit));
            units.sort_unstable();
            units.dedup();
        }
        units
    }
}
