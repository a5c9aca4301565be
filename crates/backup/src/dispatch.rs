//! Has one table's buckets copied by their voters, all workers at once.
//!
//! Each worker takes a few buckets at a time, so a slow one does less of a backup. One whose call has failed rests, and
//! then chooses after the others. It goes on until every bucket is done, or none has got anywhere for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use berth_catalog::{Catalog, Group, Member};
use berth_protocol::backups::Progress;
use berth_protocol::data::Addressee;
use berth_rpc::{Call, Network};
use berth_types::{Bucket, Code, Error, GroupId, Result, WorkerId};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

const BUCKETS_PER_CALL: usize = 16;
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// For a worker that answers probes and nothing else. One that is well needs this long only for a gigabyte at 2 MB/s.
const CALL_TIME_MAX: Duration = Duration::from_secs(600);
/// Time for a worker to restart and catch up.
const STUCK_MAX: Duration = Duration::from_secs(30);
/// S3 takes minutes to spread a busy prefix over more of its servers.
const THROTTLED_MAX: Duration = Duration::from_secs(600);
/// After this, a voter that has nothing else to do takes the bucket too.
const CLAIM_FOR: Duration = Duration::from_secs(15);
const REST: Duration = Duration::from_millis(500);

/// By whom a bucket must be copied.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    AnyVoter,
    /// All are asked, and the learner too, whose move may end before the commit. One that fails gets the rows from its
    /// peers after the commit.
    Majority,
}

/// The workers that had not replied when an earlier table was done. They are still asked, but nobody waits for them until
/// they have replied again. Otherwise one that hangs would hold up every table.
pub(crate) type Stragglers = Mutex<BTreeSet<WorkerId>>;

pub(crate) struct Dispatch<'a> {
    pub catalog: &'a Catalog,
    pub network: &'a Network,
    pub group: GroupId,
    pub need: Need,
    pub stragglers: &'a Stragglers,
}

struct State<T> {
    need: Need,
    /// How many voters must have done a bucket.
    needed: usize,
    tasks: BTreeMap<Bucket, Task<T>>,
    workers: BTreeMap<WorkerId, Voter>,
    stragglers: BTreeSet<WorkerId>,
    copied_bytes: u64,
    progressed_at: Instant,
    last_failure: Option<Error>,
}

struct Task<T> {
    /// When it was given to a worker that has not replied.
    claimed_at: Option<Instant>,
    done_by: Vec<WorkerId>,
    /// Its copy does not count.
    learner: Option<WorkerId>,
    outcome: Option<T>,
}

impl<T> Task<T> {
    fn votes(&self) -> usize {
        self.done_by.iter().filter(|worker| Some(**worker) != self.learner).count()
    }
}

#[derive(Default)]
struct Voter {
    buckets: Vec<Bucket>,
    is_busy: bool,
    /// If its last call did.
    failed_at: Option<Instant>,
    is_full: bool,
}

impl Dispatch<'_> {
    /// `call` makes the message about some buckets. Returns each bucket's outcome, and how many bytes were copied.
    pub async fn run<T, C: Call<Reply = Result<Vec<Progress<T>>>>>(
        &self,
        buckets: impl Iterator<Item = Bucket>,
        call: impl Fn(Addressee, &[Bucket]) -> C,
    ) -> Result<(Vec<(Bucket, T)>, u64)> {
        let mut state = State::new(self.need, buckets, self.stragglers.lock().clone());
        let mut calls = FuturesUnordered::new();
        let mut look_at = Instant::now();
        loop {
            let snapshot = self.catalog.cached();
            if look_at <= Instant::now() {
                // The newest voters, since a worker that was lost is replaced. They hold every pinned version.
                let gone = || {
                    Code::Conflict.error("this coordinator was away for so long that a table was given up")
                };
                state.deal(snapshot.groups.get(&self.group).ok_or_else(gone)?);
                look_at = Instant::now() + REST;
            }
            let is_done = state.tasks.values().all(|task| task.votes() >= state.needed);
            let is_throttled =
                state.last_failure.as_ref().is_some_and(|it| it.message.contains("<Code>SlowDown</Code>"));
            let is_stuck =
                state.progressed_at.elapsed() > if is_throttled { THROTTLED_MAX } else { STUCK_MAX };
            for (worker, buckets) in state.claims(!is_done && !is_stuck) {
                let message = call(Addressee { cluster: snapshot.cluster, worker }, &buckets);
                calls.push(self.ask(snapshot.workers[worker.index()].clone(), worker, buckets, message));
            }
            let awaits_others = self.need == Need::Majority
                && !is_stuck
                && state.busy().any(|worker| !state.stragglers.contains(&worker));
            if is_done && !awaits_others {
                *self.stragglers.lock() = state.busy().chain(state.stragglers.iter().copied()).collect();
                let outcomes =
                    state.tasks.into_iter().map(|(bucket, task)| (bucket, task.outcome.expect("it is done")));
                return Ok((outcomes.collect(), state.copied_bytes));
            }
            if is_stuck && calls.is_empty() {
                return Err(state
                    .last_failure
                    .unwrap_or_else(|| Code::Unavailable.error("no worker copies its buckets")));
            }
            tokio::select! {
                Some((worker, buckets, reply)) = calls.next() => state.record(worker, &buckets, reply)?,
                () = sleep_until(look_at) => {}
            }
        }
    }

    async fn ask<T, C: Call<Reply = Result<Vec<Progress<T>>>>>(
        &self,
        member: Member,
        worker: WorkerId,
        buckets: Vec<Bucket>,
        message: C,
    ) -> (WorkerId, Vec<Bucket>, Result<Vec<Progress<T>>>) {
        let reply = timeout(CALL_TIME_MAX, self.network.peer(member.address).call(&message, SILENCE_MAX));
        let reply = match reply.await {
            Ok(reply) => reply.map_err(Error::from).flatten(),
            Err(_) => Err(Code::Unavailable.error(format!("it copied no file in {CALL_TIME_MAX:?}"))),
        };
        (worker, buckets, reply.map_err(|error| error.at(format_args!("worker {}", member.name))))
    }
}

impl<T> State<T> {
    fn new(need: Need, buckets: impl Iterator<Item = Bucket>, stragglers: BTreeSet<WorkerId>) -> State<T> {
        let task =
            |bucket| (bucket, Task { claimed_at: None, done_by: Vec::new(), learner: None, outcome: None });
        State {
            need,
            needed: 1,
            tasks: buckets.map(task).collect(),
            workers: BTreeMap::new(),
            stragglers,
            copied_bytes: 0,
            progressed_at: Instant::now(),
            last_failure: None,
        }
    }

    fn task(&mut self, bucket: Bucket) -> &mut Task<T> {
        self.tasks.get_mut(&bucket).expect("only the tasks' buckets are dealt")
    }

    fn voter(&mut self, worker: WorkerId) -> &mut Voter {
        self.workers.entry(worker).or_default()
    }

    fn busy(&self) -> impl Iterator<Item = WorkerId> {
        self.workers.iter().filter(|(_, voter)| voter.is_busy).map(|(&worker, _)| worker)
    }

    fn deal(&mut self, group: &Group) {
        self.needed = if self.need == Need::AnyVoter { 1 } else { group.map.majority() };
        self.workers.values_mut().for_each(|voter| voter.buckets.clear());
        for (&bucket, task) in &mut self.tasks {
            task.learner = group.incoming(bucket).filter(|_| self.need == Need::Majority).map(|it| it.to);
            for &worker in group.map.voters(bucket).iter().chain(&task.learner) {
                self.workers.entry(worker).or_default().buckets.push(bucket);
            }
        }
    }

    /// What each idle worker is to do next. The one that failed last chooses last, or it could take the same bucket
    /// from its sound peers again and again.
    fn claims(&mut self, tries_again: bool) -> Vec<(WorkerId, Vec<Bucket>)> {
        let is_ready = |voter: &Voter| {
            !voter.is_busy && voter.failed_at.is_none_or(|at| tries_again && at.elapsed() >= REST)
        };
        let ready = self.workers.iter().filter(|(_, voter)| is_ready(voter));
        let mut ready = Vec::from_iter(ready.map(|(&worker, voter)| (voter.failed_at, worker)));
        ready.sort_unstable();
        let claims = ready.into_iter().map(|(_, worker)| (worker, self.claim(worker)));
        claims.filter(|(_, buckets)| !buckets.is_empty()).collect()
    }

    fn claim(&mut self, worker: WorkerId) -> Vec<Bucket> {
        let own = |is_open: &dyn Fn(&Task<T>) -> bool| {
            Vec::from_iter(
                self.workers[&worker].buckets.iter().copied().filter(|it| is_open(&self.tasks[it])),
            )
        };
        let mut open = match self.need {
            Need::AnyVoter => own(&|task| task.done_by.is_empty() && task.claimed_at.is_none()),
            Need::Majority => own(&|task| !task.done_by.contains(&worker)),
        };
        if open.is_empty() && self.need == Need::AnyVoter {
            open = own(&|task| {
                task.done_by.is_empty() && task.claimed_at.is_some_and(|at| at.elapsed() > CLAIM_FOR)
            });
        }
        // A small share of what is left, so that the other voters have some, and all end together.
        let share = if self.need == Need::AnyVoter { open.len().div_ceil(8) } else { open.len() };
        open.truncate(share.min(BUCKETS_PER_CALL));
        if !self.stragglers.contains(&worker) {
            open.iter().for_each(|bucket| self.task(*bucket).claimed_at = Some(Instant::now()));
        }
        self.voter(worker).is_busy = !open.is_empty();
        open
    }

    /// On a majority of its voters. A backup's own place is full for all of them alike.
    fn has_room_for(&self, bucket: Bucket) -> bool {
        let task = &self.tasks[&bucket];
        let with_room = self.workers.iter().filter(|(worker, voter)| {
            Some(**worker) != task.learner
                && voter.buckets.contains(&bucket)
                && (!voter.is_full || task.done_by.contains(worker))
        });
        self.need == Need::Majority && with_room.count() >= self.needed
    }

    /// Fails only if no other worker, and no later try, could do better.
    fn record(
        &mut self,
        worker: WorkerId,
        buckets: &[Bucket],
        reply: Result<Vec<Progress<T>>>,
    ) -> Result<()> {
        buckets.iter().for_each(|bucket| self.task(*bucket).claimed_at = None);
        let voter = self.voter(worker);
        (voter.is_busy, voter.failed_at) = (false, reply.is_err().then(Instant::now));
        voter.is_full = reply.as_ref().is_err_and(|error| error.code == Code::DiskFull);
        let can_be_spared = voter.is_full && buckets.iter().all(|bucket| self.has_room_for(*bucket));
        let progress = match reply {
            Err(error) if can_be_spared || matches!(error.code, Code::Unavailable | Code::Busy) => {
                tracing::debug!(%error, "a worker cannot copy its buckets now");
                self.last_failure = Some(error);
                return Ok(());
            }
            reply => reply?,
        };
        self.stragglers.remove(&worker);
        for (&bucket, Progress { copied_bytes, checked_bytes, done }) in buckets.iter().zip(progress) {
            self.copied_bytes += copied_bytes;
            if copied_bytes + checked_bytes > 0 || done.is_some() {
                self.progressed_at = Instant::now();
            }
            if done.is_some() {
                let task = self.task(bucket);
                task.done_by.push(worker);
                task.outcome = done;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use berth_types::BucketMap;

    use super::*;

    #[test]
    fn a_straggler_keeps_no_bucket_from_the_other_voters_until_it_has_replied() {
        let [straggler, other] = [0, 1].map(WorkerId);
        let mut state = State::<()>::new(Need::AnyVoter, 0..1, [straggler].into());
        let map = BucketMap::new(2, vec![straggler, other]);
        state.deal(&Group { name: None, map, replicas_wanted: 2, incoming: Vec::new(), former: Vec::new() });
        assert_eq!(state.claims(true), [(straggler, vec![0]), (other, vec![0])]);
        for worker in [straggler, other] {
            let progress = Progress { copied_bytes: 1, checked_bytes: 0, done: None };
            state.record(worker, &[0], Ok(vec![progress])).unwrap();
        }
        assert_eq!(state.claims(true), [(straggler, vec![0])]);
    }
}
