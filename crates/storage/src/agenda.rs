//! When a replica of a table that is being fed gets its upkeep: once scans have paid as much for its loose segments as
//! a merge costs.
//!
//! A feed brings most buckets a few rows now and then. One that dashboards keep reading is merged at once, and one that
//! they read seldom when its commits pause. One that nothing reads lets a few gather, for a minute or two.
//! journal/cost-of-a-commit.md has the costs.
//!
//! Invariant: a replica is left out of collection only while it has nothing of a commit that has lost.

use std::sync::atomic::Ordering::Relaxed;

use berth_types::{ReplicaKey, TableId};
use rustc_hash::FxHashSet;

use crate::pace::{Chore, Tail, VISITS_MAX};
use crate::proof::{Entry, Proof};
use crate::replica::Replica;
use crate::store::CHANGES_PER_LOCK;
use crate::{Contents, Intent, Store, Vote};

/// Each commit looks its keys up in the segments of all of them.
const LINKS_MAX: u64 = 7;
/// As Arrow. What a larger tail's merges leave behind is worth freeing as soon as its commits pause.
const SMALL_TAIL_BYTES_MAX: u64 = 1 << 20;
/// It waits for one to two times as many, by its bucket, so that a table's replicas are not all due at once.
const ROUNDS: u32 = 32;

/// What one round of upkeep does.
#[derive(Default)]
pub struct Agenda {
    /// For [`Store::compact`].
    pub compacted: Vec<(ReplicaKey, Vote)>,
    /// For [`Store::pass_seals`].
    pub passing: Vec<(ReplicaKey, Vote)>,
    /// For [`Store::warm`].
    pub warmed: Vec<(ReplicaKey, Vote)>,
    /// These need not be collected.
    pub resting: FxHashSet<ReplicaKey>,
    /// Some wait for a later round.
    pub is_partial: bool,
}

impl Store {
    /// Each call counts as one round. Only the replicas of a table that `is_fed` ever wait.
    pub fn agenda(
        &self,
        votes: &[(ReplicaKey, Vote)],
        intent: &impl Intent,
        is_fed: impl Fn(TableId) -> bool,
    ) -> Agenda {
        let mut agenda = Agenda::default();
        for votes in votes.chunks(CHANGES_PER_LOCK) {
            let replicas = self.replicas.read();
            for &(key, vote) in votes {
                let replica = is_fed(key.table).then(|| replicas.get(&key)).flatten();
                let (chore, is_wanted_warm) =
                    replica.map_or((Chore::Compact, true), |it| it.next_chore(key, &vote, intent));
                match chore {
                    Chore::None => _ = agenda.resting.insert(key),
                    Chore::Collect => {}
                    Chore::PassSeal => agenda.passing.push((key, vote)),
                    Chore::Compact => agenda.compacted.push((key, vote)),
                }
                agenda.warmed.extend(is_wanted_warm.then_some((key, vote)));
            }
        }
        agenda.is_partial = agenda.compacted.len() < votes.len();
        agenda
    }
}

impl Replica {
    /// Also says whether to decode its new segments ahead of use.
    fn next_chore(&self, key: ReplicaKey, vote: &Vote, intent: &impl Intent) -> (Chore, bool) {
        let (mut wait, scans) = (self.pace.wait.lock(), self.pace.scans.load(Relaxed));
        let is_paused = wait.tail.is_some_and(|last| last.head == vote.head);
        let known = wait.tail.filter(|last| is_paused && last.is_settled && last.clock == self.clock);
        let Some(tail) = known.or_else(|| self.size_up(vote, wait.height, intent)) else {
            return (Chore::Compact, true);
        };
        wait.tail = Some(tail);
        // The seal has done what it was waiting for.
        wait.rounds = if tail.chore == Chore::PassSeal { 0 } else { wait.rounds + 1 };
        let is_read = scans > 0 || wait.was_read;
        let is_due = tail.links >= LINKS_MAX
            || is_paused && (tail.is_large || is_read && tail.links > 0)
            || tail.links as usize * scans >= VISITS_MAX
            || wait.rounds > ROUNDS + key.bucket % ROUNDS;
        match tail.chore {
            _ if is_due => (Chore::Compact, true),
            Chore::PassSeal => (Chore::PassSeal, true),
            chore => (chore, known.is_none() && is_read),
        }
    }

    /// None if it must not wait.
    fn size_up(&self, vote: &Vote, compacted_height: u64, intent: &impl Intent) -> Option<Tail> {
        let is_recovering = self.gone_back_to.is_some() || self.offered_in_place_of.is_some();
        let place = self.entries.iter().rposition(|entry| entry.link.head == vote.head)?;
        let (top, above) = (&self.entries[place], &self.entries[place + 1..]);
        if is_recovering || top.proof != Proof::Current || !self.held.owed.is_empty() {
            return None;
        }
        let (floor, tail) = self.tail(vote.head, &vote.seals);
        let (floor, height) =
            (self.entry(floor), |entry: Option<&Entry>| entry.map_or(0, |it| it.link.height));
        let links = top.link.height.saturating_sub(compacted_height.max(height(floor)));
        // A tail that deletes no rows is merged alike on every replica, by the time of each head.
        if links > 0 && tail.iter().all(|entry| entry.basis.is_none()) {
            return None;
        }
        let bytes = |entry: &Entry| entry.contents.as_ref().map(Contents::bytes);
        let floor_bytes = floor.and_then(bytes).unwrap_or(0);
        let (oldest, watermark) = (self.entries[0].link.generation(), height(self.entry(vote.watermark)));
        let is_passed_seal = |it: &Entry| it.link.generation() > oldest && it.link.height <= watermark;
        let has_older_seal = oldest < vote.seals.generation;
        let chore = if has_older_seal && self.entries.iter().any(is_passed_seal) {
            Chore::PassSeal
        } else if self.unlisted != Some(0) || above.iter().any(|it| !intent.may_still_win(it.link.commit)) {
            Chore::Collect
        } else {
            Chore::None
        };
        Some(Tail {
            head: vote.head,
            clock: self.clock,
            links,
            is_large: bytes(top).is_none_or(|bytes| bytes > floor_bytes + SMALL_TAIL_BYTES_MAX),
            chore,
            is_settled: chore == Chore::None && above.is_empty() && !has_older_seal,
        })
    }
}
