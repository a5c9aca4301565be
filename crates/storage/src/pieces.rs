//! The links and segments of a head that cannot be proved: offering them to peers as they are, and taking theirs.

use berth_types::{Head, Link, ReplicaKey, Result, SegmentId};
use bytes::Bytes;
use rustc_hash::FxHashSet;

use crate::log::Place;
use crate::proof::Proof;
use crate::replica::Replica;
use crate::{Shortfall, Store};

/// A bad sector spoils no more than this.
const SECTOR_BYTES: usize = 4096;

impl Store {
    /// All that it has of a replica, proved or not.
    pub fn links(&self, key: ReplicaKey) -> Option<Vec<Link>> {
        Some(self.replicas.read().get(&key)?.entries.iter().map(|entry| entry.link.clone()).collect())
    }

    /// Whether it is here, and not known to be damaged.
    pub fn has_segment(&self, key: ReplicaKey, id: SegmentId) -> bool {
        self.replicas.read().get(&key).is_some_and(|replica| replica.segment(id).is_some())
    }

    /// A segment's bytes, unchecked, with zeros for those that cannot be read. Not those of a file of its own.
    pub fn export_damaged(&self, key: ReplicaKey, id: SegmentId) -> Option<Bytes> {
        let known = self.replicas.read().get(&key).and_then(|replica| replica.segments.get(&id).cloned());
        let known = known.map(|segment| (segment.place.lock().clone(), segment.label.length));
        let (place, length) = known.or_else(|| self.remnants.lock().get(&(key, id)).cloned())?;
        if let Place::File(_) = place {
            return None;
        }
        let length = length as usize;
        let sector = |start: usize| {
            let length = SECTOR_BYTES.min(length - start);
            place.read(start as u64, length).unwrap_or_else(|_| vec![0; length])
        };
        let by_sectors = |_| (0..length).step_by(SECTOR_BYTES).flat_map(sector).collect();
        Some(place.read(0, length).unwrap_or_else(by_sectors).into())
    }

    /// What is lacking for every link that leads to `head` from a head that it cannot prove, be that its own or
    /// `offered`. The result has only the links that are new to it.
    pub fn shortfall_toward(&self, key: ReplicaKey, head: Head, offered: Vec<Link>) -> Shortfall {
        let (replicas, absent) = (self.replicas.read(), Replica::default());
        let replica = replicas.get(&key).unwrap_or(&absent);
        let mut links = Vec::from_iter(replica.entries.iter().map(|entry| entry.link.clone()).chain(offered));
        links.sort_by_key(|link| std::cmp::Reverse(link.height));
        let mut wanted = FxHashSet::from_iter([head]);
        links.retain(|link| {
            let leads_there = wanted.contains(&link.head) && !replica.holds(link.head);
            wanted.extend(leads_there.then_some(link.parent));
            leads_there
        });
        links.reverse();
        let mut shortfall = Shortfall::of(replica, links);
        shortfall.links.retain(|link| replica.entry(link.head).is_none_or(|own| own.link != *link));
        shortfall
    }

    /// Adopts those of `links`, which are oldest first, that complete their heads. Any other could take the place of a
    /// link of its own that lacks less.
    pub fn adopt_whole(&self, key: ReplicaKey, mut links: Vec<Link>) -> Result<()> {
        loop {
            let (replicas, absent) = (self.replicas.read(), Replica::default());
            let replica = replicas.get(&key).unwrap_or(&absent);
            let is_complete = |head| {
                head == Head::EMPTY || replica.entry(head).is_some_and(|it| it.proof != Proof::Incomplete)
            };
            let mut reached = FxHashSet::default();
            let completes = |link: &mut Link| {
                (reached.contains(&link.parent) || is_complete(link.parent))
                    && !is_complete(link.head)
                    && replica.listed(link).is_some()
                    && reached.insert(link.head)
            };
            let whole = Vec::from_iter(links.extract_if(.., completes).map(|link| (key, link)));
            drop(replicas);
            if whole.is_empty() {
                return Ok(());
            }
            // They may complete links of its own, on which further ones stand.
            self.adopt(Vec::new(), whole)?;
        }
    }
}
