//! Sends segments to their replicas, from a coordinator or a worker, at the speed of each bucket's quorum.
//!
//! *Staged* segments are synced on a worker under the commit's id, where no query looks until the commit has linked
//! them and won. A *flush* stages one buffer of rows. It ends once every bucket has a quorum and the other workers have
//! answered, failed or run out of their grace period.
//!
//! ```text
//! flush   w0       w1       w2
//! 1       synced   synced   too slow    w2 is behind from here on
//! 2       synced   synced   not sent
//! 3       synced   fails    synced      the quorum needs w2, so it is sent this flush after all
//! ```
//!
//! A slow worker thus holds up one flush and not all. It fetches what it lacks from its peers: when it is asked to
//! link, when it starts, or by repair after the commit. A commit's last flush hardly waits, unless rows would be missed.
//!
//! Invariant: when a flush succeeds, each of its segments is synced on a quorum of its bucket's voters. No commit
//! counts on that, since a disk may be gone by then: a replica links only the segments that it has.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_protocol::data::{Addressee, Stage, StagedSegment};
use berth_protocol::writes::{Destinations, Recipient};
use berth_rpc::Peer;
use berth_types::{CommitId, Error, ReplicaKey, Result, WorkerId, is_quorum};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep};

use crate::Context;
use crate::commit::{DURATION_MAX, STUCK_MAX, TIMEOUT, fenced, too_slow};
use crate::destinations::{self, no_quorum};

const MESSAGE_BYTES: usize = 8 << 20;
/// So that a worker receives one while it syncs another.
const MESSAGES_IN_FLIGHT: usize = 3;
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(250);
const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// The other workers get this, and as long again as the quorums took. Fetching the whole commit later costs more.
const GRACE: Duration = Duration::from_secs(3);
/// A worker that has not even answered probes for this long gets no grace period.
const SUSPECTED_AFTER: Duration = Duration::from_millis(500);
/// On a link that workers share, a flush's own traffic can starve some of their connections until it is through. So
/// a bucket may be without a quorum for as much longer as the flush would take at this rate, within a limit.
const SLOW_LINK_BYTES_PER_S: f64 = 5e6;
const CONGESTION_MAX: Duration = Duration::from_secs(25);

#[derive(Default)]
pub struct Staging {
    /// The workers that missed the last flush that was for them.
    behind: Mutex<FxHashSet<WorkerId>>,
    /// No flush follows the next.
    is_ending: bool,
}

/// How a node reaches the workers.
pub trait Peers: Sync {
    /// Ends once the worker has synced the segments, or has been silent for a few seconds.
    fn stage(&self, to: &Recipient, stage: &Stage) -> impl Future<Output = Result<()>> + Send;
    /// For how long it has not answered probes.
    fn silence(&self, worker: WorkerId, of: &Recipient) -> Duration;
}

/// One flush on its way.
struct Flush<'a, P> {
    peers: &'a P,
    destinations: &'a Destinations,
    commit: CommitId,
    /// The last error of each worker that is being tried again.
    failures: Mutex<FxHashMap<WorkerId, Error>>,
    /// When a message was last synced, or else when the flush began.
    progressed: Mutex<Instant>,
}

impl Staging {
    /// For the flush that the commit's links follow.
    pub(crate) fn ending(self) -> Staging {
        Staging { is_ending: true, ..self }
    }

    pub(crate) async fn stage_from_coordinator(
        &self,
        context: &Context,
        commit: CommitId,
        segments: Vec<StagedSegment>,
    ) -> Result<()> {
        let destinations = destinations::of(&context.catalog.cached(), segments.iter().map(|it| it.key))?;
        self.stage(context, &destinations, commit, segments).await?;
        if context.catalog.cached().may_still_win(commit) { Ok(()) } else { Err(fenced()) }
    }

    /// `destinations` has the bucket of every segment.
    pub async fn stage(
        &self,
        peers: &impl Peers,
        destinations: &Destinations,
        commit: CommitId,
        segments: Vec<StagedSegment>,
    ) -> Result<()> {
        // Those that may lack a quorum. One that has it keeps it, and is not looked at again.
        let mut keys = Vec::from_iter(segments.iter().map(|segment| segment.key));
        keys.dedup();
        let mut by_worker = by_recipient(destinations, segments);
        let sizes = by_worker.values().map(|own| own.iter().map(|it| it.bytes.len()).sum::<usize>());
        let (bytes, most_bytes) = (sizes.clone().sum::<usize>(), sizes.max().unwrap_or(0));
        // What is sent at once reaches a slow worker before its links do, whether or not anybody waits.
        let misses_nothing = self.is_ending && most_bytes <= MESSAGES_IN_FLIGHT * MESSAGE_BYTES;
        let grace = if misses_nothing { Duration::ZERO } else { GRACE };
        let stuck_max =
            STUCK_MAX + Duration::from_secs_f64(bytes as f64 / SLOW_LINK_BYTES_PER_S).min(CONGESTION_MAX);
        let mut waiting: FxHashSet<WorkerId> = by_worker.keys().copied().collect();
        let mut withheld: BTreeMap<_, _> =
            by_worker.extract_if(.., |worker, _| self.behind.lock().contains(worker)).collect();
        let flush = Flush {
            peers,
            destinations,
            commit,
            failures: Mutex::default(),
            progressed: Mutex::new(Instant::now()),
        };
        let mut deliveries: FuturesUnordered<_> =
            by_worker.into_iter().map(|(worker, segments)| flush.deliver(worker, segments)).collect();
        let began = Instant::now();
        let (mut quorum_after, mut stuck_since, mut last) = (None, None, None);
        let mut review = tokio::time::interval(REVIEW_EVERY);
        loop {
            tokio::select! {
                Some(worker) = deliveries.next(), if !deliveries.is_empty() => {
                    waiting.remove(&worker);
                    last = Some(worker);
                    self.behind.lock().remove(&worker);
                    if !deliveries.is_empty() {
                        continue;
                    }
                }
                _ = review.tick() => {}
            }
            let failures = flush.failures.lock();
            let is_out = |worker: &WorkerId| failures.contains_key(worker) || withheld.contains_key(worker);
            let is_synced = |worker: &WorkerId| !waiting.contains(worker);
            while keys.pop_if(|key| has_quorum(destinations, *key, is_synced)).is_some() {}
            let is_any_out = !failures.is_empty() || !withheld.is_empty();
            let is_stuck = |key: &ReplicaKey| !has_quorum(destinations, *key, |worker| !is_out(worker));
            if keys.is_empty() {
                let is_late = began.elapsed() > *quorum_after.get_or_insert(began.elapsed()) * 2 + grace;
                if is_late || waiting.iter().all(|worker| is_out(worker) || flush.is_suspected(*worker)) {
                    break;
                }
            } else if let Some(key) = is_any_out.then(|| keys.iter().copied().find(is_stuck)).flatten() {
                if stuck_since.get_or_insert_with(Instant::now).elapsed() >= stuck_max {
                    let voters = destinations.buckets[&key].voters.iter();
                    let failed = voters.filter_map(|worker| Some((*worker, failures.get(worker)?)));
                    return Err(no_quorum(destinations, key, failed));
                }
                let needed = std::mem::take(&mut withheld).into_iter();
                deliveries.extend(needed.map(|(worker, segments)| flush.deliver(worker, segments)));
            } else if flush.progressed.lock().elapsed() >= DURATION_MAX {
                return Err(too_slow(DURATION_MAX));
            } else {
                stuck_since = None;
            }
        }
        tracing::debug!(bytes, ?quorum_after, took = ?began.elapsed(), ?last, behind = waiting.len(), "staged");
        self.behind.lock().extend(waiting);
        Ok(())
    }
}

fn by_recipient(
    destinations: &Destinations,
    segments: Vec<StagedSegment>,
) -> BTreeMap<WorkerId, Vec<StagedSegment>> {
    let mut by_worker: BTreeMap<WorkerId, Vec<StagedSegment>> = BTreeMap::new();
    for segment in segments {
        let recipients = &destinations.buckets[&segment.key];
        for worker in recipients.voters.iter().chain(&recipients.learner) {
            by_worker.entry(*worker).or_default().push(segment.clone());
        }
    }
    by_worker
}

/// Whether `counts` holds for a quorum of the bucket's voters.
fn has_quorum(destinations: &Destinations, key: ReplicaKey, counts: impl Fn(&WorkerId) -> bool) -> bool {
    let vote = |voter| (destinations.workers[voter].zone, counts(voter));
    is_quorum(destinations.buckets[&key].voters.iter().map(vote))
}

impl Context {
    /// At the address that it has now.
    fn peer(&self, worker: WorkerId) -> Peer {
        self.network.peer(self.catalog.cached().workers[worker.index()].address)
    }
}

impl Peers for Context {
    async fn stage(&self, _: &Recipient, stage: &Stage) -> Result<()> {
        self.peer(stage.to.worker).call(stage, TIMEOUT).await?
    }

    fn silence(&self, worker: WorkerId, _: &Recipient) -> Duration {
        self.peer(worker).silence()
    }
}

impl<P: Peers> Flush<'_, P> {
    fn is_suspected(&self, worker: WorkerId) -> bool {
        self.peers.silence(worker, &self.destinations.workers[&worker]) >= SUSPECTED_AFTER
    }

    /// Ends once the worker has synced them all, which may be never.
    async fn deliver(&self, worker: WorkerId, segments: Vec<StagedSegment>) -> WorkerId {
        let to = Addressee { cluster: self.destinations.cluster, worker };
        let mut messages: Vec<Stage> = Vec::new();
        let mut bytes = MESSAGE_BYTES;
        for segment in segments {
            if bytes >= MESSAGE_BYTES {
                messages.push(Stage { to, commit: self.commit, segments: Vec::new() });
                bytes = 0;
            }
            bytes += segment.bytes.len();
            messages.last_mut().expect("one was pushed").segments.push(segment);
        }
        stream::iter(messages)
            .for_each_concurrent(MESSAGES_IN_FLIGHT, |message| self.send(worker, message))
            .await;
        worker
    }

    async fn send(&self, worker: WorkerId, message: Stage) {
        loop {
            match self.peers.stage(&self.destinations.workers[&worker], &message).await {
                Ok(()) => {
                    *self.progressed.lock() = Instant::now();
                    return drop(self.failures.lock().remove(&worker));
                }
                Err(error) => drop(self.failures.lock().insert(worker, error)),
            }
            sleep(SEND_AGAIN_AFTER).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use berth_protocol::writes::Recipients;
    use berth_types::{ClusterId, TableId, WriterId, Zone};
    use tokio::sync::watch;

    use super::*;

    const SLOW: WorkerId = WorkerId(2);
    const KEY: ReplicaKey = ReplicaKey { table: TableId(0), bucket: 0 };

    /// It answers every probe, and syncs once the flush has asked after it ten times.
    struct OneSlow(watch::Sender<u32>);

    impl Peers for OneSlow {
        async fn stage(&self, _: &Recipient, stage: &Stage) -> Result<()> {
            if stage.to.worker == SLOW {
                self.0.subscribe().wait_for(|asked| *asked >= 10).await.unwrap();
            }
            Ok(())
        }

        fn silence(&self, _: WorkerId, _: &Recipient) -> Duration {
            self.0.send_modify(|asked| *asked += 1);
            Duration::ZERO
        }
    }

    async fn waits_for_the_slow_one(staging: Staging, messages: u64) -> bool {
        let voters = Vec::from_iter((0..3).map(WorkerId));
        let recipient =
            Recipient { name: String::new(), address: ([127, 0, 0, 1], 1).into(), zone: Zone::default() };
        let destinations = Destinations {
            cluster: ClusterId(1),
            workers: voters.iter().map(|voter| (*voter, recipient.clone())).collect(),
            buckets: [(KEY, Recipients { voters, learner: None })].into(),
            table_names: BTreeMap::new(),
        };
        let segment = |ordinal| StagedSegment { key: KEY, ordinal, bytes: vec![0; MESSAGE_BYTES].into() };
        let (peers, commit) = (OneSlow(watch::Sender::new(0)), CommitId { writer: WriterId(0), sequence: 0 });
        staging.stage(&peers, &destinations, commit, (0..messages).map(segment).collect()).await.unwrap();
        !staging.behind.lock().contains(&SLOW)
    }

    #[tokio::test]
    async fn a_flush_waits_for_a_slow_worker_only_if_that_would_miss_rows() {
        assert!(!waits_for_the_slow_one(Staging::default().ending(), 3).await);
        assert!(waits_for_the_slow_one(Staging::default().ending(), 4).await);
        assert!(waits_for_the_slow_one(Staging::default(), 1).await);
    }
}
