//! Links the commits that change rows, once their keys have been looked up and checked. Verifies what a commit has staged.
//!
//! Both may wait for the disk, so they run beside the log's writer and not on it. The segments are staged first.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use berth_protocol::data::{BucketLink, Linked, LinkedSegments};
use berth_storage::{Contents, Store, Verdict};
use berth_types::{Bucket, CommitId, Head, ReplicaKey, Result, SegmentId, TableId};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Replicas;

/// For each core, so that one slow bucket holds up few others, and a large commit takes turns with small ones.
const JOBS_PER_CORE: usize = 4;
/// A job that has run for so long lets those go first that wait for a turn.
const TURN: Duration = Duration::from_millis(500);
/// Each keeps its thread while it waits.
const JOBS_GIVING_WAY_MAX: usize = 16;

pub(crate) struct Checks {
    /// One for each job that looks up keys.
    turns: Arc<Semaphore>,
    giving_way: Arc<Semaphore>,
    begun: Mutex<Vec<Weak<Check>>>,
}

/// The lookups for one call to link. They stop with the call, or when its coordinator says so.
pub(crate) struct Check {
    pub commit: CommitId,
    is_stopped: AtomicBool,
    /// It has begun another segment since its coordinator last asked.
    has_progressed: AtomicBool,
    /// Shared by a commit's calls, so that those which come while one reads the segments wait without a turn.
    verifying: Arc<tokio::sync::Mutex<()>>,
}

struct Turn {
    permit: Option<OwnedSemaphorePermit>,
    giving_way: Arc<Semaphore>,
    began: Instant,
}

impl Checks {
    pub fn new(cores: usize) -> Checks {
        let [turns, giving_way] = [2 * cores, JOBS_GIVING_WAY_MAX].map(Semaphore::new).map(Arc::new);
        Checks { turns, giving_way, begun: Mutex::default() }
    }

    pub fn begin(&self, commit: CommitId) -> Arc<Check> {
        let mut begun = self.begun.lock();
        begun.retain(|check| check.strong_count() > 0);
        let earlier = begun.iter().filter_map(Weak::upgrade).find(|check| check.commit == commit);
        let verifying = earlier.map(|check| check.verifying.clone()).unwrap_or_default();
        let check =
            Arc::new(Check { commit, is_stopped: false.into(), has_progressed: false.into(), verifying });
        begun.push(Arc::downgrade(&check));
        check
    }

    pub fn stop(&self, commit: CommitId) {
        self.of(commit).iter().for_each(|check| check.is_stopped.store(true, Relaxed));
    }

    fn of(&self, commit: CommitId) -> Vec<Arc<Check>> {
        self.begun.lock().iter().filter_map(Weak::upgrade).filter(|check| check.commit == commit).collect()
    }

    async fn turn(&self) -> Turn {
        let permit = self.turns.clone().acquire_owned().await.ok();
        Turn { permit, giving_way: self.giving_way.clone(), began: Instant::now() }
    }
}

impl Check {
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }

    /// False if it is to stop instead.
    fn begin_segment(&self) -> bool {
        self.has_progressed.store(true, Relaxed);
        !self.is_stopped()
    }
}

impl Turn {
    /// Blocks.
    fn give_way_if_over(&mut self) {
        if self.began.elapsed() > TURN
            && let Ok(_waiting) = self.giving_way.try_acquire()
            && let Some(turns) = self.permit.take().map(|permit| permit.semaphore().clone())
        {
            self.permit = futures::executor::block_on(turns.acquire_owned()).ok();
            self.began = Instant::now();
        }
    }
}

impl Replicas {
    /// Whether this commit's checks have got further since the last call.
    pub(crate) fn take_check_progress(&self, commit: CommitId) -> bool {
        let checks = self.checks.of(commit);
        let progressed = checks.iter().filter(|check| check.has_progressed.swap(false, Relaxed)).count();
        progressed > 0 || !checks.is_empty() && self.store.take_check_progress(commit)
    }

    /// Returns the keys of those links whose segments are not all here and sound. Private ones confirm nothing, and pass.
    pub(crate) async fn verify_staged(
        &self,
        check: &Arc<Check>,
        links: &[BucketLink],
    ) -> Result<Vec<ReplicaKey>> {
        let _verifying = check.verifying.lock().await;
        let (commit, check) = (check.commit, Arc::downgrade(check));
        let links = links.iter().filter(|link| !link.is_private(commit));
        let listed = links.flat_map(|link| link.segments.ordinals().map(|ordinal| (link.key, ordinal)));
        let failed = self.look_up(listed.collect(), move |store, turn, (key, ordinal)| {
            turn.give_way_if_over();
            let goes_on = check.upgrade().is_some_and(|check| check.begin_segment());
            let is_sound = goes_on && store.verify_staged(key, SegmentId::staged(commit, ordinal));
            (!is_sound).then_some(key)
        });
        let mut failed = Vec::from_iter(self.unless_disk_fails(failed).await?.into_iter().flatten());
        failed.dedup();
        Ok(failed)
    }

    /// Makes those of `links` that need a check and pass it. `refused` are the others' refusals. Nothing is synced.
    pub(crate) async fn link_checked(
        self: &Arc<Self>,
        check: &Arc<Check>,
        links: &[BucketLink],
        refused: Vec<ReplicaKey>,
    ) -> Result<Linked> {
        let checked = links.iter().filter_map(|link| match &link.segments {
            LinkedSegments::Checked { head, steps } => Some((link.key, link.parent, *head, steps.clone())),
            LinkedSegments::Appended(_) => None,
        });
        let (commit, check) = (check.commit, Arc::downgrade(check));
        let verdicts = self.look_up(checked.collect(), move |store, turn, (key, parent, head, steps)| {
            let goes_on = || {
                turn.give_way_if_over();
                check.upgrade().is_some_and(|check| check.begin_segment())
            };
            (key, store.check_link(commit, key, parent, head, &steps, goes_on))
        });
        let (mut linked, mut passed) = (Linked { refused, ..Linked::default() }, Vec::new());
        for (key, verdict) in self.unless_disk_fails(verdicts).await? {
            match verdict {
                Verdict::Held => continue,
                Verdict::Passed(link) => {
                    passed.push(link);
                    continue;
                }
                Verdict::Failed(violation) => linked.violation = Some((key, violation)),
                Verdict::Abstains => linked.abstained.push(key),
                Verdict::Incomplete => {}
            }
            linked.refused.push(key);
        }
        if !passed.is_empty() {
            let written = self.write(0, move |store| store.link_checked(passed));
            linked.refused.extend(self.unless_disk_fails(written).await?);
        }
        Ok(linked)
    }

    /// Makes the heads of these replicas readable that only lack their delete bitmaps.
    pub(crate) async fn derive(&self, keys: impl Iterator<Item = ReplicaKey>) -> Result<()> {
        self.look_up(self.store.underived(keys), |store, _, key| store.derive([key])).await.map(drop)
    }

    /// As [`Store::read`]. It takes a turn, so that most of those who ask for one head at once find it derived.
    pub(crate) async fn read_evicted(
        &self,
        table: TableId,
        heads: &[(Bucket, Head)],
    ) -> Result<Result<Vec<Contents>, Vec<Bucket>>> {
        let (heads, turn) = (heads.to_vec(), self.checks.turn().await);
        self.on_disk(move |store| {
            let _turn = turn;
            store.read(table, &heads)
        })
        .await
    }

    async fn look_up<I: Clone + Send + 'static, T: Send + 'static>(
        &self,
        items: Vec<I>,
        work: impl Fn(&Store, &mut Turn, I) -> T + Clone + Send + Sync + 'static,
    ) -> Result<Vec<T>> {
        let cores = self.config.cores.max(1) as usize;
        let jobs = items.chunks(items.len().div_ceil(JOBS_PER_CORE * cores).max(1)).map(<[I]>::to_vec);
        let jobs = stream::iter(Vec::from_iter(jobs)).map(|items| {
            let work = work.clone();
            async move {
                let mut turn = self.checks.turn().await;
                self.on_disk(move |store| {
                    Vec::from_iter(items.into_iter().map(|item| work(store, &mut turn, item)))
                })
                .await
            }
        });
        jobs.buffer_unordered(cores).try_concat().await
    }
}
