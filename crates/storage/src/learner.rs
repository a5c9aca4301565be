//! A learner needs its bucket's *history*: the older heads that are pinned, and the records of the commits since.
//!
//! It may hold the newest head without those, as a read replica does, or one that has fetched the parent of a commit before
//! it heard of its move. So holding the head does not end its catching up.

use std::time::{Duration, Instant};

use berth_types::{Head, ReplicaKey};

use crate::replica::{Invitation, Replica};
use crate::{Store, Vote};

/// How long a learner's intents may take to tell of its move.
const INVITATION_LIFETIME: Duration = Duration::from_secs(30);

impl Store {
    /// These are about to get votes, and keep their older heads meanwhile. Never waits for the disk.
    pub fn expect_votes(&self, heads: &[(ReplicaKey, Head)], vote: impl Fn(ReplicaKey) -> Option<Vote>) {
        let (mut replicas, at) = (self.replicas.write(), Instant::now());
        for &(key, head) in heads.iter().filter(|(_, head)| *head != Head::EMPTY) {
            let replica = replicas.entry(key).or_default();
            let awaits_history = replica.invitation_at(at).is_none_or(|it| it.awaits_history)
                && !vote(key).is_some_and(|vote| replica.knows_history(head, vote.watermark));
            replica.invitation = Some(Invitation { at, awaits_history });
        }
    }

    /// Those of `heads` that it [lacks](Store::lacking), or has yet to ask its peers for the history of. Never waits for the disk.
    pub fn unlearned(&self, heads: impl IntoIterator<Item = (ReplicaKey, Head)>) -> Vec<(ReplicaKey, Head)> {
        let (replicas, now) = (self.replicas.read(), Instant::now());
        let is_learned = |key, head| {
            let replica = replicas.get(&key).inspect(|replica| replica.touch());
            replica.is_some_and(|it| it.holds(head) && !it.awaits_history(now))
        };
        heads.into_iter().filter(|&(key, head)| head != Head::EMPTY && !is_learned(key, head)).collect()
    }

    /// It has what its peers give of the history below these heads, if it holds them. Never waits for the disk.
    pub fn note_learned(&self, heads: impl IntoIterator<Item = (ReplicaKey, Head)>) {
        let mut replicas = self.replicas.write();
        for (key, head) in heads {
            let replica = replicas.get_mut(&key).filter(|replica| replica.holds(head));
            replica.into_iter().flat_map(|it| &mut it.invitation).for_each(|it| it.awaits_history = false);
        }
    }
}

impl Replica {
    pub(crate) fn invitation_at(&self, now: Instant) -> Option<Invitation> {
        self.invitation.filter(|it| now < it.at + INVITATION_LIFETIME)
    }

    pub(crate) fn awaits_history(&self, now: Instant) -> bool {
        self.invitation_at(now).is_some_and(|it| it.awaits_history)
    }

    fn knows_history(&self, head: Head, watermark: Head) -> bool {
        self.holds(watermark) && (head == watermark || self.written.leads(head, watermark))
    }
}
