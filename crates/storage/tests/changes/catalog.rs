//! What the replicas hear of the model's history.

use std::ops::Range;
use std::time::Duration;

use berth_storage::{Intent, Versions, Vote};
use berth_types::{CommitId, ReplicaKey, TableId, Version};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::World;

#[derive(Clone, Default)]
pub struct Catalog {
    pub vote: Vote,
    /// Every commit makes a version, whether it wins or not.
    pub lowest_open: u64,
    watermark: u64,
    unpinned: Vec<Range<Version>>,
}

impl Intent for Catalog {
    fn is_dropped(&self, _: TableId) -> bool {
        false
    }
    fn vote(&self, _: ReplicaKey) -> Option<Vote> {
        Some(self.vote)
    }
    fn may_still_win(&self, commit: CommitId) -> bool {
        commit.sequence >= self.lowest_open
    }
    fn read_replica_lifetime(&self, _: TableId) -> Option<Duration> {
        None
    }
    fn versions(&self) -> Option<Versions<'_>> {
        let (newest, watermark) = (Version(self.lowest_open), Version(self.watermark));
        Some(Versions { newest, watermark, unpinned: &self.unpinned })
    }
}

impl World {
    pub fn catalog(&self) -> Catalog {
        let vote = Vote { head: self.newest().head, watermark: self.history[0].head, seals: self.seals };
        let pins = self.pinned().into_iter().map(|at| self.history[at].number);
        let mut from = 0;
        let unpinned = pins.map(|pin| Version(std::mem::replace(&mut from, pin + 1))..Version(pin)).collect();
        Catalog { vote, lowest_open: self.next_sequence, watermark: self.history[0].number, unpinned }
    }

    /// The places in the history that may be read. The newest is among them.
    pub fn pinned(&self) -> Vec<usize> {
        Vec::from_iter((0..self.history.len()).filter(|at| !self.history[*at].is_unpinned))
    }

    /// Mostly a recent one.
    pub fn random_pin(&mut self) -> usize {
        let pinned = self.pinned();
        let oldest = if self.random.random_bool(0.3) { 0 } else { pinned.len().saturating_sub(3) };
        *pinned[oldest..].choose(&mut self.random).unwrap()
    }

    /// Raises the watermark, or lets go of most versions above it.
    pub fn unpin(&mut self) {
        if !self.has_long_pins || self.random.random_bool(0.1) {
            return drop(self.history.drain(..self.random.random_range(0..self.history.len())));
        }
        for at in 1..self.history.len() - 1 {
            self.history[at].is_unpinned |= self.random.random_bool(0.8);
        }
    }
}
