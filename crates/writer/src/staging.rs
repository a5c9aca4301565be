//! Sends a bulk load's segments to their replicas, at the speed of each bucket's quorum.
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
//! link, when it starts, or by repair after the commit.
//!
//! Invariant: when a flush succeeds, each of its segments is synced on a quorum of its bucket's voters. No commit
//! counts on that, since a disk may be gone by then: a replica links only the segments that it has.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_catalog::Snapshot;
use berth_protocol::data::{Addressee, Stage, StagedSegment};
use berth_rpc::Peer;
use berth_types::{CommitId, Error, ReplicaKey, Result, WorkerId};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep};

use crate::Context;
use crate::commit::{DURATION_MAX, STUCK_MAX, TIMEOUT, dropped, fenced, no_quorum, too_slow};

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
pub(crate) struct Staging {
    /// The workers that missed the last flush that was for them.
    behind: FxHashSet<WorkerId>,
}

/// One flush on its way.
struct Flush<'a> {
    context: &'a Context,
    commit: CommitId,
    /// The last error of each worker that is being tried again.
    failures: Mutex<FxHashMap<WorkerId, Error>>,
    /// When a message was last synced, or else when the flush began.
    progressed: Mutex<Instant>,
}

impl Staging {
    pub async fn stage(
        &mut self,
        context: &Context,
        commit: CommitId,
        segments: Vec<StagedSegment>,
    ) -> Result<()> {
        let snapshot = context.catalog.cached();
        let keys: FxHashSet<ReplicaKey> = segments.iter().map(|segment| segment.key).collect();
        let mut by_worker = by_recipient(&snapshot, segments)?;
        let bytes: usize = by_worker.values().flatten().map(|segment| segment.bytes.len()).sum();
        let stuck_max =
            STUCK_MAX + Duration::from_secs_f64(bytes as f64 / SLOW_LINK_BYTES_PER_S).min(CONGESTION_MAX);
        let mut waiting: FxHashSet<WorkerId> = by_worker.keys().copied().collect();
        let mut withheld: BTreeMap<_, _> =
            by_worker.extract_if(.., |worker, _| self.behind.contains(worker)).collect();
        let flush =
            Flush { context, commit, failures: Mutex::default(), progressed: Mutex::new(Instant::now()) };
        let mut deliveries: FuturesUnordered<_> =
            by_worker.into_iter().map(|(worker, segments)| flush.deliver(worker, segments)).collect();
        let began = Instant::now();
        let (mut quorum_after, mut stuck_since) = (None, None);
        let mut review = tokio::time::interval(REVIEW_EVERY);
        loop {
            tokio::select! {
                Some(worker) = deliveries.next(), if !deliveries.is_empty() => {
                    waiting.remove(&worker);
                    self.behind.remove(&worker);
                    if !deliveries.is_empty() {
                        continue;
                    }
                }
                _ = review.tick() => {}
            }
            let failures = flush.failures.lock();
            let is_out = |worker: &WorkerId| failures.contains_key(worker) || withheld.contains_key(worker);
            if bucket_without_quorum(&snapshot, &keys, |worker| !waiting.contains(worker)).is_none() {
                let is_late = began.elapsed() > *quorum_after.get_or_insert(began.elapsed()) * 2 + GRACE;
                if is_late || waiting.iter().all(|worker| is_out(worker) || flush.is_suspected(*worker)) {
                    break;
                }
            } else if let Some(key) = bucket_without_quorum(&snapshot, &keys, |worker| !is_out(worker)) {
                if stuck_since.get_or_insert_with(Instant::now).elapsed() >= stuck_max {
                    let voters = map_of(&snapshot, key).voters(key.bucket).iter();
                    let failed = voters.filter_map(|worker| Some((*worker, failures.get(worker)?)));
                    return Err(no_quorum(&snapshot, key, failed));
                }
                let needed = std::mem::take(&mut withheld).into_iter();
                deliveries.extend(needed.map(|(worker, segments)| flush.deliver(worker, segments)));
            } else if flush.progressed.lock().elapsed() >= DURATION_MAX {
                return Err(too_slow(DURATION_MAX));
            } else {
                stuck_since = None;
            }
        }
        self.behind.extend(waiting);
        if context.catalog.cached().may_still_win(commit) { Ok(()) } else { Err(fenced()) }
    }
}

fn by_recipient(
    snapshot: &Snapshot,
    segments: Vec<StagedSegment>,
) -> Result<BTreeMap<WorkerId, Vec<StagedSegment>>> {
    let mut by_worker: BTreeMap<WorkerId, Vec<StagedSegment>> = BTreeMap::new();
    for segment in segments {
        let ReplicaKey { table, bucket } = segment.key;
        let group =
            &snapshot.groups[&snapshot.table(table).ok_or_else(|| dropped(snapshot, table))?.table.group];
        for worker in group.recipients(bucket) {
            by_worker.entry(worker).or_default().push(segment.clone());
        }
    }
    Ok(by_worker)
}

/// A bucket in which `counts` holds for no quorum of the voters.
fn bucket_without_quorum(
    snapshot: &Snapshot,
    keys: &FxHashSet<ReplicaKey>,
    counts: impl Fn(&WorkerId) -> bool,
) -> Option<ReplicaKey> {
    let voters = |key: ReplicaKey| map_of(snapshot, key).voters(key.bucket);
    keys.iter().copied().find(|key| !snapshot.is_quorum(voters(*key), |worker| counts(&worker)))
}

fn map_of(snapshot: &Snapshot, key: ReplicaKey) -> &berth_types::BucketMap {
    &snapshot.groups[&snapshot.table(key.table).expect("it was addressed by this snapshot").table.group].map
}

impl Flush<'_> {
    fn peer(&self, worker: WorkerId) -> Peer {
        self.context.network.peer(self.context.catalog.cached().workers[worker.index()].address)
    }

    fn is_suspected(&self, worker: WorkerId) -> bool {
        self.peer(worker).silence() >= SUSPECTED_AFTER
    }

    /// Ends once the worker has synced them all, which may be never.
    async fn deliver(&self, worker: WorkerId, segments: Vec<StagedSegment>) -> WorkerId {
        let to = Addressee { cluster: self.context.catalog.cached().cluster, worker };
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
            let reply = self.peer(worker).call(&message, TIMEOUT).await;
            match reply.map_err(Error::from).flatten() {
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
