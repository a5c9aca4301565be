//! Which holders have linked a commit onto which parent, bucket by bucket.

use std::collections::BTreeMap;

use berth_catalog::Snapshot;
use berth_plan::{Code, CommitId, Error, Head, ReplicaKey, Result, WorkerId};
use berth_protocol::data::{Addressee, BucketLink, Link, Linked, Stage};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Action, Part, dropped, no_majority};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CallId(u32);

pub(super) struct Ballots {
    commit: CommitId,
    ballots: Vec<Ballot>,
    /// How many are not carried, so that a reply need not look at them all.
    short: usize,
    /// The worker, and each ballot that it was asked about with the parent at the time.
    calls: FxHashMap<CallId, (WorkerId, Vec<(usize, Head)>)>,
    next_call: u32,
    failures: FxHashMap<WorkerId, Error>,
}

/// The vote on one bucket. It is carried once a majority of the holders have synced the commit on top of
/// `parent`.
struct Ballot {
    part: Part,
    parent: Head,
    majority: usize,
    voters: Vec<Voter>,
}

#[derive(Clone, Copy)]
struct Voter {
    worker: WorkerId,
    /// A newcomer is sent the commit too, but its answer does not count.
    is_holder: bool,
    vote: Vote,
    /// Its last answer was no. It stays set while the worker is asked again.
    has_failed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Vote {
    Unasked,
    Asked,
    Yes,
    No,
}

impl Ballot {
    fn holders(&self) -> impl Iterator<Item = &Voter> {
        self.voters.iter().filter(|voter| voter.is_holder)
    }

    fn is_carried(&self) -> bool {
        self.holders().filter(|voter| voter.vote == Vote::Yes).count() >= self.majority
    }

    fn is_hopeless(&self) -> bool {
        self.holders().filter(|voter| !voter.has_failed).count() < self.majority
    }
}

impl Ballots {
    pub fn new(commit: CommitId, parts: Vec<Part>) -> Ballots {
        let ballot = |part| Ballot { part, parent: Head::EMPTY, majority: 1, voters: Vec::new() };
        Ballots {
            commit,
            short: parts.len(),
            ballots: parts.into_iter().map(ballot).collect(),
            calls: FxHashMap::default(),
            next_call: 0,
            failures: FxHashMap::default(),
        }
    }

    pub fn are_carried(&self) -> bool {
        self.short == 0
    }

    /// Keeps the votes that still hold for `snapshot`. Says whether a changed head voided any.
    pub fn rebase(&mut self, snapshot: &Snapshot) -> Result<bool> {
        let mut is_relinked = false;
        for ballot in &mut self.ballots {
            let ReplicaKey { table, bucket } = ballot.part.key;
            let state = snapshot.table(table).ok_or_else(dropped)?;
            let group = &snapshot.groups[&state.table.group];
            let parent = state.buckets[bucket as usize].head;
            if std::mem::replace(&mut ballot.parent, parent) != parent {
                is_relinked |= !ballot.voters.is_empty();
                ballot.voters.iter_mut().for_each(|voter| voter.vote = Vote::Unasked);
            }
            let voter = |worker| {
                let is_holder = group.map.holders(bucket).contains(&worker);
                match ballot.voters.iter().find(|voter| voter.worker == worker) {
                    Some(known) => Voter { is_holder, ..*known },
                    None => Voter { worker, is_holder, vote: Vote::Unasked, has_failed: false },
                }
            };
            ballot.voters = group.recipients(bucket).map(voter).collect();
            ballot.majority = group.map.majority();
        }
        self.short = self.ballots.iter().filter(|ballot| !ballot.is_carried()).count();
        Ok(is_relinked)
    }

    /// One message for each worker that has not been asked, or whose refusal leaves a bucket short.
    pub fn ask(&mut self, snapshot: &Snapshot) -> Vec<Action> {
        let mut asked: BTreeMap<WorkerId, Vec<(usize, Head)>> = BTreeMap::new();
        for (index, ballot) in self.ballots.iter_mut().enumerate() {
            let is_short = !ballot.is_carried();
            for voter in &mut ballot.voters {
                if voter.vote == Vote::Unasked || (voter.vote == Vote::No && voter.is_holder && is_short) {
                    voter.vote = Vote::Asked;
                    asked.entry(voter.worker).or_default().push((index, ballot.parent));
                }
            }
        }
        asked.into_iter().map(|(worker, ballots)| self.call(snapshot, worker, ballots)).collect()
    }

    fn call(&mut self, snapshot: &Snapshot, worker: WorkerId, asked: Vec<(usize, Head)>) -> Action {
        let ballots = || asked.iter().map(|&(index, _)| &self.ballots[index]);
        let segments = ballots().flat_map(|ballot| ballot.part.unstaged.iter().cloned()).collect();
        let link = |ballot: &Ballot| BucketLink {
            key: ballot.part.key,
            parent: ballot.parent,
            segments: ballot.part.segments,
        };
        let message = Link {
            stage: Stage {
                to: Addressee { cluster: snapshot.cluster, worker },
                commit: self.commit,
                segments,
            },
            links: ballots().map(link).collect(),
        };
        let call = CallId(self.next_call);
        self.next_call += 1;
        self.calls.insert(call, (worker, asked));
        Action::Link { call, worker, address: snapshot.workers[worker.index()].address, message }
    }

    /// Says whether it refused a bucket that is still short.
    pub fn count(&mut self, call: CallId, reply: Result<Linked>) -> bool {
        let Some((worker, asked)) = self.calls.remove(&call) else { return false };
        let refused = reply.map(|linked| FxHashSet::from_iter(linked.refused));
        let mut is_refused = false;
        for (index, parent) in asked {
            let ballot = &mut self.ballots[index];
            let was_carried = ballot.is_carried();
            let is_yes = refused.as_ref().is_ok_and(|refused| !refused.contains(&ballot.part.key));
            let voter = ballot.voters.iter_mut().find(|voter| voter.worker == worker);
            let Some(voter) = voter.filter(|voter| ballot.parent == parent && voter.vote != Vote::Yes) else {
                continue;
            };
            voter.vote = if is_yes { Vote::Yes } else { Vote::No };
            voter.has_failed = !is_yes;
            is_refused |= !is_yes && !was_carried;
            self.short -= usize::from(!was_carried && ballot.is_carried());
        }
        if is_refused {
            let lacks = || Code::Unavailable.error("it lacks earlier commits or staged rows");
            self.failures.insert(worker, refused.err().unwrap_or_else(lacks));
        }
        is_refused
    }

    /// Why some bucket gets no majority unless a worker changes its answer.
    pub fn hopeless(&self, snapshot: &Snapshot) -> Option<Error> {
        let ballot = self.ballots.iter().find(|ballot| ballot.is_hopeless())?;
        let failed = ballot.holders().filter(|voter| voter.has_failed);
        let failures = failed.filter_map(|voter| Some((voter.worker, self.failures.get(&voter.worker)?)));
        Some(no_majority(snapshot, ballot.part.key, failures))
    }
}
