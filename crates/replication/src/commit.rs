//! Answers a coordinator's commits: write, make readable, sync, and only then acknowledge.
//!
//! Invariant: a worker acknowledges a link only if it can prove the new head, and has synced since. One that missed
//! earlier commits or staged segments tries to fetch them from its peers first, and refuses the buckets for which it
//! cannot. What was staged earlier may have rotted since, so it is read again first, and counts as missed if it has.

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use berth_protocol::data::{AskChecks, BucketLink, CatchUp, Link, Linked, LinkedSegments, Stage, StopChecks};
use berth_protocol::writes::PeerStage;
use berth_rpc::Router;
use berth_storage::{Arrival, Intent, Store};
use berth_types::{ClusterId, Code, Error, Head, ReplicaKey, Result, SegmentId};
use tokio::sync::{Mutex, Semaphore, oneshot};

use crate::Replicas;
use crate::checks::Check;

const QUEUED_WRITES_MAX: usize = 4096;
const QUEUED_BYTES_MAX: u32 = 512 << 20;
/// How long a link waits for its missing parent. The other replicas have usually made a majority by then.
const PARENT_WAIT: Duration = Duration::from_secs(1);
/// What was fetched by then is kept, and the caller asks again.
const CATCH_UP_WAIT: Duration = Duration::from_secs(2);

/// One write, which does not sync, takes milliseconds.
const WRITE_STALLED_AFTER: Duration = Duration::from_secs(1);

/// Applies writes in the order of their arrival, so that a link never overtakes its segments or its parent.
pub(crate) struct LogWriter {
    queue: mpsc::SyncSender<Box<dyn FnOnce() + Send>>,
    room: Arc<Semaphore>,
    /// Callers queue here for a sync, so that they do not take a thread each.
    syncing: Mutex<()>,
    /// When the write that is in progress began.
    writing_since: parking_lot::Mutex<Option<Instant>>,
}

impl LogWriter {
    pub fn start() -> Result<LogWriter> {
        let (queue, jobs) = mpsc::sync_channel::<Box<dyn FnOnce() + Send>>(QUEUED_WRITES_MAX);
        let thread = std::thread::Builder::new().name("log-writer".into());
        thread.spawn(move || jobs.into_iter().for_each(|job| job())).map_err(Error::internal)?;
        Ok(LogWriter {
            queue,
            room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX as usize)),
            syncing: Mutex::default(),
            writing_since: parking_lot::Mutex::default(),
        })
    }
}

impl Replicas {
    pub(crate) fn route_commits(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |stage: Stage| this.keep_staged(stage));
        let this = self.clone();
        router.on(move |PeerStage { stage }| {
            let is_of_a_worker = stage.segments.iter().all(|segment| segment.ordinal > u32::MAX.into());
            let kept = is_of_a_worker.then(|| this.keep_staged(stage));
            async { kept.ok_or_else(|| Error::internal("a worker staged a coordinator's segment"))?.await }
        });
        let this = self.clone();
        router.on(move |link: Link| {
            let (lists_staged, Link { stage, links, follows }) = (link.lists_staged(), link);
            let (cluster, commit, to_make) = (stage.to.cluster, stage.commit, appended(&links));
            let (checked, began) = (this.check_addressee(stage.to), Instant::now());
            let written = checked.map(|()| {
                this.store.note_commit(commit, follows);
                this.write(size(&stage), move |store| store.link(commit, arrivals(stage), &to_make))
            });
            let (this, check) = (this.clone(), this.checks.begin(commit));
            async move {
                let mut refused = this.unless_disk_fails(written?).await?;
                let (written, buckets) = (began.elapsed(), links.len());
                if lists_staged {
                    refused.extend(this.verify_staged(&check, &links).await?);
                }
                let verified = began.elapsed();
                let linked = this.link_checked(&check, &links, refused).await?;
                let checked = began.elapsed();
                let linked = this.link_again(cluster, &check, links, linked).await?;
                let caught_up = began.elapsed();
                this.sync().await?;
                tracing::debug!(buckets, ?written, ?verified, ?checked, ?caught_up, synced = ?began.elapsed(), "linked");
                this.store.check_no_write_lost_since(began)?;
                Ok(linked)
            }
        });
        let this = self.clone();
        router.on(move |StopChecks { commit }| {
            this.checks.stop(commit);
            std::future::ready(())
        });
        let this = self.clone();
        router.on(move |AskChecks { commit }| std::future::ready(this.take_check_progress(commit)));
        let this = self.clone();
        router.on(move |catch_up: CatchUp| this.clone().catch_up(catch_up));
    }

    /// Queues the write at once, and ends when it is synced.
    fn keep_staged(self: &Arc<Self>, stage: Stage) -> impl Future<Output = Result<()>> + use<> {
        let checked = self.check_addressee(stage.to);
        let written = checked.map(|()| self.write(size(&stage), |store| store.stage(arrivals(stage))));
        let (this, began) = (self.clone(), Instant::now());
        async move {
            this.unless_disk_fails(written?).await?;
            let written = began.elapsed();
            this.sync().await?;
            tracing::debug!(?written, synced = ?began.elapsed(), "staged");
            Ok(())
        }
    }

    /// Has a worker, which may be this one, sync segments that this one has made.
    pub async fn stage_on(self: &Arc<Self>, address: SocketAddr, stage: Stage) -> Result<()> {
        match self.identity().is_some_and(|(_, own)| own == stage.to.worker) {
            true => self.keep_staged(stage).await,
            false => self.call(address, &PeerStage { stage }).await,
        }
    }

    /// Keeps a segment that this worker has made itself, until [`Replicas::sync`] and a link follow.
    pub async fn stage(self: &Arc<Self>, segment: Arrival) -> Result<()> {
        self.unless_disk_fails(self.write(segment.bytes.len(), |store| store.stage(vec![segment]))).await
    }

    /// Known long before the disk counts as failed, so that queries can go elsewhere meanwhile.
    pub fn is_disk_stalled(&self) -> bool {
        self.log_writer.writing_since.lock().is_some_and(|since| since.elapsed() > WRITE_STALLED_AFTER)
    }

    /// Queues `work` at once, whether or not the future is polled.
    pub(crate) fn write<T, W>(
        self: &Arc<Self>,
        bytes: usize,
        work: W,
    ) -> impl Future<Output = Result<T>> + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce(&Store) -> Result<T> + Send + 'static,
    {
        let (reply, outcome) = oneshot::channel();
        let this = self.clone();
        let job = move || {
            *this.log_writer.writing_since.lock() = Some(Instant::now());
            let outcome = catch_unwind(AssertUnwindSafe(|| work(&this.store)));
            *this.log_writer.writing_since.lock() = None;
            let _ = reply.send(outcome.unwrap_or_else(|_| Err(Error::internal("a write panicked"))));
            this.pulls.progress.notify_waiters();
        };
        // A job that finds no room is dropped, and its reply with it.
        if let Ok(room) =
            self.log_writer.room.clone().try_acquire_many_owned(bytes.min(QUEUED_BYTES_MAX as usize) as u32)
        {
            let _ = self.log_writer.queue.try_send(Box::new(move || {
                job();
                drop(room);
            }));
        }
        async {
            outcome
                .await
                .unwrap_or_else(|_| Err(Code::Busy.error("a worker's disk is too far behind: try again")))
        }
    }

    pub async fn sync(&self) -> Result<()> {
        self.check_disk()?;
        self.unless_disk_fails(async {
            let _permit = self.log_writer.syncing.lock().await;
            self.on_disk(Store::sync).await?
        })
        .await
    }

    /// Fetches the parents and the staged segments that `refused` links lack, and tries those again.
    async fn link_again(
        self: &Arc<Self>,
        cluster: ClusterId,
        check: &Arc<Check>,
        mut links: Vec<BucketLink>,
        mut first: Linked,
    ) -> Result<Linked> {
        if first.refused.is_empty() || first.violation.is_some() || check.is_stopped() {
            return Ok(first);
        }
        let commit = check.commit;
        first.refused.sort_unstable();
        links.retain(|link| first.refused.binary_search(&link.key).is_ok());
        let parents = links.iter().map(|link| (link.key, link.parent)).collect();
        let listed =
            links.iter().flat_map(|link| link.segments.ordinals().map(|ordinal| (link.key, ordinal)));
        let (_, is_progressing) = tokio::join!(
            tokio::time::timeout(PARENT_WAIT, self.obtain(None, parents)),
            self.fill(cluster, commit, self.store.unstaged(commit, listed)),
        );
        let to_make = appended(&links);
        let written = self.write(0, move |store| store.link(commit, Vec::new(), &to_make));
        let refused = self.unless_disk_fails(written).await?;
        let is_full = self.stalls.lock().is_out_of_room(Instant::now());
        Ok(Linked { is_progressing, is_full, ..self.link_checked(check, &links, refused).await? })
    }

    async fn catch_up(
        self: Arc<Self>,
        CatchUp { to, heads, saved_until }: CatchUp,
    ) -> Result<Vec<ReplicaKey>> {
        self.check_addressee(to)?;
        self.check_heartbeats()?;
        if heads.is_empty() {
            return Ok(Vec::new());
        }
        let current = self.current.borrow().clone();
        self.store.expect_votes(&heads, |key| current.as_ref()?.vote(key));
        let sweeper = self.sweeper.clone();
        self.on_disk(move |_| sweeper.lock().caught_up_at = Some(Instant::now())).await?;
        let _ = tokio::time::timeout(CATCH_UP_WAIT, self.learn(&heads)).await;
        // Before the sync, which then covers all that was found.
        let (mut lacking, heads): (Vec<_>, Vec<_>) = heads
            .into_iter()
            .partition(|it| self.awaits_snapshots(it.0, saved_until.get(&it.0.table).map_or(0, |it| *it)));
        lacking.extend(self.store.unlearned(heads));
        self.sync().await?;
        Ok(lacking.into_iter().map(|(key, _)| key).collect())
    }
}

/// Those that need no check, as [`Store::link`] takes them.
fn appended(links: &[BucketLink]) -> Vec<(ReplicaKey, Head, u32)> {
    let appended = |link: &BucketLink| match link.segments {
        LinkedSegments::Appended(count) => Some((link.key, link.parent, count)),
        LinkedSegments::Checked { .. } => None,
    };
    links.iter().filter_map(appended).collect()
}

fn size(stage: &Stage) -> usize {
    stage.segments.iter().map(|segment| segment.bytes.len()).sum()
}

fn arrivals(Stage { commit, segments, .. }: Stage) -> Vec<Arrival> {
    let arrivals = segments.into_iter().map(|staged| Arrival {
        key: staged.key,
        id: SegmentId::staged(commit, staged.ordinal),
        commit,
        bytes: staged.bytes,
    });
    arrivals.collect()
}
