//! Forgets the links, segments and replicas that nobody can need again.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use berth_types::{CommitId, Head, Link, ReplicaKey, Seals, TableId, Version};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::proof::Entry;
use crate::replica::Replica;
use crate::store::CHANGES_PER_LOCK;
use crate::stored::Segment;
use crate::{SavedHead, Store};

/// How long fetched segments wait for their link.
const PULL_GRACE: Duration = Duration::from_secs(600);
/// A read replica has no watermark. If a query does read further back than this, it fetches that head again.
const READ_REPLICA_LINKS: usize = 32;

/// What the cluster asked of this worker at one version. It may be old: whatever has happened since must
/// come out as a commit that may still win, a table that is not dropped, or a copy that is in use.
pub trait Intent {
    fn is_dropped(&self, table: TableId) -> bool;
    /// None for a read replica copy.
    fn vote(&self, key: ReplicaKey) -> Option<Vote>;
    fn may_still_win(&self, commit: CommitId) -> bool;
    /// How long a read replica copy outlives its last use; None for ever.
    fn read_replica_lifetime(&self, table: TableId) -> Option<Duration>;
    /// Whether changes that the catalog has lost created it.
    fn was_lost(&self, _: TableId) -> bool {
        false
    }
    /// Whether, after a loss, a worker that is no voter may have the only copy of one of its buckets.
    fn is_unsettled(&self, _: TableId) -> bool {
        false
    }
    fn predates_a_loss(&self, _: CommitId) -> bool {
        false
    }
    /// Whether a snapshot has the head.
    fn is_saved(&self, _: ReplicaKey, _: Head) -> bool {
        false
    }
    /// Those of them that a voter must hold apart.
    fn saved_heads_of(&self, _: ReplicaKey) -> impl Iterator<Item = SavedHead> {
        std::iter::empty()
    }
    /// Without them, every head from the watermark on is kept.
    fn versions(&self) -> Option<Versions<'_>> {
        None
    }
}

/// What a worker must keep of a bucket whose commits it votes on.
#[derive(Debug, Clone, Copy, Default)]
pub struct Vote {
    pub head: Head,
    /// No earlier head is read again.
    pub watermark: Head,
    pub seals: Seals,
}

/// Which of the catalog's versions may be read.
#[derive(Clone, Copy)]
pub struct Versions<'a> {
    /// The one whose heads the votes name.
    pub newest: Version,
    pub watermark: Version,
    /// None of these is pinned, or ever will be.
    pub unpinned: &'a [Range<Version>],
}

/// What became of the segments that nothing lists.
#[derive(Default)]
struct Unlisted {
    kept: usize,
    dropped_bytes: u64,
}

impl Store {
    /// Their bytes stay on disk until [`Store::reclaim`]. `intent` was known to be current at `now`.
    /// Says whether there will be more to compact or collect, even if nothing changes.
    pub fn collect(&self, intent: &impl Intent, now: Instant) -> bool {
        self.collect_except(&FxHashSet::default(), intent, now)
    }

    /// The same, without a visit to those that an [`Agenda`](crate::Agenda) lets rest.
    pub fn collect_except(
        &self,
        resting: &FxHashSet<ReplicaKey>,
        intent: &impl Intent,
        now: Instant,
    ) -> bool {
        let keys = Vec::from_iter(self.replicas.read().keys().copied().filter(|key| !resting.contains(key)));
        let is_thinning = self.collect_replicas(&keys, intent, now);
        self.forget_shapes(|table| intent.is_dropped(table));
        self.cache.forget_dropped();
        self.doom_files(intent);
        is_thinning
    }

    /// The part of that which visits only these.
    pub fn collect_replicas(&self, keys: &[ReplicaKey], intent: &impl Intent, now: Instant) -> bool {
        let (mut is_thinning, follows) = (false, self.take_follows(intent));
        let keeps_unknown = self.keeps_unknown();
        for keys in keys.chunks(CHANGES_PER_LOCK) {
            let _tail = self.log.tail();
            let mut replicas = self.replicas.write();
            for key in keys {
                let Some(replica) = replicas.get_mut(key) else { continue };
                if let Some(vote) = intent.vote(*key).filter(|vote| replica.holds(vote.head)) {
                    is_thinning |= replica.thin(&vote, intent, &follows, now);
                }
                replica.evict_over(&self.derived);
                let mut freed_bytes = 0;
                if !replica.collect(*key, intent, keeps_unknown, now, &mut freed_bytes) {
                    freed_bytes += replica.segments.values().map(|it| it.length()).sum::<u64>();
                    replicas.remove(key);
                }
                if freed_bytes > 0 {
                    self.seal_room.collected_bytes.fetch_add(freed_bytes, Relaxed);
                }
            }
        }
        is_thinning
    }

    /// Collects what a replica that lacks its head has of commits that are over, and what its seals have replaced. Each of
    /// `proofs` is a peer's [`Store::chain`] to the head that `intent` names, which has all of the commits that won.
    /// Hold the heads of snapshots first.
    pub fn collect_lagging(&self, key: ReplicaKey, proofs: &[Vec<Link>], intent: &impl Intent) {
        // What it has acknowledged is listed by a link of its own, unless that link can no longer be read.
        let is_all_read = self.set_aside_bytes() == 0;
        let Some(vote) = intent.vote(key).filter(|_| proofs.len() > usize::from(!is_all_read)) else {
            return;
        };
        let mut won = FxHashMap::default();
        for proof in proofs {
            let mut next = vote.head;
            for link in proof {
                if link.head == next {
                    won.insert(link.height, link.head);
                    next = link.parent;
                }
            }
            if next != Head::EMPTY {
                return;
            }
        }
        let offered = FxHashSet::from_iter(proofs.iter().flatten().flat_map(|link| &link.segments).copied());
        let _tail = self.log.tail();
        let mut replicas = self.replicas.write();
        let Some(replica) = replicas.get_mut(&key).filter(|replica| !replica.holds(vote.head)) else {
            return;
        };
        let private = FxHashSet::from_iter(replica.private_heads());
        // One that a shortcut passes over may have won.
        let has_lost = |link: &Link| {
            private.contains(&link.head) || won.get(&link.height).is_some_and(|won| *won != link.head)
        };
        replica.entries.retain(|entry| !has_lost(&entry.link) || intent.may_still_win(entry.link.commit));
        // They keep segments, until a watermark that it does not have. The peers' come with the head.
        replica.written.retain(|_| false);
        replica.prove();
        // Compaction would do this at the watermark, which is a head that it may never have.
        let passed = proofs.iter().flatten().filter(|link| link.compacted || link.head == vote.watermark);
        replica.drop_below_seal(passed.map(|link| link.height).max().unwrap_or(0));
        replica.drop_lost_candidates(&vote.seals);
        replica.drop_unlisted(|it| offered.contains(&it.label.id) || intent.may_still_win(it.label.commit));
        drop(replicas);
        let unclaimed = self.log.files.unclaimed().into_iter();
        self.log
            .files
            .doom(unclaimed.filter(|(own, id)| is_all_read && *own == key && !offered.contains(id)));
    }

    /// A file that nothing lists may be the last copy of what an unreadable link lists.
    fn doom_files(&self, intent: &impl Intent) {
        let is_all_read = self.set_aside_bytes() == 0;
        let is_whole = |key| intent.vote(key).is_none_or(|vote| self.lacking([(key, vote.head)]).is_empty());
        let may_be_saved = |(key, id)| {
            !self.log.files.was_listed((key, id))
                && !self.unheld(intent.saved_heads_of(key)).is_empty()
                && self.keeps_unknown()
        };
        let mut unclaimed = self.log.files.unclaimed();
        unclaimed.retain(|&(key, id)| {
            intent.is_dropped(key.table) || is_all_read && is_whole(key) && !may_be_saved((key, id))
        });
        self.log.files.doom(unclaimed.into_iter());
    }

    /// Whether a replica that lacks a snapshot's head keeps all that it had at the start. The link that lists it may be
    /// unreadable, or in a pack that is missing. With no sign of that, a full disk needs the room to fetch the head.
    fn keeps_unknown(&self) -> bool {
        self.set_aside_bytes() > 0 || !self.is_nearly_full()
    }
}

impl Replica {
    /// Says whether anything is left.
    fn collect(
        &mut self,
        key: ReplicaKey,
        intent: &impl Intent,
        keeps_unknown: bool,
        now: Instant,
        freed_bytes: &mut u64,
    ) -> bool {
        self.unlisted = None;
        if intent.is_dropped(key.table) {
            return false;
        }
        // After a loss, the catalog may have gone back to a head that is only held.
        let lacked = intent.vote(key).map(|vote| vote.head).filter(|head| !self.holds(*head));
        let is_wanted = |head| intent.is_saved(key, head) || lacked == Some(head);
        self.held.retain(|held| now <= held.since || is_wanted(held.link.head));
        self.held.owed.retain(|head| is_wanted(*head));
        // It takes no commits, and this replica may have more of it than has been found so far.
        if intent.was_lost(key.table) && self.links().next().is_some() {
            return true;
        }
        match intent.vote(key) {
            // What looks like garbage may be the only copy of what the head lacks, or be waiting for its link.
            Some(vote)
                if !self.holds(vote.head)
                    || self.awaits_history(now)
                    || self.offered_in_place_of == Some(vote.head) =>
            {
                self.idle_since = None;
                return true;
            }
            Some(vote) => {
                self.idle_since = None;
                // First, since a link that the catalog has lost may be compacted, and higher than the head.
                self.drop_lost_links(vote.head, intent);
                self.gone_back_to = None;
                self.drop_superseded();
                self.drop_old_records(&vote, intent);
                self.drop_lost_candidates(&vote.seals);
                let has_older =
                    self.entries.first().is_some_and(|it| it.link.generation() < vote.seals.generation);
                self.sealing_since =
                    (has_older || vote.seals.next_base.is_some()).then(|| self.sealing_since.unwrap_or(now));
            }
            None if self.is_abandoned(key, intent, now) => return false,
            None if self.pulled_at.is_some_and(|at| now < at + PULL_GRACE) => return true,
            None if self.invitation_at(now).is_some() => return true,
            None => {
                self.candidates.clear();
                // Those of a voter that a loss has undone include its survivor.
                if !self.entries.last().is_some_and(|top| intent.predates_a_loss(top.link.commit)) {
                    self.drop_old_links();
                }
                self.written.retain(|record| intent.may_still_win(record.commit));
            }
        }
        let Unlisted { kept, dropped_bytes } = self.drop_loose_segments(key, intent, keeps_unknown);
        *freed_bytes += dropped_bytes;
        self.unlisted = (self.held.heads.is_empty() && !self.has_open_branch(intent)).then_some(kept);
        self.links().next().is_some() || !self.segments.is_empty() || !self.held.heads.is_empty()
    }

    /// Whether a commit that may still win has a link that the highest does not stand on.
    fn has_open_branch(&self, intent: &impl Intent) -> bool {
        let is_open = |entry: &&Entry| intent.may_still_win(entry.link.commit);
        let on_chain = self.entries.last().map_or(0, |top| self.chain(top.link.head).filter(is_open).count());
        on_chain < self.entries.iter().filter(is_open).count()
    }

    fn is_abandoned(&mut self, key: ReplicaKey, intent: &impl Intent, now: Instant) -> bool {
        if self.used.swap(false, Relaxed) {
            self.idle_since = None;
        }
        // By the clock, not by `now`: only an intent from well after the last use can tell of a move.
        let idle_since = *self.idle_since.get_or_insert_with(Instant::now);
        intent.read_replica_lifetime(key.table).is_some_and(|lifetime| now > idle_since + lifetime)
            && !intent.is_unsettled(key.table)
            && !self.segments.values().any(|segment| intent.may_still_win(segment.label.commit))
    }

    fn drop_lost_links(&mut self, head: Head, intent: &impl Intent) {
        if self.chain(head).count() == self.entries.len() {
            return;
        }
        let chain: FxHashMap<u64, Head> =
            self.chain(head).map(|entry| (entry.link.height, entry.link.head)).collect();
        let top = self.entry(head).map_or(0, |entry| entry.link.height);
        // Those that a shortcut passes over may still be read. They go when the watermark reaches them.
        let may_have_won =
            |link: &Link| chain.get(&link.height).map_or(link.height < top, |won| *won == link.head);
        let keep = |link: &Link| may_have_won(link) || intent.may_still_win(link.commit);
        let before = self.entries.len();
        self.entries.retain(|entry| keep(&entry.link));
        if self.entries.len() < before {
            self.prove();
        }
    }

    fn drop_lost_candidates(&mut self, seals: &Seals) {
        if self.candidates.is_empty() {
            return;
        }
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.retain(|(link, _)| {
            let is_published = link.manifest.as_ref().is_some_and(|manifest| manifest.id == seals.manifest);
            !self.has_installed(link.generation(), link.height)
                && (link.generation() > seals.generation || is_published)
        });
        self.candidates = candidates;
    }

    /// Below the last one that is no higher than the watermark. It has all of their rows that anyone may still read.
    fn drop_below_seal(&mut self, watermark_height: u64) {
        let is_passed = |entry: &Entry| {
            entry.link.manifest.is_some() && entry.link.height <= watermark_height && entry.is_readable()
        };
        if let Some(seal) = self.entries.iter().rposition(is_passed) {
            self.keep_from(seal);
        }
    }

    fn drop_old_links(&mut self) {
        let readable = self.entries.iter().enumerate().filter(|(_, entry)| entry.is_readable());
        if let Some((oldest, _)) = readable.rev().nth(READ_REPLICA_LINKS) {
            self.keep_from(oldest);
        }
    }

    fn drop_loose_segments(
        &mut self,
        key: ReplicaKey,
        intent: &impl Intent,
        keeps_unknown: bool,
    ) -> Unlisted {
        // As it is nearly always: one chain, which lists each segment once.
        let is_one_chain = self.entries.windows(2).all(|pair| pair[1].link.parent == pair[0].link.head);
        if is_one_chain
            && self.entries.last().is_some_and(|entry| entry.is_readable())
            && self.entries.iter().map(|entry| entry.link.segments.len()).sum::<usize>()
                == self.segments.len()
        {
            return Unlisted::default();
        }
        let lacks_a_link = || intent.saved_heads_of(key).any(|saved| self.held.get(saved.head).is_none());
        let kept_up_to = self.replayed_up_to.filter(|_| keeps_unknown && lacks_a_link());
        self.drop_unlisted(|it| intent.may_still_win(it.label.commit) || Some(it.serial) <= kept_up_to)
    }

    fn drop_unlisted(&mut self, must_stay: impl Fn(&Segment) -> bool) -> Unlisted {
        let listed: FxHashSet<_> = self.listed_segments().copied().collect();
        let mut unlisted = Unlisted::default();
        self.segments.retain(|id, segment| {
            if listed.contains(id) || self.held.lists(id) {
                return true;
            }
            let stays = must_stay(segment);
            unlisted.kept += usize::from(stays);
            unlisted.dropped_bytes += if stays { 0 } else { segment.length() };
            stays
        });
        unlisted
    }

    /// Those that a transaction has read its own changes from. No catalog names one.
    pub(crate) fn private_heads(&self) -> impl Iterator<Item = Head> {
        // Each with the committed head below, and how many segments it adds to that.
        let mut private = FxHashMap::<Head, (Head, usize)>::default();
        for link in self.entries.iter().map(|entry| &entry.link) {
            let (base, below) = private.get(&link.parent).copied().unwrap_or((link.parent, 0));
            if link.head.is_branch_of(base.then_privately(link.commit, below + link.segments.len())) {
                private.insert(link.head, (base, below + link.segments.len()));
            }
        }
        private.into_keys()
    }
}
