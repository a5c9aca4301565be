//! The positions that led to a snapshot while the catalog was [shared](crate::sharing), which tell an old copy from a fork.
//!
//! It may have gaps, since the other build leaves it out of its checkpoints. What it lacks is not proved.

use std::sync::Arc;

use berth_keepers::Position;
use berth_types::Version;
use serde::{Deserialize, Serialize};

const RUN_LENGTH_MAX: usize = 512;
/// A megabyte in each checkpoint.
const RUNS_MAX: usize = 256;

/// Oldest first.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage(Arc<Vec<Arc<Run>>>);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Run {
    first: Version,
    nonces: Vec<u64>,
}

impl Run {
    fn end(&self) -> u64 {
        self.first.0 + self.nonces.len() as u64
    }
}

impl Lineage {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, Position { version, nonce }: Position) {
        let runs = Arc::make_mut(&mut self.0);
        match runs.last_mut().filter(|run| run.end() == version.0 && run.nonces.len() < RUN_LENGTH_MAX) {
            Some(run) => Arc::make_mut(run).nonces.push(nonce),
            None => runs.push(Arc::new(Run { first: version, nonces: vec![nonce] })),
        }
        runs.drain(..runs.len().saturating_sub(RUNS_MAX));
    }

    /// Empties it once as many versions have followed as it can hold.
    pub fn expire(&mut self, now: Version) {
        if self.0.last().is_some_and(|run| run.end() + ((RUNS_MAX * RUN_LENGTH_MAX) as u64) < now.0) {
            *self = Lineage::default();
        }
    }

    pub fn contains(&self, at: Position) -> bool {
        let run = self.0[..self.0.partition_point(|run| run.first <= at.version)].last();
        run.is_some_and(|run| run.nonces.get((at.version.0 - run.first.0) as usize) == Some(&at.nonce))
    }

    pub fn newest_first(&self) -> impl Iterator<Item = Position> {
        self.0.iter().rev().flat_map(|run| {
            let nonces = run.nonces.iter().enumerate().rev();
            nonces.map(|(nth, &nonce)| Position { version: Version(run.first.0 + nth as u64), nonce })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_the_last_positions_that_it_was_given_and_no_others() {
        let at = |version| Position { version: Version(version), nonce: version * 7 };
        let mut lineage = Lineage::default();
        (0..200_000).chain(300_000..300_010).for_each(|version| lineage.push(at(version)));
        let known = [0, 70_000, 199_999, 200_000, 300_009, 300_010].map(|it| lineage.contains(at(it)));
        assert_eq!(known, [false, true, true, false, true, false]);
        assert!(!lineage.contains(Position { nonce: 1, ..at(199_999) }));
        assert_eq!(lineage.newest_first().nth(10), Some(at(199_999)));
        lineage.expire(Version(400_000));
        assert!(!lineage.is_empty());
        lineage.expire(Version(500_000));
        assert!(lineage.is_empty());
    }
}
