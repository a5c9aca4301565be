//! Which holders have linked a commit onto which parent, bucket by bucket.

use std::collections::BTreeMap;

use berth_catalog::Snapshot;
use berth_protocol::data::{Addressee, BucketLink, Link, Linked, Stage};
use berth_types::{Code, CommitId, Error, Head, ReplicaKey, Result, WorkerId};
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
    recipients: Vec<Recipient>,
}

#[derive(Clone, Copy)]
struct Recipient {
    worker: WorkerId,
    /// A learner is sent the commit too, but its answer does not count.
    is_voter: bool,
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
    fn voters(&self) -> impl Iterator<Item = &Recipient> {
        self.recipients.iter().filter(|recipient| recipient.is_voter)
    }

    fn is_carried(&self) -> bool {
        self.voters().filter(|recipient| recipient.vote == Vote::Yes).count() >= self.majority
    }

    fn is_hopeless(&self) -> bool {
        self.voters().filter(|recipient| !recipient.has_failed).count() < self.majority
    }
}

impl Ballots {
    pub fn new(commit: CommitId, parts: Vec<Part>) -> Ballots {
        let ballot = |part| Ballot { part, parent: Head::EMPTY, majority: 1, recipients: Vec::new() };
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
                is_relinked |= !ballot.recipients.is_empty();
                ballot.recipients.iter_mut().for_each(|recipient| recipient.vote = Vote::Unasked);
            }
            let recipient = |worker| {
                let is_voter = group.map.voters(bucket).contains(&worker);
                match ballot.recipients.iter().find(|recipient| recipient.worker == worker) {
                    Some(known) => Recipient { is_voter, ..*known },
                    None => Recipient { worker, is_voter, vote: Vote::Unasked, has_failed: false },
                }
            };
            ballot.recipients = group.recipients(bucket).map(recipient).collect();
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
            for recipient in &mut ballot.recipients {
                if recipient.vote == Vote::Unasked
                    || (recipient.vote == Vote::No && recipient.is_voter && is_short)
                {
                    recipient.vote = Vote::Asked;
                    asked.entry(recipient.worker).or_default().push((index, ballot.parent));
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
            let recipient = ballot.recipients.iter_mut().find(|recipient| recipient.worker == worker);
            let Some(recipient) =
                recipient.filter(|recipient| ballot.parent == parent && recipient.vote != Vote::Yes)
            else {
                continue;
            };
            recipient.vote = if is_yes { Vote::Yes } else { Vote::No };
            recipient.has_failed = !is_yes;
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
        let failed = ballot.voters().filter(|recipient| recipient.has_failed);
        let failures =
            failed.filter_map(|recipient| Some((recipient.worker, self.failures.get(&recipient.worker)?)));
        Some(no_majority(snapshot, ballot.part.key, failures))
    }
}
