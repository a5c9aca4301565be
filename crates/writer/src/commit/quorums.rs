//! Counts a commit's acknowledgements, bucket by bucket.
//!
//! An acknowledgement says that one worker has synced the commit on top of one parent head. So it is void once another
//! commit changes that bucket's head, or the worker has started again, perhaps on another disk. It counts only while the
//! worker is a voter.
//!
//! Every replica that can check a commit comes to the same verdict. So once one has passed it, those that have abstained
//! are asked to link it on that one's word.
//!
//! ```text
//! bucket  parent  w0      w1       w2       w3 (learner)
//! 0       a7      synced  synced   pending                 reached
//! 1       3c      synced  refused  pending  synced         not reached: the learner does not count
//! ```

use std::cmp::Reverse;
use std::collections::BTreeMap;

use berth_catalog::{Member, Snapshot, Start};
use berth_protocol::data::{Addressee, BucketLink, Link, Linked, LinkedSegments, Stage};
use berth_types::{Code, CommitId, Error, Head, ReplicaKey, Result, Step, Unseen, WorkerId, Zone, is_quorum};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Action, BucketWrite, OrderedSegment};
use crate::destinations::{self, dropped, no_quorum};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CallId(u32);

pub(super) struct Quorums {
    commit: CommitId,
    quorums: Vec<BucketQuorum>,
    /// How many quorums are not reached, so that a reply need not look at them all.
    unreached: usize,
    /// Some that had abstained are yet to be asked again.
    has_relieved: bool,
    calls: FxHashMap<CallId, OpenCall>,
    next_call: u32,
    failures: FxHashMap<WorkerId, Error>,
}

struct OpenCall {
    worker: WorkerId,
    start: Option<Start>,
    /// The index of each quorum that it is about, with the parent at the time.
    asked: Vec<(usize, Head)>,
}

/// It is reached once a quorum of the bucket's voters have synced the commit on top of `parent`.
struct BucketQuorum {
    write: BucketWrite,
    parent: Head,
    recipients: Vec<Recipient>,
}

#[derive(Clone, Copy)]
struct Recipient {
    worker: WorkerId,
    zone: Zone,
    start: Option<Start>,
    /// A learner is sent the commit too, but its answer does not count.
    is_voter: bool,
    ack: Ack,
    /// Its last answer was no. It stays set while the worker is asked again.
    has_failed: bool,
    /// Its last answer was yes, so it need not be sent the segments again for another parent.
    has_segments: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Ack {
    Unsent,
    Pending,
    Synced,
    Refused,
    /// It cannot check this commit, and waits for another that can.
    Abstained,
}

impl BucketQuorum {
    fn link(&self, commit: CommitId) -> BucketLink {
        let BucketWrite { key, segments, needs_steps, private, .. } = &self.write;
        let (newest, head) = private.map_or((self.parent, self.parent.then(commit)), |it| (it.base, it.head));
        let step = |&OrderedSegment { ordinal, read }: &OrderedSegment| Step {
            ordinal,
            unseen: read
                .filter(|read| *read != newest && !self.has_passed())
                .map(|read| Unseen { read, newest }),
        };
        let segments = match *needs_steps || private.is_some() {
            true => LinkedSegments::Checked { head, steps: segments.iter().map(step).collect() },
            false => LinkedSegments::Appended(segments.len() as u32),
        };
        BucketLink { key: *key, parent: self.parent, segments }
    }

    fn voters(&self) -> impl Iterator<Item = &Recipient> + Clone {
        self.recipients.iter().filter(|recipient| recipient.is_voter)
    }

    fn has_passed(&self) -> bool {
        self.recipients.iter().any(|recipient| recipient.ack == Ack::Synced)
    }

    fn is_uncheckable(&self) -> bool {
        self.voters().any(|voter| voter.ack == Ack::Abstained)
            && self.voters().all(|voter| voter.ack == Ack::Abstained || voter.has_failed)
    }

    fn is_reached(&self) -> bool {
        is_quorum(self.voters().map(|voter| (voter.zone, voter.ack == Ack::Synced)))
    }

    fn is_unreachable(&self) -> bool {
        !is_quorum(self.voters().map(|voter| (voter.zone, !voter.has_failed)))
    }
}

impl Quorums {
    pub fn new(commit: CommitId, writes: Vec<BucketWrite>) -> Quorums {
        let quorum = |write| BucketQuorum { write, parent: Head::EMPTY, recipients: Vec::new() };
        Quorums {
            commit,
            unreached: writes.len(),
            has_relieved: false,
            quorums: writes.into_iter().map(quorum).collect(),
            calls: FxHashMap::default(),
            next_call: 0,
            failures: FxHashMap::default(),
        }
    }

    pub fn are_reached(&self) -> bool {
        self.unreached == 0
    }

    /// Checks the protocol's invariant against `snapshot` itself, and not against what was noted of it.
    pub fn assert_reached_at(&self, snapshot: &Snapshot) {
        for quorum in &self.quorums {
            let ReplicaKey { table, bucket } = quorum.write.key;
            let state = snapshot.table(table).expect("the quorums were rebased onto this snapshot");
            assert_eq!(
                quorum.parent, state.buckets[bucket as usize].head,
                "a commit is linked onto the newest head"
            );
            let map = &snapshot.groups[&state.table.group].map;
            let has_synced = |voter: WorkerId| {
                let synced = (voter, snapshot.workers[voter.index()].start, Ack::Synced);
                quorum.recipients.iter().any(|it| (it.worker, it.start, it.ack) == synced)
            };
            assert!(snapshot.is_quorum(map.voters(bucket), has_synced), "a commit is synced on a quorum");
        }
    }

    /// Keeps the acknowledgements that are still valid at `snapshot`. Says whether a changed head voided any.
    pub fn rebase(&mut self, snapshot: &Snapshot) -> Result<bool> {
        let mut is_relinked = false;
        for quorum in &mut self.quorums {
            let ReplicaKey { table, bucket } = quorum.write.key;
            let state = snapshot.table(table).ok_or_else(|| dropped(snapshot, table))?;
            let group = &snapshot.groups[&state.table.group];
            let parent = quorum.write.private.map_or(state.buckets[bucket as usize].head, |link| link.parent);
            if std::mem::replace(&mut quorum.parent, parent) != parent {
                is_relinked |= !quorum.recipients.is_empty();
                quorum.recipients.iter_mut().for_each(|recipient| recipient.ack = Ack::Unsent);
            }
            let recipient = |worker: WorkerId| {
                let Member { zone, start, .. } = snapshot.workers[worker.index()];
                let is_voter = group.map.voters(bucket).contains(&worker);
                let known = quorum.recipients.iter().find(|recipient| recipient.worker == worker);
                let has_failed = known.is_some_and(|known| known.has_failed);
                let (ack, has_segments) = known
                    .filter(|known| known.start == start)
                    .map_or((Ack::Unsent, false), |known| (known.ack, known.has_segments));
                Recipient { worker, zone, start, is_voter, ack, has_failed, has_segments }
            };
            quorum.recipients = group.recipients(bucket).map(recipient).collect();
        }
        self.unreached = self.quorums.iter().filter(|quorum| !quorum.is_reached()).count();
        Ok(is_relinked)
    }

    /// One message for each worker that has not been asked, or whose refusal leaves a bucket without its quorum.
    pub fn ask(&mut self, snapshot: &Snapshot) -> Vec<Action> {
        self.ask_some(snapshot, true)
    }

    /// Those that had abstained, at once: under a feed the next snapshot has another parent.
    pub fn ask_relieved(&mut self, snapshot: &Snapshot) -> Vec<Action> {
        if self.has_relieved { self.ask_some(snapshot, false) } else { Vec::new() }
    }

    fn ask_some(&mut self, snapshot: &Snapshot, even_refused: bool) -> Vec<Action> {
        self.has_relieved = false;
        let mut asked: BTreeMap<WorkerId, Vec<(usize, Head)>> = BTreeMap::new();
        for (index, quorum) in self.quorums.iter_mut().enumerate() {
            let is_unreached = !quorum.is_reached();
            for recipient in &mut quorum.recipients {
                if recipient.ack == Ack::Unsent
                    || (even_refused && recipient.ack == Ack::Refused && recipient.is_voter && is_unreached)
                {
                    recipient.ack = Ack::Pending;
                    asked.entry(recipient.worker).or_default().push((index, quorum.parent));
                }
            }
        }
        // Those with the most rows take longest, and can begin while the others' messages are being sent.
        let mut asked = Vec::from_iter(asked);
        asked.sort_by_cached_key(|(_, quorums)| {
            let segments = quorums.iter().flat_map(|(index, _)| &self.quorums[*index].write.unstaged);
            Reverse(segments.map(|segment| segment.bytes.len()).sum::<usize>())
        });
        asked.into_iter().map(|(worker, quorums)| self.call(snapshot, worker, quorums)).collect()
    }

    fn call(&mut self, snapshot: &Snapshot, worker: WorkerId, asked: Vec<(usize, Head)>) -> Action {
        let quorums = || asked.iter().map(|&(index, _)| &self.quorums[index]);
        let lacks_segments = |quorum: &&BucketQuorum| {
            !quorum.recipients.iter().any(|it| it.worker == worker && it.has_segments)
        };
        let segments = quorums()
            .filter(lacks_segments)
            .flat_map(|quorum| quorum.write.unstaged.iter().cloned())
            .collect();
        let message = Link {
            stage: Stage {
                to: Addressee { cluster: snapshot.cluster, worker },
                commit: self.commit,
                segments,
            },
            links: quorums().map(|quorum| quorum.link(self.commit)).collect(),
            follows: snapshot.version,
        };
        let call = CallId(self.next_call);
        self.next_call += 1;
        let Member { address, start, .. } = snapshot.workers[worker.index()];
        self.calls.insert(call, OpenCall { worker, start, asked });
        Action::Link { call, worker, address, message }
    }

    /// Records a reply. Says whether the worker refused a bucket that has no quorum yet.
    pub fn count(&mut self, call: CallId, reply: Result<Linked>) -> bool {
        let Some(OpenCall { worker, start, asked }) = self.calls.remove(&call) else { return false };
        let abstained =
            FxHashSet::from_iter(reply.iter().flat_map(|linked| linked.abstained.iter().copied()));
        let is_full = reply.as_ref().is_ok_and(|linked| linked.is_full);
        let refused = reply.map(|linked| FxHashSet::from_iter(linked.refused));
        let mut is_refused = false;
        for (index, parent) in asked {
            let quorum = &mut self.quorums[index];
            let was_reached = quorum.is_reached();
            let is_synced = refused.as_ref().is_ok_and(|refused| !refused.contains(&quorum.write.key));
            let recipient = quorum.recipients.iter_mut().find(|it| (it.worker, it.start) == (worker, start));
            let Some(recipient) =
                recipient.filter(|recipient| quorum.parent == parent && recipient.ack != Ack::Synced)
            else {
                continue;
            };
            let no = if abstained.contains(&quorum.write.key) { Ack::Abstained } else { Ack::Refused };
            recipient.ack = if is_synced { Ack::Synced } else { no };
            (recipient.has_failed, recipient.has_segments) = (recipient.ack == Ack::Refused, is_synced);
            is_refused |= !was_reached && (recipient.has_failed || quorum.is_uncheckable());
            if quorum.has_passed() {
                for recipient in quorum.recipients.iter_mut().filter(|it| it.ack == Ack::Abstained) {
                    (recipient.ack, self.has_relieved) = (Ack::Unsent, true);
                }
            }
            self.unreached -= usize::from(!was_reached && quorum.is_reached());
        }
        if is_refused {
            let lacks = || match is_full {
                true => Code::DiskFull
                    .error("its disk is too full for the earlier commits or staged rows that it lacks"),
                false => Code::Unavailable.error("it lacks earlier commits or staged rows"),
            };
            self.failures.insert(worker, refused.err().unwrap_or_else(lacks));
        }
        is_refused
    }

    pub fn has_refused(&self, worker: WorkerId) -> bool {
        self.failures.contains_key(&worker)
    }

    /// A bucket that no voter can check.
    pub fn uncheckable(&self) -> Option<ReplicaKey> {
        self.quorums.iter().find(|quorum| quorum.is_uncheckable()).map(|quorum| quorum.write.key)
    }

    /// Why some bucket gets no quorum unless a worker changes its answer.
    pub fn unreachable(&self, snapshot: &Snapshot) -> Option<Error> {
        let quorum = self.quorums.iter().find(|quorum| quorum.is_unreachable())?;
        let failed = quorum.voters().filter(|recipient| recipient.has_failed);
        let failures =
            failed.filter_map(|recipient| Some((recipient.worker, self.failures.get(&recipient.worker)?)));
        let key = quorum.write.key;
        Some(
            destinations::of(snapshot, [key])
                .map_or_else(|dropped| dropped, |all| no_quorum(&all, key, failures)),
        )
    }
}
