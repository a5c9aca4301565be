//! The pieces of a [held](crate::held) head that is not whole: offering them to peers, and taking theirs.
//!
//! Invariant: a worker says that it has nothing of a head only if it has read all of its disk.

use berth_types::{Head, Link, ReplicaKey, Result};

use crate::held::halves;
use crate::replica::Replica;
use crate::{Purpose, SavedHead, Shortfall, Store, Vote};

impl Store {
    /// Its link, whole or not, or else no link if a pack that is set aside may have one. Never waits for the disk.
    pub fn held_remains(&self, key: ReplicaKey, head: Head) -> Option<Vec<Link>> {
        let link = self.held_link(key, head).or_else(|| self.own_held(key, head));
        (link.is_some() || self.set_aside_bytes() > 0).then(|| Vec::from_iter(link))
    }

    pub(crate) fn own_held(&self, key: ReplicaKey, head: Head) -> Option<Link> {
        self.replicas.read().get(&key)?.held.get(head).cloned()
    }

    /// What is lacking for its own link and for the `offered` ones, which the result has.
    pub fn shortfall_toward_held(&self, saved: SavedHead, mut offered: Vec<Link>) -> Result<Shortfall> {
        offered.retain(|link| saved.is_held_by(link));
        let own = self.own_held(saved.key, saved.head).filter(|link| saved.is_held_by(link));
        // Only what some link lists is kept.
        if let (None, Some(first)) = (&own, offered.first()) {
            self.add(Purpose::Growth, Vec::new(), vec![(saved.key, first.clone())])?;
        }
        let (replicas, absent) = (self.replicas.read(), Replica::default());
        let all = own.into_iter().chain(offered.iter().cloned()).collect();
        Ok(Shortfall { links: offered, ..Shortfall::of(replicas.get(&saved.key).unwrap_or(&absent), all) })
    }

    /// Adopts the first of `links` that is whole, unless its own is.
    pub fn adopt_whole_held(&self, saved: SavedHead, links: Vec<Link>) -> Result<()> {
        let is_whole =
            |link: &Link| self.replicas.read().get(&saved.key).is_some_and(|it| it.has_all_of(link));
        let whole = links.into_iter().find(is_whole).filter(|_| !self.unheld([saved]).is_empty());
        self.add(Purpose::Growth, Vec::new(), Vec::from_iter(whole.map(|link| (saved.key, link))))
    }

    /// After a loss, the catalog's head may be one that is only held. This makes a chain of it again.
    pub fn reinstate(&self, key: ReplicaKey, Vote { head, seals, .. }: Vote) -> Result<()> {
        let mut replicas = self.replicas.write();
        let Some(replica) = replicas.get_mut(&key).filter(|it| !it.holds(head)) else { return Ok(()) };
        let Some(held) = replica.whole_held(head, self.damaged_segments()).cloned() else { return Ok(()) };
        let [sealed, tail] = halves(&held).map(<[_]>::to_vec);
        let base = match &held.manifest {
            None => Some(Head::EMPTY),
            Some(_) if tail.is_empty() => Some(head),
            Some(manifest) if manifest.generation == seals.generation => Some(seals.base),
            Some(manifest) => seals.next_base.filter(|_| manifest.generation == seals.generation + 1),
        };
        let Some(base) = base else { return Ok(()) };
        // A held link does not tell its base's height. Any lower one keeps the chain in order.
        let height = replica.entry(base).map_or(held.height - u64::from(base != head), |it| it.link.height);
        replica.gone_back_to = Some(head);
        drop(replicas);
        let links = [
            Link { head: base, parent: Head::EMPTY, height, segments: sealed, ..held.clone() },
            Link { parent: base, segments: tail, manifest: None, ..held },
        ];
        let links = links.into_iter().filter(|link| link.head != link.parent).map(|link| (key, link));
        self.add(Purpose::Growth, Vec::new(), links.collect()).inspect(|()| self.derive([key]))
    }
}
