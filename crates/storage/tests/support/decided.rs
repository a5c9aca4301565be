//! An intent for one replica, in which every commit is decided.

use std::time::Duration;

use berth_storage::{Intent, SavedHead, Vote};
use berth_types::{CommitId, Head, ReplicaKey, TableId};

/// With the head that a snapshot has, if any.
pub struct Decided(pub Vote, pub Option<SavedHead>);

impl Intent for Decided {
    fn is_dropped(&self, _: TableId) -> bool {
        false
    }
    fn vote(&self, _: ReplicaKey) -> Option<Vote> {
        Some(self.0)
    }
    fn may_still_win(&self, _: CommitId) -> bool {
        false
    }
    fn read_replica_lifetime(&self, _: TableId) -> Option<Duration> {
        None
    }
    fn is_saved(&self, _: ReplicaKey, head: Head) -> bool {
        self.1.is_some_and(|saved| saved.head == head)
    }
    fn saved_heads_of(&self, _: ReplicaKey) -> impl Iterator<Item = SavedHead> {
        self.1.into_iter()
    }
}
