//! The old heads that a replica holds for snapshots.
//!
//! Each is one link with all of its head's segments, apart from the replica's other links. So compaction, seals and
//! collection go on as if it were not there, except that they leave what it lists.
//!
//! ```text
//! chain       EMPTY ◄─ seal: f g ◄─ commit: a ◄─ commit: b c
//! held link   f g │ a b c
//! ```

use std::sync::atomic::AtomicU64;
use std::time::Instant;

use berth_types::{Head, Link, ReplicaKey, SegmentId};
use rustc_hash::FxHashSet;

use crate::log::frame::record_bytes;
use crate::written::RECORD;

/// It stands between a held link's sealed segments and its others. Nobody fetches it.
pub(crate) const DIVIDER: SegmentId = RECORD;

/// A head that a snapshot has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct SavedHead {
    pub key: ReplicaKey,
    pub head: Head,
    /// It must stand on this seal or a later one.
    pub generation: u32,
}

impl SavedHead {
    pub fn is_held_by(&self, link: &Link) -> bool {
        is_held(link) && link.head == self.head && link.generation() >= self.generation
    }
}

pub(crate) struct HeldHead {
    pub link: Link,
    /// The pack that records it, and about how many bytes that takes.
    pub pack: u64,
    pub record_bytes: u64,
    /// Only a later intent can tell that it is not wanted.
    pub since: Instant,
    /// The store's count of damaged segments when all of its own were last found here. Only damage takes one away.
    pub whole_at: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Held {
    /// By height.
    pub heads: Vec<HeldHead>,
    listed: FxHashSet<SegmentId>,
    /// Heads whose links could not be written. Until they are, the replica gives up none of its chain.
    pub owed: FxHashSet<Head>,
}

/// No other link is its own parent.
pub(crate) fn is_held(link: &Link) -> bool {
    link.parent == link.head
}

/// A held link's sealed segments, and its tail.
pub(crate) fn halves(link: &Link) -> [&[SegmentId]; 2] {
    let mut halves = link.segments.split(|id| *id == DIVIDER);
    [(); 2].map(|()| halves.next().unwrap_or_default())
}

impl HeldHead {
    pub fn new(link: Link, pack: u64) -> HeldHead {
        HeldHead {
            record_bytes: record_bytes(&link),
            link,
            pack,
            since: Instant::now(),
            whole_at: u64::MAX.into(),
        }
    }
}

impl Held {
    pub fn get(&self, head: Head) -> Option<&Link> {
        self.heads.iter().map(|held| &held.link).find(|link| link.head == head)
    }

    pub fn lists(&self, id: &SegmentId) -> bool {
        self.listed.contains(id)
    }

    pub fn insert(&mut self, held: HeldHead) {
        self.retain(|other| other.link.head != held.link.head);
        self.owed.remove(&held.link.head);
        self.listed.extend(&held.link.segments);
        self.heads.insert(self.heads.partition_point(|it| it.link.height < held.link.height), held);
    }

    pub fn retain(&mut self, stays: impl Fn(&HeldHead) -> bool) {
        if !self.heads.iter().all(&stays) {
            self.heads.retain(stays);
            self.listed = self.heads.iter().flat_map(|held| &held.link.segments).copied().collect();
        }
    }
}
