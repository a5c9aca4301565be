//! Has one table's buckets copied by their voters, all workers at once.
//!
//! In a *round* each worker takes a few buckets at a time, until none is left for it or a call fails. So a slow worker
//! does less of a backup. Rounds follow each other until every bucket is done, or none has got anywhere for a while.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Catalog, Snapshot};
use berth_protocol::backups::Progress;
use berth_protocol::data::Addressee;
use berth_rpc::{Call, Network};
use berth_types::{Bucket, BucketMap, Code, Error, GroupId, Result, WorkerId};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const BUCKETS_PER_CALL: usize = 16;
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// For a worker that answers probes and nothing else. One that is well needs this long only for a gigabyte at 2 MB/s.
const CALL_TIME_MAX: Duration = Duration::from_secs(600);
/// Time for a worker to restart and catch up.
const STUCK_MAX: Duration = Duration::from_secs(30);
const BETWEEN_ROUNDS: Duration = Duration::from_millis(500);

/// By whom a bucket must be copied.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    AnyVoter,
    /// All are asked. One that fails gets the rows from its peers after the commit.
    Majority,
}

pub(crate) struct Dispatch<'a> {
    pub catalog: &'a Catalog,
    pub network: &'a Network,
    pub group: GroupId,
    pub need: Need,
}

struct State<T> {
    tasks: BTreeMap<Bucket, Task<T>>,
    copied_bytes: u64,
    progressed_at: Instant,
    last_failure: Option<Error>,
}

struct Task<T> {
    /// It is with a worker, and no other need take it.
    is_claimed: bool,
    done_by: Vec<WorkerId>,
    outcome: Option<T>,
}

impl Dispatch<'_> {
    /// `call` makes the message about some buckets. Returns each bucket's outcome, and how many bytes were copied.
    pub async fn run<T, C: Call<Reply = Result<Vec<Progress<T>>>>>(
        &self,
        buckets: impl Iterator<Item = Bucket>,
        call: impl Fn(Addressee, &[Bucket]) -> C,
    ) -> Result<(Vec<(Bucket, T)>, u64)> {
        let task = |bucket| (bucket, Task { is_claimed: false, done_by: Vec::new(), outcome: None });
        let tasks = buckets.map(task).collect();
        let state =
            Mutex::new(State { tasks, copied_bytes: 0, progressed_at: Instant::now(), last_failure: None });
        loop {
            // The newest voters, since a worker that was lost is replaced. They hold every pinned version.
            let snapshot = self.catalog.cached();
            let gone =
                || Code::Conflict.error("this coordinator was away for so long that a table was given up");
            let map = &snapshot.groups.get(&self.group).ok_or_else(gone)?.map;
            let mut by_worker = BTreeMap::<WorkerId, Vec<Bucket>>::new();
            for &bucket in state.lock().tasks.keys() {
                map.voters(bucket).iter().for_each(|&voter| by_worker.entry(voter).or_default().push(bucket));
            }
            let workers = by_worker.iter();
            try_join_all(
                workers.map(|(&worker, own)| self.keep_asking(&snapshot, worker, own, &state, &call)),
            )
            .await?;
            if self.is_over(&mut state.lock(), map)? {
                let State { tasks, copied_bytes, .. } = state.into_inner();
                let outcomes =
                    tasks.into_iter().map(|(bucket, task)| (bucket, task.outcome.expect("it is done")));
                return Ok((outcomes.collect(), copied_bytes));
            }
            sleep(BETWEEN_ROUNDS).await;
        }
    }

    fn is_over<T>(&self, state: &mut State<T>, map: &BucketMap) -> Result<bool> {
        let needed = if self.need == Need::AnyVoter { 1 } else { map.majority() };
        let is_done = state.tasks.values().all(|task| task.done_by.len() >= needed);
        match state.last_failure.take() {
            Some(failure) if !is_done && state.progressed_at.elapsed() > STUCK_MAX => Err(failure),
            _ => Ok(is_done),
        }
    }

    /// Fails only if no other worker, and no later try, could do better.
    async fn keep_asking<T, C: Call<Reply = Result<Vec<Progress<T>>>>>(
        &self,
        snapshot: &Arc<Snapshot>,
        worker: WorkerId,
        own: &[Bucket],
        state: &Mutex<State<T>>,
        call: &impl Fn(Addressee, &[Bucket]) -> C,
    ) -> Result<()> {
        let member = &snapshot.workers[worker.index()];
        loop {
            let buckets = state.lock().claim(worker, own, self.need);
            if buckets.is_empty() {
                return Ok(());
            }
            let message = call(Addressee { cluster: snapshot.cluster, worker }, &buckets);
            let reply = timeout(CALL_TIME_MAX, self.network.peer(member.address).call(&message, SILENCE_MAX));
            let reply = match reply.await {
                Ok(reply) => reply.map_err(Error::from).flatten(),
                Err(_) => Err(Code::Unavailable.error(format!("it copied no file in {CALL_TIME_MAX:?}"))),
            };
            let mut state = state.lock();
            buckets.iter().for_each(|bucket| state.task(*bucket).is_claimed = false);
            match reply.map_err(|error| error.at(format_args!("worker {}", member.name))) {
                Ok(progress) => state.record(worker, &buckets, progress),
                Err(error) if matches!(error.code, Code::Unavailable | Code::Busy) => {
                    tracing::debug!(%error, "a worker cannot copy its buckets now");
                    state.last_failure = Some(error);
                    return Ok(());
                }
                Err(error) => return Err(error),
            }
        }
    }
}

impl<T> State<T> {
    fn task(&mut self, bucket: Bucket) -> &mut Task<T> {
        self.tasks.get_mut(&bucket).expect("only the tasks' buckets are dealt")
    }

    fn claim(&mut self, worker: WorkerId, own: &[Bucket], need: Need) -> Vec<Bucket> {
        let is_open = |bucket: &Bucket| match (&self.tasks[bucket], need) {
            (task, Need::AnyVoter) => !task.is_claimed && task.done_by.is_empty(),
            (task, Need::Majority) => !task.done_by.contains(&worker),
        };
        let open = Vec::from_iter(own.iter().copied().filter(is_open));
        // A small share of what is left, so that the other voters have some, and all end together.
        let share = if need == Need::AnyVoter { open.len().div_ceil(8) } else { open.len() };
        let claimed = Vec::from_iter(open.into_iter().take(share.min(BUCKETS_PER_CALL)));
        claimed.iter().for_each(|bucket| self.task(*bucket).is_claimed = true);
        claimed
    }

    fn record(&mut self, worker: WorkerId, buckets: &[Bucket], progress: Vec<Progress<T>>) {
        for (&bucket, Progress { copied_bytes, done }) in buckets.iter().zip(progress) {
            self.copied_bytes += copied_bytes;
            if copied_bytes > 0 || done.is_some() {
                self.progressed_at = Instant::now();
            }
            if done.is_some() {
                let task = self.task(bucket);
                task.done_by.push(worker);
                task.outcome = done;
            }
        }
    }
}
